//! Runs the uploads of a plan in the order of their schedule, and collects the outcomes.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::path::Path;

use anyhow::{Context, Result, bail};
use futures::StreamExt;
use reqwest::Method;
use sealdex_api::ErrorCode;

use super::cycles::{FailedMoves, prepare_cycles};
use super::options::AddOptions;
use super::planner::{FilePlan, Plan};
use super::recorder::Recorder;
use super::report::{Outcome, Report};
use super::schedule::{Schedule, Stage, get_awaited_content};
use super::temporary_document::TemporaryDocument;
use super::upload::FileUpload;
use crate::client::GatewayClient;
use crate::client::error::{RequestError, has_error_code};

/// A gateway that cannot spool a file of this size can spool hardly any.
const SMALL_FILE_BYTES: u64 = 64 << 10;

#[derive(Default)]
pub(super) struct Uploads<'a> {
    pub stored_ids: HashSet<&'a str>,
    /// Those whose documents stay deleted.
    pub skipped_ids: HashSet<&'a str>,
}

struct Uploader<'a, 'b> {
    gateway: &'a GatewayClient,
    options: &'a AddOptions,
    concurrency: usize,
    file_count: usize,
    recorder: &'b mut Recorder<'a>,
    report: &'b mut Report,
    uploads: Uploads<'a>,
    failed_moves: FailedMoves<'a>,
    /// Why files must not be uploaded, by their IDs.
    errors: HashMap<&'a str, String>,
}

pub(super) async fn upload_files<'a>(
    gateway: &'a GatewayClient,
    options: &'a AddOptions,
    concurrency: usize,
    plan: &'a Plan<'a>,
    recorder: &mut Recorder<'a>,
    report: &mut Report,
) -> Result<Uploads<'a>> {
    let mut uploader = Uploader {
        gateway,
        options,
        concurrency,
        file_count: plan.files.len(),
        recorder,
        report,
        uploads: Uploads::default(),
        failed_moves: FailedMoves::new(),
        errors: HashMap::new(),
    };
    let Schedule { stages, cyclic_stages, cycle_breakers } = Schedule::new(&plan.files);
    uploader.upload_stages(stages).await?;
    let cyclic_files = cyclic_stages.concat();
    uploader.errors =
        prepare_cycles(gateway, options, &cyclic_files, &mut uploader.failed_moves).await?;
    let documents = uploader.store_temporary_documents(&cycle_breakers, &cyclic_files).await?;
    let result = uploader.upload_stages(cyclic_stages).await;
    uploader.delete_temporary_documents(&documents, result.is_ok()).await;
    result.map(|()| uploader.uploads)
}

