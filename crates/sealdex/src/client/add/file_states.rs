//! What identifies a stored file besides its path and its bytes: its modification time, its inode
//! and its volume.

use std::collections::{HashMap, HashSet};

use anyhow::Result;
use sealdex_api::{DocumentResponse, hash_text};

use super::added_files::{FileChanges, FileHistory, FileSet, build_shared_identity, hash_source};
use super::input::{Input, InputFile};
use super::instances::{Instances, MAX_EARLIER_STATES, build_instance_key, join_hashes};
use super::pending_uploads::PendingUploads;
use super::stored::{StoredFile, StoredFiles, is_file_changed};
use crate::client::GatewayClient;

fn build_time_key(sha256: &str) -> u64 {
    hash_text(&format!("modification times of {sha256}"))
}

fn build_time_value(time_hash: u32, source: &str) -> u64 {
    join_hashes(time_hash, hash_source(source))
}

/// Stands for the sources whose documents `add` has replaced or deleted.
const RETIRED_SOURCE: &str = "";

fn build_inode_key(source: &str) -> u64 {
    hash_text(&format!("inode of {source}"))
}

/// These values are never removed. Each has a hash of a volume, and then the [`hash_source`] of a file
/// that had the bytes `sha256` there.
fn build_sighting_key(sha256: &str) -> u64 {
    hash_text(&format!("sightings of {sha256}"))
}

/// In place of a volume, this states that `add` has replaced the document of that source.
const REPLACED_VOLUME_HASH: u32 = 0;

/// Likewise, that this release has planned an upload of the file.
const UPLOADED_VOLUME_HASH: u32 = 1;

fn add_sighting_value(fingerprints: &mut FileSet, sha256: &str, volume_hash: u32, source: &str) {
    let value = join_hashes(volume_hash, hash_source(source));
    fingerprints.add_value(build_sighting_key(sha256), value);
}

/// Records that this release is about to store `file` as `source`.
pub(super) fn add_upload_sighting(fingerprints: &mut FileSet, file: &InputFile, source: &str) {
    add_sighting_value(fingerprints, &file.sha256, UPLOADED_VOLUME_HASH, source);
}

/// Records that the file at `source` may be an edited version of the bytes `sha256`.
pub(super) fn add_replaced_source(fingerprints: &mut FileSet, sha256: &str, source: &str) {
    add_sighting_value(fingerprints, sha256, REPLACED_VOLUME_HASH, source);
}

/// Returns the identity under which the labels and origins of an inode are recorded.
pub(super) fn build_inode_identity(inode_hash: u64) -> String {
    format!("inode {inode_hash:016x}")
}

pub(super) struct FileStates {
    history: FileHistory,
    pub instances: Instances,
    /// The hashes of the modification times, by their key and the [`hash_source`] of their file.
    times: HashMap<(u64, u32), Vec<u32>>,
    /// The keys of the sightings of the vanished documents' bytes, each with a [`hash_source`].
    sightings: HashSet<(u64, u32)>,
    /// The [`build_time_key`] and the time hash of each file without a document, by its inode.
    new_files: HashMap<u64, (u64, u32)>,
}

impl FileStates {
    pub async fn fetch(
        gateway: &GatewayClient,
        input: &Input,
        stored_files: &StoredFiles<'_>,
    ) -> Result<Self> {
        let mut keys = PendingUploads::list_keys(input, stored_files);
        let (mut time_keys, mut sighting_keys) = (Vec::new(), Vec::new());
        for file in &input.files {
            keys.extend(file.iter_sources().map(build_inode_key));
            keys.push(build_instance_key(&file.sha256));
            if is_file_changed(file, stored_files) {
                keys.push(build_sighting_key(&file.sha256));
            }
            time_keys.push(build_time_key(&file.sha256));
        }
        for stored in stored_files.values() {
            let sha256 = stored.document.sha256.as_deref();
            keys.push(build_inode_key(stored.get_source()));
            time_keys.extend(sha256.map(build_time_key));
            sighting_keys.extend(sha256.filter(|_| stored.has_vanished).map(build_sighting_key));
            keys.extend(sha256.map(build_instance_key));
            let needs_uploads = stored.is_second_id() || stored.is_outdated();
            keys.extend(sha256.filter(|_| needs_uploads).map(build_sighting_key));
        }
        keys.extend(&sighting_keys);
        for list in [&mut keys, &mut time_keys, &mut sighting_keys] {
            list.sort_unstable();
            list.dedup();
        }
        let mut candidates = FileSet::from_keys(keys.into_iter().chain(time_keys.iter().copied()));
        for file in &input.files {
            candidates.add_file(&build_shared_identity(&file.id), "");
            file.iter_sources().for_each(|source| candidates.add_file(source, ""));
        }
        let history = candidates.find_in_cluster(gateway).await?;
        let mut times = HashMap::<_, Vec<_>>::new();
        for key in time_keys {
            for value in history.iter_values(key) {
                times.entry((key, value as u32)).or_default().push((value >> 32) as u32);
            }
        }
        let list_sightings = |key| history.iter_values(key).map(move |value| (key, value as u32));
        let sightings = sighting_keys.into_iter().flat_map(list_sightings).collect();
        let new_files = input.files.iter().filter(|file| !stored_files.contains_key(&file.id));
        let new_files = new_files
            .filter_map(|file| {
                Some((file.inode_hash?, (build_time_key(&file.sha256), file.time_hash)))
            })
            .collect();
        let instances = Instances::new(&history, input, stored_files);
        Ok(Self { history, instances, times, sightings, new_files })
    }

