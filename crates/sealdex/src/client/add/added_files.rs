//! The cluster's set of added files. A file in it that has no document was deleted on purpose.

use std::collections::{HashMap, HashSet};

use anyhow::Result;
use futures::{StreamExt, TryStreamExt};
use reqwest::{Method, RequestBuilder, Response};
use sealdex_api::{
    AddedFiles, FileFingerprint, encode_day_hash, hash_label, hash_text, iter_source_directories,
};
use sealdex_text::{DocumentDate, list_deniable_labels};
use serde::de::{DeserializeOwned, IgnoredAny};

use crate::client::GatewayClient;

const MAX_REQUEST_FINGERPRINTS: usize = 25_000;
const MAX_CONCURRENT_BUCKETS: usize = 16;
const HOST_NAME_PREFIX: &str = "labelled name ";

pub(super) fn get_file_name(source: &str) -> &str {
    source.rsplit('/').next().unwrap_or(source)
}

/// Returns the identity of all files at any depth of `directory` with the file name of `source`.
pub(super) fn build_name_identity(directory: &str, source: &str) -> String {
    format!("name {directory}{}", get_file_name(source))
}

/// Returns the identity of all labelled files with the host and the file name of `source`.
pub(super) fn build_host_name_identity(source: &str) -> String {
    let host = source.split('/').next().unwrap_or(source);
    format!("{HOST_NAME_PREFIX}{host}{}", get_file_name(source))
}

/// Returns what stands for a source in the versions of `id`, because an ID can have several sources
/// and a source several IDs.
pub(super) fn build_shared_identity(id: &str) -> String {
    format!("document {id}")
}

/// Returns what stands for the SHA-256 under a [`build_shared_identity`]. A relative ID can also be
/// that of an equal file in another directory.
pub(super) fn build_shared_version(source: &str, sha256: &str) -> String {
    format!("{sha256} {source}")
}

/// Returns the [`build_name_identity`] for each directory of `source` that is within `roots`.
pub(super) fn list_name_identities(roots: &HashSet<&str>, source: &str) -> Vec<String> {
    let directories = Vec::from_iter(iter_source_directories(source));
    let scanned = directories.into_iter().rev().skip_while(|directory| !roots.contains(directory));
    scanned.map(|directory| build_name_identity(directory, source)).collect()
}

/// `identity` is a file's source, its SHA-256 or its [`build_name_identity`].
fn build_label_key(identity: &str) -> u64 {
    build_key("labels", identity)
}

fn build_origin_key(identity: &str) -> u64 {
    build_key("origins", identity)
}

/// A caller behind a wall must not learn whether any file of a host has a given name.
fn build_key(kind: &str, identity: &str) -> u64 {
    let key = hash_text(&format!("{kind} of {identity}"));
    if identity.starts_with(HOST_NAME_PREFIX) {
        FileFingerprint::build_private_key(key)
    } else {
        key
    }
}

pub(super) fn hash_source(source: &str) -> u32 {
    hash_text(source) as u32
}

pub(super) fn hash_labels(labels: &[String]) -> HashSet<u64> {
    let dates = labels.iter().filter_map(|label| DocumentDate::from_label(label.as_bytes()));
    labels
        .iter()
        .flat_map(|label| list_deniable_labels(label))
        .map(|label| hash_label(&label))
        .chain(dates.map(|date| encode_day_hash(date.get_day())))
        .collect()
}

/// Where an earlier command found a file, as two results of [`hash_source`].
pub(super) struct Origin {
    /// For a file name, the directory that the command added. For bytes, any that contains `source`.
    pub directory: u32,
    pub source: u32,
}

