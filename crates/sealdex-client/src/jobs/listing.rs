//! Lists and cancels jobs.

use sealdex_protocol::codec;
use sealdex_protocol::command::{Command, Rejection};
use sealdex_protocol::job::{Job as StoredJob, JobCommand, JobId, JobLifetime, JobOutcome};

use super::description::{JobDescription, JobKind, JobResult};
use super::progress::decode_progress;
use crate::attempt::Guard;
use crate::{Attempt, Client, Error, Result};

/// The state of a job.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JobStatus {
    Running,
    /// It is open, but no attempt is running.
    Interrupted,
    Ended(JobOutcome),
}

/// An open or a recently ended job.
#[derive(Clone, Debug)]
pub struct JobSummary {
    pub id: u64,
    pub kind: JobKind,
    /// See [`Attempt::set_user`].
    pub user: String,
    /// When it was created.
    pub unix_seconds: u64,
    pub status: JobStatus,
    /// The documents that it has dealt with. Unknown once it has ended without finishing.
    pub document_count: Option<u64>,
    /// The finished parts of an open background job that has its plan, and all its parts.
    pub part_counts: Option<(u32, u32)>,
    /// Why a background job has failed, or why one of its tasks must run again.
    pub error: Option<String>,
    /// What a background job has [finished](crate::JobWorker::finish_job) with.
    pub result: Option<String>,
}

impl Client {
    /// Returns the open jobs and then the recently ended ones, latest first. With `owner`, only its own.
    pub async fn list_jobs(&self, owner: Option<&str>) -> Result<Vec<JobSummary>> {
        self.synchronize().await?;
        let jobs = self
            .0
            .cluster
            .read_state(|state| Vec::from_iter(state.added.jobs.iter_jobs().cloned()));
        let mut summaries = Vec::new();
        for job in jobs {
            let summary = self.summarize_job(&job, owner).await?;
            summaries.extend(summary.filter(|summary| summary.kind != JobKind::ImportParent));
            tokio::task::coop::consume_budget().await;
        }
        Ok(summaries)
    }

    /// Stops the job `id` for good, unless it has ended. What it has applied stays. Returns `None`
    /// if there is no such job or, with `owner`, if it has another.
    pub async fn cancel_job(
        &self,
        id: u64,
        owner: Option<&str>,
        attempt: &Attempt,
    ) -> Result<Option<JobSummary>> {
        attempt.synchronize().await?;
        let Some(before) = self.find_job_summary(id, owner).await? else { return Ok(None) };
        if !matches!(before.status, JobStatus::Ended(_)) {
            commit_cancellation(attempt, JobId(id)).await?;
        }
        self.cancel_job_parts(id).await.map_err(Error::qualify_after_change)?;
        match self.find_job_summary(id, owner).await? {
            Some(JobSummary { status: JobStatus::Running | JobStatus::Interrupted, .. }) => {
                Err(Error::Unavailable { reason: format!("the leader refused to cancel job {id}") })
            }
            after => Ok(after),
        }
    }

    /// Cancels the imports of the job `parent`, which has ended.
    pub(super) async fn cancel_job_parts(&self, parent: u64) -> Result<()> {
        let cluster = &self.0.cluster;
        let jobs =
            cluster.read_state(|state| Vec::from_iter(state.added.jobs.iter_open_jobs().cloned()));
        for job in jobs {
            if JobDescription::decrypt(cluster, &job)?.kind.get_parent() == Some(JobId(parent)) {
                commit_cancellation(&self.begin_attempt(None, None), job.id).await?;
            }
        }
        Ok(())
    }

    /// Returns the job `id` as of the last read barrier. With `owner`, only its own.
    pub async fn find_job_summary(
        &self,
        id: u64,
        owner: Option<&str>,
    ) -> Result<Option<JobSummary>> {
        match self.0.cluster.read_state(|state| state.added.jobs.get_job(JobId(id)).cloned()) {
            Some(job) => self.summarize_job(&job, owner).await,
            None => Ok(None),
        }
    }

    async fn summarize_job(
        &self,
        job: &StoredJob,
        owner: Option<&str>,
    ) -> Result<Option<JobSummary>> {
        let cluster = &self.0.cluster;
        let description = JobDescription::decrypt(cluster, job)?;
        if owner.is_some_and(|owner| owner != description.owner)
            || description.kind.get_parent().is_some()
        {
            return Ok(None);
        }
        let JobDescription { kind, user, unix_seconds, .. } = description;
        let status = match job.outcome {
            Some(outcome) => JobStatus::Ended(outcome),
            None if job.is_interrupted() => JobStatus::Interrupted,
            None => JobStatus::Running,
        };
        let (document_count, part_counts, error, result) = Default::default();
        let mut summary = JobSummary {
            id: job.id.0,
            kind,
            user,
            unix_seconds,
            status,
            document_count,
            part_counts,
            error,
            result,
        };
        let is_background = job.definition.lifetime == JobLifetime::Background;
        if let Some(JobResult { document_count, output, .. }) = JobResult::decrypt(cluster, job)? {
            match is_background.then(|| codec::decode(&output)).transpose()? {
                Some(Err(error)) => {
                    (summary.status, summary.error) =
                        (JobStatus::Ended(JobOutcome::Failed), Some(error))
                }
                result => {
                    (summary.document_count, summary.result) =
                        (Some(document_count), result.and_then(Result::ok))
                }
            }
        } else if job.outcome.is_none() && is_background {
            let job = self.decode_background_job(job).await?;
            summary.part_counts =
                job.count_parts().map(|count| (job.count_finished_parts(), count));
            (summary.document_count, summary.error) =
                (Some(job.document_count), job.find_last_error());
        } else if job.outcome.is_none() {
            let open_count = summary.document_count.insert(0);
            for part in job.parts.values() {
                let progress = decode_progress(&self.decrypt_progress(part).await?)?;
                *open_count += progress.map_or(0, |(document_count, _)| document_count);
            }
        }
        Ok(Some(summary))
    }
}

/// Succeeds also if the job has ended.
async fn commit_cancellation(attempt: &Attempt, id: JobId) -> Result<()> {
    let identity = (attempt.hash_request(&id.0.to_le_bytes()), Guard::Absent);
    match attempt.commit_command(Command::Job(JobCommand::Cancel(id)), identity, None).await? {
        Ok(_) | Err(Rejection::JobChanged) => Ok(()),
        Err(rejection) => Err(rejection.into()),
    }
}
