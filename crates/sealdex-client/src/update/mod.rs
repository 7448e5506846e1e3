//! Puts, deletes and batches.

mod prepare;
mod uploader;

use std::time::Duration;

use bytes::Bytes;
use prepare::PreparedBatch;
pub(crate) use prepare::hash_document;
use sealdex_protocol::codec;
use sealdex_protocol::command::{Command, Update};
use sealdex_protocol::limits::MAX_BATCH_RECORD_BYTES;
use sealdex_scheme::envelope::pad_length;
use sealdex_scheme::keys::{DocumentHash, Purpose};
pub(crate) use uploader::{Uploaded, Uploader};

use crate::cluster::{Payload, retry_operation};
use crate::error::check_limit;
use crate::record::ContentLocation;
use crate::snapshot::{LoggedOperation, LoggedUpdate, Resolution};
use crate::{Attempt, Client, Document, Error, Operation, Restriction, Result};

/// An update goes into an object if the leader would send more than this to all servers together.
const MAX_REPLICATED_BYTES: usize = 160 << 10;
/// After this long the writer leaves the lookup of earlier versions to the readers.
const LOOKUP_TIMEOUT: Duration = Duration::from_millis(250);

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
            return Ok(());
        }
        let batch = PreparedBatch::encode(&self.0.cluster, operations, attempt).await?;
        restriction
            .check_records(batch.operations.iter().flat_map(|operation| &operation.record))?;
        retry_operation(|| self.commit_batch(&batch, restriction)).await
    }

    async fn commit_batch(&self, batch: &PreparedBatch, restriction: &Restriction) -> Result<()> {
        let cluster = &self.0.cluster;
        let hashes: Vec<_> = batch.operations.iter().map(LoggedOperation::get_hash).collect();
        let (mut read_index, mut known_resolution) = (None, None);
        if !restriction.is_empty() {
            let current = self.0.snapshots.retry_read(|| self.read_records(&hashes)).await?;
            restriction.check_records(&current.records)?;
            (read_index, known_resolution) = (Some(current.index), Some(current.resolution));
        }
        let mut operations = batch.operations.clone();
        let max_inline_bytes = MAX_REPLICATED_BYTES / cluster.count_scaling_servers() as usize;
        let resolve_documents = async {
            match known_resolution {
                Some(resolution) => resolution,
                None => self.resolve_documents(hashes).await,
            }
        };
        let (contents, resolution) = tokio::join!(
            self.upload_contents(&mut operations, max_inline_bytes),
            resolve_documents
        );
        let mut uploaded: Vec<Uploaded> = batch.streamed.iter().cloned().chain(contents?).collect();
        for operation in &mut operations {
            if let Some(&(run, ordinal)) = resolution.ordinals.get(&operation.get_hash()) {
                operation.set_superseded(run, ordinal);
            }
        }

        let resolved_version = resolution.version;
        let guard = read_index.map(|index| (index, restriction.clone()));
        let logged_update = LoggedUpdate { operations, resolved_version, guard };
        let bytes = Bytes::from(codec::encode(&logged_update));
        check_limit("the IDs and keywords of the batch", bytes.len(), MAX_BATCH_RECORD_BYTES)?;
        let record_bytes = pad_length(bytes.len()) as u64;
        let payload = if bytes.len() <= max_inline_bytes {
            Payload::Inline(bytes)
        } else {
            let stored = self.0.uploader.upload_parts(vec![bytes]).await?;
            uploaded.push(stored.clone());
            Payload::Stored(stored.extents)
        };
        let uploads: Vec<_> = uploaded.iter().flat_map(|stored| stored.uploads.clone()).collect();
        let objects = uploads.iter().map(|upload| upload.object);
        let records = cluster.encrypt_envelope(Purpose::Update, &[], &payload, objects);
        if let Payload::Stored(_) = payload {
            self.0.snapshots.own_updates.add_update(&records, logged_update);
        }
        // For an inline payload, a second rounding of its length would reveal more than the first.
        let record_bytes = record_bytes.max(records.ciphertext.len() as u64);
        let update = Update { records, record_bytes, uploads, read_index };
        let index =
            batch.attempt.commit_command(Command::Update(update), batch.fingerprint).await??;
        if read_index.is_some() {
            self.check_refusal(index).await?;
        }
        Ok(())
    }

    /// Looks up `hashes` in the runs. After a failure, version 0 leaves that to the readers.
    async fn resolve_documents(&self, hashes: Vec<DocumentHash>) -> Resolution {
        let catalog = self.0.snapshots.get_cached_catalog();
        let lookup = catalog.find_live_documents(&self.0.cluster, hashes);
        match tokio::time::timeout(LOOKUP_TIMEOUT, lookup).await {
            Ok(Ok(live)) => Resolution::new(&catalog, &live),
            _ => Resolution::default(),
        }
    }

    /// Fails if a concurrent put made the restricted update at `index` take no effect.
    async fn check_refusal(&self, index: u64) -> Result<()> {
        let cluster = &self.0.cluster;
        let is_refused = retry_operation(|| async {
            cluster.run_barrier().await?;
            self.0.snapshots.lock_snapshot().await?.is_update_refused(cluster, index)
        });
        match is_refused.await {
            Ok(false) => Ok(()),
            Ok(true) => Err(Error::Forbidden { id: None }),
            Err(error) => Err(Error::OutcomeUnknown(error.to_string())),
        }
    }

    /// Moves the contents into objects, unless the whole update fits in the log.
    async fn upload_contents(
        &self,
        operations: &mut [LoggedOperation],
        max_inline_bytes: usize,
    ) -> Result<Option<Uploaded>> {
        let records: Vec<_> =
            operations.iter_mut().flat_map(|operation| &mut operation.record).collect();
        if records.iter().map(|record| record.0.len()).sum::<usize>() <= max_inline_bytes {
            return Ok(None);
        }
        let (contents, records): (Vec<_>, Vec<_>) = records
            .into_iter()
            .filter_map(|record| Some((record.get_oversized_content()?, record)))
            .unzip();
        if contents.is_empty() {
            return Ok(None);
        }
        let uploaded = self.0.uploader.upload_parts(contents.clone()).await?;
        let mut offset = 0;
        for (record, content) in records.into_iter().zip(contents) {
            let extents = uploaded.extents.slice(offset, content.len() as u64);
            record.set_content(&ContentLocation::from_extents(extents));
            offset += content.len() as u64;
        }
        Ok(Some(uploaded))
    }
}
