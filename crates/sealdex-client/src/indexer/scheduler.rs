//! Starts the seals, merges, rebuilds and purges that are due.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use futures::FutureExt;
use rand::seq::SliceRandom;
use sealdex_protocol::command::Task;
use sealdex_protocol::state::ClusterState;
use sealdex_transport::panics::catch_panic;
use sealdex_transport::runtimes::{get_bulk_runtime, get_large_runtime};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use super::row_runs::plan_row_merges;
use super::seal_schedule::{SEAL_BYTES, SealSchedule};
use super::workers::MAX_SMALL_WEIGHT;
use super::{FAILURE_BACKOFF, Indexer, MergePlan, policy};
use crate::cluster::POLL_INTERVAL;
use crate::snapshot::CatalogView;
use crate::{Error, Result};

/// During an import or an outage, a large merge waits until it has this many inputs.
const MIN_INPUTS_WHILE_BUSY: usize = 48;
/// The first purge starts after this long, or at once if the cluster's last one is overdue.
const FIRST_PURGE_DELAY: Duration = Duration::from_secs(60);

/// With several, the transfers of one overlap the build of another. Memory may allow fewer.
const MAX_LARGE_REBUILDS: usize = 3;
/// After the start of a large rebuild, idle gateways have this long to claim the other lost segments.
const LARGE_REBUILD_INTERVAL: Duration = Duration::from_secs(1);

/// Searches fail until these end, so they do not share the permits of merges.
struct LargeRebuilds {
    permits: Arc<Semaphore>,
    next_start_time: Instant,
}

/// Identifies `plan` by its heaviest input, which stays the same while seals add others.
fn get_merge_item(plan: &MergePlan) -> String {
    plan.inputs.last().map(ToString::to_string).unwrap_or_default()
}

impl Indexer {
    pub(super) async fn schedule_tasks(self: Arc<Self>) {
        let (seal_permit, purge_permit) =
            (Arc::new(Semaphore::new(1)), Arc::new(Semaphore::new(1)));
        let mut scrub_permits = HashMap::default();
        let mut rebuilds = LargeRebuilds {
            permits: Arc::new(Semaphore::new(MAX_LARGE_REBUILDS)),
            next_start_time: Instant::now(),
        };
        let purge_interval = Duration::from_secs(self.config.purge_deadline_seconds) / 8;
        let mut next_purge = Instant::now() + purge_interval.min(FIRST_PURGE_DELAY);
        let mut has_purged = false;
        let mut seals = SealSchedule::new(self.get_seal_bytes(), purge_interval, Instant::now());
        loop {
            sleep(POLL_INTERVAL).await;
            let is_throttled = self.is_throttled();
            self.cluster.context.connections.get_upload_window().set_enabled(is_throttled);
            self.cluster.context.connections.get_download_window().set_enabled(is_throttled);
            // The timers of a client that keeps restarting never expire.
            let is_purge_overdue = !has_purged && self.is_purge_overdue(purge_interval);
            self.start_seal(&mut seals, &seal_permit, is_purge_overdue);
            if is_purge_overdue || Instant::now() >= next_purge {
                has_purged = true;
                next_purge = Instant::now() + purge_interval;
                self.start_task(("purge", String::new()), &purge_permit, |indexer| async move {
                    indexer.run_periodic_purge().await.map(|()| true)
                });
            }
            self.start_rebuilds_and_merges(&mut rebuilds);
            self.start_scrubs(&mut scrub_permits);
        }
    }

    /// Starts the seal that `schedule` finds due. With `is_forced`, any update makes one due.
    fn start_seal(
        self: &Arc<Self>,
        schedule: &mut SealSchedule,
        permit: &Arc<Semaphore>,
        is_forced: bool,
    ) {
        let now = Instant::now();
        let (task, tail_bytes) = self
            .cluster
            .read_state(|state| (schedule.select_task(state, now, is_forced), state.tail_bytes));
        self.watchdog.set_unsealed_time(schedule.get_unsealed_time(now));
        if tail_bytes >= SEAL_BYTES {
            self.write_load.record_large_tail();
        }
        // A failure no longer counts once any client has sealed that update.
        let get_item = |state: &ClusterState| {
            format!("update {}", state.tail.front().map_or(0, |entry| entry.index))
        };
        let item = self.cluster.read_state(get_item);
        self.cluster.task_failures.retain_items("seal", |failed| failed == item);
        let Some(task) = task else { return };
        self.start_task_on(get_large_runtime(), ("seal", item), permit, |indexer| async move {
            indexer.claim_delay.wait_before_claim().await;
            indexer.run_seal(task).await
        });
    }

    /// Has each server check one replica that has failed a search. If all replicas of a segment have
    /// failed, it is rebuilt instead.
    fn start_scrubs(self: &Arc<Self>, permits: &mut HashMap<u16, Arc<Semaphore>>) {
        let invalid = self.cluster.servers.list_invalid_replicas();
        let get_item = |number| format!("server {number}");
        self.cluster.task_failures.retain_items("scrub", |item| {
            invalid.iter().any(|(_, member)| get_item(member.id.number) == item)
        });
        for (segment, member) in invalid {
            if member.is_down || !self.cluster.servers.has_usable_replica(&segment) {
                continue;
            }
            let number = member.id.number;
            let permit = permits.entry(number).or_insert_with(|| Arc::new(Semaphore::new(1)));
            self.start_task(("scrub", get_item(number)), permit, |indexer| async move {
                let result = indexer.cluster.servers.scrub_replica(&segment, &member).await;
                result.map(|()| true).map_err(|error| Error::Unavailable {
                    reason: format!(
                        "server {number} did not check segment {}: {error}",
                        segment.id
                    ),
                })
            });
        }
    }

