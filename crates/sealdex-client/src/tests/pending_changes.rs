//! What a container's pending change excludes, and how it meets holds, seals and limits.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use sealdex_protocol::limits::{MAX_DOCUMENT_KEYWORDS, MAX_MATCH_BATCH_BYTES};
use sealdex_text::query::parse_query;

use super::containers::{add_container, open_split, put_container, store_members};
use super::*;
use crate::record::Record;
use crate::record::relation::{PendingChange, Relation, Role};
use crate::snapshot::LoggedOperation;
use crate::update::{Dependency, Records, UpdateRequest};

/// Replaces the document `id` with the result of `replace`, which runs once in each round.
async fn replace_record(
    client: &Client,
    id: &str,
    dependency: Dependency<'_>,
    replace: impl Fn(&Record) -> Record + Send + Sync + 'static,
) -> Result<()> {
    let hash = client.0.cluster.keys.hash_document_id(id.as_bytes());
    let attempt = client.begin_attempt(None, None);
    let update = UpdateRequest {
        hashes: &[hash],
        attempt: &attempt,
        digest: attempt.hash_request(b"replace"),
        restriction: &Restriction::default(),
        streamed: &[],
        dependency,
        cache: &Default::default(),
    };
    let decide = move |records: &Records| {
        Ok((vec![LoggedOperation::new(hash, Some(replace(&records[&hash])))], ()))
    };
    client.modify_records(update, decide).await.map(drop)
}

/// Leaves `change` pending, as a gateway does that fails after its commit.
async fn interrupt_change(client: &Client, id: &str, change: PendingChange) {
    let add_change = move |old: &Record| {
        let pending = Some(PendingChange { id: rand::random(), ..change.clone() });
        let relation = Relation { pending, ..old.get_relation().unwrap() };
        match change.deletes_members || change.moved_to.is_some() {
            true => Record::encode_deleted(
                old.get_id(),
                Relation { role: Role::DeletedContainer, ..relation },
            ),
            false => old.replace_relation(Some(relation)),
        }
    };
    replace_record(client, id, Dependency::Analysis, add_change).await.unwrap();
}

fn build_label_change(added: &str, removed: &str) -> PendingChange {
    let (added_labels, removed_labels) = (split_words(added), split_words(removed));
    PendingChange { added_labels, removed_labels, ..PendingChange::default() }
}

async fn change_labels(client: &Client, id: &str, added: &[String], removed: &str) -> Result<()> {
    let change = LabelChange::new(added, &split_words(removed))?;
    let (attempt, restriction) = (client.begin_attempt(None, None), Restriction::default());
    client.change_labels(id, change, Condition::default(), &attempt, &restriction).await.map(drop)
}

async fn add_hold(client: &Client, query: &str) {
    let hold = Hold { name: "suit".into(), query: query.into(), ..Hold::default() };
    client.add_hold(hold, &client.begin_attempt(None, None)).await.unwrap();
}

async fn remove_hold(client: &Client) {
    client.remove_hold("suit", &client.begin_attempt(None, None)).await.unwrap();
}

async fn check_query(client: &Client, query: &str) -> Result<()> {
    let query = Some(parse_query(query).unwrap());
    client.check_idle_matches(&mut SearchRequest { query, ..SearchRequest::default() }).await
}

async fn decide_access(client: &Client, id: &str) -> ContentAccess {
    let container = client.get_document(id).await.unwrap().unwrap();
    client.decide_content_access(&container, &Restriction::default()).await.unwrap()
}

fn assert_busy<T>(result: Result<T>, id: &str) {
    let error = result.err().expect("the request was not refused");
    assert!(
        matches!(&error, Error::Unavailable { reason } if reason.contains(&format!("{id:?}"))),
        "{error}"
    );
}

fn block_on<T>(future: impl Future<Output = T>) -> T {
    tokio::task::block_in_place(|| tokio::runtime::Handle::current().block_on(future))
}

#[tokio::test]
async fn split_excludes_the_requests_for_its_own_container() {
    let (_servers, client) = start_cluster(1).await;
    add_container(&client, "other", "a", "memo").await;
    add_hold(&client, "rebate").await;
    put_container(&client, "box", "first").await;
    let mut split = open_split(&client, "box").await;
    store_members(&mut split, &split_words("a"), "lease").await.unwrap();
    let label = split_words("walled");
    let results = tokio::join!(
        change_labels(&client, "box", &label, ""),
        change_labels(&client, "box!/a", &label, ""),
        client.delete_document("box!/a"),
        client.delete_document("box!/b"),
        // The hold may cover a member that is not stored yet.
        client.delete_document("box"),
    );
    <[_; 5]>::from(results).into_iter().for_each(|result| assert_busy(result, "box"));
    change_labels(&client, "other!/a", &label, "").await.unwrap();
    for query in ["rebate", "folder:inbox"] {
        assert_busy(check_query(&client, query).await, "box");
    }
    check_query(&client, "matter:1 rebate").await.unwrap();
}

