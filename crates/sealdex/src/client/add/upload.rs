//! Decides what one file needs, given the stored document with its ID, and does that.

use anyhow::{Result, anyhow, bail, ensure};
use aws_lc_rs::digest::{self, SHA256};
use reqwest::header::{IF_MATCH, IF_NONE_MATCH};
use reqwest::{Method, Response};
use sealdex_api::{DocumentResponse, ErrorCode, UpdateResponse};

use super::added_files::FileChanges;
use super::label_patch::send_label_patch;
use super::labeler::find_protected_labels;
use super::options::AddOptions;
use super::pending_uploads::PlannedUpload;
use super::planner::FilePlan;
use super::protection::refuse_file;
use super::recorder::add_document_labels;
use super::report::Outcome;
use super::sources::is_source_missing;
use super::upload_form::UploadForm;
use crate::client::GatewayClient;
use crate::client::download::{Download, download_chunks};
use crate::client::error::has_error_code;
use crate::client::gateway::build_document_path;

/// How often a file is considered while concurrent updates change its document.
const MAX_ATTEMPTS: usize = 5;

#[derive(Clone, Copy)]
pub(super) struct FileUpload<'a> {
    pub gateway: &'a GatewayClient,
    /// Chooses the gateway.
    pub partition: usize,
    pub plan: &'a FilePlan<'a>,
    pub options: &'a AddOptions,
}

/// What happened to a file, and the source of its document unless that is known to be deleted.
type UploadResult = Result<(Outcome, Option<String>)>;

