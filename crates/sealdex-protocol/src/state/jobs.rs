//! The commands and steps that change the table of jobs.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::{ClusterState, JobTable};
use crate::SessionId;
use crate::catalog::{Envelope, FileId};
use crate::command::{Command, Rejection, Task, Upload};
use crate::job::{
    Job, JobCommand, JobCondition, JobDefinition, JobId, JobLifetime, JobOutcome, JobPart, JobStep,
    SealedWrites,
};
use crate::limits::{MAX_ENDED_JOBS, MAX_OPEN_JOBS, MAX_RECORDED_SEALS, MAX_RECORDED_WRITES};
use crate::proposal::Proposal;

impl ClusterState {
    /// Whether the job or the step of `proposal` can no longer apply.
    pub(super) fn has_outdated_job(&self, proposal: &Proposal) -> bool {
        proposal.job.as_ref().is_some_and(|condition| {
            self.added.jobs.is_outdated(condition)
                || condition.step.as_ref().is_some_and(|step| self.has_outdated_key(step))
        })
    }

    /// Whether this state and every later one shows what [`Rejection::JobChanged`] says of `proposal`.
    pub fn has_changed_job(&self, proposal: &Proposal) -> bool {
        let jobs = &self.added.jobs;
        let is_changed = |job: JobId, last_index: Option<u64>| {
            job.0 <= self.index
                && jobs.open.get(&job).is_none_or(|open| {
                    last_index.is_some_and(|last_index| open.last_index > last_index)
                })
        };
        proposal.job.as_ref().is_some_and(|condition| jobs.is_outdated(condition))
            || match *proposal.command {
                Command::Job(
                    JobCommand::Join { job, .. }
                    | JobCommand::Finish { job, .. }
                    | JobCommand::Cancel(job)
                    | JobCommand::KeepScan { job, .. },
                ) => is_changed(job, None),
                Command::Job(JobCommand::Expire { job, last_index }) => {
                    is_changed(job, Some(last_index))
                }
                Command::Job(JobCommand::Discard(job)) => is_changed(job, Some(job.0)),
                _ => false,
            }
    }

    fn has_outdated_key(&self, step: &JobStep) -> bool {
        self.get_key_rotation().is_some_and(|rotation| rotation.is_outdated(&step.progress))
    }

    /// Applies `command` and the step of `condition` together, or neither.
    pub(super) fn apply_in_job(
        &mut self,
        command: &Command,
        condition: &JobCondition,
    ) -> Result<Vec<FileId>, Rejection> {
        if self.added.jobs.is_outdated(condition) {
            return Err(Rejection::JobChanged);
        }
        let Some(step) = &condition.step else { return self.apply(command) };
        self.check_job_step(condition.job, step, command)?;
        // Only the step of a no-op has objects, so nothing can fail after this has changed the state.
        self.commit_objects(&step.uploads, &[&step.progress])?;
        let mut removed = self.apply(command)?;
        if let Some(job) = self.added.jobs.open.get_mut(&condition.job).map(Arc::make_mut) {
            job.last_index = self.index;
            let JobStep { claim, progress, .. } = step.clone();
            let part = JobPart { step_index: self.index, claim, progress };
            if let Some(previous) = job.parts.insert(step.part, part) {
                self.objects.release_references(&previous.progress.objects, &mut removed);
                self.discard_unverified_changes(&removed);
            }
        }
        Ok(removed)
    }

    fn check_job_step(
        &self,
        job: JobId,
        step: &JobStep,
        command: &Command,
    ) -> Result<(), Rejection> {
        let has_objects = !step.uploads.is_empty() || !step.progress.objects.is_empty();
        if has_objects && !matches!(command, Command::Noop) {
            let reason = "only the step of a no-op can reference objects".into();
            return Err(Rejection::Invalid { reason });
        }
        if self.has_outdated_key(step) {
            return Err(Rejection::Conflict);
        }
        step.claim.map(|session| self.check_session(session)).transpose()?;
        let claim =
            self.added.jobs.get_open_job(job)?.parts.get(&step.part).and_then(|part| part.claim);
        match claim.filter(|session| self.sessions.contains_key(session)) {
            Some(session) if step.claim != Some(session) => Err(Rejection::TaskClaimed),
            _ => Ok(()),
        }
    }

