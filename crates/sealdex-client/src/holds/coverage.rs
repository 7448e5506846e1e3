//! The ordinals that a hold may cover in each run.
//!
//! Without them an update would read every version that it replaces, and so show the servers which
//! record is deleted (`journal/holds.md`).

use std::sync::Arc;

use foldhash::HashMap;
use sealdex_protocol::RunId;
use sealdex_protocol::limits::HOLD_COVERAGE_TIMEOUT;
use sealdex_transport::runtimes::get_large_runtime;
use tokio::sync::Mutex;
use tokio::time::timeout;

use super::table::HoldTable;
use crate::search::SearchContext;
use crate::snapshot::{CatalogView, OrdinalSet, Snapshots};

/// Every ordinal of an unknown run may be covered.
#[derive(Default)]
pub(crate) struct Coverage {
    holds_version: u64,
    runs: HashMap<RunId, Arc<OrdinalSet>>,
}

#[derive(Default)]
pub(crate) struct CoverageCache(Arc<Mutex<Arc<Coverage>>>);

impl Coverage {
    pub fn may_cover(&self, run: RunId, ordinal: u32) -> bool {
        self.runs.get(&run).is_none_or(|ordinals| ordinals.contains(ordinal))
    }
}

impl CoverageCache {
    /// Searches all new runs of `catalog`, whichever the caller needs. If that fails, every run is
    /// unknown, because an update must not need the segments.
    pub async fn load_coverage(
        &self,
        snapshots: &Arc<Snapshots>,
        holds: &HoldTable,
        catalog: &Arc<CatalogView>,
    ) -> Arc<Coverage> {
        let load = async {
            let mut cached = self.0.clone().lock_owned().await;
            let holds_version = holds.version;
            let find_run =
                |id| cached.runs.get(&id).filter(|_| cached.holds_version == holds_version);
            let ids = catalog.runs.iter().map(|run| run.run.id);
            let missing = ids.clone().enumerate().filter(|&(_, id)| find_run(id).is_none());
            let (run_indexes, run_ids): (Vec<_>, Vec<_>) = missing.unzip();
            if run_indexes.is_empty() {
                return Some(cached.clone());
            }
            let mut runs =
                HashMap::from_iter(ids.filter_map(|id| Some((id, find_run(id)?.clone()))));
            let query = holds.union.include_outdated_documents();
            let context = Arc::new(SearchContext::new(snapshots.clone()));
            let catalog = catalog.clone();
            // The task outlives a timeout, so that later updates get its result.
            let task = get_large_runtime().spawn(async move {
                let sets = context.find_candidates(query, catalog, run_indexes).await.ok()?;
                runs.extend(run_ids.into_iter().zip(sets.into_iter().map(Arc::new)));
                *cached = Arc::new(Coverage { holds_version, runs });
                Some(cached.clone())
            });
            task.await.ok()?
        };
        timeout(HOLD_COVERAGE_TIMEOUT, load).await.ok().flatten().unwrap_or_default()
    }
}
