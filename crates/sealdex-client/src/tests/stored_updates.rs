//! Reads of the updates that are too large for the log.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use foldhash::HashSet;
use sealdex_protocol::catalog::FileId;
use sealdex_protocol::message::Request;
use sealdex_protocol::storage_message::StorageRequest;

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn object_of_several_updates_is_read_once_for_searches_and_the_seal() {
    let (servers, writer) = start_cluster(1).await;
    // A record of 170 KB does not fit in the log.
    let labels = String::from_iter((0..680).map(|index| format!(" k{index:x<249}")));
    let puts = (0..40).map(|number| {
        writer
            .put_document(create_document(&format!("d{number}"), &format!("all n{number}{labels}")))
    });
    let paused_writer = writer.0.snapshots.advancing.lock().await;
    futures::future::try_join_all(puts).await.unwrap();
    writer.synchronize().await.unwrap();
    let objects = writer.0.cluster.read_state(|state| {
        HashSet::from_iter(state.tail.iter().flat_map(|entry| entry.records.objects.clone()))
    });
    let object_count = objects.len();
    assert!((1..30).contains(&object_count), "40 updates are in {object_count} objects");
    let read_count = Arc::new(AtomicUsize::new(0));
    let counter = read_count.clone();
    let count_reads: sealdex_testkit::Interceptor = Arc::new(move |request| {
        if let Request::Storage(StorageRequest::Read { key, .. }) = request
            && matches!(key.id, FileId::Object(object) if objects.contains(&object))
        {
            counter.fetch_add(1, Relaxed);
        }
        Box::new(|_| ())
    });
    servers.set_interceptor(0, Some(count_reads));

    let reader = connect_client(&servers).await;
    for number in 0..40 {
        assert_eq!(search_ids(&reader, &format!("n{number}")).await, [format!("d{number}")]);
    }
    reader.seal().await.unwrap();
    assert_eq!(read_count.load(Relaxed), object_count);
    drop(paused_writer);
    assert_eq!(search_ids(&writer, "all").await.len(), 40);
}
