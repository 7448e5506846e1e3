//! What identifies a stored file besides its path and its bytes: its modification time, its inode,
//! and the nonce of an upload whose outcome is not recorded yet.

use std::collections::HashMap;

use anyhow::Result;
use sealdex_api::{DocumentResponse, hash_text};

use super::added_files::{FileChanges, FileHistory, FileSet, build_shared_identity, hash_source};
use super::input::{Input, InputFile};
use super::stored::StoredFiles;
use crate::client::GatewayClient;

fn build_time_key(sha256: &str) -> u64 {
    hash_text(&format!("modification times of {sha256}"))
}

fn build_time_value(time_hash: u32, source: &str) -> u64 {
    u64::from(time_hash) << 32 | u64::from(hash_source(source))
}

/// Stands for the sources whose documents `add` has replaced or deleted.
const RETIRED_SOURCE: &str = "";

fn build_inode_key(source: &str) -> u64 {
    hash_text(&format!("inode of {source}"))
}

fn build_nonce_key(id: &str) -> u64 {
    hash_text(&format!("upload nonce of {id}"))
}

/// Returns the identity under which the labels and origins of an inode are recorded.
pub(super) fn build_inode_identity(inode_hash: u64) -> String {
    format!("inode {inode_hash:016x}")
}

pub(super) struct FileStates {
    history: FileHistory,
    /// The hashes of the modification times, by their key and the [`hash_source`] of their file.
    times: HashMap<(u64, u32), Vec<u32>>,
}

impl FileStates {
    pub async fn fetch(
        gateway: &GatewayClient,
        input: &Input,
        stored_files: &StoredFiles<'_>,
    ) -> Result<Self> {
        let (mut keys, mut time_keys) = (Vec::new(), Vec::new());
        for file in &input.files {
            keys.extend(file.iter_sources().map(build_inode_key));
            keys.push(build_nonce_key(&file.id));
            time_keys.push(build_time_key(&file.sha256));
        }
        for stored in stored_files.values() {
            let DocumentResponse { id, sha256, .. } = &stored.document;
            keys.extend([build_inode_key(stored.get_source()), build_nonce_key(id)]);
            time_keys.extend(sha256.as_deref().map(build_time_key));
        }
        for list in [&mut keys, &mut time_keys] {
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
        Ok(Self { history, times })
    }

    /// Returns the modification times with which the source `source_hash` had the bytes `sha256`.
    /// They stay after a user's delete, but not after `add` has replaced or deleted the document.
    pub fn get_times(&self, sha256: &str, source_hash: u32) -> &[u32] {
        self.times.get(&(build_time_key(sha256), source_hash)).map_or(&[], Vec::as_slice)
    }

    /// Whether more than one source has had the bytes and the modification time of `file`.
    pub fn has_copies(&self, file: &InputFile) -> bool {
        let values = self.history.iter_values(build_time_key(&file.sha256));
        values.filter(|value| (value >> 32) as u32 == file.time_hash).nth(1).is_some()
    }

    pub fn get_document_times(&self, document: &DocumentResponse) -> &[u32] {
        let version = document.sha256.as_ref().zip(document.source.as_ref());
        version.map_or(&[], |(sha256, source)| self.get_times(sha256, hash_source(source)))
    }

    /// Whether a version of a file of the input was recorded before this command.
    pub fn has_version(&self, identity: &str, version: &str) -> bool {
        self.history.has_version(identity, version)
    }

    /// Returns the nonce of an upload to `id` that an earlier command may have sent.
    pub fn find_nonce(&self, id: &str) -> Option<u64> {
        self.history.iter_values(build_nonce_key(id)).min()
    }

    /// Puts `nonce` in place of the recorded nonces of `id`.
    pub fn replace_nonce(&self, changes: &mut FileChanges, id: &str, nonce: Option<u64>) {
        let key = build_nonce_key(id);
        let others = self.history.iter_values(key).filter(|&other| Some(other) != nonce);
        others.for_each(|other| changes.removed.add_value(key, other));
        nonce.inspect(|&nonce| changes.inserted.add_value(key, nonce));
    }

    /// Removes the recorded nonces of `id`, and the `nonce` that this command has recorded.
    pub fn remove_nonces(&self, changes: &mut FileChanges, id: &str, nonce: Option<u64>) {
        self.replace_nonce(changes, id, None);
        nonce.inspect(|&nonce| changes.removed.add_value(build_nonce_key(id), nonce));
    }

    /// Records the modification time and the inode of `file`, whose document has or had `source`.
    /// `is_stored` if this command has changed that document's content or source.
    pub fn add_file(
        &self,
        changes: &mut FileChanges,
        file: &InputFile,
        source: &str,
        labels: &[String],
        is_stored: bool,
    ) {
        let key = build_time_key(&file.sha256);
        // Another command may have removed it since.
        if is_stored || !self.history.has_value(key, build_time_value(file.time_hash, source)) {
            changes.inserted.add_value(key, build_time_value(file.time_hash, source));
        }
        for &time_hash in self.get_times(&file.sha256, hash_source(source)) {
            if time_hash != file.time_hash {
                changes.removed.add_value(key, build_time_value(time_hash, source));
            }
        }
        if let Some(inode_hash) = file.inode_hash {
            add_inode(&mut changes.inserted, inode_hash, source);
        }
        // Some file systems number their inodes anew at each mount, which must not fill the set.
        if !self.get_times(&file.sha256, hash_source(source)).is_empty() {
            for inode_hash in self.iter_other_inodes(source, file.inode_hash) {
                add_inode(&mut changes.removed, inode_hash, source);
                changes.removed.add_labels(&build_inode_identity(inode_hash), labels);
            }
        }
    }

    /// Records that `add` replaces or deletes `document`, which is no decision about its file. Its
    /// labels stay known by each inode that its path had, other than `current_inode`.
    pub fn retire_document(
        &self,
        changes: &mut FileChanges,
        document: &DocumentResponse,
        current_inode: Option<u64>,
    ) {
        let Some((sha256, source)) = document.sha256.as_ref().zip(document.source.as_ref()) else {
            return;
        };
        for &time_hash in self.get_document_times(document) {
            let key = build_time_key(sha256);
            changes.removed.add_value(key, build_time_value(time_hash, source));
            changes.inserted.add_value(key, build_time_value(time_hash, RETIRED_SOURCE));
        }
        for inode_hash in self.iter_other_inodes(source, current_inode) {
            changes.inserted.add_labels(&build_inode_identity(inode_hash), &document.keywords);
            add_inode(&mut changes.removed, inode_hash, source);
        }
    }

    fn iter_other_inodes(&self, source: &str, current: Option<u64>) -> impl Iterator<Item = u64> {
        let inodes = self.history.iter_values(build_inode_key(source));
        inodes.filter(move |&inode_hash| Some(inode_hash) != current)
    }
}

fn add_inode(fingerprints: &mut FileSet, inode_hash: u64, source: &str) {
    fingerprints.add_value(build_inode_key(source), inode_hash);
    fingerprints.add_source_origin(&build_inode_identity(inode_hash), "", source);
}
