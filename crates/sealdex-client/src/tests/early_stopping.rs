//! A page without a count asks few shards and reads little of long lists, and is exact.

use std::sync::Arc;

use parking_lot::Mutex;
use sealdex_protocol::SegmentId;
use sealdex_protocol::message::{Request, Response};
use sealdex_testkit::Interceptor;
use sealdex_text::query::parse_query;

use super::*;

#[derive(Debug, Default)]
pub(super) struct Traffic {
    segments: BTreeSet<SegmentId>,
    pub reply_bytes: usize,
}

pub(super) fn record_traffic(servers: &InProcessCluster) -> Arc<Mutex<Traffic>> {
    let traffic = Arc::new(Mutex::new(Traffic::default()));
    let shared = traffic.clone();
    let interceptor: Interceptor = Arc::new(move |request| {
        let Request::Evaluate(requests) = request else { return Box::new(|_| {}) };
        let traffic = shared.clone();
        traffic.lock().segments.extend(requests.iter().map(|request| request.segment));
        Box::new(move |response| {
            if let Ok(Response::Evaluated { replies, .. }) = response {
                traffic.lock().reply_bytes +=
                    replies.iter().flatten().map(|reply| reply.len()).sum::<usize>();
            }
        })
    });
    (0..servers.seeds().len())
        .for_each(|index| servers.set_interceptor(index, Some(interceptor.clone())));
    traffic
}

async fn import_texts(client: &Client, count: usize, get_text: impl Fn(usize) -> String) {
    let documents = create_corpus(count).into_iter().zip(0..);
    let documents = documents
        .map(|(document, number)| Document { body: Body::Text(get_text(number)), ..document });
    import_documents(client, documents.collect()).await;
}

/// Returns in page order the IDs of the documents whose numbers are multiples of `divisor`.
pub(super) fn list_multiples(client: &Client, count: usize, divisor: usize) -> Vec<String> {
    let mut ids = Vec::from_iter((0..count).step_by(divisor).map(|number| format!("d{number}")));
    ids.sort_by_cached_key(|id| client.0.cluster.keys.hash_document_id(id.as_bytes()));
    ids
}

pub(super) fn create_request(query: &str, limit: usize) -> SearchRequest {
    let query = Some(parse_query(query).unwrap());
    SearchRequest { query, limit: Some(limit), skip_count: true, ..SearchRequest::default() }
}

/// Returns the page of `request`, and gives `request` the cursor of the next one.
pub(super) async fn fetch_page(client: &Client, request: &mut SearchRequest) -> Vec<String> {
    let mut results = client.search(request.clone()).await.unwrap();
    let ids = results.collect_ids().await.unwrap();
    request.cursor = results.cursor().map(str::to_owned);
    assert!(request.cursor.is_none() || Some(ids.len()) == request.limit);
    ids
}

