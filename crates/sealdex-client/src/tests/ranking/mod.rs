//! Ranked searches equal a plaintext scorer, wherever the documents are stored and whatever is hidden.

pub(super) mod reference;

use std::ops::Range;

use rand::SeedableRng;
use rand::rngs::StdRng;
use sealdex_scheme::search::Terms;
use sealdex_text::query::parse_query;

use self::reference::{Expression, Model, Text};
use super::*;

const MIN_SAMPLE_TEXTS: usize = 64;

#[derive(Debug, PartialEq)]
struct Reply {
    hits: Vec<(String, f32)>,
    count: u64,
    cursor: Option<String>,
}

fn create_ranked_search(query: sealdex_text::query::Query, limit: Option<usize>) -> SearchRequest {
    SearchRequest { query: Some(query), limit, sort: SortOrder::Relevance, ..Default::default() }
}

async fn search_page(client: &Client, request: SearchRequest) -> Reply {
    let mut results = client.search(request).await.unwrap();
    let ids = results.collect_ids().await.unwrap();
    let hits = itertools::zip_eq(ids, results.scores().unwrap().iter().copied()).collect();
    Reply { hits, count: results.count(), cursor: results.cursor().map(str::to_owned) }
}

/// Returns the first two pages of each of `expressions`.
async fn search_pages(
    client: &Client,
    expressions: &[Expression],
    rule: &Restriction,
) -> Vec<Reply> {
    let mut replies = Vec::new();
    for expression in expressions {
        let request = create_ranked_search(expression.to_query(), Some(7));
        let request = SearchRequest { restriction: rule.clone(), ..request };
        let first = search_page(client, request.clone()).await;
        let cursor = first.cursor.clone();
        replies.extend([first, search_page(client, SearchRequest { cursor, ..request }).await]);
    }
    replies
}

fn generate_expressions(rng: &mut StdRng, count: usize) -> Vec<Expression> {
    let expressions = std::iter::repeat_with(|| Expression::generate(rng, 2));
    expressions.filter(|expression| expression.to_query().is_bounded()).take(count).collect()
}

fn generate_documents(
    rng: &mut StdRng,
    model: &mut Model,
    numbers: Range<u32>,
    labels: &[&str],
) -> Vec<Document> {
    let documents = numbers.map(|number| {
        let (id, text) = (format!("d{number}"), Text::generate(rng, labels));
        let document = text.to_document(&id);
        model.insert(id, text);
        document
    });
    documents.collect()
}

async fn put_documents(client: &Client, documents: Vec<Document>) {
    client.apply_batch(documents.into_iter().map(Operation::Put).collect(), None).await.unwrap();
}

/// Its runs have no segment below `min_segment_pairs`.
async fn connect_indexer(
    servers: &InProcessCluster,
    min_segment_pairs: u64,
    resident_keyword_count: usize,
) -> Client {
    let mut config = create_config(servers);
    config.indexer = IndexerConfig { min_segment_pairs, resident_keyword_count, ..config.indexer };
    Client::connect(config).await.unwrap()
}

async fn assert_reference_scores(client: &Client, model: &Model, expressions: &[Expression]) {
    let get_hash = |id: &str| client.0.cluster.keys.hash_document_id(id.as_bytes()).0;
    let mut samples = (96..=128).map(|bit_count| {
        let sampled =
            model.iter().filter(|(id, _)| get_hash(id).leading_zeros() >= 128 - bit_count);
        Vec::from_iter(sampled.map(|(_, text)| text))
    });
    let sample = samples.find(|sample| sample.len() >= MIN_SAMPLE_TEXTS).unwrap();
    assert!(sample.len() < model.len() / 2);
    let mut hit_count = 0;
    for (index, expression) in expressions.iter().enumerate() {
        let query = expression.to_query();
        let expected = expression.score_matches(model, &sample);
        let all = search_page(client, create_ranked_search(query.clone(), None)).await;
        assert_eq!(all.hits.len(), expected.len(), "{query:?}");
        for (id, score) in &all.hits {
            let (actual, expected) = (f64::from(*score), expected[&**id]);
            assert!(
                (actual - expected).abs() <= expected / 100.0,
                "{query:?}: {id} has {actual}, not {expected}"
            );
        }
        assert!(all.hits.is_sorted_by_key(|(id, score)| (-score, get_hash(id))), "{query:?}");
        let limit = [1, 3, 40][index % 3];
        let mut request = create_ranked_search(query.clone(), Some(limit));
        for (page_index, expected) in all.hits.chunks(limit).enumerate().take(4) {
            let page = search_page(client, request.clone()).await;
            assert_eq!((&page.hits[..], page.count), (expected, all.count), "{query:?}");
            assert_eq!(page.cursor.is_some(), (page_index + 1) * limit < all.hits.len());
            request.cursor = page.cursor;
        }
        hit_count += all.hits.len();
    }
    assert!(hit_count > 100 * expressions.len(), "hit_count = {hit_count}");
}

