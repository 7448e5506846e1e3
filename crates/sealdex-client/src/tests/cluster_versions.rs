//! What a client may write before and after an upgrade is finalized.

use sealdex_protocol::version::Version;
use sealdex_replica::Maintenance;

use super::*;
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
