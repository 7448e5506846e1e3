//! Relabels or deletes the matches of a search, in batches of bounded size.

use std::ops::RangeInclusive;
use std::sync::Arc;

use futures::future::join_all;
use sealdex_protocol::codec;
use sealdex_protocol::limits::{
    CONTENTION_TIMEOUT, MAX_MATCH_BATCH_BYTES, MAX_MATCH_BATCH_DOCUMENTS,
};
use sealdex_scheme::keys::DocumentHash;
use sealdex_text::query::Query;
use serde::Serialize;
use tokio::time::{Instant, sleep};

use super::conditional::check_operations;
use super::labels::LabelChange;
use super::request::{Dependency, RecordCache, Records, UpdateRequest};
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
        QueryUpdate {
            client: self.clone(),
            step: attempt.begin_step(digest),
            attempt,
            digest,
            selection,
            changed_count: 0,
        }
    }
}

impl QueryUpdate {
    /// Returns the number of documents that this attempt has changed.
    pub fn get_changed_count(&self) -> u64 {
        self.changed_count
    }

    /// Changes those of the search results `ids` that still match when their batch applies.
    /// The search must follow [`Attempt::synchronize`]. `check_access` runs before each batch.
    pub async fn apply_to_matches<E: From<Error>>(
        &mut self,
        ids: Vec<String>,
        check_access: impl Fn() -> Result<(), E>,
    ) -> Result<(), E> {
        if self.is_finished().await? {
            return Ok(());
        }
        let actual = ids.len() as u64;
        let batches = self.plan_batches(ids).await?;
        if let MatchChange::Delete { expected_count: expected } = self.selection.change
            && actual != expected
            && !self.count_earlier_changes().await?.contains(&expected.wrapping_sub(actual))
        {
            return Err(Error::CountMismatch { expected, actual }.into());
        }
        self.check_holds(&batches).await?;
        for hashes in &batches {
            check_access()?;
            match self.apply_and_divide(hashes).await {
                Err(_) if self.is_finished().await? => return Ok(()),
                result => result?,
            }
        }
        self.client.record_completion(&self.attempt, self.digest).await?;
        Ok(())
    }

    /// Whether another attempt of the request has finished.
    async fn is_finished(&self) -> Result<bool> {
        Ok(self.attempt.find_applied_index(self.digest).await?.is_some())
    }

    /// Returns bounds on how many documents other attempts had changed when this one searched.
    async fn count_earlier_changes(&self) -> Result<RangeInclusive<u64>> {
        let mut min_count = 0;
        let mut max_count = 0;
        for step in self.attempt.list_steps(self.digest).await? {
            if !self.client.is_update_refused(step.index).await? {
                max_count += u64::from(step.change_count);
                if !step.is_concurrent {
                    min_count = max_count;
                }
            }
        }
        Ok(min_count..=max_count)
    }

    async fn plan_batches(&self, ids: Vec<String>) -> Result<Vec<Vec<DocumentHash>>> {
        let mut batches = Vec::new();
        for ids in ids.chunks(MAX_MATCH_BATCH_DOCUMENTS) {
            let mut batch = Vec::new();
            let mut batch_bytes = 0;
            for (hash, record_bytes) in self.client.measure_records(ids).await? {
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
            let deletes = Vec::from_iter(hashes.iter().map(create_operation));
            let cache = RecordCache::default();
            let mut update = self.create_request(hashes, &cache);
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
        while !pending.is_empty() {
            let batches = pending.split_off(pending.len().saturating_sub(MAX_CONCURRENT_BATCHES));
            let updates =
                Vec::from_iter(batches.iter().map(|batch| self.apply_batch(batch, &cache)));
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
    async fn apply_batch(
        &self,
        hashes: &[DocumentHash],
        cache: &RecordCache,
    ) -> Result<Option<u64>> {
        let deadline = Instant::now() + CONTENTION_TIMEOUT;
        loop {
            let selection = self.selection.clone();
            let decide = move |records: &Records| {
                let operations = selection.list_operations(records)?;
                let count = operations.len() as u64;
                Ok((operations, count))
            };
            match self.client.modify_records(self.create_request(hashes, cache), decide).await {
                Err(Error::Overloaded { .. }) if Instant::now() < deadline => {
                    sleep(5 * POLL_INTERVAL).await
                }
                result => return result,
            }
        }
    }

    fn create_request<'a>(
        &'a self,
        hashes: &'a [DocumentHash],
        cache: &'a RecordCache,
    ) -> UpdateRequest<'a> {
        UpdateRequest {
            hashes,
            attempt: &self.step,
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
    }

    fn list_operations(&self, records: &Records) -> Result<Vec<LoggedOperation>> {
        let mut operations = Vec::new();
        for (&hash, record) in records {
            if !self.restriction.allows_record(record) || !record.matches(&self.query) {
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
