//! What a client without a head file needs before it acknowledges an update or has files deleted.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use sealdex_protocol::message::Request;
use sealdex_protocol::storage_message::StorageRequest;
use sealdex_testkit::Interceptor;

use super::gateways::{Gateways, copy_directory};
use super::*;

/// Three servers, of which the last is stopped, a gateway, and a client that is none.
async fn start_without_one_server(gateways: &Gateways) -> (InProcessCluster, Client, Client) {
    let (mut servers, client) = start_cluster(3).await;
    let gateway = gateways.start_gateway(&servers, "gateway").await.unwrap();
    client.put_document(create_document("deleted", "case")).await.unwrap();
    servers.stop_server(2).await;
    wait_until(async || client.put_document(create_document("kept", "case")).await.is_ok()).await;
    (servers, gateway, client)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn update_of_a_client_without_a_head_survives_an_old_disk() {
    let gateways = Gateways::new();
    let (mut servers, client) = start_cluster(3).await;
    let config = create_config(&servers);
    let gateway = gateways.start_with_config(config.clone(), "gateway").await.unwrap();
    client.put_document(create_document("deleted", "case")).await.unwrap();
    servers.stop_server(2).await;
    servers.stop_server(1).await;
    copy_directory(&servers.data_directory(1), &gateways.get_head_path("disk"));
    servers.start_server(1).await;
    wait_until(async || client.delete_document("deleted").await.is_ok()).await;
    drop((client, gateway));
    for index in [0, 1] {
        servers.stop_server(index).await;
    }
    copy_directory(&gateways.get_head_path("disk"), &servers.data_directory(1));
    for index in [1, 2] {
        servers.start_server(index).await;
    }
    assert!(gateways.start_with_config(config, "gateway").await.is_err());

    servers.start_server(0).await;
    wait_until(async || Client::connect(create_config(&servers)).await.is_ok()).await;
    assert_eq!(search_ids(&connect_client(&servers).await, "case").await, [""; 0]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn client_without_a_head_needs_a_gateway_or_all_servers() {
    let gateways = Gateways::new();
    let (mut servers, gateway, client) = start_without_one_server(&gateways).await;
    drop(gateway);
    let result = client.delete_document("deleted").await;
    assert!(matches!(result, Err(Error::OutcomeUnknown { .. })), "{result:?}");
    servers.start_server(2).await;
    wait_until(async || client.delete_document("deleted").await.is_ok()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_file_is_deleted_for_commands_that_an_old_disk_could_undo() {
    let gateways = Gateways::new();
    let (mut servers, gateway, client) = start_without_one_server(&gateways).await;
    import_documents(&client, create_corpus(20)).await;
    drop(gateway);
    let has_deleted = Arc::new(AtomicBool::new(false));
    let flag = has_deleted.clone();
    let record_deletion: Interceptor = Arc::new(move |request| {
        if matches!(request, Request::Storage(StorageRequest::DeleteFiles(_))) {
            flag.store(true, Ordering::SeqCst);
        }
        Box::new(|_| ())
    });
    servers.set_interceptor(0, Some(record_deletion));
    // The merge replaces the files of the import.
    merge_runs(&client, 0).await;
    let address = servers.seeds()[0].clone();
    let collect_garbage = async || client.0.cluster.servers.collect_garbage(&address, true).await;
    let result = collect_garbage().await;
    assert!(matches!(result, Err(ReplicaError::Unavailable { .. })), "{result:?}");
    assert!(!has_deleted.load(Ordering::SeqCst));

    servers.start_server(2).await;
    wait_until(async || collect_garbage().await.is_ok()).await;
    assert!(has_deleted.load(Ordering::SeqCst));
}
