//! Ties the commands of an attempt to a job, and to the steps of its progress.

use sealdex_protocol::command::Command;
use sealdex_protocol::ids::RequestId;
use sealdex_protocol::job::{JobCommand, JobCondition, JobId, JobStep};
use sealdex_replica::Maintenance;
use sealdex_scheme::keys::Purpose;

use super::Attempt;
use super::job_state::{NextStep, StoredProgress, check_job_outcome};
use crate::{Error, Result};

impl Attempt {
    /// Returns the ID that the idempotency key gives to the request's job and to its final command.
    pub(crate) fn get_request_id(&self) -> Option<RequestId> {
        self.identity.as_ref().map(|(identity, _)| identity.request_id)
    }

    /// Returns an index that the log had reached before any attempt of the request, as far as the
    /// caller has told.
    pub(crate) fn get_first_attempt_index(&self) -> u64 {
        self.request.arrival.get_sending_index()
    }

    /// Returns the attempt whose commands apply only while the job `id` is open.
    pub(crate) fn bind_to_job(&self, id: JobId, is_created: bool) -> Self {
        if is_created {
            _ = self.request.created_job.set(id);
        }
        Self { job: Some(id), ..self.clone() }
    }

    /// Call this before reporting that the request has failed for good. If it has created a job that has done
    /// nothing, its key is then unused again.
    pub async fn discard_unstarted_job(&self) {
        let (Some(&id), cluster) = (self.request.created_job.get(), self.get_cluster()) else {
            return;
        };
        let is_unstarted = cluster.read_state(|state| {
            state.added.jobs.get_job(id).is_some_and(|job| job.last_index == id.0)
        });
        // A caller who has disconnected will retry as after an unknown outcome.
        if is_unstarted && !self.is_disconnected() {
            // If this fails, a retry resumes the job, or it expires.
            _ = cluster.propose_command(Maintenance::Job(JobCommand::Discard(id))).await;
        }
    }

    /// Fails if the attempt's job has ended without finishing, or has left the table.
    pub(crate) fn check_job(&self) -> Result<()> {
        let Some(id) = self.job else { return Ok(()) };
        let outcome =
            self.get_cluster().read_state(|state| Some(state.added.jobs.get_job(id)?.outcome));
        check_job_outcome(id, outcome.ok_or(Error::Superseded)?)
    }

    pub(super) fn create_job_condition(
        &self,
        command: &Command,
        step: Option<NextStep>,
    ) -> Option<JobCondition> {
        let may_be_refused = matches!(command,
            Command::Update(update) | Command::ReserveUpdate(update) if update.read_index.is_some());
        let encrypt_step = |NextStep { part, expected_index, claim, previous, next }| {
            let stored =
                StoredProgress { value: next, previous: may_be_refused.then_some(previous) };
            let progress =
                self.get_cluster().servers.encrypt_envelope(Purpose::Job, &[], &stored, []);
            JobStep { part, expected_index, claim, progress, uploads: Vec::new() }
        };
        assert!(self.job.is_some() || step.is_none(), "a step needs the attempt of a job");
        Some(JobCondition { job: self.job?, step: step.map(encrypt_step) })
    }
}
