//! Drives one replica directly, in the role of its leaders or of its Raft core.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use openraft::network::RPCOption;
use openraft::raft::{AppendEntriesRequest, VoteRequest};
use openraft::vote::leader_id_std::CommittedLeaderId;
use openraft::{EntryPayload, RaftNetworkFactory, RaftNetworkV2};
use sealdex_protocol::state::{ClusterState, Session};
use sealdex_protocol::{ClusterId, ServerAddress, ServerId, SessionId, codec};
use sealdex_testkit::InProcessCluster;
use sealdex_transport::Connections;
use sealdex_transport::tls::{CertificateAuthority, TlsIdentity};
use tempfile::TempDir;
use tokio::time::timeout;

use super::disk::{LogDirectory, format_data_directory};
use super::entry_relay::{RelayReply, create_reply};
use super::handle::LogHandle;
use super::recovery::gateway_heads::GatewayHeads;
use super::recovery::reports::Report;
use super::replica::{Replica, ReplicaFiles};
use super::rpc::{RaftCall, Subject};
use super::truncation::purge_history;
use super::types::{Entry, LogId, Vote, to_entry_id, to_node_id};

const TIMEOUT: Duration = Duration::from_secs(30);

fn format_directory() -> TempDir {
    format_with_sessions(BTreeMap::new())
}

/// Returns the log of a server that has `sessions`, and that no leader reaches.
pub(crate) async fn start_idle_log(sessions: BTreeMap<SessionId, Session>) -> (TempDir, LogHandle) {
    let directory = format_with_sessions(sessions);
    let replica = start_follower(&directory).await;
    (directory, LogHandle(replica))
}

fn format_with_sessions(sessions: BTreeMap<SessionId, Session>) -> TempDir {
    let directory = TempDir::new().unwrap();
    // The follower is never activated, so it calls no address.
    let founders = [1, 2, 3].map(|number| ServerAddress { number, address: String::new() });
    let mut state = ClusterState::new(&founders);
    state.sessions = sessions;
    format_data_directory(&directory, ClusterId([1; 16]), 1, state).unwrap();
    directory
}

async fn start_follower(directory: &TempDir) -> Arc<Replica> {
    let identity = CertificateAuthority::generate().unwrap().issue_server(1).unwrap();
    start_first_server(directory.path(), &identity).await
}

async fn start_first_server(directory: &Path, identity: &TlsIdentity) -> Arc<Replica> {
    let files = ReplicaFiles::open(&LogDirectory::lock(directory).unwrap()).unwrap();
    let connections = Connections::new(identity).unwrap();
    let server = ServerId { number: 1, incarnation: 0 };
    Replica::start(server, files, Default::default(), connections, Arc::new(GatewayHeads::new()))
        .await
        .unwrap()
}

fn create_log_id(term: u64, index: u64) -> LogId {
    LogId::new(CommittedLeaderId::new(term), index)
}

/// Appends the entries `indexes` of `term` after an entry of `previous_term`, and commits those up
/// to `commit_index`.
async fn append_entries(
    follower: &Replica,
    previous_term: u64,
    term: u64,
    indexes: RangeInclusive<u64>,
    commit_index: Option<u64>,
) {
    let create_entry =
        |index| Entry { log_id: create_log_id(term, index), payload: EntryPayload::Blank };
    let request = AppendEntriesRequest {
        vote: Vote::new_committed(term, to_node_id(ServerId { number: 2, incarnation: 0 })),
        prev_log_id: Some(create_log_id(previous_term, indexes.start() - 1)),
        entries: indexes.map(create_entry).collect(),
        leader_commit: commit_index.map(|index| create_log_id(term, index)),
    };
    follower.raft.append_entries(request).await.unwrap().unwrap();
}

/// With an empty configuration, its first verification would follow the leader of a forked log.
#[tokio::test]
async fn replica_knows_its_configuration_at_the_start() {
    let directory = format_directory();
    let follower = start_follower(&directory).await;
    assert_eq!(follower.get_configuration().voter_ids().count(), 3);
    follower.shut_down().await;
}

