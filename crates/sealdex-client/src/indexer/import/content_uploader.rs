//! Stores the contents of an import's chunk while it is received, so that they skip the spool.

use std::sync::Arc;

use sealdex_protocol::SessionId;
use sealdex_protocol::command::Task;
use sealdex_protocol::pack::ContentUploads;
use sealdex_replica::Maintenance;

use crate::cluster::{Cluster, SessionGuard};
use crate::packs::{InlineContents, PackWriter};
use crate::record::Record;
use crate::{Error, Result};

/// Servers repair only the packs that the state lists, so these are added after this many bytes.
const MAX_UNLISTED_BYTES: usize = if cfg!(test) { 100_000 } else { 1 << 30 };

/// No garbage collection touches the stored contents until this is dropped.
pub(super) struct ContentUploader {
    cluster: Arc<Cluster>,
    /// Opened for the first content.
    session: Option<SessionGuard>,
    writer: Option<PackWriter>,
    unlisted_bytes: usize,
}

impl ContentUploader {
    pub fn new(cluster: Arc<Cluster>) -> Self {
        Self { cluster, session: None, writer: None, unlisted_bytes: 0 }
    }

    /// Returns the session that each publication of the records must name.
    pub fn get_session(&self) -> Option<SessionId> {
        self.session.as_ref().map(|session| session.id)
    }

    /// Makes `record` refer to its `contents`, which are durable after [`Self::commit_packs`].
    pub async fn store_contents(
        &mut self,
        record: &mut Record,
        contents: InlineContents,
    ) -> Result<()> {
        let session = match &mut self.session {
            Some(session) => session,
            absent => absent.insert(self.cluster.open_session(Task::Import).await?),
        };
        let writer = self.writer.get_or_insert_with(|| PackWriter::new(&self.cluster, session.id));
        let frames = Vec::from_iter(contents.iter_frames().cloned());
        contents.set_locations([record], writer.append_frames(&frames).await?);
        self.unlisted_bytes += frames.iter().map(|frame| frame.len()).sum::<usize>();
        if self.unlisted_bytes >= MAX_UNLISTED_BYTES {
            self.commit_packs().await?;
        }
        Ok(())
    }

    /// Adds the packs of all contents so far to the state.
    pub async fn commit_packs(&mut self) -> Result<()> {
        let Some(writer) = self.writer.take() else { return Ok(()) };
        self.unlisted_bytes = 0;
        let uploads =
            ContentUploads { packs: writer.finish_uploads().await?, sessions: Vec::new() };
        // Packs that are added late change no document.
        let result = self.cluster.propose_command(Maintenance::AddPacks(uploads)).await;
        result.map_err(Error::into_unapplied)??;
        Ok(())
    }
}