impl Origin {
    fn decode(value: u64) -> Self {
        Self { directory: (value >> 32) as u32, source: value as u32 }
    }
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
        let has_origin =
            |values: &HashSet<u64>| values.iter().copied().map(Origin::decode).any(&is_selected);
        let entries = self.0.iter().filter(|(_, values)| has_origin(values));
        IdentitySet(entries.map(|(&key, _)| key).collect())
    }

    pub fn iter_origins(&self, identity: &str) -> impl Iterator<Item = Origin> + use<'_> {
        self.iter_values(build_origin_key(identity)).map(Origin::decode)
    }

    pub fn iter_values(&self, key: u64) -> impl Iterator<Item = u64> {
        self.0.get(&key).into_iter().flatten().copied()
    }

    pub fn iter_pairs(&self) -> impl Iterator<Item = (u64, u64)> {
        self.0.iter().flat_map(|(&key, values)| values.iter().map(move |&value| (key, value)))
    }

    pub fn has_value(&self, key: u64, value: u64) -> bool {
        self.0.get(&key).is_some_and(|values| values.contains(&value))
    }

    /// Puts `values` in place of those of `key` that are `is_replaced`. Returns whether they differ.
    pub fn replace_values(
        &mut self,
        key: u64,
        is_replaced: impl Fn(u64) -> bool,
        values: Vec<u64>,
    ) -> bool {
        let current = self.0.entry(key).or_default();
        let replaced = HashSet::from_iter(current.extract_if(|&value| is_replaced(value)));
        current.extend(&values);
        replaced != HashSet::<_>::from_iter(values)
    }

    pub fn has_labels(&self, identity: &str) -> bool {
        self.iter_values(build_label_key(identity)).next().is_some()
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
pub(super) struct RecordedLabels(pub HashSet<u64>);

impl RecordedLabels {
    pub fn retain_common(&mut self, other: &Self) {
        self.0.retain(|label| other.0.contains(label));
    }

    pub fn is_subset(&self, labels: &[String]) -> bool {
        self.0.is_subset(&hash_labels(labels))
    }

    /// Whether `labels` neither has nor replaces one of these.
    pub fn has_missing_label(&self, labels: &[String]) -> bool {
        let current = hash_labels(labels);
        let is_replaced = |old: &u64| current.difference(&self.0).any(|new| new >> 48 == old >> 48);
        !self.0.difference(&current).all(is_replaced)
    }
}

/// Fingerprints to insert into the cluster's set, and others to remove from it.
#[derive(Default)]
pub(super) struct FileChanges {
    pub inserted: FileSet,
    pub removed: FileSet,
}

impl FileChanges {
    /// Inserts first, so that an interruption loses no evidence.
    pub async fn apply_to_cluster(self, gateway: &GatewayClient) -> Result<()> {
        self.inserted.insert_into_cluster(gateway).await?;
        self.removed.remove_from_cluster(gateway).await
    }
}

/// Fingerprints by bucket. The versions of the files in one directory share a bucket.
#[derive(Clone, Default)]
pub(super) struct FileSet(HashMap<u8, Vec<FileFingerprint>>);

impl FileSet {
    /// Returns a set with which [`Self::find_in_cluster`] finds all values of `keys`.
    pub fn from_keys(keys: impl IntoIterator<Item = u64>) -> Self {
        let mut set = Self::default();
        keys.into_iter().for_each(|key| set.add_value(key, 0));
        set
    }

    /// Like [`Self::from_keys`], for a `key` that any bucket can have.
    pub fn from_key_in_all_buckets(key: u64) -> Self {
        let mut set = Self::default();
        (0..=u8::MAX).for_each(|bucket| set.add_fingerprint(bucket, key, 0));
        set
    }

    pub fn add_file(&mut self, source: &str, sha256: &str) {
        self.add_version(source, hash_text(sha256));
    }

    /// Adds the versions of `source` that `history` has, except `kept_sha256`.
    pub fn add_versions(&mut self, source: &str, history: &FileHistory, kept_sha256: Option<&str>) {
        for version in history.iter_values(hash_text(source)) {
            if Some(version) != kept_sha256.map(hash_text) {
                self.add_version(source, version);
            }
        }
    }

    fn add_version(&mut self, source: &str, version: u64) {
        let bucket = hash_text(iter_source_directories(source).next().unwrap_or(source)) as u8;
        self.add_fingerprint(bucket, hash_text(source), version);
    }

    pub fn add_label(&mut self, identity: &str, label: &str) {
        self.add_value(build_label_key(identity), hash_label(label));
    }

    /// Records each meaning of `labels` that a wall could deny.
    pub fn add_labels(&mut self, identity: &str, labels: &[String]) {
        let key = build_label_key(identity);
        let marker = (!labels.is_empty()).then_some(FileFingerprint::LABEL_MARKER);
        marker.into_iter().chain(hash_labels(labels)).for_each(|value| self.add_value(key, value));
    }

    /// Records that adding `directory` found a file with the name of `source`.
    pub fn add_name_origin(&mut self, directory: &str, source: &str) {
        self.add_source_origin(&build_name_identity(directory, source), directory, source);
    }

    /// Records that `source` had the bytes `sha256`, once for each of its directories, because a
    /// command for any of them would list its document.
    pub fn add_content_origins(&mut self, sha256: &str, source: &str) {
        for directory in iter_source_directories(source) {
            self.add_source_origin(sha256, directory, source);
        }
    }

    pub fn add_source_origin(&mut self, identity: &str, directory: &str, source: &str) {
        let value = u64::from(hash_source(directory)) << 32 | u64::from(hash_source(source));
        self.add_origin(identity, value);
    }

    pub fn add_origin(&mut self, identity: &str, value: u64) {
        self.add_value(build_origin_key(identity), value);
    }

    pub fn add_value(&mut self, key: u64, value: u64) {
        self.add_fingerprint(key as u8, key, value);
    }

    fn add_fingerprint(&mut self, bucket: u8, key: u64, value: u64) {
        self.0.entry(bucket).or_default().push(FileFingerprint::from_halves(key, value));
    }

    /// Returns the cluster's fingerprints that have the first half of one of these.
    pub async fn find_in_cluster(self, gateway: &GatewayClient) -> Result<FileHistory> {
        let replies: Vec<AddedFiles> = self.send_buckets(gateway, "/v1/added-files/find").await?;
        let mut history = FileHistory::default();
        for fingerprint in replies.into_iter().flat_map(|reply| reply.fingerprints) {
            let (key, value) = fingerprint.split_halves();
            history.0.entry(key).or_default().insert(value);
        }
        Ok(history)
    }

    pub async fn insert_into_cluster(self, gateway: &GatewayClient) -> Result<()> {
        self.send_buckets::<IgnoredAny>(gateway, "/v1/added-files/insert").await.map(drop)
    }

    /// Inserts `key` with the value 0, in one request with `idempotency_key`.
    pub async fn insert_key(
        gateway: &GatewayClient,
        key: u64,
        idempotency_key: &str,
    ) -> Result<()> {
        for (bucket, fingerprints) in Self::from_keys([key]).0 {
            let body = AddedFiles { bucket, fingerprints };
            let attach_body = |request: RequestBuilder| request.json(&body);
            let (method, path) = (Method::POST, "/v1/added-files/insert");
            gateway
                .send_keyed_request(idempotency_key, 0, method, path, attach_body, Response::bytes)
                .await?;
        }
        Ok(())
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
