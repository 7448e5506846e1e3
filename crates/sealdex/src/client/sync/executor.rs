//! Sends the requests of a plan, each after its prerequisite.

use std::collections::HashSet;

use anyhow::{Result, anyhow};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use reqwest::Method;
use sealdex_api::{EntryOperation, ErrorCode, MAX_ENTRY_OPERATIONS, UpdateResponse};

use super::entries::{commit_operations, commit_records};
use super::new_members::{separate_protected_containers, separate_protected_copies};
use super::plan::{FilePlan, Plan, Request};
use super::report::Outcome;
use super::session::Session;
use super::upload::{UploadForm, send_file};
use super::upload_batch::{UploadBatch, group_uploads};
use super::upload_progress::UploadProgress;
use super::upload_queue::UploadQueue;
use crate::client::GatewayClient;
use crate::client::error::{RequestError, has_error_code};

/// A gateway that cannot spool a file of this size can spool hardly any.
const SMALL_FILE_BYTES: u64 = 64 << 10;
/// A move rewrites a record, so a request with fewer of them takes less of the gateway's memory.
const MAX_BATCH_OPERATIONS: usize = MAX_ENTRY_OPERATIONS / 4;

/// One of this many jobs sends a batch of new files, which keeps a core of its gateway busy.
const JOBS_PER_UPLOAD_BATCH: usize = 2;

const TEMPORARY_ID_SUFFIX: &str = ".sealdex-move";

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Status {
    Pending,
    Applied,
    /// Its document has moved, and still has the earlier bytes or a temporary ID.
    Incomplete,
    /// A concurrent update has outdated the plan.
    Conflicted,
    Failed,
}

/// Files whose requests apply together. Each but the last has the next as its prerequisite.
type Unit = Vec<usize>;

struct Executor<'a, 'b> {
    session: &'b mut Session<'a>,
    files: &'b [FilePlan<'b>],
    statuses: Vec<Status>,
    may_retry: bool,
    file_count: usize,
}

