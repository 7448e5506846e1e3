//! What follows an import whose gateway has failed, or has been upgraded.

use sealdex_protocol::SessionId;
use sealdex_protocol::command::{Command, Task};
use sealdex_protocol::ids::RequestId;
use sealdex_protocol::proposal::Proposal;
use sealdex_scheme::keys::Purpose;

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn elections_do_not_prolong_the_publication_of_a_dead_gateway() {
    let (mut servers, client) = start_cluster(1).await;
    let cluster = &client.0.cluster;
    let index = cluster.propose_command(Command::OpenSession(Task::Import)).await.unwrap().unwrap();
    let session = SessionId(index);
    cluster.propose_command(Command::BeginImportPublication(session)).await.unwrap().unwrap();
    let _waiting_update = cluster.open_session(Task::ConditionalUpdate).await.unwrap();
    // No term lasts as long as the session's timeout.
    for _ in 0..15 {
        servers.stop_server(0).await;
        servers.start_server(0).await;
        servers.wait_for_leader(0).await;
        tokio::time::sleep(Duration::from_secs(2)).await;
        if cluster.read_state(|state| state.is_session_closed(session)) {
            return;
        }
    }
    panic!("the publication still excludes conditional updates");
}

async fn begin_retry(client: &Client) -> Result<BatchImporter> {
    let attempt = client.begin_attempt(Some("key"), None);
    client.begin_batch_import(attempt, Restriction::default()).await
}

#[tokio::test(flavor = "multi_thread")]
async fn retry_of_the_batches_that_an_earlier_release_logged_is_refused() {
    let (_servers, client) = start_cluster(1).await;
    let operations = vec![Operation::Put(create_document("a", "all"))];
    client.apply_batch(operations, Some("key")).await.unwrap();
    assert!(matches!(begin_retry(&client).await, Err(Error::IdempotencyKeyReused)));
}

#[tokio::test(flavor = "multi_thread")]
async fn retry_of_a_request_with_the_id_of_the_first_releases_is_refused() {
    let (_servers, client) = start_cluster(1).await;
    let cluster = &client.0.cluster;
    let key = cluster.keys.installed[0].base_keys.derive_key(Purpose::RequestId, b"key");
    let id = RequestId(*key.as_bytes().first_chunk().unwrap());
    let logged = Proposal::with_request_id(Command::Noop, cluster.get_index(), id, 0);
    cluster.log.submit_proposal(logged.into()).await.unwrap().unwrap();
    let put = client.apply_batch(vec![Operation::Put(create_document("a", "all"))], Some("key"));
    assert!(matches!(put.await, Err(Error::InvalidInput { .. })));
    assert!(matches!(begin_retry(&client).await, Err(Error::InvalidInput { .. })));
    assert!(search_ids(&client, "all").await.is_empty());
}
