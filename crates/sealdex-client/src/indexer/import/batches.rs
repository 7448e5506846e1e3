//! An import that logs its documents as atomic batches, under the same fence as a bulk import.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use sealdex_scheme::keys::DocumentHash;

use super::fence::{ImportFence, hash_input_document};
use super::progress::{ImportProgress, LineState, PendingPart};
use crate::cluster::run_blocking;
use crate::update::PreparedBatch;
use crate::{Attempt, Client, ContentCheck, Document, Error, Operation, Restriction, Result};

/// An import that reads the versions that it replaces, which a [`Restriction`] needs.
pub struct BatchImporter {
    client: Client,
    fence: Arc<ImportFence>,
    restriction: Restriction,
    attempt: Attempt,
    /// The attempt of the last batch, if an earlier release has logged the first one.
    earlier_release_part: Option<Attempt>,
    progress: Box<ImportProgress>,
    document_count: u64,
    applied_count: u64,
}

impl Client {
    /// Starts an import in batches. It stores no line that an attempt with the same key has stored.
    pub async fn begin_batch_import(
        &self,
        attempt: Attempt,
        restriction: Restriction,
    ) -> Result<BatchImporter> {
        let fence = Arc::new(ImportFence::open(self, attempt.clone()).await?);
        Ok(BatchImporter {
            client: self.clone(),
            progress: fence.load_progress().await?,
            fence,
            restriction,
            attempt,
            earlier_release_part: None,
            document_count: 0,
            applied_count: 0,
        })
    }
}

impl BatchImporter {
    /// Makes a batch fail if a document without content would replace one that has some, unless
    /// `check` has skipped it.
    pub fn protect_content(&mut self, check: Arc<ContentCheck>) {
        self.restriction = self.restriction.clone().with_protected_content();
        self.fence.set_content_check(check, &self.progress);
    }

    /// Returns the number of documents in the batches that have applied.
    pub fn get_applied_count(&self) -> u64 {
        self.applied_count
    }

    /// Puts `documents` atomically, unless another attempt has done this import's work.
    pub async fn apply_batch(&mut self, documents: Vec<Document>) -> Result<()> {
        let (operations, done_flags) = self.add_input(documents).await?;
        self.apply_operations(operations, &done_flags).await
    }

    /// Like [`Self::apply_batch`] for the last `documents`. Returns the number of all documents.
    pub async fn finish(&mut self, documents: Vec<Document>) -> Result<u64> {
        let (operations, done_flags) = self.add_input(documents).await?;
        self.progress.check_end()?;
        if self.fence.is_atomic.load(Relaxed)
            && done_flags.contains(&true)
            && done_flags.contains(&false)
        {
            return Err(Error::IdempotencyKeyReused);
        }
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

    /// Also returns for each of `documents` whether another attempt has stored it.
    async fn add_input(&mut self, documents: Vec<Document>) -> Result<(Vec<Operation>, Vec<bool>)> {
        let (hashes, documents) = run_blocking(usize::MAX, move || {
            (Vec::from_iter(documents.iter().flat_map(hash_input_document)), documents)
        })
        .await?;
        self.fence.input.lock().add_hashes(&hashes);
        let keys = &self.client.0.cluster.keys;
        let mut done_flags = Vec::new();
        for (Document { id, body, .. }, input_hash) in documents.iter().zip(hashes.chunks(32)) {
            let state =
                self.progress.add_line(input_hash, || keys.hash_document_id(id.as_bytes()))?;
            if let LineState::PossiblySkipped(hash) = state
                && body.is_empty()
            {
                self.fence.check_possibly_skipped_line(id, hash).await?;
            }
            done_flags.push(state != LineState::New);
        }
        Ok((documents.into_iter().map(Operation::Put).collect(), done_flags))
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
        let operation_count = operations.len() as u64;
        self.document_count += operation_count;
        let lines = self.progress.end_lines();
        if self.fence.is_superseded().await? {
            return Ok(());
        }
        let part = self.fence.create_part(0..=u8::MAX, lines);
        match self.commit_operations(operations, done_flags, part.into()).await {
            Ok(()) => self.applied_count += operation_count,
            Err(Error::Superseded) if self.fence.is_superseded().await? => {}
            Err(error) => return Err(error),
        }
        Ok(())
    }

    /// Commits those `operations` that are not done, and whose documents are not to be omitted.
    async fn commit_operations(
        &self,
        operations: Vec<Operation>,
        done_flags: &[bool],
        part: Arc<PendingPart>,
    ) -> Result<()> {
        let remaining = operations.into_iter().zip(done_flags).filter(|&(_, &is_done)| !is_done);
        let operations = Vec::from_iter(remaining.map(|(operation, _)| operation));
        if operations.is_empty() {
            return Ok(());
        }
        let step = self.fence.begin_part(&part).without_repeat_detection();
        let mut all = PreparedBatch::encode(&self.client.0.cluster, operations, &step).await?;
        if let Some(check) = self.fence.content_check.get() {
            check.retain_valid(&mut all.operations, |put| {
                Some((put.get_hash(), put.record.as_ref()?))
            })?;
        }
        let all = Arc::new(all);
        loop {
            let omitted = list_omitted(&self.fence, &part, &all).await?;
            let mut batch = PreparedBatch::clone(&all);
            batch.operations.retain(|put| omitted.binary_search(&put.get_hash()).is_err());
            batch.import_holds = Some(self.fence.load_holds()?);
            let checked = (self.fence.clone(), part.clone(), all.clone(), omitted.clone());
            batch.attempt = step.with_precondition(move || {
                let (fence, part, all, omitted) = checked.clone();
                async move {
                    let is_current = !fence.is_superseded().await?
                        && list_omitted(&fence, &part, &all).await? == omitted;
                    if is_current { Ok(()) } else { Err(Error::Superseded) }
                }
            });
            let result = match batch.operations.is_empty() {
                true => batch.attempt.commit_step_record().await,
                false => self.client.commit_batch(batch, &self.restriction, None).await,
            };
            match result {
                Ok(()) | Err(Error::OutcomeUnknown { .. } | Error::Unavailable { .. }) => {
                    return result;
                }
                // A refusal may concern a change that followed another attempt's batch.
                Err(_) if self.fence.is_superseded().await? => return Err(Error::Superseded),
                Err(_) if list_omitted(&self.fence, &part, &all).await? != omitted => {}
                Err(error) => return Err(error),
            }
        }
    }
}

async fn list_omitted(
    fence: &ImportFence,
    part: &PendingPart,
    batch: &PreparedBatch,
) -> Result<Vec<DocumentHash>> {
    let puts = batch.operations.iter();
    let records =
        Vec::from_iter(puts.filter_map(|put| Some((put.get_hash(), put.record.as_ref()?))));
    fence.list_omitted(part, records.into_iter(), &*fence.load_holds()?).await
}
