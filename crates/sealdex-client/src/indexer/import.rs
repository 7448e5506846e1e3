//! Bulk import, which builds runs directly instead of writing to the log.

use std::sync::Arc;

use sealdex_protocol::command::Task;
use sealdex_transport::runtimes::get_bulk_runtime;
use tokio_util::task::AbortOnDropHandle;

use super::Indexer;
use crate::cluster::{Session, run_blocking};
use crate::record::Record;
use crate::snapshot::HashedRecord;
use crate::update::Uploaded;
use crate::{Client, Document, Error, Result};

/// An import publishes its documents whenever their records and contents reach this size.
const CHUNK_BYTES: usize = 768 << 20;
/// The memory that a record needs besides its bytes.
const RECORD_OVERHEAD_BYTES: usize = 128;
const MAX_CHUNK_ATTEMPTS: usize = 3;

/// Documents that are validated and tokenized. Several threads can each fill one in parallel.
#[derive(Default)]
pub struct EncodedDocuments {
    records: Vec<Record>,
    streamed: Vec<Uploaded>,
    byte_count: usize,
}

impl EncodedDocuments {
    /// Validates, tokenizes and appends `document`.
    pub fn push(&mut self, document: Document) -> Result<()> {
        let record = Record::encode(&document)?;
        self.byte_count += record.0.len() + RECORD_OVERHEAD_BYTES;
        self.records.push(record);
        self.streamed.extend(document.body.into_uploaded());
        Ok(())
    }
}

/// An import in progress. Each document replaces the versions that were acknowledged before
/// [`Client::begin_import`], and earlier documents of the import with the same ID.
///
/// An import is atomic for each document, not as a whole. After a failure, run it again.
pub struct Importer {
    client: Client,
    pending: EncodedDocuments,
    /// The publication of the previous chunk.
    publishing: Option<AbortOnDropHandle<Result<()>>>,
    document_count: u64,
    /// Tells the indexers to postpone large merges.
    _session: Session,
}

impl Client {
    /// Starts an import.
    pub async fn begin_import(&self) -> Result<Importer> {
        // The tail overrides every run, so updates that precede the import must leave it first.
        self.seal().await?;
        Ok(Importer {
            client: self.clone(),
            pending: EncodedDocuments::default(),
            publishing: None,
            document_count: 0,
            _session: self.0.cluster.open_session(Task::Import).await?,
        })
    }
}

impl Importer {
    /// Adds `documents`. This waits while the previous chunk is being published.
    pub async fn add_documents(&mut self, documents: EncodedDocuments) -> Result<()> {
        self.document_count += documents.records.len() as u64;
        self.pending.records.extend(documents.records);
        self.pending.streamed.extend(documents.streamed);
        self.pending.byte_count += documents.byte_count;
        if self.pending.byte_count >= CHUNK_BYTES {
            self.start_chunk().await?;
        }
        Ok(())
    }

    /// Returns the number of added documents once all are durable and searchable.
    pub async fn finish(mut self) -> Result<u64> {
        if !self.pending.records.is_empty() {
            self.start_chunk().await?;
        }
        if let Some(publishing) = self.publishing {
            publishing.await??;
        }
        Ok(self.document_count)
    }

    async fn start_chunk(&mut self) -> Result<()> {
        let is_first = self.publishing.is_none();
        let previous = match self.publishing.take() {
            Some(previous) => previous.await.map_err(Error::from).flatten(),
            None => Ok(()),
        };
        let status = previous.clone();
        let (indexer, chunk) = (self.client.0.indexer.clone(), std::mem::take(&mut self.pending));
        // A failure passes from chunk to chunk, so that `finish` cannot succeed after it.
        self.publishing = Some(AbortOnDropHandle::new(get_bulk_runtime().spawn(async move {
            previous?;
            match import_chunk(indexer, chunk, !is_first).await {
                Err(Error::Unavailable(reason) | Error::Overloaded(reason)) if !is_first => {
                    Err(Error::OutcomeUnknown(format!("a part was imported, then: {reason}")))
                }
                result => result,
            }
        })));
        status
    }
}

async fn import_chunk(indexer: Arc<Indexer>, chunk: EncodedDocuments, is_bulk: bool) -> Result<()> {
    let keys = indexer.cluster.keys.clone();
    let records = Arc::new(
        run_blocking(chunk.byte_count, move || {
            // The stable sort keeps the last duplicate of an ID in front of the others.
            let mut records = Vec::from_iter(chunk.records.into_iter().rev().map(|record| {
                HashedRecord { hash: keys.hash_document_id(record.get_header().id), record }
            }));
            records.sort_by_key(|record| record.hash);
            records.dedup_by_key(|record| record.hash);
            records
        })
        .await?,
    );
    let mut attempt = 0;
    loop {
        attempt += 1;
        let result = async {
            let shared = records.clone();
            let (hashes, records) = run_blocking(records.len() * 64, move || {
                (shared.iter().map(|record| record.hash).collect(), shared.to_vec())
            })
            .await?;
            let session = indexer.cluster.open_session(Task::Import).await?;
            let mut pending =
                indexer.prepare_new_versions(session, hashes, records, is_bulk).await?;
            pending
                .other_uploads
                .extend(chunk.streamed.iter().flat_map(|stored| stored.uploads.clone()));
            indexer.publish_runs(pending).await
        };
        match result.await {
            Err(Error::Unavailable(reason)) if attempt < MAX_CHUNK_ATTEMPTS => {
                tracing::warn!(reason, attempt, "failed to import a chunk");
            }
            result => {
                tokio::task::spawn_blocking(move || drop(records));
                return result;
            }
        }
    }
}
