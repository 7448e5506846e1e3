//! Changes to the membership.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::ClusterState;
use crate::command::Rejection;
use crate::limits::SEGMENT_REPLICAS;
use crate::membership::{Member, MemberState, Membership};
use crate::{ServerAddress, ServerId};

/// A change to the servers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MembershipCommand {
    /// Adds a [`MemberState::Learner`].
    AddServer(ServerAddress),
    /// Starts the removal of the server with this number.
    RemoveServer(u16),
    /// Makes a learner that has caught up [`MemberState::Joining`].
    PromoteLearner(ServerId),
    /// Gives a server a new incarnation. The files of `previous` no longer count.
    ReplaceServer { previous: ServerId, incarnation: u32 },
    /// Makes the target set the current set, if [`ClusterState::can_finish_change`].
    FinishChange,
    /// Marks exactly these members as down.
    SetLiveness { down: Vec<ServerId> },
}

impl MembershipCommand {
    /// Whether an operator issues this command through a gateway. The leader issues the others.
    pub fn is_operator_request(&self) -> bool {
        matches!(self, Self::AddServer(_) | Self::RemoveServer(_))
    }
}

impl ClusterState {
    /// Returns the state at index 0 of a cluster whose `founders` have incarnation 0.
    pub fn new(founders: &[ServerAddress]) -> Self {
        let mut members: Vec<_> =
            founders.iter().map(|address| create_member(address, MemberState::Active)).collect();
        members.sort_by_key(|member| member.id);
        Self { membership: Arc::new(Membership { epoch: 1, members }), ..Self::default() }
    }

    /// Whether the target set alone keeps every object durable and every segment replicated.
    pub fn can_finish_change(&self) -> bool {
        let membership = &self.membership;
        let is_live_target = |member: &&Member| member.state.is_target() && !member.is_down;
        let required = membership.members.iter().filter(is_live_target).count();
        let are_segments_replicated = self.catalog.iter_segment_runs().all(|run| {
            let replicas = run.segment.replicas.iter().filter_map(|&id| membership.get_member(id));
            replicas.filter(is_live_target).count() >= required.min(SEGMENT_REPLICAS)
        });
        let mut objects = self.objects.iter_range(..);
        are_segments_replicated
            && objects.all(|(_, layout)| membership.is_durable_in(layout, MemberState::is_target))
    }

    pub(super) fn change_membership(
        &mut self,
        command: &MembershipCommand,
    ) -> Result<(), Rejection> {
        let mut members = self.membership.members.clone();
        let find_index = |id: ServerId| {
            let mut members = self.membership.members.iter();
            members.position(|member| member.id == id).ok_or(Rejection::Conflict)
        };
        match command {
            MembershipCommand::AddServer(address) => {
                match self.membership.find_index(address.number) {
                    Err(index) => {
                        members.insert(index, create_member(address, MemberState::Learner));
                    }
                    Ok(index) if members[index].address != *address => {
                        let ServerAddress { number, address } = &members[index].address;
                        let reason = format!("server {number} is already a member at {address}");
                        return Err(Rejection::Invalid(reason));
                    }
                    Ok(index) if members[index].state == MemberState::Leaving => {
                        members[index].state = MemberState::Active;
                    }
                    Ok(_) => {}
                }
            }
            MembershipCommand::RemoveServer(number) => {
                let Ok(index) = self.membership.find_index(*number) else {
                    return Err(Rejection::Invalid(format!("server {number} is not a member")));
                };
                if members[index].state.is_current() {
                    members[index].state = MemberState::Leaving;
                } else {
                    members.remove(index);
                }
                if !members.iter().any(|member| member.state.is_target()) {
                    return Err(Rejection::Invalid(format!("server {number} is the last server")));
                }
            }
            MembershipCommand::PromoteLearner(id) => {
                let member = &mut members[find_index(*id)?];
                if member.state != MemberState::Learner {
                    return Err(Rejection::Conflict);
                }
                member.state = MemberState::Joining;
            }
            MembershipCommand::ReplaceServer { previous, incarnation } => {
                let member = &mut members[find_index(*previous)?];
                member.id.incarnation = *incarnation;
                member.is_down = false;
            }
            MembershipCommand::FinishChange => {
                if !self.can_finish_change() {
                    return Err(Rejection::Conflict);
                }
                members.retain(|member| member.state != MemberState::Leaving);
                for member in members.iter_mut().filter(|member| member.state.is_target()) {
                    member.state = MemberState::Active;
                }
            }
            MembershipCommand::SetLiveness { down } => {
                members.iter_mut().for_each(|member| member.is_down = down.contains(&member.id));
            }
        }
        self.membership = Arc::new(Membership { epoch: self.membership.epoch + 1, members });
        Ok(())
    }
}

fn create_member(address: &ServerAddress, state: MemberState) -> Member {
    let id = ServerId { number: address.number, incarnation: 0 };
    Member { id, address: address.clone(), state, is_down: false }
}
