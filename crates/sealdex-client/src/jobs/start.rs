//! Creates the job of a request, or joins the one that an earlier attempt has created.

use std::sync::Arc;

use bytes::Bytes;
use sealdex_protocol::command::{Rejection, Task};
use sealdex_protocol::ids::RequestId;
use sealdex_protocol::job::{Job as StoredJob, JobCommand, JobDefinition, JobId, JobLifetime};
use sealdex_protocol::version::Version;
use sealdex_protocol::{SessionId, codec};
use sealdex_replica::Maintenance;
use sealdex_scheme::keys::Purpose;
use serde::Serialize;

use super::description::{JobDescription, get_unix_seconds};
use super::{ConcurrentWrites, EarlierWrites, Job, JobKind};
use crate::attempt::check_job_outcome;
use crate::cluster::{Cluster, retry_operation};
use crate::settings::HOLDS_SETTING;
use crate::{Attempt, Client, Error, RequestDigest, Result};

impl Client {
    /// Creates the job of `attempt`, or resumes the one with its idempotency key, which may be
    /// finished already. `digest` identifies as much of the request as is known now.
    ///
    /// Fails with [`Error::JobEnded`] if that job was canceled or has expired, and with
    /// [`Error::StaleRequest`] if the cluster may have forgotten it.
    pub async fn begin_job(
        &self,
        attempt: &Attempt,
        kind: JobKind,
        digest: RequestDigest,
    ) -> Result<Job> {
        self.begin_job_with_arguments(attempt, (kind, digest), &()).await
    }

    /// Like [`Self::begin_job`]. [`Job::load_first_arguments`] returns the `arguments` of its creator.
    pub(crate) async fn begin_job_with_arguments(
        &self,
        attempt: &Attempt,
        (kind, digest): (JobKind, RequestDigest),
        arguments: &impl Serialize,
    ) -> Result<Job> {
        let begin = self.open_job(attempt, (kind, digest), codec::encode(arguments).into());
        Box::pin(begin).await.map_err(Error::into_unapplied)
    }

    /// Creates or joins the [`JobKind::ImportParent`] with `key`, for the user of `attempt`. Returns
    /// `None` while a process of the previous release may be running.
    pub async fn join_import_parent(&self, attempt: &Attempt, key: &str) -> Result<Option<Job>> {
        if !self.0.cluster.has_version(Version::V11) {
            return Ok(None);
        }
        let parent = self.begin_attempt(Some(key), None);
        parent.set_user(attempt.get_user(), attempt.get_owner().to_owned());
        self.begin_job(&parent, JobKind::ImportParent, parent.hash_request(&[])).await.map(Some)
    }

    /// Creates a job that the gateways work on without a request, and returns its ID. With the
    /// idempotency key of an earlier `attempt`, returns that job.
    pub async fn start_background_job(
        &self,
        attempt: &Attempt,
        kind: JobKind,
        arguments: &impl Serialize,
    ) -> Result<u64> {
        let arguments = codec::encode(arguments);
        let digest = attempt.hash_request(&arguments);
        attempt.check_no_long_pause()?;
        if kind.tracks_writes() {
            attempt.check_no_write_after_stall().await?;
        }
        let description = describe_job(attempt, kind, digest, arguments.into());
        let session = self.0.cluster.open_session(Task::Job).await?;
        let enter = || enter_job(attempt, &description, JobLifetime::Background, session.id);
        let (id, _) = retry_operation(enter).await?;
        attempt.acknowledge_index(id.0).await.map(|()| id.0)
    }

    async fn open_job(
        &self,
        attempt: &Attempt,
        (kind, digest): (JobKind, RequestDigest),
        arguments: Bytes,
    ) -> Result<Job> {
        attempt.check_no_long_pause()?;
        let lifetime = if attempt.has_key() { JobLifetime::Request } else { JobLifetime::Attempt };
        let cluster = &self.0.cluster;
        let backlog =
            cluster.read_state(|state| cluster.log.update_feed.subscribe(state, HOLDS_SETTING));
        // The session of an import also tells the indexers to postpone large merges.
        let task = if kind.is_import() { Task::Import } else { Task::Job };
        let session = cluster.open_session(task).await?;
        attempt.check_no_earlier_release(digest)?;
        let description = describe_job(attempt, kind, digest, arguments);
        let enter = || enter_job(attempt, &description, lifetime, session.id);
        let (id, is_resumed) = retry_operation(enter).await?;
        let attempt = attempt.bind_to_job(id, !is_resumed);
        attempt.check_no_write_after_stall().await?;
        let mut earlier = None;
        if let Some(parent) = kind.get_tracking_job()
            && cluster
                .read_state(|state| state.added.jobs.iter_open_jobs().all(|job| job.id != parent))
            && !attempt.is_applied().await?
        {
            // Its cancellation may have missed this job.
            attempt.discard_unstarted_job().await;
            return Err(Error::JobEnded { id: parent.0, is_canceled: true });
        }
        let is_retry = is_resumed && kind.tracks_writes() && kind != JobKind::ImportParent;
        let tracking_job = kind.get_tracking_job().into_iter().chain(is_retry.then_some(id)).min();
        if let Some(tracking_job) = tracking_job
            && !attempt.is_applied().await?
        {
            cluster.run_barrier().await?;
            let last_index = cluster.read_state(|state| Some(state.tail.back()?.index));
            if last_index > Some(tracking_job.0) {
                self.seal().await?;
            }
            let request_index = if let JobKind::ImportPart { .. } = kind { id.0 } else { 0 };
            let load = || EarlierWrites::load(cluster, tracking_job, request_index);
            earlier = Some(retry_operation(load).await?);
        }
        let writes = (kind.is_import() || earlier.is_some()).then(|| {
            ConcurrentWrites::start(
                self.0.snapshots.clone(),
                backlog,
                session.id.0,
                earlier,
                self.0.wall_labels.lock().clone(),
            )
        });
        Ok(Job { client: self.clone(), id, attempt, session, is_resumed, writes })
    }
}

