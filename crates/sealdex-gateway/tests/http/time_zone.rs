//! The cluster's time zone, for the dates that state none.

use serde_json::json;

use crate::harness::{Api, ExpectResponse, start_single_server, wait_until};

async fn upload_message(api: &Api, id: &str, zone: &str) {
    let message =
        format!("From: ida@firm.example\nDate: 5 Mar 2031 02:00 {zone}\n\nPlease sign.\n");
    api.upload_file(id, message.as_bytes(), "mail").expect_json().await;
}

fn put_time_zone(api: &Api, name: &str) -> reqwest::RequestBuilder {
    api.request("PUT /v1/time-zone").json(&json!({"time_zone": name}))
}

#[tokio::test(flavor = "multi_thread")]
async fn stored_and_new_dates_follow_the_zone_and_stay_on_hold() {
    let (_system, api) = start_single_server().await;
    assert_eq!(api.request("GET /v1/time-zone").expect_json().await["time_zone"], "UTC");
    upload_message(&api, "old.eml", "-0000").await;
    upload_message(&api, "stated.eml", "+0000").await;
    let hold = json!({"name": "day", "query": "date:2031-03-05"});
    api.request("POST /v1/holds").json(&hold).expect_json().await;

    put_time_zone(&api, "Eastern").expect_error(400, "IANA").await;
    let writer = api.create_key(json!({"name": "writer", "scope": "write"})).await;
    put_time_zone(&writer, "UTC").expect_error(403, "admin").await;
    let reply = put_time_zone(&api, "america/new_york").expect_json().await;
    assert_eq!(reply["time_zone"], "America/New_York");
    wait_until(async || api.request("GET /v1/time-zone").expect_json().await["pending_count"] == 0)
        .await;
    upload_message(&api, "new.eml", "-0000").await;
    assert_eq!(api.search_ids("date:2031-03-04").await, ["new.eml", "old.eml"]);
    assert_eq!(api.search_ids("date:2031-03-05").await, ["stated.eml"]);
    api.request("DELETE /v1/documents/old.eml").expect_error(409, "day").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_keeps_the_zone_unless_the_cluster_has_its_own() {
    let (_source_system, source) = start_single_server().await;
    put_time_zone(&source, "America/New_York").expect_json().await;
    upload_message(&source, "a.eml", "-0000").await;
    let backup = source.request("GET /v1/backup").expect_bytes().await;
    for (own_zone, day) in [(None, "2031-03-04"), (Some("Asia/Tokyo"), "2031-03-05")] {
        let (_system, api) = start_single_server().await;
        if let Some(name) = own_zone {
            put_time_zone(&api, name).expect_json().await;
        }
        api.request("POST /v1/restore").body(backup.clone()).expect_json().await;
        let reply = api.request("GET /v1/time-zone").expect_json().await;
        assert_eq!(reply["time_zone"], own_zone.unwrap_or("America/New_York"));
        assert_eq!(api.search_ids(&format!("date:{day}")).await, ["a.eml"]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn loaded_dates_are_walled_and_held_in_the_zone_from_the_start() {
    let (_source_system, source) = start_single_server().await;
    upload_message(&source, "a.eml", "-0000").await;
    let export = source.request("GET /v1/export").expect_bytes().await;
    let backup = source.request("GET /v1/backup").expect_bytes().await;
    for (route, body) in [
        ("POST /v1/import", &export),
        ("POST /v1/import?atomic=true", &export),
        ("POST /v1/restore?trust_labels=true", &backup),
    ] {
        let (_system, api) = start_single_server().await;
        put_time_zone(&api, "America/New_York").expect_json().await;
        let key = json!({"name": "walled", "scope": "read", "deny": ["date:2031-03-04"]});
        let walled = api.create_key(key).await;
        for (name, day) in [("source day", "date:2031-03-05"), ("own day", "date:2031-03-04")] {
            api.request("POST /v1/holds")
                .json(&json!({"name": name, "query": day}))
                .expect_json()
                .await;
        }
        api.request(route).body(body.clone()).expect_json().await;
        assert_eq!(api.search_ids("date:2031-03-04").await, ["a.eml"], "{route}");
        assert!(walled.search_ids("sign").await.is_empty(), "{route}");
        api.request("DELETE /v1/documents/a.eml").expect_error(409, "source day").await;
        api.request("DELETE /v1/holds/source%20day").expect_json().await;
        api.request("DELETE /v1/documents/a.eml").expect_error(409, "own day").await;
    }
}
