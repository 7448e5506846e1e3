//! Uploads many small new text files in one request.

use std::io::Read;
use std::path::Path;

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
        // Each of the many blocking threads would keep the memory that it has allocated.
        let mut reads = Vec::from_iter(indexes.iter().map(|&index| {
            let file = files[index].file;
            (
                file.path.clone(),
                file.sha256.clone(),
                Some(Vec::with_capacity(file.length as usize + 1)),
            )
        }));
        let read_texts = move || {
            for (path, sha256, bytes) in &mut reads {
                bytes.take_if(|bytes| !read_plain_text(path, sha256, bytes).unwrap_or(false));
            }
            reads
        };
        let reads = tokio::task::spawn_blocking(read_texts).await?;
        let (mut new_files, mut batched, mut others) = (Vec::new(), Vec::new(), Vec::new());
        for (index, (_, _, bytes)) in indexes.into_iter().zip(reads) {
            let FilePlan { file, request, .. } = &files[index];
            let (Request::Upload { id, labels, entry, .. }, Some(bytes)) = (request, bytes) else {
                others.push(index);
                continue;
            };
            batched.push(index);
            new_files.push(NewFile {
                id: id.clone(),
                source: file.source.clone(),
                file_name: format_file_name(&file.path),
                keywords: labels.clone(),
                state: entry.state,
                content_base64: BASE64_STANDARD.encode(bytes),
            });
        }
        let (is_sync, allows_missing_labels) = (options.sync, options.allow_missing_labels);
        let body =
            serde_json::to_vec(&AddFilesBody { files: new_files, is_sync, allows_missing_labels })?;
        Ok((Self { indexes: batched, body: body.into() }, others))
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

/// Reads the file into `bytes`, and returns whether it is plain text with `sha256`.
fn read_plain_text(path: &Path, sha256: &str, bytes: &mut Vec<u8>) -> std::io::Result<bool> {
    std::fs::File::open(path)?.take(MAX_FILE_BYTES + 1).read_to_end(bytes)?;
    Ok(hash_bytes(&bytes[..])?.0 == sha256
        && sealdex_extract::is_plain_text(bytes, &format_file_name(path)))
}
