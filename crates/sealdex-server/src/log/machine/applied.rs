//! The result of the applied entries. No I/O.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use openraft::EntryPayload;
use sealdex_protocol::catalog::FileId;
use sealdex_protocol::chain::{ChainHead, CheckpointedLog, HashedProposal, LogState};
use sealdex_protocol::codec::{self, DecodeError};
use sealdex_protocol::command::{Command, Rejection, Task};
use sealdex_protocol::limits::{CHUNK_BYTES, MAX_SYNC_BYTES};
use sealdex_protocol::message::{Changes, ServerError};
use sealdex_protocol::state::Format5State;
use sealdex_protocol::{ServerId, SessionId};
use serde::{Deserialize, Serialize};

use super::base::Base;
use super::history::History;
use crate::log::types::{Configuration, Entry, LogId, SnapshotMeta, WriteCounts, to_server_id};

/// Files beyond this count are left to the storage's periodic sweep.
const MAX_REMOVED_FILES: usize = 1 << 20;

/// The contents of a snapshot.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Image {
    pub meta: SnapshotMeta,
    pub log: CheckpointedLog,
    /// Whether the base of `log` must be kept. Before any checkpoint it is merely the last state.
    pub has_base: bool,
    pub write_counts: WriteCounts,
}

impl Image {
    /// Decodes a snapshot of log format 5.
    pub fn decode_format5(bytes: &[u8]) -> Result<Self, DecodeError> {
        let (meta, state, requests, write_counts): (_, Format5State, _, _) = codec::decode(bytes)?;
        let base = LogState::from_format5(state.into(), requests);
        let log = CheckpointedLog { base, proposals: Vec::new() };
        Ok(Self { meta, log, has_base: false, write_counts })
    }
}

/// An applied entry, and a head of the state within it.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(in crate::log) struct Position {
    pub log_id: Option<LogId>,
    pub head: ChainHead,
}

/// The first and the last of so many renewals are more than the timeout of a blocking session apart.
const RECORDED_RENEWALS: usize = 5;

#[derive(Default)]
pub(in crate::log) struct Applied {
    /// The last applied entry and configuration.
    pub meta: SnapshotMeta,
    pub state: LogState,
    /// The voters of the last applied configuration.
    pub voter_sets: Arc<Vec<Vec<ServerId>>>,
    /// When this process applied each session's opening or last renewal.
    pub renewal_times: BTreeMap<SessionId, Instant>,
    /// The indexes of each session's opening and last renewals, latest first, or 0.
    renewal_indexes: BTreeMap<SessionId, [u64; RECORDED_RENEWALS]>,
    pub removed_files: Vec<FileId>,
    pub bytes_since_snapshot: u64,
    /// The last command that this process has applied and that a caller may have been told of.
    pub last_change: Position,
    history: History,
}

impl Applied {
    pub(super) fn from_image(Image { meta, log, has_base, .. }: Image) -> Result<Self, Rejection> {
        let (history, state) =
            if has_base { History::replay_log(log)? } else { (History::default(), log.base) };
        let voter_sets = list_voter_sets(&meta.last_membership);
        Ok(Self { meta, state, voter_sets, history, ..Self::default() })
    }

    /// The returned function blocks, so the caller should first release its lock.
    pub(super) fn export_image(&self, write_counts: WriteCounts) -> impl FnOnce() -> Image + use<> {
        let (meta, has_base) = (self.meta.clone(), self.history.has_base());
        let build_log = self.history.export_log(&self.state);
        move || Image { meta, log: build_log(), has_base, write_counts }
    }

    /// Returns the result of each proposal in `entry`.
    pub(super) fn apply_entry(&mut self, entry: Entry) -> Vec<Result<u64, Rejection>> {
        if let Some(last) = self.meta.last_log_id.replace(entry.log_id) {
            let is_later = entry.log_id > last && entry.log_id.index > last.index;
            assert!(is_later, "entry {} is applied after entry {last}", entry.log_id);
        }
        self.bytes_since_snapshot += (size_of::<Entry>() + codec::measure_bytes(&entry)) as u64;
        match entry.payload {
            EntryPayload::Blank => Vec::new(),
            EntryPayload::Membership(membership) => {
                self.meta.last_membership = Configuration::new(Some(entry.log_id), membership);
                self.voter_sets = list_voter_sets(&self.meta.last_membership);
                Vec::new()
            }
            EntryPayload::Normal(data) => {
                data.proposals.iter().map(|proposal| self.apply_proposal(proposal)).collect()
            }
        }
    }

