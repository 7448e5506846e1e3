//! Stores the contents of an import's chunk while it is received, so that they skip the spool.

use std::sync::Arc;

use rand::seq::SliceRandom;
use sealdex_protocol::SessionId;
use sealdex_protocol::command::Task;
use sealdex_protocol::pack::Address;
use sealdex_transport::runtimes::get_bulk_runtime;
use tokio_util::task::AbortOnDropHandle;

use crate::cluster::{Cluster, SessionGuard, run_blocking};
use crate::packs::{InlineContents, PackWriter};
use crate::record::Record;
use crate::{Error, Result};

const MAX_UPLOAD_ATTEMPTS: usize = 3;

/// Consecutive records of the input, whose contents are uploaded together.
#[derive(Default)]
pub(super) struct UploadWindow {
    records: Vec<Record>,
    /// Each with the index of its record, which has no valid address until they are stored.
    contents: Vec<(usize, InlineContents)>,
    pub record_bytes: u64,
    pub content_bytes: u64,
}

/// Returns the records of a window in input order, once the state lists the packs of their contents.
pub(super) type WindowUpload = AbortOnDropHandle<Result<Vec<Record>>>;

impl UploadWindow {
    /// The memory that a record needs besides its bytes.
    const RECORD_OVERHEAD_BYTES: u64 = 128;

    /// Adds `record`, whose oversized `contents` move to packs.
    pub fn add_record(&mut self, mut record: Record, contents: Option<InlineContents>) {
        if let Some(contents) = contents {
            // This frees the uncompressed contents.
            contents.set_locations([&mut record], Address::MIN);
            self.content_bytes += contents.iter_frames().map(|next| next.len() as u64).sum::<u64>();
            self.contents.push((self.records.len(), contents));
        }
        self.record_bytes += record.0.len() as u64 + Self::RECORD_OVERHEAD_BYTES;
        self.records.push(record);
    }

    async fn store_contents(
        mut self,
        cluster: Arc<Cluster>,
        session: SessionId,
    ) -> Result<Vec<Record>> {
        // A get shows servers the address of a content, which must not give its position in the input.
        self.contents.shuffle(&mut rand::rng());
        let mut attempt = 1;
        let addresses = loop {
            match self.write_packs(&cluster, session).await {
                Err(Error::Unavailable { reason }) if attempt < MAX_UPLOAD_ATTEMPTS => {
                    tracing::warn!(reason, attempt, "failed to store the contents of an import");
                    cluster.run_barrier().await?;
                    attempt += 1;
                }
                result => break result?,
            }
        };
        run_blocking(self.record_bytes as usize, move || {
            for ((index, contents), address) in self.contents.iter().zip(addresses) {
                contents.set_locations([&mut self.records[*index]], address);
            }
            self.records
        })
        .await
    }

    /// Returns a new address for each of `contents`.
    async fn write_packs(&self, cluster: &Cluster, session: SessionId) -> Result<Vec<Address>> {
        let mut writer = PackWriter::new(cluster, session);
        let mut addresses = Vec::with_capacity(self.contents.len());
        for (_, contents) in &self.contents {
            let frames = Vec::from_iter(contents.iter_frames().cloned());
            addresses.push(writer.append_frames(&frames).await?);
        }
        writer.finish_and_list_packs(cluster).await?;
        Ok(addresses)
    }
}

/// No garbage collection touches the stored contents until this is dropped.
pub(super) struct ContentUploader {
    cluster: Arc<Cluster>,
    /// Opened for the first content.
    session: Option<SessionGuard>,
}

impl ContentUploader {
    pub fn new(cluster: Arc<Cluster>) -> Self {
        Self { cluster, session: None }
    }

    /// Returns the session that each publication of the records must name.
    pub fn get_session(&self) -> Option<SessionId> {
        self.session.as_ref().map(|session| session.id)
    }

    /// Stores the contents of `window` in the background.
    pub async fn start_upload(&mut self, window: UploadWindow) -> Result<WindowUpload> {
        if window.contents.is_empty() {
            return Ok(AbortOnDropHandle::new(tokio::spawn(async { Ok(window.records) })));
        }
        let session = match &mut self.session {
            Some(session) => session,
            absent => absent.insert(self.cluster.open_session(Task::Import).await?),
        };
        let upload = window.store_contents(self.cluster.clone(), session.id);
        Ok(AbortOnDropHandle::new(get_bulk_runtime().spawn(upload)))
    }
}
