//! Relabels or deletes the matches of a search, in batches of bounded size and in the order of their
//! hashes. The progress of its job is the last hash that is done.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use sealdex_protocol::codec;
use sealdex_protocol::limits::{
    CONTENTION_TIMEOUT, MAX_MATCH_BATCH_BYTES, MAX_MATCH_BATCH_DOCUMENTS,
};
use sealdex_scheme::keys::DocumentHash;
use sealdex_text::query::Query;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::conditional::check_operations;
use super::labels::{LabelChange, LabelTerms};
use super::request::{Dependency, RecordCache, Records, UpdateRequest};
use crate::cluster::{POLL_INTERVAL, run_blocking};
use crate::containers::MemberDeletions;
use crate::restriction::LabelTest;
use crate::snapshot::{LoggedOperation, Precondition};
use crate::{Attempt, Client, Error, Job, JobKind, Progress, RequestDigest, Restriction, Result};

/// A batch that readers refuse is divided into this many.
const DIVISION_FACTOR: usize = 16;
const MATCHES_PART: u32 = 0;

/// What happens to each match of a query.
#[derive(Clone, Debug, Serialize)]
pub enum MatchChange {
    /// Changes its labels.
    Relabel(LabelChange),
    /// Deletes it, provided that the number of matches is `expected_count`. Once a batch has applied,
    /// a retry also continues if all attempts together delete at most `expected_count` documents.
    Delete {
        /// Not a part of the digest, because a retry may expect only the remaining matches.
        #[serde(skip)]
        expected_count: u64,
    },
}

/// What the batches of all attempts have done. [`Progress::document_count`] counts their matches.
#[derive(Default, Serialize, Deserialize)]
struct DoneMatches {
    /// Every match up to this hash is done.
    last_hash: Option<[u8; 16]>,
    changed_count: u64,
}

/// A change by query. It is atomic for each batch, not as a whole.
pub struct QueryUpdate {
    client: Client,
    job: Arc<Job>,
    step: Attempt,
    digest: RequestDigest,
    selection: Arc<Selection>,
    /// The ascending hashes of this attempt's search results.
    matches: Arc<[DocumentHash]>,
    member_deletions: MemberDeletions,
    matched_count: u64,
    changed_count: u64,
    all_changed_count: u64,
    /// No step takes the changes of all attempts beyond this.
    max_changed_count: u64,
}

struct Selection {
    query: Query,
    restriction: Restriction,
    change: MatchChange,
}

impl Client {
    /// Begins or resumes the job of `change` for the matches of `query`, which the caller parsed
    /// from `query_text`.
    pub async fn begin_query_update(
        &self,
        (query_text, query): (&str, Query),
        change: MatchChange,
        mut attempt: Attempt,
        restriction: Restriction,
    ) -> Result<QueryUpdate> {
        attempt.enable_repeat_detection();
        let digest = attempt.compute_digest(|hasher| {
            hasher.update(&codec::encode(&("", "query", query_text, &change)));
        });
        let (kind, expected_count) = match change {
            MatchChange::Relabel(_) => (JobKind::UpdateByQuery, 0),
            MatchChange::Delete { expected_count } => (JobKind::DeleteByQuery, expected_count),
        };
        // Its encoding has a fixed size, because servers see that of the description.
        let arguments = expected_count.to_le_bytes();
        let job =
            Arc::new(self.begin_job_with_arguments(&attempt, (kind, digest), &arguments).await?);
        Ok(QueryUpdate {
            client: self.clone(),
            step: job.get_attempt().begin_step(digest).allow_division(),
            job,
            digest,
            selection: Arc::new(Selection { query, restriction, change }),
            matches: Arc::default(),
            member_deletions: MemberDeletions::default(),
            matched_count: 0,
            changed_count: 0,
            all_changed_count: 0,
            max_changed_count: u64::MAX,
        })
    }
}

impl QueryUpdate {
    /// Returns the number of documents that this attempt has changed.
    pub fn get_changed_count(&self) -> u64 {
        self.changed_count
    }

    /// Returns the number of matches, with those that earlier attempts have changed or deleted.
    pub fn get_matched_count(&self) -> u64 {
        self.matched_count
    }

