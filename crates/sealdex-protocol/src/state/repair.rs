//! Records the results of repair in the catalog.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::ClusterState;
use crate::catalog::{FileId, ObjectLayout};
use crate::command::Rejection;
use crate::{ObjectId, SegmentId, ServerId, SessionId};

/// A change to where files are stored.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RepairCommand {
    /// Replaces the layout of `object` if it equals `expected`. The new layout must be durable.
    SetObjectLayout {
        session: SessionId,
        object: ObjectId,
        expected: Arc<ObjectLayout>,
        layout: Arc<ObjectLayout>,
    },
    /// Records that `server` has no intact fragment of this generation.
    DropFragment { object: ObjectId, generation: u64, server: ServerId },
    /// Records that `server` has fsynced a copy of `segment`.
    AddReplica { session: SessionId, segment: SegmentId, server: ServerId },
    /// Removes a replica if at least `min_remaining` others are on members that are up.
    DropReplica { segment: SegmentId, server: ServerId, min_remaining: u8 },
}

impl ClusterState {
    pub(super) fn record_repair(
        &mut self,
        command: &RepairCommand,
        removed: &mut Vec<FileId>,
    ) -> Result<(), Rejection> {
        let membership = self.membership.clone();
        match command {
            RepairCommand::SetObjectLayout { session, object, expected, layout } => {
                self.check_session(*session)?;
                let current = self.objects.get_layout_mut(*object)?;
                if current != expected || layout.length != expected.length {
                    return Err(Rejection::Conflict);
                }
                if !membership.is_durable(layout) {
                    return Err(Rejection::NotDurable(*object));
                }
                *current = layout.clone();
                removed.push(FileId::Object(*object));
            }
            RepairCommand::DropFragment { object, generation, server } => {
                let current = self.objects.get_layout_mut(*object)?;
                if current.generation != *generation {
                    return Err(Rejection::Conflict);
                }
                for holder in &mut Arc::make_mut(current).holders {
                    holder.take_if(|holder| holder == server);
                }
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
