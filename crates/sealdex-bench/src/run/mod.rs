//! `sealdex bench run`: sends a request mix at each level of load, then checks the answers.
//!
//! Before the first step, the generator opens connections for 250 ms of its highest rate. With
//! `--start-at` it does so 2 s before that time, so a gateway that restarts until then is measured
//! from its first search, given `--warmup 0`. Each request goes to the gateway with the fewest in
//! flight, and to another if its connection fails. Unlike the CLI, the generator asks for
//! compressed replies from any gateway that is not on loopback.

mod archive_model;
mod background;
mod holds;
mod recorder;
mod schedule;
mod search;
mod step;
mod text_model;
mod update;
mod users;

use std::sync::Arc;
use std::time::{Duration, Instant};

use archive_model::ArchiveModel;
use search::{GeneratedModel, RealModel, SearchModel};
use step::RunContext;
use text_model::TextModel;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;
pub(crate) use update::UpdateTracker;
use update::{UpdateWriter, complete_reserved_updates};

use crate::arguments::{ArchiveOptions, Background, Mix, RunArguments};
use crate::http::GatewayPool;
use crate::report::{Load, RunReport, RunSettings, StepReport};
use crate::state::ModelState;
use crate::workload::{RealCorpus, TextSource, create_rng};
use crate::{BenchError, GatewaySettings};

const CONTROL_CONNECTION_LIMIT: usize = 64;
/// An open loop starts with enough connections for replies that take this long. Handshakes during a
/// measurement would add load and latency exactly when the cluster is slow.
const PRECONNECTED_SECONDS: f64 = 0.25;
/// Connections open this long before `--start-at`, so a gateway may restart until then.
const CONNECTION_LEAD_TIME: Duration = Duration::from_secs(2);

pub(crate) async fn run_workload(
    arguments: RunArguments,
    settings: &GatewaySettings,
) -> Result<(), BenchError> {
    // Started later by a blocking thread, the pool would inherit that thread's restricted cores.
    _ = rayon::ThreadPoolBuilder::new().build_global();
    if arguments.text_file.is_some() && arguments.mix != Mix::Text {
        return Err(BenchError::InvalidArguments("--text-file requires --mix text".to_owned()));
    }
    let is_archive = arguments.mix == Mix::Archive;
    if !is_archive && arguments.archive != ArchiveOptions::default() {
        let message =
            "--ranked-fraction, --no-facets and --positional-fraction require --mix archive";
        return Err(BenchError::InvalidArguments(message.to_owned()));
    }
    if is_archive
        && (arguments.content_bytes > 0 || arguments.background.contains(&Background::Commonest))
    {
        let message = "--mix archive takes neither --content-bytes nor --background commonest";
        return Err(BenchError::InvalidArguments(message.to_owned()));
    }
    match &arguments.file {
        None => run_on_generated_corpus(arguments, settings).await,
        Some(path) if arguments.mix == Mix::Real => {
            let model = RealModel::new(RealCorpus::read_file(path)?, arguments.check_fraction);
            let context = RunContext::new(arguments, settings, Arc::new(model), None)?;
            context.check_and_report(context.run_steps().await).await
        }
        Some(_) => Err(BenchError::InvalidArguments("--file requires --mix real".to_owned())),
    }
}

async fn run_on_generated_corpus(
    arguments: RunArguments,
    settings: &GatewaySettings,
) -> Result<(), BenchError> {
    let update_pool = GatewayPool::new(settings, arguments.connections.get())?;
    let is_archive = arguments.mix == Mix::Archive;
    let texts = TextSource::open_source(is_archive, arguments.text_file.as_deref())?;
    let users = Arc::<[_]>::from(match arguments.mix {
        Mix::Day => users::create_users(&update_pool, &arguments).await?,
        _ => Vec::new(),
    });
    let is_first_partition = arguments.partition.index == 0;
    let owns_holds = is_first_partition && arguments.mix == Mix::Day;
    if owns_holds {
        holds::place_holds(&update_pool).await?;
    }
    if let Some(start_time) = arguments.start_at {
        sleep(start_time.saturating_sub(recorder::get_unix_time() + CONNECTION_LEAD_TIME)).await;
    }
    let mut state_read_start = Instant::now();
    let mut state = ModelState::fetch_required(&update_pool).await?;
    if state.corpus.is_archive != is_archive {
        let message =
            "--mix archive, and no other mix, runs on the corpus of `bench load --archive`";
        return Err(BenchError::UnexpectedState(message.to_owned()));
    }
    let state_file = arguments.state_file.clone();
    let save_state =
        |state: ModelState| state_file.as_ref().map_or(Ok(()), |path| state.advance_file(path));
    save_state(state)?;
    if is_first_partition {
        complete_reserved_updates(&update_pool, texts.as_ref(), &mut state).await?;
        let update_load = Load::Rate(arguments.get_update_rate().into());
        update_pool.open_connections(count_initial_connections(update_load, 1)).await;
    }
    let tracker = Arc::new(UpdateTracker::new(&state));
    let writer = (is_first_partition && arguments.get_update_rate() > 0).then(|| {
        Arc::new(UpdateWriter::new(
            update_pool,
            tracker.clone(),
            texts.clone(),
            users.clone(),
            &arguments,
        ))
    });
    let model: Arc<dyn SearchModel> = match texts {
        Some(TextSource::Archive) => Arc::new(ArchiveModel::new(
            tracker.clone(),
            arguments.archive,
            arguments.check_fraction,
        )),
        Some(TextSource::Passages(passages)) => {
            Arc::new(TextModel::new(tracker.clone(), passages, arguments.check_fraction))
        }
        None => Arc::new(GeneratedModel::new(tracker.clone(), users, arguments.check_fraction)),
    };
    let context = RunContext::new(arguments, settings, model, writer.clone())?;

    let steps = if let Some(writer) = writer {
        context.run_steps_as_writer(writer).await?
    } else if is_first_partition {
        context.run_steps().await
    } else {
        let steps = tokio::select! {
            steps = context.run_steps() => steps,
            never = tracker.follow_writer(&context.control_pool, &mut state_read_start) => never,
        };
        tracker.observe_writer(&context.control_pool, &mut state_read_start).await?;
        steps
    };
    let save_result = save_state(tracker.get_state());
    let result = context.check_and_report(steps).await.and(save_result);
    if owns_holds {
        return result.and(holds::release_holds(&context.control_pool).await.map_err(Into::into));
    }
    result
}

