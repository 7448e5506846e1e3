//! A keyword near the last resident rank is scanned in all segments, or in none.

use super::*;

async fn connect_builder(servers: &InProcessCluster) -> Client {
    let mut config = create_config(servers);
    config.indexer.resident_keyword_count = 2;
    Client::connect(config).await.unwrap()
}

/// Builds a segment whose commonest keywords are `all`, `commoner` and `rarer`, in that order.
async fn import_colors(client: &Client, prefix: &str, [commoner, rarer]: [&str; 2]) {
    let documents = (0..100).map(|number| {
        let keywords = match number {
            0..40 => format!("all {commoner} {rarer}"),
            40..50 => format!("all {commoner}"),
            _ => "all".to_owned(),
        };
        create_document(&format!("{prefix}{number}"), &keywords)
    });
    import_documents(client, documents.collect()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn segments_of_different_clients_have_the_same_resident_keywords() {
    let servers = InProcessCluster::start(1).await;
    let first = connect_builder(&servers).await;
    import_colors(&first, "a", ["red", "blue"]).await;
    import_colors(&first, "b", ["blue", "red"]).await;
    let second = connect_builder(&servers).await;
    assert_eq!(search_ids(&second, "all").await.len(), 200);
    import_colors(&second, "c", ["blue", "red"]).await;
    for (keyword, expected_count, expected_scan_count) in [("red", 130, 0), ("blue", 140, 3)] {
        let request = SearchRequest { trace: true, ..create_search(keyword) };
        let results = second.search(request).await.unwrap();
        assert_eq!(results.count(), expected_count, "{keyword}");
        assert_eq!(results.trace().len(), expected_scan_count, "{keyword}");
    }
}
