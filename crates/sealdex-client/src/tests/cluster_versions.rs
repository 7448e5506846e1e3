//! What a client may write before and after an upgrade is finalized.

use sealdex_protocol::version::Version;
use sealdex_replica::Maintenance;

use super::*;
use crate::file_entry::StoredEntry;
use crate::record::Record;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn new_cluster_has_the_latest_version() {
    let (_servers, client) = start_cluster(3).await;
    assert!(client.has_cluster_version(*Version::SUPPORTED.end()));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn record_of_a_later_analyzer_waits_for_the_finalization() {
    let servers = InProcessCluster::start_at_previous_version(1).await;
    let client = connect_client(&servers).await;
    let cluster = &client.0.cluster;
    let document = Document { body: Body::Text("lease".into()), ..create_document("a", "all") };
    client.put_document(document.clone()).await.unwrap();
    client.seal().await.unwrap();
    assert_eq!(cluster.read_state(|state| state.version), Version::V10);

    let later = Record::encode(&document).unwrap().analyze_by_version("lease", 6);
    let error = cluster.check_record_versions([&later].into_iter()).unwrap_err();
    assert!(error.to_string().contains("sealdex upgrade finalize"), "{error}");
    cluster.propose_command(Maintenance::SetClusterVersion(Version::V11)).await.unwrap().unwrap();
    cluster.check_record_versions([&later].into_iter()).unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn segment_is_rewritten_once_after_the_finalization() {
    let servers = InProcessCluster::start_at_previous_version(1).await;
    let mut config = create_config(&servers);
    config.indexer.min_segment_pairs = 0;
    let client = Client::connect(config).await.unwrap();
    let cluster = &client.0.cluster;
    let compact_runs = async || {
        client.compact().await.unwrap();
        cluster.read_state(|state| Vec::from_iter(state.catalog.runs.iter().map(|run| run.id)))
    };
    client.put_document(create_document("a", "path://files/a")).await.unwrap();
    let earlier_ids = compact_runs().await;
    assert_eq!(compact_runs().await, earlier_ids);
    cluster.propose_command(Maintenance::SetClusterVersion(Version::V11)).await.unwrap().unwrap();
    let later_ids = compact_runs().await;
    assert_ne!(later_ids, earlier_ids);
    assert_eq!(compact_runs().await, later_ids);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn finalization_ends_the_inheritance_of_a_label_that_an_earlier_gateway_has_removed() {
    let servers = InProcessCluster::start_at_previous_version(1).await;
    let client = connect_client(&servers).await;
    let cluster = &client.0.cluster;
    let body =
        Body::from_extracted_file("a.txt".into(), bytes::Bytes::from("lease"), Default::default());
    let labeled = Document { body, ..create_document("a", "client:acme") };
    client.put_document(Document { keywords: Vec::new(), ..labeled.clone() }).await.unwrap();
    // That gateway changes only the record, so the entry of the labeled version stays.
    let entry =
        StoredEntry::list_fingerprints(&cluster.keys, &Record::encode(&labeled).unwrap()).remove(0);
    let (key, row) = (entry.key.clone(), entry.to_row());
    client.load_file_entries().await.unwrap();
    client
        .write_background_rows(&[], &Default::default(), move |_, _| vec![row.clone()])
        .await
        .unwrap();
    assert!(client.load_file_entries().await.unwrap().get_file(&key).is_some());
    cluster.propose_command(Maintenance::SetClusterVersion(Version::V11)).await.unwrap().unwrap();
    assert_eq!(client.load_file_entries().await.unwrap().get_file(&key), None);
}
