//! The table of durable jobs.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::SessionId;
use crate::catalog::Envelope;
use crate::command::Rejection;
use crate::ids::RequestId;
use crate::job::{Job, JobCondition, JobId, JobLifetime, SealedWrites};

/// The open jobs, and the last [`MAX_ENDED_JOBS`](crate::limits::MAX_ENDED_JOBS) ended ones.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct JobTable {
    pub(super) open: BTreeMap<JobId, Arc<Job>>,
    /// In the order of their ends.
    pub(super) ended: VecDeque<Arc<Job>>,
    /// The table knows nothing of the requests before its first job.
    pub(super) first_job: Option<JobId>,
    /// The index at which the last evicted job had ended.
    pub(super) evicted_index: u64,
    /// Of the seals since the start of the oldest open job that tracks writes, oldest first.
    pub(super) sealed_writes: VecDeque<Arc<SealedWrites>>,
    /// A limit has removed the writes up to this index.
    pub(super) dropped_writes_index: u64,
}

impl JobTable {
    /// Iterates over the open jobs, oldest first.
    pub fn iter_open_jobs(&self) -> impl DoubleEndedIterator<Item = &Arc<Job>> {
        self.open.values()
    }

    /// Iterates over the open jobs and then the ended ones, latest first.
    pub fn iter_jobs(&self) -> impl Iterator<Item = &Arc<Job>> {
        self.open.values().rev().chain(self.ended.iter().rev())
    }

    /// Iterates over the open and ended background jobs that were created after `index`.
    pub fn iter_background_jobs_after(&self, index: u64) -> impl Iterator<Item = &Arc<Job>> {
        self.iter_jobs().filter(move |job| {
            job.id.0 > index && job.definition.lifetime == JobLifetime::Background
        })
    }

    /// Returns the open or ended job `id`.
    pub fn get_job(&self, id: JobId) -> Option<&Arc<Job>> {
        self.open.get(&id).or_else(|| self.ended.iter().rfind(|job| job.id == id))
    }

    /// Returns the open or ended job of a request.
    pub fn find_job(&self, request_id: RequestId) -> Option<&Arc<Job>> {
        self.iter_jobs().find(|job| job.definition.request_id == request_id)
    }

    /// Whether a job that ended after `index` has left the table.
    pub fn has_eviction_after(&self, index: u64) -> bool {
        index < self.evicted_index
    }

    /// Returns the jobs that ended after `index`, unless one of them has left the table.
    pub fn list_ended_jobs(&self, index: u64) -> Option<Vec<Arc<Job>>> {
        let later = self.ended.iter().rev().take_while(|job| job.last_index > index);
        (!self.has_eviction_after(index)).then(|| later.cloned().collect())
    }

    /// Whether the first job was created at or before `index`.
    pub fn is_in_use_at(&self, index: u64) -> bool {
        self.first_job.is_some_and(|job| job.0 <= index)
    }

    /// Returns the oldest open job for which seals record their writes.
    pub fn find_first_tracking_job(&self) -> Option<JobId> {
        let mut jobs = self.open.values().filter(|job| job.definition.tracks_writes);
        jobs.find(|job| job.id.0 >= self.dropped_writes_index).map(|job| job.id)
    }

    /// Whether `session` is the [`Job::scan`] of an open job.
    pub fn keeps_scan(&self, session: SessionId) -> bool {
        self.open.values().any(|job| job.scan == Some(session))
    }

    /// Whether `job` tracks writes, and a limit has dropped some of them.
    pub fn lacks_writes(&self, job: &Job) -> bool {
        job.definition.tracks_writes && job.id.0 < self.dropped_writes_index
    }

    /// Returns the writes of the seals since the start of `job`, unless some were dropped.
    pub fn list_sealed_writes(&self, job: JobId) -> Option<Vec<Arc<SealedWrites>>> {
        let later = self.sealed_writes.iter().filter(|writes| writes.seal.0 > job.0);
        (job.0 >= self.dropped_writes_index).then(|| later.cloned().collect())
    }

    /// Iterates over every ciphertext in the table.
    pub fn iter_envelopes(&self) -> impl Iterator<Item = &Envelope> {
        let writes = self.sealed_writes.iter().map(|sealed| &sealed.writes);
        self.iter_jobs().flat_map(|job| job.iter_envelopes()).chain(writes)
    }

    /// Whether the job of `condition` has ended, or its part has had another step.
    pub(super) fn is_outdated(&self, condition: &JobCondition) -> bool {
        self.open.get(&condition.job).is_none_or(|job| {
            let mut steps = condition.step.iter();
            steps.any(|step| job.get_step_index(step.part) != step.expected_index)
        })
    }

    pub(super) fn get_open_job(&self, id: JobId) -> Result<&Job, Rejection> {
        self.open.get(&id).map(|job| &**job).ok_or(Rejection::JobChanged)
    }
}