#[tokio::test(flavor = "multi_thread")]
async fn pages_ask_few_shards_and_their_cursors_survive_merges() {
    const DOCUMENT_COUNT: usize = 6000;
    let (servers, client) = start_cluster(1).await;
    import_texts(&client, DOCUMENT_COUNT, |number| {
        let clauses = [2, 50, 400].map(|divisor| match number % divisor {
            0 => format!("multiple of {divisor} by{divisor}x."),
            _ => format!("no {divisor} multiple here."),
        });
        clauses.join(" ")
    })
    .await;
    merge_runs(&client, 5).await;
    let traffic = record_traffic(&servers);
    let mut searches = Vec::new();
    for (query, divisor, limit, segment_counts) in [
        ("half0", 2, 40, &[1][..]),
        ("\"multiple of 2\" third0", 6, 5, &[1]),
        ("all -\"no 2\"", 2, 300, &[8]),
        ("by50*", 50, 10, &[1, 8, 32]),
        ("multiple pre/2 400", 400, 10, &[8, 32]),
    ] {
        let mut request = create_request(query, limit);
        *traffic.lock() = Traffic::default();
        let ids = fetch_page(&client, &mut request).await;
        let segment_count = traffic.lock().segments.len();
        assert!(segment_counts.contains(&segment_count), "{query}: {segment_count} segments");
        let expected = list_multiples(&client, DOCUMENT_COUNT, divisor);
        request.limit = Some(expected.len().div_ceil(15));
        searches.push((request, ids, expected));
    }
    for depth in [5, 3, 0, 4] {
        merge_runs(&client, depth).await;
        for (request, ids, _) in &mut searches {
            for _ in 0..4 {
                if request.cursor.is_some() {
                    ids.extend(fetch_page(&client, request).await);
                }
            }
        }
    }
    for (request, ids, expected) in searches {
        assert!(ids == expected && request.cursor.is_none(), "{request:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn page_reads_a_part_of_long_lists_and_a_count_ignores_deletions_and_walls() {
    const DOCUMENT_COUNT: usize = 2000;
    let (servers, client) = start_cluster(1).await;
    import_texts(&client, DOCUMENT_COUNT, |number| {
        "a x x b x x ".repeat(600) + if number % 3 == 0 { "b a" } else { "" }
    })
    .await;
    search_ids(&client, "absent").await;
    let traffic = record_traffic(&servers);
    let take_reply_bytes = || std::mem::take(&mut *traffic.lock()).reply_bytes;
    // With an alternative, the search reads positions instead of the distances of two common words.
    let mut request = create_request("(a OR absent) w/2 b", 20);
    let counted = SearchRequest { skip_count: false, ..request.clone() };
    let expected = list_multiples(&client, DOCUMENT_COUNT, 3);
    assert_eq!(client.search(counted.clone()).await.unwrap().count(), expected.len() as u64);
    let count_bytes = take_reply_bytes();
    for expected_ids in expected.chunks(20) {
        assert_eq!(fetch_page(&client, &mut request).await, expected_ids);
        let page_bytes = take_reply_bytes();
        assert!(page_bytes < count_bytes / 3, "{page_bytes} of {count_bytes} bytes");
    }

    let deletes = (0..1000).map(|number| Operation::Delete(format!("d{number}")));
    client.apply_batch(deletes.collect(), None).await.unwrap();
    let restriction = Restriction::new(&[], &["half1".into()]).unwrap();
    let walled = SearchRequest { restriction, ..counted };
    // The first search reads the list of the wall.
    client.search(walled.clone()).await.unwrap();
    take_reply_bytes();
    assert_eq!(client.search(walled.clone()).await.unwrap().count(), 167);
    assert_eq!(take_reply_bytes(), count_bytes);
    let mut request = SearchRequest { limit: Some(100), skip_count: true, ..walled };
    let mut expected = list_multiples(&client, DOCUMENT_COUNT, 6);
    expected.retain(|id| id.len() == "d1000".len());
    assert_eq!(fetch_page(&client, &mut request).await, expected[..100]);
}

#[tokio::test(flavor = "multi_thread")]
async fn counted_pages_are_exact_with_runs_at_several_depths() {
    const DOCUMENT_COUNT: usize = 400;
    let (_servers, client) = start_cluster(1).await;
    let mut documents = create_corpus(DOCUMENT_COUNT);
    let unmerged = documents.split_off(DOCUMENT_COUNT - 60);
    import_documents(&client, documents).await;
    merge_runs(&client, 3).await;
    import_documents(&client, unmerged).await;
    let expected = list_multiples(&client, DOCUMENT_COUNT, 2);
    for limit in [1, 7, 21, 60] {
        let mut request = SearchRequest { limit: Some(limit), ..create_search("half0") };
        for page in expected.chunks(limit) {
            assert_eq!(
                client.search(request.clone()).await.unwrap().count(),
                expected.len() as u64
            );
            assert_eq!(fetch_page(&client, &mut request).await, page);
        }
        assert_eq!(request.cursor, None);
    }
}
