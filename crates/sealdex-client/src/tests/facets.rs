//! Facets and `field:*` in segments, in runs without one and in the tail.

use std::collections::BTreeMap;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use sealdex_text::query::parse_query;

use super::*;
use crate::limits::MAX_COUNTED_VALUES;

const FIELDS: [&str; 6] = ["client", "bates", "tag", "date.year", "date.month", "absent"];

/// The labels of each document, with those that its dates stand for.
type Model = BTreeMap<String, BTreeSet<String>>;

fn generate_document(rng: &mut StdRng, model: &mut Model) -> Document {
    let id = format!("d{}", rng.random_range(0..900));
    let mut labels = vec![format!("bates:{}", rng.random::<u32>()), "plain".to_owned()];
    labels.extend((0..rng.random_range(0..3)).map(|_| format!("tag:{}", rng.random_range(0..4))));
    labels
        .extend(rng.random_bool(0.8).then(|| format!("client:{}", 40f64.powf(rng.random()) as u8)));
    labels.extend(rng.random_bool(0.5).then(|| format!("f{}:x", rng.random_range(0..2000))));
    let mut counted = BTreeSet::from_iter(labels.clone());
    for _ in 0..rng.random_range(0..3) {
        let (year, month) = (rng.random_range(1968..1973), rng.random_range(1..=12));
        labels.push(format!("date:{year}-{month:02}-01"));
        counted.extend([format!("date.year:{year}"), format!("date.month:{year}-{month:02}")]);
        counted.extend(labels.last().cloned());
    }
    let text = ["force majeure", "majeure force", ""][rng.random_range(0..3)];
    counted.insert(text.to_owned());
    model.insert(id.clone(), counted);
    let body = if text.is_empty() { Body::Empty } else { Body::Text(text.into()) };
    Document { id, keywords: labels, body }
}

fn has_field(labels: &BTreeSet<String>, name: &str) -> bool {
    labels.iter().any(|label| label.starts_with(&format!("{name}:")))
}

fn count_commonest<'a>(names: impl Iterator<Item = &'a str>, limit: usize) -> Vec<FacetCount> {
    let mut counts = BTreeMap::new();
    names.for_each(|name| *counts.entry(name).or_insert(0) += 1);
    let counts = counts.into_iter().map(|(name, count)| FacetCount { name: name.into(), count });
    let mut counts = Vec::from_iter(counts);
    counts.sort_by_key(|next| std::cmp::Reverse(next.count));
    counts.truncate(limit);
    counts
}

fn create_request(query: &str, fields: &[&str], limit: usize) -> SearchRequest {
    let fields = fields.iter().map(|&name| name.to_owned()).collect();
    SearchRequest {
        query: Some(parse_query(query).unwrap()),
        facets: Some(FacetRequest { fields, limit, lists_fields: true }),
        ..SearchRequest::default()
    }
}

