//! A conditional update whose round is slow, as on a busy gateway.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use super::*;
use crate::Restriction;
use crate::cluster::OPERATION_TIMEOUT;
use crate::snapshot::LoggedOperation;
use crate::update::{Dependency, UpdateRequest};

/// Deletes the document `deleted`. The first round is slow, spans a seal, and decides `first_result`.
async fn delete_across_seal(client: &Client, first_result: Result<()>) -> Result<()> {
    client.put_document(create_document("deleted", "case")).await.unwrap();
    let hash = client.0.cluster.keys.hash_document_id(b"deleted");
    let (sealer, runtime) = (client.clone(), tokio::runtime::Handle::current());
    let is_first = Arc::new(AtomicBool::new(true));
    let decide = move |_: &_| {
        if is_first.swap(false, Ordering::Relaxed) {
            tokio::task::block_in_place(|| {
                runtime.block_on(async {
                    sealer.put_document(create_document("other", "case")).await.unwrap();
                    sealer.seal().await.unwrap();
                    tokio::time::sleep(OPERATION_TIMEOUT).await;
                })
            });
            first_result.clone()?;
        }
        Ok((vec![LoggedOperation::new(hash, None)], ()))
    };
    let attempt = client.begin_attempt(None, None);
    let update = UpdateRequest {
        hashes: &[hash],
        attempt: &attempt,
        digest: attempt.hash_request(b"delete"),
        restriction: &Restriction::default(),
        streamed: &[],
        dependency: Dependency::Records,
        cache: &Default::default(),
    };
    client.modify_records(update, decide).await.map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn slow_round_that_a_seal_overtakes_is_repeated() {
    let (_servers, client) = start_cluster(1).await;
    delete_across_seal(&client, Ok(())).await.unwrap();
    assert_eq!(search_ids(&client, "case").await, ["other"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn seal_does_not_extend_the_retries_of_another_refusal() {
    let (_servers, client) = start_cluster(1).await;
    let refusal = Error::Unavailable { reason: "the document is being indexed again".into() };
    let result = delete_across_seal(&client, Err(refusal)).await;
    assert!(matches!(result, Err(Error::Unavailable { .. })), "{result:?}");
    assert_eq!(search_ids(&client, "case").await, ["deleted", "other"]);
}
