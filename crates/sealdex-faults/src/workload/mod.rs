//! Concurrent clients that send seeded requests to several gateways and record the history.

mod reads;
mod updates;

use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::MissedTickBehavior;
use tokio_util::sync::CancellationToken;

use crate::gateway_client::{GatewayClient, RequestError};
use crate::history::{Operation, Outcome, RequestKind};
use crate::model::{Filter, GROUP_SIZE, Namespace};
use crate::retry::{RECOVERY_TIMEOUT, retry_until_success};

/// Updates of one group that are in flight or of unknown outcome. The checker tries their orders.
const MAX_UNRESOLVED_UPDATES: usize = 4;
/// Every fourth client only reads, and abandons a read after this long. It keeps probing an
/// isolated gateway for stale replies while the other clients are blocked.
const READER_TIMEOUT: Duration = Duration::from_millis(50);
/// Keeps a client of a dead gateway from filling the history with errors.
const ERROR_BACKOFF: Duration = Duration::from_millis(100);

/// The size and pace of a workload.
#[derive(Clone, Debug, clap::Args)]
pub struct WorkloadOptions {
    /// Seed of every random choice
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Concurrent clients, spread over the gateways
    #[arg(long = "clients", default_value_t = 24)]
    pub client_count: usize,
    /// Groups of 32 documents
    #[arg(long = "groups", default_value_t = 256)]
    pub group_count: usize,
    /// Upper bound on operations per second, of all clients together
    #[arg(long = "rate", default_value_t = 1000)]
    pub max_rate: u32,
    /// Request no compactions, which hide what the periodic purge and collection leave
    #[arg(long = "no-compaction", action = clap::ArgAction::SetFalse)]
    pub requests_compactions: bool,
}

/// A failed attempt of a request.
#[derive(Clone, Debug)]
pub struct Failure {
    /// When the client saw it, since time zero of the history.
    pub time: Duration,
    /// The index of the gateway.
    pub gateway: usize,
    /// The error, which starts with the status if there was a reply.
    pub message: String,
}

/// What all clients share.
struct Context {
    options: WorkloadOptions,
    namespace: Namespace,
    gateways: Vec<GatewayClient>,
    update_permits: Vec<Semaphore>,
    /// One for each group, because each unresolved import multiplies the checker's states by up to 34.
    import_permits: Vec<Semaphore>,
    next_sequence: AtomicU32,
    start_time: Instant,
    history: Mutex<Vec<Operation>>,
    failures: Mutex<Vec<Failure>>,
}

impl Context {
    fn begin_operation(&self, kind: RequestKind, gateway: usize) -> Operation {
        let (start_micros, outcome) =
            (self.start_time.elapsed().as_micros() as u64, Outcome::Succeeded);
        Operation {
            kind,
            gateway,
            start_micros,
            end_micros: 0,
            outcome,
            error: None,
            defect: None,
            accesses: vec![],
        }
    }

    fn record_failure(&self, gateway: usize, error: &RequestError) {
        let (time, message) = (self.start_time.elapsed(), error.message.clone());
        self.failures.lock().push(Failure { time, gateway, message });
    }

    /// Adds `operation` to the history with the outcome of `result`, and returns `result`.
    fn record_operation<T>(
        &self,
        mut operation: Operation,
        result: Result<T, RequestError>,
    ) -> Result<T, RequestError> {
        operation.end_micros = self.start_time.elapsed().as_micros() as u64;
        if let Err(error) = &result {
            if !(operation.kind == RequestKind::Replay && error.is_timeout()) {
                self.record_failure(operation.gateway, error);
            }
            operation.outcome = error.outcome;
            operation.error = Some(error.message.clone());
            if error.is_rejection() {
                operation.defect = Some("a valid request was rejected as invalid".into());
            }
        }
        self.history.lock().push(operation);
        result
    }

    /// Favours low indexes: those groups see races, and the others age into merged segments.
    fn choose_group(&self, generator: &mut SmallRng) -> usize {
        (generator.random::<f64>().powi(3) * self.options.group_count as f64) as usize
    }

    /// Each client has one gateway, so that a stalled gateway does not take the load off the others.
    async fn run_client(&self, index: usize, mut generator: SmallRng, stop: CancellationToken) {
        let gateway = index % self.gateways.len();
        let is_reader = index / self.gateways.len() % 4 == 3;
        let period = Duration::from_secs(self.options.client_count as u64) / self.options.max_rate;
        let mut ticker = tokio::time::interval(period);
        ticker.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut replay_candidate = None;
        while stop.run_until_cancelled(ticker.tick()).await.is_some() {
            let result = match generator.random_range(0..10_000) {
                _ if is_reader => {
                    let read = self.send_random_read(gateway, &mut generator);
                    tokio::time::timeout(READER_TIMEOUT, read).await.unwrap_or(Ok(()))
                }
                0 if self.options.requests_compactions => self.compact_index(gateway).await,
                1..8 => self.import_random_documents(gateway, &mut generator).await,
                8..3500 => {
                    self.send_random_update(gateway, &mut generator, &mut replay_candidate).await
                }
                _ => self.send_random_read(gateway, &mut generator).await,
            };
            if result.is_err() {
                tokio::time::sleep(ERROR_BACKOFF).await;
            }
        }
    }

    async fn read_group(&self, group: usize) -> Result<()> {
        let gateway = group % self.gateways.len();
        self.search_documents(gateway, Some(group), Filter::default()).await?;
        for document in 0..GROUP_SIZE {
            self.get_document(RequestKind::Get, gateway, group, document).await?;
            self.get_document(RequestKind::GetContent, gateway, group, document).await?;
        }
        Ok(())
    }
}

