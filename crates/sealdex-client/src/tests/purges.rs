//! Deleted ciphertext leaves the log and the files of a server that was down during the purge.

use std::path::Path;
use std::time::Duration;

use sealdex_testkit::LogOptions;

use super::*;

fn contains_bytes(path: &Path, needle: &[u8]) -> bool {
    match std::fs::read_dir(path) {
        Ok(entries) => entries.flatten().any(|entry| contains_bytes(&entry.path(), needle)),
        Err(_) => std::fs::read(path)
            .unwrap_or_default()
            .windows(needle.len())
            .any(|window| window == needle),
    }
}

async fn wait_for_condition(goal: &str, condition: impl Fn() -> bool) {
    let polling = async {
        while !condition() {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), polling).await.expect(goal);
}

#[tokio::test]
async fn server_that_missed_a_purge_runs_it_when_it_returns() {
    let options = LogOptions { liveness_timeout_milliseconds: 2000, ..LogOptions::default() };
    let mut servers = InProcessCluster::start_with_options(3, options).await;
    let client = connect_client(&servers).await;
    client.put_document(create_document("letter", "privileged")).await.unwrap();
    client.synchronize().await.unwrap();
    let ciphertext = client.0.cluster.read_state(|state| state.tail[0].records.ciphertext.clone());
    let directory = servers.data_directory(2);
    wait_for_condition("the entry is written", || contains_bytes(&directory, &ciphertext)).await;

    servers.stop_server(2).await;
    client.delete_document("letter").await.unwrap();
    client.compact().await.unwrap();
    servers.start_server(2).await;
    wait_for_condition("the entry is purged", || !contains_bytes(&directory, &ciphertext)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn replaced_files_are_deleted_without_a_purge_even_on_a_server_that_was_stopped() {
    let (mut servers, client) = start_cluster(3).await;
    import_documents(&client, create_corpus(100)).await;
    let list_files = |index| servers.data_directory(index).join("files").read_dir().unwrap();
    wait_for_condition("a segment and a fragment are stored", || list_files(2).count() >= 2).await;
    let replaced = Vec::from_iter((0..3).flat_map(list_files).map(|entry| entry.unwrap().path()));

    servers.stop_server(2).await;
    let plan = plan_full_merge(&client, 0).await;
    assert!(client.0.indexer.merge_runs(&plan).await.unwrap());
    servers.start_server(2).await;
    wait_for_condition("the files are deleted", || !replaced.iter().any(|path| path.exists()))
        .await;
    assert_eq!(search_ids(&client, "all").await.len(), 100);
}