    /// Returns the number of documents that all attempts with this idempotency key have changed.
    pub fn count_all_changes(&self) -> u64 {
        self.all_changed_count
    }

    /// Changes those of the search results `ids` that still match when their batch applies.
    /// The search must follow [`Attempt::synchronize`]. `check_access` runs before each batch.
    pub async fn apply_to_matches<E: From<Error>>(
        &mut self,
        ids: Vec<String>,
        check_access: impl Fn() -> Result<(), E>,
    ) -> Result<(), E> {
        let cluster = self.client.0.cluster.clone();
        let (hashes, ids): (Vec<_>, Vec<_>) = run_blocking(256 * ids.len(), move || {
            let add_hash = |id: String| (cluster.keys.hash_document_id(id.as_bytes()), id);
            let mut matches = Vec::from_iter(ids.into_iter().map(add_hash));
            matches.sort_unstable();
            matches.into_iter().unzip()
        })
        .await?;
        self.matches = hashes.into();
        let result = self.apply_batches(ids, check_access).await;
        let counted = self.update_counts().await.map(drop);
        if !self.job.is_finished().await.unwrap_or(false) {
            result?;
            counted.map_err(Error::qualify_after_change)?;
        }
        self.job.finish(self.digest, self.matched_count, &self.all_changed_count).await?;
        Ok(self.update_counts().await.map(drop)?)
    }

    async fn apply_batches<E: From<Error>>(
        &mut self,
        ids: Vec<String>,
        check_access: impl Fn() -> Result<(), E>,
    ) -> Result<(), E> {
        if self.update_counts().await?.is_none() {
            return Ok(());
        }
        if let MatchChange::Delete { expected_count } = self.selection.change {
            self.max_changed_count = self.check_count(expected_count).await?;
            self.member_deletions = self.client.plan_member_deletions(&ids).await?;
        }
        let batches = self.plan_batches(ids).await?;
        self.check_holds(&batches).await?;
        if batches.len() > 1 {
            let restriction = &self.selection.restriction;
            self.client.check_member_deletions(&self.member_deletions, restriction).await?;
        }
        for hashes in &batches {
            check_access()?;
            self.apply_and_divide(hashes).await?;
        }
        Ok(())
    }

    /// Returns how many documents all attempts together may delete, and fails if this one's matches
    /// exceed that. A retry may count only its own matches, within the number of the first attempt.
    async fn check_count(&self, expected: u64) -> Result<u64> {
        let actual = self.matches.len() as u64;
        let first_count = self.job.load_first_arguments()?.map(u64::from_le_bytes);
        let max_count = expected.max(first_count.filter(|_| actual == expected).unwrap_or(0));
        let (current, remaining) = list_remaining(&self.job, &self.matches).await?;
        let is_valid = match current.value.last_hash {
            None => actual == expected,
            Some(_) => current.value.changed_count + remaining.len() as u64 <= max_count,
        };
        if is_valid {
            return Ok(max_count);
        }
        // The search may or may not reflect the steps that followed the request's arrival.
        if current.step_index > self.step.load_max_arrival_index().await? {
            return Err(Error::Superseded);
        }
        let actual = if actual == expected { actual + current.value.changed_count } else { actual };
        Err(Error::CountMismatch { expected, actual })
    }

    /// Takes the counts from the job. Returns its progress, unless it is finished.
    async fn update_counts(&mut self) -> Result<Option<Progress<DoneMatches>>> {
        let progress = self.job.load_progress::<DoneMatches>(MATCHES_PART).await?;
        if let Some(counts) = self.job.load_output()? {
            (self.matched_count, self.all_changed_count) = counts;
            return Ok(None);
        }
        // A job that was canceled has no progress.
        self.job.get_attempt().check_job()?;
        let remaining_count = progress.value.skip_done(&self.matches).len() as u64;
        self.matched_count = progress.document_count + remaining_count;
        self.all_changed_count = progress.value.changed_count;
        Ok(Some(progress))
    }

