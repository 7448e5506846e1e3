//! `sealdex export --query`.

use std::fs;
use std::io::{BufReader, Write};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use reqwest::Method;
use sealdex_api::{ExportByQueryBody, LOAD_FILE_NAME, MANIFEST_FILE_NAME};
use sealdex_disk::sync_path;
use serde_json::{Value, json};
use walkdir::WalkDir;
use zip::ZipArchive;

use super::GatewayClient;
use super::download::{
    Download, EndMarker, RequestBody, cancel_on_interrupt, download_chunks, write_download,
};
use super::output::{format_count, start_progress};
use super::staging::StagingDirectory;

/// Writes the matches of `body` to `destination`: a ZIP file, `-`, or else a new directory.
pub(super) async fn export_matches(
    gateway: &GatewayClient,
    body: ExportByQueryBody,
    destination: &Path,
) -> Result<()> {
    let query = format!("({}) AND has:warning", body.query);
    write_matches(gateway, body, destination).await?;
    // Nothing in a production shows that an unreadable member is an empty file.
    let search = json!({"query": query, "limit": 1});
    let reply: Value =
        gateway.send_json(Method::POST, "/v1/search", &search).await.unwrap_or_default();
    if let Some(count) = reply["count"].as_u64().filter(|&count| count > 0) {
        eprintln!(
            "warning: the native or the text may be empty or incomplete for {}; the query {query:?} lists them",
            format_count(count, "document")
        );
    }
    Ok(())
}

async fn write_matches(
    gateway: &GatewayClient,
    body: ExportByQueryBody,
    destination: &Path,
) -> Result<()> {
    let list_name = if body.concordance.is_some() { LOAD_FILE_NAME } else { MANIFEST_FILE_NAME };
    let body = Some(RequestBody::Json(json!(body)));
    let download =
        Download { gateway, path: "/v1/export-by-query", body, end_marker: EndMarker::ZipEnd };
    if destination == "-"
        || destination.extension().is_some_and(|end| end.eq_ignore_ascii_case("zip"))
    {
        return write_download(&download, destination).await;
    }
    let name = destination.display();
    let is_empty = fs::read_dir(destination).is_ok_and(|mut entries| entries.next().is_none());
    ensure!(
        is_empty || !destination.exists(),
        "{name} exists\nhint: name a new or empty directory, or a .zip file"
    );
    let context = || format!("cannot write {name}");
    let target = fs::canonicalize(destination).or_else(|_| std::path::absolute(destination))?;
    let parent = target.parent().with_context(context)?;
    let mut file = tempfile::tempfile_in(parent).with_context(context)?;
    let progress = start_progress(None);
    let write_chunk = |chunk: bytes::Bytes| {
        progress.wrap_write(&mut file).write_all(&chunk).with_context(context)
    };
    cancel_on_interrupt(download_chunks(&download, write_chunk)).await?;
    let mut archive =
        ZipArchive::new(BufReader::new(file)).context("the download is incomplete")?;
    let staging = StagingDirectory::create(parent).with_context(context)?;
    let directory = staging.get_path();
    archive.extract(directory).with_context(context)?;
    if let Ok(metadata) = fs::metadata(&target) {
        fs::set_permissions(directory, metadata.permissions()).with_context(context)?;
    }
    for entry in WalkDir::new(directory) {
        sync_path(entry.with_context(context)?.path()).with_context(context)?;
    }
    fs::rename(directory, &target).with_context(context)?;
    sync_path(parent).with_context(context)?;
    progress.finish_and_clear();
    let files = format_count(archive.len() as u64 - 1, "file");
    eprintln!("Wrote {files} and {list_name} to {name} in {:.1?}.", progress.elapsed());
    Ok(())
}
