//! A credential gives only the access that its owner was meant to have, and only for that long.

use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use sealdex_gateway::{Gateway, GatewayConfig};
use sealdex_protocol::command::Command;
use sealdex_protocol::message::{Request, ServerError};
use serde_json::{Value, json};

use crate::harness::{ADMIN_KEY, Api, ExpectResponse, TestSystem, start_single_server, wait_until};
use crate::provider::{start_provider_with, try_sign_in};

const NEW_KEY: &str = "new-admin-key-0123456789";

/// Signs in at a new provider that returns these claims.
async fn sign_in_with(admin: &Api, token_claims: Value, user_info: Value) -> Option<Api> {
    let settings = start_provider_with(token_claims, user_info).await;
    admin.request("PUT /v1/sign-on").json(&settings).expect_json().await;
    try_sign_in(admin).await
}

async fn create_staff_group(admin: &Api) {
    let group = json!({ "scope": "read", "all_documents": true });
    admin.request("PUT /v1/groups/staff").json(&group).expect_json().await;
}

async fn is_key_accepted(api: &Api, key: &str) -> bool {
    api.with_key(key).request("GET /v1/walls").send().await.unwrap().status() != 401
}

#[tokio::test(flavor = "multi_thread")]
async fn an_address_that_any_source_marks_as_unverified_cannot_sign_in() {
    let (_system, admin) = start_single_server().await;
    create_staff_group(&admin).await;
    let unverified = json!({ "email": "ann", "email_verified": false });
    for (token_claims, user_info, expected) in [
        (json!({ "email_verified": null }), unverified.clone(), false),
        (json!({ "email": null }), unverified, false),
        (json!({ "email_verified": null, "xms_edov": false }), json!({}), false),
        (json!({ "email_verified": null }), json!({ "email_verified": true }), true),
        (json!({ "email_verified": null }), json!({}), true),
    ] {
        let person = sign_in_with(&admin, token_claims.clone(), user_info.clone()).await;
        assert_eq!(person.is_some(), expected, "{token_claims} {user_info}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_refused_userinfo_request_blocks_a_sign_in_only_if_the_token_lacks_the_name_or_groups() {
    let (_system, admin) = start_single_server().await;
    create_staff_group(&admin).await;
    for (missing_claim, status, expected) in [
        ("email_verified", 401, true),
        ("email_verified", 403, true),
        // Its next reply may say that the address is unverified.
        ("email_verified", 503, false),
        ("groups", 401, false),
        ("email", 401, false),
    ] {
        let token_claims = json!({ missing_claim: null, "preferred_username": "ann" });
        let person = sign_in_with(&admin, token_claims, json!({ "status": status })).await;
        assert_eq!(person.is_some(), expected, "{missing_claim} {status}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_query_of_an_issuer_selects_signing_keys_and_changes_no_identity() {
    let (_system, admin) = start_single_server().await;
    create_staff_group(&admin).await;
    let mut settings = start_provider_with(json!({ "appid": "c" }), json!({})).await;
    admin.request("PUT /v1/sign-on").json(&settings).expect_error(503, "identity provider").await;
    let issuer = settings["issuer"].as_str().unwrap().to_owned();
    for query in ["appid=c", "appid=d"] {
        settings["issuer"] = format!("{issuer}?{query}").into();
        admin.request("PUT /v1/sign-on").json(&settings).expect_json().await;
        assert!(try_sign_in(&admin).await.is_some());
    }
    let people = admin.request("GET /v1/people").expect_json().await;
    assert_eq!(people["people"].as_array().unwrap().len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_change_of_the_provider_passes_no_exception_to_another_subject() {
    let (_system, admin) = start_single_server().await;
    create_staff_group(&admin).await;
    admin.put_document("a", json!({ "keywords": ["price", "matter:merger"] })).await;
    let put_wall = async |name: &str| {
        let wall = json!({ "deny": ["matter:merger"], "everyone": true, "except": [name] });
        admin.request("PUT /v1/walls/merger").json(&wall).expect_json().await["warnings"]
            .to_string()
    };
    put_wall("ann").await;
    let first = sign_in_with(&admin, json!({}), json!({})).await.unwrap();
    assert_eq!(first.search_ids("price").await, ["a"]);
    let later = sign_in_with(&admin, json!({ "sub": "2" }), json!({})).await.unwrap();
    assert!(later.search_ids("price").await.is_empty());

    let warning = put_wall("ann").await;
    assert!(warning.contains("several people"), "{warning}");
    let people = admin.request("GET /v1/people").expect_json().await;
    let mut ids =
        people["people"].as_array().unwrap().iter().filter_map(|next| next["id"].as_str());
    put_wall(ids.find(|&id| !warning.contains(id)).unwrap()).await;
    assert_eq!(later.search_ids("price").await, ["a"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_expiry_with_an_offset_is_refused() {
    let (_system, admin) = start_single_server().await;
    let create_key = |name: &str, expires: &str| {
        let key = json!({ "name": name, "scope": "read", "expires": expires });
        admin.request("POST /v1/api-keys").json(&key)
    };
    for suffix in
        ["+09:00", ".5.5+02:00", ".5.5Z", ".Z", "Zx", ".817293+09:00", ".8-05:00", ".5+0900"]
    {
        create_key("a", &format!("2999-01-09T19:01:38{suffix}")).expect_error(400, "UTC").await;
    }
    for (name, suffix) in [("a", ".817Z"), ("b", ".817293+00:00"), ("c", ".5")] {
        create_key(name, &format!("2999-01-09T19:01:38{suffix}")).expect_json().await;
    }
    let keys = admin.request("GET /v1/api-keys").expect_json().await.to_string();
    assert_eq!(keys.matches("2999-01-09T19:01:38Z").count(), 3, "{keys}");
}

#[tokio::test(flavor = "multi_thread")]
async fn of_two_admin_keys_without_a_history_the_older_is_refused() {
    for is_new_first in [true, false] {
        let system = TestSystem::start(1).await;
        let mut configs = [system.build_config("old"), system.build_config("new")];
        configs[1].admin_api_key = NEW_KEY.into();
        configs[1].admin_api_key_time = UNIX_EPOCH + Duration::from_secs(1);
        configs.rotate_left(is_new_first.into());
        let mut gateways = Vec::new();
        for config in configs {
            gateways.push(system.start_gateway_with(config).await);
        }
        gateways.rotate_left(is_new_first.into());
        assert!(!is_key_accepted(&gateways[0], ADMIN_KEY).await, "{is_new_first}");
        assert!(is_key_accepted(&gateways[1], NEW_KEY).await, "{is_new_first}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copied_admin_key_does_not_stay_valid_by_its_file_time() {
    for (is_new_first, is_edited, seconds) in [(true, false, 1), (false, false, 1), (true, true, 0)]
    {
        let system = TestSystem::start(1).await;
        let mut configs = [system.build_config("old"), system.build_config("new")];
        configs[0].admin_api_key_time = UNIX_EPOCH + Duration::from_secs(seconds);
        configs[0].is_admin_api_key_edited = is_edited;
        configs[1].admin_api_key = NEW_KEY.into();
        configs.rotate_left(is_new_first.into());
        let mut gateways = Vec::new();
        for config in configs {
            gateways.push(system.start_gateway_with(config).await);
        }
        assert!(!is_key_accepted(&gateways[usize::from(is_new_first)], ADMIN_KEY).await);
        let third_key = "third-admin-key-0123456789";
        let config =
            GatewayConfig { admin_api_key: third_key.into(), ..system.build_config("third") };
        assert!(is_key_accepted(&system.start_gateway_with(config).await, third_key).await);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_id_token_for_another_party_or_time_or_without_a_subject_is_refused() {
    let (_system, admin) = start_single_server().await;
    create_staff_group(&admin).await;
    let now = UNIX_EPOCH.elapsed().unwrap().as_secs();
    for (claims, expected) in [
        (json!({ "azp": "other" }), false),
        (json!({ "nbf": now + 3600 }), false),
        (json!({ "sub": "" }), false),
        (json!({ "azp": "c", "nbf": now + 60 }), true),
    ] {
        let person = sign_in_with(&admin, claims.clone(), json!({})).await;
        assert_eq!(person.is_some(), expected, "{claims}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wall_applies_to_a_group_that_is_a_number() {
    let (_system, admin) = start_single_server().await;
    create_staff_group(&admin).await;
    admin.put_document("a", json!({ "keywords": ["price", "matter:merger"] })).await;
    let wall = json!({ "deny": ["matter:merger"], "groups": ["42"] });
    admin.request("PUT /v1/walls/merger").json(&wall).expect_json().await;
    let person = sign_in_with(&admin, json!({ "groups": ["staff", 42] }), json!({})).await.unwrap();
    assert!(person.search_ids("price").await.is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_admin_key_is_recorded_once_the_servers_accept_writes() {
    let system = TestSystem::start(1).await;
    let config = system.build_config("gateway");
    let mut new_config =
        GatewayConfig { admin_api_key: NEW_KEY.into(), ..system.build_config("restarted") };
    new_config.client.tls = config.client.tls.clone();
    drop(Gateway::start(config).await.unwrap());
    let running = system.start_gateway("running").await;
    system.cluster.set_interceptor(
        0,
        Some(Arc::new(|request| {
            if let Request::Propose(proposal) = request
                && matches!(&*proposal.command, Command::PutSetting { name, .. } if name.starts_with("built-in"))
            {
                *request = Request::Evaluate(Vec::new());
                return Box::new(|result| *result = Err(ServerError::DiskFull));
            }
            Box::new(|_| ())
        })),
    );
    let _restarted = system.start_gateway_with(new_config).await;
    assert!(is_key_accepted(&running, ADMIN_KEY).await);
    system.cluster.set_interceptor(0, None);
    wait_until(async || !is_key_accepted(&running, ADMIN_KEY).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_admin_request_and_an_export_are_in_the_audit_log_before_their_reply() {
    let (system, admin) = start_single_server().await;
    for (index, route) in ["GET /v1/walls", "GET /v1/export"].repeat(3).into_iter().enumerate() {
        admin.request(route).expect_bytes().await;
        assert_eq!(crate::harness::read_audit_records(&system).len(), index + 1, "{route}");
    }
}