#[tokio::test]
async fn request_for_a_member_first_finishes_an_interrupted_change() {
    let (_servers, client) = start_cluster(1).await;
    add_container(&client, "box", "a b", "lease").await;
    add_container(&client, "other", "a", "memo").await;
    interrupt_change(&client, "box", build_label_change("status:new", "all")).await;
    for query in ["status:new", "lease"] {
        assert_busy(check_query(&client, query).await, "box");
    }
    check_query(&client, "memo").await.unwrap();
    assert_busy(client.open_export(&Restriction::default()).await, "box");
    let hiding = Restriction::new(&[], &split_words("all")).unwrap();
    client.open_export(&hiding).await.map(drop).unwrap();

    change_labels(&client, "box!/a", &[], "status:new").await.unwrap();
    assert_eq!(search_ids(&client, "status:new").await, ["box!/b"]);
    assert!(client.list_changing_containers().await.unwrap().is_empty());
}

#[tokio::test]
async fn query_is_tested_in_the_snapshot_of_its_search() {
    let (_servers, client) = start_cluster(1).await;
    add_container(&client, "box", "a b", "lease").await;
    interrupt_change(&client, "box", build_label_change("walled", "")).await;
    let mut request = create_search("walled");
    client.pin_snapshot(&mut request).await.unwrap();
    client.finish_container_changes(|_| true).await.unwrap();
    client.seal().await.unwrap();
    assert_eq!(search_ids(&client, "walled").await.len(), 2);
    assert_busy(client.check_idle_matches(&mut request).await, "box");
}