    pub(super) fn change_jobs(
        &mut self,
        command: &JobCommand,
        removed: &mut Vec<FileId>,
    ) -> Result<(), Rejection> {
        match *command {
            JobCommand::Create { ref definition, session, checked_index } => {
                if self.added.jobs.find_job(definition.request_id).is_some()
                    || self.added.jobs.has_eviction_after(checked_index)
                    || definition.lifetime == JobLifetime::Background
                        && self
                            .added
                            .jobs
                            .iter_background_jobs_after(checked_index)
                            .next()
                            .is_some()
                {
                    return Err(Rejection::Conflict);
                }
                self.create_job(definition, session, removed)?
            }
            JobCommand::Join { job, session } => {
                self.check_session(session)?;
                let job =
                    Arc::make_mut(self.added.jobs.open.get_mut(&job).ok_or(Rejection::JobChanged)?);
                job.sessions.insert(session);
                job.last_index = self.index + 1;
            }
            JobCommand::Finish { job, session, ref result } => {
                self.added.jobs.get_open_job(job)?;
                self.check_closable(session)?;
                self.commit_objects(&[], &[result])?;
                self.end_job(job, JobOutcome::Finished, Some(result.clone()), removed);
                self.close_session(session, removed)?
            }
            JobCommand::Cancel(job) => {
                self.added.jobs.get_open_job(job)?;
                self.end_job(job, JobOutcome::Canceled, None, removed)
            }
            JobCommand::Expire { job, last_index } => {
                let current = self.added.jobs.get_open_job(job)?;
                if !current.is_interrupted() || current.last_index != last_index {
                    return Err(Rejection::JobChanged);
                }
                self.end_job(job, JobOutcome::Expired, None, removed)
            }
            JobCommand::Discard(job) => {
                if self.added.jobs.get_open_job(job)?.last_index != job.0 {
                    return Err(Rejection::JobChanged);
                }
                let job = self.added.jobs.open.remove(&job).expect("the job is open");
                self.release_job(&job, removed);
                self.trim_sealed_writes(removed)
            }
            JobCommand::RecordWrites { ref writes, ref uploads } => {
                self.record_writes(writes, uploads, removed)?
            }
            JobCommand::Reencrypt { ref envelopes, ref uploads } => {
                self.replace_job_envelopes(envelopes, uploads, removed)?
            }
            JobCommand::KeepScan { job, scan } => {
                let is_free = self.check_session(scan)?.task == Task::Scan
                    && !self.added.jobs.keeps_scan(scan);
                let job = self.added.jobs.open.get_mut(&job).ok_or(Rejection::JobChanged)?;
                if !is_free || job.scan.is_some() {
                    return Err(Rejection::Conflict);
                }
                let job = Arc::make_mut(job);
                (job.scan, job.last_index) = (Some(scan), self.index + 1);
            }
        }
        Ok(())
    }

    fn create_job(
        &mut self,
        definition: &JobDefinition,
        session: SessionId,
        removed: &mut Vec<FileId>,
    ) -> Result<(), Rejection> {
        self.check_session(session)?;
        let mut displaced = None;
        if self.added.jobs.open.len() >= MAX_OPEN_JOBS {
            let interrupted = self.added.jobs.open.values().filter(|job| job.is_interrupted());
            let oldest = interrupted.min_by_key(|job| job.last_index);
            displaced = Some(oldest.ok_or(Rejection::TooManySessions)?.id);
        }
        self.commit_objects(&[], &[&definition.description])?;
        if let Some(job) = displaced {
            self.end_job(job, JobOutcome::Expired, None, removed);
        }
        let id = JobId(self.index + 1);
        let job = Job {
            id,
            definition: definition.clone(),
            last_index: id.0,
            sessions: [session].into(),
            parts: BTreeMap::new(),
            scan: None,
            outcome: None,
            result: None,
        };
        self.added.jobs.open.insert(id, Arc::new(job));
        self.added.jobs.first_job.get_or_insert(id);
        Ok(())
    }

    /// Removes the closed `session` from its jobs.
    pub(super) fn leave_jobs(&mut self, session: SessionId, removed: &mut Vec<FileId>) {
        let mut failed = Vec::new();
        for job in self.added.jobs.open.values_mut().filter(|job| job.sessions.contains(&session)) {
            Arc::make_mut(job).sessions.remove(&session);
            if job.definition.lifetime == JobLifetime::Attempt {
                failed.push(job.id);
            }
        }
        failed.into_iter().for_each(|job| self.end_job(job, JobOutcome::Failed, None, removed));
    }

