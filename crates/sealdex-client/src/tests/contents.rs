//! Streaming, repacking and purging of contents.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};
use sealdex_protocol::message::{Request, ServerError};
use sealdex_protocol::storage_message::StorageRequest;
use sealdex_testkit::ResultEditor;

use super::*;

pub(super) fn create_file(id: &str, content: Content) -> Document {
    let body = Body::File {
        name: id.into(),
        media_type: "image/png".into(),
        words: Vec::new(),
        content,
        source: None,
        extracted: Some(Default::default()),
    };
    Document { body, ..create_document(id, "file") }
}

/// Returns the same incompressible bytes in each call.
pub(super) fn create_bytes(length: usize) -> Bytes {
    let mut bytes = vec![0; length];
    StdRng::seed_from_u64(1).fill_bytes(&mut bytes);
    bytes.into()
}

#[tokio::test(flavor = "multi_thread")]
async fn streamed_content_stays_readable_when_a_compaction_moves_it() {
    let (_servers, client) = start_cluster(3).await;
    let bytes = create_bytes(40 << 20);
    let chunks = Vec::from_iter(bytes.chunks(1 << 20).map(|chunk| Ok(bytes.slice_ref(chunk))));
    let content = client.upload_content(futures::stream::iter(chunks)).await.unwrap();
    client.put_document(create_file("large", content)).await.unwrap();
    let before_compaction = client.get_document("large").await.unwrap().unwrap();
    client.compact().await.unwrap();
    assert!(read_bytes(&client, &before_compaction).await == bytes);

    client.delete_document("large").await.unwrap();
    client.compact().await.unwrap();
    assert!(client.0.cluster.read_state(|state| state.added.packs.iter_packs().next().is_none()));
    // Only the row with the file's fingerprint remains.
    let status = client.get_status().await.unwrap();
    assert!(status.object_count == 1 && status.object_bytes < 20_000, "{}", status.object_bytes);
}

#[tokio::test(flavor = "multi_thread")]
async fn deleted_content_leaves_the_objects_without_a_compaction() {
    let servers = InProcessCluster::start(3).await;
    let indexer = IndexerConfig { purge_deadline_seconds: 4, ..IndexerConfig::default() };
    let client =
        Client::connect(ClientConfig { indexer, ..create_config(&servers) }).await.unwrap();
    let mut documents = create_corpus(100);
    documents.push(create_file("kept", create_bytes(1000).into()));
    documents.push(create_file("deleted", create_bytes(1 << 20).into()));
    import_documents(&client, documents).await;
    assert!(client.get_status().await.unwrap().object_bytes > 1 << 20);

    client.delete_document("deleted").await.unwrap();
    wait_until(async || client.get_status().await.unwrap().object_bytes < 100_000).await;
    let kept = client.get_document("kept").await.unwrap().unwrap();
    assert_eq!(read_bytes(&client, &kept).await, create_bytes(1000));
}

#[tokio::test(flavor = "multi_thread")]
async fn scan_returns_one_snapshot_while_documents_are_deleted_and_merged() {
    let (_servers, client) = start_cluster(3).await;
    import_documents(&client, vec![create_file("sealed", create_bytes(50_000).into())]).await;
    client.put_document(create_document("recent", "a")).await.unwrap();
    let mut scan = client.scan_documents();
    assert_eq!(scan.try_next().await.unwrap().unwrap().id, "recent");

    client.delete_document("sealed").await.unwrap();
    client.seal().await.unwrap();
    client.0.indexer.merge_runs(&plan_full_merge(&client, 0).await).await.unwrap();
    client.0.indexer.purge_servers().await.unwrap();
    let sealed = scan.try_next().await.unwrap().unwrap();
    assert_eq!(read_bytes(&client, &sealed).await, create_bytes(50_000));
    assert!(scan.try_next().await.unwrap().is_none());
}

#[tokio::test(flavor = "multi_thread")]
async fn merge_repacks_more_large_files_than_may_be_in_transfer() {
    let (_servers, client) = start_cluster(1).await;
    let bytes = create_bytes(20_000_000);
    for number in 0..12 {
        client
            .put_document(create_file(&format!("f{number}"), bytes.clone().into()))
            .await
            .unwrap();
    }
    let compaction = tokio::time::timeout(Duration::from_secs(100), client.compact());
    compaction.await.expect("the merge is deadlocked").unwrap();
    let document = client.get_document("f7").await.unwrap().unwrap();
    assert!(read_bytes(&client, &document).await == bytes);
    assert_eq!(client.get_status().await.unwrap().restarted_task_count, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn read_error_of_streamed_content_is_retryable() {
    let (_servers, client) = start_cluster(1).await;
    let chunks = [Ok(create_bytes(10)), Err(std::io::Error::other("planted"))];
    let result = client.upload_content(futures::stream::iter(chunks)).await;
    assert!(matches!(result, Err(Error::Unavailable { reason }) if reason.contains("planted")));
}

/// Servers that restart in quick succession have a leader before enough of them serve their files.
#[tokio::test(flavor = "multi_thread")]
async fn read_of_a_content_outlasts_a_brief_lack_of_fragments() {
    let (servers, client) = start_cluster(3).await;
    let bytes = create_bytes(100_000);
    client.put_document(create_file("file", bytes.clone().into())).await.unwrap();
    let document = client.get_document("file").await.unwrap().unwrap();
    for index in 0..3 {
        let refusal_count = AtomicUsize::new(0);
        let refuse_reads = move |request: &mut Request| -> ResultEditor {
            let is_refused = matches!(request, Request::Storage(StorageRequest::Read { .. }))
                && refusal_count.fetch_add(1, Relaxed) < 10;
            Box::new(move |result| {
                if is_refused {
                    *result = Err(ServerError::NotReady { reason: "it is starting".into() });
                }
            })
        };
        servers.set_interceptor(index, Some(Arc::new(refuse_reads)));
    }
    assert!(read_bytes(&client, &document).await == bytes);
}
