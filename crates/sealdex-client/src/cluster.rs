//! The connection to a cluster: its keys, its log (`log/`), its servers (`servers/`) and its tasks.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use sealdex_protocol::membership::Membership;
use sealdex_protocol::state::ClusterState;
use sealdex_protocol::{KeyFingerprint, ServerAddress};
use sealdex_transport::Connections;
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep};
use tokio_util::sync::{CancellationToken, DropGuard};
use tokio_util::task::AbortOnDropHandle;

use crate::keyring::Keyring;
pub use crate::log::HeadTransport;
use crate::log::Log;
pub(crate) use crate::log::{HeadFile, SessionGuard, read_member_file};
use crate::memory::MemoryBudget;
pub(crate) use crate::servers::{
    Assignment, Extent, Extents, Fanout, Layouts, ObjectWriter, Payload, SegmentIndexes,
    SegmentReply,
};
use crate::servers::{FailedChecks, Servers};
use crate::{ClientConfig, Error, Result};

/// How long an operation retries before it fails.
pub(crate) const OPERATION_TIMEOUT: Duration = Duration::from_secs(5);
/// How often background tasks look at the log.
pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) struct Cluster {
    pub keys: Arc<Keyring>,
    pub connections: Connections,
    /// Identifies this client's certificate.
    pub fingerprint: KeyFingerprint,
    pub memory: MemoryBudget,
    pub seeds: Vec<ServerAddress>,
    pub log: Log,
    pub servers: Servers,
    /// The runtime on which the client was created.
    runtime: Handle,
    shutdown: CancellationToken,
}

impl Cluster {
    /// Starts the background tasks, which run until the returned guard is dropped.
    pub fn start(config: &ClientConfig, head_file: HeadFile) -> Result<(Arc<Self>, DropGuard)> {
        Self::start_with_members(config, head_file, Vec::new())
    }

    /// Like [`Self::start`], for a gateway that knew `stored_members` before its restart.
    pub fn start_with_members(
        config: &ClientConfig,
        head_file: HeadFile,
        stored_members: Vec<ServerAddress>,
    ) -> Result<(Arc<Self>, DropGuard)> {
        if config.seeds.is_empty() {
            return Err(Error::from_input("seeds", "must name at least one server"));
        }
        let describe_error = |error| Error::from_input("tls", format!("is invalid: {error}"));
        let fingerprint = config.tls.compute_fingerprint().map_err(describe_error)?;
        head_file.set_owner(fingerprint);
        let author = head_file.get_head().author;
        let keys = Arc::new(Keyring::new(&config.master_key, config.cluster_id, author));
        let cluster = Arc::new(Self {
            log: Log::new(head_file, stored_members),
            keys,
            connections: Connections::new(&config.tls).map_err(describe_error)?,
            fingerprint,
            memory: MemoryBudget::from_config(config.memory_budget_bytes)?,
            seeds: config.seeds.clone(),
            servers: Servers::default(),
            runtime: Handle::current(),
            shutdown: CancellationToken::new(),
        });
        let weak_cluster = Arc::downgrade(&cluster);
        cluster.connections.require_keys(move |number| {
            weak_cluster.upgrade()?.get_membership().get_member_by_number(number)?.key
        });
        cluster.spawn_task(cluster.clone().locate_leaders());
        cluster.spawn_task(cluster.clone().report_heads());
        cluster.spawn_task(cluster.clone().run_audits());
        cluster.spawn_task(cluster.clone().run_checkpoints());
        cluster.spawn_task(cluster.clone().run_shared_barriers());
        cluster.spawn_task(cluster.clone().run_downloads());
        cluster.spawn_task(cluster.clone().run_garbage_collection());
        cluster.spawn_task(cluster.clone().run_object_audits());
        cluster.spawn_task(cluster.clone().run_removal_checks());
        cluster.spawn_task(cluster.clone().request_reachable_replicas());
        let guard = cluster.shutdown.clone().drop_guard();
        Ok((cluster, guard))
    }

