//! Random nested queries equal a plaintext model over segments, runs in memory and the tail,
//! under updates, a merge and lying servers.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use sealdex_text::query::{Query, parse_query};

use super::*;

struct Plaintext {
    words: Vec<String>,
    client: u32,
    /// Days of January 2020.
    days: Vec<u32>,
}

type Model = BTreeMap<String, Plaintext>;
type Predicate = Box<dyn Fn(&Plaintext) -> bool>;

/// Returns one of the words from `w{first}` to `w299`, whose frequencies fall with their numbers.
fn draw_word(rng: &mut StdRng, first: f64) -> String {
    format!("w{}", (first * (300.0 / first).powf(rng.random())) as u32)
}

fn generate_documents(
    rng: &mut StdRng,
    model: &mut Model,
    numbers: std::ops::Range<u32>,
) -> Vec<Document> {
    let documents = numbers.map(|number| {
        let words = Vec::from_iter(
            (0..if number % 50 == 0 { 400 } else { 8 }).map(|_| draw_word(rng, 1.0)),
        );
        let client = rng.random_range(0..60);
        let day_count = [0, 1, 1, 1, 1, 3][rng.random_range(0..6)];
        let days = Vec::from_iter((0..day_count).map(|_| rng.random_range(1..=28)));
        let date_labels =
            String::from_iter(days.iter().map(|day| format!(" date:2020-01-{day:02}")));
        let labelled =
            create_document(&format!("d{number}"), &format!("client:{client} {date_labels}"));
        let body = Body::Text(words.join(" "));
        model.insert(labelled.id.clone(), Plaintext { words, client, days });
        Document { body, ..labelled }
    });
    documents.collect()
}

/// Returns up to `max_length` words, of which some are prefixes.
fn generate_phrase(rng: &mut StdRng, max_length: usize) -> Vec<String> {
    let words = (0..rng.random_range(max_length / 2..=max_length)).map(|_| {
        let first = [1.0, 1.0, 1.0, 30.0][rng.random_range(0..4)];
        draw_word(rng, first) + if rng.random_ratio(1, 5) { "*" } else { "" }
    });
    words.collect()
}

fn find_phrase(document: &Plaintext, phrase: &[String]) -> Vec<std::ops::Range<usize>> {
    let matches_word = |(word, typed): (&String, &String)| match typed.strip_suffix('*') {
        Some(prefix) => word.starts_with(prefix),
        None => word == typed,
    };
    let windows = document.words.windows(phrase.len()).enumerate();
    let found = windows.filter(|(_, words)| words.iter().zip(phrase).all(matches_word));
    found.map(|(start, _)| start..start + phrase.len()).collect()
}

fn generate_leaf(rng: &mut StdRng) -> (String, Predicate) {
    match rng.random_range(0..12) {
        0 | 4 => {
            let phrase = generate_phrase(rng, 4);
            let text = format!("\"{}\"", phrase.join(" "));
            (text, Box::new(move |document| !find_phrase(document, &phrase).is_empty()))
        }
        5 | 6 => {
            let phrases = [(); 2].map(|()| generate_phrase(rng, 2));
            let operator = ["w", "pre"][rng.random_range(0..2)];
            let distance = rng.random_range(1..20);
            let text = format!(
                "\"{}\" {operator}/{distance} \"{}\"",
                phrases[0].join(" "),
                phrases[1].join(" ")
            );
            let predicate = move |document: &Plaintext| {
                let [lefts, rights] =
                    phrases.each_ref().map(|phrase| find_phrase(document, phrase));
                let reaches = |end: usize, start| (end..end + distance).contains(&start);
                itertools::iproduct!(&lefts, &rights).any(|(left, right)| {
                    reaches(left.end, right.start)
                        || operator == "w" && reaches(right.end, left.start)
                })
            };
            (text, Box::new(predicate))
        }
        1 => {
            let prefix = format!("w{}", rng.random_range(10..30));
            let text = format!("{prefix}*");
            (
                text,
                Box::new(move |document| {
                    document.words.iter().any(|word| word.starts_with(&prefix))
                }),
            )
        }
        2 => {
            let days = rng.random_range(1..14)..=rng.random_range(14..28);
            let text = format!("date:2020-01-{:02}..2020-01-{:02}", days.start(), days.end());
            (text, Box::new(move |document| document.days.iter().any(|day| days.contains(day))))
        }
        3 => {
            let client = rng.random_range(0..61);
            (format!("client:{client}"), Box::new(move |document| document.client == client))
        }
        _ => {
            let word = draw_word(rng, 1.0);
            (word.clone(), Box::new(move |document| document.words.contains(&word)))
        }
    }
}

