//! Slow work stays outside the lock that every read needs.

use std::sync::Arc;

use futures::FutureExt;
use itertools::Itertools;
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

/// Puts 3,000 documents of 50 labels, which fill several indexes of the tail.
async fn put_labeled_documents(client: &Client) {
    let labels = (0..48).map(|index| format!("label{index}:x")).join(" ");
    let documents = (0..3000).map(|number| {
        let labels = format!("{labels} amount:{number} third{}", number % 3);
        Operation::Put(create_document(&format!("d{number}"), &labels))
    });
    client.apply_batch(documents.collect(), None).await.unwrap();
}

fn build_field_search(field_count: usize) -> SearchRequest {
    let terms = (0..field_count).map(|index| format!("absent{index}:*")).join(" OR ");
    SearchRequest { query: Some(parse_query(&terms).unwrap()), ..SearchRequest::default() }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn requests_overtake_the_field_tests_of_unsealed_documents() {
    let (_servers, client) = start_cluster(1).await;
    put_labeled_documents(&client).await;
    let searches = client.search_many((0..256).map(|_| build_field_search(30))).unwrap();
    let mut batched = tokio::spawn(searches.try_for_each(async |_| Ok(())));
    let other_requests = async {
        for number in 1..=5 {
            tokio::time::sleep(Duration::from_millis(100)).await;
            client.put_document(create_document(&format!("n{number}"), "new")).await.unwrap();
            assert_eq!(search_ids(&client, "new").await.len(), number);
        }
    };
    tokio::select! {
        result = &mut batched => panic!("the batched searches ended first: {result:?}"),
        result = client.search(build_field_search(4000)) => {
            panic!("the large search ended first: {:?}", result.err())
        }
        () = other_requests => batched.abort(),
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn tail_search_that_exceeds_its_steps_has_each_visible_match_once() {
    let (_servers, client) = start_cluster(1).await;
    put_labeled_documents(&client).await;
    client.delete_document("d2998").await.unwrap();
    // The steps suffice for the first, and run out in a different index for each of the others.
    for absent_term_count in [20, 33, 50, 120] {
        let absent = (0..absent_term_count).map(|index| format!("absent{index}")).join(" OR ");
        let request = SearchRequest {
            query: Some(parse_query(&format!("{absent} OR label7:x")).unwrap()),
            restriction: Restriction::new(&[], &["third0".into()]).unwrap(),
            ..SearchRequest::default()
        };
        let expected = (0..3000).filter(|number| number % 3 != 0 && *number != 2998);
        let expected = BTreeSet::from_iter(expected.map(|number| format!("d{number}")));
        assert_eq!(collect_matches(&client, request).await, expected);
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