impl<'a> Uploader<'a, '_> {
    async fn upload_stages(&mut self, stages: Vec<Stage<'a>>) -> Result<()> {
        let Self { gateway, options, .. } = *self;
        for stage in stages {
            let uploads = Vec::from_iter(stage.into_iter().map(|(partition, plan)| {
                (FileUpload { gateway, partition, plan, options }, self.check_upload(plan))
            }));
            let mut results = futures::stream::iter(uploads)
                .map(async |(upload, check)| match check {
                    Ok(()) => (upload.add_file().await, upload.plan),
                    Err(error) => (Err(error), upload.plan),
                })
                .buffer_unordered(self.concurrency);
            while let Some((result, plan)) = results.next().await {
                self.report.progress.inc(plan.file.length);
                match result {
                    Ok((outcome, source)) => self.record_outcome(plan, outcome, source).await?,
                    Err(error) => {
                        self.recorder.add_failure(plan, &error);
                        let error = self.handle_error(plan, error).await?;
                        self.report.record_failure(&plan.file.path, &error);
                    }
                }
            }
        }
        Ok(())
    }

    /// Fails if an earlier step rules out the upload of `plan`.
    fn check_upload(&self, plan: &FilePlan) -> Result<()> {
        if let Some(error) = self.errors.get(&*plan.file.id) {
            bail!("{error}");
        }
        if let Some(id) = get_awaited_content(plan).and_then(|hash| self.failed_moves.get(hash)) {
            bail!("its former content has moved to {id:?}, which could not be added");
        }
        Ok(())
    }

    async fn record_outcome(
        &mut self,
        plan: &'a FilePlan<'a>,
        outcome: Outcome,
        source: Option<String>,
    ) -> Result<()> {
        match outcome {
            Outcome::Added { .. } => _ = self.uploads.stored_ids.insert(&plan.file.id),
            Outcome::PreviouslyDeleted => _ = self.uploads.skipped_ids.insert(&plan.file.id),
            _ => {}
        }
        self.recorder.add_file(plan, source, !matches!(outcome, Outcome::PreviouslyDeleted));
        self.report.record_outcome(&plan.file.path, outcome);
        if !self.options.dry_run && self.recorder.is_checkpoint_due() {
            let result = self.recorder.record_checkpoint(self.gateway).await;
            result.context("cannot record the added files")?;
        }
        Ok(())
    }

    /// Fails if `error` must stop the command. Otherwise it stops the files that wait for `plan`, and
    /// is returned.
    async fn handle_error(
        &mut self,
        plan: &FilePlan<'a>,
        error: anyhow::Error,
    ) -> Result<anyhow::Error> {
        if affects_all_files(self.gateway, &error, plan.file.length).await {
            let (count, total) = (self.report.counts.added, self.file_count);
            return Err(error.context(format!("stopped after {count} of {total} files")));
        }
        if !plan.former_documents.is_empty() {
            self.failed_moves.insert(&plan.file.sha256, &plan.file.id);
        }
        Ok(error)
    }

    /// Stores one for each document with the bytes of `cycle_breakers` that some of `cyclic_files`
    /// replaces, and whose labels another of them inherits.
    async fn store_temporary_documents(
        &mut self,
        cycle_breakers: &BTreeSet<&str>,
        cyclic_files: &Stage<'a>,
    ) -> Result<Vec<TemporaryDocument<'a>>> {
        let Self { gateway, options, .. } = *self;
        let mut successors = HashMap::<_, Vec<_>>::new();
        for &(_, plan) in cyclic_files.iter().filter(|_| !options.dry_run) {
            let sha256 = &*plan.file.sha256;
            if cycle_breakers.contains(sha256) && !self.failed_moves.contains_key(sha256) {
                for former in plan.former_documents {
                    successors.entry(&former.document.id).or_default().push(plan);
                }
            }
        }
        let prepared = cyclic_files.iter().filter(|(_, plan)| self.check_upload(plan).is_ok());
        let replacements = Vec::from_iter(prepared.filter_map(|&(partition, replacement)| {
            Some((partition, replacement, successors.remove(&replacement.file.id)?))
        }));
        let mut results = futures::stream::iter(replacements)
            .map(async |(partition, replacement, successors)| {
                let plan = successors[0];
                let upload = FileUpload { gateway, partition, plan, options };
                (TemporaryDocument::store(upload, replacement, successors).await, plan)
            })
            .buffer_unordered(self.concurrency);
        let mut documents = Vec::new();
        while let Some((result, plan)) = results.next().await {
            match result {
                Ok(document) => documents.push(document),
                Err(error) => {
                    let error = self.handle_error(plan, error).await?;
                    let reason = format!("cannot store its temporary document: {error:#}");
                    self.errors.insert(&plan.file.id, reason);
                }
            }
        }
        Ok(documents)
    }

    /// Reports those of `documents` that stay, which all do unless the cluster `is_available`.
    async fn delete_temporary_documents(
        &mut self,
        documents: &[TemporaryDocument<'a>],
        is_available: bool,
    ) {
        let delete_document = async |document: &TemporaryDocument| {
            let mut ids = document.successors.iter().map(|plan| &*plan.file.id);
            if let Some(id) = ids.find(|id| !is_available || !self.uploads.stored_ids.contains(id))
            {
                bail!(
                    "this temporary document has the bytes of {id:?}; `add --sync --delete` of its \
                     directory deletes it"
                );
            }
            document.delete().await.context("cannot delete this temporary document")
        };
        let results = futures::stream::iter(documents).map(delete_document);
        let results: Vec<_> = results.buffered(self.concurrency).collect().await;
        for (document, result) in documents.iter().zip(results) {
            if let Err(error) = result {
                self.report.record_failure(Path::new(&document.id), &error);
            }
        }
    }
}

/// Whether `error` comes from the API key or the cluster, and not from one file of `length` bytes.
async fn affects_all_files(gateway: &GatewayClient, error: &anyhow::Error, length: u64) -> bool {
    let exceeds_spool = length > SMALL_FILE_BYTES
        && error.downcast_ref().is_some_and(RequestError::is_spool_failure);
    has_error_code(error, ErrorCode::Unauthorized)
        || has_error_code(error, ErrorCode::Unavailable) && !exceeds_spool
        || error.downcast_ref().is_some_and(RequestError::is_retryable)
            && gateway.request_json(Method::GET, "/health", None).await.is_err()
}
