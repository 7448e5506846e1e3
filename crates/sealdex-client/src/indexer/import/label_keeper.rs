//! Carries protected labels from the stored versions to the imported records that replace them.

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use sealdex_protocol::{RunId, Shard};
use sealdex_text::{LabelSelection, remove_label_quotes};
use sealdex_transport::Lane;

use crate::cluster::run_concurrently;
use crate::ownership::{TestedVersion, test_versions};
use crate::record::Record;
use crate::record::relation::{IS_DELETED, Role};
use crate::snapshot::{CatalogView, HashedRecord, RunView, find_replaced_versions};
use crate::{Client, Error, QUARANTINE_LABEL, Result, WallLabels};

const MAX_CONCURRENT_READS: usize = 64;
const MAX_TESTED_VERSIONS: usize = 10_000;
const MAX_COMPARISON_PASSES: usize = 8;

/// Which labels the documents of a restore take from the cluster.
pub struct KeptLabels {
    /// The protected labels and periods. If they include [`QUARANTINE_LABEL`], each record that may
    /// be a deleted document gets it.
    pub selection: LabelSelection,
    /// Whether the cluster has had the imported documents, so that an absent member was deleted
    /// here, and takes the protected labels of its container.
    pub has_had_documents: bool,
}

impl From<LabelSelection> for KeptLabels {
    fn from(selection: LabelSelection) -> Self {
        Self { selection, has_had_documents: false }
    }
}

/// Returns the labels as of the last read barrier.
pub(super) type LabelSource = Arc<dyn Fn() -> Result<KeptLabels> + Send + Sync>;

/// Serves one publication. Only runs matter, because the tail overrides every run.
pub(in crate::indexer) struct LabelKeeper {
    client: Client,
    source: LabelSource,
    /// Contains all imported records.
    shard: Shard,
    labels: LabelSelection,
    /// See [`KeptLabels::has_had_documents`].
    has_had_documents: bool,
    /// The indexes of the records that are members and may have been deleted.
    returning_members: Vec<usize>,
    /// The runs that were compared with the records under `labels`.
    checked_runs: HashSet<RunId>,
    /// What [`Self::add_labels`] changed, by the index of the record.
    changes: HashMap<usize, LabelDifference>,
}

/// What the stored versions say about the imported records.
#[derive(Default)]
struct Comparison {
    compared_runs: HashSet<RunId>,
    /// By the index of each record that has a stored version, whether it may be a deleted document.
    is_returning: HashMap<usize, bool>,
}

/// How the labels of a record must change so that it stays covered like its stored version.
struct LabelDifference {
    missing: Vec<String>,
    /// The `date:` labels that would override a file's own date in a protected period.
    overriding: Vec<String>,
}

