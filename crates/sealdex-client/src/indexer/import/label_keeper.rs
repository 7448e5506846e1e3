//! Carries protected labels from the stored versions to the imported records that replace them.

use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use sealdex_protocol::RunId;
use sealdex_scheme::ordinals::OrdinalSet;
use sealdex_text::{LabelSelection, remove_label_quotes};
use sealdex_transport::Lane;

use crate::cluster::{Cluster, run_concurrently};
use crate::containers::RoleFilter;
use crate::record::Record;
use crate::record::relation::IS_DELETED;
use crate::snapshot::{CatalogView, HashedRecord, find_replaced_versions};
use crate::{Error, QUARANTINE_LABEL, Result, WallLabels};

const MAX_CONCURRENT_READS: usize = 64;

/// Returns the protected labels and periods, as of the last read barrier. If they include
/// [`QUARANTINE_LABEL`], each record that replaces no version gets it.
pub(super) type LabelSource = Arc<dyn Fn() -> Result<LabelSelection> + Send + Sync>;

/// Serves one publication. Only runs matter, because the tail overrides every run.
pub(in crate::indexer) struct LabelKeeper {
    cluster: Arc<Cluster>,
    source: LabelSource,
    labels: LabelSelection,
    /// The runs that were compared with the records under `labels`.
    checked_runs: HashSet<RunId>,
    /// What [`Self::add_labels`] changed, by the index of the record.
    changes: HashMap<usize, LabelDifference>,
}

/// How the labels of a record must change so that it stays covered like its stored version.
#[derive(Default)]
struct LabelDifference {
    missing: Vec<String>,
    /// The `date:` labels that would override a file's own date in a protected period.
    overriding: Vec<String>,
}

impl LabelDifference {
    fn new(protected: &WallLabels, old: &Record, new: &Record) -> Result<Self> {
        let removed = protected.list_removed_labels(old, new).into_iter();
        let mut difference =
            Self { missing: removed.map(|(label, _)| label).collect(), ..Self::default() };
        if !protected.is_match_removed(old, new) {
            return Ok(difference);
        }
        let list_exclusive_dates = |record: &Record, other: &Record| {
            let (mut labels, other_labels) = (record.list_labels(), other.list_labels());
            labels.retain(|label| {
                remove_label_quotes(label).as_deref().unwrap_or(label).starts_with("date:")
                    && !other_labels.contains(label)
            });
            Vec::from_iter(labels.into_iter().map(str::to_owned))
        };
        difference.missing.extend(list_exclusive_dates(old, new));
        let completed = difference.apply_to_record(new)?;
        difference.overriding = list_exclusive_dates(new, old);
        if !protected.is_match_regained(old, &completed, &difference.apply_to_record(new)?) {
            difference.overriding.clear();
        }
        Ok(difference)
    }

    fn is_empty(&self) -> bool {
        self.missing.is_empty() && self.overriding.is_empty()
    }

    fn apply_to_record(&self, record: &Record) -> Result<Record> {
        let labels = record.list_labels().into_iter().map(str::to_owned);
        let kept = labels.filter(|label| !self.overriding.contains(label));
        record.replace_labels(&Vec::from_iter(kept.chain(self.missing.iter().cloned())))
    }

    /// Returns the part of this applied difference that the stored version `old` now contradicts.
    fn select_stale(&self, old: &Record) -> Self {
        let old_labels = old.list_labels();
        let select = |labels: &[String], is_stored| {
            let stale =
                labels.iter().filter(|label| old_labels.contains(&label.as_str()) == is_stored);
            stale.cloned().collect()
        };
        Self { missing: select(&self.missing, false), overriding: select(&self.overriding, true) }
    }
}

impl LabelKeeper {
    pub(super) fn new(cluster: Arc<Cluster>, source: LabelSource) -> Self {
        let (labels, checked_runs, changes) = Default::default();
        Self { cluster, source, labels, checked_runs, changes }
    }

