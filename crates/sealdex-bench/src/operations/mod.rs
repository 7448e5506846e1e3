//! `sealdex bench operations`: times single operations over each interface, and checks the results.
//!
//! The operations are searches of 1 to 12 keywords, empty results, a keyword being written, a
//! mostly deleted keyword, puts, gets, batches and the start of a gateway. Times include encoding
//! the request and parsing the reply, and for the CLI the start of the process. The CLI puts a
//! batch with `import`. The cluster must hold a loaded corpus.

mod documents;
mod interface;
mod searches;
mod startup;

use std::path::Path;
use std::time::{Duration, Instant};

use interface::{Call, CommandLine, Interface, Output};
use parking_lot::Mutex;
use sealdex_client::{Client, ClientConfig};

use crate::arguments::OperationsArguments;
use crate::check::{CheckSummary, RecordedSearch, check_searches, check_static_answer};
use crate::http::GatewayPool;
use crate::report::Latencies;
use crate::run::UpdateTracker;
use crate::state::ModelState;
use crate::workload::{Corpus, DocumentId};
use crate::{BenchError, GatewaySettings};

const MINIMUM_SAMPLE_COUNT: usize = 3;
const MAXIMUM_SAMPLE_COUNT: usize = 200;
const DELETE_BATCH_LENGTH: usize = 10_000;

/// What all scenarios share.
struct ScenarioContext {
    corpus: Corpus,
    /// HTTP comes first. It also prepares and removes the scenarios' documents.
    interfaces: Vec<Interface>,
    pool: GatewayPool,
    /// The time after which a scenario takes no further sample on one interface.
    time_limit: Duration,
    corpus_searches: Mutex<Vec<RecordedSearch>>,
    check: Mutex<CheckSummary>,
}

/// A fresh keyword and the IDs of the documents that a scenario gives it.
struct Namespace {
    keyword: String,
}

pub(crate) async fn time_operations<E: From<BenchError>>(
    arguments: &OperationsArguments,
    settings: &GatewaySettings,
    read_client_config: impl FnOnce(&Path) -> Result<ClientConfig, E>,
) -> Result<(), E> {
    let client_config = arguments.bundle.as_deref().map(read_client_config).transpose()?;
    Ok(run_scenarios(arguments, settings, client_config).await?)
}

async fn run_scenarios(
    arguments: &OperationsArguments,
    settings: &GatewaySettings,
    client_config: Option<ClientConfig>,
) -> Result<(), BenchError> {
    let pool = GatewayPool::new(settings, 1)?;
    let state = ModelState::fetch_required(&pool).await?;
    let update_log = UpdateTracker::new(&state).copy_log();
    let directory = tempfile::tempdir().map_err(BenchError::for_file(&std::env::temp_dir()))?;
    let mut interfaces = vec![
        Interface::Http(GatewayPool::new(settings, 2)?),
        Interface::CommandLine(CommandLine {
            settings: settings.clone(),
            directory: directory.path().into(),
        }),
    ];
    if let Some((bundle, config)) = arguments.bundle.as_ref().zip(client_config) {
        let gateway_time = startup::time_gateway_start(bundle, settings, directory.path()).await?;
        let start = Instant::now();
        let library = Interface::Library(Client::connect(config).await?);
        library.execute_call(startup::FIRST_SEARCH).await?;
        println!(
            "start until the first answer: gateway {gateway_time:.1?}, Client::connect {:.1?}\n",
            start.elapsed()
        );
        interfaces.push(library);
    }
    let names: Vec<_> = interfaces.iter().map(Interface::get_name).collect();
    println!(
        "| p50 / p99, ms (samples) | {} |\n|---|{}",
        names.join(" | "),
        "--:|".repeat(names.len())
    );
    let context = ScenarioContext {
        corpus: state.corpus,
        interfaces,
        pool,
        time_limit: arguments.duration,
        corpus_searches: Mutex::default(),
        check: Mutex::default(),
    };
    context.time_corpus_searches().await?;
    context.time_documents().await?;
    context.time_keyword_being_written().await?;
    context.time_batches().await?;
    context.time_mostly_deleted_keyword().await?;

    let mut check = context.check.into_inner();
    check.merge_from(check_searches(
        state.corpus,
        &update_log,
        context.corpus_searches.into_inner(),
    ));
    check.report_result()
}

impl ScenarioContext {
    /// Prints one row. `take_sample(interface, index)` returns the latency of one operation.
    async fn time_scenario(
        &self,
        name: &str,
        take_sample: impl AsyncFn(&Interface, usize) -> Result<Duration, BenchError>,
    ) -> Result<(), BenchError> {
        let mut cells = Vec::new();
        for interface in &self.interfaces {
            let (start, mut latencies, mut sample_count) =
                (Instant::now(), Latencies::default(), 0);
            while sample_count < MINIMUM_SAMPLE_COUNT
                || sample_count < MAXIMUM_SAMPLE_COUNT && start.elapsed() < self.time_limit
            {
                latencies.record_latency(take_sample(interface, sample_count).await?);
                sample_count += 1;
            }
            let [p50, p99, ..] = latencies.compute_percentiles();
            cells.push(format!("{p50:.2} / {p99:.2} ({sample_count})"));
        }
        println!("| {name} | {} |", cells.join(" | "));
        Ok(())
    }

    /// Times a search for the keyword of `namespace`, which must match exactly `expected`.
    async fn time_namespace_search(
        &self,
        interface: &Interface,
        namespace: &Namespace,
        expected: &[u32],
    ) -> Result<Duration, BenchError> {
        let keywords = [namespace.keyword.as_str()];
        let (latency, output) =
            time_call(interface, Call::Search { keywords: &keywords, limit: None }).await?;
        self.check.lock().record_result(&keywords, check_static_answer(output.answer, expected));
        Ok(latency)
    }

    /// Checks that exactly the documents `0..document_count` of `namespace` exist.
    async fn check_namespace(
        &self,
        namespace: &Namespace,
        document_count: u32,
    ) -> Result<(), BenchError> {
        let expected: Vec<_> = (0..document_count).collect();
        self.time_namespace_search(&self.interfaces[0], namespace, &expected).await.map(drop)
    }

    async fn delete_documents(&self, ids: &[String]) -> Result<(), BenchError> {
        for ids in ids.chunks(DELETE_BATCH_LENGTH) {
            self.interfaces[0].execute_call(Call::Delete { ids }).await?;
        }
        Ok(())
    }
}

impl Namespace {
    fn generate() -> Self {
        Self { keyword: format!("bench{:012x}", rand::random::<u64>() >> 16) }
    }

    fn get_id(&self, number: u32) -> String {
        format!("{}_{}", self.keyword, DocumentId::new(number).as_str())
    }

    fn list_ids(&self, numbers: impl IntoIterator<Item = u32>) -> Vec<String> {
        numbers.into_iter().map(|number| self.get_id(number)).collect()
    }
}

async fn time_call(
    interface: &Interface,
    call: Call<'_>,
) -> Result<(Duration, Output), BenchError> {
    let start = Instant::now();
    let output = interface.execute_call(call).await?;
    Ok((start.elapsed(), output))
}
