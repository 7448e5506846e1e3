//! Scopes, the limits on creating keys, and directories that earlier releases stored.

use sealdex_gateway::GatewayConfig;
use serde_json::json;

use crate::harness::{ExpectResponse, TestSystem, start_single_server};

#[tokio::test(flavor = "multi_thread")]
async fn monitor_key_reads_only_status_and_metrics_despite_walls() {
    let (_system, admin) = start_single_server().await;
    let monitor = admin.create_key(json!({ "name": "prometheus", "scope": "monitor" })).await;
    let wall = json!({ "deny": ["matter:a"], "everyone": true });
    admin.request("PUT /v1/walls/deal").json(&wall).expect_json().await;
    let description = monitor.request("GET /openapi.json").expect_json().await;
    for (path, operations) in description["paths"].as_object().unwrap() {
        for (method, operation) in operations.as_object().unwrap() {
            let request = monitor.request(&format!("{} {path}", method.to_uppercase()));
            if ["/v1/status", "/metrics", "/v1/sign-out"].contains(&path.as_str()) {
                request.expect_bytes().await;
            } else if operation.get("security").is_none() {
                request.expect_error(403, "lacks").await;
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn walled_administrator_creates_keys_only_behind_the_wall() {
    let (_system, admin) = start_single_server().await;
    admin.put_document("deal", json!({ "keywords": ["lease", "matter:a"] })).await;
    let deputy = admin.create_key(json!({ "name": "deputy", "scope": "admin" })).await;
    let wall = json!({ "deny": ["matter:a"], "people": ["deputy"] });
    admin.request("PUT /v1/walls/deal").json(&wall).expect_json().await;
    let description = json!({ "name": "outside", "scope": "read" });
    deputy
        .request("POST /v1/api-keys")
        .json(&description)
        .expect_error(403, "outside a wall")
        .await;
    for description in [
        json!({ "name": "own", "scope": "read", "person": "Deputy" }),
        json!({ "name": "denied", "scope": "read", "deny": ["Matter:A"] }),
    ] {
        assert!(deputy.create_key(description).await.search_ids("lease").await.is_empty());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn wall_that_names_nobody_known_is_reported() {
    let (_system, admin) = start_single_server().await;
    admin.create_key(json!({ "name": "Known", "scope": "read" })).await;
    let wall = json!({ "deny": ["matter:a"], "people": ["known", "knwon"], "groups": ["tax"] });
    let reply = admin.request("PUT /v1/walls/deal").json(&wall).expect_json().await;
    let expected = json!([
        r#"the wall "deal" names "knwon", but no API key and no sign-in has had that name"#,
        r#"the wall "deal" names the group "tax", but no member has signed in"#,
    ]);
    assert_eq!(reply["warnings"], expected);
    assert_eq!(admin.request("GET /v1/walls").expect_json().await["warnings"], expected);
}

#[tokio::test(flavor = "multi_thread")]
async fn random_wall_edits_agree_with_a_model() {
    use rand::{Rng, SeedableRng};
    const NAMES: [&str; 4] = ["a", "b", "c", "d"];
    // Two labels of one field, a word, and a word that is several terms.
    let get_keyword = |name| match name {
        "c" => "merger".to_owned(),
        "d" => "müller".to_owned(),
        _ => format!("matter:{name}"),
    };
    let (_system, admin) = start_single_server().await;
    let mut users = Vec::new();
    for name in NAMES {
        admin.put_document(name, json!({ "keywords": ["lease", get_keyword(name)] })).await;
        users.push((name, admin.create_key(json!({ "name": name, "scope": "read" })).await));
    }
    let mut rng = rand::rngs::StdRng::seed_from_u64(1);
    let mut walls = std::collections::BTreeMap::new();
    for round in 0..200 {
        if round == 100 {
            admin.request("POST /v1/compact").expect_json().await;
        }
        let [name, matter, person, exception] = [(); 4].map(|()| NAMES[rng.random_range(0..4)]);
        let is_for_everyone = rng.random_bool(0.6);
        if person != exception {
            let wall = json!({ "deny": [get_keyword(matter)], "people": [person],
                "everyone": is_for_everyone, "except": [exception] });
            admin.request(&format!("PUT /v1/walls/{name}")).json(&wall).expect_json().await;
            walls.insert(name, (matter, person, is_for_everyone, exception));
        } else if walls.remove(name).is_some() {
            admin.request(&format!("DELETE /v1/walls/{name}")).expect_json().await;
        }
        for &(user, ref api) in &users {
            let mut expected_ids = NAMES.to_vec();
            for &(matter, person, is_for_everyone, exception) in walls.values() {
                let is_walled = person == user || is_for_everyone && exception != user;
                expected_ids.retain(|&id| !is_walled || id != matter);
            }
            assert_eq!(api.search_ids("lease").await, expected_ids, "{user} with {walls:?}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn running_and_new_gateways_refuse_a_replaced_admin_key() {
    const NEW_KEY: &str = "new-admin-key-0123456789";
    let system = TestSystem::start(1).await;
    let config = system.build_config("gateway");
    let mut new_config =
        GatewayConfig { admin_api_key: NEW_KEY.into(), ..system.build_config("restarted") };
    new_config.client.tls = config.client.tls.clone();
    let running = system.start_gateway("running").await;
    running.search_ids("lease").await;
    drop(sealdex_gateway::Gateway::start(config).await.unwrap());
    let restarted = system.start_gateway_with(new_config).await;
    restarted.with_key(NEW_KEY).request("GET /v1/walls").expect_json().await;
    for route in ["POST /v1/search", "PUT /v1/documents/a", "GET /v1/walls"] {
        running
            .request(route)
            .json(&json!({ "query": "lease" }))
            .expect_error(401, "was replaced")
            .await;
    }
    let added = system.start_gateway("added").await;
    added.request("GET /v1/walls").expect_error(401, "was replaced").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn first_write_after_an_admin_key_was_replaced_is_refused() {
    for (route, body) in [
        ("POST /v1/api-keys", json!({ "name": "late", "scope": "admin" })),
        ("PUT /v1/documents/a", json!({ "keywords": ["late"] })),
        ("POST /v1/batch", json!({ "operations": [{ "op": "delete", "id": "a" }] })),
    ] {
        let system = TestSystem::start(1).await;
        let config = system.build_config("gateway");
        let admin_api_key = "new-admin-key-0123456789".into();
        let mut new_config = GatewayConfig { admin_api_key, ..system.build_config("restarted") };
        new_config.client.tls = config.client.tls.clone();
        drop(sealdex_gateway::Gateway::start(config).await.unwrap());
        // No head reaches this gateway, so its replica is outdated until its next barrier.
        let mut config = system.build_config("running");
        let silent_listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        config.public_address = Some(silent_listener.local_addr().unwrap().to_string());
        let running = system.start_gateway_with(config).await;
        let _restarted = system.start_gateway_with(new_config).await;
        running.request(route).json(&body).expect_error(401, "was replaced").await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn directory_of_earlier_releases_stays_in_force_and_can_be_edited() {
    let system = TestSystem::start(1).await;
    let hash_secret = |secret: &str| *blake3::hash(secret.as_bytes()).as_bytes();
    // Format 1: name, index of the scope, require, deny and hash.
    let keys = [("writer", 1_u8, "matter:b"), ("wildcard", 0, "matter:a*")];
    let keys = keys.map(|(name, scope, deny)| {
        (name, scope, Vec::<&str>::new(), vec![deny], hash_secret(name))
    });
    let format_1 = postcard::to_stdvec(&(1_u8, &keys[..])).unwrap();
    let entries = json!([
        { "wall": { "name": "deal", "deny": ["matter:a"], "people": ["reader"], "groups": ["/tax"],
            "everyone": false, "except": [] } },
        { "group": { "name": "tax", "scope": "admin", "grant": [], "all_documents": true,
            "export": false } },
        { "api_key": { "secret_hash": hex::encode(hash_secret("reader")),
            "description": { "name": "reader", "scope": "read", "require": [], "deny": [] } } },
        { "sign_on": { "token_key": "07".repeat(32), "settings": { "issuer": "https://id.invalid",
            "client_id": "sealdex", "public_url": "https://search.invalid", "name_claim": null,
            "groups_claim": null, "extra_scopes": [], "token_seconds": null } } },
    ]);
    let format_2 = format!("\x02{entries}").into_bytes();
    let client = sealdex_client::Client::connect(system.build_config("old").client).await.unwrap();
    for (name, value) in [("api-keys", format_1), ("directory/7", format_2)] {
        assert!(client.put_setting(name, 0, &value).await.unwrap());
    }

    let admin = system.start_gateway("gateway").await;
    let [reader, writer, wildcard] =
        ["reader", "writer", "wildcard"].map(|key| admin.with_key(key));
    writer.put_document("a", json!({ "keywords": ["lease", "matter:a"] })).await;
    admin.put_document("b", json!({ "keywords": ["lease", "matter:b"] })).await;
    assert_eq!(writer.search_ids("lease").await, ["a"]);
    assert_eq!(reader.search_ids("lease").await, ["b"]);
    writer.request("PUT /v1/documents/a").json(&json!({})).expect_error(403, "a wall").await;
    wildcard.request("GET /v1/documents/b").expect_error(403, "must correct").await;
    assert_eq!(
        admin.request("GET /v1/groups").expect_json().await["groups"][0],
        entries[1]["group"]
    );
    assert_eq!(
        admin.request("GET /v1/sign-on").expect_json().await,
        entries[3]["sign_on"]["settings"]
    );

    admin.request("DELETE /v1/walls/deal").expect_json().await;
    assert_eq!(reader.search_ids("lease").await, ["a", "b"]);
    for api in [reader, writer] {
        admin.request(&format!("DELETE /v1/api-keys/{}", api.key)).expect_json().await;
        api.request("GET /v1/identity").expect_error(401, "revoked").await;
    }
}