    fn end_job(
        &mut self,
        id: JobId,
        outcome: JobOutcome,
        result: Option<Envelope>,
        removed: &mut Vec<FileId>,
    ) {
        let mut job =
            Arc::unwrap_or_clone(self.added.jobs.open.remove(&id).expect("the job is open"));
        for part in std::mem::take(&mut job.parts).into_values() {
            self.objects.release_references(&part.progress.objects, removed);
        }
        if let Some(scan) = job.scan.take() {
            self.close_session(scan, removed).expect("only the end of its job closes a kept scan");
        }
        job.sessions.clear();
        (job.last_index, job.outcome, job.result) = (self.index + 1, Some(outcome), result);
        self.added.jobs.ended.push_back(Arc::new(job));
        if self.added.jobs.ended.len() > MAX_ENDED_JOBS
            && let Some(evicted) = self.added.jobs.ended.pop_front()
        {
            self.added.jobs.evicted_index = evicted.last_index;
            self.release_job(&evicted, removed);
        }
        self.trim_sealed_writes(removed);
    }

    fn release_job(&mut self, job: &Job, removed: &mut Vec<FileId>) {
        for envelope in job.iter_envelopes() {
            self.objects.release_references(&envelope.objects, removed);
        }
    }

    fn record_writes(
        &mut self,
        writes: &SealedWrites,
        uploads: &[Upload],
        removed: &mut Vec<FileId>,
    ) -> Result<(), Rejection> {
        self.check_session(writes.seal)?;
        self.commit_objects(uploads, &[&writes.writes])?;
        let other_seals = Vec::from_iter(self.iter_seals().filter(|&seal| seal != writes.seal));
        let (recorded, sealed_index) =
            (&mut self.added.jobs.sealed_writes, self.catalog.sealed_index);
        let mut unpublished = vec![Arc::new(writes.clone())];
        while let Some(earlier) = recorded.pop_back_if(|earlier| earlier.seal.0 > sealed_index) {
            match other_seals.contains(&earlier.seal) {
                true => unpublished.push(earlier),
                false => self.objects.release_references(&earlier.writes.objects, removed),
            }
        }
        unpublished.sort_by_key(|sealed| sealed.seal);
        recorded.extend(unpublished);
        let mut document_count: u64 = recorded.iter().map(|sealed| sealed.document_count).sum();
        while (recorded.len() > MAX_RECORDED_SEALS || document_count > MAX_RECORDED_WRITES)
            && let Some(dropped) = recorded.pop_front()
        {
            document_count -= dropped.document_count;
            self.added.jobs.dropped_writes_index = dropped.seal.0;
            self.objects.release_references(&dropped.writes.objects, removed);
        }
        self.trim_sealed_writes(removed);
        Ok(())
    }

    /// Removes the writes that precede every job that tracks them.
    fn trim_sealed_writes(&mut self, removed: &mut Vec<FileId>) {
        let start_index = self.added.jobs.find_first_tracking_job().map_or(u64::MAX, |job| job.0);
        let recorded = &mut self.added.jobs.sealed_writes;
        while let Some(unused) = recorded.pop_front_if(|sealed| sealed.seal.0 < start_index) {
            self.objects.release_references(&unused.writes.objects, removed);
        }
    }

