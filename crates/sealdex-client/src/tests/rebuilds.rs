//! Searches while a large segment is lost, and while it has an interim replacement.

use std::sync::Arc;

use sealdex_protocol::catalog::SegmentLayout;
use sealdex_protocol::command::Task;
use sealdex_protocol::{SegmentId, codec};
use sealdex_replica::Maintenance;
use sealdex_scheme::segment::is_interim_segment;
use sealdex_text::query::parse_query;

use super::*;
use crate::snapshot::{RunDescriptor, RunView};

/// Each has another result if the text lists count as empty.
const TEXT_QUERIES: [(&str, usize); 4] =
    [("\"act of god\"", 100), ("all -\"act of god\"", 100), ("exc*", 100), ("god OR exc*", 200)];

async fn import_texts(client: &Client) {
    let documents = create_corpus(200).into_iter().enumerate().map(|(index, document)| {
        let text = ["an act of god ", "no excuse of any act "][index % 2].repeat(200);
        Document { body: Body::Text(text), ..document }
    });
    import_documents(client, documents.collect()).await;
}

async fn load_only_run(client: &Client) -> RunView {
    let catalog = client.0.indexer.load_latest_catalog().await.unwrap();
    let [run] = &catalog.runs[..] else { panic!("expected one run") };
    run.clone()
}

/// Replaces the only segment by one of `length` bytes without a replica.
async fn lose_segment(client: &Client, length: u64) {
    let (cluster, run) = (&client.0.cluster, load_only_run(client).await.run);
    let session = cluster.open_session(Task::Upload).await.unwrap();
    let segment = SegmentLayout { id: SegmentId::generate(), length, replicas: Vec::new() };
    let command =
        Maintenance::ReplaceSegment { session: session.id, previous: run.segment.id, segment };
    cluster.propose_command(command).await.unwrap().unwrap();
    cluster.run_barrier().await.unwrap();
}

/// Rebuilds the only segment as a large one, and returns whether the result is an interim segment.
async fn rebuild_large_segment(client: &Client) -> bool {
    lose_segment(client, 1 << 30).await;
    let mut run = load_only_run(client).await;
    let descriptor = codec::decode(&codec::encode(&*run.descriptor)).unwrap();
    run.descriptor = Arc::new(RunDescriptor { pair_count: 10_000_000, ..descriptor });
    let session = client.0.cluster.open_session(Task::Rebuild(run.run.id)).await.unwrap();
    client.0.indexer.replace_segment(&session, &run).await.unwrap();
    is_interim_segment(&load_only_run(client).await.run.segment.id.0)
}

async fn count_matches(client: &Client, query: &str) -> Result<usize> {
    let request = SearchRequest { query: Some(parse_query(query).unwrap()), ..Default::default() };
    Ok(client.search(request).await?.collect_ids().await?.len())
}

/// Whether a search whose first attempt fails makes another.
async fn is_search_retried(client: &Client, has_text: bool) -> bool {
    let mut results = [Err(Error::Unavailable { reason: String::new() }), Ok(())].into_iter();
    let attempt = || std::future::ready(results.next().unwrap());
    client.0.snapshots.retry_search(has_text, attempt).await.is_ok()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn interim_segment_answers_keywords_and_refuses_text_until_any_indexer_completes_it() {
    let (servers, client) = start_cluster(1).await;
    import_texts(&client).await;
    let whole_bytes = load_only_run(&client).await.run.segment.length;
    assert!(rebuild_large_segment(&client).await);
    assert!(load_only_run(&client).await.run.segment.length < whole_bytes);
    assert_eq!(count_matches(&client, "all act god").await.unwrap(), 100);
    assert_eq!(count_matches(&client, "act -god").await.unwrap(), 100);
    for (query, _) in TEXT_QUERIES {
        let error = count_matches(&client, query).await.unwrap_err();
        assert!(error.to_string().contains("text lists"), "{query}: {error}");
    }
    assert!(is_search_retried(&client, false).await);
    assert!(!is_search_retried(&client, true).await);

    let mut config = create_config(&servers);
    config.indexer.enabled = true;
    let _indexer = Client::connect(config).await.unwrap();
    wait_until(async || !is_interim_segment(&load_only_run(&client).await.run.segment.id.0)).await;
    for (query, expected_count) in TEXT_QUERIES {
        assert_eq!(count_matches(&client, query).await.unwrap(), expected_count, "{query}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_interim_segment_is_built_before_the_upgrade_is_finalized_or_without_text() {
    let servers = InProcessCluster::start_at_previous_version(1).await;
    let client = connect_client(&servers).await;
    import_texts(&client).await;
    assert!(!rebuild_large_segment(&client).await);

    let (_servers, client) = start_cluster(1).await;
    import_documents(&client, create_corpus(3)).await;
    assert!(!rebuild_large_segment(&client).await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn search_waits_for_the_rebuild_of_a_small_segment_but_not_of_a_large_one() {
    let (_servers, client) = start_cluster(1).await;
    import_documents(&client, create_corpus(3)).await;
    for (length, expected) in [(1 << 20, true), (1 << 30, false)] {
        lose_segment(&client, length).await;
        assert_eq!(is_search_retried(&client, false).await, expected, "length = {length}");
    }
    client.put_document(create_document("new", "all")).await.unwrap();
    assert!(client.get_document("d1").await.unwrap().is_some());
}
