//! The cluster's set of added files. A file in it that has no document was deleted on purpose.

use std::collections::{HashMap, HashSet};

use anyhow::Result;
use futures::{StreamExt, TryStreamExt};
use reqwest::Method;
use sealdex_api::{AddedFiles, FileFingerprint, hash_label, hash_text, iter_source_directories};
use sealdex_text::list_deniable_labels;
use serde::de::{DeserializeOwned, IgnoredAny};

use crate::client::GatewayClient;

const MAX_REQUEST_FINGERPRINTS: usize = 25_000;
const MAX_CONCURRENT_BUCKETS: usize = 16;

/// Returns the identity of all files at any depth of `directory` with the file name of `source`.
/// Without `directory`, a writer could test whether any walled file has a name.
pub(super) fn build_name_identity(directory: &str, source: &str) -> String {
    format!("name {directory}{}", source.rsplit('/').next().unwrap_or(source))
}

/// Returns the [`build_name_identity`] for each directory of `source` that is within `roots`.
pub(super) fn list_name_identities(roots: &HashSet<&str>, source: &str) -> Vec<String> {
    let directories = Vec::from_iter(iter_source_directories(source));
    let scanned = directories.into_iter().rev().skip_while(|directory| !roots.contains(directory));
    scanned.map(|directory| build_name_identity(directory, source)).collect()
}

/// `identity` is a file's source, its SHA-256 or its [`build_name_identity`].
fn build_label_key(identity: &str) -> u64 {
    hash_text(&format!("labels of {identity}"))
}

fn build_origin_key(identity: &str) -> u64 {
    hash_text(&format!("origins of {identity}"))
}

pub(super) fn hash_source(source: &str) -> u32 {
    hash_text(source) as u32
}

fn hash_labels(labels: &[String]) -> HashSet<u64> {
    labels
        .iter()
        .flat_map(|label| list_deniable_labels(label))
        .map(|label| hash_label(&label))
        .collect()
}

/// Where an earlier command found a file, as two results of [`hash_source`].
pub(super) struct Origin {
    /// The directory that the command added.
    pub directory: u32,
    pub source: u32,
}

pub(super) struct IdentitySet(HashSet<u64>);

impl IdentitySet {
    pub fn contains_identity(&self, identity: &str) -> bool {
        self.0.contains(&build_origin_key(identity))
    }
}

/// The second halves of the cluster's fingerprints, by their first half.
#[derive(Default)]
pub(super) struct FileHistory(HashMap<u64, HashSet<u64>>);

impl FileHistory {
    pub fn has_source(&self, source: &str) -> bool {
        self.0.contains_key(&hash_text(source))
    }

    pub fn has_version(&self, source: &str, sha256: &str) -> bool {
        self.0.get(&hash_text(source)).is_some_and(|hashes| hashes.contains(&hash_text(sha256)))
    }

    /// Returns the identities with an origin for which `is_selected` holds.
    pub fn select_origins(&self, is_selected: impl Fn(Origin) -> bool) -> IdentitySet {
        let decode =
            |&value: &u64| Origin { directory: (value >> 32) as u32, source: value as u32 };
        let entries =
            self.0.iter().filter(|(_, values)| values.iter().map(decode).any(&is_selected));
        IdentitySet(entries.map(|(&key, _)| key).collect())
    }

    pub fn list_values(&self) -> HashSet<u64> {
        self.0.values().flatten().copied().collect()
    }

    pub fn retain_values(&mut self, kept: &HashSet<u64>) {
        self.0.values_mut().for_each(|values| values.retain(|value| kept.contains(value)));
    }

    /// Whether none of `labels` has the name of some label that was recorded for `identity`.
    pub fn has_missing_label_name(&self, identity: &str, labels: &[String]) -> bool {
        let mut recorded = self.0.get(&build_label_key(identity)).into_iter().flatten();
        let current = hash_labels(labels);
        recorded.any(|old| current.iter().all(|new| new >> 48 != old >> 48))
    }

    pub fn get_labels(&self, identity: &str) -> RecordedLabels {
        RecordedLabels(self.0.get(&build_label_key(identity)).cloned().unwrap_or_default())
    }
}