fn describe_job(
    attempt: &Attempt,
    kind: JobKind,
    digest: RequestDigest,
    arguments: Bytes,
) -> JobDescription {
    JobDescription {
        kind,
        digest: digest.into_bytes(),
        user: attempt.get_user().to_owned(),
        owner: attempt.get_owner().to_owned(),
        unix_seconds: get_unix_seconds(),
        arguments,
    }
}

/// Adds `session` to the job of `attempt`. Returns its ID, and whether another attempt created it.
async fn enter_job(
    attempt: &Attempt,
    description: &JobDescription,
    lifetime: JobLifetime,
    session: SessionId,
) -> Result<(JobId, bool)> {
    let cluster = attempt.get_cluster();
    loop {
        let checked_index = cluster.get_index();
        let job = attempt.get_request_id().map(|id| find_job(attempt, id)).transpose()?.flatten();
        let command = match &job {
            Some(job) => {
                check_same_request(cluster, job, description)?;
                if job.outcome.is_some() || job.sessions.contains(&session) {
                    return Ok((job.id, true));
                }
                JobCommand::Join { job: job.id, session }
            }
            None => {
                if lifetime == JobLifetime::Background
                    && let Some(id) = find_repeated_job(attempt, description).await?
                {
                    return attempt.adopt_repeat(id.0).await.map(|()| (id, true));
                }
                let definition = JobDefinition {
                    request_id: attempt.get_request_id().unwrap_or_else(RequestId::generate),
                    lifetime,
                    tracks_writes: lifetime != JobLifetime::Attempt
                        && description.kind.tracks_writes(),
                    description: cluster.servers.encrypt_envelope(
                        Purpose::Job,
                        &[],
                        description,
                        [],
                    ),
                };
                JobCommand::Create { definition, session, checked_index }
            }
        };
        match cluster.propose_command(Maintenance::Job(command)).await? {
            Ok(index) => return Ok(job.map_or((JobId(index), false), |job| (job.id, true))),
            Err(rejection @ (Rejection::Conflict | Rejection::JobChanged)) => {
                cluster.run_barrier().await?;
                if cluster.get_index() == checked_index {
                    return Err(Error::Unavailable { reason: rejection.to_string() });
                }
            }
            Err(rejection) => return Err(rejection.into()),
        }
    }
}

/// Returns the job with `request_id` in the replica, or `None` if no attempt has created one.
fn find_job(attempt: &Attempt, request_id: RequestId) -> Result<Option<Arc<StoredJob>>> {
    let (cluster, first_index) = (attempt.get_cluster(), attempt.get_first_attempt_index());
    let (job, has_eviction, is_in_use) = cluster.read_state(|state| {
        let (jobs, job) = (&state.added.jobs, state.added.jobs.find_job(request_id).cloned());
        (job, jobs.has_eviction_after(first_index), jobs.is_in_use_at(first_index))
    });
    if job.is_some() {
        return Ok(job);
    }
    match cluster.log.read_requests(|window| window.find_request(request_id, first_index)) {
        _ if has_eviction => Err(Error::StaleRequest { index: first_index }),
        Err(_) if !is_in_use => Err(Error::StaleRequest { index: first_index }),
        // The replica may have received the job since.
        Ok(Some(_)) => cluster
            .read_state(|state| state.added.jobs.find_job(request_id).cloned())
            .ok_or(Error::IdempotencyKeyReused)
            .map(Some),
        _ => Ok(None),
    }
}

/// Returns the latest background job that a retry of `attempt` may have created, under any key.
async fn find_repeated_job(attempt: &Attempt, own: &JobDescription) -> Result<Option<JobId>> {
    if !attempt.detects_repeats() {
        return Ok(None);
    }
    let (cluster, index) = (attempt.get_cluster(), attempt.load_min_arrival_index().await?);
    let later = cluster.read_state(|state| {
        let jobs = &state.added.jobs;
        (!jobs.has_eviction_after(index))
            .then(|| Vec::from_iter(jobs.iter_background_jobs_after(index).cloned()))
    });
    let mut latest = None;
    for job in later.ok_or(Error::Superseded)? {
        let other = JobDescription::decrypt(cluster, &job)?;
        if (other.kind, other.digest, &other.owner) == (own.kind, own.digest, &own.owner) {
            latest = latest.max(Some(job.id));
        }
    }
    Ok(latest)
}

fn check_same_request(cluster: &Cluster, job: &StoredJob, own: &JobDescription) -> Result<()> {
    let other = JobDescription::decrypt(cluster, job)?;
    // The retry of an import has a parent if the upgrade was finalized in between.
    if (other.kind.get_name(), other.digest) != (own.kind.get_name(), own.digest) {
        return Err(Error::IdempotencyKeyReused);
    }
    check_job_outcome(job.id, job.outcome)
}
