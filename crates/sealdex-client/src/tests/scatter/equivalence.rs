//! Any division of the runs gives the answers of a gateway that holds them all.

use std::sync::atomic::Ordering;

use futures::StreamExt;
use rand::prelude::*;
use sealdex_text::query::{Query, parse_query};

use super::*;
use crate::search::SearchContext;
use crate::tests::ranking::reference::{Expression, Text};

const DOCUMENT_COUNT: u32 = 2000;
const GATEWAY_COUNT: usize = 5;
const SEARCHES_PER_DIVISION: usize = 60;

#[derive(Debug, PartialEq)]
struct Answer {
    ids: Vec<String>,
    count: u64,
    cursor: Option<String>,
    scores: Option<Vec<f32>>,
    facets: Option<Facets>,
    /// The labels of each hit, which differ between the versions of a document.
    hit_labels: Vec<Vec<String>>,
    traced_segments: BTreeSet<String>,
}

fn generate_document(rng: &mut StdRng, number: u32) -> Document {
    let labels = [
        format!("date:2002-09-{:02}", rng.random_range(1..29)),
        format!("amount:{}", rng.random_range(0..500)),
        format!("tag{}", rng.random_range(0..3)),
    ];
    let labels = labels.iter().filter(|_| rng.random_ratio(9, 10)).map(|label| &**label);
    let labels = Vec::from_iter(labels);
    Text::generate(rng, &labels).to_document(&format!("d{number}"))
}

fn generate_query(rng: &mut StdRng) -> Query {
    const CONDITIONS: [&str; 5] =
        ["date:2002-09-05..2002-09-20", "amount:*", "amount:100..300", "wor1 w/3 wor2", "wor1"];
    loop {
        let mut query = Expression::generate(rng, 1).to_query();
        if rng.random_ratio(1, 4) {
            query = Query::all([query, parse_query(CONDITIONS.choose(rng).unwrap()).unwrap()]);
        } else if rng.random_ratio(1, 20) {
            // This has too many terms for a batch.
            query = Query::any((200..270).map(|number| Query::from_term(format!("wor{number}"))));
        }
        if query.is_bounded() {
            return query;
        }
    }
}

fn generate_request(rng: &mut StdRng) -> SearchRequest {
    use SortOrder::{Date, Field, Hash, Relevance};
    let (require, deny) = *[
        ("", ""),
        ("", ""),
        ("", "client:1 client:5"),
        ("", "wor40 tag1"),
        ("client:3", ""),
        ("client:2", "wor2"),
    ]
    .choose(rng)
    .unwrap();
    let facets = FacetRequest {
        fields: split_words("client amount date.month"),
        limit: 5,
        lists_fields: rng.random(),
    };
    SearchRequest {
        query: Some(generate_query(rng)),
        restriction: Restriction::new(&split_words(require), &split_words(deny)).unwrap(),
        limit: *[None, Some(0), Some(1), Some(7), Some(7), Some(150)].choose(rng).unwrap(),
        sort: *[Hash, Hash, Hash, Date, Relevance, Relevance, Field].choose(rng).unwrap(),
        field_order: FieldOrder {
            field: ["amount", "date"].choose(rng).unwrap().to_string(),
            is_descending: rng.random(),
        },
        skip_count: rng.random(),
        facets: rng.random_ratio(1, 4).then_some(facets),
        keeps_hits: rng.random_ratio(1, 4),
        trace: rng.random_ratio(1, 15),
        ..SearchRequest::default()
    }
}

async fn read_answer(
    client: &Client,
    request: &SearchRequest,
    mut results: SearchResults,
) -> Answer {
    let mut ids = results.collect_ids().await.unwrap();
    if request.limit.is_none() && request.sort == SortOrder::Hash && request.cursor.is_none() {
        ids.sort();
    }
    let mut hit_labels = Vec::new();
    for hit in results.take_hits().iter().take(7) {
        hit_labels.push(client.read_version(hit).await.unwrap().keywords);
    }
    Answer {
        ids,
        count: results.count(),
        cursor: results.cursor().map(str::to_owned),
        scores: results.scores().map(<[f32]>::to_vec),
        facets: results.facets().cloned(),
        hit_labels,
        traced_segments: results.trace().iter().map(|message| message.segment.clone()).collect(),
    }
}

