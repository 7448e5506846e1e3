//! Finds the documents that came from a directory and whose file is no longer there.

use std::collections::HashSet;
use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Result, ensure};
use futures::StreamExt;
use reqwest::header::IF_MATCH;
use reqwest::{Method, RequestBuilder, Response};
use sealdex_api::{SearchBody, SearchResponse};

use super::input::{Input, InputDirectory};
use super::report::{Outcome, Report};
use crate::client::GatewayClient;
use crate::client::gateway::build_document_path;

const MAX_CONCURRENT_REQUESTS: usize = 32;

/// Reports each vanished file, and with `should_delete` deletes its document.
pub(super) async fn process_vanished_files(
    gateway: &GatewayClient,
    input: &Input,
    should_delete: bool,
    report: &mut Report,
) -> Result<()> {
    let listed: HashSet<_> = input.files.iter().filter_map(|file| file.path.to_str()).collect();
    for directory in &input.directories {
        let search = SearchBody { source: Some(directory.source.clone()), ..SearchBody::default() };
        let SearchResponse { mut ids, .. } =
            gateway.send_json(Method::POST, "/v1/search", &search).await?;
        ids.retain(|id| !listed.contains(id.as_str()));
        ids.sort_unstable();
        let mut results =
            futures::stream::iter(&ids)
                .map(|id| async move {
                    (id, process_document(gateway, directory, id, should_delete).await)
                })
                .buffered(MAX_CONCURRENT_REQUESTS);
        while let Some((id, result)) = results.next().await {
            match result {
                Ok(None) => {}
                Ok(Some(outcome)) => report.record_outcome(Path::new(id), outcome),
                Err(error) => report.record_failure(Path::new(id), &error),
            }
        }
    }
    Ok(())
}

/// Returns `None` if the file may exist: it can be unreadable, or listed under another ID.
async fn process_document(
    gateway: &GatewayClient,
    directory: &InputDirectory,
    id: &str,
    should_delete: bool,
) -> Result<Option<Outcome>> {
    let Some(stored) = gateway.find_document(0, id).await? else { return Ok(None) };
    let relative_path =
        stored.source.as_ref().and_then(|source| source.strip_prefix(&directory.source));
    let error = relative_path.and_then(|path| directory.path.join(path).symlink_metadata().err());
    if !error
        .is_some_and(|error| matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory))
    {
        return Ok(None);
    }
    if !should_delete {
        return Ok(Some(Outcome::Vanished));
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
            &build_document_path(id, "")?,
            attach_condition,
            Response::bytes,
        )
        .await?;
    Ok(Some(Outcome::Deleted))
}
