//! What gateways and servers keep as proof of an update that the log may lose.

use super::gateways::{Gateways, copy_directory};
use super::*;
use crate::cluster::{Cluster, HeadFile};

/// A cluster of one server with the document `deleted`, and a copy of its disk.
async fn start_and_copy_disk(gateways: &Gateways) -> InProcessCluster {
    let (mut servers, client) = start_cluster(1).await;
    client.put_document(create_document("deleted", "case")).await.unwrap();
    drop(client);
    servers.stop_server(0).await;
    copy_directory(&servers.data_directory(0), &gateways.get_head_path("disk"));
    servers.start_server(0).await;
    servers.wait_for_leader(0).await;
    servers
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn received_head_outlives_a_restart_of_the_gateway() {
    let gateways = Gateways::new();
    let mut servers = start_and_copy_disk(&gateways).await;
    // This process has the second gateway's certificate and file, and never reads the log.
    let config = create_config(&servers);
    drop(gateways.start_with_config(config.clone(), "second").await.unwrap());
    let head_file = HeadFile::open(gateways.get_head_path("passive"), config.cluster_id).unwrap();
    let (passive, shutdown) = Cluster::start(&config, head_file).unwrap();
    gateways.route_to_cluster("second", &passive);
    let first = gateways.start_gateway(&servers, "first").await.unwrap();
    first.delete_document("deleted").await.unwrap();
    let index = first.0.cluster.get_index();
    wait_until(async || {
        passive.log.peers.heads.lock().iter_heads().any(|head| head.seen.index >= index)
    })
    .await;
    drop(first);
    wait_until(async || gateways.get_head_path("passive").exists()).await;
    drop(shutdown);

    servers.stop_server(0).await;
    copy_directory(&gateways.get_head_path("disk"), &servers.data_directory(0));
    servers.start_server(0).await;
    let restarted = gateways.start_with_config(config, "passive").await;
    assert!(matches!(restarted, Err(Error::Unavailable { .. } | Error::LogDiverged { .. })));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn head_of_a_revoked_gateway_is_ignored_before_and_after_the_first_state() {
    let gateways = Gateways::new();
    let servers = InProcessCluster::start(1).await;
    let (config, revoked_config) = (create_config(&servers), create_config(&servers));
    let gateway = gateways.start_with_config(config.clone(), "first").await.unwrap();
    let revoked = gateways.start_with_config(revoked_config.clone(), "revoked").await.unwrap();
    let mut head =
        HeadFile::open(gateways.get_head_path("revoked"), config.cluster_id).unwrap().get_head();
    drop(revoked);
    let key = revoked_config.tls.compute_fingerprint().unwrap();
    gateway.revoke_gateway(key).await.unwrap();

    head.seen.index += 1000;
    let receive_head = |client: &Cluster| {
        let replica = client.log.lock_replica();
        client.log.peers.heads.lock().record_head(key, head, &replica);
    };
    let (starting, _shutdown) = Cluster::start(&config, HeadFile::default()).unwrap();
    for cluster in [&starting, &gateway.0.cluster] {
        receive_head(cluster);
        cluster.run_barrier().await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn new_gateway_refuses_a_log_that_lacks_a_deposited_head() {
    check_deposited_head(false).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn new_gateway_refuses_a_log_that_lacks_a_head_of_a_later_key_epoch() {
    check_deposited_head(true).await;
}

async fn check_deposited_head(rotates_key: bool) {
    let gateways = Gateways::new();
    let mut servers = start_and_copy_disk(&gateways).await;
    let create_config = |servers: &InProcessCluster| {
        let config = create_config(servers);
        let master_key = config.master_key.clone().with_next(MasterKey::from_bytes([2; 32]));
        ClientConfig { master_key, ..config }
    };
    let writer = gateways.start_with_config(create_config(&servers), "first").await.unwrap();
    if rotates_key {
        writer.start_key_rotation().await.unwrap();
    }
    writer.delete_document("deleted").await.unwrap();
    let heads_path = servers.data_directory(0).join("heads");
    _ = std::fs::remove_file(&heads_path);
    writer.0.cluster.servers.collect_garbage(&servers.seeds()[0], false).await.unwrap();
    wait_until(async || heads_path.exists()).await;
    drop(writer);

    servers.stop_server(0).await;
    let old_log = gateways.get_head_path("disk").join("log");
    copy_directory(&old_log, &servers.data_directory(0).join("log"));
    servers.start_server(0).await;
    servers.wait_for_leader(0).await;
    let started = gateways.start_with_config(create_config(&servers), "new").await;
    assert!(matches!(started, Err(Error::LogDiverged { .. })));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn gateway_with_an_old_disk_does_not_replace_its_later_deposit() {
    let servers = InProcessCluster::start(1).await;
    let (config, gateways) = (create_config(&servers), Gateways::new());
    let path = gateways.get_head_path("head");
    let mut authors = BTreeSet::new();
    for _ in 0..2 {
        let head_file = HeadFile::open(path.clone(), config.cluster_id).unwrap();
        head_file.update_head(|head| head.entry.index += 1);
        head_file.flush().await;
        let (cluster, _shutdown) = Cluster::start(&config, head_file).unwrap();
        authors.insert(cluster.log.create_head_deposit().author);
    }
    assert_eq!(authors.len(), 2);
}
