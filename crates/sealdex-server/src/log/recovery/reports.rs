//! Asks the peers what they know about the cluster and about this server.

use std::collections::{BTreeSet, HashSet};
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use openraft::EntryPayload;
use sealdex_protocol::command::{Command, MembershipCommand};
use sealdex_protocol::message::ServerError;
use sealdex_protocol::{EntryId, KeyFingerprint, ServerAddress, ServerId};
use sealdex_transport::{CallError, Connections};
use serde::{Deserialize, Serialize};

use super::decision::ServerEvidence;
use crate::log::log_summary::LogSummary;
use crate::log::replica::Replica;
use crate::log::rpc::Message;
pub(in crate::log) use crate::log::rpc::Subject;
use crate::log::types::{Configuration, NodeId, list_addresses, to_entry_id, to_node_id};

/// What a peer knows about the cluster and about the server that asks.
#[derive(Serialize, Deserialize)]
pub(in crate::log) struct Report {
    pub reporter: NodeId,
    pub evidence: ServerEvidence,
    pub summary: LogSummary,
    pub leader_term: Option<u64>,
    /// Whether it can store a vote.
    is_writable: bool,
    /// Whether it reaches no quorum of verified servers that can.
    is_cut_off: bool,
    /// The index of the reporter's state.
    pub index: u64,
    /// The member that has the asking server's number in that state.
    pub member: Option<ServerId>,
    /// Whether `member` answers the calls of the reporter.
    pub is_member_running: bool,
}

impl Report {
    pub fn new(replica: &Replica, subject: &Subject) -> Self {
        let Subject { server, challenge, .. } = *subject;
        let leader_term = replica.get_leader_term();
        let summary = LogSummary::new(replica);
        // The order of these reads makes `gateways` cover `last_entry`, even during a purge.
        let last_entry = to_entry_id(replica.store.get_last_log_id());
        let mut gateways = list_registrations(replica);
        let (applied_entry, index, membership) = {
            let applied = replica.machine.applied.read();
            let state = &applied.state;
            (to_entry_id(applied.meta.last_log_id), state.index, state.membership.clone())
        };
        gateways.extend(membership.gateways.iter().map(|gateway| gateway.key));
        let revoked = membership.gateways.iter().filter(|gateway| gateway.is_revoked);
        let member = membership.get_member_by_number(server.number).map(|member| member.id);
        Self {
            reporter: replica.node,
            evidence: ServerEvidence {
                write_count: replica.machine.evidence.get_count(to_node_id(server)),
                last_entry,
                applied_entry,
                witness_term: replica.is_active().then(|| replica.get_followed_leader().0),
                gateways,
                revoked_gateways: revoked.map(|gateway| gateway.key).collect(),
                witness_heads: replica.gateway_heads.collect_answers(server.number, challenge),
            },
            summary,
            leader_term,
            is_writable: replica.store.check_writable().is_ok() && !replica.store.is_stalled(),
            is_cut_off: replica.is_cut_off.load(Ordering::Relaxed),
            index,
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

    pub fn can_vote(&self) -> bool {
        self.is_writable && self.evidence.witness_term.is_some()
    }

    /// Whether the reporter's configuration gives `node` a vote.
    pub fn has_voter(&self, node: NodeId) -> bool {
        self.summary.configuration.voter_ids().any(|voter| voter == node)
    }
}

/// Returns the gateways that the stored entries register, whether or not those are committed.
fn list_registrations(replica: &Replica) -> BTreeSet<KeyFingerprint> {
    let mut keys = BTreeSet::new();
    replica.store.visit_entries(|entry| {
        let EntryPayload::Normal(data) = &entry.payload else { return };
        keys.extend(data.proposals.iter().filter_map(|proposal| match *proposal.command {
            Command::Membership(MembershipCommand::RegisterGateway { key, .. }) => Some(key),
            _ => None,
        }));
    });
    keys
}

/// The reports of all reachable peers.
pub(in crate::log) struct Reports {
    reports: Vec<(ServerAddress, Report)>,
    /// The numbers of all peers that have answered, also without a log or with a forked one.
    pub answered: BTreeSet<u16>,
    /// Whether a peer has refused the certificate of the asking server.
    pub is_refused: bool,
}

impl Reports {
    /// Asks the servers at `addresses` about `subject`, and all servers that their reports name.
    pub async fn collect(
        connections: &Connections,
        subject: &Subject,
        mut addresses: Vec<ServerAddress>,
        timeout: Duration,
    ) -> Self {
        let mut contacted = HashSet::new();
        let mut calls = FuturesUnordered::new();
        let mut reports = Vec::new();
        let mut answered = BTreeSet::new();
        let mut is_refused = false;
        loop {
            for address in addresses.drain(..) {
                if address.number != subject.server.number && contacted.insert(address.clone()) {
                    calls.push(async move {
                        let message = Message::GetReport(subject.clone());
                        let result =
                            message.send_to::<Option<Report>>(connections, &address, timeout).await;
                        result.map(|report| (address, report))
                    });
                }
            }
            match calls.next().await {
                Some(Ok((address, report))) => {
                    answered.insert(address.number);
                    let Some(report) = report else { continue };
                    addresses.extend(list_addresses(&report.summary.configuration));
                    reports.push((address, report));
                }
                Some(Err(CallError::Server(ServerError::CertificateRefused { .. }))) => {
                    is_refused = true
                }
                Some(Err(error)) => tracing::debug!(%error, "a peer sent no report"),
                None => return Self { reports, answered, is_refused },
            }
        }
    }

    /// Removes the reports of the logs that have continued without `newest`.
    pub fn remove_forks(&mut self, newest: &Configuration) {
        self.reports.retain(|(_, report)| !report.summary.is_forked_from(newest));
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
    pub fn find_longest_log(&self, predicate: fn(&Report) -> bool) -> EntryId {
        let voters =
            self.iter().filter(|report| report.has_voter(report.reporter) && predicate(report));
        voters.map(|report| report.evidence.last_entry).max().unwrap_or_default()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Report> {
        self.reports.iter().map(|(_, report)| report)
    }
}