#[tokio::test]
async fn purge_ends_when_a_new_leader_removes_its_last_entry() {
    let directory = format_directory();
    let follower = start_follower(&directory).await;
    append_entries(&follower, 0, 1, 1..=10, Some(1)).await;
    let mut purge = std::pin::pin!(purge_history(&follower));
    timeout(Duration::from_millis(500), &mut purge).await.expect_err("entry 10 is not committed");

    append_entries(&follower, 1, 2, 2..=2, Some(2)).await;
    timeout(TIMEOUT, purge).await.unwrap().unwrap();
    assert_eq!(follower.get_metrics().purged, Some(create_log_id(2, 2)));
    follower.shut_down().await;
}

/// The crash happened after a snapshot of term 3 was installed, and before the truncation of the
/// conflicting entries was durable.
#[tokio::test]
async fn entries_that_conflict_with_the_snapshot_are_discarded_at_the_start() {
    let source_directory = format_directory();
    let source = start_follower(&source_directory).await;
    append_entries(&source, 0, 3, 1..=20, Some(20)).await;
    purge_history(&source).await.unwrap();
    source.shut_down().await;

    for (term, last_index) in [(5, 10), (5, 20), (5, 30), (2, 10), (2, 20), (2, 30)] {
        let directory = format_directory();
        let follower = start_follower(&directory).await;
        append_entries(&follower, 0, term, 1..=last_index, None).await;
        follower.shut_down().await;
        let get_snapshot_path = |directory: &TempDir| directory.path().join("log/snapshot");
        std::fs::copy(get_snapshot_path(&source_directory), get_snapshot_path(&directory)).unwrap();

        let follower = start_follower(&directory).await;
        append_entries(&follower, 3, 6, 21..=21, None).await;
        follower.shut_down().await;

        let follower = start_follower(&directory).await;
        let mut log_ids = Vec::new();
        follower.store.visit_entries(|entry| log_ids.push(entry.log_id));
        assert_eq!(log_ids, [create_log_id(6, 21)], "term {term}, last_index {last_index}");
        follower.shut_down().await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn server_with_a_hung_disk_reports_that_it_cannot_campaign() {
    let directory = format_directory();
    let follower = start_follower(&directory).await;
    let subject = Subject { server: ServerId::default(), address: None, challenge: None };
    let can_campaign = || Report::new(&follower, &subject).can_campaign();
    assert!(can_campaign());
    {
        let _wal = follower.store.block_writes();
        follower.store.count_start();
        let start_time = std::time::Instant::now();
        while can_campaign() {
            assert!(start_time.elapsed() < TIMEOUT, "the peers keep requiring its log");
            std::thread::sleep(Duration::from_millis(50));
        }
    }
    follower.store.wait_for_writes().await.unwrap();
    assert!(can_campaign());
    follower.shut_down().await;
}

#[tokio::test]
async fn relayed_entries_do_not_continue_a_forked_log() {
    let directories = [format_directory(), format_directory()];
    let (forked, peer) =
        tokio::join!(start_follower(&directories[0]), start_follower(&directories[1]));
    for (follower, term, last_index) in [(&forked, 1, 3), (&peer, 2, 6)] {
        append_entries(follower, 0, term, 1..=last_index, Some(last_index)).await;
        follower.raft.wait(Some(TIMEOUT)).applied_index(Some(last_index), "").await.unwrap();
    }
    peer.timer.record_leader_contact();
    let reply = create_reply(&peer, Some(create_log_id(1, 3)), None).await;
    let RelayReply::Call(call @ RaftCall::Append(_)) = reply else { panic!("expected entries") };
    assert!(forked.run_call(call, false).await.is_err());
    assert_eq!(forked.store.get_last_log_id(), Some(create_log_id(1, 3)));
    tokio::join!(forked.shut_down(), peer.shut_down());
}

/// The leader of term 3 was elected with an old disk, and has uncommitted entries of term 1.
#[tokio::test]
async fn leader_with_earlier_entries_replaces_no_applied_one() {
    let leader_log =
        [(1, 9), (1, 10), (1, 11), (3, 12)].map(|(term, index)| create_log_id(term, index));
    for (is_restarted, sent) in
        [false, true].into_iter().flat_map(|flag| [(flag, 2..4), (flag, 0..2)])
    {
        let directory = format_directory();
        let mut follower = start_follower(&directory).await;
        append_entries(&follower, 0, 1, 1..=9, None).await;
        append_entries(&follower, 1, 2, 10..=11, Some(11)).await;
        follower.raft.wait(Some(TIMEOUT)).applied_index(Some(11), "").await.unwrap();
        if is_restarted {
            follower.marker.write_position(follower.machine.applied.read().get_position()).unwrap();
            follower.shut_down().await;
            follower = start_follower(&directory).await;
        }
        let create_entry = |&log_id| Entry { log_id, payload: EntryPayload::Blank };
        let request = AppendEntriesRequest {
            vote: Vote::new_committed(3, to_node_id(ServerId { number: 3, incarnation: 0 })),
            prev_log_id: Some(leader_log[sent.start]),
            entries: leader_log[sent.clone()][1..].iter().map(create_entry).collect(),
            leader_commit: None,
        };
        let result = follower.run_call(RaftCall::Append(request), true).await;
        let last_log_id = follower.store.get_last_log_id();
        follower.shut_down().await;
        assert_eq!(last_log_id, Some(create_log_id(2, 11)), "restarted: {is_restarted}, {sent:?}");
        assert!(result.is_err(), "restarted: {is_restarted}, {sent:?}");
    }
}

/// openraft refuses candidates for a lease after each append, also after a relayed one.
#[tokio::test]
async fn relayed_entries_postpone_no_campaign_and_a_vote_by_one_lease_at_most() {
    let directory = format_directory();
    let follower = start_follower(&directory).await;
    let election_timeout = follower.options.get_election_timeout();
    let deadline = follower.timer.get_deadline(election_timeout, 0);
    let request = AppendEntriesRequest {
        vote: Vote::new_committed(1, to_node_id(ServerId { number: 2, incarnation: 0 })),
        prev_log_id: Some(create_log_id(0, 0)),
        entries: vec![Entry { log_id: create_log_id(1, 1), payload: EntryPayload::Blank }],
        leader_commit: Some(create_log_id(1, 1)),
    };
    follower.run_call(RaftCall::Append(request), false).await.unwrap();
    assert_eq!(follower.timer.get_deadline(election_timeout, 0), deadline);

    tokio::time::sleep(election_timeout).await;
    let vote = Vote::new(2, to_node_id(ServerId { number: 3, incarnation: 0 }));
    let request = VoteRequest::new(vote, Some(create_log_id(1, 1)));
    follower.run_call(RaftCall::Vote(request), true).await.unwrap();
    assert_eq!(follower.store.get_vote(), Some(vote));
    follower.shut_down().await;
}

/// The leader fails after its first heartbeat, before it has sent the entries that the disk lost.
#[tokio::test]
async fn heartbeat_does_not_end_the_requirement_of_the_longest_log() {
    let directory = format_directory();
    let follower = start_follower(&directory).await;
    append_entries(&follower, 0, 1, 1..=5, None).await;
    follower.activate(to_entry_id(Some(create_log_id(1, 9))));
    let heartbeat = AppendEntriesRequest {
        vote: Vote::new_committed(2, to_node_id(ServerId { number: 2, incarnation: 0 })),
        prev_log_id: None,
        entries: Vec::new(),
        leader_commit: None,
    };
    follower.run_call(RaftCall::Append(heartbeat), true).await.unwrap();
    assert!(follower.check_candidate(Some(create_log_id(1, 8))).is_err());
    assert!(follower.check_candidate(Some(create_log_id(1, 9))).is_ok());
    follower.shut_down().await;
}

#[tokio::test]
async fn vote_counts_only_while_the_earlier_voters_still_hold_theirs() {
    let mut cluster = InProcessCluster::start(5).await;
    for index in 0..3 {
        cluster.stop_server(index).await;
    }
    let candidate =
        start_first_server(&cluster.data_directory(0), &cluster.server_identity(0)).await;
    let addresses = cluster.seeds();
    let request_vote = async |index: usize, term| {
        let node = to_node_id(ServerId { number: addresses[index].number, incarnation: 0 });
        let mut voter = candidate.network.clone().new_client(node, &addresses[index]).await;
        let request =
            VoteRequest::new(Vote::new(term, candidate.node), Some(create_log_id(term, 1)));
        voter.vote(request, RPCOption::new(TIMEOUT)).await.is_ok_and(|reply| reply.vote_granted)
    };
    // A voter refuses until the lease of its last leader has ended.
    let wait_for_vote = async |index, term| {
        let attempts = async {
            while !request_vote(index, term).await {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };
        timeout(TIMEOUT, attempts).await.expect("the vote was never granted");
    };
    let term = u64::MAX / 2;
    wait_for_vote(3, term).await;
    wait_for_vote(4, term).await;

    // The first voter may return with an old disk and follow the previous leader again.
    wait_for_vote(3, term + 1).await;
    cluster.stop_server(3).await;
    assert!(!request_vote(4, term + 1).await);
    wait_for_vote(4, term + 2).await;
    candidate.shut_down().await;
}

#[tokio::test]
async fn restarted_voter_confirms_no_vote_of_its_previous_process() {
    let directory = format_directory();
    let vote = Vote::new(1, to_node_id(ServerId { number: 2, incarnation: 0 }));
    let is_confirmed = async |voter: &Arc<Replica>, vote| {
        let reply = voter.run_call(RaftCall::ConfirmVote(vote), true).await.unwrap();
        codec::decode::<(u64, bool)>(&reply).unwrap().1
    };
    let voter = start_follower(&directory).await;
    let request = VoteRequest::new(vote, voter.store.get_last_log_id());
    voter.run_call(RaftCall::Vote(request), true).await.unwrap();
    assert!(is_confirmed(&voter, vote).await);
    let rival = to_node_id(ServerId { number: 3, incarnation: 0 });
    assert!(!is_confirmed(&voter, Vote::new(1, rival)).await);
    voter.shut_down().await;

    let voter = start_follower(&directory).await;
    assert!(!is_confirmed(&voter, vote).await);
    voter.shut_down().await;
}

/// An open bug: journal/bugs/open/forged-term-stops-log.md.
#[tokio::test]
#[should_panic(expected = "the follower refuses the honest leader")]
async fn heartbeat_with_the_highest_term_does_not_stop_the_log() {
    let directory = format_directory();
    let follower = start_follower(&directory).await;
    let send_entries = async |term, number, entries| {
        let request = AppendEntriesRequest {
            vote: Vote::new_committed(term, to_node_id(ServerId { number, incarnation: 0 })),
            prev_log_id: Some(create_log_id(1, 1)),
            entries,
            leader_commit: None,
        };
        _ = follower.run_call(RaftCall::Append(request), true).await;
    };
    let create_entry = |log_id| Entry { log_id, payload: EntryPayload::Blank };
    append_entries(&follower, 0, 1, 1..=1, Some(1)).await;
    send_entries(2, 2, vec![create_entry(create_log_id(2, 2))]).await;
    assert_eq!(follower.store.get_last_log_id(), Some(create_log_id(2, 2)));

    // Server 3 has won no election, and no later term can replace it.
    send_entries(u64::MAX, 3, Vec::new()).await;
    send_entries(3, 2, vec![create_entry(create_log_id(3, 2))]).await;
    let last_log_id = follower.store.get_last_log_id();
    follower.shut_down().await;
    assert_eq!(last_log_id, Some(create_log_id(3, 2)), "the follower refuses the honest leader");
}
