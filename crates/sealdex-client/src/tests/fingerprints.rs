//! The conversion of the settings in which earlier releases kept fingerprints.

use sealdex_protocol::codec;
use sealdex_protocol::command::Command;
use sealdex_scheme::keys::Purpose;

use super::*;

/// Writes the setting of `bucket` into an object, as those releases did.
pub(super) async fn store_released_fingerprints(client: &Client, bucket: u8, values: &[[u8; 16]]) {
    let (cluster, name) = (&client.0.cluster, client.build_fingerprint_setting_name(bucket));
    let (payload, uploads, _session) =
        cluster.servers.store_payload(&codec::encode(values)).await.unwrap();
    let objects = uploads.iter().map(|upload| upload.object);
    let associated = codec::encode(&(&name, 1_u64));
    let value = cluster.servers.encrypt_envelope(Purpose::Setting, &associated, &payload, objects);
    let command = Command::PutLargeSetting { name, expected_version: 0, value, uploads };
    assert!(client.begin_attempt(None, None).commit_setting(&[], command, true).await.unwrap());
}

#[tokio::test(flavor = "multi_thread")]
async fn two_clients_convert_more_fingerprints_than_one_update_holds() {
    let (servers, first) = start_cluster(1).await;
    let second = connect_client(&servers).await;
    let fingerprints =
        Vec::from_iter((0..25_000_u128).map(|number| (number << 64 | 1).to_be_bytes()));
    for (bucket, values) in [3, 200].into_iter().zip(fingerprints.chunks(22_000)) {
        store_released_fingerprints(&first, bucket, values).await;
    }
    let convert = async |client: &Client| {
        wait_until(async || client.load_file_entries().await.is_ok()).await;
        client.load_file_entries().await.unwrap()
    };
    let (entries, other_entries) = tokio::join!(convert(&first), convert(&second));
    assert!(entries.iter_fingerprints(None).eq(fingerprints));
    assert_eq!(other_entries.list_fingerprint_values(24_999), [1]);
}
