//! The connection to a cluster, which joins the parts of `sealdex-replica` and the memory budget.

use std::sync::Arc;
use std::time::Duration;

use sealdex_protocol::ServerAddress;
use sealdex_protocol::command::{Rejection, Task};
use sealdex_protocol::membership::Membership;
use sealdex_protocol::state::ClusterState;
pub use sealdex_replica::HeadTransport;
pub(crate) use sealdex_replica::{
    Assignment, Extent, Extents, Fanout, HeadFile, Layouts, OPERATION_TIMEOUT, ObjectWriter,
    POLL_INTERVAL, Payload, SegmentIndexes, SegmentReply, SessionGuard, read_member_file,
};
use sealdex_replica::{Context, Keyring, Log, Maintenance, Servers};
use sealdex_transport::Connections;
use tokio_util::sync::DropGuard;

use crate::memory::MemoryBudget;
use crate::peers::Peers;
use crate::task_failures::TaskFailures;
use crate::update_cache::UpdateCache;
use crate::{ClientConfig, Error, Result};

/// Its methods abbreviate the commonest calls of its parts, and return the client's errors.
pub(crate) struct Cluster {
    pub keys: Arc<Keyring>,
    pub memory: MemoryBudget,
    pub context: Arc<Context>,
    pub log: Arc<Log>,
    pub servers: Arc<Servers>,
    pub peers: Arc<Peers>,
    pub update_cache: Arc<UpdateCache>,
    pub task_failures: TaskFailures,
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
        let connections = Connections::new(&config.tls).map_err(describe_error)?;
        let memory = MemoryBudget::from_config(config.memory_budget_bytes)?;
        let (context, guard) =
            Context::new(keys.clone(), connections, fingerprint, config.seeds.clone());
        let log = Log::start(context.clone(), head_file, stored_members);
        let servers = Servers::start(&context, log.clone());
        let peers = Peers::start(&config.tls, &keys, &context, &log).map_err(describe_error)?;
        let update_cache = UpdateCache::start(&peers);
        let task_failures = TaskFailures::default();
        let cluster =
            Self { keys, memory, context, log, servers, peers, update_cache, task_failures };
        Ok((Arc::new(cluster), guard))
    }

    #[track_caller]
    pub fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.context.spawn_task(task);
    }

    /// Makes the servers keep the catalogs that this client pins. See [`Servers::renew_read_lease`].
    pub fn start_read_lease(&self, holder: u64, max_pin_age: Duration) {
        self.spawn_task(self.servers.clone().renew_read_lease(holder, max_pin_age));
    }

    /// Awaits `task` on the runtime of small searches. See [`Context::spawn_in_foreground`].
    pub async fn run_in_foreground<T: Send + 'static>(
        &self,
        task: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        self.context.spawn_in_foreground(task).await?
    }

    pub fn read_state<T>(&self, read: impl FnOnce(&ClusterState) -> T) -> T {
        self.log.read_state(read)
    }

    pub fn get_index(&self) -> u64 {
        self.log.get_index()
    }

    pub fn get_membership(&self) -> Arc<Membership> {
        self.log.get_membership()
    }

    pub async fn run_barrier(&self) -> Result<()> {
        Ok(self.log.run_barrier().await?)
    }

    pub async fn propose_command(
        &self,
        command: impl Into<Maintenance>,
    ) -> Result<Result<u64, Rejection>> {
        Ok(self.log.propose_command(command).await?)
    }

    pub async fn open_session(&self, task: Task) -> Result<SessionGuard> {
        Ok(self.log.open_session(task).await?)
    }
}

/// Repeats `attempt` for up to [`OPERATION_TIMEOUT`] while another server or a newer catalog can
/// change its result.
pub(crate) async fn retry_operation<T, F: Future<Output = Result<T>>>(
    attempt: impl FnMut() -> F,
) -> Result<T> {
    let is_transient =
        |error: &_| matches!(error, Error::Unavailable { .. } | Error::Corrupt { .. });
    sealdex_replica::retry_operation(is_transient, attempt).await
}

/// Like [`retry_operation`], for a first attempt that may outlast the whole retry period.
pub(crate) async fn retry_long_operation<T, F: Future<Output = Result<T>>>(
    mut attempt: impl FnMut() -> F,
) -> Result<T> {
    if let Ok(value) = attempt().await {
        return Ok(value);
    }
    retry_operation(attempt).await
}

/// Runs `work` over `byte_count` bytes: inline if that is quick, otherwise on a blocking thread.
pub(crate) async fn run_blocking<T: Send + 'static>(
    byte_count: usize,
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<T> {
    Ok(sealdex_replica::run_blocking(byte_count, work).await?)
}

/// Runs `tasks`, at most `concurrency` at once, and returns their results in order.
pub(crate) fn run_concurrently<T, F: Future<Output = Result<T>>>(
    concurrency: usize,
    tasks: Vec<F>,
) -> impl Future<Output = Result<Vec<T>>> {
    use futures::{StreamExt, TryStreamExt};
    futures::stream::iter(tasks).buffered(concurrency).try_collect()
}
