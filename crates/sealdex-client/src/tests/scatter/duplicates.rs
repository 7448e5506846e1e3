//! Duplicates count once on gateways that divide the runs, and in the tail.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use sealdex_api::DuplicateGroup;
use sealdex_text::ExtractedText;
use sealdex_text::query::parse_query;

use super::*;
use crate::{Error, Restriction, SearchResults};

const CONTENT_COUNT: u32 = 97;

fn create_file(number: u32) -> Document {
    let text = format!("lease {}", "rent ".repeat((number % CONTENT_COUNT) as usize));
    let extracted = ExtractedText { text: text.clone(), ..ExtractedText::default() };
    let labels = format!(
        "all custodian:c{} part:{} date:2031-03-{:02}",
        number % 11,
        number % 5,
        1 + number % 28
    );
    Document {
        id: format!("d{number}"),
        keywords: labels.split(' ').map(String::from).collect(),
        body: Body::from_extracted_file("a.txt".into(), Bytes::from(text), extracted),
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn pages_in_each_order_have_one_visible_copy_with_all_visible_custodians() {
    let cluster = start_label_cluster((0..300).map(create_file).collect()).await;
    let puts = (290..320).map(|number| Operation::Put(create_file(number)));
    let deletes = (0..20).map(|number| Operation::Delete(format!("d{number}")));
    cluster.reference.apply_batch(puts.chain(deletes).collect(), None).await.unwrap();

    let mut copies = BTreeMap::<u32, BTreeSet<String>>::new();
    for number in (20..320).filter(|number| number % 5 != 0 && number % 11 != 3) {
        copies.entry(number % CONTENT_COUNT).or_default().insert(format!("d{number}"));
    }
    let describe_copies = |ids: &BTreeSet<String>| {
        let get_custodian = |id: &String| format!("c{}", id[1..].parse::<u32>().unwrap() % 11);
        DuplicateGroup {
            id: ids.first().unwrap().clone(),
            duplicate_ids: ids.iter().skip(1).cloned().collect(),
            custodians: BTreeSet::from_iter(ids.iter().map(get_custodian)).into_iter().collect(),
        }
    };
    let mut expected_groups = Vec::from_iter(copies.values().map(describe_copies));
    expected_groups.sort_by(|left, right| left.id.cmp(&right.id));
    let expected_ids = Vec::from_iter(expected_groups.iter().map(|group| group.id.clone()));
    expected_groups.retain(|group| !group.duplicate_ids.is_empty());

    // Its tables are encrypted files.
    let mapping_client = connect_client(&cluster.servers).await;
    mapping_client.0.snapshots.table_store.exhaust_memory();
    for client in [cluster.get_client(0), cluster.get_client(3), mapping_client] {
        for sort in [SortOrder::Hash, SortOrder::Date, SortOrder::Relevance] {
            let mut request = SearchRequest {
                query: Some(parse_query("lease -part:0").unwrap()),
                restriction: Restriction::new(&[], &["custodian:c3".into()]).unwrap(),
                limit: Some(30),
                sort,
                ..SearchRequest::default()
            };
            let mut ids = Vec::new();
            loop {
                let outcome = client.search_distinct(request.clone(), |_| Ok::<_, Error>(())).await;
                let (mut results, duplicates) = outcome.unwrap();
                assert_eq!(results.count(), expected_ids.len() as u64);
                assert_eq!(
                    client.describe_duplicates(duplicates, |_| true).await.unwrap(),
                    expected_groups
                );
                ids.extend(results.collect_ids().await.unwrap());
                let Some(cursor) = results.cursor() else { break };
                request.cursor = Some(cursor.to_owned());
            }
            ids.sort();
            assert_eq!(ids, expected_ids, "{sort:?}");
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn servers_get_the_requests_of_the_whole_search_twice() {
    let cluster = start_label_cluster((0..1000).map(create_file).collect()).await;
    let client = cluster.get_client(0);
    let list_sizes = |results: &SearchResults| {
        let messages = results.trace().iter();
        Vec::from_iter(
            messages.map(|next| (next.segment.clone(), next.request_bytes, next.reply_bytes)),
        )
    };
    for query in ["lease rent all", "lease -rent", "(part:1 OR rent) \"lease rent\""] {
        let query = Some(parse_query(query).unwrap());
        let request = SearchRequest { query, trace: true, ..SearchRequest::default() };
        let once = list_sizes(&client.search(request.clone()).await.unwrap());
        let page = SearchRequest { limit: Some(3), skip_count: true, ..request };
        let (results, _) = client.search_distinct(page, |_| Ok::<_, Error>(())).await.unwrap();
        let (mut actual, mut expected) = (list_sizes(&results), [once.clone(), once].concat());
        actual.sort();
        expected.sort();
        assert!(!expected.is_empty());
        assert_eq!(actual, expected);
    }
}
