//! An import that logs its documents as atomic batches, under the same fence as a bulk import.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use super::fence::{ImportFence, InputHasher, hash_input_document};
use crate::cluster::run_blocking;
use crate::{Attempt, Client, Document, Error, Operation, Restriction, Result};

/// An import that reads the versions that it replaces, which a [`Restriction`] needs.
pub struct BatchImporter {
    client: Client,
    fence: Arc<ImportFence>,
    restriction: Restriction,
    attempt: Attempt,
    /// The attempt of the last batch.
    part: Attempt,
    hasher: InputHasher,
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
        let fence = Arc::new(ImportFence::open(&self.0.cluster, attempt.clone()).await?);
        let checked_fence = fence.clone();
        let part = attempt.without_repeat_detection().with_precondition(move || {
            let fence = checked_fence.clone();
            async move { if fence.is_superseded().await? { Err(Error::Superseded) } else { Ok(()) } }
        });
        Ok(BatchImporter {
            client: self.clone(),
            fence,
            restriction,
            attempt,
            part,
            hasher: InputHasher::default(),
            document_count: 0,
            applied_count: 0,
        })
    }
}

impl BatchImporter {
    /// Returns the number of documents in the batches that have applied.
    pub fn get_applied_count(&self) -> u64 {
        self.applied_count
    }

    /// Puts `documents` atomically, unless another attempt has done this import's work.
    pub async fn apply_batch(&mut self, documents: Vec<Document>) -> Result<()> {
        let operations = self.add_input(documents).await?;
        self.apply_operations(operations).await
    }

    /// Like [`Self::apply_batch`] for the last `documents`. Returns the number of all documents.
    pub async fn finish(&mut self, documents: Vec<Document>) -> Result<u64> {
        let operations = self.add_input(documents).await?;
        let fingerprint = *self.fence.fingerprint.get_or_init(|| self.hasher.compute_fingerprint());
        self.apply_operations(operations).await?;
        self.fence.record_completion(fingerprint).await?;
        Ok(self.document_count)
    }

    /// Like [`Self::finish`] for the whole input, which then applies even if its caller has disconnected.
    pub async fn finish_atomically(&mut self, documents: Vec<Document>) -> Result<u64> {
        assert_eq!(self.document_count, 0, "an atomic import has one batch");
        self.fence.is_atomic.store(true, Relaxed);
        // Earlier releases logged an atomic import under its key as a plain batch.
        if self.attempt.is_applied().await? {
            let operations = documents.iter().cloned().map(Operation::Put).collect();
            match self.client.apply_attempt(operations, &self.attempt, &self.restriction).await {
                Err(Error::IdempotencyKeyReused) => {}
                result => return result.map(|()| documents.len() as u64),
            }
        }
        self.finish(documents).await
    }

    async fn add_input(&mut self, documents: Vec<Document>) -> Result<Vec<Operation>> {
        let (hashes, operations) = run_blocking(usize::MAX, move || {
            let hashes = Vec::from_iter(documents.iter().flat_map(hash_input_document));
            (hashes, Vec::from_iter(documents.into_iter().map(Operation::Put)))
        })
        .await?;
        self.hasher.add_hashes(&self.fence, &hashes);
        Ok(operations)
    }

    async fn apply_operations(&mut self, operations: Vec<Operation>) -> Result<()> {
        if operations.is_empty() {
            return Ok(());
        }
        if self.document_count == 0 {
            self.fence.register_import().await?;
        }
        let operation_count = operations.len() as u64;
        self.document_count += operation_count;
        self.part = self.part.begin_next_part();
        if self.fence.is_superseded().await? {
            return Ok(());
        }
        match self.client.apply_attempt(operations, &self.part, &self.restriction).await {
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
}
