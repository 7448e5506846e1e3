//! A failure that no retry can fix is reported with its own cause.

use sealdex_protocol::catalog::Envelope;
use sealdex_protocol::codec;
use sealdex_protocol::command::Command;
use sealdex_scheme::envelope::encrypt_message;
use sealdex_scheme::keys::Purpose;

use super::*;

#[tokio::test]
async fn setting_of_a_newer_release_is_not_a_wrong_master_key() {
    let (servers, client) = start_cluster(1).await;
    let cluster = &client.0.cluster;
    let name = "newer".to_owned();
    let expected_version = client.get_setting_version(&name);
    let associated = codec::encode(&(&name, expected_version + 1));
    let ciphertext = encrypt_message(
        &cluster.keys.get_data_keys().current,
        Purpose::Setting,
        &associated,
        &[200],
    )
    .into();
    let value = Envelope { ciphertext, objects: Vec::new() };
    let command = Command::PutSetting { name, expected_version, value };
    cluster.propose_command(command).await.unwrap().unwrap();

    let error = connect_client(&servers).await.get_setting("newer").unwrap_err();
    assert!(matches!(error, Error::UnsupportedFormat { version: 200, .. }), "{error}");
}

#[tokio::test]
async fn failed_assertion_is_not_retried() {
    let mut attempt_count = 0;
    let result = crate::cluster::retry_operation(|| {
        attempt_count += 1;
        crate::cluster::run_blocking::<()>(usize::MAX, || panic!("the invariant failed"))
    });
    assert!(matches!(result.await, Err(Error::Internal { .. })));
    assert_eq!(attempt_count, 1);
}