fn count_initial_connections(load: Load, partition_count: u32) -> usize {
    match load {
        Load::Rate(rate) => {
            (rate / f64::from(partition_count) * PRECONNECTED_SECONDS).ceil() as usize
        }
        Load::Concurrency(concurrency) => concurrency,
    }
}

impl RunContext {
    fn new(
        arguments: RunArguments,
        settings: &GatewaySettings,
        model: Arc<dyn SearchModel>,
        writer: Option<Arc<UpdateWriter>>,
    ) -> Result<Arc<Self>, BenchError> {
        let search_pool = GatewayPool::new(settings, arguments.connections.get())?;
        let control_pool = GatewayPool::new(settings, CONTROL_CONNECTION_LIMIT)?;
        // The first query builds the generators' tables, which must not delay scheduled searches.
        model.clone().prepare_search(arguments.mix, &mut create_rng(0, 0));
        Ok(Arc::new(Self {
            arguments,
            search_pool,
            control_pool,
            model,
            writer,
            sent_searches: Default::default(),
        }))
    }

    async fn run_steps(self: &Arc<Self>) -> Vec<StepReport> {
        let arguments = &self.arguments;
        let loads: Vec<_> = if arguments.concurrency.is_empty() {
            arguments.rate.iter().map(|&rate| Load::Rate(rate)).collect()
        } else {
            arguments.concurrency.iter().map(|count| Load::Concurrency(count.get())).collect()
        };
        let connection_count = loads
            .iter()
            .map(|&load| count_initial_connections(load, arguments.partition.count))
            .max();
        self.search_pool.open_connections(connection_count.unwrap_or(0)).await;
        self.control_pool.open_connections(1).await;
        if let Some(start_time) = arguments.start_at {
            let now = recorder::get_unix_time();
            match start_time.checked_sub(now) {
                Some(delay) => sleep(delay).await,
                None => eprintln!("warning: starting {:.1?} after --start-at", now - start_time),
            }
        }
        let mut rng = create_rng(arguments.seed, arguments.partition.index.into());
        let mut steps = Vec::new();
        for load in loads {
            steps.push(step::run_step(self, load, &mut rng).await);
        }
        steps
    }

    async fn run_steps_as_writer(
        self: &Arc<Self>,
        writer: Arc<UpdateWriter>,
    ) -> Result<Vec<StepReport>, BenchError> {
        writer.extend_reservation(&self.control_pool).await?;
        let stop = CancellationToken::new();
        let (context, stopped) = (self.clone(), stop.clone().cancelled_owned());
        let reservation = AbortOnDropHandle::new(tokio::spawn(async move {
            writer.maintain_reservation(&context.control_pool, stopped).await
        }));
        let steps = self.run_steps().await;
        stop.cancel();
        if !matches!(timeout(self.arguments.timeout, reservation).await, Ok(Ok(Ok(())))) {
            eprintln!(
                "the model's state was not stored; the next run completes the reserved updates"
            );
        }
        Ok(steps)
    }

    async fn check_and_report(&self, steps: Vec<StepReport>) -> Result<(), BenchError> {
        let (arguments, model) = (&self.arguments, self.model.clone());
        let check =
            spawn_blocking(move || model.finish_check()).await.expect("the check does not panic");
        let settings = RunSettings {
            mix: arguments.mix,
            archive: arguments.archive,
            seed: arguments.seed,
            searches_per_request: arguments.searches_per_request.get(),
            update_rate: arguments.get_update_rate(),
            content_bytes: arguments.content_bytes,
            background: arguments.background.clone(),
            check_fraction: arguments.check_fraction,
            partition_count: arguments.partition.count,
        };
        let report =
            RunReport { settings, partitions: [arguments.partition.index].into(), steps, check };
        report.publish_results(arguments.report.as_deref())
    }
}
