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
        let mut packs = self.added.packs.iter_overlapping(interval.clone()).peekable();
        let start = packs.peek().map(|first| first.interval.start);
        let bounds = start.zip(packs.last()).map(|(start, last)| start..last.interval.end);
        let sessions = interval.start.session..=interval.end.session;
        if bounds.as_ref() != Some(interval)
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
        let &PackReplacement { session, ref output, has_directory } = replacement;
        let Task::Repack(interval) = self.check_session(session)?.task.clone() else {
            return Err(Rejection::Conflict);
        };
        self.check_session(output.session)?;
        self.check_durability(output)?;
        let inputs = self.added.packs.remove_packs(&interval);
        let content_bytes = inputs.iter().map(|pack| pack.content_bytes).sum();
        self.added.packs.copied_bytes += content_bytes;
        self.insert_pack(
            Pack { object: output.object, interval, content_bytes, has_directory },
            output,
        );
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
