//! The stored versions that a restore may replace although a hold of its backup covers them.
//!
//! Such a hold was placed on the backup's versions, not on those that the target had before it. A
//! version that is written under the hold is never exempt.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt};
use sealdex_protocol::codec;
use sealdex_scheme::ordinals::OrdinalSet;
use sealdex_transport::Lane;
use serde::{Deserialize, Serialize};

use super::MAX_CONCURRENT_READS;
use super::{CoverageCache, Hold, HoldTable, encode_holds};
use crate::record::Record;
use crate::settings::{decode_setting, get_setting};
use crate::{Attempt, Client, Error, Result, Setting, Tombstone};

/// Keeps the exemptions for a rerun, until a restore has published its documents. No backup has it.
const EXEMPTIONS_SETTING: &str = "hold-exemptions";
/// A rerun, or a part of a restore from a store, cannot replace the versions beyond this count.
const MAX_STORED_VERSIONS: usize = 50_000;

/// The versions that each of some holds covered just before a restore placed them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HoldExemption {
    /// The holds.
    pub hold_ids: Vec<Tombstone>,
    versions: BTreeSet<Tombstone>,
}

impl HoldExemption {
    pub(super) fn contains_version(&self, record: &Record) -> bool {
        self.versions.contains(&hash_version(record))
    }
}

/// Results of [`StoredDocument::compute_body_hash`](crate::StoredDocument::compute_body_hash).
pub(super) type BodyHashes = std::collections::HashSet<[u8; 16]>;

/// The hash of each exempt version, with that of its body.
type VersionBodies = Vec<(Tombstone, [u8; 16])>;

fn hash_version(record: &Record) -> Tombstone {
    Tombstone::new("version", &(record.get_id(), record.hash_content()))
}

impl HoldTable {
    pub(super) fn from_holds(holds: &[Hold], version: u64) -> Result<Self> {
        Self::parse(Some(Setting { version, value: encode_holds(holds) }))
    }
}

impl Client {
    /// Stores and returns the exemptions of the sealed versions from those of `holds` that cover
    /// them. They are valid only if those holds are placed after this call.
    /// If not all can be stored, `select_changed` returns those of their bodies that the backup lacks.
    pub(super) async fn create_exemptions<
        E: From<Error>,
        F: Future<Output = Result<BodyHashes, E>>,
    >(
        &self,
        holds: &[Hold],
        select_changed: &impl Fn(BodyHashes) -> F,
        step: &Attempt,
    ) -> Result<Vec<HoldExemption>, E> {
        let (exemptions, bodies) =
            self.0.snapshots.retry_read(|| self.list_covered_versions(holds)).await?;
        let mut changed_versions = BTreeSet::new();
        if bodies.len() + self.count_stored_versions()? > MAX_STORED_VERSIONS {
            let changed = select_changed(bodies.iter().map(|&(_, body)| body).collect()).await?;
            let bodies = bodies.into_iter().filter(|(_, body)| changed.contains(body));
            changed_versions.extend(bodies.map(|(version, _)| version));
        }
        let hold_ids = BTreeSet::from_iter(holds.iter().map(Hold::get_tombstone));
        let add_exemptions = |stored: &mut Vec<HoldExemption>| {
            stored.iter_mut().for_each(|other| other.hold_ids.retain(|id| !hold_ids.contains(id)));
            stored.retain(|other| !other.hold_ids.is_empty());
            let stored_count: usize = stored.iter().map(|other| other.versions.len()).sum();
            let iter_versions = |is_changed| {
                let changed_versions = &changed_versions;
                exemptions.iter().enumerate().flat_map(move |(index, exemption)| {
                    let versions = exemption.versions.iter().map(move |version| (index, version));
                    versions.filter(move |(_, version)| {
                        changed_versions.contains(version) == is_changed
                    })
                })
            };
            let first_index = stored.len();
            stored.extend(exemptions.iter().map(|exemption| HoldExemption {
                hold_ids: exemption.hold_ids.clone(),
                versions: BTreeSet::new(),
            }));
            let versions = iter_versions(true).chain(iter_versions(false));
            for (index, &version) in versions.take(MAX_STORED_VERSIONS.saturating_sub(stored_count))
            {
                stored[first_index + index].versions.insert(version);
            }
        };
        self.modify_exemptions(step, add_exemptions).await?;
        Ok(exemptions)
    }

