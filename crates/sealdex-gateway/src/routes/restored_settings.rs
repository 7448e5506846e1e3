//! Restores what a backup has besides documents: protections before them, and access after them.

use std::collections::BTreeMap;
use std::io::{Read, Seek, Write};
use std::sync::Arc;

use sealdex_api::access::Wall;
use sealdex_client::{Attempt, Hold, RESTORED_SUFFIX, SetChange, Tombstone};
use tempfile::SpooledTempFile;

use crate::access::{DirectoryEntry, DirectoryEntryId, DirectoryStore};
use crate::backup_format::{Entry, FRAME_BYTES, build_error};
use crate::context::GatewayState;
use crate::error::ApiError;

/// The entries that were read and are not installed yet.
pub(super) struct RestoredSettings {
    state: Arc<GatewayState>,
    step: Attempt,
    /// `None` for a backup of a release without tombstones.
    tombstones: Option<Vec<Tombstone>>,
    holds: Vec<Hold>,
    directory_entries: Vec<DirectoryEntry>,
    /// The fingerprints of the added files, in the order of their buckets.
    fingerprints: SpooledTempFile,
    bucket_lengths: BTreeMap<u8, usize>,
    has_pending_protections: bool,
    /// Whether anything may have been stored.
    pub has_changes: bool,
    pub added_key_names: Vec<String>,
    pub warnings: Vec<String>,
}

impl RestoredSettings {
    pub fn new(state: Arc<GatewayState>, step: Attempt) -> Self {
        Self {
            fingerprints: SpooledTempFile::new_in(FRAME_BYTES, &state.spool_directory),
            bucket_lengths: BTreeMap::new(),
            state,
            step,
            tombstones: None,
            holds: Vec::new(),
            directory_entries: Vec::new(),
            has_pending_protections: false,
            has_changes: false,
            added_key_names: Vec::new(),
            warnings: Vec::new(),
        }
    }

    /// Keeps `entry` if it is a setting. Returns any other, once the protections that precede it in
    /// the backup are installed.
    pub async fn consume_entry(&mut self, entry: Entry) -> Result<Option<Entry>, ApiError> {
        match entry {
            Entry::Tombstones(tombstones) => {
                self.has_pending_protections |= !tombstones.is_empty();
                self.tombstones.get_or_insert_default().extend(tombstones);
                return Ok(None);
            }
            Entry::LegacyHold(hold) => self.holds.push(hold.into()),
            Entry::Hold(hold) => self.holds.push(hold),
            Entry::ApiKeys(keys) => self.directory_entries.extend(keys.into_iter().map(Into::into)),
            Entry::Directory(json) => {
                self.directory_entries.push(serde_json::from_str(&json).map_err(build_error)?);
            }
            Entry::AddedFiles(bucket, fingerprints) => {
                *self.bucket_lengths.entry(bucket).or_default() += fingerprints.len();
                self.fingerprints
                    .write_all(fingerprints.as_flattened())
                    .map_err(ApiError::from_spool_error)?;
                return Ok(None);
            }
            entry => {
                if std::mem::take(&mut self.has_pending_protections) {
                    let result = self.install_protections().await;
                    self.ignore_error_after_retry(result).await?;
                }
                return Ok(Some(entry));
            }
        }
        self.has_pending_protections = true;
        Ok(None)
    }

    /// Adds the groups, the API keys and the sign-on provider.
    pub async fn install_access(&mut self) -> Result<(), ApiError> {
        let entries = std::mem::take(&mut self.directory_entries);
        let result = match self.tombstones {
            Some(_) => self.install_entries(entries).await,
            None => self.install_legacy_access(entries).await,
        };
        self.ignore_error_after_retry(result).await
    }

    /// The release that wrote `entries` may have removed them later without a tombstone. So they
    /// are installed only if the cluster has no other state of such a release, which may be newer.
    async fn install_legacy_access(
        &mut self,
        entries: Vec<DirectoryEntry>,
    ) -> Result<(), ApiError> {
        let (directory, tombstone) =
            (&self.state.access.directory, DirectoryStore::get_unrecorded_tombstone());
        if !directory.is_upgraded()? && !self.step.has_tombstone(tombstone)? {
            self.has_changes = true;
            self.install_entries(entries).await?;
            return Ok(self.step.add_tombstones(&[tombstone]).await?);
        }
        for id in entries.iter().map(DirectoryEntry::get_id) {
            if !directory.contains_id(&id)? {
                self.warnings.push(format!(
                    "the {id} was not restored, because the release that wrote the backup did not \
                     record removals; create it again if it is still needed"
                ));
            }
        }
        Ok(())
    }

    /// Call this once the documents are published, or their files would count as deleted.
    pub async fn install_added_files(&mut self) -> Result<(), ApiError> {
        self.fingerprints.rewind().map_err(ApiError::from_spool_error)?;
        for (bucket, length) in std::mem::take(&mut self.bucket_lengths) {
            let mut fingerprints = vec![[0; 16]; length];
            self.fingerprints
                .read_exact(fingerprints.as_flattened_mut())
                .map_err(ApiError::from_spool_error)?;
            self.has_changes = true;
            let client = &self.state.client;
            let result = client
                .update_added_files(bucket, SetChange::Insert, &fingerprints, &self.step)
                .await;
            self.ignore_error_after_retry(result.map_err(Into::into)).await?;
        }
        Ok(())
    }

    async fn install_protections(&mut self) -> Result<(), ApiError> {
        self.has_changes = true;
        let holds = std::mem::take(&mut self.holds);
        // An entry has a tombstone if it was added again, or if its removal was interrupted.
        let mut tombstones =
            std::collections::BTreeSet::from_iter(self.tombstones.iter().flatten().copied());
        let live = self.directory_entries.iter().filter_map(DirectoryEntry::get_tombstone);
        for tombstone in live.chain(holds.iter().map(Hold::get_tombstone)) {
            tombstones.remove(&tombstone);
        }
        self.step.add_tombstones(&Vec::from_iter(tombstones)).await?;
        self.state.client.restore_holds(&holds, &self.step).await?;
        let protections =
            self.directory_entries.extract_if(.., |entry| entry.get_tombstone().is_none());
        let protections = protections.collect();
        self.install_entries(protections).await
    }

    async fn install_entries(&mut self, entries: Vec<DirectoryEntry>) -> Result<(), ApiError> {
        for entry in entries {
            let id = entry.get_id();
            if let DirectoryEntry::Wall(wall) = entry {
                self.install_wall(wall).await?;
            } else if self.state.access.directory.restore_entry(entry, &self.step).await?
                && let DirectoryEntryId::ApiKey(name) = id
            {
                self.added_key_names.push(name);
            }
        }
        Ok(())
    }

    /// Another wall of the same name does not protect the restored documents.
    async fn install_wall(&self, mut wall: Wall) -> Result<(), ApiError> {
        let directory = &self.state.access.directory;
        loop {
            let entry = DirectoryEntry::Wall(wall.clone());
            if directory.restore_entry(entry.clone(), &self.step).await?
                || directory.contains_entry(&entry)?
            {
                return Ok(());
            }
            wall.name += RESTORED_SUFFIX;
        }
    }

    async fn ignore_error_after_retry(&self, result: Result<(), ApiError>) -> Result<(), ApiError> {
        if result.is_err() && self.step.is_applied().await? { Ok(()) } else { result }
    }
}
