//! Reports or deletes the documents whose file is no longer there.

use std::collections::HashSet;
use std::path::Path;

use anyhow::{Result, bail};
use futures::StreamExt;
use reqwest::header::IF_MATCH;
use reqwest::{Method, RequestBuilder, Response};
use sealdex_api::{DocumentResponse, iter_source_directories};

use super::added_files::FileSet;
use super::options::AddOptions;
use super::report::{Outcome, Report};
use super::stored::{MAX_CONCURRENT_REQUESTS, StoredFile, StoredFiles};
use crate::client::GatewayClient;
use crate::client::gateway::build_document_path;

pub(super) async fn process_vanished_files(
    gateway: &GatewayClient,
    stored_files: &StoredFiles<'_>,
    options: &AddOptions,
    report: &mut Report,
) -> Result<()> {
    // A file can reappear during the uploads.
    let (vanished, remaining): (Vec<_>, Vec<_>) =
        stored_files.values().partition(|file| file.has_vanished && file.is_file_missing());
    let count_check = match options.delete {
        true => check_expected_count(&vanished, &remaining, options),
        false => Ok(()),
    };
    // A renamed file whose upload failed would otherwise lose its only document.
    if !options.delete || report.counts.failures > 0 || count_check.is_err() {
        for file in vanished {
            report.record_outcome(Path::new(&file.document.id), Outcome::Vanished);
        }
        return count_check;
    }
    if !options.dry_run {
        // This comes first, so that a file that returns is stored again even after an interruption.
        let (mut files, mut labels) = (FileSet::default(), FileSet::default());
        for file in &vanished {
            let DocumentResponse { sha256, content_length, keywords, .. } = &file.document;
            let content = sha256.as_deref().filter(|_| *content_length > 0);
            for identity in content.into_iter().chain([file.get_source()]) {
                labels.add_labels(identity, keywords);
            }
            files.add_file(file.get_source(), sha256.as_deref().unwrap_or_default());
            files.add_origins(&file.directory.source, file.get_source(), sha256.as_deref());
        }
        labels.insert_into_cluster(gateway).await?;
        files.remove_from_cluster(gateway).await?;
    }
    let mut results = futures::stream::iter(vanished)
        .map(async |StoredFile { document, .. }| match options.dry_run {
            true => (&document.id, Ok(())),
            false => (&document.id, delete_document(gateway, document).await),
        })
        .buffered(MAX_CONCURRENT_REQUESTS);
    while let Some((id, result)) = results.next().await {
        match result {
            Ok(()) => report.record_outcome(Path::new(id), Outcome::Deleted),
            Err(error) => report.record_failure(Path::new(id), &error),
        }
    }
    Ok(())
}

fn check_expected_count(
    vanished: &[&StoredFile],
    remaining: &[&StoredFile],
    options: &AddOptions,
) -> Result<()> {
    let count = vanished.len();
    let [vanished_directories, remaining_directories]: [HashSet<_>; 2] =
        [vanished, remaining].map(|files| {
            files
                .iter()
                .flat_map(|file| {
                    iter_source_directories(file.get_source())
                        .filter(|parent| parent.starts_with(&file.directory.source))
                })
                .collect()
        });
    let emptied = vanished_directories.difference(&remaining_directories).min();
    match (options.expected_count, emptied) {
        (Some(expected), _) if expected != count => bail!(
            "nothing was deleted: --expected-count is {expected}, but the count of vanished files \
             is {count}\nhint: check the files above"
        ),
        (None, Some(directory)) if options.dry_run => eprintln!(
            "warning: {directory:?} has lost all its files, so --delete needs --expected-count {count}"
        ),
        (None, Some(directory)) => bail!(
            "nothing was deleted: {directory:?} has lost all its files, so it may not be mounted\n\
             hint: to delete the documents of the vanished files above, add --expected-count {count}"
        ),
        _ => {}
    }
    Ok(())
}

async fn delete_document(gateway: &GatewayClient, document: &DocumentResponse) -> Result<()> {
    let path = build_document_path(&document.id, "")?;
    let attach_condition = |request: RequestBuilder| request.header(IF_MATCH, &document.etag);
    gateway.send_request(0, Method::DELETE, &path, attach_condition, Response::bytes).await?;
    Ok(())
}
