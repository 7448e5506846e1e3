//! Indexing outdated documents again, while they change.

use bytes::Bytes;
use sealdex_text::ExtractedText;
use sealdex_text::query::parse_query;

use super::*;

fn create_outdated_file(id: &str, content: &str) -> Document {
    let body = Body::File {
        name: "letter.txt".into(),
        media_type: "text/plain".into(),
        words: split_words("legacy"),
        content: Bytes::from(content.repeat(100)).into(),
        source: None,
        extracted: None,
    };
    Document { body, ..create_document(id, "client:a") }
}

fn create_query(query: &str) -> SearchRequest {
    SearchRequest { query: Some(parse_query(query).unwrap()), ..SearchRequest::default() }
}

async fn query_ids(client: &Client, query: &str) -> Vec<String> {
    Vec::from_iter(collect_matches(client, create_query(query)).await)
}

async fn read_reindexings(client: &Client) -> Vec<Reindexing> {
    let ids = client.list_outdated_ids(100).await.unwrap();
    let mut reindexings = Vec::new();
    for document in client.get_outdated_documents(&ids).await.unwrap() {
        let text = String::from_utf8(read_bytes(client, &document).await).unwrap();
        let content_hash = crate::document::hash_content(text.as_bytes());
        let extracted = ExtractedText { text, ..ExtractedText::default() };
        reindexings.push(Reindexing { content_hash, document, extracted });
    }
    reindexings
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reindexing_keeps_every_concurrent_update() {
    let (_servers, client) = start_cluster(1).await;
    let ids = ["deleted", "kept", "relabelled", "replaced"];
    import_documents(&client, ids.map(|id| create_outdated_file(id, "old text ")).into()).await;
    let reindexings = read_reindexings(&client).await;
    let repeated = read_reindexings(&client).await;
    assert_eq!(reindexings.len(), 4);
    let count_outdated = async || client.get_status().await.unwrap().outdated_document_count;
    wait_until(async || count_outdated().await == Some(4)).await;

    client.delete_document("deleted").await.unwrap();
    client.put_document(create_outdated_file("replaced", "new text ")).await.unwrap();
    let relabelled = create_outdated_file("relabelled", "old text ");
    client
        .put_document(Document { keywords: split_words("client:b"), ..relabelled })
        .await
        .unwrap();
    client.compact().await.unwrap();
    assert_eq!(client.reindex_documents(reindexings).await.unwrap(), 2);
    assert_eq!(client.reindex_documents(repeated).await.unwrap(), 0);
    assert_eq!(client.reindex_documents(read_reindexings(&client).await).await.unwrap(), 1);
    wait_until(async || count_outdated().await == Some(0)).await;

    for _ in 0..2 {
        assert_eq!(query_ids(&client, "\"old text\"").await, ["kept", "relabelled"]);
        assert_eq!(query_ids(&client, "\"new text\"").await, ["replaced"]);
        assert_eq!(query_ids(&client, "client:a legacy").await, ["kept", "replaced"]);
        let document = client.get_document("kept").await.unwrap().unwrap();
        assert_eq!(read_bytes(&client, &document).await, "old text ".repeat(100).as_bytes());
        client.compact().await.unwrap();
    }
    wait_until(async || client.get_outdated_version().await.is_none()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_queries_that_depend_on_an_outdated_document_are_refused() {
    let (_servers, client) = start_cluster(1).await;
    import_documents(&client, vec![create_outdated_file("sealed", "old text")]).await;
    let unsealed = create_outdated_file("unsealed", "old text");
    client.put_document(Document { keywords: split_words("client:b"), ..unsealed }).await.unwrap();
    assert_eq!(query_ids(&client, "client:a").await, ["sealed"]);
    let words = SearchRequest { allow_outdated: true, ..create_query("Légacy letter") };
    assert_eq!(collect_matches(&client, words).await.len(), 2);
    assert!(query_ids(&client, "client:c \"old text\"").await.is_empty());
    let restriction = Restriction::new(&[], &["legacy".into()]).unwrap();
    let walled = SearchRequest { restriction, ..create_query("old*") };
    assert!(collect_matches(&client, walled).await.is_empty());

    let queries = [
        "client:a old*",
        "client:b old*",
        "old",
        "legacy -\"old text\"",
        "from:a",
        "date:2002",
        "has:warning",
    ];
    let searches = queries.map(|query| client.search(create_query(query)));
    let mut several = client.search_many([create_query("old w/1 text")]).unwrap();
    let (results, last) = tokio::join!(futures::future::join_all(searches), several.try_next());
    for error in results.into_iter().map(Result::err).chain([last.err()]) {
        assert!(error.unwrap().to_string().contains("being indexed again"));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_new_analyzer_delays_the_queries_that_labels_do_not_decide() {
    let (_servers, client) = start_cluster(1).await;
    let mut document = create_outdated_file("letter", "Pay $500 under 42 U. S. C. ");
    let Body::File { extracted, .. } = &mut document.body else { unreachable!() };
    let text = "p a y pay 500 under 42 u s c ".into();
    *extracted = Some(ExtractedText { text, ..ExtractedText::default() });
    import_documents(&client, vec![document]).await;
    assert_eq!(query_ids(&client, "client:a").await, ["letter"]);
    assert!(query_ids(&client, "client:b usc").await.is_empty());
    let label = parse_query("client:a").unwrap();
    assert!(client.list_partial_matches(&label, Restriction::default()).await.unwrap().is_empty());
    for query in ["pay", "\"500 under\"", "und* -$7", "500 w/3 42"] {
        let search = SearchRequest { allow_outdated: true, ..create_query(query) };
        assert_eq!(Vec::from_iter(collect_matches(&client, search).await), ["letter"], "{query}");
    }
    let restriction = Restriction::new(&[], &["usc".into()]).unwrap();
    let walled = SearchRequest { restriction, ..create_query("client:a") };
    assert!(collect_matches(&client, walled).await.is_empty());
    let affected = ["$500", "\"42 usc\"", "pay -$500", "$5*", "llc", "date:2002", "from:ann"];
    let searches = affected.map(|query| client.search(create_query(query)));
    for result in futures::future::join_all(searches).await {
        assert!(result.err().unwrap().to_string().contains("being indexed again"));
    }
    assert_eq!(client.reindex_documents(read_reindexings(&client).await).await.unwrap(), 1);
    for (query, expected_count) in affected.into_iter().zip([1, 1, 0, 1, 0, 0, 0]) {
        assert_eq!(query_ids(&client, query).await.len(), expected_count, "{query}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_hold_of_an_earlier_release_covers_both_meanings() {
    let (_servers, client) = start_cluster(1).await;
    let documents = [("former", "lease not draft"), ("current", "lease"), ("free", "lease draft")];
    import_documents(&client, documents.map(|(id, words)| create_document(id, words)).into()).await;
    let holds = vec![["changed", "lease not draft", "", ""], ["same", "rent", "", ""]];
    let value = sealdex_protocol::codec::encode(&(1u8, holds));
    assert!(client.begin_attempt(None, None).put_setting(b"", "holds", 0, &value).await.unwrap());
    let holds = client.list_holds().await.unwrap();
    assert_eq!(Vec::from_iter(holds.iter().map(Hold::has_two_meanings)), [true, false]);
    // This rewrites the table in the current format.
    client.remove_hold("same", &client.begin_attempt(None, None)).await.unwrap();
    for id in ["former", "current"] {
        assert!(matches!(client.delete_document(id).await, Err(Error::OnHold { .. })), "{id}");
    }
    client.delete_document("free").await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn file_of_the_previous_analyzer_is_searched_until_the_switch_and_waits_after_it() {
    let (_servers, client) = start_cluster(1).await;
    let put_previous_file = async |id| {
        let record = crate::record::Record::encode(&create_outdated_file(id, "")).unwrap();
        let previous = record.analyze_by_version("lease", sealdex_text::ANALYZER_VERSION - 1);
        let (kind, analysis) = (previous.get_kind(), previous.get_stored_analysis().unwrap());
        let body = Body::Analyzed { kind, content: Bytes::new().into(), source: None, analysis };
        client.put_document(Document { body, ..create_document(id, "client:a") }).await.unwrap();
    };
    put_previous_file("a").await;
    assert!(!client.activate_current_analyzer().await.unwrap());
    assert_eq!(search_ids(&client, "lease").await, ["a"]);
    client.seal().await.unwrap();
    assert_eq!(search_ids(&client, "lease").await, ["a"]);

    client.delete_document("a").await.unwrap();
    assert!(client.activate_current_analyzer().await.unwrap());
    put_previous_file("b").await;
    let error = client.search(create_search("lease")).await.err().unwrap();
    assert!(error.to_string().contains("being indexed again"), "{error}");
    assert_eq!(search_ids(&client, "client:a").await, ["b"]);
}