async fn search_answer(client: &Client, request: &SearchRequest) -> Answer {
    read_answer(client, request, client.search(request.clone()).await.unwrap()).await
}

#[track_caller]
fn assert_same_answer(mut actual: Answer, expected: &Answer, request: &SearchRequest) {
    // The cursor of a page by date has the index of its snapshot.
    if request.sort == SortOrder::Date {
        actual.cursor = actual.cursor.and(expected.cursor.clone().or(Some(String::new())));
    }
    assert_eq!(&actual, expected, "{request:?}");
}

/// Replaces, deletes and adds some documents.
async fn change_documents(client: &Client, rng: &mut StdRng, operation_count: usize) {
    let operations =
        (0..operation_count).map(|_| match rng.random_range(0..DOCUMENT_COUNT + 200) {
            number if rng.random_ratio(1, 3) => Operation::Delete(format!("d{number}")),
            number => Operation::Put(generate_document(rng, number)),
        });
    client.apply_batch(operations.collect(), None).await.unwrap();
}

async fn list_version_ids(client: &Client, request: &SearchRequest) -> BTreeSet<String> {
    let versions = client.search_versions(request.clone()).await.unwrap();
    versions.map(|version| version.get_id().unwrap()).collect()
}

async fn list_candidates(client: &Client, query: &Query) -> Vec<Vec<u32>> {
    let catalog = client.0.indexer.load_latest_catalog().await.unwrap();
    let run_indexes = (0..catalog.runs.len()).rev().step_by(2).collect();
    let context = Arc::new(SearchContext::new(client.0.snapshots.clone()));
    let sets = context
        .find_candidates(
            query.clone(),
            catalog,
            run_indexes,
            crate::search::CandidateSource::Segments,
        )
        .await
        .unwrap();
    sets.iter().map(|set| set.iter_from(0).collect()).collect()
}

async fn count_sampled_texts(client: &Client) -> Vec<u64> {
    let words = ["wor1", "wor90", "absent"].map(Into::into).into();
    let restriction = Restriction::new(&[], &split_words("client:1")).unwrap();
    client.count_sampled_texts(words, restriction, None).await.unwrap()
}

