//! An import that logs its documents as atomic batches, with the same job as a bulk import.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use sealdex_scheme::keys::DocumentHash;

use super::job::{ImportJob, PartPlan, hash_input_document};
use super::lines::{LineState, PendingPart};
use crate::cluster::run_blocking;
use crate::containers::ImportedContainers;
use crate::record::Record;
use crate::update::PreparedBatch;
use crate::{
    Attempt, Client, ContentCheck, Document, Error, JobKind, Operation, Restriction, Result,
};

/// An import that reads the versions that it replaces, which a [`Restriction`] needs.
pub struct BatchImporter {
    client: Client,
    import: Arc<ImportJob>,
    restriction: Restriction,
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
        self.begin_batch_importer(attempt, JobKind::Import, restriction).await
    }

    /// Like [`Self::begin_batch_import`], for a job of `kind`.
    pub async fn begin_batch_importer(
        &self,
        attempt: Attempt,
        kind: JobKind,
        restriction: Restriction,
    ) -> Result<BatchImporter> {
        Ok(BatchImporter {
            client: self.clone(),
            import: ImportJob::begin(self, &attempt, kind).await?,
            restriction,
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
        self.import.set_content_check(check);
    }

    /// Returns the number of documents in the batches that have applied.
    pub fn get_applied_count(&self) -> u64 {
        self.applied_count
    }

    /// Returns the containers in the input so far, which the caller finishes after this import.
    pub fn get_containers(&self) -> ImportedContainers {
        self.import.containers.lock().clone()
    }

    /// Puts `documents` atomically, unless another attempt has done this import's work.
    pub async fn apply_batch(&mut self, documents: Vec<Document>) -> Result<()> {
        let (operations, done_flags) = self.add_input(documents).await?;
        self.apply_operations(operations, &done_flags).await
    }

    /// Like [`Self::apply_batch`] for the last `documents`. Returns the number of all documents.
    pub async fn finish(&mut self, documents: Vec<Document>) -> Result<u64> {
        let (operations, done_flags) = self.add_input(documents).await?;
        self.import.position.lock().check_end()?;
        if self.import.fence.is_atomic.load(Relaxed)
            && done_flags.contains(&true)
            && done_flags.contains(&false)
        {
            return Err(Error::IdempotencyKeyReused);
        }
        let fingerprint = *self
            .import
            .fence
            .fingerprint
            .get_or_init(|| self.import.fence.input.lock().end_input());
        self.apply_operations(operations, &done_flags).await?;
        self.import.fence.record_completion(fingerprint, self.document_count).await?;
        Ok(self.document_count)
    }

    /// Like [`Self::finish`] for the whole input, which then applies even if its caller has disconnected.
    pub async fn finish_atomically(&mut self, documents: Vec<Document>) -> Result<u64> {
        assert_eq!(self.document_count, 0, "an atomic import has one batch");
        self.import.fence.is_atomic.store(true, Relaxed);
        self.finish(documents).await
    }

    /// Also returns for each of `documents` whether another attempt has stored it.
    async fn add_input(&mut self, documents: Vec<Document>) -> Result<(Vec<Operation>, Vec<bool>)> {
        let (hashes, documents) = run_blocking(usize::MAX, move || {
            (Vec::from_iter(documents.iter().flat_map(hash_input_document)), documents)
        })
        .await?;
        self.import.fence.input.lock().add_hashes(&hashes);
        let mut done_flags = Vec::new();
        for (document, input_hash) in documents.iter().zip(hashes.chunks(32)) {
            let state = self.import.add_line(input_hash, document.id.as_bytes())?;
            if state != LineState::New {
                self.import
                    .skip_done_line(state, &document.id, || Record::encode(document))
                    .await?;
            }
            done_flags.push(state != LineState::New);
        }
        Ok((documents.into_iter().map(Operation::Put).collect(), done_flags))
    }

    async fn apply_operations(
        &mut self,
        operations: Vec<Operation>,
        done_flags: &[bool],
    ) -> Result<()> {
        if operations.is_empty() {
            return Ok(());
        }
        if self.document_count == 0 {
            self.import.fence.register_import().await?;
        }
        let operation_count = operations.len() as u64;
        self.document_count += operation_count;
        let lines = self.import.position.lock().end_lines();
        if self.import.fence.is_superseded().await? {
            return Ok(());
        }
        let part = PendingPart {
            buckets: 0..=u8::MAX,
            lines,
            line_versions: Default::default(),
            skipped: Vec::new(),
        };
        match self.commit_operations(operations, done_flags, part.into()).await {
            Ok(()) => self.applied_count += operation_count,
            Err(Error::Superseded) if self.import.fence.is_superseded().await? => {}
            Err(error) => return Err(error),
        }
        Ok(())
    }

    async fn remove_deleted_contents(&self, batch: &mut PreparedBatch) -> Result<bool> {
        let puts = batch.operations.iter_mut();
        let puts = puts.filter_map(|put| Some((put.get_hash(), put.record.as_mut()?)));
        self.import.remove_deleted_contents(puts.collect()).await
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
        let step = self.import.fence.get_step().without_repeat_detection();
        let mut all = PreparedBatch::encode(&self.client.0.cluster, operations, &step).await?;
        if let Some(check) = self.import.content_check.get() {
            check.retain_valid(&mut all.operations, |put| {
                Some((put.get_hash(), put.record.as_ref()?))
            })?;
        }
        let puts = all.operations.iter_mut().flat_map(|put| &mut put.record);
        self.client.redate_imported_records(puts)?;
        let is_imported = !self.import.is_plain_batch();
        all.operations.iter_mut().for_each(|put| put.is_imported = is_imported);
        self.remove_deleted_contents(&mut all).await?;
        let mut all = Arc::new(all);
        iter_puts(&all).for_each(|(_, line)| self.import.containers.lock().add_line(line));
        self.client.check_imported_members(iter_puts(&all).as_slice()).await?;
        let mut plan = plan_batch(&self.import, &part, &all).await?;
        loop {
            let ids = self.client.list_omitted_containers(iter_puts(&all), &plan.omitted).await?;
            self.client.delete_orphaned_members(ids).await?;
            let mut batch = PreparedBatch::clone(&all);
            batch.operations.retain(|put| plan.omitted.binary_search(&put.get_hash()).is_err());
            batch.import_holds = Some(self.import.load_holds()?);
            let checked = (self.import.clone(), part.clone(), all.clone(), plan.omitted.clone());
            batch.attempt = step.with_job_step(move || {
                let (import, part, all, omitted) = checked.clone();
                async move {
                    let current = plan_batch(&import, &part, &all).await?;
                    let is_valid =
                        !import.fence.is_superseded().await? && current.omitted == omitted;
                    if is_valid { Ok(current.step) } else { Err(Error::Superseded) }
                }
            });
            let result = match batch.operations.is_empty() {
                true => batch.attempt.commit_noop().await,
                false => self.client.commit_batch(batch, &self.restriction, None).await,
            };
            let error = match result {
                Ok(()) | Err(Error::OutcomeUnknown { .. } | Error::Unavailable { .. }) => {
                    return result;
                }
                // A refusal may concern a change that followed another attempt's batch.
                Err(_) if self.import.fence.is_superseded().await? => {
                    return Err(Error::Superseded);
                }
                Err(error) => error,
            };
            let has_lost_step =
                matches!(error, Error::Superseded) && self.import.is_outdated(&plan);
            let has_lost_content = self.remove_deleted_contents(Arc::make_mut(&mut all)).await?;
            let previous =
                std::mem::replace(&mut plan, plan_batch(&self.import, &part, &all).await?);
            if !has_lost_step && !has_lost_content && plan.omitted == previous.omitted {
                return Err(error);
            }
        }
    }
}

async fn plan_batch(
    import: &ImportJob,
    part: &PendingPart,
    batch: &PreparedBatch,
) -> Result<PartPlan> {
    import.plan_part(part, iter_puts(batch), &*import.load_holds()?).await
}

fn iter_puts(batch: &PreparedBatch) -> std::vec::IntoIter<(DocumentHash, &Record)> {
    let puts = batch.operations.iter();
    Vec::from_iter(puts.filter_map(|put| Some((put.get_hash(), put.record.as_ref()?)))).into_iter()
}
