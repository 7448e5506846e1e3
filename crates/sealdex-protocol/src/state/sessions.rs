//! Sessions, which own uploads, claim tasks and pin objects.

use std::collections::BTreeSet;

use super::{ClusterState, Session};
use crate::catalog::FileId;
use crate::command::{Rejection, Task};
use crate::limits::{MAX_SCAN_OBJECTS, MAX_SESSIONS};
use crate::storage_message::DiskReserve;
use crate::{RunId, SessionId};

impl ClusterState {
    /// Whether `session` has ended. No later command can add a file that was stored under it.
    pub fn is_session_closed(&self, session: SessionId) -> bool {
        session.0 <= self.index && !self.sessions.contains_key(&session)
    }

    /// Whether a session merges or rebuilds `run`.
    pub fn is_run_claimed(&self, run: RunId) -> bool {
        self.sessions.values().any(|session| session.task.get_claimed_runs().contains(&run))
    }

    /// Whether a session with `task` is open.
    pub fn has_task(&self, task: &Task) -> bool {
        self.sessions.values().any(|session| session.task == *task)
    }

    /// Iterates over the open seals, oldest first.
    pub fn iter_seals(&self) -> impl Iterator<Item = SessionId> {
        self.sessions.iter().filter(|(_, open)| open.task == Task::Seal).map(|(&id, _)| id)
    }

    /// Returns the space that a new file of `session` must leave.
    pub fn get_disk_reserve(&self, session: SessionId) -> DiskReserve {
        match self.sessions.get(&session).map(|session| &session.task) {
            Some(Task::Seal | Task::Merge(_) | Task::Rebuild(_) | Task::Repack(_)) => {
                DiskReserve::Compaction
            }
            _ => DiskReserve::Upload,
        }
    }

    pub(super) fn check_session(&self, session: SessionId) -> Result<&Session, Rejection> {
        self.sessions.get(&session).ok_or(Rejection::SessionClosed(session))
    }

    /// Fails unless `session` is open, and no job keeps it so.
    pub(super) fn check_closable(&self, session: SessionId) -> Result<(), Rejection> {
        match self.check_session(session)?.task == Task::Scan && self.added.jobs.keeps_scan(session)
        {
            true => Err(Rejection::Conflict),
            false => Ok(()),
        }
    }

    pub(super) fn open_session(&mut self, index: u64, task: &Task) -> Result<(), Rejection> {
        // Maintenance is exempt from the limit, so that overload cannot block recovery.
        let is_for_user = matches!(
            task,
            Task::Import
                | Task::Job
                | Task::Upload
                | Task::Scan
                | Task::LegacyScan
                | Task::ConditionalUpdate
        );
        if is_for_user && self.sessions.len() >= MAX_SESSIONS {
            return Err(Rejection::TooManySessions);
        }
        for &run in task.get_claimed_runs() {
            if !self.catalog.runs.iter().any(|listed| listed.id == run) {
                return Err(Rejection::Conflict);
            }
            if self.is_run_claimed(run) {
                return Err(Rejection::TaskClaimed);
            }
        }
        let (task, hedged) = match task {
            Task::HedgeSeal(seal) => (&Task::Seal, Some(*seal)),
            _ => (task, None),
        };
        let mut pinned_objects = BTreeSet::new();
        match task {
            Task::Seal if self.iter_seals().last() != hedged => return Err(Rejection::TaskClaimed),
            Task::Repack(interval) => self.check_repack_claim(interval)?,
            Task::Seal => self.min_read_index = index,
            Task::Scan => {
                pinned_objects.extend(self.iter_envelopes().flat_map(|next| &next.objects));
                let scans = self.sessions.values().filter(|open| open.task == Task::Scan);
                let pinned_count: usize = scans.map(|scan| scan.pinned_objects.len()).sum();
                // One scan always opens, so a cluster of any size has backups.
                if pinned_count > 0 && pinned_count + pinned_objects.len() > MAX_SCAN_OBJECTS {
                    return Err(Rejection::TooManyScans);
                }
            }
            Task::LegacyScan => pinned_objects.extend(self.objects.iter_ids(..)),
            _ => {}
        }
        pinned_objects.iter().for_each(|&object| self.objects.add_reference(object));
        self.sessions.insert(SessionId(index), Session { task: task.clone(), pinned_objects });
        Ok(())
    }

    pub(super) fn fix_scan(&mut self, index: u64, id: SessionId) -> Result<(), Rejection> {
        if self.check_session(id)?.task != Task::Scan {
            return Err(Rejection::Conflict);
        }
        self.added.fixed_scans.entry(id).or_insert(index);
        Ok(())
    }

    pub(super) fn close_session(
        &mut self,
        id: SessionId,
        removed: &mut Vec<FileId>,
    ) -> Result<(), Rejection> {
        self.check_closable(id)?;
        let session = self.sessions.remove(&id).expect("the session is open");
        self.objects.release_references(&session.pinned_objects, removed);
        self.added.fixed_scans.remove(&id);
        self.leave_jobs(id, removed);
        Ok(())
    }
}