    pub fn get_position(&self) -> Position {
        Position { log_id: self.meta.last_log_id, head: self.state.get_head() }
    }

    /// Returns the commands after `after_index`, and fails unless they are few.
    pub fn get_commands(&self, after_index: u64) -> Result<Changes, ServerError> {
        let is_small = self.history.fits_in(&self.state, after_index, MAX_SYNC_BYTES);
        let commands = is_small.then(|| self.history.get_commands(&self.state, after_index));
        commands.flatten().ok_or(ServerError::BacklogTooLarge)
    }

    /// Returns the commands after `after_index`, or where their chunks start, if they are kept.
    pub fn get_backlog(&self, after_index: u64) -> Option<Changes> {
        if self.history.fits_in(&self.state, after_index, CHUNK_BYTES) {
            return self.history.get_commands(&self.state, after_index);
        }
        let start = self.history.find_head(&self.state, after_index)?;
        Some(Changes::Chunked { start, state_bytes: None })
    }

    /// Answers `Request::GetCommandChunk`.
    pub fn get_command_chunk(&self, head: ChainHead) -> Option<Vec<HashedProposal>> {
        self.history.get_chunk(&self.state, head)
    }

    /// Returns the state from which a gateway starts.
    pub fn get_base(&self) -> Arc<Base> {
        self.history.get_base(&self.state)
    }

    fn apply_proposal(&mut self, proposal: &HashedProposal) -> Result<u64, Rejection> {
        if let Some(index) = self.state.find_index(proposal)? {
            return Ok(index);
        }
        match &*proposal.command {
            Command::Checkpoint(checkpoint) => {
                self.history.admit_checkpoint(&self.state, checkpoint)?
            }
            Command::Restore { invalid, log } => return self.restore_log(*invalid, log),
            _ => {}
        }
        let previous = self.state.get_head().digest;
        let removed_files = self.state.append_proposal(proposal)?;
        if self.removed_files.len() < MAX_REMOVED_FILES {
            self.removed_files.extend(removed_files);
        }
        self.record_renewal(&proposal.command);
        if may_be_acknowledged(&proposal.command) {
            self.last_change = self.get_position();
        }
        self.history.record_command(&self.state, previous, proposal.clone());
        Ok(self.state.index)
    }

    fn restore_log(&mut self, invalid: ChainHead, log: &[u8]) -> Result<u64, Rejection> {
        if !self.state.contains_head(invalid) {
            return Err(Rejection::Conflict);
        }
        let log =
            codec::decode(log).map_err(|error| Rejection::Invalid { reason: error.to_string() })?;
        (self.history, self.state) = History::replay_log(log)?;
        self.last_change = self.get_position();
        tracing::warn!(index = invalid.index, "a gateway has removed an invalid command");
        Ok(self.state.index)
    }

    fn record_renewal(&mut self, command: &Command) {
        let session = match command {
            Command::OpenSession(_) => SessionId(self.state.index),
            Command::RenewSession(session) => *session,
            _ => return,
        };
        self.renewal_times.insert(session, Instant::now());
        // A lying server can renew at any rate, so only the renewals of gateways measure time.
        if self.state.sessions.get(&session).is_some_and(|open| open.task != Task::Repair) {
            let indexes = self.renewal_indexes.entry(session).or_default();
            indexes.rotate_right(1);
            indexes[0] = self.state.index;
        }
        if self.renewal_times.len() > 2 * self.state.sessions.len() {
            self.renewal_times.retain(|session, _| self.state.sessions.contains_key(session));
            self.renewal_indexes.retain(|session, _| self.state.sessions.contains_key(session));
        }
    }

    /// Whether another session was renewed [`RECORDED_RENEWALS`] times since `session` was. Unlike
    /// a leader's timer, that count continues across elections.
    pub fn has_missed_renewals(&self, session: SessionId) -> bool {
        let last_index = self.renewal_indexes.get(&session).map_or(session.0, |indexes| indexes[0]);
        self.renewal_indexes.values().any(|indexes| indexes[RECORDED_RENEWALS - 1] > last_index)
    }
}

