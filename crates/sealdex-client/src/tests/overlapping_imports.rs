//! Imports that overlap with an unfinished attempt of the same input.

use std::sync::Arc;

use sealdex_protocol::command::Command;
use sealdex_protocol::job::JobCommand;
use sealdex_protocol::message::Request;
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};

use super::*;

/// Blocks the command that closes the oldest session in the replica of `client`. The receiver reports
/// its arrival, and dropping the sender resumes it.
pub(super) fn block_final_command(
    servers: &InProcessCluster,
    client: &Client,
) -> (UnboundedReceiver<()>, std::sync::mpsc::Sender<()>) {
    let session = client.0.cluster.read_state(|state| *state.sessions.keys().next().unwrap());
    block_command(
        servers,
        move |command| matches!(*command, Command::Job(JobCommand::Finish { session: id, .. }) if id == session),
    )
}

/// Like [`block_final_command`], for each command that `is_blocked` selects.
pub(super) fn block_command(
    servers: &InProcessCluster,
    is_blocked: impl Fn(&Command) -> bool + Send + Sync + 'static,
) -> (UnboundedReceiver<()>, std::sync::mpsc::Sender<()>) {
    let (reached_sender, reached) = unbounded_channel();
    let (resume, resumed) = std::sync::mpsc::channel();
    let resumed = parking_lot::Mutex::new(resumed);
    let intercept_request = move |request: &mut Request| -> sealdex_testkit::ResultEditor {
        if let Request::Propose(proposal) = request
            && is_blocked(&proposal.command)
        {
            _ = reached_sender.send(());
            _ = tokio::task::block_in_place(|| resumed.lock().recv());
        }
        Box::new(|_| ())
    };
    servers.set_interceptor(0, Some(Arc::new(intercept_request)));
    (reached, resume)
}

fn create_batch(id: &str) -> Vec<Document> {
    vec![create_document(id, "all")]
}

async fn begin_batches(client: &Client, attempt: Attempt) -> BatchImporter {
    client.begin_batch_import(attempt, Restriction::default()).await.unwrap()
}

async fn import_batches(client: &Client, attempt: Attempt) -> Result<u64> {
    let mut importer = begin_batches(client, attempt).await;
    importer.apply_batch(create_batch("a")).await?;
    importer.finish(create_batch("b")).await
}

#[tokio::test(flavor = "multi_thread")]
async fn delayed_retry_does_not_yield_to_an_attempt_between_its_batches() {
    for key in [Some("key"), None] {
        let (servers, client) = start_cluster(1).await;
        let other = connect_client(&servers).await;
        // The retry's replica precedes the first attempt, so their order is unknown after a pause.
        let retry = client.begin_attempt(key, None);
        let mut first = begin_batches(&other, other.begin_attempt(key, None)).await;
        first.apply_batch(create_batch("a")).await.unwrap();
        client.0.clock.simulate_pause(arrival::MIN_PAUSE);
        assert_eq!(import_batches(&client, retry).await.unwrap(), 2);

        client.delete_document("b").await.unwrap();
        _ = first.finish(create_batch("b")).await;
        assert_eq!(search_ids(&client, "all").await, ["a"]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn delayed_retry_does_not_yield_to_an_attempt_before_its_final_command() {
    for (key, finishes_retry) in [(Some("key"), true), (None, true), (None, false)] {
        let (servers, client) = start_cluster(1).await;
        let other = connect_client(&servers).await;
        let retry = client.begin_attempt(key, None);
        let mut first = begin_batches(&other, other.begin_attempt(key, None)).await;
        first.apply_batch(create_batch("a")).await.unwrap();
        let (mut reached, resume) = block_final_command(&servers, &other);
        let first = tokio::spawn(async move { first.finish(create_batch("b")).await });
        reached.recv().await.unwrap();

        client.0.clock.simulate_pause(arrival::MIN_PAUSE);
        let mut retry = begin_batches(&client, retry).await;
        retry.apply_batch(create_batch("a")).await.unwrap();
        if finishes_retry {
            assert_eq!(retry.finish(create_batch("b")).await.unwrap(), 2);
        }
        drop(resume);
        let result = first.await.unwrap();
        // The unfinished retry's batch may have replaced a later line of the first attempt.
        assert!(finishes_retry || matches!(result, Err(Error::Superseded)));
        assert_eq!(search_ids(&client, "all").await, ["a", "b"]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn import_does_not_adopt_a_retry_that_skipped_a_batch() {
    let (_servers, client) = start_cluster(1).await;
    let mut failed = begin_batches(&client, client.begin_attempt(Some("key"), None)).await;
    failed.apply_batch(create_batch("a")).await.unwrap();
    drop(failed);
    client.put_document(create_document("a", "edited")).await.unwrap();

    let running = client.begin_import().await.unwrap();
    import_batches(&client, client.begin_attempt(Some("key"), None)).await.unwrap();
    assert_eq!(search_ids(&client, "edited").await, ["a"]);
    let finish = async |mut importer: Importer| {
        let mut encoded = EncodedDocuments::default();
        ["a", "b"].into_iter().try_for_each(|id| encoded.push(create_document(id, "all")))?;
        importer.add_documents(encoded).await?;
        importer.finish().await
    };
    // It may be a late attempt of that retry, but it has not replaced the edited version.
    assert!(matches!(finish(running).await, Err(Error::Superseded)));
    finish(client.begin_import().await.unwrap()).await.unwrap();
    assert_eq!(search_ids(&client, "all").await, ["a", "b"]);
}
