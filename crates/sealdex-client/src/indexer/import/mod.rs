//! Bulk import, which builds runs directly instead of writing to the log.

mod batches;
mod chunk;
mod input_summary;
pub(super) mod job;
pub(super) mod label_keeper;
pub(super) mod lines;
mod plan;
mod recent;
mod repeats;
mod spool;

use std::path::PathBuf;
use std::sync::Arc;

use sealdex_transport::runtimes::get_bulk_runtime;
use tokio_util::task::AbortOnDropHandle;

pub use self::batches::BatchImporter;
use self::chunk::Chunk;
use self::input_summary::Fingerprint;
use self::job::{ImportJob, hash_input_document};
pub use self::label_keeper::KeptLabels;
use self::lines::LineState;
use self::spool::Spool;
pub(crate) use self::spool::get_bucket;
use super::{Indexer, check_build_memory};
use crate::cluster::run_blocking;
use crate::record::Record;
use crate::update::Uploaded;
use crate::{Attempt, Client, Document, Error, HoldExemption, JobKind, Result, SingleSteps};

/// Records go to the disk whenever they reach this size in memory.
const SPILL_BYTES: u64 = 32 << 20;
const MAX_STREAMED_CONTENTS: usize = 64;
/// The memory that a record needs besides its bytes.
const RECORD_OVERHEAD_BYTES: usize = 128;

/// Documents that are validated and tokenized. Several threads can each fill one in parallel.
#[derive(Default)]
pub struct EncodedDocuments {
    records: Vec<Record>,
    /// One hash for each document.
    hashes: Vec<u8>,
    streamed: Vec<Uploaded>,
    byte_count: usize,
    /// A cluster has stored the documents, so no limit of input applies.
    pub(crate) is_restored: bool,
}

impl EncodedDocuments {
    /// Validates, tokenizes and appends `document`.
    pub fn push(&mut self, document: Document) -> Result<()> {
        self.push_record(Record::encode(&document)?, document);
        Ok(())
    }

    pub(crate) fn push_record(&mut self, record: Record, document: Document) {
        self.hashes.extend(hash_input_document(&document));
        self.byte_count += record.0.len() + RECORD_OVERHEAD_BYTES;
        self.records.push(record);
        self.streamed.extend(document.body.into_uploaded());
    }
}

/// An import in progress. Each document replaces the versions that were acknowledged before
/// [`Client::begin_import`], and earlier documents of the import with the same ID. A document that
/// is deleted meanwhile stays deleted.
///
/// An import is atomic for each document, not as a whole. After a failure, run it again: with
/// the same idempotency key, that resumes its [`Job`](crate::Job).
pub struct Importer {
    indexer: Arc<Indexer>,
    import: Arc<ImportJob>,
    spool_directory: PathBuf,
    /// `None` after a failed or cancelled call, so that `finish` cannot succeed then.
    spool: Option<Spool>,
    pending: EncodedDocuments,
    document_count: u64,
    has_earlier_chunk: bool,
}

impl Client {
    /// Starts an import that spools to the system's temporary directory.
    pub async fn begin_import(&self) -> Result<Importer> {
        self.begin_import_attempt(self.begin_attempt(None, None), std::env::temp_dir()).await
    }

    /// Starts an import that publishes nothing after another attempt of it has finished, and no
    /// document that an attempt with the same key has published.
    pub async fn begin_import_attempt(
        &self,
        attempt: Attempt,
        spool_directory: PathBuf,
    ) -> Result<Importer> {
        self.begin_importer(attempt, JobKind::Import, spool_directory).await
    }

    /// Like [`Self::begin_import_attempt`], for a job of another `kind`.
    pub async fn begin_importer(
        &self,
        attempt: Attempt,
        kind: JobKind,
        spool_directory: PathBuf,
    ) -> Result<Importer> {
        let cluster = &self.0.cluster;
        let import = ImportJob::begin(self, &attempt, kind).await?;
        // The tail overrides every run, so updates that precede the import must leave it first.
        if !import.job.is_finished().await? {
            self.seal().await.map_err(Error::into_unapplied)?;
        }
        Ok(Importer {
            indexer: self.0.indexer.clone(),
            import,
            spool: Some(Spool::new(
                cluster.keys.get_data_keys().current.clone(),
                spool_directory.clone(),
            )),
            spool_directory,
            pending: EncodedDocuments::default(),
            document_count: 0,
            has_earlier_chunk: false,
        })
    }

    /// Returns which of 256 equal ranges of hashes holds the document `id`. If several clients
    /// import disjoint, contiguous ranges at once, each shard is built only once.
    pub fn get_import_bucket(&self, id: &str) -> u8 {
        get_bucket(self.0.cluster.keys.hash_document_id(id.as_bytes()))
    }
}

impl Importer {
    /// Makes a publication fail if a document without content would replace one that `check` finds,
    /// unless that has skipped it.
    pub fn protect_content(&self, check: Arc<crate::ContentCheck>) {
        self.import.set_content_check(check);
    }

    /// Makes each document keep those labels of the version that it replaces which `list_labels`
    /// selects, and stay in its periods. It is called after a read barrier, before each publication.
    pub fn keep_labels<T: Into<KeptLabels>>(
        &self,
        list_labels: impl Fn() -> Result<T> + Send + Sync + 'static,
    ) {
        _ = self.import.kept_labels.set(Arc::new(move || list_labels().map(Into::into)));
    }

    /// Lets the documents of a restore replace the versions in `exemptions`.
    pub fn exempt_from_holds(&self, exemptions: &[HoldExemption]) {
        self.import.hold_exemptions.get_or_init(|| exemptions.to_vec());
    }