    /// Returns the stored exemptions from any of the holds with `hold_ids`.
    pub fn load_hold_exemptions(&self, hold_ids: &[Tombstone]) -> Result<Vec<HoldExemption>> {
        let hold_ids = BTreeSet::from_iter(hold_ids);
        let (_, mut exemptions) = self.read_exemptions()?;
        exemptions.retain_mut(|exemption| {
            exemption.hold_ids.retain(|id| hold_ids.contains(id));
            !exemption.hold_ids.is_empty()
        });
        Ok(exemptions)
    }

    /// Makes the holds of `ended` bind every later restore. Call it once the documents are published.
    pub async fn end_hold_exemptions(&self, ended: &[HoldExemption], step: &Attempt) -> Result<()> {
        let hold_ids = BTreeSet::from_iter(ended.iter().flat_map(|ended| &ended.hold_ids));
        let remove_holds = |stored: &mut Vec<HoldExemption>| {
            stored.iter_mut().for_each(|other| other.hold_ids.retain(|id| !hold_ids.contains(id)));
        };
        self.modify_exemptions(step, remove_holds).await
    }

    fn count_stored_versions(&self) -> Result<usize> {
        Ok(self.read_exemptions()?.1.iter().map(|stored| stored.versions.len()).sum())
    }

    fn read_exemptions(&self) -> Result<(u64, Vec<HoldExemption>)> {
        decode_setting(get_setting(&self.0.cluster, EXEMPTIONS_SETTING)?)
    }

    async fn modify_exemptions(
        &self,
        step: &Attempt,
        modify: impl Fn(&mut Vec<HoldExemption>),
    ) -> Result<()> {
        let step = step.begin_step(None);
        loop {
            let (version, stored) = self.read_exemptions()?;
            let mut modified = stored.clone();
            modify(&mut modified);
            modified.retain(|next| !next.hold_ids.is_empty() && !next.versions.is_empty());
            if modified == stored {
                return Ok(());
            }
            let value = codec::encode(&modified);
            if step.put_setting(&[], EXEMPTIONS_SETTING, version, &value).await? {
                return Ok(());
            }
        }
    }

    /// Groups the versions by the subset of `holds` that covers them.
    async fn list_covered_versions(
        &self,
        holds: &[Hold],
    ) -> Result<(Vec<HoldExemption>, VersionBodies)> {
        let mut bodies = VersionBodies::new();
        let queries = holds.iter().map(|hold| {
            Ok((hold.get_tombstone(), HoldTable::from_holds(std::slice::from_ref(hold), 0)?))
        });
        let single_holds: Vec<_> = queries.collect::<Result<_>>()?;
        let holds = &HoldTable::from_holds(holds, 0)?;
        let (cluster, snapshots) = (&self.0.cluster, &self.0.snapshots);
        let catalog = self.0.indexer.load_latest_catalog().await?;
        let (coverage, mut groups) = (CoverageCache::default(), BTreeMap::<_, BTreeSet<_>>::new());
        for run in &catalog.runs {
            let mut ordinals = OrdinalSet::from_all_documents(run.descriptor.document_count);
            ordinals.remove_bits(&run.deleted);
            coverage.retain_covered(snapshots, holds, (&catalog, run), &mut ordinals).await;
            let mut records = futures::stream::iter(Vec::from_iter(ordinals.iter_from(0)))
                .map(|ordinal| run.read_record(cluster, ordinal, Lane::Bulk))
                .buffer_unordered(MAX_CONCURRENT_READS);
            while let Some(record) = records.try_next().await? {
                let covering = single_holds
                    .iter()
                    .filter(|(_, hold)| record.may_match(&hold.union, hold.active_analyzer));
                let hold_ids = Vec::from_iter(covering.map(|&(id, _)| id));
                if !hold_ids.is_empty() {
                    groups.entry(hold_ids).or_default().insert(hash_version(&record));
                    bodies.push((hash_version(&record), record.compute_body_hash()));
                }
            }
        }
        let exemptions =
            groups.into_iter().map(|(hold_ids, versions)| HoldExemption { hold_ids, versions });
        Ok((exemptions.collect(), bodies))
    }
}
