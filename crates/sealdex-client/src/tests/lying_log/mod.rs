//! Real servers whose replies about the log and about stored objects are edited.

mod chunks;
mod collusion;
mod deposits;
mod forged_syncs;
mod forks;
mod leader;
mod rejections;
mod storage;

use std::sync::Arc;

use sealdex_protocol::chain::{ChainHead, CheckpointedLog, HashedProposal};
use sealdex_protocol::codec;
use sealdex_protocol::command::{Command, MembershipCommand, Task};
use sealdex_protocol::message::{Changes, Request, Response, ServerError, SyncReply};
use sealdex_protocol::proposal::{Origin, Proposal};
use sealdex_protocol::state::ClusterState;
use sealdex_testkit::{Interceptor, ResultEditor};
use sealdex_transport::Lane;

use super::*;
use crate::cluster::Cluster;

const CALL_TIMEOUT: Duration = Duration::from_secs(60);

/// A cluster in which only `kept` has the keyword `case`, and a reader that lacks the last updates.
struct Scenario {
    servers: InProcessCluster,
    writer: Client,
    reader: Client,
}

impl Scenario {
    async fn start(server_count: usize) -> Self {
        let (servers, writer) = start_cluster(server_count).await;
        let mut documents = create_corpus(300);
        documents.extend(["kept", "sealed"].map(|id| create_document(id, "case")));
        import_documents(&writer, documents).await;
        writer.delete_document("sealed").await.unwrap();
        writer.seal().await.unwrap();
        writer.put_setting("keys", 0, b"revoked").await.unwrap();
        writer.0.cluster.log.commit_checkpoint().await.unwrap();

        let reader = create_passive_client(&servers);
        assert_eq!(search_ids(&reader, "case").await, ["kept"]);
        writer.put_document(create_document("deleted", "case")).await.unwrap();
        writer.delete_document("deleted").await.unwrap();
        writer.put_document(create_document("last", "other")).await.unwrap();
        wait_for_all_servers(&writer).await;
        Self { servers, writer, reader }
    }
}

/// Waits until every server has applied the commands of `client`. These clients exchange no heads,
/// so a lying leader and a follower that lags would be a majority for a stale read.
async fn wait_for_all_servers(client: &Client) {
    let cluster = &client.0.cluster;
    let index = cluster.get_index();
    for member in &cluster.get_membership().members {
        wait_until(async || {
            let call =
                cluster.context.call_evaluate(member, Lane::Interactive, Vec::new(), CALL_TIMEOUT);
            matches!(call.await, Ok((Some(witness), _)) if witness.head.index >= index)
        })
        .await;
    }
}

/// Returns whether a search succeeds, and panics if its result is wrong.
async fn try_search(client: &Client) -> bool {
    let Ok(mut results) = client.search(create_search("case")).await else { return false };
    assert_eq!(results.collect_ids().await.unwrap(), ["kept"]);
    true
}

fn list_quarantined(client: &Client) -> Vec<u16> {
    (1..10).filter(|&number| client.0.cluster.context.get_failed_checks(number).is_some()).collect()
}

/// A client knows no leader between a `NotLeader` reply and the next discovery, although its
/// searches succeed.
async fn wait_for_leader_index(client: &Client) -> usize {
    let mut number = None;
    wait_until(async || {
        number = client.0.cluster.log.get_leader_number();
        number.is_some()
    })
    .await;
    usize::from(number.unwrap()) - 1
}

async fn fetch_whole_state(servers: &InProcessCluster, client: &Client) -> SyncReply {
    let leader = &servers.seeds()[wait_for_leader_index(client).await];
    let request = Request::Sync { after_index: None };
    let call = client.0.cluster.context.connections.call(
        leader,
        Lane::Interactive,
        &request,
        CALL_TIMEOUT,
    );
    let Ok(Response::Synced(reply)) = call.await else { panic!("expected a sync") };
    reply
}

pub(super) fn edit_response(edit: impl FnOnce(&mut Response) + Send + 'static) -> ResultEditor {
    Box::new(|result| _ = result.as_mut().map(edit))
}

fn refuse_requests(predicate: fn(&Request) -> bool) -> Interceptor {
    Arc::new(move |request| {
        if !predicate(request) {
            return edit_response(|_| ());
        }
        *request = Request::Evaluate(Vec::new());
        Box::new(|result| *result = Err(ServerError::Overloaded))
    })
}

