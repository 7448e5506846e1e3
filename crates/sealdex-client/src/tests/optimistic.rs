//! Updates that are derived from an outdated replica.

use std::sync::Arc;

use parking_lot::Mutex;
use sealdex_protocol::command::{Command, Rejection, Task, Update};
use sealdex_protocol::message::Request;
use sealdex_protocol::proposal::Proposal;

use super::*;
use crate::cluster::OPERATION_TIMEOUT;

/// Returns a client that has seen the document `d`, and that does not follow the log.
async fn start_writers() -> (InProcessCluster, Client, Client) {
    let (servers, other) = start_cluster(1).await;
    other.put_document(create_document("d", "all")).await.unwrap();
    let writer = create_passive_client(&servers);
    assert_eq!(search_ids(&writer, "all").await, ["d"]);
    (servers, writer, other)
}

async fn delete_outside_wall(client: &Client, attempt: &Attempt) -> Result<()> {
    let restriction = Restriction::new(&[], &["walled".into()])?;
    client.apply_attempt(vec![Operation::Delete("d".into())], attempt, &restriction).await
}

fn begin_attempts(client: &Client) -> (Attempt, Attempt) {
    let attempt = client.begin_attempt(Some("key"), None);
    (attempt.begin_optimistic_round(client.count_setting_writes()).unwrap(), attempt)
}

#[tokio::test(flavor = "multi_thread")]
async fn optimistic_update_is_proposed_before_any_barrier() {
    let (servers, writer, other) = start_writers().await;
    let proposal_index = Arc::new(Mutex::new(None));
    let recorded_index = proposal_index.clone();
    servers.set_interceptor(
        0,
        Some(Arc::new(move |request| {
            if let Request::Propose(proposal) = request
                && let Command::Update(update) = &*proposal.command
            {
                *recorded_index.lock() = update.read_index;
            }
            Box::new(|_| ())
        })),
    );
    let known_index = writer.0.cluster.get_index();
    other.put_document(create_document("e", "all")).await.unwrap();
    delete_outside_wall(&writer, &begin_attempts(&writer).0).await.unwrap();
    assert_eq!(*proposal_index.lock(), Some(known_index));
    assert_eq!(search_ids(&writer, "all").await, ["e"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn optimistic_update_does_not_apply_after_a_write_to_any_setting() {
    let (_servers, writer, other) = start_writers().await;
    let (optimistic, attempt) = begin_attempts(&writer);
    assert!(other.put_setting("keys", 0, b"revoked").await.unwrap());
    let result = delete_outside_wall(&writer, &optimistic).await;
    assert!(matches!(result, Err(Error::Unavailable { .. })), "{result:?}");
    assert_eq!(search_ids(&other, "all").await, ["d"]);
    delete_outside_wall(&writer, &attempt).await.unwrap();
    assert!(search_ids(&other, "all").await.is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn optimistic_update_does_not_replace_a_version_that_its_replica_lacks() {
    for (keywords, is_sealed) in [("all walled", false), ("all walled", true), ("all", false)] {
        let (_servers, writer, other) = start_writers().await;
        let (optimistic, attempt) = begin_attempts(&writer);
        other.put_document(create_document("d", keywords)).await.unwrap();
        if is_sealed {
            other.seal().await.unwrap();
        }
        let result = delete_outside_wall(&writer, &optimistic).await;
        assert!(matches!(result, Err(Error::Unavailable { .. })), "{result:?}");
        let result = delete_outside_wall(&writer, &attempt).await;
        assert_eq!(result.is_ok(), keywords == "all", "{result:?}");
        assert_eq!(search_ids(&other, "all").await.is_empty(), keywords == "all");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn conflict_after_an_ambiguous_attempt_is_definite_only_if_it_is_permanent() {
    let (_servers, client) = start_cluster(1).await;
    let cluster = &client.0.cluster;
    let send_again = async |read_index| {
        let read_index = Some(read_index);
        let update = Update {
            records: Default::default(),
            record_bytes: 0,
            uploads: Vec::new(),
            read_index,
        };
        let proposal = Proposal::new(Command::Update(update), 0).into();
        let deadline = tokio::time::Instant::now() + OPERATION_TIMEOUT;
        cluster.log.send_proposal(&proposal, true, deadline).await
    };
    let _seal = cluster.open_session(Task::Seal).await.unwrap();
    assert_eq!(send_again(0).await.unwrap(), Err(Rejection::Conflict));

    // The delayed attempt would apply if this session ended without a publication.
    let import = cluster.open_session(Task::Import).await.unwrap();
    let index = cluster.propose_command(Command::BeginImportPublication(import.id)).await;
    let result = send_again(index.unwrap().unwrap()).await;
    assert!(matches!(result, Err(ReplicaError::OutcomeUnknown { .. })), "{result:?}");
}
