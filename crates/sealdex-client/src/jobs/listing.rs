//! Lists and cancels jobs.

use sealdex_protocol::command::{Command, Rejection};
use sealdex_protocol::job::{Job as StoredJob, JobCommand, JobId, JobOutcome};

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
            summaries.extend(self.summarize_job(&job, owner).await?);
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
        if matches!(before.status, JobStatus::Ended(_)) {
            return Ok(Some(before));
        }
        let command = Command::Job(JobCommand::Cancel(JobId(id)));
        let identity = (attempt.hash_request(&id.to_le_bytes()), Guard::Absent);
        match attempt.commit_command(command, identity, None).await? {
            Ok(_) | Err(Rejection::JobChanged) => {}
            Err(rejection) => return Err(rejection.into()),
        }
        match self.find_job_summary(id, owner).await? {
            Some(JobSummary { status: JobStatus::Running | JobStatus::Interrupted, .. }) => {
                Err(Error::Unavailable { reason: format!("the leader refused to cancel job {id}") })
            }
            after => Ok(after),
        }
    }

    async fn find_job_summary(&self, id: u64, owner: Option<&str>) -> Result<Option<JobSummary>> {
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
        if owner.is_some_and(|owner| owner != description.owner) {
            return Ok(None);
        }
        let mut open_count = 0;
        for part in job.parts.values() {
            let progress = decode_progress(&self.decrypt_progress(part).await?)?;
            open_count += progress.map_or(0, |(document_count, _)| document_count);
        }
        let final_count = JobResult::decrypt(cluster, job)?.map(|result| result.document_count);
        let (status, document_count) = match job.outcome {
            Some(outcome) => (JobStatus::Ended(outcome), final_count),
            None if job.sessions.is_empty() => (JobStatus::Interrupted, Some(open_count)),
            None => (JobStatus::Running, Some(open_count)),
        };
        let JobDescription { kind, user, unix_seconds, .. } = description;
        Ok(Some(JobSummary { id: job.id.0, kind, user, unix_seconds, status, document_count }))
    }
}
