//! The servers and gateways of a cluster, and the durability that the servers require of objects.

use serde::{Deserialize, Serialize};

use crate::catalog::ObjectLayout;
use crate::zone::Zone;
use crate::{KeyFingerprint, ServerAddress, ServerId};

/// The servers and gateways of a cluster.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    /// Increases with every [`MembershipCommand`].
    pub epoch: u64,
    /// One for each server number, in ascending order.
    pub members: Vec<Member>,
    /// The highest number that a member has had. A lower one that is not in use counts as removed.
    pub highest_number: u16,
    /// In the order of their first start.
    pub gateways: Vec<GatewayMember>,
}

/// One gateway certificate.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GatewayMember {
    pub key: KeyFingerprint,
    /// The base URL of its HTTP API. Empty until its first registration is safe from an old disk.
    pub url: String,
    pub is_revoked: bool,
}

impl GatewayMember {
    /// Whether every server that restarts without all its peers needs this gateway's head.
    pub fn is_witness(&self) -> bool {
        !self.url.is_empty() && !self.is_revoked
    }
}

/// One server.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// The current incarnation.
    pub id: ServerId,
    /// Where it listens.
    pub address: ServerAddress,
    /// Its part in a membership change.
    pub state: MemberState,
    /// The leader has not heard from it for a while. A hint for placement, never for safety.
    pub is_down: bool,
    /// The only key that may use this number. `None` until a gateway has reached the server.
    pub key: Option<KeyFingerprint>,
    /// The servers that can fail together with it. Without one, it fails independently.
    pub zone: Option<Zone>,
    /// Its replica group, in a cluster with zones. See [`placement`](crate::placement).
    pub group_index: Option<u16>,
}

impl Member {
    /// Returns a member with incarnation 0 that is up.
    pub fn new(address: ServerAddress, state: MemberState) -> Self {
        let id = ServerId { number: address.number, incarnation: 0 };
        Self { id, address, state, is_down: false, key: None, zone: None, group_index: None }
    }

    /// Whether both are the same server or have the same zone.
    pub fn shares_zone(&self, other: &Self) -> bool {
        self.id == other.id || (self.zone.is_some() && self.zone == other.zone)
    }
}

/// A change to the servers or the gateways.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MembershipCommand {
    /// Adds a [`MemberState::Learner`] with any number. Only the logs of earlier releases have it.
    AddServer(ServerAddress),
    /// Starts the removal of the server with this number.
    RemoveServer(u16),
    /// Makes a learner that has caught up [`MemberState::Joining`].
    PromoteLearner(ServerId),
    /// Gives a server a new incarnation. The files of `previous` no longer count.
    ReplaceServer { previous: ServerId, incarnation: u32 },
    /// Makes the target set the current set, if
    /// [`can_finish_change`](crate::state::ClusterState::can_finish_change).
    FinishChange,
    /// Marks exactly these members as down.
    SetLiveness { down: Vec<ServerId> },
    /// Records the key of each of these server numbers that is a member and has none yet.
    PinServerKeys(Vec<(u16, KeyFingerprint)>),
    /// Moves the server with this number to `zone`.
    SetZone { number: u16, zone: Zone },
    /// Adds a gateway or changes its URL.
    RegisterGateway { key: KeyFingerprint, url: String },
    /// Makes the servers refuse this gateway certificate for good.
    RevokeGateway(KeyFingerprint),
    /// Like [`Self::AddServer`], but refuses a number that [`Membership::is_removed`]. A server with an
    /// earlier state would refuse that certificate, and so never learn of the addition.
    AddNewServer(ServerAddress),
}

impl MembershipCommand {
    /// Whether a gateway issues this command. Servers issue the others.
    pub fn is_operator_request(&self) -> bool {
        !matches!(
            self,
            Self::PromoteLearner(_)
                | Self::ReplaceServer { .. }
                | Self::FinishChange
                | Self::SetLiveness { .. }
        )
    }
}

/// A member's part in a change from the current set of servers to the target set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MemberState {
    /// Added, but not caught up with the log. In neither set.
    Learner,
    /// In the target set only.
    Joining,
    /// In both sets.
    Active,
    /// In the current set only.
    Leaving,
}

