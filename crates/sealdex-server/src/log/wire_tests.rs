//! The bytes of the messages between servers. A change needs a new version of the protocol.

use std::collections::{BTreeMap, BTreeSet};

use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, SnapshotResponse,
    TransferLeaderError, TransferLeaderRequest, TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::vote::leader_id_std::CommittedLeaderId;
use openraft::{EntryPayload, Membership};
use sealdex_protocol::{ServerAddress, ServerId, codec};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::chunks::{SnapshotChunk, SnapshotSource};
use super::rpc::{Message, NodeWriteCount, RaftCall, Subject};
use super::types::{Configuration, Entry, EntryData, LogId, SnapshotMeta, Types, Vote};
use super::wire::{RaftReply, WireFormat};

fn create_log_id(term: u64, index: u64) -> LogId {
    LogId::new(CommittedLeaderId::new(term), index)
}

fn create_address() -> ServerAddress {
    ServerAddress { number: 9, address: "a".into() }
}

#[track_caller]
fn check_encoding<T: Serialize + DeserializeOwned>(value: T, expected: &[u8]) {
    assert_eq!(codec::encode(&value), expected);
    assert_eq!(codec::encode(&codec::decode::<T>(expected).unwrap()), expected);
}

#[track_caller]
fn check_reply(response: impl WireFormat, expected: &[u8]) {
    check_encoding(RaftReply { write_count: 99, response }, &[&[99], expected].concat());
}

#[test]
fn raft_calls_keep_their_encodings() {
    let (vote, log_id) = (Vote::new_committed(5, 6), Some(create_log_id(3, 4)));
    let nodes = Membership::new(vec![BTreeSet::from([7])], BTreeMap::from([(7, create_address())]))
        .unwrap();
    let data = EntryData { write_counts: [(7, 8)].into(), ..EntryData::default() };
    let payloads =
        [EntryPayload::Blank, EntryPayload::Normal(data), EntryPayload::Membership(nodes.clone())];
    let entries = (10..)
        .zip(payloads)
        .map(|(index, payload)| Entry { log_id: create_log_id(5, index), payload });
    let append = AppendEntriesRequest {
        vote,
        prev_log_id: log_id,
        entries: entries.collect(),
        leader_commit: None,
    };
    let entries = [3, 5, 10, 0, 5, 11, 1, 0, 1, 7, 8, 5, 12, 2, 1, 1, 7, 1, 7, 9, 1, b'a'];
    check_encoding(
        RaftCall::Append(append),
        &[&[0, 5, 6, 1, 1, 3, 4], &entries[..], &[0]].concat(),
    );
    check_encoding(
        RaftCall::PreVote(VoteRequest::new(Vote::new(5, 6), log_id)),
        &[1, 5, 6, 0, 1, 3, 4, 0],
    );
    let request = VoteRequest {
        leadership_transfer_from: Some(vote),
        ..VoteRequest::new(Vote::new(7, 8), None)
    };
    check_encoding(RaftCall::Vote(request), &[2, 7, 8, 0, 0, 1, 5, 6, 1]);
    check_encoding(
        RaftCall::TransferLeader(TransferLeaderRequest::new(vote, 7, log_id)),
        &[3, 5, 6, 1, 7, 1, 3, 4],
    );
    let meta =
        SnapshotMeta { last_log_id: log_id, last_membership: Configuration::new(None, nodes) };
    let source = SnapshotSource { node: 2, entry_index: None, total_bytes: 4 };
    let chunk = SnapshotChunk { source, offset: 3, bytes: vec![42].into() };
    let call = RaftCall::InstallSnapshot { vote, meta, chunk };
    check_encoding(call, &[4, 5, 6, 1, 1, 3, 4, 0, 1, 1, 7, 1, 7, 9, 1, b'a', 2, 0, 4, 3, 1, 42]);
    check_encoding(RaftCall::Probe, &[5]);
    check_encoding(RaftCall::ConfirmVote(vote), &[6, 5, 6, 1]);
}

#[test]
fn raft_replies_keep_their_encodings() {
    let (vote, log_id) = (Vote::new_committed(5, 6), create_log_id(3, 4));
    let hint = Some(ConflictHint::new(vec![create_log_id(1, 2)]));
    check_reply(AppendResult::<Types>::Ok(Some(log_id)), &[0, 1, 3, 4]);
    check_reply(
        AppendResult::<Types>::Err(AppendError::Conflict { log_id, hint }),
        &[1, 0, 3, 4, 1, 1, 1, 2],
    );
    check_reply(AppendResult::<Types>::Err(AppendError::HigherVote(vote)), &[1, 1, 5, 6, 1]);
    check_reply(VoteResponse::<Types>::new(vote, Some(log_id), false), &[5, 6, 1, 0, 1, 3, 4]);
    check_reply(SnapshotResponse::<Types>::new(vote), &[5, 6, 1]);
    check_reply(TransferLeaderResponse::<Types>::Ok(()), &[0]);
    let error = TransferLeaderError::VoteChanged { expected: vote, actual: Vote::new(7, 8) };
    check_reply(TransferLeaderResponse::<Types>::Err(error), &[1, 0, 5, 6, 1, 7, 8, 0]);
    let error = TransferLeaderError::LogNotFlushed { expected: Some(log_id), actual: None };
    check_reply(TransferLeaderResponse::<Types>::Err(error), &[1, 1, 1, 3, 4, 0]);
}

#[test]
fn messages_keep_their_encodings() {
    let [sender, receiver] =
        [(1, 2), (3, 4)].map(|(node, write_count)| NodeWriteCount { node, write_count });
    check_encoding(Message::Raft { sender, receiver, call: RaftCall::Probe }, &[0, 1, 2, 3, 4, 5]);
    let server = ServerId { number: 9, incarnation: 8 };
    let subject = Subject { server, address: Some(create_address()), challenge: Some(7) };
    check_encoding(Message::GetReport(subject), &[1, 9, 8, 1, 9, 1, b'a', 1, 7]);
    check_encoding(Message::Ping, &[2]);
    check_encoding(Message::MeasureLatency, &[3]);
    check_encoding(
        Message::Announce { address: create_address(), is_leader: true },
        &[4, 9, 1, b'a', 1],
    );
    let applied = Some(create_log_id(3, 4));
    check_encoding(
        Message::GetCommittedEntries { applied, snapshot_offset: None },
        &[5, 1, 3, 4, 0],
    );
}

#[test]
fn configuration_whose_voter_has_no_address_is_refused() {
    assert!(codec::decode::<RaftReply<Configuration>>(&[99, 0, 1, 1, 7, 0]).is_err());
}