fn generate_query(rng: &mut StdRng, depth: u32) -> (Query, Predicate) {
    if depth == 0 || rng.random_ratio(1, 4) {
        let (text, predicate) = generate_leaf(rng);
        return (parse_query(&text).unwrap(), predicate);
    } else if rng.random_ratio(1, 4) {
        let (query, predicate) = generate_query(rng, depth - 1);
        return (!query, Box::new(move |document| !predicate(document)));
    }
    let parts = (0..rng.random_range(2..4)).map(|_| generate_query(rng, depth - 1));
    let (queries, predicates): (Vec<_>, Vec<_>) = parts.unzip();
    if rng.random() {
        (
            Query::all(queries),
            Box::new(move |document| predicates.iter().all(|test| test(document))),
        )
    } else {
        (
            Query::any(queries),
            Box::new(move |document| predicates.iter().any(|test| test(document))),
        )
    }
}

/// Follows the cursors, and checks each count against `expected_count`.
async fn collect_pages(
    client: &Client,
    mut request: SearchRequest,
    expected_count: usize,
) -> Vec<String> {
    let mut ids = Vec::new();
    loop {
        let mut results = client.search(request.clone()).await.unwrap();
        let page = results.collect_ids().await.unwrap();
        assert_eq!(
            results.count() as usize,
            if request.skip_count { page.len() } else { expected_count }
        );
        request.cursor = results.cursor().map(str::to_owned);
        assert!(request.cursor.is_none() || Some(page.len()) == request.limit);
        assert!(ids.is_empty() || !page.is_empty(), "a cursor leads to an empty page");
        ids.extend(page);
        if request.cursor.is_none() {
            return ids;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn nested_queries_equal_the_model_in_every_order_and_page_size() {
    let servers = InProcessCluster::start(5).await;
    let mut config = create_config(&servers);
    config.indexer.min_segment_pairs = 30_000;
    let client = Client::connect(config).await.unwrap();
    let rng = &mut StdRng::seed_from_u64(1);
    let mut model = Model::new();
    import_documents(&client, generate_documents(rng, &mut model, 0..12_000)).await;
    import_documents(&client, generate_documents(rng, &mut model, 11_500..12_500)).await;
    let puts = generate_documents(rng, &mut model, 11_400..11_700).into_iter().map(Operation::Put);
    let deleted_ids = (0..12_500).step_by(37).map(|number| format!("d{number}"));
    let deletes = deleted_ids.inspect(|id| _ = model.remove(id)).map(Operation::Delete);
    client.apply_batch(puts.chain(deletes).collect(), None).await.unwrap();
    let catalog = client.0.indexer.load_latest_catalog().await.unwrap();
    assert_eq!(BTreeSet::from_iter(catalog.runs.iter().map(|run| run.run.has_segment())).len(), 2);

    let count_lies = lying_replicas::start_lying(&servers, 0..5, 0.05);
    let mut nonempty_count = 0;
    for query_number in 0..400 {
        if query_number == 200 {
            client.seal().await.unwrap();
            client.0.indexer.merge_runs(&plan_full_merge(&client, 3).await).await.unwrap();
        } else if query_number % 50 == 49 {
            let documents = generate_documents(rng, &mut model, query_number..query_number + 40);
            client
                .apply_batch(documents.into_iter().map(Operation::Put).collect(), None)
                .await
                .unwrap();
        }
        let (query, predicate) = generate_query(rng, 3);
        if !query.is_bounded() {
            continue;
        }
        let denied_count = [0, 0, 3, 30][rng.random_range(0..4)];
        let denied = Vec::from_iter((0..denied_count).map(|client| format!("client:{client}")));
        let sort = if rng.random() { SortOrder::Hash } else { SortOrder::Date };
        let matches = model
            .iter()
            .filter(|(_, document)| document.client >= denied_count && predicate(document));
        let mut expected = Vec::from_iter(matches.map(|(id, _)| id.clone()));
        let get_position = |id: &String| {
            let day = model[id].days.first().filter(|_| sort == SortOrder::Date);
            (Reverse(day), client.0.cluster.keys.hash_document_id(id.as_bytes()))
        };
        expected.sort_by_cached_key(get_position);
        let request = SearchRequest {
            query: Some(query),
            restriction: Restriction::new(&[], &denied).unwrap(),
            limit: rng.random_ratio(2, 3).then(|| (expected.len() / rng.random_range(1..4)).max(1)),
            skip_count: rng.random(),
            sort,
            ..SearchRequest::default()
        };
        let mut actual = collect_pages(&client, request.clone(), expected.len()).await;
        if request.limit.is_none() && sort == SortOrder::Hash {
            actual.sort_by_cached_key(get_position);
        }
        assert!(actual == expected, "{request:?}");
        nonempty_count += usize::from(!expected.is_empty());
    }
    assert!(nonempty_count > 100, "nonempty_count = {nonempty_count}");
    assert!(count_lies() > 100, "lie_count = {}", count_lies());
}
