//! One step of a run: a warm-up and a measured period at one level of load.

use std::collections::BTreeSet;
use std::hash::BuildHasher;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::quality::FixedState;
use parking_lot::Mutex;
use rand::SeedableRng;
use sealdex_transport::runtimes::{get_bulk_runtime, get_large_runtime};
use tokio::sync::oneshot;
use tokio::time::{sleep, sleep_until, timeout_at};
use tokio_util::task::TaskTracker;

use super::background::send_background_request;
use super::recorder::Recorder;
use super::schedule::spawn_arrivals;
use super::search::{PreparedSearch, SearchModel, fetch_answers};
use super::update::UpdateWriter;
use crate::RequestError;
use crate::arguments::{Background, Mix, RunArguments};
use crate::http::GatewayPool;
use crate::report::{Load, RequestKind, StepReport};
use crate::status::StatusSample;
use crate::workload::WorkloadRng;

/// The pause of a closed loop after a failed request.
const ERROR_DELAY: Duration = Duration::from_millis(10);
/// With `--no-repeats`, a mix counts as exhausted after this many repeats in a row.
const MAX_REJECTED_REPEATS: usize = 1000;

/// What all steps of a run share.
pub(super) struct RunContext {
    pub arguments: RunArguments,
    pub search_pool: GatewayPool,
    /// Separate connections, so that status and state requests never queue behind searches.
    pub control_pool: GatewayPool,
    pub model: Arc<dyn SearchModel>,
    /// `None` if this process sends no updates.
    pub writer: Option<Arc<UpdateWriter>>,
    /// Hashes of the bodies of the searches so far, with `--no-repeats`.
    pub sent_searches: Mutex<BTreeSet<u64>>,
}

struct Step {
    context: Arc<RunContext>,
    /// The time in which requests are scheduled, the warm-up included.
    period: Range<Instant>,
    recorder: Recorder,
}

pub(super) async fn run_step(
    context: &Arc<RunContext>,
    load: Load,
    rng: &mut WorkloadRng,
) -> StepReport {
    let arguments = &context.arguments;
    let warmup_start = Instant::now();
    let start = warmup_start + arguments.warmup;
    let step = Arc::new(Step {
        context: context.clone(),
        period: warmup_start..start + arguments.duration,
        recorder: Recorder::new(start, arguments.timeout),
    });
    let search_tasks = step.spawn_searches(load, rng);
    let other_tasks = step.spawn_updates_and_background(rng);

    sleep_until(start.into()).await;
    let fetch_sample = || StatusSample::fetch_from_gateways(&context.control_pool);
    let (initial_sample, seconds) = tokio::join!(fetch_sample(), async {
        search_tasks.wait().await;
        start.elapsed().as_secs_f64()
    });
    let usage =
        fetch_sample().await.and_then(|sample| Ok(sample.compute_usage_since(&initial_sample?)));
    other_tasks.wait().await;

    let mut report = StepReport {
        load,
        seconds,
        searches_per_second: 0.0,
        searches_per_cpu_second: None,
        search_cost: None,
        measurements: step.recorder.take_measurements(),
        usage: usage.inspect_err(|error| eprintln!("GET /v1/status failed: {error}")).ok(),
    };
    report.update_rates(arguments.partition.count == 1);
    report
}

impl Step {
    fn spawn_searches(self: &Arc<Self>, load: Load, rng: &mut WorkloadRng) -> TaskTracker {
        let tasks = TaskTracker::new();
        let arguments = &self.context.arguments;
        let (mix, group_size) = (arguments.mix, arguments.searches_per_request.get());
        match load {
            Load::Rate(total_rate) => {
                let rate = total_rate / f64::from(arguments.partition.count) / group_size as f64;
                let step = self.clone();
                spawn_arrivals(
                    &tasks,
                    self.period.clone(),
                    rate,
                    split_rng(rng),
                    move |scheduled, rng| {
                        let (step, searches) =
                            (step.clone(), step.prepare_searches(mix, group_size, rng));
                        async move {
                            step.run_searches(searches, scheduled, true).await;
                        }
                    },
                );
            }
            Load::Concurrency(concurrency) => {
                for _ in 0..concurrency.div_ceil(group_size) {
                    tasks.spawn(self.clone().repeat_searches(mix, true, split_rng(rng)));
                }
            }
        }
        tasks.close();
        tasks
    }

    fn spawn_updates_and_background(self: &Arc<Self>, rng: &mut WorkloadRng) -> TaskTracker {
        let tasks = TaskTracker::new();
        let arguments = &self.context.arguments;
        if let Some(writer) = self.context.writer.clone() {
            let (step, rate) = (self.clone(), f64::from(arguments.get_update_rate()));
            spawn_arrivals(
                &tasks,
                self.period.clone(),
                rate,
                split_rng(rng),
                move |scheduled, _| step.clone().send_update(writer.clone(), scheduled),
            );
        }
        for background in arguments.background.iter().filter(|_| arguments.partition.index == 0) {
            let step = self.clone();
            // On runtimes of lower priority, so that the generator's share of this work does not
            // delay the searches that it measures.
            let kind = match background {
                Background::Commonest => {
                    let streams = step.repeat_searches(Mix::Commonest, false, split_rng(rng));
                    tasks.spawn_on(streams, get_large_runtime());
                    continue;
                }
                Background::Compact => RequestKind::Compact,
                Background::Import => RequestKind::Import,
                Background::Batch => RequestKind::Batch,
            };
            tasks.spawn_on(step.repeat_maintenance(kind), get_bulk_runtime());
        }
        tasks.close();
        tasks
    }

