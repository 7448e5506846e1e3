//! Walls and exclusions are exact, and walls are read from the servers only once.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use sealdex_protocol::message::Request;
use sealdex_testkit::Interceptor;
use sealdex_text::query::Query;

use super::*;

const DOCUMENT_COUNT: usize = 30_000;

async fn start_parted_cluster() -> (InProcessCluster, Client) {
    let (servers, client) = start_cluster(5).await;
    import_parts(&client).await;
    (servers, client)
}

/// Imports documents that have `all` and one of 2,000 parts each. `d1999` is deleted.
async fn import_parts(client: &Client) {
    let create = |n| create_document(&format!("d{n}"), &format!("all part{}", n % 2000));
    import_documents(client, (0..DOCUMENT_COUNT).map(create).collect()).await;
    client.delete_document("d1999").await.unwrap();
}

fn list_parts(count: usize) -> Vec<String> {
    (0..count).map(|n| format!("part{n}")).collect()
}

/// Asserts that `search` finds the documents outside the first `part_count` parts, whole and in
/// pages.
async fn assert_exact(client: &Client, search: SearchRequest, part_count: usize) {
    let numbers = (0..DOCUMENT_COUNT).filter(|&n| n % 2000 >= part_count && n != 1999);
    let expected = BTreeSet::from_iter(numbers.map(|n| format!("d{n}")));
    assert!(!client.search(search.clone()).await.unwrap().is_complete());
    assert_eq!(collect_matches(client, search.clone()).await, expected);

    let paged = SearchRequest { limit: Some(3000), ..search };
    assert_eq!(collect_matches(client, paged).await, expected);
}

async fn measure_reply_bytes(client: &Client, search: SearchRequest) -> u64 {
    let earlier_bytes = sum_reply_bytes(client).await;
    client.search(search).await.unwrap();
    sum_reply_bytes(client).await - earlier_bytes
}

async fn sum_reply_bytes(client: &Client) -> u64 {
    client.get_status().await.unwrap().servers.iter().map(|server| server.search_reply_bytes).sum()
}

