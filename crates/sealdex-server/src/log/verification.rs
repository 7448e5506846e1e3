//! Asks the peers whether this server's log still has every write that they know of.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use sealdex_protocol::message::ServerError;
use sealdex_protocol::{EntryId, ServerAddress, ServerId};
use sealdex_transport::{CallError, Connections};
use serde::{Deserialize, Serialize};

use super::log_summary::LogSummary;
use super::network::Network;
use super::replica::Replica;
use super::rpc::Message;
use super::types::{
    LogId, NodeId, has_quorum, list_addresses, to_entry_id, to_node_id, to_server_id,
};

/// What a peer knows about the cluster and about the server that asks.
#[derive(Serialize, Deserialize)]
pub(super) struct Report {
    reporter: NodeId,
    /// The highest write count that the asking server has reported.
    write_count: u64,
    last_log_id: Option<LogId>,
    summary: LogSummary,
    leader_term: Option<u64>,
    /// The term that the reporter witnesses, or `None` if its own log is not verified.
    witness_term: Option<u64>,
    /// Whether it can store a vote.
    is_writable: bool,
    /// Whether it reaches no quorum of verified servers that can.
    is_cut_off: bool,
    gateway_head: Option<EntryId>,
    /// The index of the reporter's state.
    pub index: u64,
    /// The member that has the asking server's number in that state.
    pub member: Option<ServerId>,
    /// Whether `member` answers the calls of the reporter.
    pub is_member_running: bool,
}

impl Report {
    pub fn new(replica: &Replica, subject: ServerId) -> Self {
        let leader_term = replica.get_leader_term();
        let summary = LogSummary::new(replica);
        let state = &replica.machine.applied.read().state;
        let member = state.membership.get_member_by_number(subject.number).map(|member| member.id);
        Self {
            reporter: replica.node,
            write_count: replica.machine.evidence.get_count(to_node_id(subject)),
            last_log_id: replica.store.get_last_log_id(),
            summary,
            leader_term,
            witness_term: replica.is_active().then(|| replica.get_followed_leader().0),
            is_writable: replica.store.check_writable().is_ok() && !replica.store.is_stalled(),
            is_cut_off: replica.is_cut_off.load(Ordering::Relaxed),
            gateway_head: replica.gateway_heads.get_head_for_relay(),
            index: state.index,
            member,
            is_member_running: member
                .is_some_and(|id| replica.network.is_reachable(to_node_id(id))),
        }
    }

    /// A server that cannot counts as failed. If only such servers have a committed entry, then a
    /// majority has failed.
    pub fn can_campaign(&self) -> bool {
        self.is_writable && !self.is_cut_off
    }

    fn can_vote(&self) -> bool {
        self.is_writable && self.witness_term.is_some()
    }

    /// Whether the reporter's configuration gives `node` a vote.
    fn has_voter(&self, node: NodeId) -> bool {
        self.summary.configuration.voter_ids().any(|voter| voter == node)
    }
}

#[derive(PartialEq, Eq)]
pub(super) enum RecoveryDecision {
    /// No peer knows of a write that the log lacks, and a confirmed leader has every acknowledged entry.
    Intact,
    /// The same from all peers.
    IntactWithoutLeader,
    /// The same from a quorum and the gateways. An absent server may know of votes that the log lacks.
    IntactExceptVotes,
    /// The log has lost writes or is not the cluster's, or another incarnation has taken its vote.
    Stale,
    /// Too few peers or gateways have answered.
    Unknown,
}

/// The reports of all reachable peers.
pub(super) struct Reports {
    reports: Vec<(ServerAddress, Report)>,
    /// Whether a peer has refused the certificate of the asking server.
    pub is_refused: bool,
}

impl Reports {
    /// Asks the servers at `addresses` about `subject`, and all servers that their reports name.
    /// Announces `own_address` to each.
    pub async fn collect(
        connections: &Connections,
        (subject, own_address): (ServerId, Option<&ServerAddress>),
        mut addresses: Vec<ServerAddress>,
        timeout: Duration,
    ) -> Self {
        let mut contacted = HashSet::new();
        let mut calls = FuturesUnordered::new();
        let mut reports = Vec::new();
        let mut is_refused = false;
        loop {
            for address in addresses.drain(..) {
                if address.number != subject.number && contacted.insert(address.clone()) {
                    calls.push(async move {
                        let message = Message::GetReport { subject, address: own_address.cloned() };
                        let result =
                            message.send_to::<Report>(connections, &address, timeout).await;
                        result.map(|report| (address, report))
                    });
                }
            }
            match calls.next().await {
                Some(Ok((address, report))) => {
                    addresses.extend(list_addresses(&report.summary.configuration));
                    reports.push((address, report));
                }
                Some(Err(CallError::Server(ServerError::CertificateRefused { .. }))) => {
                    is_refused = true
                }
                Some(Err(error)) => tracing::debug!(%error, "a peer sent no report"),
                None => return Self { reports, is_refused },
            }
        }
    }

