//! Bulk import, which builds runs directly instead of writing to the log.

mod batches;
mod chunk;
mod content_uploader;
mod input_summary;
pub(super) mod job;
pub(super) mod label_keeper;
pub(super) mod lines;
mod plan;
mod receiver;
mod recent;
mod repeats;
mod spool;

use std::path::PathBuf;
use std::slice;
use std::sync::Arc;

use itertools::izip;
use sealdex_transport::runtimes::get_bulk_runtime;
use tokio_util::task::AbortOnDropHandle;

pub use self::batches::BatchImporter;
use self::chunk::Chunk;
use self::input_summary::Fingerprint;
use self::job::{ImportJob, hash_input_document};
pub use self::label_keeper::KeptLabels;
use self::lines::LineState;
use self::receiver::ChunkReceiver;
pub(crate) use self::spool::get_bucket;
use super::{Indexer, check_build_memory};
use crate::cluster::run_blocking;
use crate::containers::ImportedContainers;
use crate::packs::InlineContents;
use crate::record::Record;
use crate::update::Uploaded;
use crate::{Attempt, Client, Document, Error, HoldExemption, JobKind, Result, SingleSteps};

const MAX_STREAMED_CONTENTS: usize = 64;

/// Documents that are validated, tokenized and compressed. Several threads can each fill one in parallel.
#[derive(Default)]
pub struct EncodedDocuments {
    pub(crate) records: Vec<Record>,
    /// For each record, those of its contents that are too large to stay in it.
    contents: Vec<Option<InlineContents>>,
    /// One hash for each document.
    hashes: Vec<u8>,
    streamed: Vec<Uploaded>,
    containers: ImportedContainers,
    /// A cluster has stored the documents, so no limit of input applies.
    pub(crate) is_restored: bool,
}

impl EncodedDocuments {
    /// Validates, tokenizes and appends `document`.
    pub fn push(&mut self, document: Document) -> Result<()> {
        self.push_record(Record::encode(&document)?, document);
        Ok(())
    }

    /// Fails if [`Self::push`] would.
    pub fn check_document(document: &Document) -> Result<()> {
        Record::encode(document).map(drop)
    }

    pub(crate) fn push_record(&mut self, record: Record, document: Document) {
        self.hashes.extend(hash_input_document(&document));
        self.containers.add_line(&record);
        let has_contents = record.count_oversized_bytes() > 0;
        self.contents.push(has_contents.then(|| InlineContents::encode(slice::from_ref(&record))));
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
    receiver: Option<ChunkReceiver>,
    /// The contents of the current chunk that were uploaded before they were added.
    streamed: Vec<Uploaded>,
    /// Whether another attempt had finished the job before this one began.
    was_finished: bool,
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
        let import = ImportJob::begin(self, &attempt, kind).await?;
        // The tail overrides every run, so updates that precede the import must leave it first.
        let was_finished = import.job.is_finished().await?;
        if !was_finished {
            self.seal().await.map_err(Error::into_unapplied)?;
        }
        Ok(Importer {
            indexer: self.0.indexer.clone(),
            import,
            receiver: Some(ChunkReceiver::new(self.0.indexer.clone(), spool_directory.clone())),
            spool_directory,
            streamed: Vec::new(),
            was_finished,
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
        let byte_count: usize = documents.records.iter().map(|record| record.0.len()).sum();
        let documents = run_blocking(byte_count / 16, move || {
            client.redate_imported_records(&mut documents.records)?;
            let mut records = documents.records.iter().filter(|_| !documents.is_restored);
            records.try_for_each(|record| check_build_memory(record, &client.0.cluster.memory))?;
            Ok::<_, Error>(documents)
        })
        .await??;
        self.document_count += documents.records.len() as u64;
        self.import.containers.lock().extend(&documents.containers);
        self.import.fence.input.lock().add_hashes(&documents.hashes);
        self.receive_documents(documents).await.map_err(|error| self.import.qualify_error(error))
    }

    async fn receive_documents(&mut self, documents: EncodedDocuments) -> Result<()> {
        let EncodedDocuments { records, contents, hashes, streamed, .. } = documents;
        let mut receiver = self.take_receiver()?;
        for (record, contents, input_hash) in izip!(records, contents, hashes.chunks(32)) {
            match self.import.add_line(input_hash, record.get_header().id)? {
                LineState::New => {
                    receiver.window.add_record(record, contents.filter(|_| !self.was_finished));
                }
                state => self.import.skip_done_line(state, &record.get_id(), || Ok(record)).await?,
            }
        }
        self.streamed.extend(streamed);
        // Each streamed content keeps a session open until it is published.
        if self.streamed.len() >= MAX_STREAMED_CONTENTS || !receiver.flush_window().await? {
            return self.publish_chunk(receiver, false).await;
        }
        self.receiver = Some(receiver);
        Ok(())
    }

    /// Publishes the documents so far, as a full spool does.
    #[cfg(test)]
    pub(crate) async fn publish_received_documents(&mut self) -> Result<()> {
        let receiver = self.take_receiver()?;
        self.publish_chunk(receiver, false).await
    }

    /// Returns the bytes of records and packs that the import keeps in memory while it receives them.
    pub fn get_buffer_bytes(&self) -> usize {
        self.indexer.get_receiver_bytes() as usize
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

    /// Returns the containers in the input so far, which the caller finishes after this import.
    pub fn get_containers(&self) -> ImportedContainers {
        self.import.containers.lock().clone()
    }

    /// Returns the warnings about the lines that the publications of this restore have omitted.
    pub fn list_warnings(&self) -> Vec<String> {
        self.import.warnings.lock().iter().cloned().collect()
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
        if self.import.fence.fingerprint.set(fingerprint).is_ok() || self.receiver.is_none() {
            let receiver = self.take_receiver()?;
            self.publish_chunk(receiver, true).await?;
        }
        Ok(fingerprint)
    }

    fn take_receiver(&mut self) -> Result<ChunkReceiver> {
        let failure =
            || Error::Unavailable { reason: "an earlier step of the import failed".into() };
        let receiver = self.receiver.take().ok_or_else(failure)?;
        self.import.job.check_running().map(|()| receiver)
    }

    /// Publishes what `receiver` has, and begins the next chunk.
    async fn publish_chunk(&mut self, receiver: ChunkReceiver, is_last: bool) -> Result<()> {
        let (spool, contents) = receiver.finish_chunk().await?;
        if !self.has_earlier_chunk {
            self.import.fence.register_import().await?;
        }
        let lines = self.import.position.lock().end_lines();
        let chunk = Chunk {
            lines,
            indexer: self.indexer.clone(),
            import: self.import.clone(),
            spool: spool.into(),
            contents,
            streamed: std::mem::take(&mut self.streamed),
            is_bulk: self.has_earlier_chunk || !is_last,
        };
        self.has_earlier_chunk = true;
        AbortOnDropHandle::new(get_bulk_runtime().spawn(chunk.publish_parts())).await??;
        self.receiver =
            Some(ChunkReceiver::new(self.indexer.clone(), self.spool_directory.clone()));
        Ok(())
    }
}
