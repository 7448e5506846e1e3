//! Collects one chunk of an import: uploads its contents, and spools its records in the background.

use std::path::PathBuf;
use std::sync::Arc;

use tokio::task::{JoinHandle, spawn_blocking};

use super::content_uploader::ContentUploader;
use super::spool::Spool;
use crate::Result;
use crate::indexer::Indexer;
use crate::packs::InlineContents;
use crate::record::Record;

/// Records go to the disk whenever they reach this size in memory.
const SPILL_BYTES: u64 = 32 << 20;
/// The memory that a record needs besides its bytes.
const RECORD_OVERHEAD_BYTES: u64 = 128;

pub(super) struct ChunkReceiver {
    indexer: Arc<Indexer>,
    contents: ContentUploader,
    /// Returns the spool, and whether it takes another spill.
    last_write: JoinHandle<(Spool, bool)>,
    records: Vec<Record>,
    record_bytes: u64,
    spooled_bytes: u64,
}

impl Indexer {
    /// Returns the size of a spill. An import holds one that it fills and one that it writes.
    pub(super) fn get_spill_bytes(&self) -> u64 {
        let request_bytes = self.cluster.memory.get_share_bytes(crate::MemoryShare::Requests);
        SPILL_BYTES.min(self.config.import_chunk_bytes).min(request_bytes as u64 / 64)
    }
}

impl ChunkReceiver {
    pub fn new(indexer: Arc<Indexer>, spool_directory: PathBuf) -> Self {
        let keys = indexer.cluster.keys.get_data_keys().current.clone();
        Self {
            contents: ContentUploader::new(indexer.cluster.clone()),
            indexer,
            last_write: tokio::spawn(async { (Spool::new(keys, spool_directory), true) }),
            records: Vec::new(),
            record_bytes: 0,
            spooled_bytes: 0,
        }
    }

    /// Adds `record`, whose oversized `contents` move to packs.
    pub async fn add_record(
        &mut self,
        mut record: Record,
        contents: Option<InlineContents>,
    ) -> Result<()> {
        if let Some(contents) = contents {
            self.contents.store_contents(&mut record, contents).await?;
        }
        self.record_bytes += record.0.len() as u64 + RECORD_OVERHEAD_BYTES;
        self.records.push(record);
        Ok(())
    }

    /// Starts to write the records in memory if they fill a spill. Returns `false` if the chunk
    /// must end instead.
    pub async fn spill_records(&mut self) -> Result<bool> {
        if self.record_bytes < self.indexer.get_spill_bytes() {
            return Ok(true);
        }
        self.spooled_bytes += std::mem::take(&mut self.record_bytes);
        if self.spooled_bytes >= self.indexer.config.import_chunk_bytes {
            return Ok(false);
        }
        let (mut spool, has_room) = (&mut self.last_write).await?;
        let records = std::mem::take(&mut self.records);
        // A part has at least one bucket, whose records must fit in memory like those of a merge.
        let max_bucket_weight = 2 * self.indexer.workers.get_max_build_weight();
        self.last_write = spawn_blocking(move || {
            spool.add_spill(records);
            let is_written = has_room
                && spool.write_last_spill().unwrap_or_else(|error| {
                    tracing::warn!(%error, "cannot spool an import, so it publishes small chunks");
                    false
                });
            let is_light = spool.bucket_sizes.iter().all(|size| size.weight < max_bucket_weight);
            (spool, is_written && is_light)
        });
        Ok(has_room)
    }

    /// Returns the records, once the state lists the packs of their contents.
    pub async fn finish_chunk(self) -> Result<(Spool, ContentUploader)> {
        let Self { mut contents, last_write, records, .. } = self;
        let (mut spool, _) = last_write.await?;
        let spool = spawn_blocking(move || {
            spool.add_spill(records);
            spool
        });
        contents.commit_packs().await?;
        Ok((spool.await?, contents))
    }
}
