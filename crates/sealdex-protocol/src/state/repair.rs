//! Records the results of repair in the catalog.

use std::sync::Arc;

use super::{ClusterState, UnverifiedChange};
use crate::catalog::{FileId, ObjectLayout};
use crate::command::{LayoutVerification, Rejection, RepairCommand};
use crate::storage_message::FileKey;
use crate::{ObjectId, ServerId, SessionId};

impl ClusterState {
    /// Returns the current layout of `object`, and then the verified one if that differs.
    pub fn list_layouts(&self, object: ObjectId) -> impl Iterator<Item = Arc<ObjectLayout>> {
        let verified = self.unverified_changes.get(&object).map(|change| &change.verified_layout);
        self.objects.get_layout(object).into_iter().chain(verified.cloned())
    }

    /// Whether a layout or a run lists any incarnation of server `number` as a holder of `key`.
    pub fn is_file_needed(&self, number: u16, key: FileKey) -> bool {
        let is_server = |holder: &ServerId| holder.number == number;
        match key.id {
            FileId::Object(object) => self.list_layouts(object).any(|layout| {
                layout.generation == key.generation
                    && layout.holders.iter().flatten().any(is_server)
            }),
            FileId::Segment(segment) => {
                let run = self.catalog.find_segment(segment);
                run.is_some_and(|run| run.segment.replicas.iter().any(is_server))
            }
        }
    }

    /// Whether server `number` may delete the file of `key` that it stored under `session`.
    pub fn is_garbage(&self, number: u16, key: FileKey, session: SessionId) -> bool {
        self.is_session_closed(session) && !self.is_file_needed(number, key)
    }

    pub(super) fn verify_layout(
        &mut self,
        verification: &LayoutVerification,
        removed: &mut Vec<FileId>,
    ) -> Result<(), Rejection> {
        let LayoutVerification { object, expected, change_index, layout, session } = verification;
        if let Some(session) = session {
            self.check_session(*session)?;
        }
        let current = self.objects.require_layout(*object)?;
        // A server could restore an equal layout after its fragments were deleted.
        let last_change_index = self.unverified_changes.get(object).map(|change| change.index);
        if current != *expected || last_change_index != *change_index {
            return Err(Rejection::Conflict);
        }
        if !self.membership.is_durable(layout) {
            return Err(Rejection::NotDurable(*object));
        }
        self.objects.set_layout(*object, layout);
        self.unverified_changes.remove(object);
        removed.push(FileId::Object(*object));
        Ok(())
    }

    /// Forgets the changes of those `removed` objects that have left the catalog.
    pub(super) fn discard_unverified_changes(&mut self, removed: &[FileId]) {
        for file in removed {
            if let FileId::Object(object) = file
                && !self.objects.contains_object(*object)
            {
                self.unverified_changes.remove(object);
            }
        }
    }

    fn record_unverified_change(
        &mut self,
        object: ObjectId,
        previous: Arc<ObjectLayout>,
        session: Option<SessionId>,
    ) {
        if !self.is_adopted {
            return;
        }
        let index = self.index + 1;
        let first = UnverifiedChange { verified_layout: previous, index, session };
        let change = self.unverified_changes.entry(object).or_insert(first);
        change.index = index;
        change.session = session.or(change.session);
    }

    pub(super) fn record_repair(
        &mut self,
        command: &RepairCommand,
        removed: &mut Vec<FileId>,
    ) -> Result<(), Rejection> {
        let membership = self.membership.clone();
        match command {
            RepairCommand::SetObjectLayout { session, object, expected, layout } => {
                self.check_session(*session)?;
                let current = self.objects.require_layout(*object)?;
                if current != *expected
                    || layout.length != expected.length
                    || (self.is_adopted && layout.holders.len() > 2 * membership.members.len())
                {
                    return Err(Rejection::Conflict);
                }
                if !membership.is_durable(layout) {
                    return Err(Rejection::NotDurable(*object));
                }
                self.objects.set_layout(*object, layout);
                self.record_unverified_change(*object, current, Some(*session));
                removed.push(FileId::Object(*object));
            }
            RepairCommand::DropFragment { object, generation, server } => {
                let current = self.objects.require_layout(*object)?;
                if current.generation != *generation {
                    return Err(Rejection::Conflict);
                }
                let mut layout = ObjectLayout::clone(&current);
                for holder in &mut layout.holders {
                    holder.take_if(|holder| holder == server);
                }
                self.objects.set_layout(*object, &layout);
                self.record_unverified_change(*object, current, None);
                removed.push(FileId::Object(*object));
            }
            RepairCommand::AddReplica { session, segment, server } => {
                self.check_session(*session)?;
                membership.get_member(*server).ok_or(Rejection::Conflict)?;
                let replicas = &mut self.get_segment_mut(*segment)?.replicas;
                replicas.retain(|&id| id != *server && membership.get_member(id).is_some());
                replicas.push(*server);
            }
            RepairCommand::DropReplica { segment, server, min_remaining } => {
                let replicas = &mut self.get_segment_mut(*segment)?.replicas;
                let members = replicas.iter().filter_map(|&id| membership.get_member(id));
                let remaining = members.filter(|member| member.id != *server && !member.is_down);
                if remaining.count() < usize::from(*min_remaining) {
                    return Err(Rejection::Conflict);
                }
                replicas.retain(|id| id != server);
                removed.push(FileId::Segment(*segment));
            }
        }
        Ok(())
    }
}
