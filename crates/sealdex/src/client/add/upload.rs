//! Decides what one file needs, given the stored document with its ID, and does that.

use anyhow::{Context, Result, bail, ensure};
use aws_lc_rs::digest::{self, SHA256};
use reqwest::header::{IF_MATCH, IF_NONE_MATCH};
use reqwest::{Method, RequestBuilder, Response};
use sealdex_api::{DocumentResponse, ErrorCode, PatchBody, UpdateResponse};
use sealdex_protocol::limits::{MAX_CONTENT_BYTES, MAX_KEYWORD_BYTES};

use super::input::InputFile;
use super::renamed::FormerDocuments;
use super::report::Outcome;
use super::upload_form::UploadForm;
use crate::client::GatewayClient;
use crate::client::download::{Download, download_chunks};
use crate::client::error::has_error_code;
use crate::client::gateway::build_document_path;

/// How often a file is considered while concurrent updates change its document.
const MAX_ATTEMPTS: usize = 5;

#[derive(clap::Args)]
pub(super) struct UploadOptions {
    /// A label for every file, such as client:acme; may be repeated
    #[arg(short, long = "keyword", value_name = "KEYWORD", value_parser = parse_keyword)]
    keywords: Vec<String>,
    /// Replace whatever has a file's ID, with its labels, even if it came from another source
    #[arg(long)]
    replace: bool,
    /// With --replace, keep the stored labels
    #[arg(long, requires = "replace")]
    keep_labels: bool,
    /// Skip unchanged files, and report documents whose file has vanished
    #[arg(long)]
    pub sync: bool,
}

impl UploadOptions {
    /// Returns the labels for a file whose document has `stored_labels`.
    fn merge_labels(&self, stored_labels: &[String]) -> Vec<String> {
        let kept = if self.replace && !self.keep_labels { &[] } else { stored_labels };
        let added = self.keywords.iter().filter(|label| !kept.contains(label));
        kept.iter().chain(added).cloned().collect()
    }
}

fn parse_keyword(keyword: &str) -> Result<String> {
    let keyword = sealdex_text::normalize_keyword(keyword);
    ensure!(
        (1..=MAX_KEYWORD_BYTES).contains(&keyword.len()),
        "a keyword must have 1 to {MAX_KEYWORD_BYTES} bytes"
    );
    Ok(keyword.into())
}

pub(super) struct FileUpload<'a> {
    pub gateway: &'a GatewayClient,
    /// Chooses the gateway.
    pub partition: usize,
    pub file: &'a InputFile,
    pub options: &'a UploadOptions,
    pub former_documents: &'a FormerDocuments<'a>,
}

impl FileUpload<'_> {
    pub async fn add_file(&self) -> Result<Outcome> {
        let InputFile { path, length, .. } = self.file;
        let id = path.to_str().context("the path is not valid UTF-8, so it cannot be an ID")?;
        ensure!(
            *length <= MAX_CONTENT_BYTES,
            "the file exceeds the limit of {MAX_CONTENT_BYTES} bytes"
        );
        // Fails early: inside the request, a permission error would be retried like a network error.
        tokio::fs::File::open(path).await?;
        let mut result = self.update_document(id).await;
        for _ in 1..MAX_ATTEMPTS {
            if result
                .as_ref()
                .is_err_and(|error| has_error_code(error, ErrorCode::PreconditionFailed))
            {
                result = self.update_document(id).await;
            }
        }
        result
    }

    async fn update_document(&self, id: &str) -> Result<Outcome> {
        let Self { gateway, partition, file, options, former_documents } = *self;
        let Some(stored) = gateway.find_document(partition, id).await? else {
            let labels = options.merge_labels(&former_documents.find_labels(file).await?);
            return self.put_file(id, &labels, None).await;
        };
        let is_same_source = stored.source.as_ref() == Some(&file.source);
        let may_overwrite = options.replace || is_same_source;
        let is_equal = (options.sync || !may_overwrite) && self.is_content_equal(&stored).await?;
        let mut labels = stored.keywords.clone();
        if !is_equal
            && !former_documents.is_empty()
            && stored.sha256 != Some(file.compute_sha256().await?)
        {
            let inherited = former_documents.find_labels(file).await?;
            labels.extend(inherited.into_iter().filter(|label| !stored.keywords.contains(label)));
        }
        let labels = options.merge_labels(&labels);
        match stored.source.as_deref() {
            source if !is_equal && !may_overwrite => bail!(
                "a different document with this ID came from {}; --replace overwrites it",
                source.unwrap_or("an unknown source")
            ),
            Some(_) if is_equal && (is_same_source || !options.replace) => {
                self.patch_labels(&stored, &labels).await
            }
            _ => self.put_file(id, &labels, Some(&stored.etag)).await,
        }
    }

    async fn is_content_equal(&self, stored: &DocumentResponse) -> Result<bool> {
        if stored.content_length != self.file.length {
            return Ok(false);
        }
        let file_hash = self.file.compute_sha256().await?;
        if let Some(stored_hash) = &stored.sha256 {
            return Ok(*stored_hash == file_hash);
        }
        let mut hasher = digest::Context::new(&SHA256);
        let path = build_document_path(&stored.id, "/content")?;
        let hash_chunk = |chunk: bytes::Bytes| {
            hasher.update(&chunk);
            Ok(())
        };
        download_chunks(&Download::new(self.gateway, &path), hash_chunk).await?;
        Ok(hex::encode(hasher.finish()) == file_hash)
    }

    /// Replaces the version `etag`, or for `None` adds a document that does not exist.
    async fn put_file(&self, id: &str, labels: &[String], etag: Option<&str>) -> Result<Outcome> {
        let form = UploadForm::new(labels, &self.file.source);
        let attach_body = |request| {
            let request = form.attach_file(request, &self.file.path);
            match etag {
                Some(etag) => request.header(IF_MATCH, etag),
                None => request.header(IF_NONE_MATCH, "*"),
            }
        };
        let path = build_document_path(id, "")?;
        let reply: UpdateResponse = self
            .gateway
            .send_request(self.partition, Method::PUT, &path, attach_body, Response::json)
            .await?;
        Ok(Outcome::Added { length: self.file.length, warning: reply.warning.flatten() })
    }

    async fn patch_labels(&self, stored: &DocumentResponse, labels: &[String]) -> Result<Outcome> {
        let subtract = |left: &[String], right: &[String]| {
            let rest = Vec::from_iter(left.iter().filter(|label| !right.contains(label)).cloned());
            (!rest.is_empty()).then_some(rest)
        };
        let body = PatchBody {
            add_keywords: subtract(labels, &stored.keywords),
            remove_keywords: subtract(&stored.keywords, labels),
        };
        if body.add_keywords.is_none() && body.remove_keywords.is_none() {
            return Ok(Outcome::Unchanged);
        }
        let attach_body =
            |request: RequestBuilder| request.header(IF_MATCH, &stored.etag).json(&body);
        let path = build_document_path(&stored.id, "")?;
        self.gateway
            .send_request(self.partition, Method::PATCH, &path, attach_body, Response::bytes)
            .await?;
        Ok(Outcome::Relabeled)
    }
}
