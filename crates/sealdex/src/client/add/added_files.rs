//! The cluster's set of added files. A file in it that has no document was deleted on purpose.

use std::collections::{HashMap, HashSet};

use anyhow::Result;
use aws_lc_rs::digest::{SHA256, digest};
use futures::{StreamExt, TryStreamExt};
use reqwest::Method;
use sealdex_api::{AddedFiles, FileFingerprint, iter_source_directories};
use serde::de::{DeserializeOwned, IgnoredAny};

use crate::client::GatewayClient;

const MAX_REQUEST_FINGERPRINTS: usize = 25_000;
const MAX_CONCURRENT_BUCKETS: usize = 16;

fn hash_text(text: &str) -> u64 {
    u64::from_be_bytes(*digest(&SHA256, text.as_bytes()).as_ref().first_chunk().expect("32 bytes"))
}

/// The upper 16 bits depend only on the label's name.
fn hash_label(label: &str) -> u64 {
    hash_text(label.split(':').next().unwrap_or(label)) << 48 | hash_text(label) >> 16
}

/// `identity` is a file's source or its SHA-256.
fn build_label_key(identity: &str) -> u64 {
    hash_text(&format!("labels of {identity}"))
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

    /// Whether `labels` neither has nor replaces a label that was recorded for `identity`.
    pub fn has_missing_label(&self, identity: &str, labels: &[String]) -> bool {
        let Some(recorded) = self.0.get(&build_label_key(identity)) else { return false };
        let current = labels.iter().map(|label| hash_label(label)).collect::<HashSet<_>>();
        let is_replaced =
            |old: &u64| current.difference(recorded).any(|new| new >> 48 == old >> 48);
        !recorded.difference(&current).all(is_replaced)
    }
}

/// Fingerprints by bucket. The files of a directory share one, so a small `add` rewrites few.
#[derive(Default)]
pub(super) struct FileSet(HashMap<u8, Vec<FileFingerprint>>);

impl FileSet {
    pub fn add_file(&mut self, source: &str, sha256: &str) {
        self.add_fingerprint(source, hash_text(source), hash_text(sha256));
    }

    pub fn add_label(&mut self, identity: &str, label: &str) {
        self.add_fingerprint(identity, build_label_key(identity), hash_label(label));
    }

    fn add_fingerprint(&mut self, identity: &str, key: u64, value: u64) {
        let bucket = hash_text(iter_source_directories(identity).next().unwrap_or(identity)) as u8;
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
