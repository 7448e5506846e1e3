//! Keeps an import or a restore from replacing the analysis of a held document with an earlier one, which lacks
//! terms that the hold selects.

use std::sync::Arc;

use sealdex_transport::Lane;

use super::HoldTable;
use super::MAX_CONCURRENT_READS;
use crate::Result;
use crate::cluster::{Cluster, run_concurrently};
use crate::record::Record;
use crate::snapshot::{CatalogView, HashedRecord, find_replaced_versions};

impl HoldTable {
    /// Returns the outdated `new` with the analysis of `old`, if only that lets it replace `old`.
    pub fn merge_held_analysis(&self, old: &Record, new: &Record) -> Option<Record> {
        if !new.is_outdated()
            || new.hash_content() != old.hash_content()
            || self.check_replacement(old, Some(new)).is_ok()
        {
            return None;
        }
        let merged = self.kept.keep_coverage(new, new.merge_analysis(old));
        self.check_replacement(old, Some(&merged)).is_ok().then_some(merged)
    }

    /// Applies [`Self::merge_held_analysis`] to `records`, which ascend by hash, and their versions
    /// in `catalog`.
    pub async fn keep_held_analyses(
        &self,
        cluster: &Arc<Cluster>,
        catalog: &CatalogView,
        records: &mut [HashedRecord],
    ) -> Result<()> {
        let is_outdated = |new: &&HashedRecord| !self.is_empty() && new.record.is_outdated();
        let hashes = Vec::from_iter(records.iter().filter(is_outdated).map(|new| new.hash));
        let runs = Vec::from_iter(&catalog.runs);
        let mut merges = Vec::new();
        for (index, run, ordinal) in find_replaced_versions(cluster, &runs, records, hashes).await?
        {
            let new = &records[index].record;
            merges.push(async move {
                let old = run.read_record(cluster, ordinal, Lane::Bulk).await?;
                Ok(self.merge_held_analysis(&old, new).map(|merged| (index, merged)))
            });
        }
        let results = run_concurrently(MAX_CONCURRENT_READS, merges).await?;
        for (index, merged) in results.into_iter().flatten() {
            records[index].record = merged;
        }
        Ok(())
    }
}
