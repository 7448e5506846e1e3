//! The cluster's set of added files. A file in it that has no document was deleted on purpose.

use std::collections::{HashMap, HashSet};

use anyhow::Result;
use aws_lc_rs::digest::{SHA256, digest};
use futures::{StreamExt, TryStreamExt};
use reqwest::Method;
use sealdex_api::{AddedFiles, FileFingerprint, get_source_directory};
use serde::de::{DeserializeOwned, IgnoredAny};

use crate::client::GatewayClient;

const MAX_REQUEST_FINGERPRINTS: usize = 25_000;
const MAX_CONCURRENT_BUCKETS: usize = 16;

pub(super) fn compute_fingerprint(source: &str, sha256: &str) -> FileFingerprint {
    let hash = digest(&SHA256, format!("{sha256}{source}").as_bytes());
    FileFingerprint(*hash.as_ref().first_chunk().expect("32 bytes"))
}

/// Fingerprints by bucket. The files of a directory share one, so a small `add` rewrites few.
#[derive(Default)]
pub(super) struct FileSet(HashMap<u8, Vec<FileFingerprint>>);

impl FileSet {
    pub fn add_file(&mut self, source: &str, sha256: &str) {
        let bucket = digest(&SHA256, get_source_directory(source).as_bytes()).as_ref()[0];
        self.0.entry(bucket).or_default().push(compute_fingerprint(source, sha256));
    }

    /// Returns those of these fingerprints that the cluster's set has.
    pub async fn find_in_cluster(
        self,
        gateway: &GatewayClient,
    ) -> Result<HashSet<FileFingerprint>> {
        let replies: Vec<AddedFiles> = self.send_buckets(gateway, "/v1/added-files/find").await?;
        Ok(replies.into_iter().flat_map(|reply| reply.fingerprints).collect())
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
