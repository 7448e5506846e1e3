//! Changes to the membership.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::ClusterState;
use crate::command::Rejection;
use crate::limits::{MAX_GATEWAYS, SEGMENT_REPLICAS};
use crate::membership::{
    GatewayMember, Member, MemberState, Membership, MembershipCommand, MembershipError,
};
use crate::replica_groups::assign_groups;
use crate::zone::Zone;
use crate::{KeyFingerprint, ServerAddress, ServerId};

impl ClusterState {
    /// Returns the state at index 0 of a cluster whose `founders` have incarnation 0.
    pub fn new(founders: &[ServerAddress]) -> Self {
        Self::with_zones(founders, &BTreeMap::new())
    }

    /// Like [`Self::new`], with the founders' `zones` by server number.
    pub fn with_zones(founders: &[ServerAddress], zones: &BTreeMap<u16, Zone>) -> Self {
        let mut members = Vec::from_iter(founders.iter().map(|address| Member {
            zone: zones.get(&address.number).cloned(),
            ..Member::new(address.clone(), MemberState::Active)
        }));
        members.sort_by_key(|member| member.id);
        let mut state = Self::default();
        state.replace_membership(members, Vec::new());
        state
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
        let mut objects = self.objects.iter_placements();
        are_segments_replicated
            && self.unverified_changes.values().all(|change| {
                membership.is_durable_in(&change.verified_layout, MemberState::is_target)
            })
            && objects.all(|(layout, _)| membership.is_durable_in(&layout, MemberState::is_target))
    }

    pub(super) fn change_membership(
        &mut self,
        command: &MembershipCommand,
    ) -> Result<(), Rejection> {
        let mut members = self.membership.members.clone();
        let mut gateways = self.membership.gateways.clone();
        let find_index = |id: ServerId| {
            let mut members = self.membership.members.iter();
            members.position(|member| member.id == id).ok_or(Rejection::Conflict)
        };
        match command {
            MembershipCommand::AddNewServer(ServerAddress { number, .. })
                if self.membership.is_removed(*number) =>
            {
                let (number, highest_number) = (*number, self.membership.highest_number);
                return Err(MembershipError::NumberRemoved { number, highest_number }.into());
            }
            MembershipCommand::AddServer(address) | MembershipCommand::AddNewServer(address) => {
                match self.membership.find_index(address.number) {
                    Err(index) => {
                        members.insert(index, Member::new(address.clone(), MemberState::Learner));
                    }
                    Ok(index) if members[index].address != *address => {
                        let ServerAddress { number, address } = members[index].address.clone();
                        return Err(MembershipError::NumberInUse { number, address }.into());
                    }
                    Ok(index) if members[index].state == MemberState::Leaving => {
                        members[index].state = MemberState::Active;
                    }
                    Ok(_) => {}
                }
            }
            MembershipCommand::RemoveServer(number) => {
                let index = self.require_member(*number)?;
                if members[index].state.is_current() {
                    members[index].state = MemberState::Leaving;
                } else {
                    members.remove(index);
                }
                if !members.iter().any(|member| member.state.is_target()) {
                    return Err(MembershipError::LastServer { number: *number }.into());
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
            MembershipCommand::PinServerKeys(keys) => {
                for &(number, key) in keys {
                    if let Ok(index) = self.membership.find_index(number) {
                        members[index].key.get_or_insert(key);
                    }
                }
            }
            MembershipCommand::SetZone { number, zone } => {
                members[self.require_member(*number)?].zone = Some(zone.clone());
            }
            MembershipCommand::RegisterGateway { key, url } => {
                // A revocation is accepted beyond the limit, so that a full list cannot prevent it.
                if gateways.len() >= MAX_GATEWAYS && self.membership.get_gateway(*key).is_none() {
                    return Err(MembershipError::TooManyGateways { limit: MAX_GATEWAYS }.into());
                }
                insert_gateway(&mut gateways, *key).url = url.clone();
            }
            MembershipCommand::RevokeGateway(key) => {
                insert_gateway(&mut gateways, *key).is_revoked = true;
                // The purge writes a snapshot, so a restarted server refuses the key from its start.
                self.purge_index = self.index + 1;
            }
        }
        self.replace_membership(members, gateways);
        Ok(())
    }

    fn require_member(&self, number: u16) -> Result<usize, Rejection> {
        let index = self.membership.find_index(number);
        index.map_err(|_| MembershipError::NotAMember { number }.into())
    }

    fn replace_membership(&mut self, mut members: Vec<Member>, gateways: Vec<GatewayMember>) {
        assign_groups(&mut members);
        let numbers = members.iter().map(|member| member.id.number);
        let highest_number = numbers.fold(self.membership.highest_number, u16::max);
        let epoch = self.membership.epoch + 1;
        self.membership = Arc::new(Membership { epoch, members, highest_number, gateways });
    }
}

/// Returns the gateway with `key`, which is appended if it is new.
fn insert_gateway(gateways: &mut Vec<GatewayMember>, key: KeyFingerprint) -> &mut GatewayMember {
    let index = gateways.iter().position(|gateway| gateway.key == key).unwrap_or_else(|| {
        gateways.push(GatewayMember { key, url: String::new(), is_revoked: false });
        gateways.len() - 1
    });
    &mut gateways[index]
}