    /// Tries the tasks in random order, so that clients seldom compete for the same one.
    fn start_rebuilds_and_merges(self: &Arc<Self>, rebuilds: &mut LargeRebuilds) {
        let catalog = self.snapshots.get_cached_catalog();
        let mut lost = Vec::from_iter(catalog.runs.iter().filter(|run| self.is_segment_lost(run)));
        let is_rebuilding = !lost.is_empty();
        let mut plans = self.plan_due_merges(&catalog);
        plans.extend(plan_row_merges(&catalog));
        let failures = &self.cluster.task_failures;
        failures.retain_items("rebuild", |id| lost.iter().any(|run| run.run.id.to_string() == id));
        failures.retain_items("merge", |id| plans.iter().any(|plan| get_merge_item(plan) == id));
        self.cluster.read_state(|state| {
            // With many servers down, a new object costs up to one copy on each survivor.
            let members = &state.membership.members;
            let is_degraded = members.len() > 9
                && members.iter().filter(|member| member.is_down).count() * 4 > members.len();
            let is_migrating = catalog.runs.iter().any(|run| run.is_outdated());
            let is_busy =
                !is_migrating && (is_rebuilding || is_degraded || state.has_task(&Task::Import));
            lost.retain(|run| !state.is_run_claimed(run.run.id));
            policy::pace_merges(&mut plans, |run| state.is_run_claimed(run));
            plans.retain(|plan| {
                let can_wait = plan.weight > MAX_SMALL_WEIGHT
                    && plan.inputs.len() < MIN_INPUTS_WHILE_BUSY
                    && !plan.is_purge;
                let is_claimed = plan.inputs.iter().any(|&run| state.is_run_claimed(run));
                !(is_claimed || (is_busy && can_wait))
            });
        });
        lost.shuffle(&mut rand::rng());
        plans.shuffle(&mut rand::rng());
        for run in lost {
            let id = run.run.id;
            let mut permits = self.get_merge_permits(0);
            if run.descriptor.pair_count > MAX_SMALL_WEIGHT {
                permits = &rebuilds.permits;
                let is_idle = permits.available_permits() == MAX_LARGE_REBUILDS;
                if !is_idle && Instant::now() < rebuilds.next_start_time {
                    continue;
                }
                rebuilds.next_start_time = Instant::now() + LARGE_REBUILD_INTERVAL;
            }
            self.start_task(("rebuild", id.to_string()), permits, move |indexer| async move {
                indexer.rebuild_segment(id).await
            });
        }
        for plan in plans {
            let permits = self.get_merge_permits(plan.weight);
            self.start_task(("merge", get_merge_item(&plan)), permits, |indexer| async move {
                indexer.claim_delay.wait_before_claim().await;
                indexer.merge_runs(&plan).await
            });
        }
    }

    /// Plans the merges of the `cached` catalog, but those of runs without a segment in the latest one.
    /// Every gateway indexes each such run before its snapshot has it. If their merges waited for
    /// that, a gateway that is behind would have ever more of them to index.
    fn plan_due_merges(&self, cached: &CatalogView) -> Vec<MergePlan> {
        let mut plans = self.plan_merges(cached, 0);
        let latest = self.snapshots.get_opened_catalog();
        if let Some(latest) = latest.filter(|latest| latest.source.version > cached.source.version)
        {
            let lacks_segments = |catalog: &CatalogView, plan: &MergePlan| {
                plan.inputs
                    .iter()
                    .flat_map(|&id| catalog.get_run(id))
                    .all(|run| !run.run.has_segment())
            };
            plans.retain(|plan| !lacks_segments(cached, plan));
            plans.extend(
                self.plan_merges(&latest, 0)
                    .into_iter()
                    .filter(|plan| lacks_segments(&latest, plan)),
            );
        }
        plans
    }

    /// Starts a task in the background if one of `permits` is free, unless it is backing off. `key` has
    /// its name and its item in [`TaskFailures`](crate::TaskFailures).
    fn start_task<F: Future<Output = Result<bool>> + Send + 'static>(
        self: &Arc<Self>,
        key: (&'static str, String),
        permits: &Arc<Semaphore>,
        create_task: impl FnOnce(Arc<Self>) -> F,
    ) {
        self.start_task_on(get_bulk_runtime(), key, permits, create_task);
    }

    fn start_task_on<F: Future<Output = Result<bool>> + Send + 'static>(
        self: &Arc<Self>,
        runtime: &Handle,
        (name, item): (&'static str, String),
        permits: &Arc<Semaphore>,
        create_task: impl FnOnce(Arc<Self>) -> F,
    ) {
        let cluster = self.cluster.clone();
        if !cluster.task_failures.is_due(name, &item) {
            return;
        }
        let Ok(permit) = permits.clone().try_acquire_owned() else { return };
        let (task, started) = (create_task(self.clone()), Instant::now());
        self.cluster.context.spawn_task_on(runtime, async move {
            let result = catch_panic(task.boxed()).await.unwrap_or_else(|panic| Err(panic.into()));
            // With `false`, another client has claimed the task, which may fail there too.
            if !matches!(result, Ok(false)) {
                cluster.task_failures.record_urgent_attempt(name, &item, &result);
            }
            match result {
                Ok(true) => tracing::info!(task = name, elapsed = ?started.elapsed(), "finished"),
                Ok(false) => {}
                Err(error) => {
                    tracing::warn!(task = name, %error, "failed");
                    sleep(FAILURE_BACKOFF).await;
                }
            }
            drop(permit);
        });
    }
}
