//! Checks the versions that an import is about to replace.
//!
//! Only those in runs matter, because the tail overrides every run.

use std::sync::Arc;

use foldhash::HashSet;
use futures::{StreamExt, TryStreamExt};
use sealdex_protocol::RunId;
use sealdex_protocol::proposal::SettingVersion;
use sealdex_scheme::ordinals::OrdinalSet;

use super::coverage::CoverageCache;
use super::table::{HoldCache, HoldTable};
use crate::error::Result;
use crate::snapshot::{CatalogView, HashedRecord, Snapshots};
use crate::{Setting, Tombstone};

const MAX_CONCURRENT_READS: usize = 32;

/// Remembers its work, because a publication repeats the check whenever another one comes first.
#[derive(Default)]
pub(crate) struct ImportHoldCheck {
    holds: HoldCache,
    /// Each run that passed, with the version of the holds.
    checked_runs: HashSet<(RunId, u64)>,
}

impl ImportHoldCheck {
    /// Fails if a hold forbids replacing `deletions` with the ascending `records`. Otherwise returns
    /// the version of the holds under which they may be published. The holds in `exempt` do not count.
    pub async fn check_replacements(
        &mut self,
        snapshots: &Arc<Snapshots>,
        coverage: &CoverageCache,
        catalog: &Arc<CatalogView>,
        deletions: &[(RunId, Vec<u32>)],
        records: &[HashedRecord],
        exempt: &[Tombstone],
    ) -> Result<SettingVersion> {
        let cluster = &snapshots.cluster;
        let holds = &self.holds.load_table(cluster)?;
        if holds.is_empty() {
            return Ok(holds.get_required_setting());
        }
        let binding = &match exempt {
            [] => holds.clone(),
            _ => {
                let mut binding = holds.holds.clone();
                binding.retain(|hold| !exempt.contains(&hold.get_tombstone()));
                let value = HoldTable::encode_holds(&binding);
                Arc::new(HoldTable::parse(Some(Setting { version: holds.version, value }))?)
            }
        };
        for (run_id, ordinals) in deletions {
            if self.checked_runs.contains(&(*run_id, holds.version)) {
                continue;
            }
            let run = catalog.get_run(*run_id).expect("deletions are computed from the catalog");
            let check_ordinal = |ordinal| async move {
                let old = run.read_record(cluster, ordinal, sealdex_transport::Lane::Bulk).await?;
                let hash = cluster.keys.hash_document_id(old.get_header().id);
                let index = records.binary_search_by_key(&hash, |new| new.hash);
                binding.check_replacement(&old, index.ok().map(|index| &records[index].record))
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
