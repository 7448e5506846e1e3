//! All segments follow one set of resident keywords, which follows the collection.

use sealdex_replica::MaintenanceSetting;
use sealdex_scheme::resident::ResidentSet;

use super::*;
use crate::settings::{decode_setting, get_setting};

/// Makes the commonest keyword resident, and those of 50 documents.
async fn connect_with_bound(mut config: ClientConfig) -> Client {
    config.indexer.resident_keyword_count = 1;
    config.indexer.max_stored_list_documents = 50;
    Client::connect(config).await.unwrap()
}

/// Imports one run. Each of `groups` is a number of documents, and their keywords.
async fn import_labels(client: &Client, prefix: &str, groups: &[(usize, &str)]) {
    let keywords =
        groups.iter().flat_map(|&(count, keywords)| std::iter::repeat_n(keywords, count));
    let create = |(number, keywords)| create_document(&format!("{prefix}{number}"), keywords);
    import_documents(client, keywords.enumerate().map(create).collect()).await;
}

async fn count_matches_and_requests(client: &Client, keywords: &str) -> (u64, usize) {
    let request = SearchRequest { trace: true, ..create_search(keywords) };
    let results = client.search(request).await.unwrap();
    (results.count(), results.trace().len())
}

async fn list_planned_merges(client: &Client) -> Vec<MergePlan> {
    let catalog = client.0.indexer.load_latest_catalog().await.unwrap();
    catalog.load_runs(&client.0.cluster).await.unwrap();
    client.0.indexer.plan_merges(&catalog, 0)
}

async fn is_in_resident_set(client: &Client, keyword: &str) -> bool {
    let cluster = &client.0.cluster;
    cluster.run_barrier().await.unwrap();
    let setting = get_setting(cluster, &MaintenanceSetting::ResidentSet.get_name()).unwrap();
    let (_, set) = decode_setting::<ResidentSet>(setting).unwrap();
    set.contains(cluster.keys.digest_keyword(keyword.as_bytes()))
}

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
    assert_eq!(count_matches_and_requests(&second, "red").await, (130, 0));
    assert_eq!(count_matches_and_requests(&second, "blue").await, (140, 3));
}

#[tokio::test(flavor = "multi_thread")]
async fn list_that_outgrows_the_bound_becomes_resident_and_its_segment_is_rewritten() {
    let servers = InProcessCluster::start(1).await;
    let client = connect_with_bound(create_config(&servers)).await;
    import_labels(&client, "a", &[(2955, "all"), (45, "all red")]).await;
    assert_eq!(count_matches_and_requests(&client, "all red").await, (45, 1));
    assert!(list_planned_merges(&client).await.is_empty());

    // The new run is too small for a merge with the first, which still stores the list.
    import_labels(&client, "b", &[(70, "all red")]).await;
    assert_eq!(count_matches_and_requests(&client, "all red").await, (115, 1));
    let [rewrite] = &list_planned_merges(&client).await[..] else { panic!("expected one plan") };
    assert!(client.0.indexer.merge_runs(rewrite).await.unwrap());
    wait_until(async || count_matches_and_requests(&client, "all red").await == (115, 0)).await;
    assert!(list_planned_merges(&client).await.is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn first_imports_of_several_clients_agree_on_one_set() {
    let servers = InProcessCluster::start(1).await;
    let imports = ["red", "green", "blue"].map(async |color| {
        let client = connect_with_bound(create_config(&servers)).await;
        let keywords = [format!("all {color}"), format!("all {color} rare")];
        import_labels(&client, color, &[(200, &keywords[0]), (5, &keywords[1])]).await;
        client
    });
    let clients = futures::future::join_all(imports).await;
    for color in ["red", "green", "blue"] {
        assert!(is_in_resident_set(&clients[0], color).await, "{color}");
        assert_eq!(count_matches_and_requests(&clients[0], color).await, (205, 0));
        // Each segment scans `rare`. The two without the color send no probe that would show that.
        let keywords = format!("{color} rare");
        assert_eq!(count_matches_and_requests(&clients[0], &keywords).await, (5, 3));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn segment_without_the_s_term_gets_no_request() {
    let (_servers, client) = start_cluster(1).await;
    import_labels(&client, "a", &[(10, "all red")]).await;
    import_labels(&client, "b", &[(10, "all")]).await;
    assert_eq!(count_matches_and_requests(&client, "red").await, (10, 1));
    assert_eq!(count_matches_and_requests(&client, "all absent").await, (0, 0));
}

#[tokio::test(flavor = "multi_thread")]
async fn set_survives_a_key_rotation_and_loses_the_keywords_of_purged_documents() {
    let servers = InProcessCluster::start(1).await;
    let [first_key, next_key] = [1, 2].map(|byte| MasterKey::from_bytes([byte; 32]));
    let master_key = first_key.with_next(next_key.clone());
    let client = connect_with_bound(ClientConfig { master_key, ..create_config(&servers) }).await;
    import_labels(&client, "a", &[(60, "all red"), (60, "all blue")]).await;
    client.start_key_rotation().await.unwrap();
    super::key_rotation::finish_rotation(&client).await;

    let config = ClientConfig { master_key: next_key, ..create_config(&servers) };
    let client = connect_with_bound(config).await;
    assert!(is_in_resident_set(&client, "red").await);
    assert_eq!(count_matches_and_requests(&client, "red").await, (60, 0));
    import_labels(&client, "a", &[(60, "all")]).await;
    client.compact().await.unwrap();
    assert!(!is_in_resident_set(&client, "red").await);
    assert!(is_in_resident_set(&client, "blue").await);
}
