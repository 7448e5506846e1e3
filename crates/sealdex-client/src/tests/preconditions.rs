//! What an update needs to know about the versions that it replaces.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use futures::future::join_all;
use sealdex_text::query::parse_query;

use super::*;
use crate::record::Record;
use crate::snapshot::LoggedOperation;
use crate::update::{Dependency, UpdateRequest};

/// Returns the numbers of those documents `d0` to `d59` whose records an update reads, if it
/// deletes them or replaces their keywords.
pub(super) async fn list_reads(
    client: &Client,
    restriction: &Restriction,
    keywords: Option<&str>,
) -> Vec<usize> {
    let operations = Vec::from_iter((0..60).map(|number| {
        let id = format!("d{number}");
        let record =
            keywords.map(|keywords| Record::encode(&create_document(&id, keywords)).unwrap());
        LoggedOperation::new(client.0.cluster.keys.hash_document_id(id.as_bytes()), record)
    }));
    let attempt = client.begin_attempt(None, None);
    let update = UpdateRequest {
        hashes: &Vec::from_iter(operations.iter().map(LoggedOperation::get_hash)),
        attempt: &attempt,
        digest: attempt.hash_request(&[]),
        restriction,
        streamed: &[],
        dependency: Dependency::Request(&operations),
        cache: &Default::default(),
    };
    let records = client.read_versions(&update).await.unwrap().records;
    (0..60).filter(|&number| records.contains_key(&update.hashes[number])).collect()
}

/// Document `dN` has `client:N%6`, and a word that starts with the letter `N%5`.
async fn start_firm() -> (InProcessCluster, Client) {
    let servers = InProcessCluster::start(1).await;
    let mut config = create_config(&servers);
    config.indexer.resident_keyword_count = 1;
    let client = Client::connect(config).await.unwrap();
    let create = |number: usize| {
        let letter = char::from(b'a' + number as u8 % 5);
        let words = (0..400).map(|index| format!("word{letter}{number}x{index} "));
        let labels = format!("all client:{}", number % 6);
        Document {
            body: Body::Text(words.collect()),
            ..create_document(&format!("d{number}"), &labels)
        }
    };
    import_documents(&client, (0..60).map(create).collect()).await;
    assert_eq!(search_ids(&client, "all").await.len(), 60);
    (servers, client)
}

pub(super) fn select_numbers(is_selected: impl Fn(&usize) -> bool) -> Vec<usize> {
    (0..60).filter(is_selected).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn restricted_update_reads_only_the_records_that_may_forbid_it() {
    let (_servers, client) = start_firm().await;
    let create_rule =
        |require, deny| Restriction::new(&split_words(require), &split_words(deny)).unwrap();
    let mut granted = Restriction::default();
    granted.add_granted(KeywordSet::from_allowed(&split_words("client:0 client:1")).unwrap());
    let labels = WallLabels::default();
    labels.replace_wall(
        None,
        Some(&KeywordSet::parse_denied(split_words("client:2 client:3"), Default::default())),
    );
    let mut protecting = Restriction::default();
    protecting.protect_labels(&labels);
    for (restriction, keywords, expected) in [
        (&create_rule("", "client:1"), None, select_numbers(|n| n % 6 == 1)),
        (&create_rule("client:1", ""), None, select_numbers(|n| n % 6 != 1)),
        (&create_rule("", "worda0x0"), None, select_numbers(|_| true)),
        (&granted, None, select_numbers(|n| n % 6 > 1)),
        (&protecting, None, Vec::new()),
        (&protecting, Some("client:2"), select_numbers(|n| n % 6 == 3)),
    ] {
        assert_eq!(list_reads(&client, restriction, keywords).await, expected, "{restriction:?}");
    }
    labels.replace_wall(
        None,
        Some(&KeywordSet::parse_denied(split_words("client:0"), Default::default())),
    );
    assert_eq!(
        list_reads(&client, &protecting, Some("client:2")).await,
        select_numbers(|n| n % 3 == 0)
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn holds_with_broad_prefixes_still_limit_the_reads() {
    let (_servers, client) = start_firm().await;
    for query in ["worda*", "wordb*", "wordc*", "wordd*", "client:4 word*", "\"a* b* c* d*\""] {
        let hold = Hold::from([&format!("on {query}"), query, "", ""].map(String::from));
        client.add_hold(hold, &client.begin_attempt(None, None)).await.unwrap();
    }
    let expected = select_numbers(|n| n % 5 != 4 || n % 6 == 4);
    wait_until(async || list_reads(&client, &Restriction::default(), None).await == expected).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn change_by_query_finishes_while_some_of_its_matches_keep_changing() {
    let (servers, client) = start_cluster(1).await;
    import_documents(&client, create_corpus(2000)).await;
    let is_finished = Arc::new(AtomicBool::new(false));
    let other = connect_client(&servers).await;
    let writers = Vec::from_iter((0..16).map(|number| {
        let client = other.clone();
        let is_finished = is_finished.clone();
        tokio::spawn(async move {
            let id = format!("d{number}");
            let mut tag_count = 0;
            while !is_finished.load(Relaxed) {
                let change = LabelChange::new(&[format!("tag:{tag_count}")], &[]).unwrap();
                let attempt = client.begin_attempt(None, None);
                client
                    .change_labels(
                        &id,
                        change,
                        Condition::default(),
                        &attempt,
                        &Restriction::default(),
                    )
                    .await
                    .unwrap();
                tag_count += 1;
            }
            assert_eq!(
                client.get_document(&id).await.unwrap().unwrap().keywords.len(),
                4 + tag_count
            );
        })
    }));
    let change = MatchChange::Relabel(LabelChange::new(&split_words("new"), &[]).unwrap());
    let attempt = client.begin_attempt(None, None);
    let query = ("all", parse_query("all").unwrap());
    let mut update =
        client.begin_query_update(query, change, attempt, Restriction::default()).await.unwrap();
    update.apply_to_matches::<Error>(search_ids(&client, "all").await, || Ok(())).await.unwrap();
    is_finished.store(true, Relaxed);
    join_all(writers).await.into_iter().for_each(Result::unwrap);
    assert_eq!(update.get_changed_count(), 2000);
    assert_eq!(search_ids(&client, "new").await.len(), 2000);
}
