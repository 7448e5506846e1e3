//! Seals and merges of documents whose text lists are expensive to build.

use sealdex_text::query::parse_query;

use super::*;

fn create_text_document(id: &str, text: String) -> Document {
    Document { body: Body::Text(text), ..create_document(id, "all") }
}

async fn search_query(client: &Client, query: &str) -> Vec<String> {
    let query = Some(parse_query(query).unwrap());
    Vec::from_iter(collect_matches(client, SearchRequest { query, ..Default::default() }).await)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn word_inside_another_occurrence_of_itself_is_sealed() {
    let (_servers, client) = start_cluster(1).await;
    let word = "x".repeat(256);
    let text = format!("{word}-\n{word}-\n{word} ").repeat(20_000) + "end";
    client.put_document(create_text_document("nested", text)).await.unwrap();
    let seal = tokio::time::timeout(Duration::from_secs(120), client.seal());
    seal.await.expect("the seal did not end").unwrap();
    merge_runs(&client, 0).await;
    assert_eq!(search_query(&client, &format!("\"{word} {word} {word} end\"")).await, ["nested"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn distinct_words_are_built_in_runs_that_fit_the_memory() {
    const TABLE_COUNT: usize = 8;
    /// The least that is ever allowed, at 10 for each word of these tables.
    const MAX_RUN_WEIGHT: u64 = 8_000_000;
    let servers = InProcessCluster::start(1).await;
    let config = ClientConfig { memory_budget_bytes: Some(128 << 20), ..create_config(&servers) };
    let client = Client::connect(config).await.unwrap();
    for table in 0..TABLE_COUNT {
        let text = String::from_iter((0..110_000).map(|row| format!("t{table}r{row}\n")));
        client.put_document(create_text_document(&format!("t{table}"), text)).await.unwrap();
    }
    let check_runs = async || {
        let catalog = client.0.indexer.load_latest_catalog().await.unwrap();
        for run in &catalog.runs {
            assert!(run.descriptor.pair_count <= MAX_RUN_WEIGHT / 10);
            assert!(run.descriptor.count_weighted_pairs() <= MAX_RUN_WEIGHT);
        }
        assert_eq!(search_ids(&client, "all").await.len(), TABLE_COUNT);
        assert_eq!(search_query(&client, "\"t5r77 t5r78\"").await, ["t5"]);
        assert!(client.0.indexer.plan_merges(&catalog, 0).is_empty());
    };
    client.seal().await.unwrap();
    check_runs().await;
    client.compact().await.unwrap();
    check_runs().await;
}

/// The merge policy takes deleted documents to be of average size, so it underestimates this merge.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn merge_after_the_deletion_of_small_documents_is_split_by_its_true_weight() {
    let servers = InProcessCluster::start(1).await;
    let config = ClientConfig { memory_budget_bytes: Some(128 << 20), ..create_config(&servers) };
    let client = Client::connect(config).await.unwrap();
    for index in 0..8 {
        let text = String::from_iter((0..110_000).map(|row| format!("t{index}r{row}\n")));
        client.put_document(create_text_document(&format!("t{index}"), text)).await.unwrap();
    }
    let small_ids = Vec::from_iter((0..100).map(|index| format!("small{index}")));
    for id in &small_ids {
        client.put_document(create_document(id, "all")).await.unwrap();
    }
    client.seal().await.unwrap();
    for id in &small_ids {
        client.delete_document(id).await.unwrap();
    }
    client.compact().await.unwrap();
    let catalog = client.0.indexer.load_latest_catalog().await.unwrap();
    assert!(catalog.runs.iter().all(|run| run.descriptor.count_weighted_pairs() <= 8_000_000));
    assert_eq!(search_ids(&client, "all").await.len(), 8);
}
