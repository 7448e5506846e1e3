//! Uploads many small new text files in one request.

use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::Result;
use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use reqwest::header::CONTENT_TYPE;
use reqwest::{Method, RequestBuilder, Response};
use sealdex_api::{AddFilesBody, AddFilesResponse, NewFile};

use super::local_file::hash_bytes;
use super::options::AddOptions;
use super::plan::{FilePlan, Request};
use super::upload::format_file_name;
use crate::client::GatewayClient;

const MAX_FILE_BYTES: u64 = 64 << 10;
const MAX_BATCH_FILES: usize = 250;
const MAX_BATCH_BYTES: u64 = 1 << 20;
/// Fewer files are uploaded all at once anyway.
const MIN_BATCHED_FILES: usize = 64;

/// Returns batches of those of the uploads `indexes` that are small and replace nothing, and the others.
pub(super) fn group_uploads(
    files: &[FilePlan],
    indexes: Vec<usize>,
) -> (Vec<Vec<usize>>, Vec<usize>) {
    let is_candidate = |&index: &usize| {
        let FilePlan { file, request, .. } = &files[index];
        file.length <= MAX_FILE_BYTES
            && matches!(request, Request::Upload { etag: None, entry, .. } if entry.removes.is_empty())
    };
    if indexes.iter().filter(|index| is_candidate(index)).count() < MIN_BATCHED_FILES {
        return (Vec::new(), indexes);
    }
    let (candidates, others) = indexes.into_iter().partition::<Vec<_>, _>(is_candidate);
    let (mut batches, mut batch_bytes) = (Vec::<Vec<_>>::new(), 0);
    for index in candidates {
        batch_bytes += files[index].file.length;
        match batches.last_mut() {
            Some(last) if last.len() < MAX_BATCH_FILES && batch_bytes <= MAX_BATCH_BYTES => {
                last.push(index)
            }
            _ => {
                batches.push(vec![index]);
                batch_bytes = files[index].file.length;
            }
        }
    }
    (batches, others)
}

/// The files of a batch that are plain text and still have their SHA-256.
pub(super) struct UploadBatch {
    pub indexes: Vec<usize>,
    body: Bytes,
}

impl UploadBatch {
    /// Also returns the other `indexes`, each of which needs its own request.
    pub async fn read_files(
        files: &[FilePlan<'_>],
        indexes: Vec<usize>,
        options: &AddOptions,
    ) -> Result<(Self, Vec<usize>)> {
        let describe_file = |index: usize| {
            let FilePlan { file, request: Request::Upload { id, labels, entry, .. }, .. } =
                &files[index]
            else {
                unreachable!("file {index} has no upload");
            };
            let new = NewFile {
                id: id.clone(),
                source: file.source.clone(),
                file_name: format_file_name(&file.path),
                keywords: labels.clone(),
                state: entry.state,
                content_base64: String::new(),
            };
            (index, new, file.path.clone(), file.sha256.clone())
        };
        let described: Vec<(_, _, PathBuf, _)> = indexes.into_iter().map(describe_file).collect();
        let (is_sync, allows_missing_labels) = (options.sync, options.allow_missing_labels);
        let encode_body = move || {
            let (mut files, mut indexes, mut others) = (Vec::new(), Vec::new(), Vec::new());
            for (index, new, path, sha256) in described {
                match read_verified_file(&path, &sha256) {
                    Some(bytes) if sealdex_extract::is_plain_text(&bytes, &new.file_name) => {
                        files
                            .push(NewFile { content_base64: BASE64_STANDARD.encode(bytes), ..new });
                        indexes.push(index);
                    }
                    _ => others.push(index),
                }
            }
            let body = serde_json::to_vec(&AddFilesBody { files, is_sync, allows_missing_labels })?;
            Ok((Self { indexes, body: body.into() }, others))
        };
        tokio::task::spawn_blocking(encode_body).await?
    }

    /// Stores all files or none, and returns the gateway's warning for each. `partition` chooses the gateway.
    pub async fn send_files(
        &self,
        gateway: &GatewayClient,
        partition: usize,
    ) -> Result<Vec<Option<String>>> {
        if self.indexes.is_empty() {
            return Ok(Vec::new());
        }
        let attach_body = |request: RequestBuilder| {
            request.header(CONTENT_TYPE, "application/json").body(self.body.clone())
        };
        let path = "/v1/file-entries/add";
        let AddFilesResponse { warnings } = gateway
            .send_request(partition, Method::POST, path, attach_body, Response::json)
            .await?;
        anyhow::ensure!(warnings.len() == self.indexes.len(), "the reply omits files");
        Ok(warnings)
    }
}

fn read_verified_file(path: &Path, sha256: &str) -> Option<Vec<u8>> {
    let mut bytes = Vec::with_capacity(4 << 10);
    std::fs::File::open(path).ok()?.take(MAX_FILE_BYTES + 1).read_to_end(&mut bytes).ok()?;
    (hash_bytes(&bytes[..]).ok()?.0 == sha256).then_some(bytes)
}
