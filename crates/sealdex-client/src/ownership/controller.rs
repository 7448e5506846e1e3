//! The loop in which a gateway follows the [`OwnerTable`], loads its slots and proposes changes.

use std::sync::Arc;
use std::time::Duration;

use sealdex_protocol::zone::Zone;
use sealdex_transport::runtimes::get_large_runtime;
use tokio_util::task::AbortOnDropHandle;

use super::balance::OWNER_COUNT;
use super::probes::{self, list_registered, probe_gateways};
use super::setting::OwnerSetting;
use super::table::{OwnerTable, get_slot_index};
use crate::Result;
use crate::snapshot::{CatalogView, LocalShards, Snapshots};

const TICK_INTERVAL: Duration = Duration::from_millis(200);
/// After this many, a load checks again which runs are required.
const MAX_RUNS_PER_LOAD: usize = 16;
/// A gateway holds all indexes again once they are below this share of its limit.
const RECOMBINATION_PERCENT: u64 = 70;

pub(crate) struct Controller {
    snapshots: Arc<Snapshots>,
    zone: Option<Zone>,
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
        probes::register_handler(&snapshots, zone.clone());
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
        let (probe, load, write) = Default::default();
        let mut controller = Self {
            snapshots,
            zone,
            setting,
            limit_bytes,
            can_hold_all,
            has_estimate: false,
            has_loaded,
            probe,
            load,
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
        drop(cached);
        self.setting.refresh_value(&self.snapshots.cluster)?;
        if self.setting.table.is_none() && self.can_hold_all {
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
        let members =
            liveness.elect_members(&table, &list_registered(cluster), cluster.context.fingerprint);
        if let Some(members) = members {
            let zones = members.iter().filter_map(|&key| {
                let zone = match liveness.get_report(key) {
                    Some(report) => report.zone.as_ref(),
                    None if key == cluster.context.fingerprint => self.zone.as_ref(),
                    None => table.get_zone(key),
                };
                Some((key, zone?.clone()))
            });
            let zones = zones.collect();
            table = table.plan_moves(members, zones, catalog.leaf_depth);
        }
        let is_changed = match previous {
            Some(previous) => *previous != table,
            None => table.get_members().len() > OWNER_COUNT,
        };
        if is_changed {
            self.write.start_unless_running(self.setting.replace_value(cluster.clone(), &table));
        }
        Ok(())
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

    /// Loads the slots that this gateway should hold, makes each local once it is loaded, and records
    /// that in `table`. So a move stalls no search.
    fn load_slots(&mut self, table: &mut OwnerTable, catalog: &CatalogView) {
        let snapshots = self.snapshots.clone();
        let (own_key, slot_count) = (snapshots.cluster.context.fingerprint, table.count_slots());
        let (liveness, local) = (snapshots.routing.get_liveness(), snapshots.get_local_shards());
        let is_owned = |index| table.iter_owners(index).any(|key| key == own_key);
        let required = LocalShards::new(slot_count, |index| {
            self.can_hold_all
                || is_owned(index)
                || table.iter_targets(index).any(|key| key == own_key)
                || liveness.is_abandoned(table, index)
        });
        let mut unloaded = Vec::from_iter(catalog.runs.iter().filter(|view| {
            required.contains_run(&view.run) && !view.is_outdated() && !snapshots.hold_index(view)
        }));
        let is_loaded =
            |index| unloaded.iter().all(|view| get_slot_index(view.run.shard, slot_count) != index);
        let next = LocalShards::new(slot_count, |index| {
            required.contains_slot(index)
                && (local.contains_slot(index) || is_owned(index) || is_loaded(index))
        });
        // A slot is recorded one tick after it has become local, when this gateway serves it.
        for index in (0..slot_count).filter(|&index| local.contains_slot(index) && is_loaded(index))
        {
            table.complete_move(index, own_key);
        }
        snapshots.set_local_shards(next);
        // Before its first estimate, a restarted gateway does not know whether it can hold all.
        if self.has_estimate {
            snapshots.set_cached_shards(required);
        }
        // The slots without a reachable owner come first.
        unloaded.sort_by_key(|view| {
            let index = get_slot_index(view.run.shard, slot_count);
            (table.iter_owners(index).any(|key| liveness.get_outage(key).is_none()), index)
        });
        let runs = unloaded.into_iter().filter(|view| !view.is_local()).take(MAX_RUNS_PER_LOAD);
        let runs =
            Vec::from_iter(runs.map(|view| (view.run.clone(), view.descriptor.get_key_epoch())));
        if !runs.is_empty() {
            // Each tick holds them again, as long as they are required.
            self.load.start_unless_running(async move {
                snapshots.preload_indexes(&runs, TICK_INTERVAL).await
            });
        }
    }
}
