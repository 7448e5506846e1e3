//! Connects a client and starts its background tasks.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use sealdex_protocol::zone::Zone;
use sealdex_replica::Recovery;
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio_util::sync::DropGuard;

use crate::arrival::{Arrival, ArrivalClock, SAMPLE_INTERVAL};
use crate::attempt::Attempt;
use crate::cluster::{Cluster, HeadFile, HeadTransport, read_member_file};
use crate::containers::{ChangeQueues, GuardCounter, MarkCache, ReadMarks};
use crate::holds::HoldCache;
use crate::indexer::Indexer;
use crate::memory::MemoryBudget;
use crate::ownership::{self, Controller, register_question};
use crate::packs::PackReader;
use crate::search::Searcher;
use crate::settings::{Setting, get_setting};
use crate::snapshot::Snapshots;
use crate::update::{ContendedDocuments, TailReserve, Uploader};
use crate::{ClientConfig, IndexerConfig, Result, WallLabels};

/// What a long-running client adds to its [`ClientConfig`].
#[derive(Clone)]
pub struct GatewayOptions {
    /// Where the client stores the latest point of the log that it has seen. After a restart it
    /// refuses any older state. The file may be missing.
    pub head_file: PathBuf,
    /// The base URL under which the cluster lists the gateway.
    pub url: String,
    /// The machines that can fail together with it. The two owners of an index are in different zones.
    pub zone: Option<Zone>,
    /// Reaches the other gateways at their URLs.
    pub head_transport: Arc<dyn HeadTransport>,
}

/// A connection to a cluster. Clones share it, and dropping the last one stops its tasks.
#[derive(Clone)]
pub struct Client(pub(crate) Arc<Components>);

pub(crate) struct Components {
    pub cluster: Arc<Cluster>,
    pub snapshots: Arc<Snapshots>,
    pub searcher: Arc<Searcher>,
    pub uploader: Uploader,
    pub pack_reader: PackReader,
    pub holds: HoldCache,
    pub wall_labels: parking_lot::Mutex<WallLabels>,
    pub marks: Arc<MarkCache>,
    pub change_queues: ChangeQueues,
    pub guard_counter: GuardCounter,
    /// See [`Client::has_withheld_all_contents`].
    pub has_ended_withholding_pass: AtomicBool,
    pub contended_documents: ContendedDocuments,
    pub tail_reserve: TailReserve,
    pub indexer: Arc<Indexer>,
    pub clock: Arc<ArrivalClock>,
    _shutdown: DropGuard,
}

/// A gateway that reports its head to the servers, and has no state yet.
pub struct StartingGateway {
    cluster: Arc<Cluster>,
    options: GatewayOptions,
    indexer: IndexerConfig,
    shutdown: DropGuard,
}

impl StartingGateway {
    /// Reads the gateway's files.
    pub async fn open(config: ClientConfig, options: GatewayOptions) -> Result<Self> {
        let members = read_member_file(&options.head_file.with_extension("members")).await;
        let head_file = HeadFile::open(options.head_file.clone(), config.cluster_id)?;
        let (cluster, shutdown) = Cluster::start_with_members(&config, head_file, members)?;
        Ok(Self { cluster, options, indexer: config.indexer, shutdown })
    }

    /// See [`Client::get_recovery`].
    pub fn get_recovery(&self) -> Recovery {
        Recovery::new(self.cluster.log.clone())
    }

    /// Makes one attempt to read the log. It may be repeated after a failure.
    pub async fn reach_cluster(&self) -> Result<()> {
        let GatewayOptions { head_file, head_transport, .. } = &self.options;
        Ok(self
            .cluster
            .log
            .start_head_exchange(head_transport.clone(), head_file.with_extension("peers"))
            .await?)
    }

