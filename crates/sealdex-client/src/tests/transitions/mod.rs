//! Reads on the previous catalog, after a publication and before the end of its transition.

mod pinned_reads;

use std::sync::Arc;

use sealdex_protocol::command::Task;
use sealdex_protocol::message::Request;
use sealdex_testkit::ResultEditor;
use tokio::sync::{OwnedMutexGuard, OwnedRwLockWriteGuard};

use super::*;

/// A cluster with `d0` to `d3` in one run, and a reader whose transitions cannot start.
struct Fixture {
    servers: InProcessCluster,
    writer: Client,
    reader: Client,
    transition_guard: OwnedMutexGuard<()>,
}

impl Fixture {
    async fn start() -> Self {
        Self::start_with_purge_deadline(IndexerConfig::default().purge_deadline_seconds).await
    }

    /// With a short deadline, the writer's purges do not wait for the reader.
    async fn start_with_purge_deadline(purge_deadline_seconds: u64) -> Self {
        let servers = InProcessCluster::start(3).await;
        let mut config = create_config(&servers);
        config.indexer.purge_deadline_seconds = purge_deadline_seconds;
        let writer = Client::connect(config).await.unwrap();
        import_documents(&writer, create_corpus(4)).await;
        let reader = connect_client(&servers).await;
        assert_eq!(search_ids(&reader, "all").await.len(), 4);
        let transition_guard = reader.0.snapshots.transition.clone().lock_owned().await;
        Self { servers, writer, reader, transition_guard }
    }

    /// Publishes a seal whose updates the reader has seen.
    async fn seal_tail(&self) {
        let seal = self.writer.0.indexer.prepare_seal().await.unwrap();
        search_ids(&self.reader, "all").await;
        assert!(self.writer.0.indexer.publish_if_claimed(seal).await.unwrap());
    }

    async fn merge_runs(&self) {
        let plan = plan_full_merge(&self.writer, 0).await;
        assert!(self.writer.0.indexer.merge_runs(&plan).await.unwrap());
    }

    /// Asserts the reader's documents, and the version of the catalog in which it found them.
    async fn assert_documents(&self, expected_ids: &str, expected_version: u64) {
        assert_eq!(search_ids(&self.reader, "all").await, split_words(expected_ids));
        assert_eq!(get_catalog_version(&self.reader), expected_version);
    }
}

/// Delays each read of a segment until the result is dropped.
async fn pause_segment_reads(servers: &InProcessCluster) -> OwnedRwLockWriteGuard<()> {
    let reads = Arc::new(tokio::sync::RwLock::new(()));
    let paused_reads = reads.clone().write_owned().await;
    let pause_reads = Arc::new(move |request: &mut Request| -> ResultEditor {
        if matches!(request, Request::Evaluate(segments) if !segments.is_empty()) {
            tokio::task::block_in_place(|| drop(reads.blocking_read()));
        }
        Box::new(|_| ())
    });
    (0..3).for_each(|index| servers.set_interceptor(index, Some(pause_reads.clone())));
    paused_reads
}

fn get_catalog_version(client: &Client) -> u64 {
    client.0.snapshots.get_cached_catalog().source.version
}

