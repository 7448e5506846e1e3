//! The segments that probe a keyword do not depend on where it is resident.

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn keyword_that_is_resident_in_some_segments_is_probed_in_all() {
    let servers = InProcessCluster::start(1).await;
    let mut config = create_config(&servers);
    config.indexer.resident_keyword_count = 2;
    let client = Client::connect(config).await.unwrap();
    // Each segment has `all` resident, and one of `red` and `blue`.
    for (commoner, rarer) in [("red", "blue"), ("blue", "red")] {
        let documents = (0..100).map(|number| {
            let keywords = match number {
                0..3 => format!("all {commoner} {rarer} rare"),
                3..50 => format!("all {commoner}"),
                _ => "all".to_owned(),
            };
            create_document(&format!("{commoner}{number}"), &keywords)
        });
        import_documents(&client, documents.collect()).await;
    }
    for (keywords, expected_probe_count) in [("rare red", 2), ("rare blue", 2), ("rare all", 0)] {
        let request = SearchRequest { trace: true, ..create_search(keywords) };
        let results = client.search(request).await.unwrap();
        assert_eq!(results.count(), 6, "{keywords}");
        let probes = results.trace().iter().filter(|message| message.round == 2);
        assert_eq!(probes.count(), expected_probe_count, "{keywords}");
    }
}
