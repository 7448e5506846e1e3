//! Decides what one file needs, given the stored document with its ID, and does that.

use anyhow::{Context, Result, bail, ensure};
use aws_lc_rs::digest::{self, SHA256};
use reqwest::header::{IF_MATCH, IF_NONE_MATCH};
use reqwest::{Method, RequestBuilder, Response};
use sealdex_api::{DocumentResponse, ErrorCode, PatchBody, UpdateResponse};
use sealdex_protocol::limits::MAX_CONTENT_BYTES;

use super::input::InputFile;
use super::labeler::Labeler;
use super::options::AddOptions;
use super::report::Outcome;
use super::stored::StoredFiles;
use super::upload_form::UploadForm;
use crate::client::GatewayClient;
use crate::client::download::{Download, download_chunks};
use crate::client::error::has_error_code;
use crate::client::gateway::build_document_path;

/// How often a file is considered while concurrent updates change its document.
const MAX_ATTEMPTS: usize = 5;

pub(super) struct FileUpload<'a> {
    pub gateway: &'a GatewayClient,
    /// Chooses the gateway.
    pub partition: usize,
    pub file: &'a InputFile,
    pub options: &'a AddOptions,
    pub labeler: &'a Labeler<'a>,
    pub stored_files: &'a StoredFiles<'a>,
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
        self.file.compute_sha256().await?;
        let get_and_update = async || {
            let stored = self.gateway.find_document(self.partition, id).await?;
            self.update_document(id, stored.as_ref()).await
        };
        let mut result = match self.stored_files.get(id) {
            Some(listed) => self.update_document(id, Some(&listed.document)).await,
            None => get_and_update().await,
        };
        for _ in 1..MAX_ATTEMPTS {
            let is_conflict = |error| {
                has_error_code(error, ErrorCode::PreconditionFailed)
                    || has_error_code(error, ErrorCode::NotFound)
            };
            if result.as_ref().is_err_and(is_conflict) {
                result = get_and_update().await;
            }
        }
        result
    }

    async fn update_document(
        &self,
        id: &str,
        stored: Option<&DocumentResponse>,
    ) -> Result<Outcome> {
        let Self { file, options, labeler, .. } = *self;
        let labels = labeler.choose_labels(file, stored).await?;
        let Some(stored) = stored else {
            if options.sync && self.was_added_before(id).await? {
                return Ok(Outcome::PreviouslyDeleted);
            }
            labeler.check_labels(file, &labels, true).await?;
            labeler.check_history(file, &labels, true).await?;
            return self.put_file(id, &labels, None).await;
        };
        let is_same_source = stored.source.as_ref() == Some(&file.source);
        let may_overwrite = options.replace || is_same_source;
        let is_equal = (options.sync || !may_overwrite) && self.is_content_equal(stored).await?;
        if options.replace {
            labeler.check_labels(file, &labels, !is_same_source).await?;
        }
        match stored.source.as_deref() {
            source if !is_equal && !may_overwrite => bail!(
                "a different document with this ID came from {}; --replace overwrites it",
                source.unwrap_or("an unknown source")
            ),
            Some(_) if is_equal && (is_same_source || !options.replace) => {
                self.patch_labels(stored, &labels).await
            }
            _ => {
                if !is_equal && stored.sha256 != Some(file.compute_sha256().await?) {
                    labeler.check_history(file, &labels, false).await?;
                }
                self.put_file(id, &labels, Some(&stored.etag)).await
            }
        }
    }

    async fn was_added_before(&self, id: &str) -> Result<bool> {
        let sha256 = self.file.compute_sha256().await?;
        Ok(self.labeler.history.has_version(&self.file.source, &sha256)
            || self
                .stored_files
                .get(id)
                .is_some_and(|listed| listed.document.sha256 == Some(sha256)))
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
        if self.options.dry_run {
            return Ok(Outcome::Added {
                length: self.file.length,
                warning: None,
                labels: labels.into(),
            });
        }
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
        Ok(Outcome::Added {
            length: self.file.length,
            warning: reply.warning.flatten(),
            labels: labels.into(),
        })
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
        if self.options.dry_run {
            return Ok(Outcome::Relabeled { labels: labels.into() });
        }
        let attach_body =
            |request: RequestBuilder| request.header(IF_MATCH, &stored.etag).json(&body);
        let path = build_document_path(&stored.id, "")?;
        self.gateway
            .send_request(self.partition, Method::PATCH, &path, attach_body, Response::bytes)
            .await?;
        Ok(Outcome::Relabeled { labels: labels.into() })
    }
}