    fn prepare_searches(
        &self,
        mix: Mix,
        count: usize,
        rng: &mut WorkloadRng,
    ) -> Vec<PreparedSearch> {
        let RunContext { arguments, model, sent_searches, .. } = &*self.context;
        let is_allowed = |search: &PreparedSearch| {
            if !arguments.no_repeats {
                return true;
            }
            // Each query belongs to one partition, so no two partitions send the same one.
            let hash = hash_search(&search.request.body);
            hash % u64::from(arguments.partition.count) == u64::from(arguments.partition.index)
                && sent_searches.lock().insert(hash)
        };
        let mut searches = std::iter::repeat_with(|| model.clone().prepare_search(mix, rng));
        let prepare_search = |_| {
            let search = searches.by_ref().take(MAX_REJECTED_REPEATS).find(is_allowed);
            search.expect("--no-repeats needs a mix with more distinct queries")
        };
        (0..count).map(prepare_search).collect()
    }

    async fn repeat_searches(self: Arc<Self>, mix: Mix, is_foreground: bool, mut rng: WorkloadRng) {
        let group_size =
            if is_foreground { self.context.arguments.searches_per_request.get() } else { 1 };
        while Instant::now() < self.period.end {
            let searches = self.prepare_searches(mix, group_size, &mut rng);
            if !self.run_searches(searches, Instant::now(), is_foreground).await {
                sleep(ERROR_DELAY).await;
            }
        }
    }

    /// Sends `searches` in one request, and records their latencies and answers. Returns whether
    /// the request succeeded.
    async fn run_searches(
        &self,
        searches: Vec<PreparedSearch>,
        scheduled: Instant,
        is_foreground: bool,
    ) -> bool {
        // Keeps the generator's searches off the cores of builds, and its own imports on them.
        sealdex_transport::priority::record_read();
        let RunContext { search_pool, model, arguments, .. } = &*self.context;
        let (start, deadline) = (Instant::now(), scheduled + arguments.timeout);
        let answers = search_pool
            .send_with_failover(|gateway| fetch_answers(gateway, &**model, &searches, deadline))
            .await;
        let end = Instant::now();
        let (mut answers, error) = match answers {
            Ok(answers) => (answers.into_iter(), None),
            Err(ref error) => (Vec::new().into_iter(), Some(error)),
        };
        for search in searches {
            let mut id_count = 0;
            if let Some(answer) = answers.next() {
                id_count = answer.numbers.len();
                (search.handle_answer)(answer, start..end);
            }
            if is_foreground {
                let kinds = [RequestKind::Search, search.kind];
                self.recorder.record_request(&kinds, scheduled..end, error);
                self.recorder.record_search_details(scheduled, start, id_count);
            } else {
                self.recorder.record_request(&[search.kind], scheduled..end, error);
            }
        }
        error.is_none()
    }

    async fn send_update(self: Arc<Self>, writer: Arc<UpdateWriter>, scheduled: Instant) {
        let deadline = scheduled + self.context.arguments.timeout;
        let (sender, receiver) = oneshot::channel();
        // A detached task, because retries may outlast the step.
        tokio::spawn(async move {
            writer.send_next_update(deadline, |error| drop(sender.send(error))).await
        });
        let error = match timeout_at(deadline.into(), receiver).await {
            Ok(Ok(error)) => error,
            _ => Some(RequestError::Timeout),
        };
        self.recorder.record_request(
            &[RequestKind::Update],
            scheduled..Instant::now(),
            error.as_ref(),
        );
    }

    /// Repeats imports, batches or compactions over the measured period.
    async fn repeat_maintenance(self: Arc<Self>, kind: RequestKind) {
        sleep(self.context.arguments.warmup).await;
        while Instant::now() < self.period.end {
            let (gateway, start) = (self.context.control_pool.select_gateway(), Instant::now());
            let result = send_background_request(gateway, kind).await;
            self.recorder.record_request(&[kind], start..Instant::now(), result.as_ref().err());
            if result.is_err() {
                sleep(ERROR_DELAY).await;
            }
        }
    }
}

/// Hashes the JSON `body` of a search. The order of its keywords does not matter.
fn hash_search(body: &[u8]) -> u64 {
    let hashes = body.split(|&byte| byte == b'"').map(|part| FixedState::default().hash_one(part));
    hashes.fold(0, u64::wrapping_add)
}

fn split_rng(rng: &mut WorkloadRng) -> WorkloadRng {
    WorkloadRng::from_rng(rng)
}
