//! Claims one task of a background job, and commits how it has ended.

use std::path::PathBuf;
use std::sync::Arc;

use sealdex_protocol::codec;
use sealdex_protocol::command::{Command, Rejection, Task};
use sealdex_protocol::job::{JobCommand, JobId};
use sealdex_replica::Maintenance;
use serde::Serialize;
use tokio::time::sleep;

use super::background::{BackgroundJob, JobTask, TaskProgress};
use super::description::get_unix_seconds;
use super::{Job, JobKind, SingleSteps};
use crate::attempt::Guard;
use crate::cluster::POLL_INTERVAL;
use crate::{Client, Error, Importer, NextStep, Result, Scan};

/// Excludes other clients from one task until it is dropped, or its session expires.
pub struct JobWorker {
    pub task: JobTask,
    /// As of the claim.
    pub job: BackgroundJob,
    handle: Arc<Job>,
}

impl Client {
    /// Returns `None` if the job `id` has ended, or if another worker has claimed or done `task`.
    pub async fn claim_job_task(&self, id: u64, task: JobTask) -> Result<Option<JobWorker>> {
        let (cluster, id) = (&self.0.cluster, JobId(id));
        let session = cluster.open_session(Task::Job).await?;
        let join = JobCommand::Join { job: id, session: session.id };
        match cluster.propose_command(Maintenance::Job(join)).await? {
            Err(Rejection::JobChanged) => return Ok(None),
            result => result?,
        };
        let attempt = self.begin_attempt(None, None).bind_to_job(id, false);
        let handle =
            Job { client: self.clone(), id, attempt, session, is_resumed: true, writes: None };
        if !handle.claim_part(task.get_stored_part()).await? {
            return Ok(None);
        }
        let stored = cluster.read_state(|state| state.added.jobs.get_job(id).cloned());
        let Some(stored) = stored.filter(|job| job.outcome.is_none()) else { return Ok(None) };
        let job = self.decode_background_job(&stored).await?;
        let is_pending = job.list_pending_tasks().contains(&task);
        Ok(is_pending.then(|| JobWorker { task, job, handle: handle.into() }))
    }
}

impl JobWorker {
    /// Returns once this worker can commit nothing: its claim has expired, or the job has ended.
    pub async fn wait_until_fenced(&self) {
        while self.handle.check_running().is_ok()
            && self.handle.is_finished().await.is_ok_and(|is_finished| !is_finished)
        {
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns the commands that apply once among all tasks of the job.
    pub fn begin_single_steps(&self) -> SingleSteps {
        let (attempt, digest) = (&self.handle.attempt, self.handle.attempt.hash_request(&[]));
        SingleSteps::new(self.handle.clone(), attempt.begin_step(digest), digest)
    }

    /// Begins or resumes the import of this task, which keeps what was written since the job began.
    pub async fn begin_importer(&self, spool_directory: PathBuf) -> Result<Importer> {
        let (client, parent) = (&self.handle.client, self.job.id);
        let key = format!("part {} of job {parent}", self.task.get_stored_part());
        let attempt = client.begin_attempt(Some(&key), None);
        client.begin_importer(attempt, JobKind::RestorePart { parent }, spool_directory).await
    }

    /// Ends the plan. The job keeps `scan` open until its end, whichever gateways fail.
    pub async fn commit_plan(
        &self,
        part_count: usize,
        output: &impl Serialize,
        scan: Option<&Scan>,
    ) -> Result<()> {
        let output = Some(codec::encode(output).into());
        let progress = TaskProgress { output, part_count: part_count as u32, ..Default::default() };
        let step = self.prepare_step(0, progress).await?;
        let Some(scan) = scan else { return self.handle.commit_step(step).await };
        let attempt = self.handle.attempt.begin_step(None).with_fixed_job_step(step);
        let command =
            Command::Job(JobCommand::KeepScan { job: self.handle.id, scan: scan.session.id });
        let identity = (attempt.hash_request(&[]), Guard::Absent);
        Ok(attempt.commit_command(command, identity, None).await?.map(drop)?)
    }

    /// Ends a part that has dealt with `document_count` documents.
    pub async fn commit_part(&self, document_count: u64, output: &impl Serialize) -> Result<()> {
        let progress =
            TaskProgress { output: Some(codec::encode(output).into()), ..Default::default() };
        self.handle.commit_step(self.prepare_step(document_count, progress).await?).await
    }

    /// Ends the job. [`JobSummary::result`](crate::JobSummary::result) then has `result`.
    pub async fn finish_job(&self, document_count: u64, result: String) -> Result<()> {
        self.end_job(document_count, Ok(result)).await
    }

    /// Ends the job as failed. What its tasks have applied stays.
    pub async fn fail_job(&self, error: String) -> Result<()> {
        self.end_job(self.job.document_count, Err(error)).await?;
        self.handle.client.cancel_job_parts(self.job.id).await
    }

    /// Records why the task must run again. Fails a job that has made no progress for its expiry time.
    pub async fn record_failure(&self, error: String) -> Result<()> {
        let timeout_seconds = self.handle.client.0.indexer.get_job_expiry_seconds();
        if get_unix_seconds().saturating_sub(self.job.get_progress_seconds()) > timeout_seconds {
            return self
                .fail_job(format!("no task has succeeded for {timeout_seconds} s: {error}"))
                .await;
        }
        let progress = TaskProgress { error: Some(error), ..Default::default() };
        self.handle.commit_step(self.prepare_step(0, progress).await?).await
    }

    async fn end_job(&self, document_count: u64, result: Result<String, String>) -> Result<()> {
        self.handle.finish(self.handle.attempt.hash_request(&[]), document_count, &result).await
    }

    async fn prepare_step(&self, document_count: u64, next: TaskProgress) -> Result<NextStep> {
        let progress =
            self.handle.load_progress::<TaskProgress>(self.task.get_stored_part()).await?;
        // An earlier commit whose outcome was unknown may have applied, or the claim has expired.
        if progress.value.output.is_some() || !progress.is_claimed() {
            return Err(Error::Superseded);
        }
        Ok(progress
            .advance(document_count, &TaskProgress { unix_seconds: get_unix_seconds(), ..next }))
    }
}
