//! Slow work stays outside the lock that every read needs.

use std::sync::Arc;

use futures::FutureExt;
use parking_lot::Mutex;
use sealdex_protocol::message::Request;
use sealdex_text::query::parse_query;

use super::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reads_overtake_the_proximity_checks_of_unsealed_documents() {
    let (_servers, client) = start_cluster(1).await;
    let text = format!("{}\u{1e}b", "a ".repeat(50_000));
    for number in 0..40 {
        let document = create_document(&format!("d{number}"), "");
        client.put_document(Document { body: Body::Text(text.clone()), ..document }).await.unwrap();
    }
    let terms = Vec::from_iter((1..=500).map(|distance| format!("a w/{distance} b")));
    let request =
        SearchRequest { query: parse_query(&terms.join(" OR ")).ok(), ..SearchRequest::default() };
    let other_requests = async {
        for number in 1..=5 {
            tokio::time::sleep(Duration::from_millis(100)).await;
            client.put_document(create_document(&format!("n{number}"), "new")).await.unwrap();
            assert_eq!(search_ids(&client, "new").await.len(), number);
        }
    };
    tokio::select! {
        result = client.search(request) => panic!("the checks ended first: {:?}", result.err()),
        () = other_requests => {}
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_snapshot_is_readable_while_an_update_is_loaded() {
    let (servers, writer) = start_cluster(1).await;
    let body = Body::Text((0..100_000).map(|number| format!("w{number} ")).collect());
    writer.put_document(Document { body, ..create_document("large", "all") }).await.unwrap();
    drop(writer);
    let reader = create_passive_client(&servers);
    let lock_outcomes = Arc::new(Mutex::new(BTreeSet::new()));
    let snapshots = reader.0.snapshots.clone();
    let outcomes = lock_outcomes.clone();
    servers.set_interceptor(
        0,
        Some(Arc::new(move |request| {
            if matches!(request, Request::Storage(_)) {
                outcomes.lock().insert(snapshots.lock_cached_snapshot().now_or_never().is_some());
            }
            Box::new(|_| ())
        })),
    );
    assert_eq!(search_ids(&reader, "all").await, ["large"]);
    assert_eq!(*lock_outcomes.lock(), [true].into());
}