    /// Requires that [`Self::reach_cluster`] has succeeded.
    pub fn into_client(self) -> Result<Client> {
        let Self {
            cluster,
            options: GatewayOptions { head_file, url, zone, .. },
            indexer,
            shutdown,
        } = self;
        cluster.spawn_task(cluster.log.clone().store_members(head_file.with_extension("members")));
        cluster.spawn_task(cluster.log.clone().run_registration(url));
        cluster.spawn_task(cluster.log.clone().publish_heads());
        let snapshots = Arc::new(Snapshots::new(cluster, Some(head_file.with_file_name("."))));
        ownership::register_handlers(&snapshots);
        register_question::<ReadMarks>(&snapshots);
        Controller::start(snapshots.clone(), zone, indexer.partition_threshold_bytes)?;
        snapshots.start_following();
        // After a restart, the new lease replaces that of the previous process.
        let fingerprint = snapshots.cluster.context.fingerprint.0;
        let holder = u64::from_le_bytes(std::array::from_fn(|index| fingerprint[index]));
        snapshots.cluster.start_read_lease(holder, indexer.get_max_pin_age());
        Client::assemble(snapshots, indexer, shutdown)
    }
}

impl Client {
    /// Connects to the cluster and checks the master key. A majority of the servers must answer.
    pub async fn connect(config: ClientConfig) -> Result<Self> {
        let (cluster, shutdown) = Cluster::start(&config, HeadFile::default())?;
        cluster.run_barrier().await?;
        let snapshots = Arc::new(Snapshots::new(cluster, None));
        snapshots.start_following();
        snapshots.cluster.start_read_lease(rand::random(), config.indexer.get_max_pin_age());
        Self::assemble(snapshots, config.indexer, shutdown)
    }

    /// Like [`Self::connect`], for a gateway.
    pub async fn connect_gateway(config: ClientConfig, options: GatewayOptions) -> Result<Self> {
        let starting = StartingGateway::open(config, options).await?;
        starting.reach_cluster().await?;
        starting.into_client()
    }

    /// Returns the operations that work while the servers have no leader.
    pub fn get_recovery(&self) -> Recovery {
        Recovery::new(self.0.cluster.log.clone())
    }

    pub(crate) fn assemble(
        snapshots: Arc<Snapshots>,
        indexer: IndexerConfig,
        shutdown: DropGuard,
    ) -> Result<Self> {
        let cluster = snapshots.cluster.clone();
        let client = Self(Arc::new(Components {
            searcher: Searcher::start(snapshots.clone()),
            holds: HoldCache::default(),
            wall_labels: Default::default(),
            has_ended_withholding_pass: AtomicBool::new(false),
            marks: Arc::default(),
            change_queues: ChangeQueues::default(),
            guard_counter: GuardCounter::default(),
            contended_documents: ContendedDocuments::default(),
            tail_reserve: TailReserve::default(),
            uploader: Uploader::start(cluster.clone()),
            pack_reader: PackReader::new(cluster.clone()),
            indexer: Indexer::start(snapshots.clone(), indexer)?,
            clock: start_clock(&cluster),
            cluster,
            snapshots,
            _shutdown: shutdown,
        }));
        client.start_relocation();
        client.start_withholding_pass();
        client.register_release_handler();
        Ok(client)
    }

    /// Sets the labels that the cluster's walls deny. Without them, the retry of an import replaces
    /// each later put that was checked against such labels.
    pub fn set_wall_labels(&self, labels: &WallLabels) {
        *self.0.wall_labels.lock() = labels.clone();
    }

    /// Returns the failures of background work. A caller records those of its own tasks there.
    pub fn get_task_failures(&self) -> &crate::TaskFailures {
        &self.0.cluster.task_failures
    }

    /// Returns the budget to which callers charge the memory of their requests.
    pub fn get_memory_budget(&self) -> &MemoryBudget {
        &self.0.cluster.memory
    }

    /// Begins one attempt of a request that arrived after `arrival`, by default now.
    pub fn begin_attempt(
        &self,
        idempotency_key: Option<&str>,
        arrival: Option<Arrival>,
    ) -> Attempt {
        Attempt::begin(&self.0.cluster, &self.0.clock, idempotency_key, arrival)
    }

    /// Returns an index that the log has reached, for [`Arrival::with_sending_index`].
    pub fn get_log_index(&self) -> u64 {
        self.0.cluster.log.get_known_index()
    }

