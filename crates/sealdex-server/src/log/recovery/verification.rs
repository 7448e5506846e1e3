//! One round of a replica's verification: collects the evidence, and records what it implies.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use sealdex_protocol::ServerAddress;
use sealdex_protocol::recovery::RecoveryWait;

use super::decision::{Evidence, LeaderClaim, RecoveryDecision, decide_recovery};
use super::reports::{Report, Reports, Subject};
use crate::log::log_summary::LogSummary;
use crate::log::network::Network;
use crate::log::replica::Replica;
use crate::log::types::{has_quorum, list_addresses, to_node_id, to_server_id};

/// Asks `addresses` and the nodes of the newest known configuration about `replica`.
pub(in crate::log) async fn verify_replica(
    replica: &Replica,
    mut addresses: Vec<ServerAddress>,
) -> (Reports, RecoveryDecision) {
    let known = replica.get_newest_configuration();
    addresses.extend(list_addresses(&known));
    let Network { connections, call_timeout, .. } = &*replica.network;
    let needs_witnesses = !replica.is_active() || replica.lacks_required_log();
    let subject = Subject {
        server: to_server_id(replica.node),
        address: known.get_node(&replica.node).cloned(),
        challenge: needs_witnesses.then_some(replica.gateway_heads.challenge),
    };
    // This makes the challenge known to the gateways while the peers are asked.
    replica.gateway_heads.collect_answers(subject.server.number, subject.challenge);
    let mut reports = Reports::collect(connections, &subject, addresses, *call_timeout).await;
    let own_report = Report::new(replica, &subject);
    let configurations = reports.iter().map(|report| &report.summary.configuration);
    let newest = configurations.chain([&*known]).max_by_key(|found| *found.log_id());
    let newest = Arc::new(newest.cloned().unwrap_or_default());
    reports.remove_forks(&newest);
    if own_report.summary.is_forked_from(&newest)
        || has_lost_vote(replica, &own_report.summary, &reports)
    {
        return (reports, RecoveryDecision::Rejoin);
    }
    let is_cut_off = !has_quorum(&newest, |node| {
        node == replica.node || reports.iter().any(|peer| peer.reporter == node && peer.can_vote())
    });
    replica.is_cut_off.store(is_cut_off, Ordering::Relaxed);
    let servers = reports.iter().chain([&own_report]);
    let evidence = Evidence {
        node: replica.node,
        write_count: replica.store.get_write_count(),
        voter_sets: newest.get_joint_config().clone(),
        servers: servers.map(|report| (report.reporter, report.evidence.clone())).collect(),
        answered_numbers: reports.answered.clone(),
        leader: reports.find_leader().and_then(|(_, report)| {
            let voter_sets = report.summary.configuration.get_joint_config().clone();
            Some(LeaderClaim { term: report.leader_term?, voter_sets })
        }),
        is_loss_accepted: replica.gateway_heads.is_loss_accepted(),
    };
    *replica.reported_configuration.lock() = newest;
    let decision = decide_recovery(&evidence);
    if let RecoveryDecision::FollowLeader { term } = decision {
        replica.gateway_heads.record_confirmed_term(term);
    }
    if let Some(entry) = decision.get_covering_entry() {
        replica.gateway_heads.record_covering_entry(entry);
    }
    *replica.recovery_wait.lock() = describe_wait(replica, &evidence, &decision);
    (reports, decision)
}

/// An incarnation that has been replaced is stale only once it has lost its vote: the quorum may
/// need that vote, and its successor may never run.
fn has_lost_vote(replica: &Replica, own_summary: &LogSummary, reports: &Reports) -> bool {
    reports.find_leader().is_some_and(|(_, leader)| {
        leader.member.is_some_and(|member| to_node_id(member) != replica.node)
            && !leader.has_voter(replica.node)
            && leader.summary.applied_index >= own_summary.applied_index
    })
}

/// An active replica waits too, while it would refuse every candidate that answers.
fn describe_wait(
    replica: &Replica,
    evidence: &Evidence,
    decision: &RecoveryDecision,
) -> Option<RecoveryWait> {
    let longest_log = evidence.find_longest_log();
    let is_blocked = !replica.is_active() || replica.required_log.get_entry() > longest_log;
    match decision {
        RecoveryDecision::Rejoin | RecoveryDecision::FollowLeader { .. } => None,
        RecoveryDecision::Wait(wait @ RecoveryWait::Majority { .. }) => Some(wait.clone()),
        _ if replica.gateway_heads.get_highest() > longest_log => {
            Some(RecoveryWait::MissingEntry { servers: evidence.list_absent_servers() })
        }
        RecoveryDecision::Wait(wait) if is_blocked => Some(wait.clone()),
        _ => None,
    }
}
