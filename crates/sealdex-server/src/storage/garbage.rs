//! Deletes the files that no present or future state references.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use sealdex_protocol::catalog::FileId;
use sealdex_protocol::message::ServerError;
use sealdex_protocol::state::ClusterState;
use sealdex_protocol::storage_message::FileKey;
use sealdex_protocol::{ServerId, SessionId};

use super::Storage;
use super::directory::Directory;

const COLLECTION_INTERVAL: Duration = Duration::from_secs(1);
/// How long garbage stays readable for requests that began under an earlier catalog.
const READER_GRACE: Duration = Duration::from_secs(15);
/// Files examined in each interval besides those that changed. The sweep finds what a restart or
/// the installation of a snapshot left unreported.
const SWEEP_FILE_COUNT: usize = 2000;

impl Storage {
    /// Deletes all garbage now, without a grace period for readers.
    pub async fn collect_garbage(self: &Arc<Self>) -> Result<(), ServerError> {
        let mut keys = self.directory.list_keys(None, SWEEP_FILE_COUNT);
        while let Some(&last_key) = keys.last() {
            self.delete_garbage(keys).await?;
            keys = self.directory.list_keys(Some(last_key), SWEEP_FILE_COUNT);
        }
        self.access_files(Directory::sync_names).await
    }

    pub(super) async fn run_garbage_collector(self: &Arc<Self>) {
        // The files that the catalog does not list, and since when.
        let mut unlisted: HashMap<FileKey, Instant> = HashMap::new();
        let mut sweep_cursor = None;
        loop {
            tokio::time::sleep(COLLECTION_INTERVAL).await;
            let mut keys = self.directory.list_keys(sweep_cursor, SWEEP_FILE_COUNT);
            sweep_cursor = keys.get(SWEEP_FILE_COUNT - 1).copied();
            keys.extend(self.directory.take_new_keys());
            let now = Instant::now();
            for id in self.log.take_removed_files() {
                unlisted
                    .extend(self.directory.list_generations(id).into_iter().map(|key| (key, now)));
            }
            for key in keys {
                unlisted.entry(key).or_insert(now);
            }
            unlisted.retain(|&key, _| {
                self.log.read_state(|state| self.find_listed_incarnation(state, key).is_none())
                    && self.directory.get_entry(key).is_some()
            });
            let expired = unlisted.iter().filter(|&(_, &since)| now - since >= READER_GRACE);
            if let Err(error) = self.delete_garbage(expired.map(|(&key, _)| key).collect()).await {
                tracing::warn!(%error, "cannot delete garbage files");
            }
        }
    }

    /// Deletes those of `keys` that are garbage by the rule of [`ClusterState::is_session_closed`].
    pub(super) async fn delete_garbage(
        self: &Arc<Self>,
        keys: Vec<FileKey>,
    ) -> Result<(), ServerError> {
        self.run_blocking(&self.write_pool, |storage| {
            keys.into_iter().try_for_each(|key| match storage.get_garbage_session(key) {
                Some(session) => storage.directory.delete_file(key, session),
                None => Ok(()),
            })
        })
        .await
    }

    /// Returns the session of the file of `key` if the file is garbage.
    ///
    /// A file that is listed for an earlier incarnation of this server stays. It does not count
    /// toward durability, but reads and repair can still use it.
    fn get_garbage_session(&self, key: FileKey) -> Option<SessionId> {
        let session = self.directory.get_entry(key)?.session;
        self.log.read_state(|state| {
            let is_listed = self.find_listed_incarnation(state, key).is_some();
            (!is_listed && state.is_session_closed(session)).then_some(session)
        })
    }

    /// Returns the incarnation of this server that `state` lists as a holder of `key`.
    pub(super) fn find_listed_incarnation(
        &self,
        state: &ClusterState,
        key: FileKey,
    ) -> Option<ServerId> {
        let number = self.log.server_id().number;
        let is_local = |holder: &&ServerId| holder.number == number;
        match key.id {
            FileId::Object(object) => {
                let layout = state.objects.get_layout(object);
                let layout = layout.filter(|layout| layout.generation == key.generation)?;
                layout.holders.iter().flatten().find(is_local).copied()
            }
            FileId::Segment(segment) => {
                state.catalog.find_segment(segment)?.segment.replicas.iter().find(is_local).copied()
            }
        }
    }
}