/// Returns the counts of a report, which has a list of IDs and the operators of reviewers.
async fn report_terms(client: &Client) -> Vec<Vec<u64>> {
    let mut ids = Vec::from_iter((0..DOCUMENT_COUNT).step_by(7).map(|n| format!("d{n}").into()));
    ids.sort_unstable();
    let terms = ["wor1 NOT w/3 wor2", "wor?1", "wor4"].map(|term| parse_query(term).unwrap());
    let terms = [&terms[..], &[Query::Ids(ids.into())]].concat();
    let scope =
        SearchRequest { query: Some(parse_query("* -tag1").unwrap()), ..Default::default() };
    let report =
        client.report_terms(scope, &terms, Some("client"), false, |_| Ok::<_, crate::Error>(()));
    let rows = report.await.unwrap().terms.into_iter().map(Result::unwrap);
    let rows = rows.map(|row| [&[row.all][..], &row.groups].concat());
    rows.map(|row| row.iter().flat_map(|counts| [counts.hits, counts.unique_hits]).collect())
        .collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_form_of_search_has_the_same_answer_for_any_division_of_the_runs() {
    let rng = &mut StdRng::seed_from_u64(1);
    let documents = (0..DOCUMENT_COUNT).map(|number| generate_document(rng, number)).collect();
    let indexer = IndexerConfig {
        enabled: false,
        min_segment_pairs: 1000,
        resident_keyword_count: 12,
        ..IndexerConfig::default()
    };
    let cluster = PartitionedCluster::start(GATEWAY_COUNT, indexer, documents).await;
    let reference = &cluster.reference;
    let (mut id_count, mut cursor_count) = (0, 0);
    for (gateway_count, leaf_depth) in [(5, 4), (3, 2), (4, 3), (5, 4)] {
        change_documents(reference, rng, 150).await;
        reference.seal().await.unwrap();
        change_documents(reference, rng, 150).await;
        let mut indexes = Vec::from_iter(0..GATEWAY_COUNT);
        indexes.shuffle(rng);
        indexes.truncate(gateway_count);
        cluster.divide_leaves(&indexes, leaf_depth).await;
        let clients = indexes.iter().map(|&index| cluster.get_client(index));
        let clients = Vec::from_iter(
            clients.filter(|client| client.0.snapshots.get_cached_catalog().is_partitioned()),
        );
        for client in clients.iter().chain([reference]) {
            client.synchronize().await.unwrap();
            client.0.snapshots.require_latest_catalog();
        }

        let mut first_pages = Vec::new();
        for search_index in 0..SEARCHES_PER_DIVISION {
            // Owners receive small changes as differences.
            if search_index <= SEARCHES_PER_DIVISION / 2 && search_index % 3 == 0 {
                change_documents(reference, rng, 3).await;
                first_pages.clear();
            }
            let mut request = generate_request(rng);
            for page_index in 0..3 {
                let expected = search_answer(reference, &request).await;
                let actual = search_answer(clients.choose(rng).unwrap(), &request).await;
                let cursor = actual.cursor.clone();
                assert_same_answer(actual, &expected, &request);
                id_count += expected.ids.len();
                first_pages.extend((page_index == 0).then(|| (request.clone(), expected)));
                request.cursor = Some(match cursor {
                    Some(cursor) => cursor,
                    None => break,
                });
                cursor_count += 1;
            }
        }
        let client = clients.choose(rng).unwrap();
        let mut stream =
            client.search_many(first_pages.iter().map(|(request, _)| request.clone())).unwrap();
        for (request, expected) in &first_pages {
            let results = stream.next().await.unwrap().unwrap();
            assert_same_answer(read_answer(client, request, results).await, expected, request);
        }
        for (request, _) in &first_pages[..3] {
            let query = request.query.as_ref().unwrap();
            assert_eq!(
                list_candidates(client, query).await,
                list_candidates(reference, query).await
            );
            let request = &SearchRequest { sort: SortOrder::Hash, ..request.clone() };
            let expected = list_version_ids(reference, request).await;
            assert_eq!(list_version_ids(client, request).await, expected, "{request:?}");
        }
        let expected = report_terms(reference).await;
        assert!(expected.iter().all(|row| row[0] > 0), "{expected:?}");
        assert_eq!(report_terms(client).await, expected);
        let expected = count_sampled_texts(reference).await;
        assert!(expected[0] > expected[1] && expected[1] > 0 && expected[2] == 0, "{expected:?}");
        assert_eq!(count_sampled_texts(client).await, expected);
        assert!(client.0.searcher.server_search_count.load(Ordering::Relaxed) > 0);
    }
    assert!(id_count > 10_000 && cursor_count > 100, "{id_count} IDs, {cursor_count} cursors");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn large_searches_have_the_same_answer_and_take_permits_by_their_work() {
    // Each leaf has more candidates than a batch may probe.
    let create =
        |number| create_document(&format!("d{number}"), &format!("a b side:{}", number % 3));
    let cluster = start_label_cluster((0..72_000).map(create).collect()).await;
    let caller_limit = Arc::new(LargeSearchLimit::new(1));
    let permit = caller_limit.acquire_permit(8, "the test").await.unwrap();
    let facets = FacetRequest { fields: split_words("side"), limit: 5, lists_fields: false };
    let caller_limit = Some(caller_limit.clone());
    for request in [
        SearchRequest { caller_limit: caller_limit.clone(), ..create_search("a b") },
        SearchRequest {
            limit: Some(5),
            facets: Some(facets),
            caller_limit: caller_limit.clone(),
            ..create_search("a")
        },
    ] {
        let expected = search_answer(&cluster.reference, &request).await;
        assert_eq!(expected.count, 72_000);
        assert_same_answer(
            search_answer(&cluster.get_client(0), &request).await,
            &expected,
            &request,
        );
    }

    let request = SearchRequest { caller_limit, trace: true, ..create_search("absent") };
    let mut search = std::pin::pin!(cluster.reference.search(request));
    assert!(tokio::time::timeout(Duration::from_millis(200), &mut search).await.is_err());
    drop(permit);
    assert_eq!(search.await.unwrap().count(), 0);
}
