//! Jobs that every gateway works on without a request: a plan, independent parts, and a completion.
//!
//! The gateways run backups, restores and verifications in this way. One of them plans about 64
//! parts, or more of 8 GiB each. Every gateway works on 2 to 4 at a time, by its cores, and needs
//! 64 MB of buffers for each. Another repeats the part of a gateway that has been silent for 10 s.
//! The job has `finished_part_count` and `part_count`.
//!
//! A part that fails is tried again, and `error` has the cause meanwhile. The job fails at once if
//! no retry can help, as with a damaged backup, and otherwise when nothing has succeeded for
//! `indexer.job_expiry_seconds`. A backup keeps its snapshot until then, which delays the purge,
//! `compact` and a key rotation: cancel one whose store will not return.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use sealdex_protocol::codec;
use sealdex_protocol::job::{Job as StoredJob, JobId, JobLifetime};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::description::{JobDescription, JobKind};
use super::progress::decode_progress;
use super::single_steps::SINGLE_STEPS_PART;
use crate::{Client, Error, Result};

/// What one worker does at a time. It can be repeated until its output is committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JobTask {
    /// Decides the number of parts.
    Plan,
    Part(u32),
    /// Follows all parts.
    Completion,
}

impl JobTask {
    /// Returns the part of the stored job that has the task's [`TaskProgress`].
    pub(super) fn get_stored_part(self) -> u32 {
        match self {
            Self::Plan => 0,
            Self::Part(index) => SINGLE_STEPS_PART + 1 + index,
            Self::Completion => u32::MAX,
        }
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct TaskProgress {
    /// Set once the task is done.
    pub output: Option<Bytes>,
    /// Only a plan has parts.
    pub part_count: u32,
    /// Why its last attempt failed.
    pub error: Option<String>,
    /// When that attempt ended.
    pub unix_seconds: u64,
}

/// An open background job, as of one index.
pub struct BackgroundJob {
    pub id: u64,
    pub kind: JobKind,
    /// The documents that its parts have dealt with.
    pub document_count: u64,
    arguments: Bytes,
    creation_seconds: u64,
    tasks: BTreeMap<u32, TaskProgress>,
    claimed_parts: BTreeSet<u32>,
}

impl BackgroundJob {
    /// Returns what [`Client::start_background_job`] was given.
    pub fn decode_arguments<T: DeserializeOwned>(&self) -> Result<T> {
        Ok(codec::decode(&self.arguments)?)
    }

    /// Returns the output of `task`, which must be done.
    pub fn decode_output<T: DeserializeOwned>(&self, task: JobTask) -> Result<T> {
        let cause = || format!("{task:?} of job {} has no output", self.id);
        Ok(codec::decode(self.get_output(task).ok_or_else(|| Error::Internal { cause: cause() })?)?)
    }

    /// Returns the output of each part, in order. All must be done.
    pub fn decode_part_outputs<T: DeserializeOwned>(&self) -> Result<Vec<T>> {
        self.iter_parts().map(|task| self.decode_output(task)).collect()
    }

    /// Returns `None` until the plan is done.
    pub fn count_parts(&self) -> Option<u32> {
        let plan = self.tasks.get(&JobTask::Plan.get_stored_part())?;
        plan.output.as_ref().map(|_| plan.part_count)
    }

    /// Returns the tasks that can run now, and that no worker has claimed.
    pub fn list_unclaimed_tasks(&self) -> Vec<JobTask> {
        let mut tasks = self.list_pending_tasks();
        tasks.retain(|task| !self.claimed_parts.contains(&task.get_stored_part()));
        tasks
    }

    pub(super) fn list_pending_tasks(&self) -> Vec<JobTask> {
        let parts =
            Vec::from_iter(self.iter_parts().filter(|&task| self.get_output(task).is_none()));
        match (self.count_parts(), parts.is_empty()) {
            (None, _) => vec![JobTask::Plan],
            (Some(_), false) => parts,
            (Some(_), true) => vec![JobTask::Completion],
        }
    }

    /// Returns the number of parts that have their output.
    pub fn count_finished_parts(&self) -> u32 {
        self.iter_parts().filter_map(|task| self.get_output(task)).count() as u32
    }

    /// Returns the latest error of a task that is not done.
    pub(super) fn find_last_error(&self) -> Option<String> {
        let failed = self.tasks.values().filter(|task| task.error.is_some());
        failed.max_by_key(|task| task.unix_seconds)?.error.clone()
    }

    /// Returns when the job was created, or last finished a task.
    pub(super) fn get_progress_seconds(&self) -> u64 {
        let finished = self.tasks.values().filter(|task| task.output.is_some());
        finished.map(|task| task.unix_seconds).fold(self.creation_seconds, u64::max)
    }

    fn iter_parts(&self) -> impl Iterator<Item = JobTask> {
        (0..self.count_parts().unwrap_or(0)).map(JobTask::Part)
    }

    fn get_output(&self, task: JobTask) -> Option<&Bytes> {
        self.tasks.get(&task.get_stored_part())?.output.as_ref()
    }
}

impl Client {
    /// Returns the open background jobs in this client's replica.
    pub async fn list_background_jobs(&self) -> Result<Vec<BackgroundJob>> {
        let mut jobs = Vec::new();
        for job in self.list_stored_background_jobs() {
            jobs.push(self.decode_background_job(&job).await?);
        }
        Ok(jobs)
    }

    /// Returns an open background job in this client's replica that restores, or that it cannot decrypt.
    pub(crate) fn find_background_restore(&self) -> Option<JobId> {
        self.find_import(self.list_stored_background_jobs())
    }

    /// Like [`Self::find_background_restore`] for all imports and restores but `own_job`, also interrupted ones.
    pub(crate) fn find_other_import(&self, own_job: Option<JobId>) -> Option<JobId> {
        self.find_import(self.0.cluster.read_state(|state| {
            let jobs = state.added.jobs.iter_open_jobs();
            jobs.filter(|job| Some(job.id) != own_job).cloned().collect()
        }))
    }

    /// Returns the log index at which the import or restore began to which the job `id` belongs.
    pub(crate) fn get_import_start_index(&self, id: JobId) -> u64 {
        let cluster = &self.0.cluster;
        let job = cluster.read_state(|state| state.added.jobs.get_job(id).cloned());
        let description = job.and_then(|job| JobDescription::decrypt(cluster, &job).ok());
        description.and_then(|own| own.kind.get_tracking_job()).map_or(id, |other| other.min(id)).0
    }

    fn find_import(&self, jobs: Vec<std::sync::Arc<StoredJob>>) -> Option<JobId> {
        let import = jobs.into_iter().find(|job| {
            let description = JobDescription::decrypt(&self.0.cluster, job).ok();
            description.is_none_or(|description| description.kind.is_import())
        });
        import.map(|job| job.id)
    }

    fn list_stored_background_jobs(&self) -> Vec<std::sync::Arc<StoredJob>> {
        self.0.cluster.read_state(|state| {
            let jobs = state.added.jobs.iter_open_jobs();
            jobs.filter(|job| job.definition.lifetime == JobLifetime::Background).cloned().collect()
        })
    }

    pub(super) async fn decode_background_job(&self, job: &StoredJob) -> Result<BackgroundJob> {
        let JobDescription { kind, arguments, unix_seconds: creation_seconds, .. } =
            JobDescription::decrypt(&self.0.cluster, job)?;
        let (mut document_count, mut tasks, mut claimed_parts) =
            (0, BTreeMap::new(), BTreeSet::new());
        for (&number, part) in job.parts.iter().filter(|(number, _)| **number != SINGLE_STEPS_PART)
        {
            if part.claim.is_some_and(|session| job.sessions.contains(&session)) {
                claimed_parts.insert(number);
            }
            if let Some((count, value)) = decode_progress(&self.decrypt_progress(part).await?)? {
                document_count += count;
                tasks.insert(number, codec::decode(&value)?);
            }
        }
        let id = job.id.0;
        Ok(BackgroundJob {
            id,
            kind,
            document_count,
            arguments,
            creation_seconds,
            tasks,
            claimed_parts,
        })
    }
}
