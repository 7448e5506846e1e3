//! A workload of large data, which runs beside the ordinary one in a heavy campaign.

mod context;
mod corpus;
mod readers;
mod registers;
mod writers;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tokio::task::JoinSet;

use self::context::{Context, TRANSFER_TIMEOUT};
use self::corpus::{Corpus, LARGE_FILE_COUNT};
use self::registers::Registers;
use crate::checker::{Violation, ViolationKind};
use crate::cluster::Cluster;
use crate::report::Report;

const READ_INTERVAL: Duration = Duration::from_millis(300);
const SCAN_INTERVAL: Duration = Duration::from_secs(3);
const MAX_BACKUP_CHAIN_LENGTH: usize = 3;

/// The size of the large data.
#[derive(Clone, Debug, clap::Args)]
pub struct HeavyOptions {
    /// Imported documents. A tenth as many more are restored from backups
    #[arg(long = "documents", default_value_t = 300_000, value_parser = clap::value_parser!(u32).range(100..))]
    pub document_count: u32,
    /// Size of the largest files
    #[arg(long, default_value_t = 40_000_000)]
    pub max_content_bytes: usize,
    /// A directory of real files, which are uploaded instead of small generated ones
    #[arg(long = "files")]
    pub file_directory: Option<PathBuf>,
}

#[derive(Clone, Copy, Debug)]
enum Role {
    Importer,
    Restorer,
    Uploader,
    Searcher,
    Downloader,
    Scanner,
}

/// Running clients, which check each reply at once.
pub(crate) struct HeavyWorkload {
    context: Arc<Context>,
    clients: JoinSet<Result<()>>,
}

impl HeavyWorkload {
    /// Stores the documents and the large files, then starts the clients.
    pub async fn start(cluster: &Cluster, options: &HeavyOptions, seed: u64) -> Result<Self> {
        let directory = options.file_directory.as_deref();
        let corpus =
            Corpus::new(options.document_count as usize, options.max_content_bytes, directory)?;
        let context = Arc::new(Context {
            registers: Registers::new(corpus.files.end).into(),
            corpus,
            gateways: cluster.gateways.clone(),
            master_keys: cluster.master_keys.clone(),
            request_counts: Default::default(),
            errors: Default::default(),
            stop: Default::default(),
        });
        let mut generator = SmallRng::seed_from_u64(seed);
        context.import_documents(context.corpus.imported.clone(), &mut generator).await?;
        for number in context.corpus.files.clone().take(LARGE_FILE_COUNT) {
            context.upload_file(number, &mut generator).await?;
        }
        let mut clients = JoinSet::new();
        for role in [
            Role::Importer,
            Role::Restorer,
            Role::Uploader,
            Role::Searcher,
            Role::Downloader,
            Role::Scanner,
        ] {
            clients.spawn(run_client(context.clone(), role, SmallRng::from_rng(&mut generator)));
        }
        Ok(Self { context, clients })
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
        Role::Uploader => context.run_uploader(&mut generator).await,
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
