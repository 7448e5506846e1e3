//! Finds the files that no present or future state references, and deletes them on a gateway's order.
//!
//! A server cannot authenticate its log, so it never deletes such a file by its own decision.

use std::sync::Arc;
use std::time::{Duration, Instant};

use rand::seq::SliceRandom;
use sealdex_protocol::catalog::FileId;
use sealdex_protocol::message::ServerError;
use sealdex_protocol::read_lease::READ_LEASE_TIMEOUT;
use sealdex_protocol::state::ClusterState;
use sealdex_protocol::storage_message::FileKey;
use sealdex_protocol::{ServerId, SessionId};

use super::Storage;
use super::directory::convert_io_error;

const SWEEP_INTERVAL: Duration = Duration::from_secs(1);
/// Files examined in each interval besides those that changed. The sweep finds what a restart or
/// the installation of a snapshot left unreported.
const SWEEP_FILE_COUNT: usize = 2000;
const MAX_LISTED_FILES: usize = 2000;
const DEPOSIT_WRITE_INTERVAL: Duration = Duration::from_secs(5);

impl Storage {
    /// Answers `StorageRequest::ListGarbage`.
    pub(super) async fn list_garbage(
        self: &Arc<Self>,
        includes_recent: bool,
    ) -> Result<Vec<(FileKey, SessionId)>, ServerError> {
        let keys = match includes_recent {
            true => self.directory.list_keys(None, usize::MAX),
            false => self.expired_files.lock().clone(),
        };
        if keys.is_empty() {
            return Ok(Vec::new());
        }
        self.run_blocking(&self.write_pool, |storage| {
            let add_session = |key| Some((key, storage.directory.get_entry(key)?.session));
            let files = keys.into_iter().filter_map(add_session);
            let (mut listed, mut undeletable) = (Vec::new(), Vec::new());
            for file in files.filter(|&file| storage.is_garbage(file)) {
                let is_undeletable = storage.directory.is_undeletable(file.0);
                if is_undeletable { &mut undeletable } else { &mut listed }.push(file);
                if listed.len() == MAX_LISTED_FILES {
                    break;
                }
            }
            // Those are tried again once all others are gone, and their failure then ends the purge.
            undeletable.shuffle(&mut rand::rng());
            undeletable.truncate(MAX_LISTED_FILES);
            Ok(if listed.is_empty() { undeletable } else { listed })
        })
        .await
    }

    /// Answers `StorageRequest::ListGarbageAfter`.
    pub(super) async fn list_garbage_after(
        self: &Arc<Self>,
        after: Option<FileKey>,
    ) -> Result<Vec<(FileKey, SessionId)>, ServerError> {
        self.run_blocking(&self.write_pool, move |storage| {
            let add_session = |key| Some((key, storage.directory.get_entry(key)?.session));
            let keys = storage.directory.list_keys(after, usize::MAX).into_iter();
            let garbage = keys.filter_map(add_session).filter(|&file| storage.is_garbage(file));
            Ok(garbage.take(MAX_LISTED_FILES).collect())
        })
        .await
    }

    /// Answers `StorageRequest::DeleteFiles`.
    pub(super) async fn delete_files(
        self: &Arc<Self>,
        files: Vec<(FileKey, SessionId)>,
    ) -> Result<(), ServerError> {
        self.run_blocking(&self.write_pool, |storage| {
            let garbage = files.into_iter().filter(|&file| storage.is_garbage(file));
            storage.directory.delete_files(garbage.collect())
        })
        .await
    }

    /// Writes the deposits to their file after they have changed.
    pub(super) async fn store_head_deposits(self: &Arc<Self>) {
        loop {
            self.head_deposits.changed.notified().await;
            let write =
                |storage: &Self| storage.head_deposits.write_deposits().map_err(convert_io_error);
            if self.run_blocking(&self.write_pool, write).await.is_err() {
                self.head_deposits.changed.notify_one();
            }
            tokio::time::sleep(DEPOSIT_WRITE_INTERVAL).await;
        }
    }

    /// Keeps `expired_files` up to date.
    pub(super) async fn track_garbage(&self) {
        // The files that the catalog does not list, each with the time and a log index at which it did not.
        let mut unlisted = std::collections::HashMap::new();
        let mut sweep_cursor = None;
        loop {
            tokio::time::sleep(SWEEP_INTERVAL).await;
            let mut keys = self.directory.list_keys(sweep_cursor, SWEEP_FILE_COUNT);
            sweep_cursor = keys.get(SWEEP_FILE_COUNT - 1).copied();
            keys.extend(self.directory.take_new_keys());
            let now = Instant::now();
            let removed = self.log.take_removed_files();
            let since = (now, self.log.read_state(|state| state.index));
            for id in removed {
                unlisted.extend(
                    self.directory.list_generations(id).into_iter().map(|key| (key, since)),
                );
            }
            for key in keys {
                unlisted.entry(key).or_insert(since);
            }
            let number = self.log.server_id().number;
            unlisted.retain(|&key, _| {
                !self.log.read_state(|state| state.is_file_needed(number, key))
                    && self.directory.get_entry(key).is_some()
            });
            let leases = self.read_leases.list_leases();
            let expired = unlisted.iter().filter(|&(&key, &(time, index))| {
                now >= time + READ_LEASE_TIMEOUT
                    && self.directory.get_entry(key).is_some_and(|entry| {
                        !leases.iter().any(|lease| lease.covers_file(entry.session, index))
                    })
            });
            *self.expired_files.lock() = expired.map(|(&key, _)| key).collect();
        }
    }

    fn is_garbage(&self, (key, session): (FileKey, SessionId)) -> bool {
        let number = self.log.server_id().number;
        self.log.read_state(|state| state.is_garbage(number, key, session))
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
