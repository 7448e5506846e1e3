//! Carries protected labels from the stored versions to the imported records that replace them.

use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use sealdex_protocol::RunId;
use sealdex_scheme::ordinals::OrdinalSet;
use sealdex_transport::Lane;

use crate::cluster::{Cluster, run_concurrently};
use crate::snapshot::{CatalogView, HashedRecord, find_replaced_versions};
use crate::{Error, Result, WallLabels};

const MAX_CONCURRENT_READS: usize = 64;

/// Returns the protected labels in ascending order, as of the last read barrier.
pub(super) type LabelSource = Arc<dyn Fn() -> Result<Vec<String>> + Send + Sync>;

/// Serves one publication. Only runs matter, because the tail overrides every run.
pub(in crate::indexer) struct LabelKeeper {
    cluster: Arc<Cluster>,
    source: LabelSource,
    labels: Vec<String>,
    /// The runs that were compared with the records under `labels`.
    checked_runs: HashSet<RunId>,
    /// The labels that [`Self::add_labels`] copied, by the index of the record.
    copied_labels: HashMap<usize, Vec<String>>,
}

impl LabelKeeper {
    pub(super) fn new(cluster: Arc<Cluster>, source: LabelSource) -> Self {
        let (checked_runs, copied_labels) = Default::default();
        Self { cluster, source, labels: Vec::new(), checked_runs, copied_labels }
    }

    /// Adds to the ascending `records` the protected labels of their versions in `catalog`.
    pub(super) async fn add_labels(
        &mut self,
        catalog: &CatalogView,
        records: &mut [HashedRecord],
    ) -> Result<()> {
        for (index, missing) in self.find_differing_labels(catalog, records).await? {
            let record = &mut records[index].record;
            let labels = record.list_labels().into_iter().map(str::to_owned).chain(missing.clone());
            *record = record.replace_labels(&Vec::from_iter(labels))?;
            self.copied_labels.insert(index, missing);
        }
        Ok(())
    }

    /// Fails if a version has gained a protected label since [`Self::add_labels`], or has lost a
    /// copied one, so that the part is built again. `catalog` must have the version that the publication expects.
    pub async fn check_labels(
        &mut self,
        catalog: &CatalogView,
        records: &[HashedRecord],
    ) -> Result<()> {
        match self.find_differing_labels(catalog, records).await?.is_empty() {
            true => Ok(()),
            false => Err(Error::Unavailable {
                reason: "a document's protected labels changed while it was being replaced".into(),
            }),
        }
    }

    /// Returns the index of each record that lacks protected labels of its version, or has copied
    /// ones that its version lacks, with those labels.
    async fn find_differing_labels(
        &mut self,
        catalog: &CatalogView,
        records: &[HashedRecord],
    ) -> Result<Vec<(usize, Vec<String>)>> {
        let (cluster, labels) = (&self.cluster, (self.source)()?);
        if labels != self.labels {
            self.labels = labels;
            self.checked_runs.clear();
        }
        let runs =
            Vec::from_iter(catalog.runs.iter().filter(|run| self.checked_runs.insert(run.run.id)));
        if self.labels.is_empty() && self.copied_labels.is_empty() || runs.is_empty() {
            return Ok(Vec::new());
        }
        let protected = &WallLabels::from_labels(&self.labels);
        let hashes = Vec::from_iter(records.iter().map(|record| record.hash));
        let mut reads = Vec::new();
        for (index, run, ordinal) in find_replaced_versions(cluster, &runs, records, hashes).await?
        {
            tokio::task::coop::consume_budget().await;
            let new = &records[index].record;
            let copied = self.copied_labels.get(&index).map_or(&[][..], Vec::as_slice);
            let are_kept = |resident| {
                let old = OrdinalSet::from_ordinals(&[ordinal], run.descriptor.document_count);
                protected.are_certainly_kept(&cluster.keys, resident, &old, new)
            };
            if copied.is_empty() && run.get_resident_index().is_some_and(are_kept) {
                continue;
            }
            reads.push(async move {
                let old = run.read_record(cluster, ordinal, Lane::Bulk).await?;
                let removed = protected.list_removed_labels(&old, new).into_iter();
                let mut removed = Vec::from_iter(removed.map(|(label, _)| label));
                let old_labels = old.list_labels();
                if protected.is_match_removed(&old, new) {
                    let new_labels = new.list_labels();
                    let dates = old_labels
                        .iter()
                        .filter(|label| label.starts_with("date:") && !new_labels.contains(label));
                    removed.extend(dates.map(|&label| label.to_owned()));
                }
                let stale = copied.iter().filter(|label| !old_labels.contains(&label.as_str()));
                Ok((index, Vec::from_iter(removed.into_iter().chain(stale.cloned()))))
            });
        }
        let mut differing = run_concurrently(MAX_CONCURRENT_READS, reads).await?;
        differing.retain(|(_, labels)| !labels.is_empty());
        Ok(differing)
    }
}