fn may_be_acknowledged(command: &Command) -> bool {
    match command {
        Command::Update(_)
        | Command::ReserveUpdate(_)
        | Command::Publish(_)
        | Command::ReplacePacks(_)
        | Command::PutSetting { .. }
        | Command::PutLargeSetting { .. }
        | Command::RotateKey(_) => true,
        Command::Membership(command) => command.is_operator_request(),
        _ => false,
    }
}

fn list_voter_sets(configuration: &Configuration) -> Arc<Vec<Vec<ServerId>>> {
    let sets = configuration.get_joint_config().iter();
    Arc::new(sets.map(|voters| voters.iter().copied().map(to_server_id).collect()).collect())
}

#[cfg(test)]
mod tests {
    use sealdex_protocol::ServerAddress;
    use sealdex_protocol::command::MembershipCommand;
    use sealdex_protocol::ids::RequestId;
    use sealdex_protocol::proposal::Proposal;
    use sealdex_protocol::state::ClusterState;

    use super::*;

    /// Converts `state` through a snapshot of format 5, in which command `n` has the request ID `n`.
    fn upgrade_snapshot(state: &ClusterState) -> Applied {
        let members = state.membership.members.iter();
        let members = Vec::from_iter(
            members.map(|member| (member.id, &member.address, member.state, member.is_down)),
        );
        let requests =
            Vec::from_iter((0..state.index as u8).map(|byte| (RequestId([byte; 16]), 0u64)));
        let ClusterState { index, catalog, tail, tail_bytes, objects, sessions, settings, .. } =
            state;
        let membership = (state.membership.epoch, members);
        let state =
            (index, 7u64, membership, catalog, tail, tail_bytes, objects, sessions, settings, 0u64);
        let bytes = codec::encode(&(SnapshotMeta::default(), state, requests, WriteCounts::new()));
        Applied::from_image(Image::decode_format5(&bytes).unwrap()).unwrap()
    }

    #[test]
    fn renewals_of_a_repair_expire_no_other_session() {
        for (task, expected) in [(Task::Repair, false), (Task::Upload, true)] {
            let mut applied = Applied::default();
            let openings = [Task::ConditionalUpdate, task].map(Command::OpenSession);
            let renewals = vec![Command::RenewSession(SessionId(2)); RECORDED_RENEWALS];
            for command in openings.into_iter().chain(renewals) {
                applied.apply_proposal(&Proposal::new(command, 0).into()).unwrap();
            }
            assert_eq!(applied.has_missed_renewals(SessionId(1)), expected);
        }
    }

    #[test]
    fn servers_reach_the_same_state_whatever_the_index_of_their_format5_snapshot() {
        let create_address = |number| ServerAddress { number, address: String::new() };
        let commands = [
            Command::OpenSession(Task::Upload),
            Command::Membership(MembershipCommand::AddServer(create_address(2))),
            Command::PutSetting {
                name: "keys".into(),
                expected_version: 0,
                value: Default::default(),
            },
            Command::Membership(MembershipCommand::RemoveServer(2)),
            Command::Membership(MembershipCommand::AddServer(create_address(2))),
            Command::CloseSession(SessionId(1)),
        ];
        let format5 = (0..).zip(&commands).map(|(byte, command)| {
            codec::decode(&codec::encode(&(RequestId([byte; 16]), 0u64, 0u64, command))).unwrap()
        });
        let proposals = Vec::from_iter(
            format5.chain([Proposal::new(Command::OpenSession(Task::Repair), 0).into()]),
        );
        let apply_proposals = |mut applied: Applied, proposals: &[HashedProposal]| {
            proposals.iter().for_each(|proposal| _ = applied.apply_proposal(proposal).unwrap());
            applied.state
        };
        let hashes = Vec::from_iter((0..=commands.len()).map(|snapshot_index| {
            let (earlier, later) = proposals.split_at(snapshot_index);
            let founded = upgrade_snapshot(&ClusterState::new(&[create_address(1)]));
            apply_proposals(upgrade_snapshot(&apply_proposals(founded, earlier)), later)
                .compute_hash()
        }));
        assert_eq!(hashes, vec![hashes[0]; hashes.len()]);
    }
}
