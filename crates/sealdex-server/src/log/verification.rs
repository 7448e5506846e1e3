//! Asks the peers whether this server's log still has every write that they know of.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use sealdex_protocol::message::ServerError;
use sealdex_protocol::{ServerAddress, ServerId};
use sealdex_transport::{CallError, Connections};
use serde::{Deserialize, Serialize};

use super::replica::Replica;
use super::rpc::Message;
use super::types::{
    Configuration, LogId, NodeId, has_quorum, list_addresses, to_node_id, to_server_id,
};

/// What a peer knows about the cluster and about the server that asks.
#[derive(Serialize, Deserialize)]
pub(super) struct Report {
    reporter: NodeId,
    /// The highest write count that the asking server has reported.
    write_count: u64,
    last_log_id: Option<LogId>,
    configuration: Configuration,
    leader_term: Option<u64>,
    /// The term that the reporter witnesses, or `None` if its own log is not verified.
    witness_term: Option<u64>,
    /// The index of the reporter's state.
    pub index: u64,
    /// The member that has the asking server's number in that state.
    pub member: Option<ServerId>,
}

impl Report {
    pub fn new(replica: &Replica, subject: ServerId) -> Self {
        let leader_term = replica.get_leader_term();
        let configuration = Configuration::clone(&replica.get_configuration());
        let state = &replica.machine.applied.read().state;
        Self {
            reporter: replica.node,
            write_count: replica.machine.evidence.get_count(to_node_id(subject)),
            last_log_id: replica.store.get_last_log_id(),
            configuration,
            leader_term,
            witness_term: replica.is_active().then(|| replica.get_followed_leader().0),
            index: state.index,
            member: state.membership.get_member_by_number(subject.number).map(|member| member.id),
        }
    }
}

#[derive(PartialEq, Eq)]
pub(super) enum Verdict {
    /// No peer knows of a write that the log lacks, and every acknowledged entry is known: from a
    /// confirmed leader or from all peers.
    Intact,
    /// The same from a quorum and the gateways. An absent server may know of votes that the log lacks.
    IntactExceptVotes,
    /// The log has lost writes, or its incarnation has been replaced.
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
    pub async fn collect(
        connections: &Connections,
        subject: ServerId,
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
                        let message = Message::GetReport(subject);
                        let result =
                            message.send_to::<Report>(connections, &address, timeout).await;
                        result.map(|report| (address, report))
                    });
                }
            }
            match calls.next().await {
                Some(Ok((address, report))) => {
                    addresses.extend(list_addresses(&report.configuration));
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

    /// Asks `seeds` and the nodes in the log of `replica` about that replica.
    pub async fn collect_for_replica(replica: &Replica, seeds: &[ServerAddress]) -> Self {
        let mut addresses = seeds.to_vec();
        let membership = replica.get_membership();
        addresses.retain(|seed| !membership.is_removed(seed.number));
        addresses.extend(list_addresses(&replica.get_configuration()));
        let (network, subject) = (&replica.network, to_server_id(replica.node));
        let reports =
            Self::collect(&network.connections, subject, addresses, network.call_timeout).await;
        let configurations = reports.iter().map(|report| &report.configuration);
        let newest = configurations.max_by_key(|configuration| *configuration.log_id());
        *replica.reported_configuration.lock() = Arc::new(newest.cloned().unwrap_or_default());
        if let Some(term) = reports.find_confirmed_term() {
            replica.gateway_heads.record_confirmed_term(term);
        }
        reports
    }

    pub fn find_leader(&self) -> Option<&(ServerAddress, Report)> {
        let leaders = self.reports.iter().filter(|(_, report)| report.leader_term.is_some());
        leaders.max_by_key(|(_, report)| report.leader_term)
    }

    pub fn find_longest_log(&self) -> Option<LogId> {
        self.iter().filter_map(|report| report.last_log_id).max()
    }

    pub fn verify_replica(&self, replica: &Replica) -> Verdict {
        let write_count = replica.store.get_write_count();
        let leader = self.find_leader();
        let member = leader.and_then(|(_, report)| report.member);
        if self.iter().any(|report| report.write_count > write_count)
            || member.is_some_and(|member| to_node_id(member) != replica.node)
        {
            Verdict::Stale
        } else if self.find_confirmed_term().is_some() {
            Verdict::Intact
        } else {
            self.verify_without_leader(replica)
        }
    }

    /// The read barrier, without the asking server: it may have lost its vote for a later leader.
    fn find_confirmed_term(&self) -> Option<u64> {
        let (_, leader) = self.find_leader()?;
        let is_confirmed = has_quorum(&leader.configuration, |node| {
            let term = self.find_report(node).and_then(|report| report.witness_term);
            term.is_some() && term <= leader.leader_term
        });
        leader.leader_term.filter(|_| is_confirmed)
    }

    /// Requires all voters of the newest configuration, or a quorum and the gateways.
    fn verify_without_leader(&self, replica: &Replica) -> Verdict {
        let newest = &replica.get_newest_configuration();
        let has_answered = |node| node == replica.node || self.find_report(node).is_some();
        match has_quorum(newest, has_answered) {
            true if newest.voter_ids().all(has_answered) => Verdict::Intact,
            true if replica.has_gateway_heads() => Verdict::IntactExceptVotes,
            _ => Verdict::Unknown,
        }
    }

    fn find_report(&self, node: NodeId) -> Option<&Report> {
        self.iter().find(|report| report.reporter == node)
    }

    fn iter(&self) -> impl Iterator<Item = &Report> {
        self.reports.iter().map(|(_, report)| report)
    }
}