#[tokio::test]
async fn families_and_their_matches_come_from_one_snapshot() {
    let (_servers, client) = start_cluster(1).await;
    client.put_document(create_document("early", "lease")).await.unwrap();
    let mut request = create_search("lease");
    client.include_families(&mut request, |_| Ok::<_, Error>(())).await.unwrap();
    // The request has not looked for the family of this match.
    client.put_document(create_document("late", "lease")).await.unwrap();
    assert_eq!(client.search(request).await.unwrap().collect_ids().await.unwrap(), ["early"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn write_of_a_member_that_read_an_idle_container_cannot_follow_its_change() {
    let (_servers, client) = start_cluster(1).await;
    add_container(&client, "box", "a", "lease").await;
    let (other, round_count) = (client.clone(), std::sync::Arc::new(AtomicUsize::new(0)));
    let counter = round_count.clone();
    let add_label = move |old: &Record| {
        // The change leaves this member as it is, so only a guard makes the two conflict.
        if counter.fetch_add(1, Relaxed) == 0 {
            block_on(change_labels(&other, "box", &[], "walled")).unwrap();
        }
        old.replace_labels(&split_words("walled")).unwrap()
    };
    replace_record(&client, "box!/a", Dependency::Records, add_label).await.unwrap();
    assert_eq!(round_count.load(Relaxed), 2);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn change_commits_although_a_seal_or_a_write_overtakes_each_unlocked_round() {
    let (_servers, client) = start_cluster(1).await;
    add_container(&client, "box", "a b", "lease").await;
    for (label, is_sealed) in [("first", true), ("second", false)] {
        let (other, round_count) = (client.clone(), AtomicUsize::new(0));
        let overtake_round = move |old: &Record| {
            let round = round_count.fetch_add(1, Relaxed);
            assert!(round < 20, "the change starves");
            block_on(async {
                if other.list_changing_containers().await.unwrap().is_empty() {
                    let id = if is_sealed { "note" } else { "box!/a" };
                    other.put_document(create_document("note", "")).await.unwrap();
                    change_labels(&other, id, &[format!("{label}{round}")], "").await.unwrap();
                    if is_sealed {
                        other.seal().await.unwrap();
                    }
                }
            });
            old.replace_labels(&split_words(label)).unwrap()
        };
        replace_record(&client, "box", Dependency::Records, overtake_round).await.unwrap();
        assert_eq!(search_ids(&client, label).await, ["box!/a", "box!/b"]);
        assert!(client.list_changing_containers().await.unwrap().is_empty());
    }
}

#[tokio::test]
async fn deletion_that_a_later_hold_stops_is_refused_until_it_can_finish() {
    let (_servers, client) = start_cluster(1).await;
    add_container(&client, "box", "held free", "lease").await;
    interrupt_change(&client, "box", PendingChange { deletes_members: true, ..Default::default() })
        .await;
    add_hold(&client, "held").await;
    let result = client.delete_document("box").await;
    assert!(matches!(result, Err(Error::HeldMember { .. })), "{result:?}");
    assert_eq!(search_ids(&client, "lease").await, ["box!/held"]);
    remove_hold(&client).await;
    client.delete_document("box").await.unwrap();
    assert_eq!(client.get_status().await.unwrap().document_count, Some(0));
}

#[tokio::test]
async fn label_change_that_a_later_hold_stops_is_reported_by_any_client() {
    let (servers, client) = start_cluster(1).await;
    add_container(&client, "box", "held free", "lease").await;
    interrupt_change(&client, "box", build_label_change("walled", "all")).await;
    add_hold(&client, "all held").await;
    connect_client(&servers).await.finish_container_changes(|_| true).await.unwrap();
    assert_eq!(search_ids(&client, "walled all").await, ["box!/held"]);
    let result = client.check_complete_changes(&split_words("box")).await;
    assert!(matches!(result, Err(Error::IncompleteChange { .. })), "{result:?}");
    remove_hold(&client).await;
    change_labels(&client, "box", &[], "all").await.unwrap();
    client.check_complete_changes(&split_words("box")).await.unwrap();
}

#[tokio::test]
async fn hold_is_acknowledged_only_after_the_move_of_its_members() {
    let (_servers, client) = start_cluster(1).await;
    add_container(&client, "old", "a b", "lease").await;
    add_container(&client, "new", "", "lease").await;
    interrupt_change(
        &client,
        "new",
        PendingChange { moved_from: Some("old".into()), ..Default::default() },
    )
    .await;
    interrupt_change(
        &client,
        "old",
        PendingChange { moved_to: Some("new".into()), ..Default::default() },
    )
    .await;
    add_hold(&client, "rebate").await;
    assert_eq!(search_ids(&client, "lease").await, ["old!/a", "old!/b"]);
    remove_hold(&client).await;
    add_hold(&client, "lease").await;
    assert_eq!(search_ids(&client, "lease").await, ["new!/a", "new!/b"]);
}

#[tokio::test]
async fn bytes_with_a_deleted_member_are_never_served_and_outlive_a_held_one() {
    let (_servers, client) = start_cluster(1).await;
    add_container(&client, "box", "deleted kept", "lease").await;
    client.delete_document("box!/deleted").await.unwrap();
    put_container(&client, "box", "longer").await;
    assert_eq!(decide_access(&client, "box").await, ContentAccess::Undecided);
    assert_busy(client.open_export(&Restriction::default()).await, "box");
    let mut split = open_split(&client, "box").await;
    store_members(&mut split, &split_words("deleted kept"), "lease").await.unwrap();
    add_hold(&client, "kept").await;
    split.finish(true).await.unwrap();
    change_labels(&client, "box", &split_words("reviewed"), "").await.unwrap();
    let container = client.get_document("box").await.unwrap().unwrap();
    assert_eq!(read_bytes(&client, &container).await, b"longer");
    assert_eq!(decide_access(&client, "box").await, ContentAccess::Deleted);
    assert!(read_bytes(&client, &container.remove_withheld_content()).await.is_empty());

    // The previous release has kept such bytes without the flag.
    let clear_flag = |old: &Record| old.set_content_withheld(false);
    replace_record(&client, "box", Dependency::Analysis, clear_flag).await.unwrap();
    add_container(&client, "complete", "a", "memo").await;
    add_container(&client, "skipped", "a", "memo").await;
    let count_copy = |old: &Record| {
        let role = Role::Container { member_count: 2, deleted_content_hash: None };
        old.replace_relation(Some(Relation { role, ..old.get_relation().unwrap() }))
    };
    replace_record(&client, "skipped", Dependency::Analysis, count_copy).await.unwrap();
    assert!(client.continue_withholding_pass(&mut None).await.unwrap());
    for (id, expected) in [
        ("box", ContentAccess::Deleted),
        ("complete", ContentAccess::Allowed),
        ("skipped", ContentAccess::Withheld),
    ] {
        assert_eq!(decide_access(&client, id).await, expected);
    }
}

#[tokio::test]
async fn replacement_that_a_later_hold_stops_says_so() {
    let (_servers, client) = start_cluster(1).await;
    add_container(&client, "box", "held kept", "lease").await;
    put_container(&client, "box", "shorter").await;
    let mut split = open_split(&client, "box").await;
    store_members(&mut split, &split_words("kept"), "lease").await.unwrap();
    add_hold(&client, "held").await;
    let result = split.finish(true).await;
    assert!(matches!(result, Err(Error::IncompleteChange { .. })), "{result:?}");
    assert_eq!(search_ids(&client, "lease").await, ["box!/held", "box!/kept"]);
    assert!(client.list_changing_containers().await.unwrap().is_empty());
}

#[tokio::test]
async fn label_limit_of_a_member_refuses_a_change_but_stops_none() {
    let (_servers, client) = start_cluster(1).await;
    add_container(&client, "box", "full other", "lease").await;
    let fill_labels = |old: &Record| {
        old.replace_labels(&Vec::from_iter(
            (0..MAX_DOCUMENT_KEYWORDS).map(|index| format!("{index:x}")),
        ))
        .unwrap()
    };
    replace_record(&client, "box!/full", Dependency::Analysis, fill_labels).await.unwrap();
    let result = change_labels(&client, "box", &split_words("walled"), "").await;
    assert!(matches!(result, Err(Error::TooLarge { .. })), "{result:?}");
    assert_eq!(client.get_document("box").await.unwrap().unwrap().keywords, ["all"]);

    // The previous release has committed such a change.
    interrupt_change(&client, "box", build_label_change("walled", "")).await;
    client.finish_container_changes(|_| true).await.unwrap();
    assert_eq!(search_ids(&client, "walled").await.len(), 2);
}

#[tokio::test]
async fn batches_are_sized_by_the_records_that_they_write() {
    let (_servers, client) = start_cluster(1).await;
    let keys = Vec::from_iter((0..40).map(|index| format!("key{index}"))).join(" ");
    add_container(&client, "box", &keys, "lease").await;
    let labels = Vec::from_iter((0..1000).map(|index| format!("note:{index:0240}")));
    change_labels(&client, "box", &labels, "").await.unwrap();
    let snapshot = client.0.snapshots.lock_snapshot().await.unwrap();
    let count_bytes = |update: &crate::snapshot::LoggedUpdate| -> usize {
        update.operations.iter().flat_map(|next| &next.record).map(|record| record.0.len()).sum()
    };
    let sizes = Vec::from_iter(snapshot.tail.copy_updates(u64::MAX).values().map(count_bytes));
    assert!(sizes.iter().sum::<usize>() > 2 * MAX_MATCH_BATCH_BYTES, "{sizes:?}");
    assert!(sizes.iter().all(|&bytes| bytes < MAX_MATCH_BATCH_BYTES * 3 / 2), "{sizes:?}");
    drop(snapshot);

    let labels = Vec::from_iter((0..20_000).map(|index| format!("memo:{index:0240}")));
    let result = change_labels(&client, "box", &labels, "").await;
    assert!(matches!(result, Err(Error::TooLarge { .. })), "{result:?}");
}

#[tokio::test]
async fn container_without_bytes_cannot_change_while_an_import_may_store_its_members() {
    let (_servers, client) = start_cluster(1).await;
    for id in ["box", "complete"] {
        add_container(&client, id, "deleted stored late", "lease").await;
        client.delete_document(&format!("{id}!/deleted")).await.unwrap();
    }
    let hash = client.0.cluster.keys.hash_document_id(b"box!/late");
    let attempt = client.begin_attempt(None, None);
    let update = UpdateRequest {
        hashes: &[hash],
        attempt: &attempt,
        digest: attempt.hash_request(b"omit"),
        restriction: &Restriction::default(),
        streamed: &[],
        dependency: Dependency::Analysis,
        cache: &Default::default(),
    };
    client
        .modify_records(update, move |_| Ok((vec![LoggedOperation::new(hash, None)], ())))
        .await
        .unwrap();
    let attempt = client.begin_attempt(Some("import"), None);
    let _job =
        client.begin_job(&attempt, JobKind::Import, attempt.hash_request(b"")).await.unwrap();
    let results = tokio::join!(
        client.delete_document("box"),
        change_labels(&client, "box", &[], "all"),
        client.delete_document("box!/late"),
    );
    <[_; 3]>::from(results).into_iter().for_each(|result| assert_busy(result, "box"));
    client.delete_document("complete").await.unwrap();
}