    /// Adds to the ascending `records` the protected labels of their versions in `catalog`.
    pub(super) async fn add_labels(
        &mut self,
        catalog: &CatalogView,
        records: &mut [HashedRecord],
    ) -> Result<()> {
        for (index, difference) in self.find_differing_labels(catalog, records).await? {
            let record = &mut records[index].record;
            *record = difference.apply_to_record(record)?;
            self.changes.insert(index, difference);
        }
        if self.labels.terms.contains(QUARANTINE_LABEL) {
            self.quarantine_absent_documents(catalog, records).await?;
        }
        Ok(())
    }

    async fn quarantine_absent_documents(
        &self,
        catalog: &CatalogView,
        records: &mut [HashedRecord],
    ) -> Result<()> {
        let runs = Vec::from_iter(&catalog.runs);
        let hashes = Vec::from_iter(records.iter().map(|record| record.hash));
        let versions = find_replaced_versions(&self.cluster, &runs, records, hashes).await?;
        let mut stored_indexes = HashSet::from_iter(versions.iter().map(|&(index, ..)| index));
        // A deleted member or container leaves a record without labels.
        let deleted_filter = RoleFilter::new(&self.cluster.keys, &[IS_DELETED]);
        let mut reads = Vec::new();
        for (index, run, ordinal) in versions {
            tokio::task::coop::consume_budget().await;
            if deleted_filter.may_match(run, ordinal) {
                reads.push(async move {
                    let old = run.read_record(&self.cluster, ordinal, Lane::Bulk).await?;
                    Ok(old.get_role().is_deleted().then_some(index))
                });
            }
        }
        for index in run_concurrently(MAX_CONCURRENT_READS, reads).await?.into_iter().flatten() {
            stored_indexes.remove(&index);
        }
        let missing = vec![QUARANTINE_LABEL.to_owned()];
        let difference = LabelDifference { missing, ..LabelDifference::default() };
        for (index, HashedRecord { record, .. }) in records.iter_mut().enumerate() {
            if !stored_indexes.contains(&index) && !record.get_role().is_deleted() {
                *record = difference.apply_to_record(record)?;
                tokio::task::coop::consume_budget().await;
            }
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
    ) -> Result<Vec<(usize, LabelDifference)>> {
        let (cluster, labels) = (&self.cluster, (self.source)()?);
        if labels != self.labels {
            self.labels = labels;
            self.checked_runs.clear();
        }
        let runs =
            Vec::from_iter(catalog.runs.iter().filter(|run| self.checked_runs.insert(run.run.id)));
        if self.labels.is_empty() && self.changes.is_empty() || runs.is_empty() {
            return Ok(Vec::new());
        }
        let protected = &WallLabels::from_selection(&self.labels);
        let hashes = Vec::from_iter(records.iter().map(|record| record.hash));
        let mut reads = Vec::new();
        for (index, run, ordinal) in find_replaced_versions(cluster, &runs, records, hashes).await?
        {
            tokio::task::coop::consume_budget().await;
            let new = &records[index].record;
            let applied = self.changes.get(&index);
            let are_kept = |resident| {
                let old = OrdinalSet::from_ordinals(&[ordinal], run.descriptor.document_count);
                protected.are_certainly_kept(&cluster.keys, resident, &old, new)
            };
            if applied.is_none() && run.get_resident_index().is_some_and(are_kept) {
                continue;
            }
            reads.push(async move {
                let old = run.read_record(cluster, ordinal, Lane::Bulk).await?;
                let stale = applied.map(|applied| applied.select_stale(&old));
                match stale.filter(|stale| !stale.is_empty()) {
                    Some(stale) => Ok((index, stale)),
                    None => Ok((index, LabelDifference::new(protected, &old, new)?)),
                }
            });
        }
        let mut differing = run_concurrently(MAX_CONCURRENT_READS, reads).await?;
        differing.retain(|(_, difference)| !difference.is_empty());
        Ok(differing)
    }
}
