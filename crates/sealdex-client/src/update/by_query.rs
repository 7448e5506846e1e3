//! Relabels or deletes the matches of a search, in batches of bounded size and in the order of their
//! hashes.

use std::sync::Arc;

use futures::future::join_all;
use sealdex_protocol::codec;
use sealdex_protocol::limits::{
    CONTENTION_TIMEOUT, MAX_MATCH_BATCH_BYTES, MAX_MATCH_BATCH_DOCUMENTS,
};
use sealdex_scheme::keys::DocumentHash;
use sealdex_text::query::Query;
use serde::Serialize;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

use super::conditional::check_operations;
use super::labels::LabelChange;
use super::query_progress::QueryProgress;
use super::request::{Dependency, RecordCache, Records, UpdateRequest};
use crate::attempt::step_record::{StepRecord, get_step_prefix};
use crate::cluster::{POLL_INTERVAL, run_blocking};
use crate::snapshot::LoggedOperation;
use crate::{Attempt, Client, Error, RequestDigest, Restriction, Result};

/// A batch that readers refuse is divided into this many, which apply concurrently.
const DIVISION_FACTOR: usize = 16;
const MAX_CONCURRENT_BATCHES: usize = 64;

/// What happens to each match of a query.
#[derive(Clone, Debug, Serialize)]
pub enum MatchChange {
    /// Changes its labels.
    Relabel(LabelChange),
    /// Deletes it, provided that the number of matches is `expected_count`.
    Delete {
        /// Not a part of the digest, because a retry may expect only the remaining matches.
        #[serde(skip)]
        expected_count: u64,
    },
}

/// A change by query. It is atomic for each batch, not as a whole.
pub struct QueryUpdate {
    client: Client,
    attempt: Attempt,
    /// A retry finds other matches, so its batches cannot share request IDs with these.
    step: Attempt,
    digest: RequestDigest,
    selection: Arc<Selection>,
    progress: Arc<Mutex<QueryProgress>>,
    matched_count: u64,
    changed_count: u64,
}

struct Selection {
    query: Query,
    restriction: Restriction,
    change: MatchChange,
}

