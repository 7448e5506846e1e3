//! A server lists a deposited head that no gateway of this cluster has written.

use sealdex_protocol::storage_message::{FileKey, StorageResponse, StoredHead};
use sealdex_protocol::{ObjectId, SessionId};
use sealdex_replica::test_hooks::MissingDeposit;
use sealdex_scheme::envelope::get_message_version;

use super::*;
use crate::tests::gateways::Gateways;

fn forge_deposit() -> StoredHead {
    StoredHead { author: 1, ciphertext: vec![get_message_version(1); 100].into() }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn forged_deposit_stops_deletions_and_is_not_reported_as_a_rollback() {
    let (servers, client) = start_cluster(1).await;
    let add_forgery = |response: &mut Response| {
        if let Response::Storage(StorageResponse::Garbage { files, deposits }) = response {
            files.push((FileKey::for_fragment(ObjectId::generate(), 0), SessionId(1)));
            deposits.push(forge_deposit());
        }
    };
    servers.set_interceptor(0, Some(Arc::new(move |_| edit_response(add_forgery))));
    let error =
        client.0.cluster.servers.collect_garbage(&servers.seeds()[0], true).await.unwrap_err();
    assert!(matches!(error, ReplicaError::Unavailable { .. }), "{error}");
    assert!(error.to_string().contains("no installed master key authenticates"), "{error}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn forged_deposit_does_not_hide_an_authentic_one() {
    let (servers, gateways) = (InProcessCluster::start(1).await, Gateways::new());
    let writer = gateways.start_gateway(&servers, "writer").await.unwrap();
    writer.put_document(create_document("stored", "case")).await.unwrap();
    let deposits = [forge_deposit(), writer.0.cluster.log.create_head_deposit()];
    servers.set_interceptor(0, Some(refuse_requests(|_| true)));
    let behind = create_passive_client(&servers);
    let missing = behind.0.cluster.log.find_missing_deposit(&deposits);
    assert!(matches!(missing, Some(MissingDeposit::Authentic { .. })), "{missing:?}");
}