impl FileUpload<'_> {
    /// Gives the stored document the labels that its replacement will have.
    pub async fn patch_replaced_document(&self) -> Result<()> {
        let FilePlan { stored, labels, .. } = self.plan;
        if let Some(stored) = stored.filter(|_| self.plan.may_store_content())
            && self.options.keeps_labels()
            && !self.options.dry_run
        {
            send_label_patch(self.gateway, self.partition, &stored.document, labels).await?;
        }
        Ok(())
    }

    pub async fn add_file(&self) -> UploadResult {
        let get_and_update = async || {
            let stored = self.gateway.find_document(self.partition, &self.plan.file.id).await?;
            self.update_document(stored.as_ref()).await
        };
        let mut result = self.update_document(self.get_listed_document()).await;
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

    fn get_listed_document(&self) -> Option<&DocumentResponse> {
        self.plan.stored.map(|stored| &stored.document)
    }

    async fn update_document(&self, stored: Option<&DocumentResponse>) -> UploadResult {
        let Self { plan, options, .. } = *self;
        let file = plan.file;
        let choice = plan.choice.as_ref().map_err(|error| anyhow!("{error}"))?;
        let check_refusal =
            || plan.refusal.as_ref().map_or(Ok(()), |reason| Err(anyhow!("{reason}")));
        let Some(stored) = stored else {
            if plan.is_skipped || options.sync && !plan.is_changed {
                let source = plan.has_unrecorded_upload.then(|| file.source.clone());
                return Ok((Outcome::PreviouslyDeleted, source));
            }
            check_refusal()?;
            return self.put_file(&plan.labels, &file.source, None).await;
        };
        let labels = choice.list_labels(file, Some(stored));
        let own_source = stored.source.as_deref().filter(|source| file.has_source(source));
        let may_overwrite = options.replace || own_source.is_some();
        let is_equal = self.is_content_equal(stored, options.sync || !may_overwrite).await?;
        if !is_equal && !may_overwrite {
            bail!(
                "a different document with this ID came from {}; --replace overwrites it",
                stored.source.as_deref().unwrap_or("an unknown source")
            );
        }
        if options.replace || !is_equal {
            check_refusal()?;
        }
        self.check_removed_labels(stored, &labels).await?;
        // The synchronization of a missing source would delete this file's document.
        let keeps_document = match (own_source, stored.source.as_deref()) {
            (Some(_), _) => options.sync,
            (None, source) => {
                !options.replace && source.is_some_and(|path| !is_source_missing(path))
            }
        };
        if is_equal && keeps_document {
            return Ok((self.patch_labels(stored, &labels).await?, stored.source.clone()));
        }
        self.prepare_replacement(stored, is_equal, own_source.is_some()).await?;
        self.put_file(&labels, own_source.unwrap_or(&file.source), Some(&stored.etag)).await
    }

    /// Fails if `labels` lacks a walled or held label of `stored`, as it can with `--replace`.
    async fn check_removed_labels(
        &self,
        stored: &DocumentResponse,
        labels: &[String],
    ) -> Result<()> {
        if self.options.allow_missing_labels {
            return Ok(());
        }
        let removed = stored.keywords.iter().filter(|label| !labels.contains(label)).collect();
        match find_protected_labels(self.gateway, removed).await?.iter().min() {
            Some(label) => refuse_file(label, "its document has").map_err(anyhow::Error::msg),
            None => Ok(()),
        }
    }

    /// Records what the plan did not know about `stored`, before that document is replaced.
    async fn prepare_replacement(
        &self,
        stored: &DocumentResponse,
        is_equal: bool,
        is_same_source: bool,
    ) -> Result<()> {
        let listed = self.get_listed_document();
        let has_planned_labels = has_labels(stored, &self.plan.labels)
            || listed.is_some_and(|listed| has_labels(stored, &listed.keywords));
        let has_pending_labels = self.plan.stored.is_some_and(|stored| stored.has_pending_labels);
        let has_moved = self.plan.has_successors || self.plan.has_links;
        ensure!(
            is_equal || !has_pending_labels && (has_planned_labels || !has_moved),
            "its former content has moved to another path, which lacks a change of its labels; \
             run the command again"
        );
        let mut changes = FileChanges::default();
        if !is_equal && listed.is_none_or(|listed| listed.etag != stored.etag) {
            add_document_labels(&mut changes.inserted, stored);
        }
        // Otherwise the other source's file would count as deleted on purpose if it returns.
        if let Some((source, sha256)) = stored.source.as_ref().zip(stored.sha256.as_ref())
            && !is_same_source
        {
            changes.removed.add_file(source, sha256);
        }
        if !self.options.dry_run {
            changes.apply_to_cluster(self.gateway).await?;
        }
        Ok(())
    }

    /// A document without a hash counts as different, unless `may_download`.
    async fn is_content_equal(
        &self,
        stored: &DocumentResponse,
        may_download: bool,
    ) -> Result<bool> {
        let file = self.plan.file;
        if stored.content_length != file.length || stored.sha256.is_none() && !may_download {
            return Ok(false);
        }
        if let Some(stored_hash) = &stored.sha256 {
            return Ok(*stored_hash == file.sha256);
        }
        let mut hasher = digest::Context::new(&SHA256);
        let path = build_document_path(&stored.id, "/content")?;
        let hash_chunk = |chunk: bytes::Bytes| {
            hasher.update(&chunk);
            Ok(())
        };
        download_chunks(&Download::new(self.gateway, &path), hash_chunk).await?;
        Ok(hex::encode(hasher.finish()) == file.sha256)
    }

    /// Replaces the version `etag`, or for `None` adds a document that does not exist.
    async fn put_file(&self, labels: &[String], source: &str, etag: Option<&str>) -> UploadResult {
        let file = self.plan.file;
        let mut warning = None;
        if !self.options.dry_run {
            let upload = self.plan.upload.as_ref();
            let form = UploadForm::new(labels, source, &file.path);
            warning = self.send_file(&file.id, &form, etag, upload).await?;
        }
        let outcome = Outcome::Added { length: file.length, warning, labels: labels.into() };
        Ok((outcome, Some(source.to_owned())))
    }

    /// Puts the file as the document `id`, and returns the gateway's warning.
    pub async fn send_file(
        &self,
        id: &str,
        form: &UploadForm,
        etag: Option<&str>,
        upload: Option<&PlannedUpload>,
    ) -> Result<Option<String>> {
        let send = |idempotency_key| self.send_keyed_file(idempotency_key, id, form, etag);
        match upload {
            Some(upload) => upload.send_request(self.gateway, send).await,
            None => send(format!("{:032x}", rand::random::<u128>())).await,
        }
    }

    async fn send_keyed_file(
        &self,
        idempotency_key: String,
        id: &str,
        form: &UploadForm,
        etag: Option<&str>,
    ) -> Result<Option<String>> {
        let file = self.plan.file;
        let (error_sender, mut read_errors) = tokio::sync::mpsc::unbounded_channel();
        let attach_body = |request| {
            let request = form.attach_file(request, file, error_sender.clone());
            match etag {
                Some(etag) => request.header(IF_MATCH, etag),
                None => request.header(IF_NONE_MATCH, "*"),
            }
        };
        let path = build_document_path(id, "")?;
        let request = self.gateway.send_keyed_request(
            &idempotency_key,
            self.partition,
            Method::PUT,
            &path,
            attach_body,
            Response::json,
        );
        // As an error of the body, a read error would be retried like a network error.
        let reply: UpdateResponse = tokio::select! {
            reply = request => reply?,
            Some(error) = read_errors.recv() => return Err(error.into()),
        };
        Ok(reply.warning.flatten())
    }

    async fn patch_labels(&self, stored: &DocumentResponse, labels: &[String]) -> Result<Outcome> {
        if has_labels(stored, labels) {
            return Ok(Outcome::Unchanged);
        }
        if !self.options.dry_run {
            send_label_patch(self.gateway, self.partition, stored, labels).await?;
        }
        Ok(Outcome::Relabeled { labels: labels.into() })
    }
}

/// Whether `document` has exactly the distinct `labels`, in any order.
pub(super) fn has_labels(document: &DocumentResponse, labels: &[String]) -> bool {
    labels.len() == document.keywords.len()
        && labels.iter().all(|label| document.keywords.contains(label))
}