    /// Returns a recent moment and its successors. A server reads one before it finds a socket
    /// empty, and passes it to [`Client::begin_attempt`] for the next request on that socket.
    pub fn subscribe_to_arrivals(&self) -> watch::Receiver<Arrival> {
        self.0.clock.subscribe()
    }

    /// Answers a message that the [`HeadTransport`] of another gateway has sent.
    pub fn answer_head_message(&self, message: &[u8]) -> Result<Vec<u8>> {
        Ok(self.0.cluster.log.answer_head_message(message)?)
    }

    /// Waits briefly until the head that [`Self::answer_head_message`] has received would outlive
    /// this process. Call it before sending the answer.
    pub async fn store_received_head(&self) {
        self.0.cluster.log.store_received_head().await
    }

    /// Answers the calls of another gateway on `socket`, whose first unread byte is
    /// [`GATEWAY_PREAMBLE`](sealdex_transport::GATEWAY_PREAMBLE).
    pub fn accept_peer_connection(&self, socket: TcpStream, address: SocketAddr) {
        self.0.cluster.peers.accept_connection(socket, address);
    }

    /// Reads a setting from this client's replica of the log, which follows the servers within
    /// about 100 ms. Call [`Client::synchronize`] first for the latest value.
    pub fn get_setting(&self, name: &str) -> Result<Option<Setting>> {
        get_setting(&self.0.cluster, name)
    }

    /// Returns the version that [`Client::get_setting`] would return, or 0 for an absent setting.
    pub fn get_setting_version(&self, name: &str) -> u64 {
        self.0.cluster.read_state(|state| state.get_setting_version(name))
    }

    /// Returns a number that increases with every write to any setting.
    pub fn count_setting_writes(&self) -> u64 {
        self.0.cluster.read_state(|state| state.setting_write_count)
    }

    /// Returns a keyed hash of `key`, for dividing a table among settings whose names servers see.
    pub fn hash_setting_key(&self, key: &[u8]) -> u64 {
        // No document ID starts with this byte, because it is not UTF-8.
        self.0.cluster.keys.hash_document_id(&[&[0xff], key].concat()).0 as u64
    }

    /// Writes a setting, and returns `false` instead if its version is not `expected_version`.
    /// Servers see `name`, but not `value`.
    pub async fn put_setting(
        &self,
        name: &str,
        expected_version: u64,
        value: &[u8],
    ) -> Result<bool> {
        self.begin_attempt(None, None).put_setting(&[], name, expected_version, value).await
    }

    /// Waits until this client has seen every change that was acknowledged before the call.
    pub async fn synchronize(&self) -> Result<()> {
        self.0.cluster.run_barrier().await
    }

    /// Waits until the tables and resident indexes are loaded, which the first search would
    /// otherwise wait for. After an error, the client keeps trying in the background.
    pub async fn load_index(&self) -> Result<()> {
        self.0.snapshots.load_current_runs().await
    }

    /// Whether this gateway's searches ask other gateways for some runs.
    pub fn is_partitioned(&self) -> bool {
        self.0.snapshots.get_cached_catalog().is_partitioned()
    }

    /// Returns the number of pairs in runs, if searches fail because the index is rebuilt after an upgrade.
    pub fn count_pairs_during_upgrade(&self) -> Option<u64> {
        let runs = &self.0.snapshots.get_cached_catalog().runs;
        let is_upgrading = runs.iter().any(|run| run.is_outdated());
        is_upgrading.then(|| runs.iter().map(|run| run.descriptor.pair_count).sum())
    }
}

fn start_clock(cluster: &Arc<Cluster>) -> Arc<ArrivalClock> {
    let clock = Arc::new(ArrivalClock::new(cluster.get_index()));
    let sampled_clock = clock.clone();
    let sampled_cluster = cluster.clone();
    cluster.spawn_task(async move {
        loop {
            sampled_clock.set_window_length(
                sampled_cluster.read_state(|state| state.get_deduplication_window()),
            );
            sampled_clock.take_sample(sampled_cluster.log.get_known_index());
            tokio::time::sleep(SAMPLE_INTERVAL).await;
        }
    });
    clock
}
