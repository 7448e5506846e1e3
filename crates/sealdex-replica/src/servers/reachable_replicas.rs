//! Has segments copied to servers that this client reaches, if it is cut off from their holders.
//!
//! The leader may still reach those holders, so that they are not down and no repair begins.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use sealdex_protocol::SegmentId;
use sealdex_protocol::catalog::Catalog;
use sealdex_protocol::membership::{Member, Membership};
use sealdex_protocol::message::Request;
use sealdex_protocol::placement::{PlacementKey, get_preferred_replicas, rank_servers};
use sealdex_protocol::storage_message::StorageRequest;
use sealdex_protocol::version::Version;
use sealdex_transport::{CallError, Lane};
use tokio::time::sleep;

use super::Servers;

const PROBE_INTERVAL: Duration = Duration::from_secs(2);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// One of the servers that are asked for a copy may have a full disk.
const COPY_COUNT: usize = 2;

impl Servers {
    pub(crate) async fn request_reachable_replicas(self: Arc<Self>) {
        let mut silent = BTreeSet::new();
        loop {
            sleep(PROBE_INTERVAL).await;
            let (membership, catalog, version) = self.log.read_state(|state| {
                (state.membership.clone(), state.catalog.clone(), state.version)
            });
            let probes = membership.members.iter().map(|member| async {
                (!member.is_down && !self.send_request(member, Vec::new()).await)
                    .then_some(member.id.number)
            });
            let latest = BTreeSet::from_iter(join_all(probes).await.into_iter().flatten());
            let unreachable = &latest & &silent;
            silent = latest;
            if !unreachable.is_empty() && reaches_majority(&membership, &silent) {
                let requests =
                    assign_segments(&membership, &catalog, version, &unreachable).into_values();
                join_all(requests.map(|(member, ids)| self.send_request(member, ids))).await;
            }
        }
    }

    /// Returns whether `member` has answered.
    async fn send_request(&self, member: &Member, segments: Vec<SegmentId>) -> bool {
        let request = Request::Storage(StorageRequest::KeepReplicas(segments));
        let call = self.context.connections.call(
            &member.address,
            Lane::Interactive,
            &request,
            PROBE_TIMEOUT,
        );
        matches!(call.await, Ok(_) | Err(CallError::Server(_)))
    }
}

/// Whether a client can serve without the `silent` servers. Only then do copies help it, and they
/// spread over at least half of the servers.
fn reaches_majority(membership: &Membership, silent: &BTreeSet<u16>) -> bool {
    let voters = membership.members.iter().filter(|member| member.state.is_current());
    let reached =
        voters.clone().filter(|member| !member.is_down && !silent.contains(&member.id.number));
    2 * reached.count() > voters.count()
}

/// Returns, by server number, who should hold the segments that have only `unreachable` replicas, or
/// that repair would move to such servers.
fn assign_segments<'a>(
    membership: &'a Membership,
    catalog: &Catalog,
    version: Version,
    unreachable: &BTreeSet<u16>,
) -> BTreeMap<u16, (&'a Member, Vec<SegmentId>)> {
    let mut requests = BTreeMap::new();
    for run in catalog.iter_segment_runs() {
        let key = PlacementKey::from_run(run, version);
        let mut reachable = rank_servers(membership, key);
        reachable.retain(|member| !member.is_down && !unreachable.contains(&member.id.number));
        let preferred = get_preferred_replicas(membership, key);
        let chosen = match reachable.iter().find(|member| run.segment.replicas.contains(&member.id))
        {
            None => &reachable[..reachable.len().min(COPY_COUNT)],
            Some(holder) if preferred.iter().all(|id| unreachable.contains(&id.number)) => {
                std::slice::from_ref(holder)
            }
            Some(_) => continue,
        };
        for &member in chosen {
            requests.entry(member.id.number).or_insert((member, Vec::new())).1.push(run.segment.id);
        }
    }
    requests
}