#[tokio::test(flavor = "multi_thread")]
async fn scores_and_pages_equal_the_reference_in_segments_memory_runs_and_the_tail() {
    let (rng, model) = (&mut StdRng::seed_from_u64(1), &mut Model::new());
    let servers = InProcessCluster::start(3).await;
    let client = connect_indexer(&servers, 10_000, 24).await;
    import_documents(&client, generate_documents(rng, model, 0..1500, &[])).await;
    put_documents(&client, generate_documents(rng, model, 1450..1600, &[])).await;
    client.seal().await.unwrap();
    put_documents(&client, generate_documents(rng, model, 1580..1700, &[])).await;
    for id in ["d3", "d1500", "d1690"] {
        client.delete_document(id).await.unwrap();
        model.remove(id);
    }
    assert_reference_scores(&client, model, &generate_expressions(rng, 120)).await;
    let catalog = client.0.snapshots.get_cached_catalog();
    assert_eq!(BTreeSet::from_iter(catalog.runs.iter().map(|run| run.run.has_segment())).len(), 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn replies_depend_on_neither_storage_nor_hidden_documents() {
    let rng = &mut StdRng::seed_from_u64(2);
    let servers = InProcessCluster::start(3).await;
    let client = connect_indexer(&servers, 10_000, 24).await;
    let expressions = generate_expressions(rng, 20);
    let rules = [
        Restriction::new(&[], &["matter:secret".into()]).unwrap(),
        Restriction::new(&[], &["confidential".into()]).unwrap(),
        Restriction::new(&["office:paris".into()], &[]).unwrap(),
        Restriction::new(&["open".into()], &[]).unwrap(),
        Restriction::new(&["office:paris".into(), "client:3".into()], &[]).unwrap(),
    ];
    let search_all = async || {
        let searches = rules.iter().map(|rule| search_pages(&client, &expressions, rule));
        futures::future::join_all(searches).await
    };
    let labels = ["office:paris", "open"];
    put_documents(&client, generate_documents(rng, &mut Model::new(), 0..300, &labels)).await;
    let expected = search_all().await;
    assert_eq!(expected[0], search_pages(&client, &expressions, &Restriction::default()).await);
    assert_eq!(expected[0], expected[2]);

    let labels = ["matter:secret", "confidential"];
    let mut generate_hidden =
        |numbers| generate_documents(rng, &mut Model::new(), numbers, &labels);
    put_documents(&client, generate_hidden(300..400)).await;
    assert_eq!(search_all().await, expected, "hidden documents in the tail");
    client.seal().await.unwrap();
    import_documents(&client, generate_hidden(400..2500)).await;
    assert_eq!(search_all().await, expected, "a seal and an import");
    assert_ne!(expected[0], search_pages(&client, &expressions, &Restriction::default()).await);
    for (depth, resident_keyword_count) in [(3, 0), (1, 200)] {
        merge_runs(&connect_indexer(&servers, 0, resident_keyword_count).await, depth).await;
        assert_eq!(search_all().await, expected, "a merge to depth {depth}");
    }
    // These fields take the place of the arrays of `office` and `matter`.
    let fields = Vec::from_iter((0..300).map(|number| format!("field{number}:a")));
    let labels = Vec::from_iter(labels.into_iter().chain(fields.iter().map(String::as_str)));
    import_documents(&client, generate_documents(rng, &mut Model::new(), 400..1200, &labels)).await;
    merge_runs(&connect_indexer(&servers, 0, 0).await, 0).await;
    assert_eq!(search_all().await, expected, "hidden documents with many fields");
    let office = Terms::from_keyword(&client.0.cluster.keys, b"office:paris");
    let catalog = client.0.snapshots.get_cached_catalog();
    assert!(catalog.runs.iter().any(|run| !office.is_testable(&run.get_index().resident)));

    let deletes = (300..1500).map(|number| Operation::Delete(format!("d{number}")));
    client.apply_batch(deletes.collect(), None).await.unwrap();
    assert_eq!(search_all().await, expected, "deleted hidden documents");
}

#[tokio::test(flavor = "multi_thread")]
async fn later_pages_keep_the_scores_of_the_first_while_others_update() {
    let (rng, model) = (&mut StdRng::seed_from_u64(3), &mut Model::new());
    let (_servers, client) = start_cluster(3).await;
    import_documents(&client, generate_documents(rng, model, 0..200, &[])).await;
    let query = parse_query("wor2 OR wor9 OR wor40").unwrap();
    let all = search_page(&client, create_ranked_search(query.clone(), None)).await;
    let mut request = create_ranked_search(query.clone(), Some(20));
    let mut hits = Vec::new();
    for step in 0.. {
        let page = search_page(&client, request.clone()).await;
        hits.extend(page.hits.into_iter().filter(|(id, _)| model.contains_key(id)));
        let Some(cursor) = page.cursor else { break };
        request.cursor = Some(cursor);
        let added = (0..20).map(|number| Document {
            body: Body::Text("wor40 wor40 rent".into()),
            ..create_document(&format!("new{step}-{number}"), "")
        });
        let relabeled = model.iter().skip(step).step_by(9);
        let relabeled =
            relabeled.map(|(id, text)| Document { keywords: Vec::new(), ..text.to_document(id) });
        put_documents(&client, added.chain(relabeled).collect()).await;
        if step % 3 == 1 {
            client.seal().await.unwrap();
        }
    }
    assert_eq!(hits, all.hits);
    let current = search_page(&client, create_ranked_search(query, None)).await;
    assert!(!current.hits.contains(&all.hits[0]), "the updates changed no weight");

    for other in [
        SearchRequest {
            query: Some(parse_query("wor2 OR wor9 OR wor41").unwrap()),
            ..request.clone()
        },
        SearchRequest { query: Some(parse_query("wor2 OR wor9").unwrap()), ..request.clone() },
        SearchRequest { sort: SortOrder::Date, ..request },
    ] {
        let error = client.search(other).await.err().unwrap();
        assert!(error.to_string().contains("cursor"), "{error}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn servers_get_the_requests_of_a_count() {
    let rng = &mut StdRng::seed_from_u64(4);
    let servers = InProcessCluster::start(3).await;
    let client = connect_indexer(&servers, 0, 24).await;
    import_documents(&client, generate_documents(rng, &mut Model::new(), 0..800, &[])).await;
    for query in ["wor90", "wor3 wor70 wor80", "wor2 (wor70 OR wor80)", "\"wor1 wor50\"", "wor12*"]
    {
        let ranked = create_ranked_search(parse_query(query).unwrap(), Some(3));
        let ranked = SearchRequest { trace: true, skip_count: true, ..ranked };
        let count = SearchRequest {
            sort: SortOrder::Hash,
            limit: Some(0),
            skip_count: false,
            ..ranked.clone()
        };
        let mut traces = Vec::new();
        for request in [ranked, count] {
            let results = client.search(request).await.unwrap();
            let sizes = results.trace().iter();
            let sizes = sizes.map(|sent| (sent.round, sent.request_bytes, sent.reply_bytes));
            traces.push(Vec::from_iter(itertools::sorted(sizes)));
        }
        assert!(!traces[0].is_empty() && traces[0] == traces[1], "{query}: {traces:?}");
    }
}
