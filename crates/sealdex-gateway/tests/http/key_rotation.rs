//! Rotation of the master key.

use sealdex_gateway::{Gateway, GatewayError};
use sealdex_scheme::keys::MasterKey;
use serde_json::{Value, json};
use tokio_util::sync::CancellationToken;

use crate::harness::{
    Api, ExpectResponse, TestSystem, generate_bytes, read_audit_records, start_single_server,
    wait_until,
};
use crate::provider::{sign_in, start_provider};

/// [`TestSystem`] starts with key 7.
fn create_key(number: u8) -> MasterKey {
    MasterKey::from_bytes([number; 32])
}

async fn restart_gateway(system: &mut TestSystem, api: &Api, master_key: MasterKey) -> Api {
    std::mem::replace(&mut system.shutdown, CancellationToken::new()).cancel();
    wait_until(async || api.request("GET /health").send().await.is_err()).await;
    system.master_key = master_key;
    system.start_gateway("gateway").await
}

async fn get_key_status(api: &Api) -> Value {
    api.request("GET /v1/status").expect_json().await["master_key"].take()
}

async fn rotate_key(api: &Api, expected_epoch: u8) {
    let next_key_id = get_key_status(api).await["next_key_id"].take();
    for _ in 0..2 {
        let reply = api.request("POST /v1/key-rotation").expect_json().await;
        assert_eq!((&reply["epoch"], &reply["key_id"]), (&json!(expected_epoch), &next_key_id));
    }
    wait_until(async || get_key_status(api).await["rotating"] == false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn access_rules_contents_and_retries_survive_two_rotations() {
    let (mut system, mut admin) = start_single_server().await;
    admin.request("POST /v1/key-rotation").expect_error(400, "next").await;
    let content = generate_bytes(1 << 20);
    admin.upload_file("sealed.bin", &content, "matter:held").expect_json().await;
    for id in ["deleted", "walled"] {
        admin
            .put_document(id, json!({"keywords": [format!("matter:{id}")], "text": "lease"}))
            .await;
    }
    admin.add_file("sealed.txt", "a file", "").await;
    admin.delete_file("sealed.txt").await;
    admin.request("POST /v1/compact").expect_json().await;
    admin.request("DELETE /v1/documents/deleted").expect_json().await;
    admin.upload_file("unsealed.bin", &content, "lease").expect_json().await;
    for (route, body) in [
        ("PUT /v1/sign-on", start_provider().await),
        ("PUT /v1/groups/staff", json!({"scope": "read", "all_documents": true})),
        ("PUT /v1/walls/w", json!({"deny": ["matter:walled"], "people": ["ann"]})),
        ("POST /v1/holds", json!({"name": "h", "query": "matter:held"})),
        ("POST /v1/drives", json!({"name": "host:/drive/"})),
    ] {
        admin.request(route).json(&body).expect_json().await;
    }
    let mut token = sign_in(&admin).await.key;
    let reader = admin.create_key(json!({"name": "r", "scope": "read", "deny": ["matter:walled"]}));
    let reader = reader.await.key;
    let revoked = admin.create_key(json!({"name": "revoked", "scope": "read"})).await.key;
    admin.request("DELETE /v1/api-keys/revoked").expect_json().await;
    let send_attempt = |api: &Api, text: &str| {
        let request = api.request("PUT /v1/documents/retried").header("Idempotency-Key", "key");
        request.json(&json!({ "text": text }))
    };
    send_attempt(&admin, "first").expect_json().await;
    admin.put_document("retried", json!({"text": "second"})).await;
    let read_state = async |api: &Api| {
        let mut replies = Vec::new();
        for name in ["holds", "api-keys", "groups", "walls", "sign-on", "people"] {
            replies.push(api.request(&format!("GET /v1/{name}")).expect_json().await);
        }
        let entries = api.list_entries().await;
        assert_eq!(entries.len(), 1);
        replies.extend([json!(entries), api.request("GET /v1/drives").expect_json().await]);
        (replies, api.export_documents().await)
    };
    let expected = read_state(&admin).await;

    for epoch in [1, 2] {
        let (old_key, new_key) = (create_key(6 + epoch), create_key(7 + epoch));
        admin =
            restart_gateway(&mut system, &admin, old_key.clone().with_next(new_key.clone())).await;
        admin.with_key(&token).request("GET /v1/identity").expect_json().await;
        rotate_key(&admin, epoch).await;
        admin.with_key(&token).request("GET /v1/identity").expect_error(401, "").await;
        token = sign_in(&admin).await.key;
        admin = restart_gateway(&mut system, &admin, new_key).await;

        send_attempt(&admin, "first").expect_json().await;
        send_attempt(&admin, "other").expect_error(409, "").await;
        admin.request("DELETE /v1/documents/sealed.bin").expect_error(409, "hold").await;
        assert!(read_state(&admin).await == expected, "epoch = {epoch}");
        assert_eq!(admin.search_ids("lease").await, ["unsealed.bin", "walled"]);
        for key in [&reader, &token] {
            assert_eq!(admin.with_key(key).search_ids("lease").await, ["unsealed.bin"]);
        }
        admin.with_key(&revoked).request("GET /v1/identity").expect_error(401, "revoked").await;
        assert_eq!(admin.request("POST /v1/verify").expect_json().await["problems"], json!([]));

        let mut config = system.build_config("other");
        config.client.master_key = old_key;
        let error = Gateway::start(config).await.err();
        assert!(matches!(error, Some(GatewayError::Client(sealdex_client::Error::WrongMasterKey))));
    }
    let metrics = String::from_utf8(admin.request("GET /metrics").expect_bytes().await).unwrap();
    assert!(metrics.contains("sealdex_master_key_rotating 0"), "{metrics}");
    let is_rotation = |record: &Value| {
        record["operation"] == "start_key_rotation" && record["target"]["epoch"] == 2
    };
    wait_until(async || read_audit_records(&system).iter().any(is_rotation)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn backup_has_the_key_in_use_and_restores_under_any_installed_key() {
    let (mut system, api) = start_single_server().await;
    let api = restart_gateway(&mut system, &api, create_key(7).with_next(create_key(8))).await;
    let extend_backup = |api: &Api, base: &[u8]| api.request("POST /v1/backup").body(base.to_vec());
    let restore_backup =
        |api: &Api, file: &[u8]| api.request("POST /v1/restore").body(file.to_vec());
    api.put_document("a", json!({"text": "lease"})).await;
    let old_base = api.request("GET /v1/backup").expect_bytes().await;
    api.put_document("b", json!({"text": "lease"})).await;
    let old_chain =
        [extend_backup(&api, &old_base).expect_bytes().await, old_base.clone()].concat();
    api.request("DELETE /v1/documents/a").expect_json().await;

    rotate_key(&api, 1).await;
    extend_backup(&api, &old_base).expect_error(400, "take a full backup").await;
    let new_base = api.request("GET /v1/backup").expect_bytes().await;
    let api = restart_gateway(&mut system, &api, create_key(8)).await;
    extend_backup(&api, &old_base).expect_error(400, "take a full backup").await;
    let new_chain = [extend_backup(&api, &new_base).expect_bytes().await, new_base].concat();
    restore_backup(&api, &new_chain).expect_json().await;
    restore_backup(&api, &old_chain).expect_error(400, "next-master.key").await;
    assert_eq!(api.search_ids("lease").await, ["b"]);

    let api = restart_gateway(&mut system, &api, create_key(8).with_next(create_key(7))).await;
    restore_backup(&api, &old_chain).expect_json().await;
    api.request("POST /v1/key-rotation").expect_error(400, "earlier").await;
    assert_eq!(get_key_status(&api).await["next_key_id"], Value::Null);
    let api = restart_gateway(&mut system, &api, create_key(8)).await;
    assert_eq!(api.search_ids("lease").await, ["a", "b"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn gateway_that_has_missed_the_switch_sends_clients_to_another() {
    let (system, api) = start_single_server().await;
    let mut config = system.build_config("client").client;
    config.master_key = create_key(7).with_next(create_key(8));
    // A Rust client does not ask the gateways for their keys.
    let client = sealdex_client::Client::connect(config).await.unwrap();
    client.start_key_rotation().await.unwrap();
    for route in ["GET /v1/documents/a", "DELETE /v1/documents/a", "GET /v1/status"] {
        api.request(route).expect_error(503, "wrong master key").await;
    }
}