fn edit_syncs(edit: impl Fn(&mut SyncReply) + Clone + Send + Sync + 'static) -> Interceptor {
    Arc::new(move |_| {
        let edit = edit.clone();
        edit_response(move |response| {
            if let Response::Synced(reply) = response {
                edit(reply);
            }
        })
    })
}

/// Edits the commands of `reply`, and gives it the head that they lead to.
fn edit_proposals(reply: &mut SyncReply, edit: impl FnOnce(&mut Vec<Proposal>)) {
    let (start, proposals) = match &mut reply.changes {
        Changes::Commands { previous, proposals } => {
            let index = reply.leader.head.index.saturating_sub(proposals.len() as u64);
            (ChainHead { index, digest: *previous }, proposals)
        }
        Changes::State(log) => (log.base.get_head(), &mut log.proposals),
        Changes::Chunked { .. } => unreachable!("the states of these tests fit a chunk"),
    };
    let mut edited = Vec::from_iter(proposals.iter().map(|hashed| hashed.get_proposal().clone()));
    edit(&mut edited);
    *proposals = edited.into_iter().map(HashedProposal::new).collect();
    reply.leader.head = proposals.iter().fold(start, |head, hashed| hashed.extend_chain(head));
}

/// Calls `edit` with the offsets of the put and the deletion of the document `deleted`.
fn edit_updates(reply: &mut SyncReply, edit: impl FnOnce(&mut Vec<Proposal>, usize, usize)) {
    edit_proposals(reply, |proposals| {
        let is_update = |&offset: &usize| matches!(*proposals[offset].command, Command::Update(_));
        if let [put, deletion, _] = Vec::from_iter((0..proposals.len()).filter(is_update))[..] {
            edit(proposals, put, deletion);
        }
    });
}

fn edit_base(reply: &mut SyncReply, edit: impl FnOnce(&mut ClusterState)) {
    if let Changes::State(log) = &mut reply.changes {
        let mut state = ClusterState::clone(&log.base);
        let chain = codec::encode(&log.base).split_off(codec::encode(&state).len());
        edit(&mut state);
        log.base = codec::decode(&[codec::encode(&state), chain].concat()).unwrap();
    }
}

fn alter_command(reply: &mut SyncReply) {
    edit_updates(reply, |proposals, put, deletion| {
        proposals[deletion].command = proposals[put].command.clone();
        proposals.truncate(deletion + 1);
    });
}

fn forge_command(reply: &mut SyncReply) {
    edit_updates(reply, |proposals, put, _| {
        proposals.push(Proposal { origin: Origin::Unauthenticated, ..proposals[put].clone() });
    });
}

fn omit_command(reply: &mut SyncReply) {
    edit_updates(reply, |proposals, _, deletion| _ = proposals.remove(deletion));
}

fn replay_command(reply: &mut SyncReply) {
    edit_updates(reply, |proposals, put, _| proposals.push(proposals[put].clone()));
}

fn reorder_commands(reply: &mut SyncReply) {
    edit_updates(reply, |proposals, put, deletion| proposals.swap(put, deletion));
}

fn withhold_last_commands(reply: &mut SyncReply) {
    edit_updates(reply, |proposals, _, deletion| proposals.truncate(deletion));
}

fn withhold_commands_under_the_true_head(reply: &mut SyncReply) {
    let head = reply.leader.head;
    withhold_last_commands(reply);
    reply.leader.head = head;
}

fn shorten_deletions(reply: &mut SyncReply) {
    edit_base(reply, |state| Arc::make_mut(&mut state.catalog).deletions.clear());
}

fn remove_setting(reply: &mut SyncReply) {
    edit_base(reply, |state| state.settings.clear());
}

fn forge_checkpoint(reply: &mut SyncReply) {
    shorten_deletions(reply);
    let Changes::State(log) = &reply.changes else { return };
    let state_hash = log.base.compute_hash();
    edit_proposals(reply, |proposals| {
        for proposal in proposals {
            if let Command::Checkpoint(checkpoint) = Arc::make_mut(&mut proposal.command) {
                checkpoint.state_hash = state_hash;
            }
        }
    });
}

/// Defines one test for each lie, which passes it to `$check`.
macro_rules! test_lies {
    ($check:ident: $($lie:ident),*) => {
        mod $check {$(
            #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
            async fn $lie() {
                super::$check(super::$lie).await;
            }
        )*}
    };
}
use test_lies;