    /// Adds `documents`. If the spool is full, this publishes all documents so far.
    pub async fn add_documents(&mut self, mut documents: EncodedDocuments) -> Result<()> {
        assert!(
            self.import.fence.fingerprint.get().is_none(),
            "`publish_documents` ends the input"
        );
        let client = self.import.client.clone();
        let documents = run_blocking(documents.byte_count / 16, move || {
            client.redate_imported_records(&mut documents.records)?;
            let mut records = documents.records.iter().filter(|_| !documents.is_restored);
            records.try_for_each(|record| check_build_memory(record, &client.0.cluster.memory))?;
            Ok::<_, Error>(documents)
        })
        .await??;
        self.document_count += documents.records.len() as u64;
        self.import.fence.input.lock().add_hashes(&documents.hashes);
        let spool = self.spool.take();
        for (record, input_hash) in documents.records.into_iter().zip(documents.hashes.chunks(32)) {
            match self.import.add_line(input_hash, record.get_header().id)? {
                LineState::New => self.pending.records.push(record),
                state => self.import.skip_done_line(state, &record.get_id(), || Ok(record)).await?,
            }
        }
        self.spool = spool;
        self.pending.streamed.extend(documents.streamed);
        self.pending.byte_count += documents.byte_count;
        if self.pending.byte_count >= self.get_buffer_bytes() || self.has_many_sessions() {
            self.flush_records(false).await.map_err(|error| self.import.qualify_error(error))?;
        }
        Ok(())
    }

    /// Returns the bytes of documents that the import keeps in memory while it receives them.
    pub fn get_buffer_bytes(&self) -> usize {
        let max_bytes = SPILL_BYTES.min(self.indexer.config.import_chunk_bytes) as usize;
        max_bytes
            .min(self.indexer.cluster.memory.get_share_bytes(crate::MemoryShare::Requests) / 32)
    }

    /// Each streamed content keeps a session open until it is published.
    fn has_many_sessions(&self) -> bool {
        self.pending.streamed.len() >= MAX_STREAMED_CONTENTS
    }

    /// For a request that changes more than documents, returns the steps of those changes. They must
    /// precede [`Self::finish`]. `request` identifies the whole input. Call it before adding documents.
    pub fn begin_steps(&mut self, request: &[u8]) -> Result<SingleSteps> {
        let ImportJob { job, fence, position, .. } = &*self.import;
        position.lock().add_request(request);
        let digest = fence.add_request(request);
        job.get_attempt().check_no_earlier_release(digest)?;
        Ok(SingleSteps::new(job.clone(), fence.get_step(), digest))
    }

    /// Whether some documents may be stored already.
    pub fn may_have_published(&self) -> bool {
        self.import.may_have_published()
    }

    /// Ends the input and makes every document durable and searchable. Returns `false` if another
    /// attempt has finished instead. Only a caller with more to do before `finish` needs this.
    pub async fn publish_documents(&mut self) -> Result<bool> {
        let publish = async {
            self.end_input().await?;
            Ok(!self.import.fence.is_superseded().await?)
        };
        publish.await.map_err(|error| self.import.qualify_error(error))
    }

    /// Returns the number of added documents once all are durable and searchable.
    pub async fn finish(mut self) -> Result<u64> {
        let complete = async {
            let fingerprint = self.end_input().await?;
            self.import.fence.record_completion(fingerprint, self.document_count).await
        };
        complete.await.map_err(|error| self.import.qualify_error(error))?;
        Ok(self.document_count)
    }

    async fn end_input(&mut self) -> Result<Fingerprint> {
        self.import.position.lock().check_end()?;
        let fingerprint = self.import.fence.input.lock().end_input();
        if self.import.fence.fingerprint.set(fingerprint).is_ok() || self.spool.is_none() {
            self.flush_records(true).await?;
        }
        Ok(fingerprint)
    }

    async fn flush_records(&mut self, is_last: bool) -> Result<()> {
        let failure =
            || Error::Unavailable { reason: "an earlier step of the import failed".into() };
        let mut spool = self.spool.take().ok_or_else(failure)?;
        self.import.job.check_running()?;
        let records = std::mem::take(&mut self.pending.records);
        self.pending.byte_count = 0;
        let max_bytes =
            if self.has_many_sessions() { 0 } else { self.indexer.config.import_chunk_bytes };
        let (mut spool, has_room) = run_blocking(usize::MAX, move || {
            spool.add_spill(records);
            let has_room = !is_last
                && spool.write_last_spill(max_bytes).unwrap_or_else(|error| {
                    tracing::warn!(%error, "cannot spool an import, so it publishes small chunks");
                    false
                });
            (spool, has_room)
        })
        .await?;
        if !has_room {
            if !self.has_earlier_chunk {
                self.import.fence.register_import().await?;
            }
            let empty = Spool::new(
                self.indexer.cluster.keys.get_data_keys().current.clone(),
                self.spool_directory.clone(),
            );
            let lines = self.import.position.lock().end_lines();
            let chunk = Chunk {
                lines,
                indexer: self.indexer.clone(),
                import: self.import.clone(),
                spool: Arc::new(std::mem::replace(&mut spool, empty)),
                streamed: std::mem::take(&mut self.pending.streamed),
                is_bulk: self.has_earlier_chunk || !is_last,
            };
            self.has_earlier_chunk = true;
            AbortOnDropHandle::new(get_bulk_runtime().spawn(chunk.publish_parts())).await??;
        }
        self.spool = Some(spool);
        Ok(())
    }
}
