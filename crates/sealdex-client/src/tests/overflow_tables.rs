//! The tables and resident indexes that exceed a client's memory and go to temporary files.

use sealdex_text::query::parse_query;

use super::*;

const MARKER: &str = "confidential";

/// Returns the IDs of each page of `query`.
async fn list_pages(client: &Client, query: &str, sort: SortOrder) -> Vec<Vec<String>> {
    let (mut pages, mut cursor) = (Vec::new(), None);
    loop {
        let query = Some(parse_query(query).unwrap());
        let request = SearchRequest { query, sort, limit: Some(40), cursor, ..Default::default() };
        let mut results = client.search(request).await.unwrap();
        pages.push(results.collect_ids().await.unwrap());
        cursor = results.cursor().map(str::to_owned);
        if cursor.is_none() {
            return pages;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn files_give_the_same_results_and_have_no_id_keyword_or_date() {
    let servers = InProcessCluster::start(1).await;
    let mut config = create_config(&servers);
    config.indexer.resident_keyword_count = 4;
    let writer = Client::connect(config).await.unwrap();
    let reader = connect_client(&servers).await;
    reader.0.snapshots.table_store.exhaust_memory();
    // Some IDs are longer than the keystream's buffer.
    let format_id = |number: usize| format!("{MARKER}{number}{}", "x".repeat(number));
    let documents = (0..300).map(|number| {
        let labels = format!("all {MARKER}:{} date:{}-03-04", number % 7, 1990 + number % 30);
        let body = Body::Text(format!("{MARKER}{} lease terms", number % 11));
        Document { body, ..create_document(&format_id(number), &labels) }
    });
    import_documents(&writer, documents.collect()).await;

    for query in ["all", "confidential:3", "date:2000..2005", "confidential1* \"lease terms\""] {
        for sort in [SortOrder::Hash, SortOrder::Date] {
            let expected = list_pages(&writer, query, sort).await;
            assert!(!expected[0].is_empty(), "{query}");
            assert_eq!(list_pages(&reader, query, sort).await, expected, "{query}");
        }
    }
    let count_facets = async |client: &Client| {
        let fields = split_words("confidential date.year");
        let facets = Some(FacetRequest { fields, limit: 50, lists_fields: true });
        let results = client.search(SearchRequest { facets, ..create_search("all") }).await;
        results.unwrap().facets().unwrap().clone()
    };
    let facets = count_facets(&reader).await;
    assert_eq!([facets.values[0].len(), facets.values[1].len(), facets.fields.len()], [7, 30, 4]);
    assert_eq!(facets, count_facets(&writer).await);
    let document = reader.get_document(&format_id(299)).await.unwrap().unwrap();
    let date = (document.date.unwrap().to_bits() ^ i64::MIN).to_le_bytes();
    let files = reader.0.snapshots.table_store.written_files.lock();
    assert!(files.len() >= 2);
    for secret in [MARKER.as_bytes(), b"lease", b"1991-03", &date] {
        let has_secret = |file: &[u8]| file.windows(secret.len()).any(|bytes| bytes == secret);
        assert!(!files.iter().any(|file| has_secret(file)), "{secret:?}");
    }
}
