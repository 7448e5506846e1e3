//! The directories whose complete listing has included a version of a file.
//!
//! A command that adds one file or a subdirectory, or from which documents are hidden, may not notice
//! that a directory has lost its files. So what it stores does not show that this directory is mounted.

use std::collections::BTreeSet;

use anyhow::Result;
use sealdex_api::{DocumentResponse, hash_text, iter_source_directories};

use super::added_files::{FileChanges, FileHistory, FileSet, hash_source};
use super::input::{Input, InputFile};
use super::stored::{StoredFile, StoredFiles};
use crate::client::GatewayClient;

const TIME_HASH_MASK: u64 = 0xffff_ff00;

/// A value has hashes of the SHA-256 and of the modification time, and in its last byte the number of
/// the file's ancestors that were listed.
fn build_listing_value(file: &InputFile, directory_count: usize) -> u64 {
    u64::from(hash_source(&file.sha256)) << 32
        | u64::from(file.time_hash) & TIME_HASH_MASK
        | directory_count.min(u8::MAX.into()) as u64
}

/// A file that is created again with the same bytes, such as `desktop.ini`, is another version.
fn is_same_version(value: u64, file: &InputFile) -> bool {
    value >> 8 == build_listing_value(file, 0) >> 8
}

fn has_content(value: u64, sha256: &str) -> bool {
    (value >> 32) as u32 == hash_source(sha256)
}

fn build_listing_key(caller_hash: u64, id: &str) -> u64 {
    hash_text(&format!("listed by {caller_hash}: {id}"))
}

pub(super) struct Listings {
    history: FileHistory,
    /// Whose listings count, ending with this command's caller. 0 is anyone without a restriction.
    caller_hashes: Vec<u64>,
}

impl Listings {
    pub async fn fetch(
        gateway: &GatewayClient,
        stored_files: &StoredFiles<'_>,
        is_restricted: bool,
    ) -> Result<Self> {
        let own_hash = is_restricted.then(|| gateway.get_api_key_hash());
        let caller_hashes = Vec::from_iter([0].into_iter().chain(own_hash));
        let ids = || stored_files.iter().filter(|(_, file)| file.directory.is_some());
        let list_keys = |&caller| ids().map(move |(id, _)| build_listing_key(caller, id));
        let candidates = FileSet::from_keys(caller_hashes.iter().flat_map(list_keys));
        Ok(Self { history: candidates.find_in_cluster(gateway).await?, caller_hashes })
    }

    /// Returns how many ancestors of the file of `stored` were listed together with this version.
    pub fn count_directories(&self, stored: &StoredFile) -> usize {
        let DocumentResponse { id, sha256, .. } = &stored.document;
        let keys = self.caller_hashes.iter().map(|&caller| build_listing_key(caller, id));
        let is_current = |&value: &u64| match stored.input_file {
            Some(file) => is_same_version(value, file),
            None => has_content(value, sha256.as_deref().unwrap_or_default()),
        };
        let values = keys.flat_map(|key| self.history.iter_values(key)).filter(is_current);
        values.map(|value| value as u8).max().unwrap_or(0).into()
    }

    /// Records that this command has listed the files of `input`, in the directories below the `lost`.
    pub async fn record_files(
        &self,
        gateway: &GatewayClient,
        input: &Input,
        stored_files: &StoredFiles<'_>,
        lost: &BTreeSet<&str>,
    ) -> Result<()> {
        let caller_hash = self.caller_hashes.last().copied().unwrap_or_default();
        let mut changes = FileChanges::default();
        for file in &input.files {
            let is_listed = |parent: &&str| {
                !lost.contains(parent) && input.find_given_directory(parent).is_some()
            };
            let count = iter_source_directories(&file.source).take_while(is_listed).count();
            let key = build_listing_key(caller_hash, &file.id);
            let value = build_listing_value(file, count);
            if count > 0 && !self.history.has_value(key, value) {
                changes.inserted.add_value(key, value);
            }
            // The upload of `file` may have failed.
            let stored = stored_files.get(&file.id).and_then(|old| old.document.sha256.as_ref());
            let stored = stored.filter(|&hash| *hash != file.sha256);
            for value in self.history.iter_values(key) {
                if !is_same_version(value, file)
                    && stored.is_none_or(|hash| !has_content(value, hash))
                {
                    changes.removed.add_value(key, value);
                }
            }
        }
        changes.apply_to_cluster(gateway).await
    }
}
