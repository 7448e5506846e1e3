//! A page of a proximity reads about as much on several gateways as on one.

use super::*;
use crate::tests::early_stopping::{create_request, fetch_page, list_multiples, record_traffic};

#[tokio::test(flavor = "multi_thread")]
async fn owners_do_not_each_read_a_whole_page_of_long_lists() {
    const DOCUMENT_COUNT: usize = 2000;
    const PAGE_LENGTH: usize = 80;
    let documents = create_corpus(DOCUMENT_COUNT).into_iter().zip(0..).map(|(document, number)| {
        let text = "a x x b x x ".repeat(800) + if number % 2 == 0 { "b a" } else { "" };
        Document { body: Body::Text(text), ..document }
    });
    let indexer =
        IndexerConfig { enabled: false, min_segment_pairs: 0, ..IndexerConfig::default() };
    let cluster = PartitionedCluster::start(8, indexer, documents.collect()).await;
    let expected = list_multiples(&cluster.reference, DOCUMENT_COUNT, 2);
    let traffic = record_traffic(&cluster.servers);
    let mut byte_counts = Vec::new();
    for client in [cluster.reference.clone(), cluster.get_client(0)] {
        search_ids(&client, "absent").await;
        std::mem::take(&mut *traffic.lock());
        // With an alternative, the search reads positions even if the words have distances.
        let mut request = create_request("(a OR absent) w/2 b", PAGE_LENGTH);
        for expected_ids in expected.chunks(PAGE_LENGTH) {
            assert_eq!(fetch_page(&client, &mut request).await, expected_ids);
        }
        assert_eq!(request.cursor, None);
        byte_counts.push(traffic.lock().reply_bytes);
    }
    assert!(2 * byte_counts[1] < 3 * byte_counts[0], "byte_counts = {byte_counts:?}");
}