#[tokio::test(flavor = "multi_thread")]
async fn updates_during_a_transition_hold_before_and_after_its_end() {
    let fixture = Fixture::start().await;
    let reader = &fixture.reader;
    for id in ["x", "y"] {
        reader.put_document(create_document(id, "all")).await.unwrap();
    }
    reader.delete_document("d0").await.unwrap();
    fixture.seal_tail().await;
    fixture.merge_runs().await;
    fixture.assert_documents("d1 d2 d3 x y", 1).await;

    reader.delete_document("d1").await.unwrap();
    reader.put_document(create_document("y", "all")).await.unwrap();
    let deletes = ["x", "d2"].map(|id| Operation::Delete(id.into()));
    let restriction = Restriction::new(&[], &["walled".into()]).unwrap();
    reader.apply_restricted_batch(deletes[..1].into(), None, &restriction).await.unwrap();
    fixture.assert_documents("d2 d3 y", 1).await;
    // This reads the record of `d2`, which the merge has moved.
    reader.apply_restricted_batch(deletes[1..].into(), None, &restriction).await.unwrap();
    fixture.assert_documents("d3 y", 1).await;
    reader.0.snapshots.require_latest_catalog();
    fixture.assert_documents("d3 y", 3).await;
    assert_eq!(search_ids(&fixture.writer, "all").await, ["d3", "y"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn publication_during_a_transition_is_adopted_without_a_further_command() {
    let fixture = Fixture::start().await;
    let snapshots = fixture.reader.0.snapshots.clone();
    fixture.merge_runs().await;
    fixture.reader.synchronize().await.unwrap();
    let second_catalog = snapshots.load_catalog().await.unwrap();
    snapshots.require_latest_catalog();
    fixture.assert_documents("d0 d1 d2 d3", 2).await;
    fixture.merge_runs().await;
    fixture.assert_documents("d0 d1 d2 d3", 2).await;

    let index = fixture.reader.get_log_index();
    snapshots.end_transition(fixture.transition_guard, Some(second_catalog));
    wait_until(async || get_catalog_version(&fixture.reader) == 3).await;
    assert_eq!(fixture.reader.get_log_index(), index);
}

#[tokio::test(flavor = "multi_thread")]
async fn deletes_that_name_later_runs_hold_in_each_catalog_of_the_reader() {
    let fixture = Fixture::start().await;
    let Fixture { writer, reader, .. } = &fixture;
    fixture.merge_runs().await;
    reader.synchronize().await.unwrap();
    let second_catalog = reader.0.snapshots.load_catalog().await.unwrap();
    fixture.merge_runs().await;
    writer.0.snapshots.wait_for_transition().await.unwrap();
    // With its tables loaded, the writer's lookup does not time out.
    assert!(writer.get_document("d1").await.unwrap().is_some());
    fixture.assert_documents("d0 d1 d2 d3", 1).await;
    writer.delete_document("d1").await.unwrap();
    fixture.assert_documents("d0 d2 d3", 1).await;
    reader.0.snapshots.require_prepared_catalog(second_catalog);
    fixture.assert_documents("d0 d2 d3", 2).await;
    writer.delete_document("d2").await.unwrap();
    fixture.assert_documents("d0 d3", 2).await;
    reader.0.snapshots.require_latest_catalog();
    fixture.assert_documents("d0 d3", 3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn import_is_visible_at_once_even_if_a_merge_follows_it() {
    let fixture = Fixture::start().await;
    let paused_snapshot = fixture.reader.0.snapshots.advancing.lock().await;
    import_documents(&fixture.writer, vec![create_document("d0", "other")]).await;
    fixture.merge_runs().await;
    fixture.reader.synchronize().await.unwrap();
    drop(paused_snapshot);
    fixture.assert_documents("d1 d2 d3", 3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn seal_of_updates_that_the_reader_missed_is_visible_at_once() {
    let fixture = Fixture::start().await;
    let paused_snapshot = fixture.reader.0.snapshots.advancing.lock().await;
    fixture.writer.delete_document("d0").await.unwrap();
    fixture.writer.seal().await.unwrap();
    fixture.reader.synchronize().await.unwrap();
    drop(paused_snapshot);
    fixture.assert_documents("d1 d2 d3", 2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn reads_succeed_after_a_purge_of_the_previous_runs() {
    let fixture = Fixture::start_with_purge_deadline(4).await;
    let replace_runs = async || {
        fixture.merge_runs().await;
        fixture.writer.0.indexer.purge_servers().await.unwrap();
    };
    replace_runs().await;
    assert!(fixture.reader.get_document("d0").await.unwrap().is_some());
    replace_runs().await;
    let scanned: Vec<_> = fixture.reader.scan_documents().try_collect().await.unwrap();
    assert_eq!(scanned.len(), 4);
    replace_runs().await;
    fixture.assert_documents("d0 d1 d2 d3", 4).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn content_that_a_merge_moved_stays_readable_after_a_get_and_a_delete() {
    let fixture = Fixture::start_with_purge_deadline(4).await;
    let (reader, text) = (&fixture.reader, "word ".repeat(20_000));
    let document = Document { body: Body::Text(text.clone()), ..create_document("x", "all") };
    reader.put_document(document).await.unwrap();
    fixture.seal_tail().await;
    fixture.merge_runs().await;
    fixture.writer.compact().await.unwrap();
    fixture.reader.synchronize().await.unwrap();
    let stored = reader.get_document("x").await.unwrap().unwrap();
    reader.delete_document("x").await.unwrap();
    assert_eq!(read_bytes(reader, &stored).await, text.as_bytes());
}

#[tokio::test(flavor = "multi_thread")]
async fn transition_ends_by_itself_and_hides_the_documents_of_the_tail() {
    let fixture = Fixture::start().await;
    fixture.merge_runs().await;
    let Fixture { reader, transition_guard, servers: _servers, .. } = fixture;
    drop(transition_guard);
    reader.delete_document("d2").await.unwrap();
    wait_until(async || get_catalog_version(&reader) == 2).await;
    assert_eq!(search_ids(&reader, "all").await, ["d0", "d1", "d3"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn scan_of_a_segment_is_discarded_when_the_barrier_reveals_its_rebuild() {
    let Fixture { writer, reader, .. } = &Fixture::start().await;
    // At this size, one posting under the wrong key is mostly a valid ordinal and causes no retry.
    import_documents(writer, [create_corpus(960), vec![create_document("x", "rare")]].concat())
        .await;
    assert_eq!(search_ids(reader, "rare").await, ["x"]);
    let run = reader.0.snapshots.get_cached_catalog().runs[1].clone();
    let session = writer.0.cluster.open_session(Task::Rebuild(run.run.id)).await.unwrap();
    writer.0.indexer.replace_segment(&session, &run).await.unwrap();
    reader.0.cluster.run_barrier().await.unwrap();
    reader.0.snapshots.require_latest_catalog();
    assert_eq!(search_ids(reader, "rare").await, ["x"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn streamed_phrase_is_still_checked_after_a_merge_has_replaced_its_run() {
    let (_servers, client) = start_cluster(1).await;
    let add_text = |document| Document { body: Body::Text("act of god".into()), ..document };
    import_documents(&client, create_corpus(8200).into_iter().map(add_text).collect()).await;
    let query = Some(sealdex_text::query::parse_query("\"act of god\"").unwrap());
    let mut results = client.search(SearchRequest { query, ..Default::default() }).await.unwrap();
    assert!(!results.is_complete());
    let first_count = results.next_ids().await.unwrap().unwrap().len();
    assert!(client.0.indexer.merge_runs(&plan_full_merge(&client, 0).await).await.unwrap());
    let remaining_count = results.collect_ids().await.unwrap().len();
    assert!(remaining_count > 0 && first_count + remaining_count == 8200);
}

#[tokio::test(flavor = "multi_thread")]
async fn slow_load_outlives_its_request_and_a_status_does_not_make_searches_wait_for_it() {
    let fixture = Fixture::start().await;
    let Fixture { servers, writer, reader, .. } = &fixture;
    fixture.merge_runs().await;
    writer.0.snapshots.wait_for_transition().await.unwrap();
    let paused_reads = pause_segment_reads(servers).await;

    // This starts the load of the merged run, and stops waiting for it.
    reader.get_status().await.unwrap();
    assert_eq!(get_catalog_version(reader), 1);
    drop(paused_reads);
    let catalog = reader.0.snapshots.load_catalog().await.unwrap();
    assert_eq!(catalog.source.version, 2);
    wait_until(async || catalog.runs[0].get_resident_index().is_some()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn large_merge_is_published_after_the_load_of_the_previous_one() {
    let (servers, client) = start_cluster(3).await;
    let mut first_half = create_corpus(16_000);
    import_documents(&client, first_half.split_off(8000)).await;
    import_documents(&client, first_half).await;
    let (indexer, mut merges) = (&client.0.indexer, Vec::new());
    for run in plan_full_merge(&client, 0).await.inputs {
        let plan = MergePlan { inputs: vec![run], ..plan_full_merge(&client, 0).await };
        merges.push(indexer.prepare_merge(&plan).await.unwrap());
    }
    client.0.snapshots.load_current_runs().await.unwrap();
    let paused_reads = pause_segment_reads(&servers).await;
    assert!(indexer.publish_if_claimed(merges.remove(0)).await.unwrap());

    let mut publication = Box::pin(indexer.publish_if_claimed(merges.remove(0)));
    assert!(tokio::time::timeout(Duration::from_secs(1), &mut publication).await.is_err());
    drop(paused_reads);
    assert!(publication.await.unwrap());
    assert_eq!(search_ids(&client, "all").await.len(), 16_000);
}

#[tokio::test(flavor = "multi_thread")]
async fn get_during_a_slow_load_does_not_make_searches_wait() {
    let fixture = Fixture::start().await;
    fixture.merge_runs().await;
    let _paused_reads = pause_segment_reads(&fixture.servers).await;
    assert!(fixture.reader.get_document("d0").await.unwrap().is_some());
    let catalog = fixture.reader.0.snapshots.get_cached_catalog();
    assert!(catalog.is_loaded(), "searches need the unloaded run");
}

#[tokio::test(flavor = "multi_thread")]
async fn report_during_a_slow_load_does_not_make_searches_wait() {
    let fixture = Fixture::start().await;
    fixture.merge_runs().await;
    fixture.reader.pin_snapshot(&mut create_search("all")).await.unwrap();
    assert_eq!(get_catalog_version(&fixture.reader), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn transition_ends_once_its_updates_exceed_their_share_of_the_memory() {
    let Fixture { servers, writer, .. } = &Fixture::start().await;
    let mut config = create_config(servers);
    config.memory_budget_bytes = Some(128 << 20);
    let reader = Client::connect(config).await.unwrap();
    assert_eq!(search_ids(&reader, "all").await.len(), 4);
    let _transition_guard = reader.0.snapshots.transition.lock().await;
    merge_runs(writer, 0).await;
    let labels = Vec::from_iter((0..8000).map(|number| format!("label:{number:0120}")));
    for put_count in 0.. {
        reader.synchronize().await.unwrap();
        search_ids(&reader, "all").await;
        if get_catalog_version(&reader) == 2 {
            return assert!(put_count > 4, "the transition ended after {put_count} puts");
        }
        assert!(put_count < 20, "the snapshot keeps {put_count} puts of 1 MB");
        let document = Document { keywords: labels.clone(), ..create_document("x", "") };
        writer.put_document(document).await.unwrap();
    }
}

/// Expected to fail: `journal/bugs/open/searches-wait-for-rewritten-runs.md`.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "searches need the unloaded run")]
async fn import_during_a_slow_load_does_not_make_searches_wait_for_the_merged_run() {
    let fixture = Fixture::start().await;
    let paused_snapshot = fixture.reader.0.snapshots.advancing.lock().await;
    fixture.merge_runs().await;
    import_documents(&fixture.writer, vec![create_document("x", "other")]).await;
    let _paused_reads = pause_segment_reads(&fixture.servers).await;
    drop(paused_snapshot);
    assert!(fixture.reader.get_document("d0").await.unwrap().is_some());
    let catalog = fixture.reader.0.snapshots.get_cached_catalog();
    assert!(catalog.runs[0].is_searchable(), "searches need the unloaded run");
}
