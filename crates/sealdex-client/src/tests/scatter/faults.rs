//! A failed owner costs time, and never changes an answer.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use futures::future::{join, join_all};
use rand::prelude::*;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::*;

const DOCUMENT_COUNT: usize = 800;

/// Makes the runs so large that hidden sets are sent as differences, and not as bitmaps.
fn add_unmatched(documents: impl IntoIterator<Item = Document>) -> Vec<Document> {
    let unmatched = (0..20_000).map(|number| create_document(&format!("u{number}"), "unmatched"));
    documents.into_iter().chain(unmatched).collect()
}

/// Repeats `check` on `task_count` tasks until `faults` has ended, and each at least once after that.
async fn check_during(task_count: usize, faults: impl Future, check: impl AsyncFn(usize)) {
    let has_ended = &AtomicBool::new(false);
    let repeat_check = async |task_index| {
        while !has_ended.load(Ordering::Relaxed) {
            check(task_index).await;
        }
        check(task_index).await;
    };
    let run_faults = async {
        faults.await;
        has_ended.store(true, Ordering::Relaxed);
    };
    join(run_faults, join_all((0..task_count).map(repeat_check))).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn count_and_facets_stay_constant_while_batches_move_a_label_and_hedges_overtake() {
    const MARKED_COUNT: usize = 40;
    let create = |number: usize, is_marked: bool| {
        let labels = if is_marked { "all marked side:left" } else { "all side:right" };
        create_document(&format!("d{number}"), labels)
    };
    let documents = (0..DOCUMENT_COUNT).map(|number| create(number, number < MARKED_COUNT));
    let cluster = &start_label_cluster(add_unmatched(documents)).await;
    let check_count = &AtomicUsize::new(0);
    let faults = async {
        for step in 0..24 {
            // A paused owner later runs calls that name older snapshots.
            let paused_index = 2 + step / 4 % 2;
            cluster.set_link(paused_index, if step % 4 < 3 { Link::Paused } else { Link::Open });
            let moves = (step * 10..step * 10 + 10).flat_map(|number| {
                [create(number, false), create(number + MARKED_COUNT, true)].map(Operation::Put)
            });
            cluster.reference.apply_batch(moves.collect(), None).await.unwrap();
            let expected_count = check_count.load(Ordering::Relaxed) + 8;
            wait_until(async || check_count.load(Ordering::Relaxed) >= expected_count).await;
        }
    };
    check_during(4, faults, async |task_index| {
        let (keyword, expected) = match task_index / 2 {
            0 => ("marked", vec![MARKED_COUNT]),
            _ => ("all", vec![DOCUMENT_COUNT - MARKED_COUNT, MARKED_COUNT]),
        };
        let facets = FacetRequest { fields: split_words("side"), limit: 5, lists_fields: false };
        let request =
            SearchRequest { limit: Some(0), facets: Some(facets), ..create_search(keyword) };
        let results = cluster.get_client(task_index % 2).search(request).await.unwrap();
        let counts = results.facets().unwrap().values[0].iter().map(|value| value.count as usize);
        assert_eq!(Vec::from_iter(counts), expected);
        assert_eq!(results.count() as usize, expected.iter().sum::<usize>());
        check_count.fetch_add(1, Ordering::Relaxed);
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_document_is_repeated_or_missing_during_an_import_a_split_and_a_rebuild() {
    let cluster = &start_label_cluster(create_corpus(DOCUMENT_COUNT)).await;
    let reference = &cluster.reference;
    let expected = &search_ids(reference, "third1").await;
    let faults = async {
        // Gateway 1 keeps its catalog for as long as that is right, and the others switch.
        let snapshots = cluster.get_client(1).0.snapshots.clone();
        let transition = snapshots.transition.clone().lock_owned().await;
        import_documents(reference, create_corpus(DOCUMENT_COUNT / 2)).await;
        search_ids(&cluster.get_client(1), "absent").await;
        merge_runs(reference, LEAF_DEPTH + 1).await;
        let get_version =
            |index| cluster.get_client(index).0.snapshots.get_cached_catalog().source.version;
        wait_until(async || get_version(0) > get_version(1)).await;
        assert_eq!(&search_ids(&cluster.get_client(1), "third1").await, expected);
        snapshots.end_transition(transition, None);
        let catalog = reference.0.indexer.load_latest_catalog().await.unwrap();
        for run in catalog.runs.iter().step_by(5) {
            reference.0.indexer.rebuild_segment(run.run.id).await.unwrap();
        }
        cluster.divide_leaves(&[3, 1, 0, 2], LEAF_DEPTH + 1).await;
    };
    check_during(ALL_GATEWAYS.len(), faults, async |index| {
        let mut results = cluster.get_client(index).search(create_search("third1")).await.unwrap();
        let mut ids = results.collect_ids().await.unwrap();
        ids.sort();
        assert_eq!(&ids, expected);
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_deleted_document_reappears_when_owners_restart_during_calls() {
    let cluster = &start_label_cluster(add_unmatched(create_corpus(DOCUMENT_COUNT))).await;
    let [started_count, deleted_count] = &[0, 0].map(AtomicUsize::new);
    let delete_next = async || {
        let number = started_count.fetch_add(1, Ordering::SeqCst);
        let operations = vec![Operation::Delete(format!("d{number}"))];
        cluster.reference.apply_batch(operations, None).await.unwrap();
        deleted_count.fetch_add(1, Ordering::SeqCst);
    };
    let faults = async {
        for index in [2, 3, 2] {
            for step in 0..20 {
                cluster.set_link(index, if step < 15 { Link::Open } else { Link::Paused });
                delete_next().await;
            }
            cluster.restart_gateway(index).await;
            cluster.divide_leaves(&ALL_GATEWAYS, LEAF_DEPTH).await;
            // The runs that the two share are left to the restarted one, which has no hidden set.
            cluster.set_link(5 - index, Link::Closed);
            delete_next().await;
            let ids = search_ids(&cluster.get_client(0), "all").await;
            assert_eq!(ids.len(), DOCUMENT_COUNT - deleted_count.load(Ordering::SeqCst));
            cluster.set_link(5 - index, Link::Open);
        }
    };
    check_during(2, faults, async |index| {
        let min_number = deleted_count.load(Ordering::SeqCst);
        let mut results = cluster.get_client(index).search(create_search("all")).await.unwrap();
        let ids = results.collect_ids().await.unwrap();
        let mut numbers = Vec::from_iter(ids.iter().map(|id| id[1..].parse::<usize>().unwrap()));
        numbers.sort_unstable();
        assert!((min_number..=started_count.load(Ordering::SeqCst)).contains(&numbers[0]));
        assert_eq!(numbers, Vec::from_iter(numbers[0]..DOCUMENT_COUNT));
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn pages_by_date_equal_the_unpartitioned_ones_or_fail_while_dates_and_owners_change() {
    let rng = &mut StdRng::seed_from_u64(5);
    let create = |rng: &mut StdRng, number: usize| {
        let labels = format!("all date:2002-09-{:02}", rng.random_range(1..29));
        create_document(&format!("d{number}"), &labels)
    };
    let cluster =
        start_label_cluster((0..DOCUMENT_COUNT).map(|next| create(rng, next)).collect()).await;
    let read_page = async |client: &Client, cursor: &Option<String>| {
        let (limit, sort, cursor) = (Some(60), SortOrder::Date, cursor.clone());
        let request = SearchRequest { limit, sort, cursor, ..create_search("all") };
        let mut results = client.search(request).await?;
        Result::<_>::Ok((results.collect_ids().await?, results.cursor().map(str::to_owned)))
    };
    let (mut cursor, mut listed, mut page_count) = (None, BTreeSet::new(), 0);
    while page_count == 0 || cursor.is_some() {
        page_count += 1;
        let mut indexes = ALL_GATEWAYS;
        indexes.shuffle(rng);
        cluster.divide_leaves(&indexes, LEAF_DEPTH).await;
        let [coordinator, ref owners @ ..] = indexes;
        let client = cluster.get_client(coordinator);
        if page_count == 4 {
            owners.iter().for_each(|&index| cluster.set_link(index, Link::Closed));
            let outcome = read_page(&client, &cursor).await;
            assert!(matches!(outcome, Err(Error::Unavailable { .. })), "{outcome:?}");
            // The search outlasts a shorter outage of both owners.
            let reopen_links = async {
                sleep(Duration::from_millis(100)).await;
                owners.iter().for_each(|&index| cluster.set_link(index, Link::Open));
            };
            join(read_page(&client, &cursor), reopen_links).await.0.unwrap();
        }
        cluster.set_link(owners[0], [Link::Open, Link::Paused, Link::Closed][page_count % 3]);
        let (expected, expected_cursor) = read_page(&cluster.reference, &cursor).await.unwrap();
        let (actual, next_cursor) = read_page(&client, &cursor).await.unwrap();
        cluster.set_link(owners[0], Link::Open);
        assert_eq!(actual, expected);
        // The first cursor has the index of its snapshot, and the later ones copy it.
        assert!(page_count == 1 || next_cursor == expected_cursor);
        assert!(actual.into_iter().all(|id| listed.insert(id)), "an ID repeats");
        cursor = next_cursor;

        let numbers = (0..DOCUMENT_COUNT).choose_multiple(rng, page_count % 3 * 5);
        for number in numbers {
            let operations = vec![Operation::Put(create(rng, number))];
            cluster.reference.apply_batch(operations, None).await.unwrap();
        }
        if page_count % 5 == 0 {
            cluster.reference.seal().await.unwrap();
            merge_runs(&cluster.reference, LEAF_DEPTH).await;
        }
    }
    assert!(page_count > 10, "page_count = {page_count}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn owner_that_answers_pings_but_reaches_no_server_is_replaced_by_the_others() {
    let cluster = start_label_cluster(create_corpus(DOCUMENT_COUNT)).await;
    let expected = search_ids(&cluster.reference, "half0 third1").await;
    assert_eq!(search_ids(&cluster.get_client(0), "half0 third1").await, expected);
    cluster.servers.set_refused_gateway(Some(&cluster.gateways[3].config.tls));
    for index in 0..3 {
        assert_eq!(search_ids(&cluster.get_client(index), "half0 third1").await, expected);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn all_parts_scan_before_the_snapshot_but_only_after_a_recent_barrier() {
    let cluster = start_label_cluster(create_corpus(DOCUMENT_COUNT)).await;
    let client = cluster.get_client(0);
    let mut expected = search_ids(&client, "half0").await;
    let scanned = Arc::new(Mutex::new(Vec::new()));
    for index in 0..3 {
        let scanned = scanned.clone();
        let interceptor: sealdex_testkit::Interceptor = Arc::new(move |request| {
            if let sealdex_protocol::message::Request::Evaluate(requests) = request {
                scanned.lock().extend(requests.iter().map(|request| request.segment));
            }
            Box::new(|_| {})
        });
        cluster.servers.set_interceptor(index, Some(interceptor));
    }
    // On a slow machine, the barrier of the first search may be too old for the second.
    wait_until(async || {
        search_ids(&client, "half0").await;
        let advancing = client.0.snapshots.advancing.lock().await;
        let deletion = Operation::Delete(expected.pop().unwrap());
        cluster.reference.apply_batch(vec![deletion], None).await.unwrap();
        scanned.lock().clear();
        let release_snapshot = async {
            let count_scanned = || BTreeSet::from_iter(scanned.lock().clone()).len();
            let scans = wait_until(async || count_scanned() == 1 << LEAF_DEPTH);
            let has_scanned = timeout(Duration::from_secs(2), scans).await.is_ok();
            drop(advancing);
            has_scanned
        };
        let (ids, has_scanned) = join(search_ids(&client, "half0"), release_snapshot).await;
        assert_eq!(ids, expected);
        has_scanned
    })
    .await;

    cluster.servers.set_refused_gateway(Some(&cluster.gateways[0].config.tls));
    sleep(Duration::from_millis(1100)).await;
    scanned.lock().clear();
    let outcome = timeout(Duration::from_millis(500), client.search(create_search("half0"))).await;
    assert!(!matches!(outcome, Ok(Ok(_))));
    assert!(scanned.lock().is_empty(), "an owner received the query");
}

/// The start of a request for a part.
#[derive(Serialize, Deserialize)]
struct AnyPart;

impl crate::PeerRequest for AnyPart {
    const METHOD: &'static str = "search-part";
    type Reply = ();
}

/// Makes `owner` answer no request for a part. Returns the count of those requests.
fn stall_parts(owner: &Client) -> Arc<AtomicUsize> {
    let request_count = Arc::new(AtomicUsize::new(0));
    owner.register_peer_handler(&request_count, |count, _, AnyPart| {
        count.fetch_add(1, Ordering::Relaxed);
        std::future::pending()
    });
    request_count
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn owner_that_answers_pings_but_no_part_is_avoided_and_later_asked_again() {
    let cluster = start_label_cluster(create_corpus(DOCUMENT_COUNT)).await;
    let expected = search_ids(&cluster.reference, "half0 third1").await;
    let (client, request_count) = (cluster.get_client(0), stall_parts(&cluster.get_client(1)));
    for is_asked in [true, false, true] {
        wait_until(async || {
            request_count.store(0, Ordering::Relaxed);
            assert_eq!(search_ids(&client, "half0 third1").await, expected);
            (request_count.load(Ordering::Relaxed) > 0) == is_asked
        })
        .await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn large_search_asks_the_other_owner_if_one_answers_only_pings() {
    let cluster = start_label_cluster(create_corpus(DOCUMENT_COUNT)).await;
    let request_count = stall_parts(&cluster.get_client(1));
    // A traced search joins no batch.
    let request = SearchRequest { trace: true, ..create_search("half0") };
    let client = cluster.get_client(0);
    let results = timeout(Duration::from_secs(60), client.search(request)).await;
    assert_eq!(results.expect("no hedge was sent").unwrap().count() as usize, DOCUMENT_COUNT / 2);
    assert_eq!(request_count.load(Ordering::Relaxed), 1);
}

/// The start of a question for samples.
#[derive(Serialize, Deserialize)]
struct AnySamples;

impl crate::PeerRequest for AnySamples {
    const METHOD: &'static str = "find-samples";
    type Reply = ();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn owner_that_fails_a_question_is_replaced_and_then_avoided_as_by_searches() {
    let documents =
        (0..200).map(|number| create_document(&format!("d{number}"), &format!("own{number}")));
    let cluster = start_label_cluster(documents.collect()).await;
    let (client, request_count) = (cluster.get_client(0), Arc::new(AtomicUsize::new(0)));
    cluster.get_client(1).register_peer_handler(&request_count, |count, _, AnySamples| {
        count.fetch_add(1, Ordering::Relaxed);
        std::future::ready(Err(Error::Unavailable { reason: "it is loading".into() }))
    });
    // Without servers it passes no ping, so the avoidance lasts.
    cluster.servers.set_refused_gateway(Some(&cluster.gateways[1].config.tls));
    for number in 0..200 {
        let query = sealdex_text::query::Query::from_keyword(&format!("own{number}"));
        assert!(client.has_sampled_match(&query, &Restriction::default()).await, "{number}");
    }
    assert!(request_count.load(Ordering::Relaxed) <= 2, "{request_count:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn revoked_owner_gets_no_query_from_a_coordinator_that_is_cut_off_from_the_log() {
    let cluster = start_label_cluster(create_corpus(DOCUMENT_COUNT)).await;
    let [client, revoked] = [0, 1].map(|index| cluster.get_client(index));
    search_ids(&client, "half0").await;
    let request_count = stall_parts(&revoked);
    cluster.servers.set_refused_gateway(Some(&cluster.gateways[0].config.tls));
    cluster.reference.revoke_gateway(revoked.get_fingerprint()).await.unwrap();
    let outcome = timeout(Duration::from_millis(500), client.search(create_search("half0"))).await;
    assert!(!matches!(outcome, Ok(Ok(_))));
    assert_eq!(request_count.load(Ordering::Relaxed), 0);
}
