//! The state as log format 5 encodes it. A type that gains a field needs a frozen copy here.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use serde::Deserialize;

use super::{ClusterState, ObjectTable, Session, StoredSetting, TailEntry};
use crate::catalog::Catalog;
use crate::membership::{Member, MemberState, Membership};
use crate::{ServerAddress, ServerId, SessionId};

/// A [`ClusterState`] in a snapshot of log format 5.
#[derive(Deserialize)]
pub struct Format5State {
    index: u64,
    _digest: u64,
    membership: Format5Membership,
    catalog: Arc<Catalog>,
    tail: VecDeque<Arc<TailEntry>>,
    tail_bytes: u64,
    objects: ObjectTable,
    sessions: BTreeMap<SessionId, Session>,
    settings: BTreeMap<String, StoredSetting>,
    min_read_index: u64,
}

#[derive(Deserialize)]
struct Format5Membership {
    epoch: u64,
    members: Vec<Format5Member>,
}

#[derive(Deserialize)]
struct Format5Member {
    id: ServerId,
    address: ServerAddress,
    state: MemberState,
    is_down: bool,
}

impl From<Format5Member> for Member {
    fn from(Format5Member { id, address, state, is_down }: Format5Member) -> Self {
        Self { id, is_down, ..Self::new(address, state) }
    }
}

impl From<Format5Membership> for Membership {
    fn from(Format5Membership { epoch, members }: Format5Membership) -> Self {
        Self { epoch, members: members.into_iter().map(Member::from).collect(), ..Self::default() }
    }
}

impl From<Format5State> for ClusterState {
    fn from(old: Format5State) -> Self {
        let mut state = Self {
            index: old.index,
            membership: Arc::new(old.membership.into()),
            catalog: old.catalog,
            tail: old.tail,
            tail_bytes: old.tail_bytes,
            objects: old.objects,
            sessions: old.sessions,
            settings: old.settings,
            min_read_index: old.min_read_index,
            ..Self::default()
        };
        state.initialize_format6_fields();
        state
    }
}

impl ClusterState {
    /// Derives the fields that format 5 lacks from those that it has.
    ///
    /// Servers are upgraded with snapshots at different indexes. This runs after the conversion of
    /// a snapshot and after each command of format 5, so that all reach the same state.
    pub(super) fn initialize_format6_fields(&mut self) {
        let highest_number = self.membership.members.last().map_or(0, |member| member.id.number);
        if self.membership.highest_number != highest_number {
            Arc::make_mut(&mut self.membership).highest_number = highest_number;
        }
        self.setting_write_count = self.settings.values().map(|setting| setting.version).sum();
    }
}
