//! The servers of a cluster, and the durability that they require of objects.

use serde::{Deserialize, Serialize};

use crate::catalog::ObjectLayout;
use crate::{ServerAddress, ServerId};

/// The servers of a cluster.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    /// Increases with every change to `members`.
    pub epoch: u64,
    /// One for each server number, in ascending order.
    pub members: Vec<Member>,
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