impl MemberState {
    /// Whether the member is in the set that a change starts from.
    pub fn is_current(self) -> bool {
        matches!(self, Self::Active | Self::Leaving)
    }

    /// Whether the member is in the set that a change leads to.
    pub fn is_target(self) -> bool {
        matches!(self, Self::Active | Self::Joining)
    }
}

impl Membership {
    /// Returns the member with exactly this number and incarnation.
    pub fn get_member(&self, id: ServerId) -> Option<&Member> {
        self.get_member_by_number(id.number).filter(|member| member.id == id)
    }

    /// Returns the member with this server number.
    pub fn get_member_by_number(&self, number: u16) -> Option<&Member> {
        Some(&self.members[self.find_index(number).ok()?])
    }

    /// Returns the index of server `number` in `members`, or else where to insert it.
    pub fn find_index(&self, number: u16) -> Result<usize, usize> {
        self.members.binary_search_by_key(&number, |member| member.id.number)
    }

    /// Whether server `number` is no longer a member. A higher number than any so far may belong to
    /// a member of a later state.
    pub fn is_removed(&self, number: u16) -> bool {
        number <= self.highest_number && self.find_index(number).is_err()
    }

    /// Returns the gateway with the certificate `key`.
    pub fn get_gateway(&self, key: KeyFingerprint) -> Option<&GatewayMember> {
        self.gateways.iter().find(|gateway| gateway.key == key)
    }

    /// Whether an admin has revoked the certificate `key`. No process then heeds that gateway.
    pub fn is_gateway_revoked(&self, key: KeyFingerprint) -> bool {
        self.get_gateway(key).is_some_and(|gateway| gateway.is_revoked)
    }

    /// Whether a server is being added or removed.
    pub fn is_changing(&self) -> bool {
        self.members.iter().any(|member| member.state != MemberState::Active)
    }

    /// Whether the object survives the loss of any minority of the current set, and of the target
    /// set.
    pub fn is_durable(&self, layout: &ObjectLayout) -> bool {
        self.is_durable_in(layout, MemberState::is_current)
            && self.is_durable_in(layout, MemberState::is_target)
    }

    /// Whether the object survives the loss of any minority of the members selected by `in_set`.
    pub fn is_durable_in(&self, layout: &ObjectLayout, in_set: fn(MemberState) -> bool) -> bool {
        let holder_count = self.count_holders(layout, |member| in_set(member.state));
        layout.data_fragments > 0
            && holder_count >= usize::from(layout.data_fragments) + self.get_minority_size(in_set)
    }

    /// Returns the size of the largest minority of the members selected by `in_set`.
    pub fn get_minority_size(&self, in_set: fn(MemberState) -> bool) -> usize {
        self.members.iter().filter(|member| in_set(member.state)).count().saturating_sub(1) / 2
    }

    /// Counts the distinct members that hold a fragment and satisfy `predicate`.
    pub fn count_holders(
        &self,
        layout: &ObjectLayout,
        predicate: impl Fn(&Member) -> bool,
    ) -> usize {
        let members = layout.holders.iter().flatten().filter_map(|&id| self.get_member(id));
        let mut numbers: Vec<u16> =
            members.filter(|member| predicate(member)).map(|member| member.id.number).collect();
        numbers.sort_unstable();
        numbers.dedup();
        numbers.len()
    }
}

/// Why a [`MembershipCommand`] of an operator is invalid.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum MembershipError {
    #[error("server {number} is already a member at {address}")]
    NumberInUse { number: u16, address: String },
    #[error("server {number} is not a member")]
    NotAMember { number: u16 },
    #[error("server {number} is the last server")]
    LastServer { number: u16 },
    #[error("the cluster already lists {limit} gateways")]
    TooManyGateways { limit: usize },
    #[error(
        "number {number} counts as removed, because the cluster has had a server {highest_number}: \
         create a new bundle with `sealdex bundle server`, and add servers in ascending order"
    )]
    NumberRemoved { number: u16, highest_number: u16 },
}