    /// Whether `inode_hash` is that of a moved file whose document a user deleted, before `source`
    /// got the other bytes `sha256`. After an edit, only the inode leads to its labels.
    fn is_moved_deletion(&self, inode_hash: u64, source: &str, sha256: &str) -> bool {
        self.new_files.get(&inode_hash).is_some_and(|&(key, time_hash)| {
            key != build_time_key(sha256)
                && self.history.has_value(key, build_time_value(time_hash, source))
        })
    }

    pub fn get_pending_uploads(&self) -> PendingUploads<'_> {
        PendingUploads(&self.history)
    }

    /// Whether this release has seen the file of the vanished `document` with its bytes.
    pub fn was_seen(&self, document: &DocumentResponse) -> bool {
        document.sha256.as_ref().zip(document.source.as_ref()).is_some_and(|(sha256, source)| {
            self.sightings.contains(&(build_sighting_key(sha256), hash_source(source)))
        })
    }

    /// Whether this release has uploaded the bytes and the source of `document`, under any ID. It must
    /// be outdated, or the second ID of a file.
    pub fn was_uploaded(&self, document: &DocumentResponse) -> bool {
        document.sha256.as_ref().zip(document.source.as_ref()).is_some_and(|(sha256, source)| {
            let value = join_hashes(UPLOADED_VOLUME_HASH, hash_source(source));
            self.history.has_value(build_sighting_key(sha256), value)
        })
    }

    /// Whether the source `source_hash` had the bytes of the changed `file` on the volume of that file.
    pub fn was_on_volume(&self, file: &InputFile, source_hash: u32) -> bool {
        let value = join_hashes(file.volume_hash, source_hash);
        self.history.has_value(build_sighting_key(&file.sha256), value)
    }

    /// Iterates over the [`hash_source`] of each [`add_replaced_source`] of a vanished document's bytes.
    pub fn iter_replaced_sources(&self, sha256: &str) -> impl Iterator<Item = u32> {
        let values = self.history.iter_values(build_sighting_key(sha256));
        values
            .filter(|value| (value >> 32) as u32 == REPLACED_VOLUME_HASH)
            .map(|value| value as u32)
    }

    /// Returns the modification times with which the source `source_hash` had the bytes `sha256`.
    /// They stay after a user's delete, but not after `add` has replaced or deleted the document.
    pub fn get_times(&self, sha256: &str, source_hash: u32) -> &[u32] {
        self.times.get(&(build_time_key(sha256), source_hash)).map_or(&[], Vec::as_slice)
    }

    /// Returns how many sources have had the bytes and the modification time of `file`.
    pub fn count_equal_sources(&self, file: &InputFile) -> usize {
        let values = self.history.iter_values(build_time_key(&file.sha256));
        values.filter(|value| (value >> 32) as u32 == file.time_hash).count()
    }

    pub fn get_document_times(&self, document: &DocumentResponse) -> &[u32] {
        let version = document.sha256.as_ref().zip(document.source.as_ref());
        version.map_or(&[], |(sha256, source)| self.get_times(sha256, hash_source(source)))
    }

    /// Whether a version of a file of the input was recorded before this command.
    pub fn has_version(&self, identity: &str, version: &str) -> bool {
        self.history.has_version(identity, version)
    }

    /// Records the modification time, the inode and the volume of `file`, whose document has or had `source`.
    /// `is_stored` if this command has changed that document's content or source.
    pub fn add_file(
        &self,
        changes: &mut FileChanges,
        file: &InputFile,
        source: &str,
        is_stored: bool,
    ) {
        let key = build_time_key(&file.sha256);
        if is_stored {
            for source_hash in self.instances.revoke_deletions(&mut changes.removed, file) {
                for &time_hash in self.get_times(&file.sha256, source_hash) {
                    changes.removed.add_value(key, join_hashes(time_hash, source_hash));
                    changes.inserted.add_value(key, build_time_value(time_hash, RETIRED_SOURCE));
                }
            }
        }
        self.instances.add_file(&mut changes.inserted, file, source, is_stored);
        let is_time_new = !self.history.has_value(key, build_time_value(file.time_hash, source));
        // Another command may have removed it since.
        if is_stored || is_time_new {
            changes.inserted.add_value(key, build_time_value(file.time_hash, source));
        }
        let is_inode_new = |hash| !self.history.has_value(build_inode_key(source), hash);
        if is_time_new || file.inode_hash.is_some_and(is_inode_new) {
            add_sighting_value(&mut changes.inserted, &file.sha256, file.volume_hash, source);
        }
        if let Some(inode_hash) = file.inode_hash {
            add_inode(&mut changes.inserted, inode_hash, source);
        }
    }

    /// Removes the modification times, the instances and the inodes of `source` that `file` does not have.
    /// Unless it `has_document`, they are kept if they may be those of a deleted file that has moved.
    pub fn remove_earlier_states(
        &self,
        changes: &mut FileChanges,
        file: &InputFile,
        source: &str,
        labels: &[String],
        has_document: bool,
    ) {
        let times = self.get_times(&file.sha256, hash_source(source));
        if has_document {
            self.instances.remove_obsolete_records(&mut changes.removed, file, source);
        } else if self.instances.has_other_instance(file, source)
            && times.len().max(self.iter_inodes(source).count()) <= MAX_EARLIER_STATES
        {
            return;
        }
        let key = build_time_key(&file.sha256);
        for &time_hash in times {
            if time_hash != file.time_hash {
                changes.removed.add_value(key, build_time_value(time_hash, source));
            }
        }
        // Some file systems number their inodes anew at each mount, which must not fill the set.
        if !times.is_empty() {
            for inode_hash in self.iter_other_inodes(source, file.inode_hash) {
                if self.is_moved_deletion(inode_hash, source, &file.sha256) {
                    continue;
                }
                add_inode(&mut changes.removed, inode_hash, source);
                changes.removed.add_labels(&build_inode_identity(inode_hash), labels);
            }
        }
    }

    /// Records that `add` replaces or deletes `stored`, which is no decision about its file. Its
    /// labels stay known by each inode that its path had, other than `current_inode`.
    pub fn retire_document(
        &self,
        changes: &mut FileChanges,
        stored: &StoredFile<'_>,
        current_inode: Option<u64>,
    ) {
        let document = &stored.document;
        let Some((sha256, source)) = document.sha256.as_ref().zip(document.source.as_ref()) else {
            return;
        };
        self.get_pending_uploads().remove_document_uploads(changes, document);
        self.instances.retire_document(changes, stored, sha256);
        for &time_hash in self.get_document_times(document) {
            let key = build_time_key(sha256);
            changes.removed.add_value(key, build_time_value(time_hash, source));
            changes.inserted.add_value(key, build_time_value(time_hash, RETIRED_SOURCE));
        }
        for inode_hash in self.iter_other_inodes(source, current_inode) {
            changes.inserted.add_labels(&build_inode_identity(inode_hash), &document.keywords);
            if !self.is_moved_deletion(inode_hash, source, sha256) {
                add_inode(&mut changes.removed, inode_hash, source);
            }
        }
    }

    pub fn iter_inodes(&self, source: &str) -> impl Iterator<Item = u64> {
        self.history.iter_values(build_inode_key(source))
    }

    fn iter_other_inodes(&self, source: &str, current: Option<u64>) -> impl Iterator<Item = u64> {
        self.iter_inodes(source).filter(move |&inode_hash| Some(inode_hash) != current)
    }
}

fn add_inode(fingerprints: &mut FileSet, inode_hash: u64, source: &str) {
    fingerprints.add_value(build_inode_key(source), inode_hash);
    fingerprints.add_source_origin(&build_inode_identity(inode_hash), "", source);
}
