//! Adds, claims and replaces packs.

use std::ops::Range;

use super::ClusterState;
use crate::SessionId;
use crate::catalog::{FileId, Upload};
use crate::command::{Command, Rejection, Task};
use crate::pack::{Address, ContentUploads, Pack, PackReplacement};

impl ClusterState {
    /// Iterates over the sessions whose addresses a command may still introduce, in ascending order.
    pub fn iter_content_sessions(&self) -> impl Iterator<Item = SessionId> {
        self.sessions.iter().filter(|(_, open)| open.task.can_upload_contents()).map(|(&id, _)| id)
    }

    /// Returns the ascending indexes that a new pack should not span: the sessions that can upload
    /// contents, and the ends of what scans keep.
    pub fn list_pack_boundaries(&self) -> Vec<SessionId> {
        let scans = self.added.fixed_scans.values().copied().map(SessionId);
        let mut boundaries = Vec::from_iter(self.iter_content_sessions().chain(scans));
        boundaries.sort_unstable();
        boundaries
    }

    /// Whether an open scan may read an address of `interval` that was dead at `mark_index`.
    pub fn is_interval_scanned(&self, interval: &Range<Address>, mark_index: u64) -> bool {
        self.sessions.range(..SessionId(mark_index)).any(|(id, session)| {
            // The snapshot of a scan lies between the indexes of its session and of its fixing.
            let max_index = self.added.fixed_scans.get(id).copied().unwrap_or(u64::MAX);
            matches!(session.task, Task::Scan | Task::LegacyScan)
                && interval.start.session.0 < max_index
        })
    }

    fn is_interval_claimed(&self, interval: &Range<Address>) -> bool {
        self.sessions.values().any(|session| {
            matches!(&session.task, Task::Repack(claimed)
                if claimed.start < interval.end && interval.start < claimed.end)
        })
    }

    /// Fails unless [`Self::add_packs`] may follow `command`.
    pub(super) fn check_content_uploads(
        &self,
        contents: &ContentUploads,
        command: &Command,
    ) -> Result<(), Rejection> {
        // No server can propose one of these.
        let has_records = matches!(
            command,
            Command::Update(_) | Command::ReserveUpdate(_) | Command::Publish(_) | Command::Noop
        );
        for session in contents.iter_sessions() {
            if !(has_records && self.check_session(session)?.task.can_upload_contents()) {
                let reason = format!("the command cannot add contents of session {}", session.0);
                return Err(Rejection::Invalid { reason });
            }
        }
        for new in &contents.packs {
            self.check_durability(&new.upload)?;
            let pack = new.to_pack();
            let mut overlapping = self.added.packs.iter_overlapping(pack.interval.clone());
            if pack.content_bytes == 0 || overlapping.any(|other| *other != pack) {
                let reason = format!("pack {} is empty or overlaps another", pack.object);
                return Err(Rejection::Invalid { reason });
            }
        }
        Ok(())
    }

    pub(super) fn add_packs(&mut self, contents: &ContentUploads) {
        for new in &contents.packs {
            let pack = new.to_pack();
            if self.added.packs.iter_overlapping(pack.interval.clone()).next().is_none() {
                self.added.packs.uploaded_bytes += pack.content_bytes;
                self.insert_pack(pack, &new.upload);
            }
        }
    }

    /// Fails unless `interval` begins and ends with a pack, and no other command can change it.
    pub fn check_repack_claim(&self, interval: &Range<Address>) -> Result<(), Rejection> {
        let sessions = interval.start.session..=interval.end.session;
        if !self.added.packs.has_bounds(interval)
            || self.iter_content_sessions().any(|session| sessions.contains(&session))
        {
            return Err(Rejection::Conflict);
        }
        if self.is_interval_claimed(interval) { Err(Rejection::TaskClaimed) } else { Ok(()) }
    }

    pub(super) fn replace_packs(
        &mut self,
        replacement: &PackReplacement,
        removed: &mut Vec<FileId>,
    ) -> Result<(), Rejection> {
        let &PackReplacement { session, ref output, has_directory, collection } = replacement;
        let Task::Repack(interval) = self.check_session(session)?.task.clone() else {
            return Err(Rejection::Conflict);
        };
        let inputs = self.added.packs.iter_overlapping(interval.clone());
        let input_bytes = inputs.map(|pack| pack.content_bytes).sum();
        let content_bytes = collection.map_or(input_bytes, |collection| collection.live_bytes);
        if content_bytes > input_bytes || output.is_some() != (content_bytes > 0) {
            let reason = format!("the output cannot have {content_bytes} of {input_bytes} bytes");
            return Err(Rejection::Invalid { reason });
        }
        if collection.is_some_and(|next| self.is_interval_scanned(&interval, next.mark_index)) {
            return Err(Rejection::Conflict);
        }
        if let Some(output) = output {
            self.check_session(output.session)?;
            self.check_durability(output)?;
        }
        let inputs = self.added.packs.remove_packs(&interval);
        if let Some(output) = output {
            self.added.packs.copied_bytes += content_bytes;
            let pack = Pack { object: output.object, interval, content_bytes, has_directory };
            self.insert_pack(pack, output);
        }
        self.objects.release_references(inputs.iter().map(|pack| &pack.object), removed);
        self.close_session(session, removed)
    }

    fn check_durability(&self, upload: &Upload) -> Result<(), Rejection> {
        let layout = self.objects.get_layout(upload.object);
        match self.membership.is_durable(layout.as_ref().unwrap_or(&upload.layout)) {
            true => Ok(()),
            false => Err(Rejection::NotDurable(upload.object)),
        }
    }

    fn insert_pack(&mut self, pack: Pack, upload: &Upload) {
        self.objects.insert_upload(upload);
        self.objects.add_reference(upload.object);
        self.added.packs.insert_pack(pack);
    }
}