impl Client {
    /// Prepares `change` for the matches of `query`, which the caller parsed from `query_text`.
    pub fn begin_query_update(
        &self,
        (query_text, query): (&str, Query),
        change: MatchChange,
        mut attempt: Attempt,
        restriction: Restriction,
    ) -> QueryUpdate {
        attempt.enable_repeat_detection();
        let digest = attempt.compute_digest(|hasher| {
            hasher.update(&codec::encode(&("", "query", query_text, &change)));
        });
        let selection = Arc::new(Selection { query, restriction, change });
        let step = attempt.begin_step(digest);
        QueryUpdate {
            client: self.clone(),
            progress: Arc::new(QueryProgress::new(self.clone(), step.clone()).into()),
            step,
            attempt,
            digest,
            selection,
            matched_count: 0,
            changed_count: 0,
        }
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
    pub async fn count_all_changes(&self) -> u64 {
        self.changed_count + self.progress.lock().await.count_changes().end()
    }

    /// Changes those of the search results `ids` that still match when their batch applies.
    /// The search must follow [`Attempt::synchronize`]. `check_access` runs before each batch.
    pub async fn apply_to_matches<E: From<Error>>(
        &mut self,
        ids: Vec<String>,
        check_access: impl Fn() -> Result<(), E>,
    ) -> Result<(), E> {
        let is_finished = self.is_finished().await?;
        let cluster = self.client.0.cluster.clone();
        let (hashes, ids): (Vec<_>, Vec<_>) = run_blocking(256 * ids.len(), move || {
            let add_hash = |id: String| (cluster.keys.hash_document_id(id.as_bytes()), id);
            let mut matches = Vec::from_iter(ids.into_iter().map(add_hash));
            matches.sort_unstable();
            matches.into_iter().unzip()
        })
        .await?;
        let mut progress = self.progress.lock().await;
        progress.read_new_steps().await?;
        self.matched_count = progress.count_matches(&hashes);
        let earlier_changes = progress.count_changes();
        drop(progress);
        if is_finished {
            return Ok(());
        }
        let actual = ids.len() as u64;
        if let MatchChange::Delete { expected_count: expected } = self.selection.change
            && actual != expected
            && !earlier_changes.contains(&expected.wrapping_sub(actual))
        {
            return Err(Error::CountMismatch { expected, actual }.into());
        }
        let batches = self.plan_batches(ids).await?;
        self.check_holds(&batches).await?;
        for hashes in &batches {
            check_access()?;
            match self.apply_and_divide(hashes).await {
                Err(_) if self.is_finished().await? => break,
                result => result?,
            }
        }
        if !self.is_finished().await? {
            self.record_completion().await?;
        }
        let result = self.progress.lock().await.read_new_steps().await;
        result.map_err(|error| Error::OutcomeUnknown { reason: error.to_string() })?;
        Ok(())
    }

    /// Waits while the tail is full, which the request's own batches may have caused.
    async fn record_completion(&self) -> Result<()> {
        let deadline = Instant::now() + CONTENTION_TIMEOUT;
        loop {
            match self.client.record_completion(&self.attempt, self.digest).await {
                Err(Error::Overloaded { .. }) if Instant::now() < deadline => {
                    sleep(5 * POLL_INTERVAL).await
                }
                result => return result,
            }
        }
    }

    /// Whether another attempt of the request has finished.
    async fn is_finished(&self) -> Result<bool> {
        Ok(self.attempt.find_applied_index(self.digest).await?.is_some())
    }

    /// `ids` must be in the order of their hashes.
    async fn plan_batches(&self, ids: Vec<String>) -> Result<Vec<Vec<DocumentHash>>> {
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
                batch_bytes += record_bytes;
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
            let hashes = &self.progress.lock().await.list_remaining(hashes);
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
    async fn apply_and_divide<'a>(&mut self, hashes: &'a [DocumentHash]) -> Result<()> {
        let cache = RecordCache::default();
        let mut pending = vec![hashes];
        while !pending.is_empty() {
            let batches = pending.split_off(pending.len().saturating_sub(MAX_CONCURRENT_BATCHES));
            let apply_batch =
                |batch: &&'a [_]| self.apply_batch(batch, batch.len() == hashes.len(), &cache);
            let updates = Vec::from_iter(batches.iter().map(apply_batch));
            let mut outcome = Ok(());
            for (batch, result) in batches.iter().zip(join_all(updates).await) {
                match result {
                    Ok(Some(count)) => self.changed_count += count,
                    Ok(None) => pending.extend(batch.chunks(batch.len().div_ceil(DIVISION_FACTOR))),
                    Err(error @ Error::OutcomeUnknown { .. }) => outcome = Err(error),
                    Err(error) => outcome = outcome.and(Err(error)),
                }
            }
            outcome?;
        }
        Ok(())
    }

    /// Waits while the tail is full. Returns the number of changes, or `None` if readers refused them.
    /// A batch that `is_undivided` is the only one in progress.
    async fn apply_batch(
        &self,
        batch: &[DocumentHash],
        is_undivided: bool,
        cache: &RecordCache,
    ) -> Result<Option<u64>> {
        let deadline = Instant::now() + CONTENTION_TIMEOUT;
        let list_remaining = async || self.progress.lock().await.list_remaining(batch);
        loop {
            let hashes = list_remaining().await;
            let Some(step) = self.create_step(&hashes, is_undivided) else { return Ok(Some(0)) };
            let selection = self.selection.clone();
            let decide = move |records: &Records| {
                let operations = selection.list_operations(records)?;
                let count = operations.len() as u64;
                Ok((operations, count))
            };
            let update = self.create_request(&hashes, &step, cache);
            match self.client.modify_records(update, decide).await {
                Err(Error::Superseded) if list_remaining().await.len() < hashes.len() => {}
                Err(Error::Overloaded { .. }) if Instant::now() < deadline => {
                    sleep(5 * POLL_INTERVAL).await
                }
                result => return result,
            }
        }
    }

    /// Returns the step for the ascending `hashes`, unless they are empty. It fails with
    /// [`Error::Superseded`] if another attempt has dealt with one of them.
    fn create_step(&self, hashes: &[DocumentHash], is_undivided: bool) -> Option<Attempt> {
        let step = self.step.with_step_record(StepRecord {
            first_prefix: get_step_prefix(*hashes.first()?),
            last_prefix: get_step_prefix(*hashes.last()?),
            match_count: hashes.len() as u16,
            change_count: 0,
            follows_earlier_matches: is_undivided,
        });
        let (progress, hashes) = (self.progress.clone(), Arc::<[_]>::from(hashes));
        Some(step.with_precondition(move || {
            let (progress, hashes) = (progress.clone(), hashes.clone());
            async move {
                let mut progress = progress.lock().await;
                progress.read_new_steps().await?;
                let is_remaining = progress.list_remaining(&hashes).len() == hashes.len();
                if is_remaining { Ok(()) } else { Err(Error::Superseded) }
            }
        }))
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

impl Selection {
    fn removes_protected_label(&self) -> bool {
        let MatchChange::Relabel(change) = &self.change else { return false };
        change.removed.iter().any(|label| self.restriction.protects_label(label))
            || self.restriction.protects_compound_queries()
    }

    fn list_operations(&self, records: &Records) -> Result<Vec<LoggedOperation>> {
        let mut operations = Vec::new();
        for (&hash, record) in records {
            if !self.restriction.decide_access(record)? || !record.decide_match(&self.query)? {
                continue;
            }
            let new_version = match &self.change {
                MatchChange::Delete { .. } => {
                    record.matches_in_all_members(&self.query).then_some(None)
                }
                MatchChange::Relabel(change) => change.apply_to_record(record)?.map(Some),
            };
            operations.extend(new_version.map(|record| LoggedOperation::new(hash, record)));
        }
        Ok(operations)
    }
}