    /// Runs `task` until it ends or the client is dropped.
    pub fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.spawn_task_on(&self.runtime, task);
    }

    /// Like [`Self::spawn_task`], on `runtime`.
    pub fn spawn_task_on(&self, runtime: &Handle, task: impl Future<Output = ()> + Send + 'static) {
        runtime.spawn(self.shutdown.clone().run_until_cancelled_owned(task));
    }

    /// Runs `task` on the runtime of small searches. A task that takes one of their locks must not
    /// wait for a busy or low-priority thread while it holds that lock.
    pub async fn run_in_foreground<T: Send + 'static>(
        &self,
        task: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        AbortOnDropHandle::new(self.runtime.spawn(task)).await?
    }

    /// Awaits `future`, which depends on a background task, and fails if the client is dropped.
    pub async fn run_until_shutdown<T>(&self, future: impl Future<Output = T>) -> Result<T> {
        let output = self.shutdown.run_until_cancelled(future).await;
        output.ok_or_else(|| Error::Unavailable { reason: "the client was dropped".into() })
    }

    pub fn read_state<T>(&self, read: impl FnOnce(&ClusterState) -> T) -> T {
        read(&self.log.replica.read())
    }

    /// Whether the replica has received its first state.
    pub fn has_state(&self) -> bool {
        self.log.member_count.load(Ordering::Relaxed) > 0
    }

    pub fn get_index(&self) -> u64 {
        self.read_state(|state| state.index)
    }

    pub fn get_membership(&self) -> Arc<Membership> {
        self.read_state(|state| state.membership.clone())
    }

    /// Records that a reply of server `number` failed a check. It is then asked only when no other
    /// server is left. `reason` is logged, so it must hold no keyword, token or document ID.
    pub fn quarantine_server(&self, number: u16, reason: impl std::fmt::Display) {
        self.servers.health.quarantine.add_server(number, reason);
    }

    pub fn is_quarantined(&self, number: u16) -> bool {
        self.servers.health.quarantine.contains_server(number)
    }

    pub fn get_failed_checks(&self, number: u16) -> Option<FailedChecks> {
        self.servers.health.quarantine.get_failed_checks(number)
    }

    /// Returns the addresses of the members, and of the seeds that have not been removed.
    pub fn list_addresses(&self) -> Vec<ServerAddress> {
        let membership = self.get_membership();
        let seeds = self.seeds.iter().filter(|seed| !membership.is_removed(seed.number));
        self.list_members().into_iter().chain(seeds.cloned()).collect()
    }

    /// Returns the server count by which batches and messages scale. Smaller clusters count as 5.
    pub fn count_scaling_servers(&self) -> u32 {
        self.log.member_count.load(Ordering::Relaxed).max(5)
    }
}

/// Repeats `attempt` for up to [`OPERATION_TIMEOUT`] while another server or a newer catalog can
/// change its result.
pub(crate) async fn retry_operation<T, F: Future<Output = Result<T>>>(
    mut attempt: impl FnMut() -> F,
) -> Result<T> {
    let deadline = Instant::now() + OPERATION_TIMEOUT;
    let mut backoff = Duration::from_millis(2);
    loop {
        match attempt().await {
            Err(Error::Unavailable { .. } | Error::Corrupt { .. }) if Instant::now() < deadline => {
                sleep(backoff).await;
                backoff = (backoff * 2).min(POLL_INTERVAL);
            }
            result => return result,
        }
    }
}

/// Runs `work` over `byte_count` bytes: inline if that is quick, otherwise on a blocking thread.
pub(crate) async fn run_blocking<T: Send + 'static>(
    byte_count: usize,
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<T> {
    if byte_count <= 64 << 10 { Ok(work()) } else { Ok(tokio::task::spawn_blocking(work).await?) }
}

/// Runs `tasks`, at most `concurrency` at once, and returns their results in order.
pub(crate) fn run_concurrently<T, F: Future<Output = Result<T>>>(
    concurrency: usize,
    tasks: Vec<F>,
) -> impl Future<Output = Result<Vec<T>>> {
    use futures::{StreamExt, TryStreamExt};
    futures::stream::iter(tasks).buffered(concurrency).try_collect()
}
