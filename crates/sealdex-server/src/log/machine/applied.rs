//! The result of the applied entries. No I/O.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Instant;

use openraft::EntryPayload;
use sealdex_protocol::catalog::FileId;
use sealdex_protocol::codec::{self, DecodeError};
use sealdex_protocol::command::{Command, Rejection};
use sealdex_protocol::message::Changes;
use sealdex_protocol::proposal::Proposal;
use sealdex_protocol::state::{ClusterState, Format5State};
use sealdex_protocol::{ServerId, SessionId};
use serde::{Deserialize, Serialize};

use super::deduplication::{DeduplicationWindow, Requests};
use crate::log::types::{
    Configuration, Entry, SnapshotMeta, WriteCounts, measure_bytes, to_server_id,
};

/// A gateway that is further behind than this receives the whole state.
const MAX_RECENT_BYTES: usize = 16 << 20;
/// Files beyond this count are left to the storage's periodic sweep.
const MAX_REMOVED_FILES: usize = 1 << 20;

/// The contents of a snapshot.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Image {
    pub meta: SnapshotMeta,
    pub state: ClusterState,
    pub requests: Requests,
    pub write_counts: WriteCounts,
}

impl Image {
    /// Decodes a snapshot of log format 5.
    pub fn decode_format5(bytes: &[u8]) -> Result<Self, DecodeError> {
        let (meta, state, requests, write_counts): (_, Format5State, _, _) = codec::decode(bytes)?;
        Ok(Self { meta, state: state.into(), requests, write_counts })
    }
}

#[derive(Default)]
pub(in crate::log) struct Applied {
    /// The last applied entry and configuration.
    pub meta: SnapshotMeta,
    pub state: ClusterState,
    /// The voters of the last applied configuration.
    pub voter_sets: Arc<Vec<Vec<ServerId>>>,
    /// When this process applied each session's opening or last renewal.
    pub renewal_times: BTreeMap<SessionId, Instant>,
    pub removed_files: Vec<FileId>,
    pub bytes_since_snapshot: u64,
    window: DeduplicationWindow,
    /// The commands that lead up to `state.index`, each with its size in memory.
    recent_commands: VecDeque<(Arc<Command>, usize)>,
    recent_bytes: usize,
}

impl Applied {
    pub(super) fn from_image(Image { meta, state, requests, .. }: Image) -> Self {
        let window = DeduplicationWindow::new(requests, state.index);
        let voter_sets = list_voter_sets(&meta.last_membership);
        Self { meta, state, voter_sets, window, ..Self::default() }
    }

    pub(super) fn to_image(&self, write_counts: WriteCounts) -> Image {
        let requests = self.window.get_requests().clone();
        Image { meta: self.meta.clone(), state: self.state.clone(), requests, write_counts }
    }

    /// Returns the result of each proposal in `entry`.
    pub(super) fn apply_entry(&mut self, entry: Entry) -> Vec<Result<u64, Rejection>> {
        if let Some(last) = self.meta.last_log_id.replace(entry.log_id) {
            let is_later = entry.log_id > last && entry.log_id.index > last.index;
            assert!(is_later, "entry {} is applied after entry {last}", entry.log_id);
        }
        self.bytes_since_snapshot += (size_of::<Entry>() + measure_bytes(&entry)) as u64;
        match entry.payload {
            EntryPayload::Blank => Vec::new(),
            EntryPayload::Membership(membership) => {
                self.meta.last_membership = Configuration::new(Some(entry.log_id), membership);
                self.voter_sets = list_voter_sets(&self.meta.last_membership);
                Vec::new()
            }
            EntryPayload::Normal(batch) => {
                batch.proposals.iter().map(|proposal| self.apply_proposal(proposal)).collect()
            }
        }
    }

    /// Returns what brings a copy of the state at `after_index` up to date.
    pub fn get_changes(&self, after_index: Option<u64>) -> Changes {
        let start = after_index.and_then(|after_index| {
            let missing_count = self.state.index.saturating_sub(after_index);
            (self.recent_commands.len() as u64).checked_sub(missing_count)
        });
        let Some(start) = start else { return Changes::State(Box::new(self.state.clone())) };
        let commands = self.recent_commands.range(start as usize..);
        Changes::Commands(commands.map(|(command, _)| command.clone()).collect())
    }

    fn apply_proposal(&mut self, proposal: &Proposal) -> Result<u64, Rejection> {
        if let Some(index) = self.window.find_index(proposal)? {
            return Ok(index);
        }
        let removed_files = self.state.apply_proposal(proposal)?;
        if self.removed_files.len() < MAX_REMOVED_FILES {
            self.removed_files.extend(removed_files);
        }
        self.window.record_proposal(proposal);
        self.record_renewal(&proposal.command);
        self.record_command(&proposal.command);
        Ok(self.state.index)
    }

    fn record_renewal(&mut self, command: &Command) {
        let session = match command {
            Command::OpenSession(_) => SessionId(self.state.index),
            Command::RenewSession(session) => *session,
            _ => return,
        };
        self.renewal_times.insert(session, Instant::now());
        if self.renewal_times.len() > 2 * self.state.sessions.len() {
            self.renewal_times.retain(|session, _| self.state.sessions.contains_key(session));
        }
    }

    fn record_command(&mut self, command: &Arc<Command>) {
        let bytes = size_of::<Command>() + measure_bytes(command);
        self.recent_commands.push_back((command.clone(), bytes));
        self.recent_bytes += bytes;
        while self.recent_bytes > MAX_RECENT_BYTES
            && let Some((_, bytes)) = self.recent_commands.pop_front()
        {
            self.recent_bytes -= bytes;
        }
    }
}

fn list_voter_sets(configuration: &Configuration) -> Arc<Vec<Vec<ServerId>>> {
    let sets = configuration.get_joint_config().iter();
    Arc::new(sets.map(|voters| voters.iter().copied().map(to_server_id).collect()).collect())
}
