//! Keeps the files of a catalog readable for as long as any client references it.
//!
//! A reader holds a [`CatalogPin`]. The client names its pins in a [`ReadLease`], which it renews on
//! every server. Whatever destroys what a replaced catalog needs respects the leases:
//!
//! | Destroyer | Rule |
//! |---|---|
//! | The collection of garbage | A server lists no file that a lease covers |
//! | A purge, the collection of packs | They first call [`Servers::wait_for_readers`] |
//! | An owner of an index | It asks [`Servers::is_catalog_pinned`] |
//!
//! A client that can read reaches a majority of the servers. So a catalog has no reader once a
//! majority has no lease on it, and no minority can delay a purge.
//!
//! A lease ends [`READ_LEASE_TIMEOUT`] after its client has lost the log. A pin ends at the maximum
//! age that the purge deadline allows. Its reader then fails, which is never a wrong answer. Before
//! cluster version 11 there are no leases, and every catalog counts as pinned for that timeout.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use sealdex_protocol::ObjectId;
use sealdex_protocol::membership::Member;
use sealdex_protocol::message::{Request, Response};
use sealdex_protocol::read_lease::{READ_LEASE_TIMEOUT, ReadLease};
use sealdex_protocol::storage_message::{StorageRequest, StorageResponse};
use sealdex_protocol::version::Version;
use sealdex_transport::Lane;
use sealdex_transport::panics::spawn_supervised;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use super::{CatalogPin, Layouts, Servers};
use crate::tasks::{OPERATION_TIMEOUT, POLL_INTERVAL, retry_operation};
use crate::{Error, Result};

/// A lease is also renewed as soon as its catalog versions change.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(2);

fn has_overlap(ranges: &[Range<u64>], versions: &Range<u64>) -> bool {
    ranges.iter().any(|range| range.start < versions.end && versions.start < range.end)
}

/// Ends a lease when its client is dropped, so that no purge waits for its timeout.
struct LeaseGuard {
    servers: Arc<Servers>,
    holder: u64,
    runtime: tokio::runtime::Handle,
}

impl Drop for LeaseGuard {
    fn drop(&mut self) {
        for member in self.servers.log.get_membership().members.iter() {
            let (servers, holder, member) = (self.servers.clone(), self.holder, member.clone());
            let request = StorageRequest::SetReadLease { holder, lease: None };
            self.runtime
                .spawn(async move { servers.call_for_leased_versions(&member, request).await });
        }
    }
}

impl Servers {
    /// Pins the replica's catalog.
    pub fn pin_catalog(&self) -> Arc<CatalogPin> {
        let mut pins = self.pins.lock();
        self.log.read_state(|state| pins.pin_catalog(state))
    }

    /// Returns the last known layouts of `objects`, which belong to a run of a pinned catalog.
    pub fn get_pinned_layouts(&self, objects: impl Iterator<Item = ObjectId>) -> Layouts {
        let pins = self.pins.lock();
        objects.filter_map(|id| Some((id, pins.get_layout(id)?))).collect()
    }

    /// Whether the cluster version has leases.
    pub fn has_read_leases(&self) -> bool {
        self.log.read_state(|state| state.version >= Version::V11)
    }

    /// Whether any client may read a catalog of `versions`, as of this client's last renewal.
    pub fn is_catalog_pinned(&self, versions: Range<u64>) -> bool {
        let (has_read_leases, membership) = (self.has_read_leases(), self.log.get_membership());
        let pins = self.pins.lock();
        if !has_read_leases {
            return pins.get_oldest_recent_version() < versions.end;
        }
        let members = membership.members.iter();
        let replies = members.filter_map(|member| pins.leased_versions.get(&member.id.number));
        let unleased_count = replies.filter(|leased| !has_overlap(leased, &versions)).count();
        unleased_count <= membership.members.len() / 2
    }