#[tokio::test(flavor = "multi_thread")]
async fn many_exclusions_of_a_common_keyword_are_exact() {
    let (_servers, client) = start_parted_cluster().await;
    let search = SearchRequest { exclude: list_parts(60), ..create_search("all") };
    assert_exact(&client, search, 60).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn overlapping_walls_of_a_thousand_labels_are_exact_and_cached() {
    let (_servers, client) = start_parted_cluster().await;
    for part_count in [1200, 5, 1199] {
        let restriction = Restriction::new(&[], &list_parts(part_count)).unwrap();
        let search = SearchRequest { restriction, ..create_search("all") };
        assert_exact(&client, search.clone(), part_count).await;
        let search = SearchRequest { keywords: vec!["part1500".into()], ..search };
        // A hedged request of an earlier search may be answered late.
        wait_until(async || {
            measure_reply_bytes(&client, search.clone()).await
                == measure_reply_bytes(&client, create_search("part1500")).await
        })
        .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn counts_of_sampled_texts_omit_walled_ones_and_send_nothing() {
    let servers = InProcessCluster::start(1).await;
    let mut config = create_config(&servers);
    config.indexer.resident_keyword_count = 1;
    let client = Client::connect(config).await.unwrap();
    let create = |number| Document {
        body: crate::Body::Text(format!("all word{}", number % 50)),
        ..create_document(&format!("d{number}"), &format!("client:{}", number % 4))
    };
    import_documents(&client, (0..1000).map(create).collect()).await;
    let restriction = Restriction::new(&[], &["client:1".into()]).unwrap();
    let earlier_bytes = sum_reply_bytes(&client).await;
    let words = ["word1", "word2", "absent"].map(Into::into).into();
    assert_eq!(client.count_sampled_texts(words, restriction, None).await.unwrap(), [10, 20, 0]);
    assert_eq!(sum_reply_bytes(&client).await, earlier_bytes);
    assert!(measure_reply_bytes(&client, create_search("word1")).await > 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn walls_on_labels_send_nothing_and_hide_documents_with_several_clients() {
    let servers = InProcessCluster::start(3).await;
    let mut config = create_config(&servers);
    config.indexer.resident_keyword_count = 1;
    let client = Client::connect(config).await.unwrap();
    let create =
        |n| create_document(&format!("d{n}"), &format!("all client:{} client:{}", n % 70, n % 30));
    import_documents(&client, (0..2100).map(create).collect()).await;
    client.search(create_search("all")).await.unwrap();
    let restriction = Restriction::new(&[], &["client:3".into(), "client:50".into()]).unwrap();
    let search = SearchRequest { restriction: restriction.clone(), ..create_search("all") };
    let sent_bytes = Arc::new(AtomicUsize::new(0));
    let shared_bytes = sent_bytes.clone();
    let interceptor: Interceptor = Arc::new(move |request| {
        if let Request::Evaluate(requests) = request {
            shared_bytes.fetch_add(
                requests.iter().map(|request| request.body.len()).sum(),
                Ordering::Relaxed,
            );
        }
        Box::new(|_| {})
    });
    (0..3).for_each(|index| servers.set_interceptor(index, Some(interceptor.clone())));
    let numbers = (0..2100).filter(|n| ![3, 50].contains(&(n % 70)) && n % 30 != 3);
    assert_eq!(collect_matches(&client, search).await, numbers.map(|n| format!("d{n}")).collect());
    for (label, expected) in [("client:69", true), ("client:50", false), ("client:99", false)] {
        assert_eq!(
            client.has_sampled_match(&Query::from_keyword(label), &restriction).await,
            expected,
            "{label}"
        );
    }
    assert_eq!(sent_bytes.load(Ordering::Relaxed), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn cached_lists_follow_updates_seals_and_merges() {
    let (_servers, client) = start_parted_cluster().await;
    let restriction = Restriction::new(&[], &list_parts(1999)).unwrap();
    let search = SearchRequest { restriction, ..create_search("all") };
    let mut expected = collect_matches(&client, search.clone()).await;
    assert_eq!(expected.len(), 14);

    client.put_document(create_document("d0", "all")).await.unwrap();
    client.put_document(create_document("d3999", "all part0")).await.unwrap();
    assert!(expected.insert("d0".into()) && expected.remove("d3999"));
    assert_eq!(collect_matches(&client, search.clone()).await, expected);
    client.seal().await.unwrap();
    client.0.snapshots.wait_for_transition().await.unwrap();
    assert_eq!(collect_matches(&client, search.clone()).await, expected);
    client.compact().await.unwrap();
    assert_eq!(collect_matches(&client, search).await, expected);
}

#[tokio::test(flavor = "multi_thread")]
async fn deleting_a_candidate_does_not_change_the_size_of_any_message() {
    let (_servers, client) = start_parted_cluster().await;
    let search = SearchRequest { exclude: list_parts(1), trace: true, ..create_search("part7") };
    let measure_messages = async || {
        let results = client.search(search.clone()).await.unwrap();
        let sizes = results.trace().iter().map(|message| {
            (message.round, message.segment.clone(), message.request_bytes, message.reply_bytes)
        });
        (results.count(), BTreeSet::from_iter(sizes))
    };
    let (count, sizes) = measure_messages().await;
    assert!(sizes.iter().any(|&(round, ..)| round == 2));
    client.delete_document("d7").await.unwrap();
    assert_eq!(measure_messages().await, (count - 1, sizes));
}

#[tokio::test(flavor = "multi_thread")]
async fn barrier_of_a_search_of_resident_lists_needs_no_retry() {
    let servers = InProcessCluster::start(5).await;
    let mut config = create_config(&servers);
    config.indexer.resident_keyword_count = 1;
    import_parts(&Client::connect(config).await.unwrap()).await;
    let reader = create_passive_client(&servers);
    let search = SearchRequest { limit: Some(1), ..create_search("all") };
    reader.search(search.clone()).await.unwrap();
    let sync_count = Arc::new(AtomicUsize::new(0));
    let shared_count = sync_count.clone();
    let interceptor: Interceptor = Arc::new(move |request| {
        shared_count.fetch_add(matches!(request, Request::Sync { .. }).into(), Ordering::Relaxed);
        Box::new(|_| {})
    });
    (0..5).for_each(|index| servers.set_interceptor(index, Some(interceptor.clone())));
    // A busy machine can cause some retries, but a missing witness causes one every time.
    wait_until(async || {
        for _ in 0..20 {
            reader.search(search.clone()).await.unwrap();
        }
        sync_count.swap(0, Ordering::Relaxed) < 26
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn queries_with_a_thousand_alternatives_or_two_hundred_branches_are_exact() {
    let (_servers, client) = start_parted_cluster().await;
    let convert_parts =
        |count| list_parts(count).into_iter().map(|part| Query::from_keyword(&part));
    let add_common_term = |query| Query::all([query, Query::from_keyword("all")]);
    for (query, expected_parts) in [
        (add_common_term(Query::any(convert_parts(1000))), 0..1000),
        (
            Query::all([
                Query::any(convert_parts(1000)),
                Query::any(convert_parts(1900).skip(900)),
            ]),
            900..1000,
        ),
        (Query::any(convert_parts(200).map(add_common_term)), 0..200),
    ] {
        let numbers = (0..DOCUMENT_COUNT).filter(|n| expected_parts.contains(&(n % 2000)));
        let search = SearchRequest { query: Some(query), ..SearchRequest::default() };
        assert!(
            collect_matches(&client, search).await == numbers.map(|n| format!("d{n}")).collect()
        );
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn words_behind_a_wall_do_not_make_a_prefix_too_broad() {
    let (_servers, client) = start_cluster(1).await;
    let numbers = 0..20_000;
    let hidden = Body::Text(numbers.map(|number| format!("merg{number} ")).collect());
    let documents = vec![
        Document { body: hidden, ..create_document("hidden", "matter:secret") },
        Document { body: Body::Text("the merger".into()), ..create_document("visible", "") },
    ];
    import_documents(&client, documents).await;
    let query = sealdex_text::query::parse_query("merg* (the w/2 merg*)").ok();
    let request = SearchRequest { query, ..SearchRequest::default() };
    let restriction = Restriction::new(&[], &["matter:secret".into()]).unwrap();
    let ids = collect_matches(&client, SearchRequest { restriction, ..request }).await;
    assert_eq!(Vec::from_iter(ids), ["visible"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn search_of_one_client_omits_its_documents_that_a_denied_client_shares() {
    let (_servers, client) = start_cluster(3).await;
    let create = |n| {
        create_document(
            &format!("d{n}"),
            ["client:a client:b", "client:a client:c", "client:b"]
                .into_iter()
                .nth(n)
                .unwrap_or("client:a"),
        )
    };
    import_documents(&client, (0..100).map(create).collect()).await;
    let restriction = Restriction::new(&[], &["client:b".into()]).unwrap();
    for (label, expected_count) in [("client:a", 98), ("client:b", 0), ("client:c", 1)] {
        let search = SearchRequest { restriction: restriction.clone(), ..create_search(label) };
        assert_eq!(collect_matches(&client, search).await.len(), expected_count, "{label}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn visibility_of_a_container_takes_the_same_searches_whatever_a_wall_hides() {
    use super::containers::{open_split, put_container, store_members};

    let (servers, client) = start_cluster(1).await;
    for word in ["secret", "public"] {
        put_container(&client, word, word).await;
        let mut split = open_split(&client, word).await;
        store_members(&mut split, &["a".into(), "b".into()], word).await.unwrap();
        split.finish(true).await.unwrap();
    }
    import_documents(&client, create_corpus(2000)).await;
    client.compact().await.unwrap();
    let request_bytes = Arc::new(AtomicUsize::new(0));
    let shared_bytes = request_bytes.clone();
    let interceptor: Interceptor = Arc::new(move |request| {
        if let Request::Evaluate(requests) = request {
            // Concurrent searches share a request if they join one batch, so only its size is stable.
            let sizes = requests.iter().map(|request| request.body.len());
            shared_bytes.fetch_add(sizes.sum(), Ordering::Relaxed);
        }
        Box::new(|_| {})
    });
    servers.set_interceptor(0, Some(interceptor));
    let mut counts = Vec::new();
    for (id, denied, is_visible) in
        [("public", "secret", true), ("secret", "secret", false), ("public", "all", false)]
    {
        let document = client.get_document(id).await.unwrap().unwrap();
        let restriction = Restriction::new(&[], &[denied.into()]).unwrap();
        // The first call also searches for the denied keyword.
        for _ in 0..2 {
            request_bytes.store(0, Ordering::Relaxed);
            assert_eq!(
                client.is_document_visible(&document, &restriction).await.unwrap(),
                is_visible
            );
        }
        counts.push(request_bytes.load(Ordering::Relaxed));
    }
    assert!(counts.iter().all(|&count| count > 0 && count == counts[0]), "{counts:?}");
}