    fn replace_job_envelopes(
        &mut self,
        envelopes: &[(Envelope, Envelope)],
        uploads: &[Upload],
        removed: &mut Vec<FileId>,
    ) -> Result<(), Rejection> {
        let replacements =
            BTreeMap::from_iter(envelopes.iter().map(|(old, new)| (&old.ciphertext, new)));
        let is_replaced = |envelope: &Envelope| replacements.contains_key(&envelope.ciphertext);
        if self.added.jobs.iter_envelopes().filter(|old| is_replaced(old)).count()
            != envelopes.len()
        {
            return Err(Rejection::Conflict);
        }
        self.commit_objects(uploads, &Vec::from_iter(replacements.values().copied()))?;
        let JobTable { open, ended, sealed_writes, .. } = &mut self.added.jobs;
        let jobs =
            open.values_mut().chain(ended).filter(|job| job.iter_envelopes().any(is_replaced));
        let writes = sealed_writes.iter_mut().filter(|sealed| is_replaced(&sealed.writes));
        let stored = jobs.flat_map(|job| Arc::make_mut(job).iter_envelopes_mut());
        for envelope in stored.chain(writes.map(|sealed| &mut Arc::make_mut(sealed).writes)) {
            if let Some(&new) = replacements.get(&envelope.ciphertext) {
                let old = std::mem::replace(envelope, new.clone());
                self.objects.release_references(&old.objects, removed);
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ids::RequestId;

    fn open_session(state: &mut ClusterState) -> SessionId {
        state.apply(&Command::OpenSession(Task::Job)).unwrap();
        SessionId(state.index)
    }

    fn create_interrupted_job(state: &mut ClusterState) -> JobId {
        let definition = JobDefinition {
            request_id: RequestId::generate(),
            lifetime: JobLifetime::Request,
            tracks_writes: true,
            description: Envelope::default(),
        };
        let (session, checked_index) = (open_session(state), state.index);
        state
            .apply(&Command::Job(JobCommand::Create { definition, session, checked_index }))
            .unwrap();
        state.apply(&Command::CloseSession(session)).unwrap();
        JobId(state.index - 1)
    }

    #[test]
    fn step_and_its_command_apply_together_or_not_at_all() {
        let mut state = ClusterState::default();
        let job = create_interrupted_job(&mut state);
        let mut put_setting = |expected_version, expected_index| {
            let (value, progress, claim, uploads) = Default::default();
            let command = Command::PutSetting { name: "name".into(), expected_version, value };
            let step = Some(JobStep { part: 0, expected_index, claim, progress, uploads });
            let result = state.apply_in_job(&command, &JobCondition { job, step }).map(drop);
            let step_index = state.added.jobs.get_job(job).unwrap().get_step_index(0);
            (result, state.get_setting_version("name"), step_index)
        };
        assert_eq!(put_setting(1, 0), (Err(Rejection::Conflict), 0, 0));
        assert_eq!(put_setting(0, 0), (Ok(()), 1, 4));
        assert_eq!(put_setting(1, 0), (Err(Rejection::JobChanged), 1, 4));
        assert_eq!(put_setting(1, 4), (Ok(()), 2, 5));
    }

    #[test]
    fn kept_scan_is_closed_only_by_the_end_of_its_job() {
        let mut state = ClusterState::default();
        let job = create_interrupted_job(&mut state);
        state.apply(&Command::OpenSession(Task::Scan)).unwrap();
        let scan = SessionId(state.index);
        state.apply(&Command::Job(JobCommand::KeepScan { job, scan })).unwrap();
        assert_eq!(state.apply(&Command::CloseSession(scan)), Err(Rejection::Conflict));
        state.apply(&Command::Job(JobCommand::Cancel(job))).unwrap();
        assert!(state.is_session_closed(scan));
    }

    #[test]
    fn writes_of_a_seal_are_kept_while_it_races_with_its_hedge() {
        let mut state = ClusterState::default();
        let job = create_interrupted_job(&mut state);
        state.apply(&Command::OpenSession(Task::Seal)).unwrap();
        let first = SessionId(state.index);
        state.apply(&Command::OpenSession(Task::HedgeSeal(first))).unwrap();
        let hedge = SessionId(state.index);
        for seal in [first, hedge, first] {
            let writes = SealedWrites { seal, document_count: 1, writes: Envelope::default() };
            let record = JobCommand::RecordWrites { writes, uploads: Vec::new() };
            state.apply(&Command::Job(record)).unwrap();
        }
        let recorded = state.added.jobs.list_sealed_writes(job).unwrap();
        assert_eq!(Vec::from_iter(recorded.iter().map(|writes| writes.seal)), [first, hedge]);
    }

    #[test]
    fn abandoned_jobs_and_their_writes_are_bounded_without_any_gateway() {
        let mut state = ClusterState::default();
        let jobs = Vec::from_iter((0..=MAX_OPEN_JOBS).map(|_| create_interrupted_job(&mut state)));
        assert_eq!(state.added.jobs.iter_open_jobs().count(), MAX_OPEN_JOBS);
        assert_eq!(state.added.jobs.get_job(jobs[0]).unwrap().outcome, Some(JobOutcome::Expired));

        for expected_count in [Some(1), Some(2), None] {
            let (seal, document_count) = (open_session(&mut state), MAX_RECORDED_WRITES / 2);
            let writes = SealedWrites { seal, document_count, writes: Envelope::default() };
            // The second command is that of a seal which follows a failed one.
            for writes in [writes.clone(), writes] {
                let record = JobCommand::RecordWrites { writes, uploads: Vec::new() };
                state.apply(&Command::Job(record)).unwrap();
            }
            Arc::make_mut(&mut state.catalog).sealed_index = seal.0;
            let recorded = state.added.jobs.list_sealed_writes(jobs[1]);
            assert_eq!(recorded.map(|seals| seals.len()), expected_count);
        }
        assert!(state.added.jobs.sealed_writes.is_empty());
    }
}