    /// Asks `addresses` and the nodes of the newest known configuration about `replica`, and returns
    /// their reports with the verdict.
    pub async fn verify_replica(
        replica: &Replica,
        mut addresses: Vec<ServerAddress>,
    ) -> (Self, RecoveryDecision) {
        let known = replica.get_newest_configuration();
        addresses.extend(list_addresses(&known));
        let Network { connections, call_timeout, .. } = &*replica.network;
        let subject = (to_server_id(replica.node), known.get_node(&replica.node));
        let mut reports = Self::collect(connections, subject, addresses, *call_timeout).await;
        let configurations = reports.iter().map(|report| &report.summary.configuration);
        let newest = configurations.chain([&*known]).max_by_key(|found| *found.log_id());
        let newest = Arc::new(newest.cloned().unwrap_or_default());
        let own_summary = LogSummary::new(replica);
        if own_summary.is_forked_from(&newest) {
            return (reports, RecoveryDecision::Stale);
        }
        reports.reports.retain(|(_, report)| !report.summary.is_forked_from(&newest));
        if reports.proves_staleness(replica, &own_summary) {
            return (reports, RecoveryDecision::Stale);
        }
        let is_cut_off = !has_quorum(&newest, |node| {
            node == replica.node || reports.find_report(node).is_some_and(Report::can_vote)
        });
        replica.is_cut_off.store(is_cut_off, Ordering::Relaxed);
        *replica.reported_configuration.lock() = newest;
        let verdict = match reports.find_confirmed_term() {
            Some(term) => {
                replica.gateway_heads.record_confirmed_term(term);
                RecoveryDecision::Intact
            }
            None => reports.verify_without_leader(replica),
        };
        (reports, verdict)
    }

    /// Returns the leader with the highest term whose log has every server that the reports name.
    pub fn find_leader(&self) -> Option<&(ServerAddress, Report)> {
        let leaders = self.reports.iter().filter(|(_, report)| {
            report.leader_term.is_some()
                && !self
                    .iter()
                    .any(|other| report.summary.lacks_server_of(&other.summary.configuration))
        });
        leaders.max_by_key(|(_, report)| report.leader_term)
    }

    /// Returns the longest log among the voters that satisfy `predicate`. A learner's copy of an entry
    /// counts toward no commit.
    pub fn find_longest_log(&self, predicate: fn(&Report) -> bool) -> Option<LogId> {
        let voters =
            self.iter().filter(|report| report.has_voter(report.reporter) && predicate(report));
        voters.filter_map(|report| report.last_log_id).max()
    }

    /// An incarnation that has been replaced is stale only once it has lost its vote: the quorum may
    /// need that vote, and its successor may never run.
    fn proves_staleness(&self, replica: &Replica, own_summary: &LogSummary) -> bool {
        let write_count = replica.store.get_write_count();
        self.iter().any(|report| report.write_count > write_count)
            || self.find_leader().is_some_and(|(_, leader)| {
                leader.member.is_some_and(|member| to_node_id(member) != replica.node)
                    && !leader.has_voter(replica.node)
                    && leader.summary.applied_index >= own_summary.applied_index
            })
    }

    /// The read barrier, without the asking server: it may have lost its vote for a later leader.
    fn find_confirmed_term(&self) -> Option<u64> {
        let (_, leader) = self.find_leader()?;
        let is_confirmed = has_quorum(&leader.summary.configuration, |node| {
            let term = self.find_report(node).and_then(|report| report.witness_term);
            term.is_some() && term <= leader.leader_term
        });
        leader.leader_term.filter(|_| is_confirmed)
    }

    /// Requires all voters of the newest configuration, or a quorum and the gateways.
    fn verify_without_leader(&self, replica: &Replica) -> RecoveryDecision {
        let newest = &replica.get_newest_configuration();
        // A head that this log lacks may be from a gateway whose revocation that peer has missed.
        if let Some(head) = self.iter().filter_map(|report| report.gateway_head).max()
            && head <= to_entry_id(replica.store.get_last_log_id())
            && !replica.is_active()
        {
            replica.gateway_heads.record_relayed_head(head);
        }
        let has_answered = |node| self.has_answered(replica, node);
        match has_quorum(newest, has_answered) {
            true if newest.voter_ids().all(has_answered) => RecoveryDecision::IntactWithoutLeader,
            true if replica.has_gateway_heads() => RecoveryDecision::IntactExceptVotes,
            _ => RecoveryDecision::Unknown,
        }
    }

    fn has_answered(&self, replica: &Replica, node: NodeId) -> bool {
        node == replica.node || self.find_report(node).is_some()
    }

    fn find_report(&self, node: NodeId) -> Option<&Report> {
        self.iter().find(|report| report.reporter == node)
    }

    fn iter(&self) -> impl Iterator<Item = &Report> {
        self.reports.iter().map(|(_, report)| report)
    }
}
