//! Paging, streaming, input checks and the master key check.

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn large_results_stream_and_page_exactly() {
    let (_servers, client) = start_cluster(5).await;
    import_documents(&client, create_corpus(70_000)).await;
    let deletes = (0..300).map(|n| Operation::Delete(format!("d{n}")));
    client.apply_batch(deletes.collect(), None).await.unwrap();
    let list_ids = |step| BTreeSet::from_iter((300..70_000).step_by(step).map(|n| format!("d{n}")));

    assert!(!client.search(create_search("all")).await.unwrap().is_complete());
    assert_eq!(collect_matches(&client, create_search("all")).await, list_ids(1));
    let paged = SearchRequest { limit: Some(700), ..create_search("half0 third0") };
    assert_eq!(collect_matches(&client, paged).await, list_ids(6));

    let mut counted =
        client.search(SearchRequest { limit: Some(0), ..create_search("all") }).await.unwrap();
    assert_eq!((counted.count(), counted.collect_ids().await.unwrap().len()), (69_700, 0));
}

#[tokio::test(flavor = "multi_thread")]
async fn invalid_input_names_its_field_and_changes_nothing() {
    let (_servers, client) = start_cluster(1).await;
    let batch = [create_document("valid", "a"), create_document("long", &"k".repeat(257))];
    let error = client.apply_batch(batch.map(Operation::Put).into(), None).await.unwrap_err();
    assert!(matches!(error, Error::TooLarge { limit: 256, actual: 257, .. }), "{error}");
    assert!(search_ids(&client, "a").await.is_empty());

    let foreign_cursor = SearchRequest { cursor: Some("0".repeat(48)), ..create_search("a") };
    for (request, expected) in [(create_search(""), "keywords"), (foreign_cursor, "cursor")] {
        let result = client.search(request).await;
        assert!(matches!(result, Err(Error::InvalidInput { field, .. }) if field == expected));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn wrong_master_key_is_an_error() {
    let (servers, _client) = start_cluster(1).await;
    let config = ClientConfig { master_key: MasterKey::generate(), ..create_config(&servers) };
    assert!(matches!(Client::connect(config).await, Err(Error::WrongMasterKey)));
}

#[tokio::test(flavor = "multi_thread")]
async fn checkpoint_replaces_the_deletion_deltas_and_keeps_their_deletions() {
    let (servers, client) = start_cluster(1).await;
    import_documents(&client, create_corpus(1000)).await;
    for index in 0..134 {
        client.delete_document(&format!("d{index}")).await.unwrap();
        client.seal().await.unwrap();
        assert_eq!(search_ids(&client, "all").await.len(), 999 - index);
        assert!(count_deltas(&client) <= 64);
    }
    assert!(count_deltas(&client) < 10);
    assert_eq!(search_ids(&connect_client(&servers).await, "all").await.len(), 866);
}

#[tokio::test(flavor = "multi_thread")]
async fn checkpoint_of_a_merge_keeps_the_deletions_of_other_runs() {
    let (servers, client) = start_cluster(1).await;
    import_documents(&client, create_corpus(1000)).await;
    client.put_document(create_document("new", "other")).await.unwrap();
    let mut deleted_count = 0;
    while count_deltas(&client) < 64 {
        client.delete_document(&format!("d{deleted_count}")).await.unwrap();
        client.seal().await.unwrap();
        client.synchronize().await.unwrap();
        deleted_count += 1;
    }
    let mut plan = plan_full_merge(&client, 0).await;
    plan.inputs.remove(0);
    assert!(client.0.indexer.merge_runs(&plan).await.unwrap());
    let fresh = connect_client(&servers).await;
    assert_eq!(search_ids(&fresh, "all").await.len(), 1000 - deleted_count);
    assert_eq!(count_deltas(&fresh), 1);
}

fn count_deltas(client: &Client) -> usize {
    client.0.cluster.read_state(|state| state.catalog.deletions.len())
}