impl LabelDifference {
    fn new(protected: &WallLabels, old: &Record, new: &Record) -> Result<Self> {
        let removed = protected.list_removed_labels(old, new).into_iter();
        let mut difference = Self::from_missing(removed.map(|(label, _)| label).collect());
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

    fn from_missing(missing: Vec<String>) -> Self {
        Self { missing, overriding: Vec::new() }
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
    pub(super) fn new(client: Client, source: LabelSource, shard: Shard) -> Self {
        let (labels, has_had_documents, returning_members, checked_runs, changes) =
            Default::default();
        Self {
            client,
            source,
            shard,
            labels,
            has_had_documents,
            returning_members,
            checked_runs,
            changes,
        }
    }

    /// Returns the protected labels as of the last comparison.
    pub(super) fn get_protected_labels(&self) -> &LabelSelection {
        &self.labels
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
        if self.labels.is_empty() {
            return Ok(());
        }
        let returning = self.list_returning_documents(records).await?;
        let is_member = |&index: &usize| records[index].record.get_container_id().is_some();
        self.returning_members = returning.iter().copied().filter(is_member).collect();
        let mut differences = self.find_container_labels(records).await?;
        if self.has_quarantine() {
            let quarantine = || LabelDifference::from_missing(vec![QUARANTINE_LABEL.to_owned()]);
            differences.extend(returning.into_iter().map(|index| (index, quarantine())));
        }
        for (index, difference) in differences {
            records[index].record = difference.apply_to_record(&records[index].record)?;
            tokio::task::coop::consume_budget().await;
        }
        Ok(())
    }

    /// Returns the indexes of the `records` that may be deleted documents: those that replace no
    /// version, the record of a deletion, or under a quarantine a version with other content.
    async fn list_returning_documents(&self, records: &[HashedRecord]) -> Result<Vec<usize>> {
        let mut comparison = Comparison::default();
        let mut failure_count = 0;
        // A merge may remove a run during its read. The next pass reads only the new runs.
        while let Err(error) = self.compare_versions(records, &mut comparison).await {
            failure_count += 1;
            if failure_count == MAX_COMPARISON_PASSES || !matches!(error, Error::Unavailable { .. })
            {
                return Err(error);
            }
        }
        let is_absent_returning = self.has_had_documents || self.has_quarantine();
        let is_returning = |&index: &usize| {
            comparison.is_returning.get(&index).copied().unwrap_or(is_absent_returning)
                && !records[index].record.get_role().is_deleted()
        };
        Ok((0..records.len()).filter(is_returning).collect())
    }

    fn has_quarantine(&self) -> bool {
        self.labels.terms.contains(QUARANTINE_LABEL)
    }

    /// Compares `records` with their versions in the current runs that `comparison` lacks.
    async fn compare_versions(
        &self,
        records: &[HashedRecord],
        comparison: &mut Comparison,
    ) -> Result<()> {
        let cluster = &self.client.0.cluster;
        let catalog = self.client.0.indexer.load_latest_catalog().await?;
        let mut runs = Vec::from_iter(catalog.runs.iter().filter(|view| {
            let shard = view.run.shard;
            (shard.contains_shard(self.shard) || self.shard.contains_shard(shard))
                && !comparison.compared_runs.contains(&view.run.id)
        }));
        // Small runs are merged soonest.
        runs.sort_by_key(|run| run.descriptor.document_count);
        let hashes = Vec::from_iter(records.iter().map(|record| record.hash));
        let versions = find_replaced_versions(cluster, &runs, records, hashes).await?;
        // A deleted member or container leaves a record without labels.
        let marks = self.client.load_marks(&catalog).await;
        for run in runs {
            let (mut indexes, mut reads) = (HashMap::default(), Vec::new());
            for &(index, _, ordinal) in
                versions.iter().filter(|(_, own, _)| own.run.id == run.run.id)
            {
                tokio::task::coop::consume_budget().await;
                comparison.is_returning.insert(index, false);
                indexes.insert(records[index].hash, index);
                if !self.has_quarantine() && marks.may_have_term(run, ordinal, &[IS_DELETED]) {
                    reads.push(async move {
                        let record = run.read_record(cluster, ordinal, Lane::Bulk).await?;
                        Ok(HashedRecord { hash: records[index].hash, record })
                    });
                }
            }
            let stored = match self.has_quarantine() {
                // The whole run is read, so that servers do not see which records are replaced.
                true => run.read_shard_records(cluster, self.shard).await?,
                false => run_concurrently(MAX_CONCURRENT_READS, reads).await?,
            };
            for HashedRecord { hash, record: old } in stored {
                tokio::task::coop::consume_budget().await;
                let Some(&index) = indexes.get(&hash) else { continue };
                let is_other =
                    self.has_quarantine() && has_other_content(&records[index].record, &old);
                comparison.is_returning.insert(index, is_other || old.get_role().is_deleted());
            }
            comparison.compared_runs.insert(run.run.id);
        }
        Ok(())
    }

    /// Returns the index of each returning member that lacks protected labels of its stored
    /// container, with those labels.
    async fn find_container_labels(
        &self,
        records: &[HashedRecord],
    ) -> Result<Vec<(usize, LabelDifference)>> {
        let mut members = BTreeMap::<_, Vec<usize>>::new();
        for &index in &self.returning_members {
            let container_id = records[index].record.get_container_id().unwrap_or_default();
            members.entry(container_id).or_default().push(index);
        }
        let protected = WallLabels::from_selection(&self.labels);
        let mut differences = Vec::new();
        for ids in Vec::from_iter(members.keys().copied()).chunks(MAX_CONCURRENT_READS) {
            for container in self.client.get_documents(ids).await? {
                if !container.record.get_role().keeps_members() {
                    continue;
                }
                for &index in &members[container.id.as_str()] {
                    let removed =
                        protected.list_removed_labels(&container.record, &records[index].record);
                    let missing = removed.into_iter().map(|(label, _)| label).collect();
                    differences.push((index, LabelDifference::from_missing(missing)));
                    tokio::task::coop::consume_budget().await;
                }
            }
        }
        differences.retain(|(_, difference)| !difference.is_empty());
        Ok(differences)
    }

    /// Fails if a version has gained a protected label since [`Self::add_labels`], or has lost a
    /// copied one, so that the part is built again. `catalog` must have the version that the publication expects.
    pub async fn check_labels(
        &mut self,
        catalog: &CatalogView,
        records: &[HashedRecord],
    ) -> Result<()> {
        match self.find_differing_labels(catalog, records).await?.is_empty()
            && self.find_container_labels(records).await?.is_empty()
        {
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
        let cluster = &self.client.0.cluster;
        let KeptLabels { selection: labels, has_had_documents } = (self.source)()?;
        self.has_had_documents = has_had_documents;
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
        let versions = find_replaced_versions(cluster, &runs, records, hashes).await?;
        let are_kept = self.test_kept_labels(protected, runs, records, &versions).await;
        for (index, run, ordinal) in versions {
            let new = &records[index].record;
            let applied = self.changes.get(&index);
            if applied.is_none() && are_kept.contains(&(run.run.id, ordinal)) {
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

    /// Returns the locations of those `versions` in `runs` that certainly have no `protected` label
    /// which their record lacks.
    async fn test_kept_labels(
        &self,
        protected: &WallLabels,
        mut runs: Vec<&RunView>,
        records: &[HashedRecord],
        versions: &[(usize, &RunView, u32)],
    ) -> HashSet<(RunId, u32)> {
        let (keys, searcher) = (&self.client.0.cluster.keys, &self.client.0.searcher);
        let (test, mut kept) = (protected.build_version_test(keys), HashSet::default());
        runs.retain(|view| {
            self.shard.contains_shard(view.run.shard) || view.run.shard.contains_shard(self.shard)
        });
        let locations = HashMap::from_iter(
            versions.iter().map(|&(index, run, ordinal)| (index, (run, ordinal))),
        );
        let has_foreign_run = runs.iter().any(|run| !run.is_local());
        // Owners get every record, so that the network does not see how many have a version.
        let indexes =
            (0..records.len()).filter(|index| has_foreign_run || locations.contains_key(index));
        for indexes in Vec::from_iter(indexes).chunks(MAX_TESTED_VERSIONS) {
            let mut tested = Vec::with_capacity(indexes.len());
            for &index in indexes {
                tested.push(TestedVersion {
                    location: locations.get(&index).copied(),
                    kept_labels: Some(protected.list_kept_labels(keys, &records[index].record)),
                });
                tokio::task::coop::consume_budget().await;
            }
            let results = test_versions(searcher, &test, runs.clone(), &tested).await;
            let passed = tested.iter().zip(results).filter(|(_, is_passed)| *is_passed);
            kept.extend(
                passed
                    .flat_map(|(version, _)| version.location)
                    .map(|(view, ordinal)| (view.run.id, ordinal)),
            );
        }
        kept
    }
}

/// Whether `new` may be another document than `old`, which has its ID: a purge leaves nothing that
/// tells a deletion and a put from an edit. The members of a split container decide for themselves.
fn has_other_content(new: &Record, old: &Record) -> bool {
    let relation = new.get_relation().unwrap_or_default();
    if matches!(relation.role, Role::Container { .. }) && relation.get_stored_count().is_none() {
        return !old.get_role().keeps_members();
    }
    // Its labels are all that a document without content discloses.
    if !new.has_content() && !new.subtract_labels(old).is_empty() {
        return true;
    }
    match new.get_content_hash().zip(old.get_content_hash()) {
        Some((new_hash, old_hash)) => new_hash != old_hash,
        None => new.hash_content() != old.hash_content(),
    }
}