async fn assert_facets_equal_model(client: &Client, model: &Model) {
    type Predicate = fn(&BTreeSet<String>) -> bool;
    let queries: [(&str, Predicate); 7] = [
        ("*", |_| true),
        ("client:*", |labels| has_field(labels, "client")),
        ("* -tag:*", |labels| !has_field(labels, "tag")),
        ("client:9 date:*", |labels| labels.contains("client:9") && has_field(labels, "date")),
        ("tag:1 OR absent:*", |labels| labels.contains("tag:1")),
        ("\"force majeure\" -client:*", |labels| {
            labels.contains("force majeure") && !has_field(labels, "client")
        }),
        ("absent:*", |_| false),
    ];
    for (query, is_match) in queries {
        let matches = Vec::from_iter(model.values().filter(|labels| is_match(labels)));
        let iter_labels =
            || matches.iter().copied().flatten().filter_map(|label| label.split_once(':'));
        // A page without a count would otherwise stop when it is full.
        for (limit, page_size) in [(3, Some(1)), (10_000, None)] {
            let values = FIELDS.map(|field| {
                let labels = iter_labels().filter(|(name, _)| *name == field);
                count_commonest(labels.map(|(_, value)| value), limit)
            });
            let names = matches.iter().flat_map(|labels| {
                BTreeSet::from_iter(
                    labels.iter().filter_map(|label| Some(label.split_once(':')?.0)),
                )
            });
            let expected = Facets { values: values.into(), fields: count_commonest(names, 10_000) };
            let request = SearchRequest {
                limit: page_size,
                skip_count: page_size.is_some(),
                ..create_request(query, &FIELDS, limit)
            };
            let results = client.search(request).await.unwrap();
            assert_eq!(results.facets(), Some(&expected), "{query}");
            assert!(page_size.is_some() || results.count() == matches.len() as u64, "{query}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn facets_equal_the_model_wherever_the_documents_are() {
    let (servers, client) = start_cluster(1).await;
    let mut config = create_config(&servers);
    config.indexer.min_segment_pairs = u64::MAX;
    let memory_writer = Client::connect(config).await.unwrap();
    let (rng, model) = (&mut StdRng::seed_from_u64(1), &mut Model::new());
    for writer in [&client, &memory_writer] {
        import_documents(writer, (0..500).map(|_| generate_document(rng, model)).collect()).await;
    }
    for step in 0..2 {
        let mut operations =
            Vec::from_iter((0..100).map(|_| generate_document(rng, model)).map(Operation::Put));
        for id in (0..50).map(|_| format!("d{}", rng.random_range(0..900))) {
            model.remove(&id);
            operations.push(Operation::Delete(id));
        }
        client.apply_batch(operations, None).await.unwrap();
        assert_facets_equal_model(&client, model).await;
        if step == 0 {
            merge_runs(&client, 3).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn servers_get_the_requests_of_a_count() {
    let (_servers, client) = start_cluster(1).await;
    let (rng, model) = (&mut StdRng::seed_from_u64(2), &mut Model::new());
    import_documents(&client, (0..300).map(|_| generate_document(rng, model)).collect()).await;
    for query in ["force plain", "client:3 majeure", "\"force majeure\" tag:*"] {
        let faceted =
            SearchRequest { trace: true, limit: Some(0), ..create_request(query, &FIELDS, 5) };
        let mut traces = Vec::new();
        for request in [SearchRequest { facets: None, ..faceted.clone() }, faceted] {
            let results = client.search(request).await.unwrap();
            let messages = results.trace().iter();
            traces.push(Vec::from_iter(
                messages.map(|next| (next.round, next.request_bytes, next.reply_bytes)),
            ));
        }
        assert!(!traces[0].is_empty(), "{query}");
        assert_eq!(traces[0], traces[1], "{query}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn too_many_values_are_refused_only_if_the_caller_may_see_them() {
    let servers = InProcessCluster::start(1).await;
    let mut config = create_config(&servers);
    config.indexer.min_segment_pairs = u64::MAX;
    let client = Client::connect(config).await.unwrap();
    let documents = (0..2).map(|matter| {
        let labels = (0..MAX_COUNTED_VALUES / 2).map(|number| format!("n:{matter}x{number}"));
        let keywords = labels.chain([format!("matter:{matter}")]).collect();
        Document { id: format!("d{matter}"), keywords, body: Body::Empty }
    });
    import_documents(&client, documents.collect()).await;
    let request = create_request("*", &["n"], 1);
    let error = client.search(request.clone()).await.err().unwrap().to_string();
    assert!(error.contains("distinct values"), "{error}");
    let restriction = Restriction::new(&[], &["matter:1".to_owned()]).unwrap();
    let results = client.search(SearchRequest { restriction, ..request }).await.unwrap();
    assert_eq!(results.facets().unwrap().values, [[FacetCount { name: "0x0".into(), count: 1 }]]);
}
