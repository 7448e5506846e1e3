//! Which servers are intact, and how many of them the data can lose. Every report that a cluster is
//! ready or safe comes from [`Redundancy`].

use std::collections::BTreeSet;
use std::time::Duration;

use foldhash::HashSet;
use futures::future::join_all;
use sealdex_protocol::catalog::ObjectLayout;
use sealdex_protocol::membership::{Member, MemberState, Membership};
use sealdex_protocol::message::{Request, Response, ServerStatus};
use sealdex_protocol::state::ClusterState;
use sealdex_protocol::zone::Zone;
use sealdex_protocol::{ObjectId, ServerId};
use sealdex_transport::Lane;

use crate::cluster::Cluster;

pub(crate) const STATUS_TIMEOUT: Duration = Duration::from_secs(2);

/// What one member has just answered.
pub(crate) struct ProbedServer {
    pub member: Member,
    /// `None` if it does not answer.
    pub status: Option<ServerStatus>,
    /// Whether it has answered as this incarnation.
    pub is_reachable: bool,
    /// Why it counts as lost, although it is reachable.
    pub fault: Option<&'static str>,
    has_failed_check: bool,
}

impl ProbedServer {
    pub fn is_intact(&self) -> bool {
        self.is_reachable && self.fault.is_none()
    }
}

/// Asks each of the members for its status, and whether it has the commands that the replica has.
pub(crate) async fn probe_servers(cluster: &Cluster, membership: &Membership) -> Vec<ProbedServer> {
    let head = cluster.log.lock_replica().get_head();
    let probe_server = async |member: &Member| {
        let connections = &cluster.context.connections;
        let call =
            connections.call(&member.address, Lane::Large, &Request::GetStatus, STATUS_TIMEOUT);
        let (status, has_head) = match tokio::join!(call, cluster.log.has_applied(member, head)) {
            (Ok(Response::Status(status)), has_head) => (Some(status), has_head),
            _ => (None, false),
        };
        let current = status.as_ref().filter(|status| status.server == Some(member.id));
        ProbedServer {
            member: member.clone(),
            is_reachable: current.is_some(),
            fault: current.and_then(|status| find_fault(status, has_head)),
            has_failed_check: cluster.context.get_failed_checks(member.id.number).is_some(),
            status,
        }
    };
    join_all(membership.members.iter().map(probe_server)).await
}

fn find_fault(status: &ServerStatus, has_head: bool) -> Option<&'static str> {
    let conditions = [
        (status.is_log_intact, "has damaged log files"),
        (status.is_writable, "cannot write to its disk"),
        (!status.is_disk_slow, "has a slow disk"),
        (status.can_access_files, "cannot open or delete a stored file"),
        (status.has_leader, "hears from no leader"),
        (has_head, "lacks the latest commands"),
    ];
    conditions.into_iter().find(|(is_met, _)| !is_met).map(|(_, fault)| fault)
}

/// Counts only the servers and the fragments against which nothing is known. Its methods visit every
/// placement of objects, and block.
pub(crate) struct Redundancy {
    pub state: ClusterState,
    pub voter_sets: std::sync::Arc<Vec<Vec<ServerId>>>,
    pub servers: Vec<ProbedServer>,
    /// The objects of which a server that has failed a check may hold a wrong fragment.
    pub suspects: BTreeSet<ObjectId>,
}

impl Redundancy {
    pub fn new(cluster: &Cluster, servers: Vec<ProbedServer>) -> Self {
        Self {
            state: cluster.read_state(ClusterState::clone),
            voter_sets: cluster.log.get_voter_sets(),
            servers,
            suspects: cluster.servers.list_suspect_objects(),
        }
    }

    /// Returns the intact servers outside `lost_zone`.
    fn iter_intact_servers(&self, lost_zone: Option<&Zone>) -> impl Iterator<Item = &ProbedServer> {
        self.servers.iter().filter(move |server| {
            server.is_intact() && (lost_zone.is_none() || server.member.zone.as_ref() != lost_zone)
        })
    }

    /// Returns `None` if the intact servers outside `lost_zone` already lack a majority or an object.
    pub fn count_tolerated_losses(&self, lost_zone: Option<&Zone>) -> Option<usize> {
        let membership = &self.state.membership;
        let intact =
            HashSet::from_iter(self.iter_intact_servers(lost_zone).map(|next| next.member.id));
        let trusted = self.iter_intact_servers(lost_zone).filter(|next| !next.has_failed_check);
        let trusted = HashSet::from_iter(trusted.map(|next| next.member.id));
        let spare_voters = self.voter_sets.iter().map(|voters| {
            let members = voters.iter().filter_map(|&id| membership.get_member(id));
            let intact_count = members.filter(|member| intact.contains(&member.id)).count();
            intact_count.checked_sub(voters.len() / 2 + 1)
        });
        let count_spare_holders = |layout: &ObjectLayout, holders: &HashSet<ServerId>| {
            let count = membership.count_holders(layout, |member| holders.contains(&member.id));
            count.checked_sub(layout.data_fragments.into())
        };
        let objects = &self.state.objects;
        let spare_holders =
            objects.iter_placements().map(|(layout, _)| count_spare_holders(&layout, &intact));
        let suspects = self.suspects.iter().filter_map(|&object| objects.get_layout(object));
        let spare_trusted = suspects.map(|layout| count_spare_holders(&layout, &trusted));
        spare_voters.chain(spare_holders).chain(spare_trusted).min()?
    }

    /// Whether every segment has `replica_count` intact replicas outside `lost_zone`.
    fn has_replicas(&self, replica_count: usize, lost_zone: Option<&Zone>) -> bool {
        let intact =
            HashSet::from_iter(self.iter_intact_servers(lost_zone).map(|next| next.member.id));
        self.state.catalog.iter_segment_runs().all(|run| {
            run.segment.replicas.iter().filter(|id| intact.contains(id)).count() >= replica_count
        })
    }

    /// Returns whether searches would continue without any one zone, or `None` without zones.
    pub fn check_zone_losses(&self) -> Option<bool> {
        let zones = BTreeSet::from_iter(self.servers.iter().flat_map(|server| &server.member.zone));
        let is_tolerated = |&zone: &&Zone| {
            self.has_replicas(1, Some(zone)) && self.count_tolerated_losses(Some(zone)).is_some()
        };
        (!zones.is_empty()).then(|| zones.iter().all(is_tolerated))
    }

    /// Whether any one server may stop, and return with an empty disk. Fewer than three servers never
    /// tolerate that, and need only have all their files.
    pub fn tolerates_restart(&self) -> bool {
        let membership = &self.state.membership;
        let loss_count = membership.get_minority_size(MemberState::is_current).min(1);
        self.count_tolerated_losses(None) >= Some(loss_count)
            && self.has_replicas(1 + loss_count, None)
    }
}
