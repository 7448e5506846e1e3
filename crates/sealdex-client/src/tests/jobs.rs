//! Jobs that are interrupted at each step, and resumed after the log has forgotten their commands.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use sealdex_protocol::command::Command;
use sealdex_protocol::job::JobId;
use sealdex_protocol::job::JobOutcome;
use sealdex_protocol::limits::{MAX_ENDED_JOBS, MAX_MATCH_BATCH_DOCUMENTS};
use sealdex_protocol::message::Request;
use sealdex_replica::Maintenance;
use sealdex_text::query::parse_query;

use super::*;

const WINDOW_LENGTH: u64 = 64;
const STEP_COUNT: usize = 3;

/// The client's imports publish a chunk for each call of [`RunningImport::add_step`].
async fn start_with_small_window() -> (InProcessCluster, Client) {
    let servers = InProcessCluster::start(1).await;
    let mut config = create_config(&servers);
    config.indexer.import_chunk_bytes = 1;
    config.indexer.deduplication_window = Some(WINDOW_LENGTH);
    let client = Client::connect(config).await.unwrap();
    let cluster = &client.0.cluster;
    wait_until(async || {
        cluster.read_state(|state| state.get_deduplication_window()) == WINDOW_LENGTH
    })
    .await;
    (servers, client)
}

async fn overflow_window(client: &Client) {
    let cluster = &client.0.cluster;
    let index = cluster.get_index();
    for _ in 0..=WINDOW_LENGTH {
        cluster.propose_command(Maintenance::Noop).await.unwrap().unwrap();
    }
    assert!(cluster.log.read_requests(|window| window.get_evicted_index()) > index);
}

/// Begins an attempt of a request that was first sent at `first_index`.
fn begin_retry(client: &Client, key: &str, first_index: u64) -> Attempt {
    let arrival = client.0.clock.take_sample(client.get_log_index());
    client.begin_attempt(Some(key), Some(arrival.with_job_sending_index(first_index)))
}

/// An import whose step `n` has the documents `deleted{n}`, `put{n}`, `labeled{n}` and `plain{n}`.
pub(super) enum RunningImport {
    Bulk(Box<Importer>),
    Batches(BatchImporter),
}

impl RunningImport {
    pub async fn begin(client: &Client, attempt: Attempt, is_bulk: bool) -> Result<Self> {
        Ok(match is_bulk {
            true => {
                Self::Bulk(client.begin_import_attempt(attempt, std::env::temp_dir()).await?.into())
            }
            false => {
                Self::Batches(client.begin_batch_import(attempt, Restriction::default()).await?)
            }
        })
    }

    pub async fn add_step(&mut self, step: usize) -> Result<()> {
        let documents = list_step_documents(step);
        match self {
            Self::Bulk(importer) => {
                let mut encoded = EncodedDocuments::default();
                documents.into_iter().try_for_each(|document| encoded.push(document))?;
                importer.add_documents(encoded).await
            }
            Self::Batches(importer) => importer.apply_batch(documents).await,
        }
    }

    /// Adds the steps from `first_step`, and returns the number of all documents.
    pub async fn finish(mut self, first_step: usize) -> Result<u64> {
        for step in first_step..STEP_COUNT {
            self.add_step(step).await?;
        }
        match self {
            Self::Bulk(importer) => importer.finish().await,
            Self::Batches(mut importer) => importer.finish(Vec::new()).await,
        }
    }
}

fn list_step_documents(step: usize) -> Vec<Document> {
    let create = |name| create_document(&format!("{name}{step}"), "imported");
    ["deleted", "put", "labeled", "plain"].map(create).into()
}

fn list_ids(names: &[&str]) -> Vec<String> {
    names.iter().flat_map(|name| (0..STEP_COUNT).map(move |step| format!("{name}{step}"))).collect()
}

async fn add_walled_label(client: &Client, id: &str) {
    let change = LabelChange::new(&["walled".into()], &[]).unwrap();
    let (attempt, restriction) = (client.begin_attempt(None, None), Restriction::default());
    client.change_labels(id, change, Condition::default(), &attempt, &restriction).await.unwrap();
}

