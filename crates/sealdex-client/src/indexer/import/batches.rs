//! An import that logs its documents as atomic batches, under the same fence as a bulk import.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use sealdex_scheme::keys::DocumentHash;

use super::fence::{ImportFence, hash_input_document};
use super::progress::ImportProgress;
use crate::cluster::run_blocking;
use crate::update::PreparedBatch;
use crate::{Attempt, Client, ContentCheck, Document, Error, Operation, Restriction, Result};

/// An import that reads the versions that it replaces, which a [`Restriction`] needs.
pub struct BatchImporter {
    client: Client,
    fence: Arc<ImportFence>,
    restriction: Restriction,
    attempt: Attempt,
    /// The attempt of the next batch. It begins early, so that a slow input cannot make it expire.
    part: Attempt,
    /// Replaces `part` if an earlier release has logged the first batch, under the request's own key.
    earlier_release_part: Option<Attempt>,
    /// What attempts in bulk have published. It is loaded at its first use.
    progress: Option<Box<ImportProgress>>,
    document_count: u64,
    applied_count: u64,
}

impl Client {
    /// Starts an import in batches. A retry with the same key must divide its input in the same way.
    pub async fn begin_batch_import(
        &self,
        attempt: Attempt,
        restriction: Restriction,
    ) -> Result<BatchImporter> {
        let fence = Arc::new(ImportFence::open(self, attempt.clone()).await?);
        let part = fence.first_batch.clone();
        Ok(BatchImporter {
            client: self.clone(),
            fence,
            restriction,
            attempt,
            part,
            earlier_release_part: None,
            progress: None,
            document_count: 0,
            applied_count: 0,
        })
    }
}

impl Attempt {
    /// Whether an import with this key has applied a batch. Only an import in batches can skip that.
    pub async fn has_applied_batch(&self) -> Result<bool> {
        self.begin_next_part().is_applied().await
    }
}

impl BatchImporter {
    /// Makes a batch fail if a document without content would replace one that has some, unless
    /// `check` has skipped it.
    pub fn protect_content(&mut self, check: Arc<ContentCheck>) {
        self.restriction = self.restriction.clone().with_protected_content();
        _ = self.fence.content_check.set(check);
    }

    /// Returns the number of documents in the batches that have applied.
    pub fn get_applied_count(&self) -> u64 {
        self.applied_count
    }

    /// Puts `documents` atomically, unless another attempt has done this import's work.
    pub async fn apply_batch(&mut self, documents: Vec<Document>) -> Result<()> {
        let lacks_content = documents.iter().any(|document| document.body.is_empty());
        let (operations, done_flags) = self.add_input(documents).await?;
        self.apply_operations(operations, &done_flags).await?;
        match &self.progress {
            Some(progress) if lacks_content && self.applied_count == self.document_count => {
                self.fence.record_complete_batches(progress.get_prefix()).await
            }
            _ => Ok(()),
        }
    }

    /// Like [`Self::apply_batch`] for the last `documents`. Returns the number of all documents.
    pub async fn finish(&mut self, documents: Vec<Document>) -> Result<u64> {
        let (operations, done_flags) = self.add_input(documents).await?;
        self.progress.iter().try_for_each(|progress| progress.check_end())?;
        let fingerprint =
            *self.fence.fingerprint.get_or_init(|| self.fence.input.lock().end_input());
        self.apply_operations(operations, &done_flags).await?;
        if self.earlier_release_part.is_none() {
            self.fence.record_completion(fingerprint).await?;
        }
        Ok(self.document_count)
    }

    /// Like [`Self::finish`] for the whole input, which then applies even if its caller has disconnected.
    pub async fn finish_atomically(&mut self, documents: Vec<Document>) -> Result<u64> {
        assert_eq!(self.document_count, 0, "an atomic import has one batch");
        self.fence.is_atomic.store(true, Relaxed);
        self.finish(documents).await
    }

    /// Also returns for each of `documents` whether an attempt in bulk has published it.
    async fn add_input(&mut self, documents: Vec<Document>) -> Result<(Vec<Operation>, Vec<bool>)> {
        let (hashes, operations) = run_blocking(usize::MAX, move || {
            let hashes = Vec::from_iter(documents.iter().flat_map(hash_input_document));
            (hashes, Vec::from_iter(documents.into_iter().map(Operation::Put)))
        })
        .await?;
        self.fence.input.lock().add_hashes(&hashes);
        let progress = self.fence.load_progress(&mut self.progress).await?;
        let keys = &self.client.0.cluster.keys;
        let lines = operations.iter().zip(hashes.chunks(32));
        let done_flags = lines.map(|(operation, input_hash)| {
            progress.add_line(input_hash, || keys.hash_document_id(operation.get_id().as_bytes()))
        });
        let done_flags = done_flags.collect::<Result<_>>()?;
        Ok((operations, done_flags))
    }