/// Returns the status of each file. A conflict is a failure unless `may_retry`. `file_count`
/// includes the other plans of the listing, whose protected containers `store_containers` uploads.
pub(super) async fn execute_plan(
    session: &mut Session<'_>,
    plan: &Plan<'_>,
    may_retry: bool,
    file_count: usize,
    store_containers: impl AsyncFnOnce(&mut Session<'_>) -> Result<()>,
) -> Result<Vec<Status>> {
    let files = &plan.files[..];
    let mut statuses = vec![Status::Pending; files.len()];
    for (status, FilePlan { file, request, .. }) in statuses.iter_mut().zip(files) {
        if let Request::Fail(reason) = request {
            session.report.record_failure(&file.path, reason);
        }
        if session.report.has_failed(&file.path) {
            *status = Status::Failed;
        } else if let Request::Upload { .. } = request {
            session.report.progress.inc_length(file.length);
        }
    }
    if !session.options.dry_run {
        commit_records(session.gateway, &plan.records).await?;
    }
    let mut executor = Executor { session, files, statuses, may_retry, file_count };
    let mut units = Vec::new();
    for unit in executor.group_files() {
        units.extend(executor.divide_unit(unit).await?);
    }
    let mut store_containers = Some(store_containers);
    while !units.is_empty() {
        let ready;
        (ready, units) = units.into_iter().partition::<Vec<_>, _>(|unit| executor.is_ready(unit));
        if ready.is_empty() {
            for unit in units {
                executor
                    .record_error(&unit, anyhow!("its ID is not free yet; run the command again"))
                    .await?;
            }
            break;
        }
        let uploads = executor.send_units(ready).await?;
        if let Some(store_containers) = store_containers.take() {
            store_containers(executor.session).await?;
        }
        executor.send_uploads(uploads).await?;
    }
    if let Some(store_containers) = store_containers {
        store_containers(executor.session).await?;
    }
    let Executor { session, statuses, .. } = executor;
    let failed = files.iter().zip(&statuses).filter(|(_, status)| **status == Status::Failed);
    let records = failed.filter_map(|(plan, _)| plan.failure_record.clone());
    commit_records(session.gateway, &Vec::from_iter(records.filter(|_| !session.options.dry_run)))
        .await?;
    Ok(statuses)
}

impl Executor<'_, '_> {
    /// Joins each chain and each cycle of moves into one unit.
    fn group_files(&self) -> Vec<Unit> {
        let is_commit = |index: usize| {
            self.statuses[index] == Status::Pending
                && matches!(self.files[index].request, Request::Commit { .. })
        };
        let find_next = |index: usize| {
            self.files[index].prerequisite.filter(|&next| is_commit(index) && is_commit(next))
        };
        let indexes =
            (0..self.files.len()).filter(|&index| self.statuses[index] == Status::Pending);
        let awaited: HashSet<_> = indexes.clone().filter_map(find_next).collect();
        let (others, heads) = indexes.partition::<Vec<_>, _>(|index| awaited.contains(index));
        let mut visited = HashSet::new();
        let units = heads.into_iter().chain(others).map(|head| {
            let chain = std::iter::successors(Some(head), |&index| find_next(index));
            Unit::from_iter(chain.take_while(|&index| visited.insert(index)))
        });
        units.filter(|unit| !unit.is_empty()).collect()
    }

    /// Divides a unit that exceeds one request into parts, each of which waits for the next one. The
    /// first document of such a cycle gets a temporary ID now, which leaves a chain.
    async fn divide_unit(&mut self, mut unit: Unit) -> Result<Vec<Unit>> {
        if self.iter_operations(&unit).nth(MAX_ENTRY_OPERATIONS).is_none() {
            return Ok(vec![unit]);
        }
        if self.is_cycle(std::slice::from_ref(&unit)) {
            let head = vec![unit.remove(0)];
            self.commit_cycle(&head).await?;
        }
        let (mut parts, mut operation_count) = (vec![Unit::new()], 0);
        for index in unit {
            let own_count = self.iter_operations(&vec![index]).count();
            if operation_count > 0 && operation_count + own_count > MAX_BATCH_OPERATIONS {
                parts.push(Unit::new());
                operation_count = 0;
            }
            operation_count += own_count;
            parts.last_mut().into_iter().for_each(|part| part.push(index));
        }
        Ok(parts)
    }

    fn get_prerequisite(&self, unit: &Unit) -> Option<usize> {
        self.files[*unit.last()?].prerequisite.filter(|index| !unit.contains(index))
    }

    fn is_ready(&self, unit: &Unit) -> bool {
        self.get_prerequisite(unit).is_none_or(|index| self.statuses[index] != Status::Pending)
    }

    /// Sends edits, then moves, then new protected containers. After an interruption, the moved files
    /// of a directory are thus what its new files are compared with. Returns the edits that must follow
    /// new containers, and the other new files.
    async fn send_units(&mut self, units: Vec<Unit>) -> Result<[Vec<usize>; 2]> {
        let (mut edits, mut commits, mut additions) = (Vec::new(), Vec::new(), Vec::new());
        for unit in units {
            let prerequisite = self.get_prerequisite(&unit);
            match (
                prerequisite.map(|index| (self.statuses[index], index)),
                &self.files[unit[0]].request,
            ) {
                (Some((Status::Conflicted, _)), _) => {
                    unit.iter().for_each(|&index| self.statuses[index] = Status::Conflicted);
                }
                (Some((Status::Failed, index)), _) => {
                    let path = &self.files[index].file.path;
                    let error = anyhow!(
                        "its former content has moved to {path:?}, which could not be added"
                    );
                    self.record_error(&unit, error).await?;
                }
                (_, Request::Upload { etag: Some(_), .. }) => edits.push(unit[0]),
                (_, Request::Upload { .. }) => additions.push(unit[0]),
                _ => commits.push(unit),
            }
        }
        // Nothing but the rename of its directory may relate an edited file to its document, and a later
        // command no longer finds that rename once the other files have moved.
        commits.sort_by_key(|unit| {
            let request = &self.files[unit[0]].request;
            !matches!(request, Request::Commit { needs_upload: true, .. })
        });
        let (edited_containers, mut edits) = self.separate_containers(edits).await?;
        let (new_containers, additions) = self.separate_containers(additions).await?;
        self.session.has_new_members |= self.upload_files(edited_containers).await?;
        if new_containers.is_empty() && self.file_count == self.files.len() {
            let edits = self.defer_member_copies(std::mem::take(&mut edits)).await?;
            self.upload_files(edits).await?;
        }
        self.commit_units(commits).await?;
        self.session.has_new_members |= self.upload_files(new_containers).await?;
        Ok([edits, additions])
    }

    async fn send_uploads(&mut self, [edits, additions]: [Vec<usize>; 2]) -> Result<()> {
        let edits = self.defer_member_copies(edits).await?;
        self.upload_files(edits).await?;
        let additions = self.defer_member_copies(additions).await?;
        let additions = self.upload_batches(additions).await?;
        self.upload_files(additions).await.map(drop)
    }

    /// Divides the uploads `indexes` into the containers with protected labels, and the others.
    async fn separate_containers(&self, indexes: Vec<usize>) -> Result<(Vec<usize>, Vec<usize>)> {
        match self.session.options.dry_run || !self.may_retry {
            true => Ok((Vec::new(), indexes)),
            false => separate_protected_containers(self.session, self.files, indexes).await,
        }
    }

    /// Returns the uploads `indexes` except the copies of new members, which need another attempt.
    async fn defer_member_copies(&mut self, indexes: Vec<usize>) -> Result<Vec<usize>> {
        if !self.session.has_new_members {
            return Ok(indexes);
        }
        let (copies, others) = separate_protected_copies(self.session, self.files, indexes).await?;
        copies.into_iter().for_each(|index| self.statuses[index] = Status::Conflicted);
        Ok(others)
    }

    /// Returns those of `indexes` that need their own requests, such as the files of a refused batch.
    async fn upload_batches(&mut self, indexes: Vec<usize>) -> Result<Vec<usize>> {
        let (Session { gateway, options, concurrency, .. }, files) = (&*self.session, self.files);
        let (gateway, options) = (*gateway, *options);
        if options.dry_run {
            return Ok(indexes);
        }
        let (batches, mut remaining) = group_uploads(files, indexes);
        let send_batch = async |(partition, indexes)| {
            let (batch, others) = UploadBatch::read_files(files, indexes, options).await?;
            anyhow::Ok((batch.send_files(gateway, partition).await, batch.indexes, others))
        };
        let batches = futures::stream::iter(batches.into_iter().enumerate()).map(send_batch);
        let mut results = batches.buffer_unordered(concurrency.div_ceil(JOBS_PER_UPLOAD_BATCH));
        while let Some(result) = results.next().await {
            let (result, indexes, others) = result?;
            remaining.extend(others);
            match result {
                Ok(warnings) => {
                    for (index, warning) in indexes.into_iter().zip(warnings) {
                        self.session.report.progress.inc(files[index].file.length);
                        self.record_upload(index, warning);
                    }
                }
                Err(error) if is_refusal(&error) => remaining.extend(indexes),
                Err(error) => self.record_error(&indexes, error).await?,
            }
        }
        remaining.sort_unstable();
        Ok(remaining)
    }

    /// Returns whether any of the files has members.
    async fn upload_files(&mut self, indexes: Vec<usize>) -> Result<bool> {
        let (Session { gateway, options, concurrency, .. }, files) = (&*self.session, self.files);
        let (gateway, is_dry_run) = (*gateway, options.dry_run);
        let bar = self.session.report.progress.clone();
        let upload_file = async |index: usize| {
            let FilePlan { file, request: Request::Upload { id, etag, labels, entry }, .. } =
                &files[index]
            else {
                unreachable!("file {index} has no upload");
            };
            let (mut result, progress) =
                (Ok(UpdateResponse::default()), UploadProgress::new(bar.clone(), file.length));
            if !is_dry_run {
                let form = UploadForm::new(
                    labels,
                    &file.source,
                    &file.path,
                    entry,
                    options.expand_attachments,
                );
                result =
                    send_file(gateway, index, id, etag.as_deref(), &form, file, &progress).await;
            }
            (index, result)
        };
        let lengths = indexes.into_iter().map(|index| (index, files[index].file.length));
        let mut queue = UploadQueue::new(lengths, *concurrency);
        let (mut uploads, mut has_members) = (FuturesUnordered::new(), false);
        loop {
            uploads.extend(std::iter::from_fn(|| queue.start_upload()).map(&upload_file));
            let Some((index, result)) = uploads.next().await else { return Ok(has_members) };
            queue.finish_upload(files[index].file.length);
            match result {
                Ok(reply) => {
                    has_members |= reply.member_count.is_some();
                    self.record_upload(index, reply.warning.flatten());
                }
                Err(error) => self.record_error(&[index], error).await?,
            }
        }
    }

    fn iter_operations(&self, unit: &Unit) -> impl Iterator<Item = &EntryOperation> {
        unit.iter().flat_map(|&index| match &self.files[index].request {
            Request::Commit { operations, .. } => &operations[..],
            _ => &[],
        })
    }

    /// Sends many units in each request, and bisects a request that one of them fails.
    async fn commit_units(&mut self, units: Vec<Unit>) -> Result<()> {
        let mut batches = vec![&units[..]];
        while let Some(batch) = batches.pop() {
            let iter_operations = || batch.iter().flat_map(|unit| self.iter_operations(unit));
            let Session { gateway, options, .. } = *self.session;
            let mut result = None;
            if batch.len() <= 1 || iter_operations().nth(MAX_BATCH_OPERATIONS).is_none() {
                let operations = iter_operations().filter(|_| !options.dry_run).cloned().collect();
                result = Some(
                    commit_operations(gateway, operations, options.allow_missing_labels).await,
                );
            }
            match result {
                Some(Ok(())) => batch.iter().flatten().for_each(|&index| self.record_commit(index)),
                Some(Err(error))
                    if has_error_code(&error, ErrorCode::InvalidInput) && self.is_cycle(batch) =>
                {
                    self.commit_cycle(&batch[0]).await?;
                }
                Some(Err(error)) if batch.len() == 1 || !is_refusal(&error) => {
                    self.record_error(&batch.concat(), error).await?;
                }
                _ => {
                    let (first, second) = batch.split_at(batch.len() / 2);
                    batches.extend([second, first]);
                }
            }
        }
        Ok(())
    }

    fn is_cycle(&self, batch: &[Unit]) -> bool {
        matches!(batch, [unit] if unit.len() > 1 && self.files[unit[unit.len() - 1]].prerequisite == Some(unit[0]))
    }

    /// Containers cannot exchange their IDs at once, because their members move in steps. So the first
    /// one gets a temporary ID, and its own in the next attempt.
    async fn commit_cycle(&mut self, unit: &Unit) -> Result<()> {
        let mut operations = Vec::from_iter(self.iter_operations(unit).cloned());
        if let Some(EntryOperation::Move { new_id, state, .. }) = operations.first_mut() {
            new_id.push_str(TEMPORARY_ID_SUFFIX);
            state.is_rename_pending = true;
        }
        let Session { gateway, options, .. } = *self.session;
        operations.retain(|_| !options.dry_run);
        if let Err(error) =
            commit_operations(gateway, operations, options.allow_missing_labels).await
        {
            return self.record_error(unit, error).await;
        }
        unit[1..].iter().for_each(|&index| self.record_commit(index));
        self.statuses[unit[0]] = Status::Incomplete;
        Ok(())
    }

    fn record_upload(&mut self, index: usize, warning: Option<String>) {
        if let FilePlan { file, request: Request::Upload { labels, .. }, .. } = &self.files[index] {
            let outcome = Outcome::Added { length: file.length, warning, labels: labels.clone() };
            self.record_outcome(index, outcome, Status::Applied);
        }
    }

    fn record_commit(&mut self, index: usize) {
        if let Request::Commit { outcome, needs_upload, .. } = &self.files[index].request {
            let status = if *needs_upload { Status::Incomplete } else { Status::Applied };
            self.record_outcome(index, outcome.clone(), status);
        }
    }

    fn record_outcome(&mut self, index: usize, outcome: Outcome, status: Status) {
        self.statuses[index] = status;
        self.session.report.record_outcome(&self.files[index].file.path, outcome);
    }

    /// Fails if `error` must stop the command.
    async fn record_error(&mut self, indexes: &[usize], error: anyhow::Error) -> Result<()> {
        if affects_all_files(self.session.gateway, &error, self.files[indexes[0]].file.length).await
        {
            let (count, total) = (self.session.report.get_added_count(), self.file_count);
            return Err(error.context(format!("stopped after {count} of {total} files")));
        }
        let is_conflict = has_error_code(&error, ErrorCode::PreconditionFailed)
            || has_error_code(&error, ErrorCode::NotFound);
        for &index in indexes {
            if is_conflict && self.may_retry {
                self.statuses[index] = Status::Conflicted;
            } else {
                self.statuses[index] = Status::Failed;
                self.session.report.record_failure(&self.files[index].file.path, &error);
            }
        }
        Ok(())
    }
}

/// Whether the gateway has refused a request because of what it contains.
pub(super) fn is_refusal(error: &anyhow::Error) -> bool {
    let error = error.downcast_ref::<RequestError>();
    error.is_some_and(|error| !error.is_retryable())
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
