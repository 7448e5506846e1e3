//! Finds the documents that came from a directory and handles those whose file is no longer there.

use std::collections::{HashMap, HashSet};
use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Result, ensure};
use futures::StreamExt;
use reqwest::header::IF_MATCH;
use reqwest::{Method, RequestBuilder, Response};
use sealdex_api::{DocumentResponse, SearchBody, SearchResponse};

use super::input::{Input, InputDirectory, InputFile};
use super::report::{Outcome, Report};
use crate::client::GatewayClient;
use crate::client::gateway::build_document_path;

const MAX_CONCURRENT_REQUESTS: usize = 32;

/// A document from `directory`, as it was before any upload.
pub(super) struct DirectoryDocument<'a> {
    pub stored: DocumentResponse,
    /// The file to add under the same ID.
    pub listed_file: Option<&'a InputFile>,
    /// False if the file may exist: it can be unreadable, or listed under another ID.
    pub has_vanished: bool,
    directory: &'a InputDirectory,
}

pub(super) async fn find_directory_documents<'a>(
    gateway: &GatewayClient,
    input: &'a Input,
) -> Result<Vec<DirectoryDocument<'a>>> {
    let files_by_id: HashMap<_, _> =
        input.files.iter().filter_map(|file| Some((file.path.to_str()?, file))).collect();
    let mut seen_ids = HashSet::new();
    let mut documents = Vec::new();
    for directory in &input.directories {
        let search = SearchBody {
            source: Some(directory.source.clone()),
            allow_outdated: Some(true),
            ..SearchBody::default()
        };
        let SearchResponse { mut ids, .. } =
            gateway.send_json(Method::POST, "/v1/search", &search).await?;
        ids.retain(|id| seen_ids.insert(id.clone()));
        ids.sort_unstable();
        let mut results = futures::stream::iter(&ids)
            .map(|id| gateway.find_document(0, id))
            .buffered(MAX_CONCURRENT_REQUESTS);
        while let Some(result) = results.next().await {
            let Some(stored) = result? else { continue };
            let listed_file = files_by_id.get(stored.id.as_str()).copied();
            let has_vanished = listed_file.is_none() && has_file_vanished(directory, &stored);
            documents.push(DirectoryDocument { stored, listed_file, has_vanished, directory });
        }
    }
    Ok(documents)
}

fn has_file_vanished(directory: &InputDirectory, stored: &DocumentResponse) -> bool {
    let relative_path =
        stored.source.as_ref().and_then(|source| source.strip_prefix(&directory.source));
    let error = relative_path.and_then(|path| directory.path.join(path).symlink_metadata().err());
    error
        .is_some_and(|error| matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory))
}

/// Reports each vanished file, and with `should_delete` deletes its document.
pub(super) async fn process_vanished_files(
    gateway: &GatewayClient,
    documents: &[DirectoryDocument<'_>],
    should_delete: bool,
    report: &mut Report,
) {
    // A file can reappear during the uploads.
    let vanished = documents.iter().filter(|document| {
        document.has_vanished && has_file_vanished(document.directory, &document.stored)
    });
    let mut results = futures::stream::iter(vanished)
        .map(|document| async move {
            (
                Path::new(&document.stored.id),
                process_document(gateway, document, should_delete).await,
            )
        })
        .buffered(MAX_CONCURRENT_REQUESTS);
    while let Some((path, result)) = results.next().await {
        match result {
            Ok(outcome) => report.record_outcome(path, outcome),
            Err(error) => report.record_failure(path, &error),
        }
    }
}

async fn process_document(
    gateway: &GatewayClient,
    document: &DirectoryDocument<'_>,
    should_delete: bool,
) -> Result<Outcome> {
    let DirectoryDocument { stored, directory, .. } = document;
    if !should_delete {
        return Ok(Outcome::Vanished);
    }
    ensure!(
        directory.has_files,
        "not deleted: {} has no files, so it may not be mounted",
        directory.path.display()
    );
    let attach_condition = |request: RequestBuilder| request.header(IF_MATCH, &stored.etag);
    gateway
        .send_request(
            0,
            Method::DELETE,
            &build_document_path(&stored.id, "")?,
            attach_condition,
            Response::bytes,
        )
        .await?;
    Ok(Outcome::Deleted)
}
