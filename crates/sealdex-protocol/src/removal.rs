//! How gateways tell the leader that the servers which remain after a removal hold intact fragments.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::membership::{MemberState, Membership};
use crate::{ObjectId, ServerId};

/// Identifies a pending removal. A check is valid only while this stays the same.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Removal(Vec<(ServerId, MemberState)>);

impl Removal {
    /// Returns `None` if no member is leaving.
    pub fn from_membership(membership: &Membership) -> Option<Self> {
        let members = membership.members.iter().map(|member| (member.id, member.state));
        let members = Vec::from_iter(members.filter(|&(_, state)| state != MemberState::Learner));
        members.iter().any(|&(_, state)| state == MemberState::Leaving).then_some(Self(members))
    }
}

/// A set of the 64 equal ranges of object IDs, by which gateways divide a check.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectRanges(u64);

impl ObjectRanges {
    /// The empty set.
    pub const NONE: Self = Self(0);
    /// The set that covers every ID.
    pub const ALL: Self = Self(u64::MAX);

    /// Returns the ranges that are in either set.
    pub fn union(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    /// Iterates over the ranges that the set lacks, each as a set and as its IDs.
    pub fn iter_missing(self) -> impl Iterator<Item = (Self, RangeInclusive<ObjectId>)> {
        const LAST_OFFSET: u128 = u128::MAX / u64::BITS as u128;
        (0..u64::BITS).filter(move |index| self.0 >> index & 1 == 0).map(|index| {
            let start = u128::from(index) * (LAST_OFFSET + 1);
            let [first, last] = [start, start + LAST_OFFSET].map(|id| ObjectId(id.to_be_bytes()));
            (Self(1 << index), first..=last)
        })
    }
}
