//! Walls, expiry and the export permission.

use std::time::{Duration, SystemTime};

use serde_json::json;

use crate::harness::{
    ExpectResponse, TestSystem, read_audit_records, start_single_server, wait_until,
};

#[tokio::test(flavor = "multi_thread")]
async fn edited_wall_holds_at_once_on_another_gateway() {
    let system = TestSystem::start(3).await;
    let admin = system.start_gateway("other").await;
    let gateway = system.start_gateway("gateway").await;
    for id in ["a", "b"] {
        admin.put_document(id, json!({ "keywords": ["lease", format!("matter:{id}")] })).await;
    }
    let description =
        json!({ "name": "laptop", "scope": "write", "person": "Associate@example.com" });
    let user = gateway.with_key(&admin.create_key(description).await.key);
    for (round, (hidden, visible)) in [("a", "b"), ("b", "a")].repeat(9).into_iter().enumerate() {
        let wall =
            json!({ "deny": [format!("matter:{hidden}")], "people": [" associate@EXAMPLE.com"] });
        admin.request("PUT /v1/walls/conflict").json(&wall).expect_json().await;
        match round % 3 {
            0 => assert_eq!(user.search_ids("lease").await, [visible]),
            1 => user.request(&format!("GET /v1/documents/{hidden}")).expect_error(404, "").await,
            _ => {
                user.request(&format!("DELETE /v1/documents/{hidden}")).expect_error(403, "").await
            }
        }
        assert!(user.export_documents().await.keys().eq([visible]));
    }
    admin.request("DELETE /v1/walls/conflict").expect_json().await;
    assert_eq!(user.search_ids("lease").await, ["a", "b"]);
    wait_until(async || !read_audit_records(&system).is_empty()).await;
    assert_eq!(read_audit_records(&system)[0]["person"], "associate@example.com");
}

#[tokio::test(flavor = "multi_thread")]
async fn wall_for_everyone_spares_its_exceptions_and_is_in_a_backup() {
    let (_system, admin) = start_single_server().await;
    admin.put_document("deal", json!({ "keywords": ["lease", "matter:999"] })).await;
    let outsider = admin.create_key(json!({ "name": "outsider", "scope": "read" })).await;
    let insider = admin.create_key(json!({ "name": "Insider", "scope": "read" })).await;
    let deny = Vec::from_iter((0..1000).map(|number| format!("matter:{number}")));
    let put_wall = |wall| admin.request("PUT /v1/walls/deal").json(&wall);
    put_wall(json!({ "deny": deny })).expect_error(400, "one of people").await;
    for name in ["a,b", "Associate <associate@example.com>"] {
        put_wall(json!({ "deny": deny, "people": [name] })).expect_error(400, "separately").await;
    }
    put_wall(json!({ "deny": ["matter:9*"], "everyone": true }))
        .expect_error(400, "operator")
        .await;
    put_wall(json!({ "deny": deny, "everyone": true, "except": ["insider"] })).expect_json().await;

    let backup = admin.request("GET /v1/backup").expect_bytes().await;
    let (_new_system, new_admin) = start_single_server().await;
    new_admin.request("POST /v1/restore").body(backup).expect_json().await;
    for api in [admin, new_admin] {
        assert!(api.with_key(&outsider.key).search_ids("lease").await.is_empty());
        assert_eq!(api.with_key(&insider.key).search_ids("lease").await, ["deal"]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn key_expires_and_may_lack_the_export_permission() {
    let (_system, admin) = start_single_server().await;
    let description =
        json!({ "name": "viewer", "scope": "read", "export": false, "expires": "2999-01-01" });
    let viewer = admin.create_key(description).await;
    viewer.request("GET /v1/export").expect_error(403, "export").await;
    let identity = viewer.request("GET /v1/identity").expect_json().await;
    assert_eq!(identity["permissions"], json!(["read"]));
    assert_eq!(identity["expires"], "2999-01-01T00:00:00Z");

    let describe_key =
        |expires: &str| json!({ "name": "temporary", "scope": "read", "expires": expires });
    for (expires, fragment) in [("2020-01-01", "in the past"), ("01/02/2999", "such as")] {
        admin
            .request("POST /v1/api-keys")
            .json(&describe_key(expires))
            .expect_error(400, fragment)
            .await;
    }
    let expires = humantime::format_rfc3339_seconds(SystemTime::now() + Duration::from_secs(10));
    let temporary = admin.create_key(describe_key(&expires.to_string())).await;
    wait_until(async || {
        temporary.request("GET /v1/identity").send().await.unwrap().status() != 200
    })
    .await;
    temporary.request("GET /v1/documents/a").expect_error(401, "expired").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn creating_a_key_does_not_rewrite_the_others() {
    let (system, admin) = start_single_server().await;
    for number in 0..300 {
        admin.create_key(json!({ "name": format!("key-{number}"), "scope": "read" })).await;
    }
    let client =
        sealdex_client::Client::connect(system.build_config("gateway").client).await.unwrap();
    let buckets =
        (0..1024).filter_map(|index| client.get_setting(&format!("directory/{index}")).unwrap());
    let written_bytes: u64 = buckets.map(|bucket| bucket.version * bucket.value.len() as u64).sum();
    assert!((300 * 100..300 * 400).contains(&written_bytes), "written_bytes = {written_bytes}");
}

#[tokio::test(flavor = "multi_thread")]
async fn late_attempt_lifts_no_wall_and_no_hold() {
    let (_system, admin) = start_single_server().await;
    let send_attempt = |route| admin.request(route).header("Idempotency-Key", route);
    let describe_wall = |label| json!({ "deny": [label], "everyone": true });
    let hold = json!({ "name": "h", "query": "matter:a" });
    admin.request("POST /v1/holds").json(&hold).expect_json().await;
    for is_late in [false, true] {
        send_attempt("PUT /v1/walls/w").json(&describe_wall("matter:a")).expect_json().await;
        send_attempt("DELETE /v1/walls/w").expect_json().await;
        send_attempt("DELETE /v1/holds/h").expect_json().await;
        if !is_late {
            admin.request("PUT /v1/walls/w").json(&describe_wall("matter:b")).expect_json().await;
            admin.request("POST /v1/holds").json(&hold).expect_json().await;
        }
    }
    assert_eq!(
        admin.request("GET /v1/walls").expect_json().await["walls"][0]["deny"][0],
        "matter:b"
    );
    assert_eq!(admin.request("GET /v1/holds").expect_json().await["holds"][0]["name"], "h");
}