    /// Waits until no client reads a catalog before `version`, but at most for `max_pin_age`.
    pub async fn wait_for_readers(&self, version: u64, max_pin_age: Duration) -> Result<()> {
        let (start_time, mut has_logged) = (Instant::now(), false);
        while self.has_read_leases() && self.has_readers(0..version).await {
            if start_time.elapsed() >= max_pin_age {
                tracing::warn!(
                    version,
                    "readers of earlier catalogs have outlasted {max_pin_age:?}"
                );
                break;
            } else if start_time.elapsed() > READ_LEASE_TIMEOUT && !has_logged {
                tracing::info!(version, "waiting for the readers of earlier catalogs");
                has_logged = true;
            }
            // Without a majority, this fails instead of waiting.
            retry_operation(Error::is_transient, || self.log.run_barrier()).await?;
            sleep(POLL_INTERVAL / 2).await;
        }
        Ok(())
    }

    /// Returns `false` once a majority has replied that no lease covers `versions`.
    async fn has_readers(&self, versions: Range<u64>) -> bool {
        let membership = self.log.get_membership();
        let member_count = membership.members.len();
        let mut replies = FuturesUnordered::from_iter(membership.members.iter().map(|member| {
            self.call_for_leased_versions(member, StorageRequest::ListLeasedVersions)
        }));
        let mut unleased_count = 0;
        while unleased_count + replies.len() > member_count / 2
            && let Some(reply) = replies.next().await
        {
            unleased_count += usize::from(reply.is_some_and(|all| !has_overlap(&all, &versions)));
            if unleased_count > member_count / 2 {
                return false;
            }
        }
        true
    }

    async fn call_for_leased_versions(
        &self,
        member: &Member,
        request: StorageRequest,
    ) -> Option<Vec<Range<u64>>> {
        let (connections, request) = (&self.context.connections, Request::Storage(request));
        let call =
            connections.call(&member.address, Lane::Interactive, &request, OPERATION_TIMEOUT);
        match call.await {
            Ok(Response::Storage(StorageResponse::LeasedVersions(versions))) => Some(versions),
            _ => None,
        }
    }

    /// Keeps the lease of this client on the servers. It replaces any earlier lease of `holder`.
    pub async fn renew_read_lease(self: Arc<Self>, holder: u64, max_pin_age: Duration) {
        let (mut guard, mut renewal_time) = (None, Instant::now());
        let leases = watch::Sender::new(None::<ReadLease>);
        let mut tasks = HashMap::default();
        loop {
            let lease = {
                let mut pins = self.pins.lock();
                self.log.read_state(|state| pins.observe_state(state));
                pins.remove_unused();
                pins.create_lease(max_pin_age)
            };
            let has_same_versions =
                |sent: &ReadLease| sent.iter_versions().eq(lease.iter_versions());
            let is_due = renewal_time.elapsed() >= RENEWAL_INTERVAL
                || !leases.borrow().as_ref().is_some_and(has_same_versions);
            // A replica that no longer advances would cover every later file.
            if is_due && self.has_read_leases() && self.log.run_barrier().await.is_ok() {
                guard.get_or_insert_with(|| {
                    let runtime = tokio::runtime::Handle::current();
                    LeaseGuard { servers: self.clone(), holder, runtime }
                });
                let membership = self.log.get_membership();
                tasks.retain(|&number, _| membership.get_member_by_number(number).is_some());
                for number in membership.members.iter().map(|member| member.id.number) {
                    tasks.entry(number).or_insert_with(|| {
                        let sending = self.clone().send_leases(number, holder, leases.subscribe());
                        let runtime = &tokio::runtime::Handle::current();
                        AbortOnDropHandle::new(spawn_supervised(
                            runtime,
                            &CancellationToken::new(),
                            sending,
                        ))
                    });
                }
                leases.send_replace(Some(lease));
                renewal_time = Instant::now();
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Sends server `number` the latest of `leases`, one at a time. A slow server delays no other.
    async fn send_leases(
        self: Arc<Self>,
        number: u16,
        holder: u64,
        mut leases: watch::Receiver<Option<ReadLease>>,
    ) {
        while leases.changed().await.is_ok() {
            let lease = leases.borrow_and_update().clone();
            let membership = self.log.get_membership();
            let Some(member) = membership.get_member_by_number(number) else { continue };
            let request = StorageRequest::SetReadLease { holder, lease };
            if let Some(versions) = self.call_for_leased_versions(member, request).await {
                self.pins.lock().leased_versions.insert(number, versions);
            }
        }
    }
}
