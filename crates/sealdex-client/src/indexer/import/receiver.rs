//! Collects one chunk of an import: uploads its contents, and spools its records in the background.

use std::collections::VecDeque;
use std::path::PathBuf;
use std::sync::Arc;

use tokio::task::{JoinHandle, spawn_blocking};

use super::content_uploader::{ContentUploader, UploadWindow, WindowUpload};
use super::spool::Spool;
use crate::Result;
use crate::indexer::Indexer;
use crate::record::Record;

/// Records go to the disk whenever they reach this size in memory.
const SPILL_BYTES: u64 = 32 << 20;
const MAX_CONCURRENT_UPLOADS: usize = 3;

pub(super) struct ChunkReceiver {
    indexer: Arc<Indexer>,
    contents: ContentUploader,
    /// The latest records. They become a spill once their contents are stored.
    pub window: UploadWindow,
    /// The earlier windows, in input order.
    uploads: VecDeque<WindowUpload>,
    /// Returns the spool, and whether it takes another spill.
    last_write: JoinHandle<(Spool, bool)>,
    spooled_bytes: u64,
}

impl Indexer {
    /// Returns the bytes of records that fill a spill.
    fn get_spill_bytes(&self) -> u64 {
        let request_bytes = self.cluster.memory.get_share_bytes(crate::MemoryShare::Requests);
        SPILL_BYTES.min(self.config.import_chunk_bytes).min(request_bytes as u64 / 64)
    }

    /// Returns the bytes of records and contents that fill a window.
    fn get_window_bytes(&self) -> u64 {
        self.get_spill_bytes() * 5 / 4
    }

    /// Returns the bytes of the windows and the spill that a [`ChunkReceiver`] holds.
    pub(super) fn get_receiver_bytes(&self) -> u64 {
        (MAX_CONCURRENT_UPLOADS as u64 + 1) * self.get_window_bytes() + self.get_spill_bytes()
    }
}

impl ChunkReceiver {
    pub fn new(indexer: Arc<Indexer>, spool_directory: PathBuf) -> Self {
        let keys = indexer.cluster.keys.get_data_keys().current.clone();
        Self {
            contents: ContentUploader::new(indexer.cluster.clone()),
            indexer,
            window: UploadWindow::default(),
            uploads: VecDeque::new(),
            last_write: tokio::spawn(async { (Spool::new(keys, spool_directory), true) }),
            spooled_bytes: 0,
        }
    }

    /// Starts to store the window if it is full. Returns `false` if the chunk must end instead.
    pub async fn flush_window(&mut self) -> Result<bool> {
        let UploadWindow { record_bytes, content_bytes, .. } = self.window;
        if record_bytes < self.indexer.get_spill_bytes()
            && record_bytes + content_bytes < self.indexer.get_window_bytes()
        {
            return Ok(true);
        }
        self.spooled_bytes += record_bytes;
        if self.spooled_bytes >= self.indexer.config.import_chunk_bytes {
            return Ok(false);
        }
        let mut has_room = true;
        // A short upload is not worth the memory of the records that would wait for it.
        let is_short = content_bytes < record_bytes / 16;
        let max_upload_count = if is_short { 0 } else { MAX_CONCURRENT_UPLOADS };
        self.start_upload().await?;
        while self.uploads.len() > max_upload_count {
            has_room &= self.spool_oldest_window().await?;
        }
        Ok(has_room)
    }

    async fn start_upload(&mut self) -> Result<()> {
        let window = std::mem::take(&mut self.window);
        self.uploads.push_back(self.contents.start_upload(window).await?);
        Ok(())
    }

    /// Starts to write the records of the first of `uploads`. Returns whether the spool takes more.
    async fn spool_oldest_window(&mut self) -> Result<bool> {
        let records = self.uploads.pop_front().expect("an upload has started").await??;
        let (mut spool, has_room) = (&mut self.last_write).await?;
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
    pub async fn finish_chunk(mut self) -> Result<(Spool, ContentUploader)> {
        self.start_upload().await?;
        let mut spills = Vec::<Vec<Record>>::new();
        for upload in self.uploads {
            spills.push(upload.await??);
        }
        let (mut spool, _) = self.last_write.await?;
        let spool = spawn_blocking(move || {
            spills.into_iter().for_each(|records| spool.add_spill(records));
            spool
        });
        Ok((spool.await?, self.contents))
    }
}