/// Changes documents of every step, whether it is done or not.
pub(super) async fn change_documents(client: &Client) {
    for step in 0..STEP_COUNT {
        client.delete_document(&format!("deleted{step}")).await.unwrap();
        client.put_document(create_document(&format!("put{step}"), "signed")).await.unwrap();
        add_walled_label(client, &format!("labeled{step}")).await;
        if step == 1 {
            client.seal().await.unwrap();
        }
    }
}

/// Stores the versions that the import has too, so that [`change_documents`] can label them.
pub(super) async fn store_labeled_documents(client: &Client) {
    for id in list_ids(&["labeled"]) {
        client.put_document(create_document(&id, "imported")).await.unwrap();
    }
}

pub(super) async fn check_documents(client: &Client) {
    assert_eq!(search_ids(client, "imported").await, list_ids(&["labeled", "plain"]));
    assert_eq!(search_ids(client, "signed").await, list_ids(&["put"]));
    assert_eq!(search_ids(client, "walled").await, list_ids(&["labeled"]));
}

/// Interrupts an import before each step and before its end. A paused attempt continues after the retry.
async fn interrupt_each_import_step(is_first_bulk: bool, is_retry_bulk: bool) {
    for (done_count, is_paused) in
        (0..=STEP_COUNT).flat_map(|count| [(count, false), (count, true)])
    {
        let (_servers, client) = start_with_small_window().await;
        store_labeled_documents(&client).await;
        let first_index = client.get_log_index();
        let begin = |is_bulk| {
            RunningImport::begin(&client, begin_retry(&client, "key", first_index), is_bulk)
        };
        let mut first = begin(is_first_bulk).await.unwrap();
        for step in 0..done_count {
            first.add_step(step).await.unwrap();
        }
        let paused = is_paused.then_some(first);
        change_documents(&client).await;
        overflow_window(&client).await;

        assert_eq!(begin(is_retry_bulk).await.unwrap().finish(0).await.unwrap(), 12);
        check_documents(&client).await;
        client.delete_document("plain2").await.unwrap();
        overflow_window(&client).await;
        if let Some(paused) = paused {
            assert_eq!(paused.finish(done_count).await.unwrap(), 12);
        }
        assert_eq!(begin(is_retry_bulk).await.unwrap().finish(0).await.unwrap(), 12);
        assert!(client.get_document("plain2").await.unwrap().is_none());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn retry_of_a_bulk_import_undoes_no_change() {
    interrupt_each_import_step(true, true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn retry_of_an_import_in_batches_undoes_no_change() {
    interrupt_each_import_step(false, false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn retry_in_the_other_mode_undoes_no_change() {
    tokio::join!(interrupt_each_import_step(true, false), interrupt_each_import_step(false, true));
}

#[tokio::test(flavor = "multi_thread")]
async fn retry_stores_a_line_after_a_change_that_depended_on_another_version() {
    for is_bulk in [true, false] {
        let (_servers, client) = start_with_small_window().await;
        client.put_document(create_document("labeled0", "earlier")).await.unwrap();
        let begin =
            || RunningImport::begin(&client, client.begin_attempt(Some("key"), None), is_bulk);
        drop(begin().await.unwrap());
        add_walled_label(&client, "labeled0").await;
        begin().await.unwrap().finish(0).await.unwrap();
        assert_eq!(search_ids(&client, "imported").await.len(), 12);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn retry_of_a_change_by_query_undoes_no_change() {
    const MATCH_COUNT: usize = 2 * MAX_MATCH_BATCH_DOCUMENTS + 10;
    let relabel = MatchChange::Relabel(LabelChange::new(&["changed".into()], &[]).unwrap());
    for change in [relabel, MatchChange::Delete { expected_count: MATCH_COUNT as u64 }] {
        let (_servers, client) = start_with_small_window().await;
        import_documents(&client, create_corpus(MATCH_COUNT)).await;
        let mut ids = search_ids(&client, "all").await;
        ids.sort_by_key(|id| client.0.cluster.keys.hash_document_id(id.as_bytes()));
        let first_index = client.get_log_index();
        let run_batches = async |batch_count: usize| {
            let attempt = begin_retry(&client, "key", first_index);
            attempt.synchronize().await?;
            let matches = search_ids(&client, "all").await;
            let query = ("all", parse_query("all").unwrap());
            let mut update = client
                .begin_query_update(query, change.clone(), attempt, Restriction::default())
                .await?;
            overflow_window(&client).await;
            let begun_count = AtomicUsize::new(0);
            let check_access = || match begun_count.fetch_add(1, Relaxed) < batch_count {
                true => Ok(()),
                false => Err(Error::WrongMasterKey),
            };
            update.apply_to_matches(matches, check_access).await?;
            Ok::<_, Error>(update.count_all_changes())
        };
        let mut rewritten = Vec::new();
        // After each batch, a document of the next one is put again.
        for batch_count in 0..3 {
            // The matches of a delete exclude the batches that are done.
            let is_deletion = matches!(change, MatchChange::Delete { .. });
            let passed_count = if is_deletion { batch_count.min(1) } else { batch_count };
            assert!(matches!(run_batches(passed_count).await, Err(Error::WrongMasterKey)));
            rewritten.push(ids[batch_count * MAX_MATCH_BATCH_DOCUMENTS + 1].clone());
            client.put_document(create_document(&rewritten[batch_count], "all")).await.unwrap();
            overflow_window(&client).await;
        }
        for _ in 0..2 {
            assert_eq!(run_batches(usize::MAX).await.unwrap(), MATCH_COUNT as u64 - 3);
            overflow_window(&client).await;
        }
        let query = Some(parse_query("all NOT changed").unwrap());
        let unchanged =
            collect_matches(&client, SearchRequest { query, ..Default::default() }).await;
        assert_eq!(unchanged, BTreeSet::from_iter(rewritten));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn retry_of_a_delete_by_query_skips_written_matches_and_never_exceeds_the_expected_count() {
    const MATCH_COUNT: usize = MAX_MATCH_BATCH_DOCUMENTS + 10;
    let (_servers, client) = start_cluster(1).await;
    import_documents(&client, create_corpus(MATCH_COUNT)).await;
    let run_batches = async |batch_count: usize| {
        let attempt = client.begin_attempt(Some("key"), None);
        attempt.synchronize().await?;
        let matches = search_ids(&client, "all").await;
        let query = ("all", parse_query("all").unwrap());
        let change = MatchChange::Delete { expected_count: MATCH_COUNT as u64 };
        let mut update =
            client.begin_query_update(query, change, attempt, Restriction::default()).await?;
        let begun_count = AtomicUsize::new(0);
        let check_access = || match begun_count.fetch_add(1, Relaxed) < batch_count {
            true => Ok(()),
            false => Err(Error::WrongMasterKey),
        };
        update.apply_to_matches(matches, check_access).await?;
        Ok::<_, Error>(update.count_all_changes())
    };
    assert!(matches!(run_batches(1).await, Err(Error::WrongMasterKey)));
    let remaining = search_ids(&client, "all").await;
    assert_eq!(remaining.len(), 10);

    // A retry does not skip imported matches, so one more would exceed the count.
    let hash_id = |id: &String| client.0.cluster.keys.hash_document_id(id.as_bytes());
    let min_hash = remaining.iter().map(hash_id).min().unwrap();
    let mut new_ids = (0..).map(|n| format!("new{n}")).filter(|id| hash_id(id) > min_hash);
    let imported_id = new_ids.next().unwrap();
    import_documents(&client, vec![create_document(&imported_id, "all")]).await;
    let result = run_batches(usize::MAX).await;
    assert!(matches!(result, Err(Error::CountMismatch { actual: 11, .. })), "{result:?}");

    // Nor does it delete more if the matches are again as many as the first attempt had.
    let lower_ids = (0..).map(|n| format!("lower{n}")).filter(|id| hash_id(id) < min_hash);
    let lower_ids = Vec::from_iter(lower_ids.take(MATCH_COUNT - 11));
    import_documents(&client, lower_ids.iter().map(|id| create_document(id, "all")).collect())
        .await;
    let result = run_batches(usize::MAX).await;
    assert!(matches!(result, Err(Error::CountMismatch { .. })), "{result:?}");
    assert_eq!(search_ids(&client, "all").await.len(), MATCH_COUNT);
    client.apply_batch(lower_ids.into_iter().map(Operation::Delete).collect(), None).await.unwrap();

    for id in [&imported_id, &remaining[0]] {
        client.delete_document(id).await.unwrap();
    }
    let put_ids = BTreeSet::from_iter(new_ids.take(3));
    for id in &put_ids {
        client.put_document(create_document(id, "all")).await.unwrap();
    }
    assert_eq!(run_batches(usize::MAX).await.unwrap(), MATCH_COUNT as u64 - 1);
    assert_eq!(BTreeSet::from_iter(search_ids(&client, "all").await), put_ids);
}

#[tokio::test(flavor = "multi_thread")]
async fn canceled_job_stops_its_attempt_and_refuses_every_retry() {
    for is_bulk in [true, false] {
        let (_servers, client) = start_with_small_window().await;
        let begin =
            || RunningImport::begin(&client, client.begin_attempt(Some("key"), None), is_bulk);
        let mut running = begin().await.unwrap();
        running.add_step(0).await.unwrap();
        let [job] = &client.list_jobs(None).await.unwrap()[..] else { panic!("expected one job") };
        assert_eq!((job.status, job.document_count), (JobStatus::Running, Some(4)));
        let attempt = client.begin_attempt(None, None);
        assert!(client.cancel_job(job.id, Some("other owner"), &attempt).await.unwrap().is_none());
        let canceled = client.cancel_job(job.id, None, &attempt).await.unwrap().unwrap();
        assert_eq!(canceled.status, JobStatus::Ended(JobOutcome::Canceled));

        assert!(matches!(running.finish(1).await, Err(Error::JobEnded { is_canceled: true, .. })));
        overflow_window(&client).await;
        assert!(matches!(begin().await, Err(Error::JobEnded { is_canceled: true, .. })));
        assert_eq!(search_ids(&client, "imported").await.len(), 4);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn abandoned_job_delays_no_purge_and_expires_with_its_recorded_writes() {
    let (servers, client) = start_with_small_window().await;
    let begin = || RunningImport::begin(&client, client.begin_attempt(Some("key"), None), true);
    begin().await.unwrap().add_step(0).await.unwrap();
    let ids = (0..100).map(|number| number.to_string()).chain(["plain0".into()]);
    client.apply_batch(ids.map(Operation::Delete).collect(), None).await.unwrap();
    client.compact().await.unwrap();
    let count_job_objects = || {
        client.0.cluster.read_state(|state| {
            state.added.jobs.iter_envelopes().map(|envelope| envelope.objects.len()).sum::<usize>()
        })
    };
    assert_eq!(count_job_objects(), 1);
    assert_eq!(client.list_jobs(None).await.unwrap()[0].status, JobStatus::Interrupted);

    let mut config = create_config(&servers);
    config.indexer.job_expiry_seconds = 0;
    let _expiring = Client::connect(config).await.unwrap();
    let expired = JobStatus::Ended(JobOutcome::Expired);
    wait_until(async || client.list_jobs(None).await.unwrap()[0].status == expired).await;
    assert_eq!(count_job_objects(), 0);
    assert!(matches!(begin().await, Err(Error::JobEnded { is_canceled: false, .. })));
}

#[tokio::test(flavor = "multi_thread")]
async fn unknown_key_is_refused_if_its_first_attempt_precedes_an_eviction() {
    let (_servers, client) = start_cluster(1).await;
    let first_index = client.get_log_index();
    let run_job = async |attempt: Attempt| {
        let digest = attempt.hash_request(&[]);
        client
            .begin_job(&attempt, JobKind::UpdateByQuery, digest)
            .await?
            .finish(digest, 0, &())
            .await
    };
    run_job(begin_retry(&client, "key", first_index)).await.unwrap();
    let others = (0..MAX_ENDED_JOBS).map(|_| run_job(client.begin_attempt(None, None)));
    cluster::run_concurrently(256, others.collect()).await.unwrap();
    assert_eq!(client.list_jobs(None).await.unwrap().len(), MAX_ENDED_JOBS);
    let result = run_job(begin_retry(&client, "key", first_index)).await;
    assert!(matches!(result, Err(Error::StaleRequest { .. })), "{result:?}");
    run_job(begin_retry(&client, "new", client.get_log_index())).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn part_of_a_background_job_has_one_worker_at_a_time() {
    let (servers, client) = start_cluster(1).await;
    let other = connect_client(&servers).await;
    let attempt = client.begin_attempt(None, None);
    let id = client.start_background_job(&attempt, JobKind::Verify, &()).await.unwrap();
    let claim_task = async |client: &Client, task| client.claim_job_task(id, task).await.unwrap();
    assert!(claim_task(&other, JobTask::Completion).await.is_none());
    claim_task(&client, JobTask::Plan).await.unwrap().commit_plan(2, &(), None).await.unwrap();
    let first = claim_task(&client, JobTask::Part(0)).await.unwrap();
    assert!(claim_task(&other, JobTask::Part(0)).await.is_none());
    // A worker that is dropped without a commit releases its task.
    drop(claim_task(&client, JobTask::Part(1)).await.unwrap());
    wait_until(async || {
        let Some(worker) = claim_task(&other, JobTask::Part(1)).await else { return false };
        worker.commit_part(1, &5_u8).await.unwrap();
        true
    })
    .await;

    // The first worker's session expires, as in a pause.
    let cluster = &client.0.cluster;
    let session =
        cluster.read_state(|state| state.added.jobs.get_job(JobId(id)).unwrap().parts[&2].claim);
    cluster.propose_command(Command::CloseSession(session.unwrap())).await.unwrap().unwrap();
    first.wait_until_fenced().await;
    let second = claim_task(&other, JobTask::Part(0)).await.unwrap();
    assert!(first.commit_part(1, &3_u8).await.is_err());
    second.commit_part(1, &4_u8).await.unwrap();
    drop(second);
    let mut last = None;
    wait_until(async || {
        last = claim_task(&client, JobTask::Completion).await;
        last.is_some()
    })
    .await;
    assert!(claim_task(&client, JobTask::Part(0)).await.is_none());
    assert_eq!(last.unwrap().job.decode_part_outputs::<u8>().unwrap(), [4, 5]);
}

#[tokio::test(flavor = "multi_thread")]
async fn change_by_query_undoes_nothing_that_followed_an_equal_one_under_another_key() {
    let (_servers, client) = start_with_small_window().await;
    let put_document = || client.put_document(create_document("a", "all"));
    put_document().await.unwrap();
    let begin_delete = async |key| {
        let (query, attempt) =
            (("all", parse_query("all").unwrap()), client.begin_attempt(key, None));
        attempt.synchronize().await.unwrap();
        let change = MatchChange::Delete { expected_count: 1 };
        client.begin_query_update(query, change, attempt, Restriction::default()).await.unwrap()
    };
    let mut paused = [begin_delete(Some("first")).await, begin_delete(None).await];
    let mut rerun = begin_delete(Some("second")).await;
    rerun.apply_to_matches::<Error>(vec!["a".into()], || Ok(())).await.unwrap();
    put_document().await.unwrap();
    overflow_window(&client).await;
    for update in &mut paused {
        let result = update.apply_to_matches(vec!["a".into()], || Ok(())).await;
        assert!(matches!(result, Err(Error::Superseded)), "{result:?}");
    }
    assert_eq!(search_ids(&client, "all").await, ["a"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn leader_is_not_blamed_for_a_reply_that_arrives_after_the_window() {
    let (servers, client) = start_with_small_window().await;
    let (other, runtime) = (client.clone(), tokio::runtime::Handle::current());
    let intercept_request = move |request: &mut Request| -> sealdex_testkit::ResultEditor {
        let is_update = matches!(request,
            Request::Propose(proposal) if matches!(*proposal.command, Command::Update(_)));
        let (other, runtime) = (other.clone(), runtime.clone());
        Box::new(move |result| {
            if is_update && result.is_ok() {
                tokio::task::block_in_place(|| runtime.block_on(overflow_window(&other)));
            }
        })
    };
    servers.set_interceptor(0, Some(std::sync::Arc::new(intercept_request)));
    let result = client.delete_document("a").await;
    servers.set_interceptor(0, None);
    assert!(matches!(result, Err(Error::OutcomeUnknown { .. })), "{result:?}");
    assert!(client.0.cluster.context.get_failed_checks(1).is_none());
}

async fn delete_stored_version(client: &Client, id: &str) {
    let condition = Condition { if_match: Some(VersionSet::Any), if_none_match: None };
    let (attempt, delete) = (client.begin_attempt(None, None), Operation::Delete(id.into()));
    client.apply_conditionally(delete, condition, &attempt, &Restriction::default()).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn retry_keeps_each_dependent_write_that_saw_the_version_of_its_line() {
    for is_bulk in [true, false] {
        let (_servers, client) = start_with_small_window().await;
        let stored = vec![create_document("put0", "imported"), create_document("deleted0", "old")];
        import_documents(&client, stored).await;
        let begin =
            || RunningImport::begin(&client, client.begin_attempt(Some("key"), None), is_bulk);
        drop(begin().await.unwrap());
        // The delete is the second dependent write of its document in one seal.
        let change = LabelChange::new(&["imported".into()], &["old".into()]).unwrap();
        let (attempt, unrestricted) = (client.begin_attempt(None, None), Restriction::default());
        client
            .change_labels("deleted0", change, Condition::default(), &attempt, &unrestricted)
            .await
            .unwrap();
        delete_stored_version(&client, "deleted0").await;
        let restriction = Restriction::new(&[], &["client:acme".into()]).unwrap();
        let put = vec![Operation::Put(create_document("put0", "signed"))];
        client.apply_restricted_batch(put, None, &restriction).await.unwrap();

        begin().await.unwrap().finish(0).await.unwrap();
        assert_eq!(search_ids(&client, "signed").await, ["put0"]);
        assert!(client.get_document("deleted0").await.unwrap().is_none());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn quarantine_label_does_not_hide_that_a_delete_saw_the_version_of_a_line() {
    let (_servers, client) = start_cluster(1).await;
    let documents = ["deleted", "absent"].map(|id| create_document(id, "all"));
    import_documents(&client, documents[..1].to_vec()).await;
    let importer = client.begin_import().await.unwrap();
    let quarantine = Some(sealdex_text::query::Query::from_term(QUARANTINE_LABEL));
    importer.keep_labels(move || Ok(sealdex_text::LabelSelection::from_queries(&quarantine)));
    delete_stored_version(&client, "deleted").await;
    client.seal().await.unwrap();
    finish_import(importer, documents.into()).await;
    assert!(client.get_document("deleted").await.unwrap().is_none());
    assert_eq!(search_ids(&client, QUARANTINE_LABEL).await, ["absent"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn recorded_writes_do_not_show_that_a_document_was_written_again() {
    let (_servers, client) = start_cluster(1).await;
    let attempt = client.begin_attempt(Some("key"), None);
    let mut running = RunningImport::begin(&client, attempt, false).await.unwrap();
    running.add_step(0).await.unwrap();
    let job = client.0.cluster.read_state(|state| state.added.jobs.find_first_tracking_job());
    for distinct_count in [1, 20] {
        for index in 0..20 {
            client.delete_document(&(index % distinct_count).to_string()).await.unwrap();
        }
        client.seal().await.unwrap();
    }
    let seals = client.0.cluster.read_state(|state| state.added.jobs.list_sealed_writes(job?));
    let counts = Vec::from_iter(seals.unwrap().iter().map(|sealed| sealed.document_count));
    assert!(matches!(counts[..], [repeated, distinct] if repeated == distinct), "{counts:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reencryption_of_sealed_writes_continues_after_another_client_has_overtaken_it() {
    let (_servers, client) = start_cluster(1).await;
    let cluster = &client.0.cluster;
    let attempt = begin_retry(&client, "key", client.get_log_index());
    let _import = RunningImport::begin(&client, attempt, true).await.unwrap();
    for _ in 0..3 {
        let documents = create_corpus(50).into_iter().map(|document| client.put_document(document));
        futures::future::try_join_all(documents).await.unwrap();
        client.seal().await.unwrap();
    }
    let old_objects = cluster.read_state(|state| {
        Vec::from_iter(state.added.jobs.iter_envelopes().flat_map(|next| next.objects.clone()))
    });
    assert_eq!(old_objects.len(), 3);
    let reencrypt = || {
        crate::jobs::reencrypt_jobs(cluster, |envelope| {
            envelope.objects.iter().any(|object| old_objects.contains(object))
        })
    };

    let mut overtaken = Box::pin(reencrypt());
    assert!(futures::poll!(&mut overtaken).is_pending());
    reencrypt().await.unwrap();
    wait_until(async || {
        cluster.read_state(|state| !old_objects.iter().any(|&id| state.objects.contains_object(id)))
    })
    .await;
    overtaken.await.unwrap();
}
