//! Puts, deletes and batches.

mod by_query;
mod commit;
mod condition;
mod conditional;
mod content;
mod contention;
mod entries;
mod labels;
mod member_entries;
mod preconditions;
mod prepare;
mod request;
mod row_updates;
mod tail_reserve;
mod uploader;
mod versions;

pub use by_query::{MatchChange, QueryUpdate};
pub(crate) use commit::BUDGET_BYTES_PER_TAIL_BYTE;
pub use condition::{Condition, VersionSet};
pub(crate) use contention::ContendedDocuments;
pub use labels::LabelChange;
pub(crate) use labels::LabelTerms;
pub(crate) use member_entries::{ContainerLabels, MemberEntryWriter, has_member_entries};
pub(crate) use prepare::{PreparedBatch, hash_document};
pub(crate) use request::{Dependency, RecordCache, Records, RowWriter, UpdateRequest};
use sealdex_protocol::codec;
pub(crate) use tail_reserve::TailReserve;
pub(crate) use uploader::Uploader;

use crate::document::validate_id;
use crate::holds::HoldTable;
pub(crate) use crate::packs::Uploaded;
use crate::record::Record;
use crate::snapshot::LoggedOperation;
use crate::{Attempt, Client, Document, Error, Operation, Restriction, Result};

/// A document after a change of its labels.
#[derive(Debug)]
pub struct Relabeled {
    /// All of its labels.
    pub keywords: Vec<String>,
    /// See [`StoredDocument::get_version`](crate::StoredDocument::get_version).
    pub version: String,
}

impl Client {
    /// Adds `document` or replaces its whole earlier version, and returns once that is durable.
    pub async fn put_document(&self, document: Document) -> Result<()> {
        self.apply_batch(vec![Operation::Put(document)], None).await
    }

    /// Deletes the document `id` if it exists, and returns once that is durable.
    pub async fn delete_document(&self, id: &str) -> Result<()> {
        self.apply_batch(vec![Operation::Delete(id.to_owned())], None).await
    }

    /// Applies `operations` in order, all or nothing, and returns once they are durable. A retry
    /// with the same `idempotency_key`, through any client, applies them once.
    pub async fn apply_batch(
        &self,
        operations: Vec<Operation>,
        idempotency_key: Option<&str>,
    ) -> Result<()> {
        self.apply_restricted_batch(operations, idempotency_key, &Restriction::default()).await
    }

    /// Like [`Client::apply_batch`], but fails with [`Error::Forbidden`] if the old or the new
    /// version of a document is outside `restriction`.
    pub async fn apply_restricted_batch(
        &self,
        operations: Vec<Operation>,
        idempotency_key: Option<&str>,
        restriction: &Restriction,
    ) -> Result<()> {
        self.apply_attempt(operations, &self.begin_attempt(idempotency_key, None), restriction)
            .await
    }

    /// Like [`Client::apply_restricted_batch`], for a request that arrived before the call.
    pub async fn apply_attempt(
        &self,
        operations: Vec<Operation>,
        attempt: &Attempt,
        restriction: &Restriction,
    ) -> Result<()> {
        attempt.check_no_long_pause()?;
        if operations.is_empty() {
            // Fails if the idempotency key was used for other operations.
            return attempt.find_applied_index(attempt.hash_request(&[])).await.map(drop);
        }
        self.check_absent_members(&operations, attempt).await?;
        let batch = PreparedBatch::encode(&self.0.cluster, operations, attempt).await?;
        self.commit_batch(batch, restriction, None).await
    }

    /// Like [`Client::apply_attempt`], but fails with [`Error::PreconditionFailed`] unless
    /// `condition` holds when `operation` applies. Returns the version that a put wrote.
    pub async fn apply_conditionally(
        &self,
        operation: Operation,
        condition: Condition,
        attempt: &Attempt,
        restriction: &Restriction,
    ) -> Result<Option<String>> {
        self.check_absent_members(std::slice::from_ref(&operation), attempt).await?;
        let id = operation.get_id().to_owned();
        let batch = PreparedBatch::encode(&self.0.cluster, vec![operation], attempt).await?;
        let version = batch.operations[0].record.as_ref().map(Record::compute_version);
        let condition = (condition != Condition::default()).then_some((id, condition));
        self.commit_batch(batch, restriction, condition).await?;
        Ok(version)
    }

