//! Finds documents in runs by the hash of their ID.

use std::sync::Arc;

use foldhash::HashMap;
use futures::future::join_all;
use sealdex_protocol::{RunId, Shard};
use sealdex_scheme::keys::DocumentHash;
use sealdex_scheme::segment::RecordLocation;
use sealdex_transport::Lane;

use super::{CatalogView, RunView, load_readers};
use crate::Result;
use crate::cluster::{Cluster, Fanout, run_blocking, run_concurrently};

/// Above this many hashes, reading whole manifests is cheaper than lookups in segments.
const MAX_LOOKUP_HASHES: usize = 50_000;

/// A document version in a run.
pub(crate) struct Hit {
    pub hash: DocumentHash,
    pub ordinal: u32,
    pub location: RecordLocation,
}

/// Where the live versions of some documents are.
#[derive(Default)]
pub(crate) struct Resolution {
    /// The version of the catalog that was searched.
    pub version: u64,
    pub ordinals: HashMap<DocumentHash, (RunId, u32)>,
}

impl Resolution {
    pub fn new(catalog: &CatalogView, live: &HashMap<DocumentHash, (&RunView, Hit)>) -> Self {
        let ordinals = live.iter().map(|(hash, (run, hit))| (*hash, (run.run.id, hit.ordinal)));
        Self { version: catalog.source.version, ordinals: ordinals.collect() }
    }
}

/// Manifests that an import or a transition keeps in memory.
pub(crate) type ManifestCache = HashMap<RunId, Arc<Vec<DocumentHash>>>;

impl CatalogView {
    /// Returns the version that is not deleted of each of `hashes` that has one.
    pub async fn find_live_documents(
        &self,
        cluster: &Cluster,
        mut hashes: Vec<DocumentHash>,
    ) -> Result<HashMap<DocumentHash, (&RunView, Hit)>> {
        hashes.sort_unstable();
        hashes.dedup();
        let runs = Vec::from_iter(&self.runs);
        let mut live = HashMap::default();
        for (run, hits) in self.runs.iter().zip(look_up_hashes(cluster, &runs, &hashes).await?) {
            let hits = hits.into_iter().filter(|hit| !run.deleted.contains(hit.ordinal as usize));
            live.extend(hits.map(|hit| (hit.hash, (run, hit))));
        }
        Ok(live)
    }
}

/// Returns the ordinals that the ascending `hashes` have in each of `runs`. If a segment is
/// unavailable, the manifests answer instead, so this needs only a majority of the servers.
pub(crate) async fn find_ordinals(
    cluster: &Cluster,
    runs: &[&RunView],
    hashes: &Arc<Vec<DocumentHash>>,
    manifests: &mut ManifestCache,
) -> Result<Vec<Vec<u32>>> {
    manifests.extend(runs.iter().filter_map(|run| Some((run.run.id, run.get_manifest()?))));
    let mut unanswered = runs.to_vec();
    unanswered.retain(|run| !manifests.contains_key(&run.run.id));
    let mut ordinals = HashMap::default();
    if hashes.len() <= MAX_LOOKUP_HASHES && !unanswered.is_empty() {
        ordinals = look_up_ordinals(cluster, &unanswered, hashes).await;
        unanswered.retain(|run| !ordinals.contains_key(&run.run.id));
    }
    let reads =
        unanswered.iter().map(|run| async { Ok((run.run.id, run.load_manifest(cluster).await?)) });
    manifests.extend(run_concurrently(8, reads.collect()).await?);

    let searched = Vec::from_iter(
        runs.iter().filter_map(|run| Some((run.run.clone(), manifests.get(&run.run.id)?.clone()))),
    );
    let hashes = hashes.clone();
    let found = run_blocking(size_of_val(&hashes[..]) * searched.len(), move || {
        Vec::from_iter(searched.iter().map(|(run, manifest)| {
            let hashes = select_shard(&hashes, run.shard).iter();
            let matches = hashes.flat_map(|hash| manifest.binary_search(hash));
            (run.id, matches.map(|ordinal| ordinal as u32).collect())
        }))
    });
    ordinals.extend(found.await?);
    Ok(runs.iter().map(|run| ordinals.remove(&run.run.id).expect("each run is answered")).collect())
}

/// Returns the ordinals of the ascending `hashes` in those `runs` whose segments answer.
async fn look_up_ordinals(
    cluster: &Cluster,
    runs: &[&RunView],
    hashes: &[DocumentHash],
) -> HashMap<RunId, Vec<u32>> {
    let answers = match look_up_hashes(cluster, runs, hashes).await {
        Ok(hits) => Vec::from_iter(hits.into_iter().map(Some)),
        // Asking each segment by itself limits the manifest reads to those that are unavailable.
        Err(_) => {
            let lookups = runs.chunks(1).map(|run| look_up_hashes(cluster, run, hashes));
            let results = join_all(Vec::from_iter(lookups)).await;
            results.into_iter().map(|hits| hits.ok()?.pop()).collect()
        }
    };
    let answered = runs.iter().zip(answers).filter_map(|(run, hits)| {
        Some((run.run.id, hits?.iter().map(|hit| hit.ordinal).collect()))
    });
    answered.collect()
}

/// Asks the segment of each run for the ascending `hashes` that are in its shard, in one round.
async fn look_up_hashes(
    cluster: &Cluster,
    runs: &[&RunView],
    hashes: &[DocumentHash],
) -> Result<Vec<Vec<Hit>>> {
    let select_hashes = |run: &RunView| select_shard(hashes, run.run.shard);
    let (indexes, asked): (Vec<usize>, Vec<&RunView>) =
        runs.iter().copied().enumerate().filter(|(_, run)| !select_hashes(run).is_empty()).unzip();
    let readers = load_readers(cluster, &asked).await?;
    let mut fanout =
        Fanout::new(cluster, if hashes.len() > 256 { Lane::Large } else { Lane::Interactive });
    let mut lookups = Vec::new();
    for (run, reader) in asked.iter().zip(readers) {
        // In ascending order, a token's index would reveal its document's hash approximately.
        let mut shuffled = select_hashes(run).to_vec();
        rand::seq::SliceRandom::shuffle(&mut shuffled[..], &mut rand::rng());
        let mut request = Vec::new();
        lookups.push((reader, reader.begin_lookup(&shuffled, &mut request), shuffled));
        fanout.add_request(&run.run.segment, request.into());
    }
    let replies = fanout.collect_replies().await?;
    let mut hits: Vec<Vec<Hit>> = runs.iter().map(|_| Vec::new()).collect();
    for ((index, reply), (reader, lookup, shuffled)) in
        indexes.into_iter().zip(replies).zip(lookups)
    {
        for (found, hash) in
            reader.read_lookup(lookup, &mut &reply.body[..])?.into_iter().zip(shuffled)
        {
            hits[index].extend(found.map(|(ordinal, location)| Hit { hash, ordinal, location }));
        }
    }
    Ok(hits)
}

fn select_shard(hashes: &[DocumentHash], shard: Shard) -> &[DocumentHash] {
    let start = hashes.partition_point(|hash| Shard::from_hash(hash.0, shard.depth) < shard);
    &hashes[start..][..hashes[start..].partition_point(|hash| shard.contains_hash(hash.0))]
}
