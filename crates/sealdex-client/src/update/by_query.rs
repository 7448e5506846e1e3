//! Relabels or deletes the matches of a search, in batches of bounded size.

use std::sync::Arc;

use sealdex_protocol::codec;
use sealdex_protocol::limits::{
    CONTENTION_TIMEOUT, MAX_MATCH_BATCH_BYTES, MAX_MATCH_BATCH_DOCUMENTS,
};
use sealdex_scheme::keys::DocumentHash;
use sealdex_text::query::Query;
use serde::Serialize;
use tokio::time::{Instant, sleep};

use super::conditional::{Dependency, Records, UpdateRequest, check_operations};
use super::labels::LabelChange;
use crate::cluster::POLL_INTERVAL;
use crate::snapshot::LoggedOperation;
use crate::{Attempt, Client, Error, RequestDigest, Restriction, Result};

/// What happens to each match of a query.
#[derive(Clone, Debug, Serialize)]
pub enum MatchChange {
    /// Changes its labels.
    Relabel(LabelChange),
    /// Deletes it, provided that the number of matches is `expected_count`.
    Delete {
        /// Not a part of the digest, because a retry expects only the remaining matches.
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
    /// `check_access` runs before each batch.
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
        {
            return Err(Error::CountMismatch { expected, actual }.into());
        }
        self.check_holds(&batches).await?;
        for hashes in &batches {
            check_access()?;
            let Some(count) = self.apply_batch(hashes).await? else { return Ok(()) };
            self.changed_count += count;
        }
        self.client.record_completion(&self.attempt, self.digest).await?;
        Ok(())
    }

    /// Whether another attempt of the request has finished.
    async fn is_finished(&self) -> Result<bool> {
        Ok(self.attempt.find_applied_index(self.digest).await?.is_some())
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
            let selection = self.selection.clone();
            let holds = holds.clone();
            let check_only = move |records: &Records| {
                let operations = selection.list_operations(records)?;
                check_operations(&operations, records, &selection.restriction, Some(&holds))?;
                Ok(Vec::new())
            };
            self.modify_batch(hashes, check_only).await?;
        }
        Ok(())
    }

    /// Waits while the tail is full. Returns `None` if another attempt has finished.
    async fn apply_batch(&self, hashes: &[DocumentHash]) -> Result<Option<u64>> {
        let deadline = Instant::now() + CONTENTION_TIMEOUT;
        while !self.is_finished().await? {
            let selection = self.selection.clone();
            match self.modify_batch(hashes, move |records| selection.list_operations(records)).await
            {
                Err(Error::Overloaded { .. }) if Instant::now() < deadline => {
                    sleep(5 * POLL_INTERVAL).await
                }
                Err(_) if self.is_finished().await? => break,
                result => return result.map(Some),
            }
        }
        Ok(None)
    }

    async fn modify_batch(
        &self,
        hashes: &[DocumentHash],
        decide: impl Fn(&Records) -> Result<Vec<LoggedOperation>> + Send + Sync + 'static,
    ) -> Result<u64> {
        let update = UpdateRequest {
            hashes,
            attempt: &self.step,
            digest: self.digest,
            restriction: &self.selection.restriction,
            streamed: &[],
            dependency: Dependency::Records,
        };
        let decide_and_count = move |records: &Records| {
            let operations = decide(records)?;
            let count = operations.len() as u64;
            Ok((operations, count))
        };
        Ok(self.client.modify_records(update, decide_and_count).await?.unwrap_or(0))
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
