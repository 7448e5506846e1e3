//! Durable jobs: requests of many commands, which a retry resumes after any number of other commands.
//!
//! A job's *progress* is an encrypted value for each of its *parts*. A *step* replaces it by
//! compare-and-swap, in the command that has the step's effect. So no two attempts do the same step.

mod background;
mod concurrent_writes;
mod description;
mod expiry;
mod listing;
mod progress;
mod reencryption;
mod sealed_writes;
mod single_steps;
mod start;
mod worker;

use std::sync::Arc;

pub use background::{BackgroundJob, JobTask};
pub(crate) use concurrent_writes::{ConcurrentWrites, LineVersions};
pub use description::JobKind;
pub(crate) use description::list_equal_jobs;
use description::{JobDescription, JobResult};
pub(crate) use expiry::maintain_jobs;
pub use listing::{JobStatus, JobSummary};
pub use progress::Progress;
pub(crate) use reencryption::reencrypt_jobs;
use sealdex_protocol::codec;
use sealdex_protocol::command::{Command, Rejection};
use sealdex_protocol::job::{JobCommand, JobId};
use sealdex_protocol::proposal::SettingVersion;
use sealdex_scheme::keys::Purpose;
use sealed_writes::EarlierWrites;
pub(crate) use sealed_writes::record_sealed_writes;
use serde::Serialize;
use serde::de::DeserializeOwned;
pub use single_steps::SingleSteps;
pub use worker::JobWorker;

use crate::attempt::Guard;
use crate::cluster::SessionGuard;
use crate::{Attempt, Client, Error, NextStep, RequestDigest, Result};

/// One attempt's handle of a job. See [`Client::begin_job`].
pub struct Job {
    client: Client,
    id: JobId,
    /// Commits the final command.
    attempt: Attempt,
    pub(crate) session: SessionGuard,
    is_resumed: bool,
    pub(crate) writes: Option<Arc<ConcurrentWrites>>,
}

impl Job {
    /// Returns the ID under which [`Client::list_jobs`] shows the job.
    pub fn get_id(&self) -> u64 {
        self.id.0
    }

    /// Whether another attempt has created the job.
    pub fn is_resumed(&self) -> bool {
        self.is_resumed
    }

    /// Returns the attempt whose commands apply only while the job is open. Call
    /// [`Attempt::begin_step`] on it for each, and [`Attempt::with_job_step`] to record progress.
    pub fn get_attempt(&self) -> &Attempt {
        &self.attempt
    }

    /// Whether an attempt has finished the job, as of the last read barrier.
    pub async fn is_finished(&self) -> Result<bool> {
        self.attempt.is_applied().await
    }

    /// Fails if the job was canceled or has expired, or if this client was paused or cut off for so
    /// long that the caller may have given up.
    pub fn check_running(&self) -> Result<()> {
        self.attempt.check_job()?;
        let cluster = &self.client.0.cluster;
        if self.session.has_lapsed()
            || cluster.read_state(|state| state.is_session_closed(self.session.id))
        {
            return Err(Error::from_expired_session());
        }
        self.attempt.check_not_abandoned()?;
        self.attempt.check_no_long_pause()
    }

    /// Returns the arguments of the job's first attempt, unless it had none.
    pub(crate) fn load_first_arguments<T: DeserializeOwned>(&self) -> Result<Option<T>> {
        let cluster = &self.client.0.cluster;
        let job = cluster.read_state(|state| state.added.jobs.get_job(self.id).cloned());
        let arguments =
            JobDescription::decrypt(cluster, &*job.ok_or(Error::Superseded)?)?.arguments;
        Ok((!arguments.is_empty()).then(|| codec::decode(&arguments)).transpose()?)
    }

    /// Commits `step` without any other effect. Fails with [`Error::Superseded`] if its part has advanced.
    pub async fn commit_step(&self, step: NextStep) -> Result<()> {
        self.attempt.begin_step(None).with_fixed_job_step(step).commit_noop().await
    }

    /// Ends the job with the number of documents that it has dealt with, and with `output` for its
    /// retries. If another attempt has finished it, this only checks that its input had `digest` too.
    pub async fn finish(
        &self,
        digest: RequestDigest,
        document_count: u64,
        output: &impl Serialize,
    ) -> Result<()> {
        while !self.try_finish(digest, document_count, codec::encode(output), None).await? {}
        Ok(())
    }

    /// Like [`Self::finish`], but returns `false` if `required_setting` or the master key has changed.
    pub(crate) async fn try_finish(
        &self,
        digest: RequestDigest,
        document_count: u64,
        output: Vec<u8>,
        required_setting: Option<SettingVersion>,
    ) -> Result<bool> {
        if self.load_result()?.is_none() {
            let result = JobResult { digest: digest.into_bytes(), document_count, output };
            let result =
                self.client.0.cluster.servers.encrypt_envelope(Purpose::Job, &[], &result, []);
            let finish = JobCommand::Finish { job: self.id, session: self.session.id, result };
            let (command, identity) = (Command::Job(finish), (digest, Guard::Absent));
            match self.attempt.commit_command(command, identity, required_setting).await? {
                Ok(_) => return Ok(true),
                Err(Rejection::Conflict) => return Ok(false),
                Err(Rejection::JobChanged) => {}
                Err(rejection) => return Err(rejection.into()),
            }
        }
        let (index, result) = self.load_result()?.ok_or(Error::Superseded)?;
        if result.digest != digest.into_bytes() {
            return Err(Error::IdempotencyKeyReused);
        }
        self.attempt.acknowledge_index(index).await.map(|()| true)
    }

    /// Returns the document count and the output of [`Self::finish`], if an attempt has called that.
    pub fn load_output<T: DeserializeOwned>(&self) -> Result<Option<(u64, T)>> {
        let Some((_, result)) = self.load_result()? else { return Ok(None) };
        Ok(Some((result.document_count, codec::decode(&result.output)?)))
    }

    /// Also returns the index at which the job was finished.
    fn load_result(&self) -> Result<Option<(u64, JobResult)>> {
        let cluster = &self.client.0.cluster;
        let job = cluster.read_state(|state| state.added.jobs.get_job(self.id).cloned());
        let Some(job) = job else { return Ok(None) };
        Ok(JobResult::decrypt(cluster, &job)?.map(|result| (job.last_index, result)))
    }
}