    /// `ids` must be in the order of their hashes.
    async fn plan_batches(&self, ids: Vec<String>) -> Result<Vec<Vec<DocumentHash>>> {
        let added_bytes = match &self.selection.change {
            MatchChange::Relabel(change) => LabelTerms::new(change)?.added_bytes,
            MatchChange::Delete { .. } => 0,
        };
        let mut batches = Vec::new();
        for ids in ids.chunks(MAX_MATCH_BATCH_DOCUMENTS) {
            let mut batch = Vec::new();
            let mut batch_bytes = 0;
            let mut sizes = Vec::from_iter(self.client.measure_records(ids).await?);
            sizes.sort_unstable();
            for (hash, record_bytes) in sizes {
                if batch_bytes >= MAX_MATCH_BATCH_BYTES {
                    batches.push(std::mem::take(&mut batch));
                    batch_bytes = 0;
                }
                batch.push(hash);
                batch_bytes += record_bytes + added_bytes;
            }
            batches.push(batch);
        }
        Ok(batches)
    }

    /// Fails before the first batch if a hold or a wall would refuse a later one.
    async fn check_holds(&self, batches: &[Vec<DocumentHash>]) -> Result<()> {
        let holds = self.client.0.holds.load_table(&self.client.0.cluster)?;
        if holds.is_empty() && !self.selection.removes_protected_label() {
            return Ok(());
        }
        for hashes in batches.iter().skip(1) {
            // The holds allow any change of a document that may be deleted, so it is not read.
            let create_operation = |&hash| LoggedOperation::new(hash, None);
            let hashes = &list_remaining(&self.job, hashes).await?.1;
            let deletes = Vec::from_iter(hashes.iter().map(create_operation));
            let cache = RecordCache::default();
            let mut update = self.create_request(hashes, &self.step, &cache);
            if !self.selection.removes_protected_label() {
                update.dependency = Dependency::Request(&deletes);
            }
            let snapshots = &self.client.0.snapshots;
            let versions = snapshots.retry_read(|| self.client.read_versions(&update)).await?;
            let selection = self.selection.clone();
            run_blocking(usize::MAX, move || {
                let operations = selection.list_operations(&versions.records)?;
                check_operations(
                    &operations,
                    &versions.records,
                    &selection.restriction,
                    Some(&versions.holds),
                )
            })
            .await??;
        }
        Ok(())
    }

    /// A concurrent write to one document makes readers refuse its whole batch, so that is divided
    /// until only the contended documents have to be repeated.
    async fn apply_and_divide(&mut self, hashes: &[DocumentHash]) -> Result<()> {
        let cache = RecordCache::default();
        let mut pending = vec![hashes];
        while let Some(batch) = pending.pop() {
            match self.apply_batch(batch, &cache).await? {
                Some(count) => {
                    self.changed_count += count;
                    self.all_changed_count += count;
                }
                None => pending.extend(batch.chunks(batch.len().div_ceil(DIVISION_FACTOR)).rev()),
            }
        }
        Ok(())
    }

    /// Waits while the tail is full. Returns the number of changes, or `None` if readers refused them.
    async fn apply_batch(
        &self,
        batch: &[DocumentHash],
        cache: &RecordCache,
    ) -> Result<Option<u64>> {
        let deadline = Instant::now() + CONTENTION_TIMEOUT;
        let (mut progress, mut hashes) = list_remaining(&self.job, batch).await?;
        while !hashes.is_empty() {
            let change_count = Arc::new(AtomicU64::new(0));
            let step = self.create_step(hashes.clone(), change_count.clone());
            let selection = self.selection.clone();
            let decide = move |records: &Records| {
                let operations = selection.list_operations(records)?;
                let count = operations.len() as u64;
                change_count.store(count, Relaxed);
                Ok((operations, count))
            };
            let mut all_hashes = self.member_deletions.list_unread_siblings(&hashes);
            if !all_hashes.is_empty() {
                all_hashes = list_remaining(&self.job, &all_hashes).await?.1;
            }
            all_hashes.extend(&hashes);
            all_hashes.sort_unstable();
            all_hashes.dedup();
            let update = self.create_request(&all_hashes, &step, cache);
            match self.client.modify_records(update, decide).await {
                Err(Error::Superseded) => {
                    let previous = (progress.step_index, hashes.len());
                    (progress, hashes) = list_remaining(&self.job, batch).await?;
                    if previous == (progress.step_index, hashes.len()) {
                        return Err(Error::Superseded);
                    }
                }
                Err(Error::Overloaded { .. }) if Instant::now() < deadline => {
                    sleep(5 * POLL_INTERVAL).await
                }
                result => return result,
            }
        }
        Ok(Some(0))
    }

