//! Finds documents in runs by the hash of their ID. Servers see no part of a lookup.

use std::sync::Arc;

use foldhash::HashMap;
use sealdex_protocol::{RunId, Shard};
use sealdex_scheme::keys::{DocumentHash, LookupKeys};

use super::catalog::CatalogView;
use super::date_stamps::{DateStamp, UpdatedDates};
use super::run::{MAX_CONCURRENT_LOADS, RunView};
use super::run_table::HashedRecord;
use crate::Result;
use crate::cluster::{Cluster, run_blocking, run_concurrently};

/// The number of copied bytes that take as long as one lookup in a table.
const LOOKUP_WORK_BYTES: usize = 256;

/// Where the live versions of some documents are.
#[derive(Default)]
pub(crate) struct Resolution {
    /// The version of the catalog that was searched.
    pub version: u64,
    pub ordinals: HashMap<DocumentHash, (RunId, u32)>,
}

impl Resolution {
    pub fn new(catalog: &CatalogView, live: &HashMap<DocumentHash, (&RunView, u32)>) -> Self {
        let ordinals = live.iter().map(|(hash, (run, ordinal))| (*hash, (run.run.id, *ordinal)));
        Self { version: catalog.source.version, ordinals: ordinals.collect() }
    }
}

impl CatalogView {
    /// Returns the run and ordinal of the version that is not deleted, for each of `hashes` that
    /// has one.
    pub async fn find_live_documents(
        &self,
        cluster: &Arc<Cluster>,
        mut hashes: Vec<DocumentHash>,
    ) -> Result<HashMap<DocumentHash, (&RunView, u32)>> {
        hashes.sort_unstable();
        hashes.dedup();
        let found = find_ordinals(cluster, &Vec::from_iter(&self.runs), &Arc::new(hashes)).await?;
        let mut live = HashMap::default();
        for (run, mut versions) in self.runs.iter().zip(found) {
            versions.retain(|&(_, ordinal)| !run.deleted.contains(ordinal as usize));
            live.extend(versions.into_iter().map(|(hash, ordinal)| (hash, (run, ordinal))));
        }
        Ok(live)
    }

    /// Returns the stamp of each of the ascending `records`, which replace their live versions after
    /// the updates of `updated`. An outdated run has no stamps, and no cursor is older than its merge.
    pub async fn list_date_stamps(
        &self,
        cluster: &Arc<Cluster>,
        records: &[HashedRecord],
        updated: &UpdatedDates,
    ) -> Result<Vec<DateStamp>> {
        let runs = Vec::from_iter(self.runs.iter().filter(|run| !run.is_outdated()));
        let hashes = records.iter().map(|record| record.hash).collect();
        let mut stamps =
            Vec::from_iter(records.iter().map(|record| updated.get_stamp(record.hash, None, None)));
        for (index, run, ordinal) in find_replaced_versions(cluster, &runs, records, hashes).await?
        {
            tokio::task::coop::consume_budget().await;
            let HashedRecord { hash, record } = &records[index];
            let former = (run.get_table().get_date(ordinal), run.get_date_stamp(ordinal));
            stamps[index] = updated.get_stamp(*hash, record.get_date(), Some(former));
        }
        Ok(stamps)
    }

    /// Like [`Self::list_date_stamps`], for one record of the tail. All runs must be loaded.
    pub fn find_date_stamp(
        &self,
        keys: &LookupKeys,
        HashedRecord { hash, record }: &HashedRecord,
        updated: &UpdatedDates,
    ) -> DateStamp {
        let mut runs = self.runs.iter().filter(|run| run.run.shard.contains_hash(hash.0));
        let former = runs.find_map(|run| {
            let ordinal = run.get_table().find_ordinal(keys, *hash).ok()?;
            let is_live = !run.deleted.contains(ordinal as usize);
            is_live.then(|| (run.get_table().get_date(ordinal), run.get_date_stamp(ordinal)))
        });
        updated.get_stamp(*hash, record.get_date(), former)
    }
}

/// Returns the run and ordinal of each live version in `runs` that has one of the ascending `hashes`,
/// after the index of its replacement in the ascending `records`.
pub(crate) async fn find_replaced_versions<'a>(
    cluster: &Arc<Cluster>,
    runs: &[&'a RunView],
    records: &[HashedRecord],
    hashes: Vec<DocumentHash>,
) -> Result<Vec<(usize, &'a RunView, u32)>> {
    let mut replaced = Vec::new();
    for (&run, versions) in runs.iter().zip(find_ordinals(cluster, runs, &Arc::new(hashes)).await?)
    {
        for (hash, ordinal) in versions {
            tokio::task::coop::consume_budget().await;
            if !run.deleted.contains(ordinal as usize) {
                let index = records.binary_search_by_key(&hash, |record| record.hash);
                replaced.push((index.expect("`records` has each of `hashes`"), run, ordinal));
            }
        }
    }
    Ok(replaced)
}

/// Returns for each of `runs` those of the ascending `hashes` that it has, with their ordinals.
/// This needs no segment, and so only a majority of the servers.
pub(crate) async fn find_ordinals(
    cluster: &Arc<Cluster>,
    runs: &[&RunView],
    hashes: &Arc<Vec<DocumentHash>>,
) -> Result<Vec<Vec<(DocumentHash, u32)>>> {
    let lookups = runs.iter().map(|run| async {
        let shard = run.run.shard;
        let hash_count = select_shard(hashes, shard).len();
        if hash_count == 0 {
            return Ok(Vec::new());
        }
        let table = run.load_table(cluster).await?.clone();
        let (cluster, hashes) = (cluster.clone(), hashes.clone());
        run_blocking(hash_count * LOOKUP_WORK_BYTES, move || {
            let find_version = |&hash| Some((hash, table.find_ordinal(&cluster.keys, hash).ok()?));
            select_shard(&hashes, shard).iter().filter_map(find_version).collect()
        })
        .await
    });
    run_concurrently(MAX_CONCURRENT_LOADS, lookups.collect()).await
}

fn select_shard(hashes: &[DocumentHash], shard: Shard) -> &[DocumentHash] {
    let start = hashes.partition_point(|hash| Shard::from_hash(hash.0, shard.depth) < shard);
    &hashes[start..][..hashes[start..].partition_point(|hash| shard.contains_hash(hash.0))]
}
