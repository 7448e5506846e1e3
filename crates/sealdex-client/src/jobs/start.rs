//! Creates the job of a request, or joins the one that an earlier attempt has created.

use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use sealdex_protocol::SessionId;
use sealdex_protocol::command::{Rejection, Task};
use sealdex_protocol::ids::RequestId;
use sealdex_protocol::job::{Job as StoredJob, JobCommand, JobDefinition, JobId, JobLifetime};
use sealdex_replica::Maintenance;
use sealdex_scheme::keys::Purpose;

use super::description::JobDescription;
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
        let lifetime = if attempt.has_key() { JobLifetime::Request } else { JobLifetime::Attempt };
        let begin = self.open_job(attempt, kind, digest, lifetime);
        Box::pin(begin).await.map_err(Error::into_unapplied)
    }

    /// Like [`Self::begin_job`] for work without a request, which never expires. Every client that
    /// passes the same `name` joins the same job, and finds it finished until the table evicts it.
    pub async fn begin_background_job(&self, name: &str, kind: JobKind) -> Result<Job> {
        let attempt = self.begin_attempt(Some(&format!("background job {name}")), None);
        self.open_job(&attempt, kind, attempt.hash_request(&[]), JobLifetime::Background).await
    }

    async fn open_job(
        &self,
        attempt: &Attempt,
        kind: JobKind,
        digest: RequestDigest,
        lifetime: JobLifetime,
    ) -> Result<Job> {
        attempt.check_no_long_pause()?;
        let cluster = &self.0.cluster;
        let backlog =
            cluster.read_state(|state| cluster.log.update_feed.subscribe(state, HOLDS_SETTING));
        // The session of an import also tells the indexers to postpone large merges.
        let task = if kind.is_import() { Task::Import } else { Task::Job };
        let session = cluster.open_session(task).await?;
        attempt.check_no_earlier_release(digest)?;
        let description = JobDescription {
            kind,
            digest: digest.into_bytes(),
            user: attempt.get_user().to_owned(),
            owner: attempt.get_owner().to_owned(),
            unix_seconds: SystemTime::now()
                .duration_since(UNIX_EPOCH)
                .unwrap_or_default()
                .as_secs(),
        };
        let enter = || enter_job(attempt, &description, lifetime, session.id);
        let (id, is_resumed) = retry_operation(enter).await?;
        let attempt = attempt.bind_to_job(id, !is_resumed);
        let mut earlier = None;
        if is_resumed && kind.tracks_writes() && !attempt.is_applied().await? {
            self.seal().await?;
            earlier = Some(retry_operation(|| EarlierWrites::load(cluster, id)).await?);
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
                let definition = JobDefinition {
                    request_id: attempt.get_request_id().unwrap_or_else(RequestId::generate),
                    lifetime,
                    tracks_writes: attempt.has_key() && description.kind.tracks_writes(),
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

fn check_same_request(cluster: &Cluster, job: &StoredJob, own: &JobDescription) -> Result<()> {
    let other = JobDescription::decrypt(cluster, job)?;
    if (other.kind, other.digest) != (own.kind, own.digest) {
        return Err(Error::IdempotencyKeyReused);
    }
    check_job_outcome(job.id, job.outcome)
}