    /// Returns the step for the ascending `hashes`, of which `change_count` will have changed. It
    /// fails with [`Error::Superseded`] if one of them must not be changed any more.
    fn create_step(&self, hashes: Vec<DocumentHash>, change_count: Arc<AtomicU64>) -> Attempt {
        let shared = Arc::new((self.job.clone(), self.matches.clone(), hashes, change_count));
        let max_changed_count = self.max_changed_count;
        self.step.with_job_step(move || {
            let shared = shared.clone();
            async move {
                let (job, matches, hashes, change_count) = &*shared;
                job.check_running()?;
                let (progress, remaining) = list_remaining(job, hashes).await?;
                let last_hash =
                    *remaining.last().filter(|_| remaining == *hashes).ok_or(Error::Superseded)?;
                let match_count =
                    progress.value.skip_done(matches).partition_point(|&hash| hash <= last_hash);
                let done = DoneMatches {
                    last_hash: Some(last_hash.0.to_be_bytes()),
                    changed_count: progress.value.changed_count + change_count.load(Relaxed),
                };
                if done.changed_count > max_changed_count {
                    return Err(Error::Superseded);
                }
                Ok(progress.advance(progress.document_count + match_count as u64, &done))
            }
        })
    }

    fn create_request<'a>(
        &'a self,
        hashes: &'a [DocumentHash],
        step: &'a Attempt,
        cache: &'a RecordCache,
    ) -> UpdateRequest<'a> {
        UpdateRequest {
            hashes,
            attempt: step,
            digest: self.digest,
            restriction: &self.selection.restriction,
            streamed: &[],
            dependency: Dependency::Records,
            cache,
        }
    }
}

impl DoneMatches {
    /// Returns those of the ascending `hashes` that are not done.
    fn skip_done<'a>(&self, hashes: &'a [DocumentHash]) -> &'a [DocumentHash] {
        &hashes[hashes.partition_point(|hash| Some(hash.0.to_be_bytes()) <= self.last_hash)..]
    }
}

/// Returns the progress of `job`, and those of the ascending `hashes` that it leaves. A retry also
/// leaves out the documents that were put since the job began, as if their batch had preceded that.
async fn list_remaining(
    job: &Job,
    hashes: &[DocumentHash],
) -> Result<(Progress<DoneMatches>, Vec<DocumentHash>)> {
    let progress = job.load_progress::<DoneMatches>(MATCHES_PART).await?;
    let mut remaining = progress.value.skip_done(hashes).to_vec();
    if let Some(writes) = &job.writes {
        writes.retain_unwritten(&mut remaining).await?;
    }
    Ok((progress, remaining))
}

impl Selection {
    fn removes_protected_label(&self) -> bool {
        let MatchChange::Relabel(change) = &self.change else { return false };
        change.removed.iter().any(|label| self.restriction.protects_label(label))
            || self.restriction.protects_compound_queries()
    }

    fn list_operations(&self, records: &Records) -> Result<Vec<LoggedOperation>> {
        let (mut operations, tests_only_labels) = (Vec::new(), self.query.get_min_analyzer() == 0);
        for (&hash, record) in records {
            if !self.restriction.decide_access(record)? || !record.decide_match(&self.query)? {
                continue;
            }
            let new_version = match &self.change {
                MatchChange::Delete { .. } => record.certainly_matches(&self.query).then_some(None),
                MatchChange::Relabel(change) => change.apply_to_record(record)?.map(Some),
            };
            let Some(new_version) = new_version else { continue };
            let mut operation = LoggedOperation::new(hash, new_version);
            if operation.record.is_none() && tests_only_labels {
                operation.precondition =
                    Precondition::Labels(LabelTest::from_query(&self.query, record));
            }
            operations.push(operation);
        }
        Ok(operations)
    }
}