/// Running clients and their history.
pub struct Workload {
    context: Arc<Context>,
    clients: Mutex<JoinSet<()>>,
    stop: CancellationToken,
}

impl Workload {
    /// Imports every document under a fresh namespace, then starts the clients.
    pub async fn start(gateways: Vec<GatewayClient>, options: &WorkloadOptions) -> Result<Self> {
        ensure!(
            ![gateways.len(), options.client_count, options.group_count, options.max_rate as usize]
                .contains(&0),
            "gateways, clients, groups and rate must each be at least 1"
        );
        let context = Arc::new(Context {
            options: options.clone(),
            namespace: Namespace::new(rand::random::<u32>().into()),
            gateways,
            update_permits: (0..options.group_count)
                .map(|_| Semaphore::new(MAX_UNRESOLVED_UPDATES))
                .collect(),
            import_permits: (0..options.group_count).map(|_| Semaphore::new(1)).collect(),
            next_sequence: AtomicU32::new(1),
            start_time: Instant::now(),
            history: Mutex::default(),
            failures: Mutex::default(),
        });
        context.import_all_documents().await?;

        let mut generator = SmallRng::seed_from_u64(options.seed);
        let (mut clients, stop) = (JoinSet::new(), CancellationToken::new());
        for index in 0..options.client_count {
            let (context, generator, stop) =
                (context.clone(), SmallRng::from_rng(&mut generator), stop.clone());
            clients.spawn(async move { context.run_client(index, generator, stop).await });
        }
        Ok(Self { context, clients: clients.into(), stop })
    }

    /// Returns time zero of the history.
    pub fn get_start_time(&self) -> Instant {
        self.context.start_time
    }

    /// Waits until `count` updates and `count` searches that start from now have succeeded on every gateway.
    pub async fn wait_for_progress(&self, count: usize) -> Result<()> {
        let first_index = self.context.history.lock().len();
        let start_micros = self.context.start_time.elapsed().as_micros() as u64;
        retry_until_success("updates and searches on every gateway", || async {
            ensure!(
                self.context.update_permits.iter().any(|permits| permits.available_permits() > 0),
                "every group has {MAX_UNRESOLVED_UPDATES} unresolved updates, so the clients send \
                 no more; a longer campaign needs more --groups"
            );
            let history = self.context.history.lock();
            for gateway in 0..self.context.gateways.len() {
                for kind in [RequestKind::Put, RequestKind::Search] {
                    let mut attempts = history[first_index..].iter().filter(|operation| {
                        operation.gateway == gateway
                            && operation.kind == kind
                            && operation.start_micros > start_micros
                    });
                    let succeeded = attempts
                        .clone()
                        .filter(|operation| operation.outcome == Outcome::Succeeded)
                        .count();
                    let error = attempts.next_back().and_then(|operation| operation.error.as_ref());
                    ensure!(
                        succeeded >= count,
                        "{succeeded} of {count} {kind:?} on gateway {gateway}; last error {error:?}"
                    );
                }
            }
            Ok(())
        })
        .await
    }

    /// Returns the attempts that have failed since `start_time`, except those that a client abandoned.
    pub fn list_failures(&self, start_time: Duration) -> Vec<Failure> {
        let failures = self.context.failures.lock();
        failures.iter().filter(|failure| failure.time >= start_time).cloned().collect()
    }

    /// Returns within a few milliseconds after any gateway has acknowledged a put that starts from now.
    pub async fn wait_for_update(&self) -> Result<()> {
        let first_index = self.context.history.lock().len();
        let start_micros = self.context.start_time.elapsed().as_micros() as u64;
        let is_acknowledged = |operation: &Operation| {
            operation.kind == RequestKind::Put
                && operation.outcome == Outcome::Succeeded
                && operation.start_micros > start_micros
        };
        let deadline = Instant::now() + RECOVERY_TIMEOUT;
        while !self.context.history.lock()[first_index..].iter().any(is_acknowledged) {
            ensure!(Instant::now() < deadline, "no put succeeded within {RECOVERY_TIMEOUT:?}");
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        Ok(())
    }

    /// Stops the clients and reads everything back. Returns the history, and an error if the cluster is not live.
    pub async fn finish(mut self) -> (Vec<Operation>, Result<()>) {
        let mut liveness = self.wait_for_progress(1).await;
        self.stop_clients().await;
        if liveness.is_ok() {
            liveness = self.read_all_documents().await;
        }
        (self.into_history().await, liveness)
    }

    /// Stops the clients and returns the history.
    pub async fn into_history(mut self) -> Vec<Operation> {
        self.stop_clients().await;
        std::mem::take(&mut self.context.history.lock())
    }

    /// Starts a recorded import or compaction on `gateway`, so that a fault can interrupt it.
    pub fn start_import_or_compaction(&self, gateway: usize, mut generator: SmallRng) {
        let context = self.context.clone();
        self.clients.lock().spawn(async move {
            let _recorded = match generator.random() || !context.options.requests_compactions {
                true => context.import_random_documents(gateway, &mut generator).await,
                false => context.compact_index(gateway).await,
            };
        });
    }

    async fn stop_clients(&mut self) {
        self.stop.cancel();
        std::mem::take(self.clients.get_mut()).join_all().await;
    }

    /// Records a search of everything on each gateway, and a get of every document and content.
    pub async fn read_all_documents(&self) -> Result<()> {
        let context = &self.context;
        for gateway in 0..context.gateways.len() {
            let search =
                || async { Ok(context.search_documents(gateway, None, Filter::default()).await?) };
            retry_until_success("a search of all documents", search).await?;
        }
        stream::iter(0..context.options.group_count)
            .map(|group| {
                retry_until_success("a read of every document", move || context.read_group(group))
            })
            .buffer_unordered(context.options.client_count)
            .try_collect()
            .await
    }
}
