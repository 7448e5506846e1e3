//! The loop in which a gateway follows the [`OwnerTable`], loads its slots and proposes changes.

use std::sync::Arc;
use std::time::{Duration, Instant};

use sealdex_protocol::zone::Zone;
use sealdex_transport::runtimes::get_large_runtime;
use tokio_util::task::AbortOnDropHandle;

use super::balance::OWNER_COUNT;
use super::planner::{Holdings, Planner};
use super::preload::MAX_CONCURRENT_PRELOADS;
use super::probes::{self, MAX_ROUND_TIME, list_registered, probe_gateways};
use super::routing::HolderRank;
use super::setting::OwnerSetting;
use super::table::{OwnerTable, get_slot_index};
use crate::Result;
use crate::snapshot::{CatalogView, LocalShards, Snapshots};

const TICK_INTERVAL: Duration = Duration::from_millis(200);
/// After this many, a load checks again which runs are required.
const MAX_RUNS_PER_LOAD: usize = 16;
/// While searches fail, runs are loaded as fast as at a start.
const MAX_CONCURRENT_URGENT_LOADS: usize = 8;
/// A gateway holds all indexes again once they are below this share of its limit.
const RECOMBINATION_PERCENT: u64 = 70;

pub(crate) struct Controller {
    snapshots: Arc<Snapshots>,
    planner: Planner,
    /// When the slots were last planned.
    plan_time: Instant,
    setting: OwnerSetting,
    /// The size of all indexes above which this gateway holds only some.
    limit_bytes: u64,
    /// Whether all indexes fit in this gateway's memory.
    can_hold_all: bool,
    /// Whether `can_hold_all` follows from an estimate of their size.
    has_estimate: bool,
    /// A gateway accepts calls only after its first load. Until then it judges no other, because
    /// after a restart of the cluster those are loading too.
    has_loaded: bool,
    probe: BackgroundTask,
    load: BackgroundTask,
    /// Loads the runs that no gateway serves, without waiting for `load`.
    urgent_load: BackgroundTask,
    write: BackgroundTask,
}

/// At most one instance of a task.
#[derive(Default)]
struct BackgroundTask(Option<AbortOnDropHandle<()>>);

impl BackgroundTask {
    fn start_unless_running(&mut self, task: impl Future<Output = Result<()>> + Send + 'static) {
        if self.0.as_ref().is_none_or(AbortOnDropHandle::is_finished) {
            self.0 = Some(AbortOnDropHandle::new(get_large_runtime().spawn(async {
                if let Err(error) = task.await {
                    tracing::debug!(%error, "a step of dividing the indexes has failed");
                }
            })));
        }
    }
}

impl Controller {
    /// Call this before `snapshots` follow the log, so that they load no foreign index.
    pub fn start(
        snapshots: Arc<Snapshots>,
        zone: Option<Zone>,
        limit_bytes: Option<u64>,
    ) -> Result<()> {
        probes::register_handlers(&snapshots, zone.clone());
        let cluster = snapshots.cluster.clone();
        let mut setting = OwnerSetting::default();
        setting.refresh_value(&cluster)?;
        if let Some(table) = &setting.table {
            let is_owned =
                |index| table.iter_owners(index).any(|key| key == cluster.context.fingerprint);
            snapshots.routing.set_table(table.clone());
            snapshots.set_local_shards(LocalShards::new(table.count_slots(), is_owned));
        }
        let (can_hold_all, has_loaded) = (setting.table.is_none(), false);
        let limit_bytes = limit_bytes.unwrap_or(snapshots.table_store.max_resident_bytes as u64);
        let (probe, load, urgent_load, write) = Default::default();
        let mut controller = Self {
            snapshots,
            planner: Planner::new(cluster.context.fingerprint, zone),
            plan_time: Instant::now(),
            setting,
            limit_bytes,
            can_hold_all,
            has_estimate: false,
            has_loaded,
            probe,
            load,
            urgent_load,
            write,
        };
        cluster.context.spawn_task_on(get_large_runtime(), async move {
            loop {
                tokio::time::sleep(TICK_INTERVAL).await;
                if let Err(error) = controller.run_tick().await {
                    tracing::debug!(%error, "cannot follow the owners of the indexes");
                }
            }
        });
        Ok(())
    }