    /// Applies or skips `operations` as the release that began this import would. Returns `false`
    /// unless that was an earlier one.
    async fn resume_earlier_release(&mut self, operations: &[Operation]) -> Result<bool> {
        let part = match &self.earlier_release_part {
            Some(previous) => previous.begin_next_part(),
            None if self.document_count == 0 && self.attempt.is_applied().await? => {
                self.attempt.clone()
            }
            None => return Ok(false),
        };
        match self.client.apply_attempt(operations.to_vec(), &part, &self.restriction).await {
            Err(Error::IdempotencyKeyReused) if self.document_count == 0 => return Ok(false),
            result => result?,
        }
        self.earlier_release_part = Some(part);
        self.document_count += operations.len() as u64;
        self.applied_count = self.document_count;
        Ok(true)
    }

    async fn apply_operations(
        &mut self,
        operations: Vec<Operation>,
        done_flags: &[bool],
    ) -> Result<()> {
        if operations.is_empty() || self.resume_earlier_release(&operations).await? {
            return Ok(());
        }
        if self.document_count == 0 {
            self.fence.register_import().await?;
        }
        self.document_count += operations.len() as u64;
        if !self.fence.is_superseded().await? {
            self.apply_part(operations, done_flags).await?;
        }
        self.part = self.part.begin_next_part();
        Ok(())
    }

    async fn apply_part(&mut self, operations: Vec<Operation>, done_flags: &[bool]) -> Result<()> {
        let operation_count = operations.len() as u64;
        match self.commit_operations(operations, done_flags).await {
            Ok(()) => {
                self.applied_count += operation_count;
                if let Some(request) = self.part.find_applied_request().await? {
                    self.fence.record_applied_batch(request.index);
                }
            }
            Err(Error::Superseded) if self.fence.is_superseded().await? => {}
            Err(error) => return Err(error),
        }
        Ok(())
    }

    /// Commits those `operations` whose documents were not deleted since the import began, and that
    /// are not done. The digest covers all, so that it is equal in every attempt.
    async fn commit_operations(
        &self,
        operations: Vec<Operation>,
        done_flags: &[bool],
    ) -> Result<()> {
        let mut all = PreparedBatch::encode(&self.client.0.cluster, operations, &self.part).await?;
        let mut done_flags = done_flags.iter();
        all.operations.retain(|_| done_flags.next() != Some(&true));
        let read_index = self.progress.as_ref().map_or(0, |progress| progress.get_read_index());
        if let Some(check) = self.fence.content_check.get() {
            check.retain_valid(&mut all.operations, |put| {
                Some((put.get_hash(), put.record.as_ref()?))
            })?;
        }
        let all = Arc::new(all);
        loop {
            let omitted = list_deleted(&self.fence, &all).await?;
            let mut batch = PreparedBatch::clone(&all);
            batch.operations.retain(|put| omitted.binary_search(&put.get_hash()).is_err());
            batch.import_holds = Some(self.fence.load_holds()?);
            let checked = (self.fence.clone(), all.clone(), omitted.clone());
            batch.attempt = self.part.with_precondition(move || {
                let (fence, all, omitted) = checked.clone();
                async move {
                    let is_current = !fence.is_superseded().await?
                        && fence.list_parts_after(read_index).await?.is_empty()
                        && list_deleted(&fence, &all).await? == omitted;
                    if is_current { Ok(()) } else { Err(Error::Superseded) }
                }
            });
            match self.client.commit_batch(batch, &self.restriction, None).await {
                Err(Error::Superseded) if list_deleted(&self.fence, &all).await? != omitted => {}
                result => return result,
            }
        }
    }
}

async fn list_deleted(fence: &ImportFence, batch: &PreparedBatch) -> Result<Vec<DocumentHash>> {
    let puts = batch.operations.iter();
    let records =
        Vec::from_iter(puts.filter_map(|put| Some((put.get_hash(), put.record.as_ref()?))));
    fence.list_deleted(records.into_iter(), &*fence.load_holds()?).await
}