    /// Changes the labels of the document `id` atomically, if `condition` holds.
    /// May return `None` if an earlier attempt has applied.
    pub async fn change_labels(
        &self,
        id: &str,
        change: LabelChange,
        condition: Condition,
        attempt: &Attempt,
        restriction: &Restriction,
    ) -> Result<Option<Relabeled>> {
        validate_id(id)?;
        let hash = self.0.cluster.keys.hash_document_id(id.as_bytes());
        let digest = attempt.compute_digest(|hasher| {
            // No batch starts with an empty ID.
            hasher.update(&codec::encode(&("", "labels", id, &change)));
        });
        let id = id.to_owned();
        let check = create_check(self, vec![(id.clone(), condition)], restriction.clone());
        let relabel = move |records: &Records| {
            let old = records.get(&hash).ok_or_else(|| Error::NotFound { id: id.clone() })?;
            check(records)?;
            let new = change.apply_to_container(old)?;
            let current = new.as_ref().unwrap_or(old);
            let keywords = current.list_labels().into_iter().map(str::to_owned).collect();
            let output = Relabeled { keywords, version: current.compute_version() };
            Ok((Vec::from_iter(new.map(|new| LoggedOperation::new(hash, Some(new)))), output))
        };
        let update = UpdateRequest {
            hashes: &[hash],
            attempt,
            digest,
            restriction,
            streamed: &[],
            dependency: Dependency::Records,
            cache: &Default::default(),
        };
        self.modify_records(update, relabel).await
    }

    pub(crate) async fn commit_batch(
        &self,
        batch: PreparedBatch,
        restriction: &Restriction,
        condition: Option<(String, Condition)>,
    ) -> Result<()> {
        self.commit_batch_with_rows(batch, restriction, Vec::from_iter(condition), None).await
    }

    pub(crate) async fn commit_batch_with_rows(
        &self,
        batch: PreparedBatch,
        restriction: &Restriction,
        conditions: Vec<(String, Condition)>,
        row_writer: Option<&RowWriter>,
    ) -> Result<()> {
        self.prepare_related_puts(Vec::from_iter(
            batch.operations.iter().flat_map(|put| &put.record),
        ))
        .await?;
        let check =
            (!conditions.is_empty()).then(|| create_check(self, conditions, restriction.clone()));
        let dependency = if let Some(writer) = row_writer {
            Dependency::Rows(writer)
        } else if check.is_some() {
            Dependency::Records
        } else {
            Dependency::Request(&batch.operations)
        };
        let update = UpdateRequest {
            hashes: &Vec::from_iter(batch.operations.iter().map(LoggedOperation::get_hash)),
            attempt: &batch.attempt,
            digest: batch.digest,
            restriction,
            streamed: &batch.streamed,
            dependency,
            cache: &Default::default(),
        };
        let (operations, import_holds) = (batch.operations.clone(), batch.import_holds.clone());
        let decide = move |records: &Records| {
            check.iter().try_for_each(|check| check(records))?;
            let mut operations = operations.clone();
            if let Some(holds) = &import_holds {
                keep_held_analyses(&mut operations, records, holds);
            }
            Ok((operations, ()))
        };
        self.modify_records(update, decide).await.map(drop)
    }
}

/// Lets the export of an earlier release replace its own held documents.
fn keep_held_analyses(operations: &mut [LoggedOperation], records: &Records, holds: &HoldTable) {
    for operation in operations {
        if let Some((old, new)) = records.get(&operation.get_hash()).zip(operation.record.as_ref())
            && let Some(merged) = holds.merge_held_analysis(old, new)
        {
            operation.record = Some(merged);
        }
    }
}

/// The restriction comes first, so that a condition cannot test a guess about a hidden document.
fn create_check(
    client: &Client,
    conditions: Vec<(String, Condition)>,
    restriction: Restriction,
) -> impl Fn(&Records) -> Result<()> + use<> {
    let keys = client.0.cluster.keys.clone();
    move |records| {
        restriction.check_records(records.values())?;
        conditions.iter().try_for_each(|(id, condition)| {
            condition.check_record(id, records.get(&keys.hash_document_id(id.as_bytes())))
        })
    }
}