    async fn run_tick(&mut self) -> Result<()> {
        let cached = self.snapshots.get_cached_catalog();
        self.has_loaded |= cached.is_loaded() || self.snapshots.cluster.peers.is_accepting();
        self.update_fit(&cached);
        self.update_waits(&cached);
        drop(cached);
        self.setting.refresh_value(&self.snapshots.cluster)?;
        if self.setting.table.is_none() && self.can_hold_all {
            self.probe = BackgroundTask::default();
            return Ok(());
        }
        if self.has_loaded {
            let probes = probe_gateways(self.snapshots.clone());
            self.probe.start_unless_running(async {
                probes.await;
                Ok(())
            });
        }
        let previous = self.setting.table.clone();
        let mut table =
            previous.as_deref().cloned().unwrap_or_else(|| OwnerTable::new(Vec::new(), 0));
        if let Some(previous) = &previous {
            self.snapshots.routing.set_table(previous.clone());
        }
        let catalog = self.snapshots.load_catalog().await?;
        if previous.is_some() {
            self.load_slots(&mut table, &catalog);
        }
        let cluster = &self.snapshots.cluster;
        let liveness = self.snapshots.routing.get_liveness();
        let registered = list_registered(cluster);
        table = self.planner.plan_members(table, &liveness, &registered, catalog.leaf_depth);
        let is_changed = match previous {
            Some(previous) => *previous != table,
            None => table.get_members().len() > OWNER_COUNT,
        };
        if is_changed {
            self.write.start_unless_running(self.setting.replace_value(cluster.clone(), &table));
        }
        Ok(())
    }

    fn update_waits(&self, catalog: &CatalogView) {
        let (routing, own_key) =
            (&self.snapshots.routing, self.snapshots.cluster.context.fingerprint);
        let foreign = catalog.runs.iter().filter(|view| !view.is_local() && !view.is_outdated());
        let best_ranks =
            foreign.map(|view| routing.list_serving_ranks(&view.run, own_key).first().copied());
        let best_ranks = Vec::from_iter(best_ranks);
        routing.waits.set_state(
            best_ranks.contains(&None),
            best_ranks.contains(&Some(HolderRank::SlowHolder)),
        );
    }

    fn update_fit(&mut self, catalog: &CatalogView) {
        let Some(size) = catalog.estimate_index_size() else { return };
        let limit_bytes = self.limit_bytes;
        let percent = if self.can_hold_all { 100 } else { RECOMBINATION_PERCENT };
        let fit = size.decide_fit(limit_bytes / 100 * percent);
        // Once the local indexes are loaded, no further load narrows the bounds.
        self.has_estimate |= fit.is_some() || catalog.is_loaded();
        let Some(can_hold_all) = fit else { return };
        if std::mem::replace(&mut self.can_hold_all, can_hold_all) != can_hold_all {
            tracing::info!(
                size.min_bytes,
                size.max_bytes,
                limit_bytes,
                can_hold_all,
                "the size of the indexes has crossed the limit"
            );
        }
    }

    /// Applies the next plan of the slots, which may record completed moves in `table`.
    fn load_slots(&mut self, table: &mut OwnerTable, catalog: &CatalogView) {
        let (snapshots, slot_count) = (self.snapshots.clone(), table.count_slots());
        let views =
            catalog.runs.iter().filter(|view| view.run.has_segment() && !view.is_outdated());
        let views = Vec::from_iter(views);
        let runs = views.iter().map(|view| &view.run);
        let runs = runs.map(|run| (get_slot_index(run.shard, slot_count), run.segment.id));
        let holdings = Holdings {
            can_hold_all: self.can_hold_all,
            local: &snapshots.get_local_shards(),
            runs: &Vec::from_iter(runs),
        };
        let elapsed = std::mem::replace(&mut self.plan_time, Instant::now()).elapsed();
        let plan = self.planner.plan_slots(
            table,
            &snapshots.routing.get_liveness(),
            holdings,
            if self.has_loaded { elapsed.min(MAX_ROUND_TIME) } else { Duration::ZERO },
            |index| snapshots.hold_index(views[index]),
        );
        snapshots.set_local_shards(plan.local);
        // Before its first estimate, a restarted gateway does not know whether it can hold all.
        if self.has_estimate {
            snapshots.set_cached_shards(plan.required);
        }
        let runs = plan.load_indexes.iter().take(MAX_RUNS_PER_LOAD).map(|&index| views[index]);
        let runs =
            Vec::from_iter(runs.map(|view| (view.run.clone(), view.descriptor.get_key_epoch())));
        let (task, concurrency) = match plan.is_load_urgent {
            true => (&mut self.urgent_load, MAX_CONCURRENT_URGENT_LOADS),
            false => (&mut self.load, MAX_CONCURRENT_PRELOADS),
        };
        if !runs.is_empty() {
            // Each tick holds them again, as long as they are required.
            task.start_unless_running(async move {
                snapshots.preload_indexes(&runs, TICK_INTERVAL, concurrency).await
            });
        }
    }
}
