//! The labels that all files under a directory had at the last `add`, by each spelling of its path.
//!
//! They outlast those files and their documents, and also apply to the target of a link.

use std::collections::{HashMap, HashSet};

use anyhow::Result;
use sealdex_api::{FileFingerprint, get_source_directory, hash_text, iter_source_directories};

use super::added_files::{FileChanges, FileHistory, FileSet, RecordedLabels, hash_labels};
use super::input::{Input, InputFile};
use super::labeler::find_protected_hashes;
use crate::client::GatewayClient;

/// Every recorded directory has this value, also if its files have no label in common.
const MARKER_VALUE: u64 = FileFingerprint::LABEL_MARKER;

fn build_directory_key(directory: &str) -> u64 {
    hash_text(&format!("common labels of {directory}"))
}

pub(super) struct CommonLabels {
    history: FileHistory,
    protected_hashes: HashSet<u64>,
}

impl CommonLabels {
    pub async fn fetch(gateway: &GatewayClient, input: &Input) -> Result<Self> {
        let sources = input.files.iter().flat_map(InputFile::iter_sources);
        let directories: HashSet<_> = sources.flat_map(iter_source_directories).collect();
        let candidates = FileSet::from_keys(directories.into_iter().map(build_directory_key));
        let history = candidates.find_in_cluster(gateway).await?;
        let protected_hashes = find_protected_hashes(gateway, history.list_values()).await?;
        Ok(Self { history, protected_hashes })
    }

    /// Returns the walled or held labels of `directory`, if it is recorded.
    pub fn find_protected_labels(&self, directory: &str) -> Option<RecordedLabels> {
        let key = build_directory_key(directory);
        let hashes = self.history.iter_values(key);
        let protected = hashes.filter(|hash| self.protected_hashes.contains(hash));
        self.history.has_value(key, MARKER_VALUE).then(|| RecordedLabels(protected.collect()))
    }

    /// Records the labels of `files`, which have documents. A directory gains labels only if `input`
    /// has all its files, and only if some are directly in it.
    pub fn add_files(
        &self,
        changes: &mut FileChanges,
        input: &Input,
        files: &[(&InputFile, &[String])],
    ) {
        let mut common_labels = HashMap::<_, Vec<_>>::new();
        let mut parents = HashSet::new();
        for (file, labels) in files {
            parents.extend(file.iter_sources().map(get_source_directory));
            for directory in file.iter_sources().flat_map(iter_source_directories) {
                let common = common_labels.entry(directory).or_insert_with(|| labels.to_vec());
                common.retain(|label| labels.contains(label));
            }
        }
        let scanned = input.list_scanned_tree();
        for (directory, labels) in common_labels {
            let key = build_directory_key(directory);
            let mut values = hash_labels(&labels);
            values.insert(MARKER_VALUE);
            let obsolete = self.history.iter_values(key).filter(|value| !values.contains(value));
            obsolete.for_each(|value| changes.removed.add_value(key, value));
            if parents.contains(directory) && scanned.contains(directory) {
                values.into_iter().for_each(|value| changes.inserted.add_value(key, value));
            }
        }
    }
}
