//! A standby follows the groups and the revoked tokens of its source.

use serde_json::{Value, json};

use crate::harness::{Api, ExpectResponse, TestSystem, start_single_server};
use crate::provider::{sign_in_as, start_provider};

/// Restores a new backup of `source` into `standby`, and returns the warnings.
async fn copy_backup(source: &Api, standby: &Api) -> String {
    let backup = source.request("GET /v1/backup").expect_bytes().await;
    standby.request("POST /v1/restore").body(backup).expect_json().await["warnings"].to_string()
}

/// Starts a cluster in which an earlier release has stored a person with `groups`.
async fn start_upgraded_cluster(groups: Value) -> (TestSystem, Api) {
    let system = TestSystem::start(1).await;
    let entries = json!([{ "person": { "id": "1", "name": "ann", "groups": groups,
        "names": { "ann": true }, "token_generation": 0, "revoked_sessions": {} } }]);
    let client = sealdex_client::Client::connect(system.build_config("old").client).await.unwrap();
    let value = format!("\x03{entries}");
    assert!(client.put_setting("directory/7", 0, value.as_bytes()).await.unwrap());
    let admin = system.start_gateway("gateway").await;
    (system, admin)
}

#[tokio::test(flavor = "multi_thread")]
async fn new_backup_replaces_the_groups_that_an_earlier_release_stored() {
    let groups = json!(["staff", "walled"]);
    let ((_source_system, source), (_system, standby)) = tokio::join!(
        start_upgraded_cluster(groups.clone()),
        start_upgraded_cluster(json!(["staff"]))
    );
    assert!(copy_backup(&source, &standby).await.contains("has other groups"));
    assert_eq!(
        standby.request("GET /v1/people").expect_json().await["people"][0]["groups"],
        groups
    );
    assert_eq!(copy_backup(&source, &standby).await, "null");
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_revokes_the_tokens_that_a_new_provider_setting_revoked() {
    let ((_source_system, source), (_system, standby)) =
        tokio::join!(start_single_server(), start_single_server());
    let provider = start_provider().await;
    source.request("PUT /v1/sign-on").json(&provider).expect_json().await;
    let group = json!({"scope": "read", "all_documents": true});
    source.request("PUT /v1/groups/staff").json(&group).expect_json().await;
    let revoked = standby.with_key(&sign_in_as(&source, "1", "ann").await.key);
    copy_backup(&source, &standby).await;
    revoked.request("GET /v1/identity").expect_json().await;

    source.request("PUT /v1/sign-on").json(&provider).expect_json().await;
    copy_backup(&source, &standby).await;
    revoked.request("GET /v1/identity").expect_error(401, "").await;
    let current = sign_in_as(&standby, "1", "ann").await;
    copy_backup(&source, &standby).await;
    current.request("GET /v1/identity").expect_json().await;
}
