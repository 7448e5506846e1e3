//! A workload of large data, which runs beside the ordinary one in a heavy campaign.

mod context;
mod corpus;
mod options;
mod readers;
mod registers;
mod space;
mod writers;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tokio::task::JoinSet;

use self::context::{Context, TRANSFER_TIMEOUT};
use self::corpus::Corpus;
pub use self::options::HeavyOptions;
use self::registers::Registers;
use crate::checker::{Violation, ViolationKind};
use crate::cluster::{Cluster, NodeId};
use crate::report::Report;

const READ_INTERVAL: Duration = Duration::from_millis(300);
const SCAN_INTERVAL: Duration = Duration::from_secs(3);
const MAX_BACKUP_CHAIN_LENGTH: usize = 3;
const MAX_INITIAL_UPLOADS: usize = 4;
const INITIAL_LABEL_CHANGE_COUNT: usize = 50;

#[derive(Clone, Copy, Debug)]
enum Role {
    Importer,
    Restorer,
    Uploader { index: usize, uploader_count: usize },
    Relabeler,
    SpaceMonitor,
    Searcher,
    Downloader,
    Scanner,
}

/// Running clients, which check each reply at once.
pub(crate) struct HeavyWorkload {
    context: Arc<Context>,
    clients: JoinSet<Result<()>>,
    pub options: HeavyOptions,
    generator: SmallRng,
}

impl HeavyWorkload {
    /// Stores the documents and the files, and changes some of their labels.
    pub async fn prepare(cluster: &mut Cluster, options: &HeavyOptions, seed: u64) -> Result<Self> {
        let corpus = Corpus::new(options)?;
        let servers = cluster.list_nodes().into_iter().filter(|node| node.is_server());
        let get_directory = |node: NodeId| cluster.get_node(node).disk.get_directory().to_owned();
        let server_directories = servers.map(get_directory).collect();
        let context = Arc::new(Context {
            registers: Registers::new(corpus.files.end).into(),
            corpus,
            gateways: cluster.gateways.clone(),
            master_keys: cluster.master_keys.clone(),
            server_directories,
            last_export_bytes: Default::default(),
            request_counts: Default::default(),
            errors: Default::default(),
            stop: Default::default(),
        });
        let mut generator = SmallRng::seed_from_u64(seed);
        context.import_documents(context.corpus.imported.clone(), &mut generator).await?;
        let uploads = context.corpus.files.clone().map(|number| {
            let (context, mut generator) = (&context, SmallRng::from_rng(&mut generator));
            async move { context.upload_file(number, &mut generator).await }
        });
        stream::iter(uploads).buffer_unordered(MAX_INITIAL_UPLOADS).try_collect::<()>().await?;
        for _ in 0..INITIAL_LABEL_CHANGE_COUNT {
            context.change_label(&mut generator).await?;
        }
        Ok(Self { context, clients: JoinSet::new(), options: options.clone(), generator })
    }

    pub fn start_clients(&mut self) {
        let uploader_count = self.options.uploader_count.into();
        let uploaders = (0..uploader_count).map(|index| Role::Uploader { index, uploader_count });
        for role in uploaders.chain([
            Role::Importer,
            Role::Restorer,
            Role::Relabeler,
            Role::SpaceMonitor,
            Role::Searcher,
            Role::Downloader,
            Role::Scanner,
        ]) {
            let generator = SmallRng::from_rng(&mut self.generator);
            self.clients.spawn(run_client(self.context.clone(), role, generator));
        }
    }

    /// Whether a client has found a violation.
    pub fn has_failed(&self) -> bool {
        self.context.stop.is_cancelled()
    }

    /// Stops the clients and reads everything back. Returns the counts and violations.
    pub async fn finish(mut self, is_cluster_healed: bool) -> Report {
        self.context.stop.cancel();
        let mut results = Vec::new();
        if is_cluster_healed {
            let result = tokio::time::timeout(2 * TRANSFER_TIMEOUT, self.read_everything()).await;
            results.push(result.context("the heavy clients did not finish").flatten());
        }
        results.extend(std::iter::from_fn(|| self.clients.try_join_next()).map(|result| result?));
        let mut report = Report::default();
        for error in results.into_iter().filter_map(Result::err) {
            let kind = error
                .downcast_ref()
                .map_or(ViolationKind::InvalidReply, |found: &Violation| found.kind);
            report.add_violations(kind, [format!("{error:#}")]);
        }
        let counts = self.context.request_counts.lock();
        report
            .request_counts
            .extend(counts.iter().map(|(kind, counts)| (kind.to_string(), *counts)));
        self.context.errors.lock().iter().for_each(|error| report.count_error(error));
        report
    }

    /// Without faults, every read must succeed.
    async fn read_everything(&mut self) -> Result<()> {
        while let Some(result) = self.clients.join_next().await {
            result??;
        }
        let context = &self.context;
        let describe_failure =
            || format!("a final read failed: {:?}", context.errors.lock().last());
        for gateway in &context.gateways {
            ensure!(context.check_search(gateway, 0).await?, describe_failure());
        }
        let gateway = &context.gateways[0];
        ensure!(context.check_export(gateway).await?, describe_failure());
        if self.options.purge_deadline_seconds.is_some() {
            context.wait_for_collection(gateway).await?;
            ensure!(context.check_export(gateway).await?, describe_failure());
        }
        ensure!(context.check_backup(gateway, &mut Vec::new()).await?, describe_failure());
        Ok(())
    }
}

async fn run_client(context: Arc<Context>, role: Role, mut generator: SmallRng) -> Result<()> {
    // A client ends early only after a violation.
    let _stop_others = context.stop.drop_guard_ref();
    let result = match role {
        Role::Importer => context.run_importer(&mut generator).await,
        Role::Restorer => context.run_restorer(&mut generator).await,
        Role::Uploader { index, uploader_count } => {
            context.run_uploader((index, uploader_count), &mut generator).await
        }
        Role::Relabeler => context.run_relabeler(&mut generator).await,
        Role::SpaceMonitor => context.run_space_monitor().await,
        _ => run_reader(&context, role, &mut generator).await,
    };
    result.with_context(|| format!("{role:?}"))
}

async fn run_reader(context: &Context, role: Role, generator: &mut SmallRng) -> Result<()> {
    let interval = if matches!(role, Role::Scanner) { SCAN_INTERVAL } else { READ_INTERVAL };
    let mut backups = Vec::new();
    while context.wait_for_next_step(interval).await {
        let gateway = context.gateways.choose(generator).expect("a cluster has a gateway");
        if backups.len() == MAX_BACKUP_CHAIN_LENGTH {
            backups.clear();
        }
        let [first, second]: [u8; 2] = generator.random();
        match role {
            Role::Searcher => context.check_search(gateway, first & second).await?,
            Role::Downloader => {
                context.check_content(gateway, context.choose_file(generator)).await?
            }
            _ if generator.random() => context.check_export(gateway).await?,
            _ => context.check_backup(gateway, &mut backups).await?,
        };
    }
    Ok(())
}
