//! Checks the versions that an import is about to replace.
//!
//! Only those in runs matter, because the tail overrides every run.

use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use sealdex_protocol::RunId;
use sealdex_protocol::proposal::SettingVersion;
use sealdex_scheme::ordinals::OrdinalSet;

use super::MAX_CONCURRENT_READS;
use super::coverage::CoverageCache;
use super::exemptions::HoldExemption;
use super::table::HoldTable;
use crate::error::{Error, Result};
use crate::record::Record;
use crate::record::relation::Role;
use crate::snapshot::{CatalogView, HashedRecord, Snapshots};

/// Remembers its work, because a publication repeats the check whenever another one comes first.
#[derive(Default)]
pub(crate) struct ImportHoldCheck {
    /// Each run that passed, with the version of the holds.
    checked_runs: HashSet<(RunId, u64)>,
}

impl ImportHoldCheck {
    /// Fails if a hold forbids replacing `deletions` with the ascending `records`. Otherwise returns
    /// the version of the holds under which they may be published.
    pub async fn check_replacements(
        &mut self,
        snapshots: &Arc<Snapshots>,
        (holds, coverage): (&Arc<HoldTable>, &CoverageCache),
        catalog: &Arc<CatalogView>,
        deletions: &[(RunId, Vec<u32>)],
        records: &[HashedRecord],
        exemptions: &[HoldExemption],
    ) -> Result<SettingVersion> {
        let cluster = &snapshots.cluster;
        if holds.is_empty() {
            return Ok(holds.get_required_setting());
        }
        let binding = &BindingHolds::new(holds, exemptions);
        for (run_id, ordinals) in deletions {
            if self.checked_runs.contains(&(*run_id, holds.version)) {
                continue;
            }
            let run = catalog.get_run(*run_id).expect("deletions are computed from the catalog");
            let check_ordinal = |ordinal| async move {
                let old = run.read_record(cluster, ordinal, sealdex_transport::Lane::Bulk).await?;
                let hash = cluster.keys.hash_document_id(old.get_header().id);
                let index = records.binary_search_by_key(&hash, |new| new.hash);
                let new = index.ok().map(|index| &records[index].record);
                let result = binding.select_holds(&old)?.check_replacement(&old, new);
                if result.is_err()
                    && new.is_some_and(|new| holds.merge_held_analysis(&old, new).is_some())
                {
                    // The next build of the part keeps the analysis.
                    let reason = "a document's holds or analysis changed during its import".into();
                    return Err(Error::Unavailable { reason });
                } else if result.is_err() && new.is_some_and(|new| is_expanded_version(&old, new)) {
                    // No hold forbids that once the expansion has ended.
                    return Err(Error::from_busy_container(&old.get_id()));
                }
                result
            };
            let mut ordinals = OrdinalSet::from_ordinals(ordinals, run.descriptor.document_count);
            coverage.retain_covered(snapshots, holds, (catalog, run), &mut ordinals).await;
            let checks = futures::stream::iter(Vec::from_iter(ordinals.iter_from(0))).map(Ok);
            checks.try_for_each_concurrent(MAX_CONCURRENT_READS, check_ordinal).await?;
            self.checked_runs.insert((*run_id, holds.version));
        }
        Ok(holds.get_required_setting())
    }
}

/// Whether `new` is what the container `old` of an earlier release becomes when it is expanded.
fn is_expanded_version(old: &Record, new: &Record) -> bool {
    (old.awaits_expansion() || old.get_role() == Role::Unexpanded)
        && matches!(new.get_role(), Role::Container { deleted_content_hash: None, .. })
        && old.hash_content() == new.hash_content()
}

/// Selects the holds that bind the replacement of each version.
pub(crate) struct BindingHolds<'a> {
    all: &'a Arc<HoldTable>,
    exemptions: &'a [HoldExemption],
    /// The remaining holds, by the indexes of the `exemptions` that apply.
    subsets: Mutex<HashMap<Vec<usize>, Arc<HoldTable>>>,
}

impl<'a> BindingHolds<'a> {
    pub fn new(all: &'a Arc<HoldTable>, exemptions: &'a [HoldExemption]) -> Self {
        Self { all, exemptions, subsets: Mutex::default() }
    }

    pub fn select_holds(&self, old: &Record) -> Result<Arc<HoldTable>> {
        let mut indexes = Vec::from_iter(0..self.exemptions.len());
        indexes.retain(|&index| self.exemptions[index].contains_version(old));
        if indexes.is_empty() {
            return Ok(self.all.clone());
        }
        let mut subsets = self.subsets.lock();
        if let Some(subset) = subsets.get(&indexes) {
            return Ok(subset.clone());
        }
        let mut holds = self.all.holds.clone();
        for &index in &indexes {
            holds.retain(|hold| !self.exemptions[index].hold_ids.contains(&hold.get_tombstone()));
        }
        let mut subset = HoldTable::from_holds(&holds, self.all.version)?;
        subset.active_analyzer = self.all.active_analyzer;
        let subset = Arc::new(subset);
        subsets.insert(indexes, subset.clone());
        Ok(subset)
    }
}