/// The hashes of labels that an earlier command saw.
#[derive(Clone, Default)]
pub(super) struct RecordedLabels(HashSet<u64>);

impl RecordedLabels {
    pub fn retain_common(&mut self, other: &Self) {
        self.0.retain(|label| other.0.contains(label));
    }

    /// Whether `labels` neither has nor replaces one of these.
    pub fn has_missing_label(&self, labels: &[String]) -> bool {
        let current = hash_labels(labels);
        let is_replaced = |old: &u64| current.difference(&self.0).any(|new| new >> 48 == old >> 48);
        !self.0.difference(&current).all(is_replaced)
    }
}

/// Fingerprints by bucket. The versions of the files in one directory share a bucket.
#[derive(Default)]
pub(super) struct FileSet(HashMap<u8, Vec<FileFingerprint>>);

impl FileSet {
    pub fn add_file(&mut self, source: &str, sha256: &str) {
        let bucket = hash_text(iter_source_directories(source).next().unwrap_or(source)) as u8;
        self.add_fingerprint(bucket, hash_text(source), hash_text(sha256));
    }

    pub fn add_label(&mut self, identity: &str, label: &str) {
        let key = build_label_key(identity);
        self.add_fingerprint(key as u8, key, hash_label(label));
    }

    /// Records each meaning of `labels` that a wall could deny.
    pub fn add_labels(&mut self, identity: &str, labels: &[String]) {
        for label in labels.iter().flat_map(|label| list_deniable_labels(label)) {
            self.add_label(identity, &label);
        }
    }

    /// Records, for its name and for its bytes, that adding `directory` found the file `source`.
    pub fn add_origins(&mut self, directory: &str, source: &str, sha256: Option<&str>) {
        let value = u64::from(hash_source(directory)) << 32 | u64::from(hash_source(source));
        for identity in sha256.into_iter().chain([&*build_name_identity(directory, source)]) {
            self.add_origin(identity, value);
        }
    }

    pub fn add_origin(&mut self, identity: &str, value: u64) {
        let key = build_origin_key(identity);
        self.add_fingerprint(key as u8, key, value);
    }

    fn add_fingerprint(&mut self, bucket: u8, key: u64, value: u64) {
        let bytes = (u128::from(key) << 64 | u128::from(value)).to_be_bytes();
        self.0.entry(bucket).or_default().push(FileFingerprint(bytes));
    }

    /// Returns the cluster's fingerprints that have the first half of one of these.
    pub async fn find_in_cluster(self, gateway: &GatewayClient) -> Result<FileHistory> {
        let replies: Vec<AddedFiles> = self.send_buckets(gateway, "/v1/added-files/find").await?;
        let mut history = FileHistory::default();
        for fingerprint in replies.into_iter().flat_map(|reply| reply.fingerprints) {
            let bits = u128::from_be_bytes(fingerprint.0);
            history.0.entry((bits >> 64) as u64).or_default().insert(bits as u64);
        }
        Ok(history)
    }

    pub async fn insert_into_cluster(self, gateway: &GatewayClient) -> Result<()> {
        self.send_buckets::<IgnoredAny>(gateway, "/v1/added-files/insert").await.map(drop)
    }

    pub async fn remove_from_cluster(self, gateway: &GatewayClient) -> Result<()> {
        self.send_buckets::<IgnoredAny>(gateway, "/v1/added-files/remove").await.map(drop)
    }

    async fn send_buckets<T: DeserializeOwned>(
        self,
        gateway: &GatewayClient,
        path: &str,
    ) -> Result<Vec<T>> {
        let send_bucket = async |(bucket, fingerprints): (u8, Vec<FileFingerprint>)| {
            let mut replies = Vec::new();
            for chunk in fingerprints.chunks(MAX_REQUEST_FINGERPRINTS) {
                let body = AddedFiles { bucket, fingerprints: chunk.to_vec() };
                replies.push(gateway.send_json(Method::POST, path, &body).await?);
            }
            Ok(replies)
        };
        let requests = futures::stream::iter(self.0).map(send_bucket);
        requests.buffer_unordered(MAX_CONCURRENT_BUCKETS).try_concat().await
    }
}
