//! Finds documents in runs by the hash of their ID.

use std::sync::Arc;

use foldhash::HashMap;
use futures::future::join_all;
use sealdex_protocol::transport::Lane;
use sealdex_protocol::{RunId, Shard};
use sealdex_scheme::keys::DocumentHash;
use sealdex_scheme::segment::RecordLocation;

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

/// Manifests that an import keeps from one publication to the next.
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
    if hashes.len() > MAX_LOOKUP_HASHES {
        return search_manifests(cluster, runs, hashes, manifests).await;
    }
    let list_ordinals = |hits: Vec<Hit>| hits.iter().map(|hit| hit.ordinal).collect();
    if let Ok(hits) = look_up_hashes(cluster, runs, hashes).await {
        return Ok(hits.into_iter().map(list_ordinals).collect());
    }
    // Asking each segment by itself limits the manifest reads to those that are unavailable.
    let lookups =
        join_all(Vec::from_iter(runs.chunks(1).map(|run| look_up_hashes(cluster, run, hashes))));
    let mut ordinals = Vec::new();
    for (hits, run) in lookups.await.into_iter().zip(runs.chunks(1)) {
        match hits {
            Ok(hits) => ordinals.extend(hits.into_iter().map(list_ordinals)),
            Err(_) => ordinals.extend(search_manifests(cluster, run, hashes, manifests).await?),
        }
    }
    Ok(ordinals)
}

async fn search_manifests(
    cluster: &Cluster,
    runs: &[&RunView],
    hashes: &Arc<Vec<DocumentHash>>,
    manifests: &mut ManifestCache,
) -> Result<Vec<Vec<u32>>> {
    let missing = runs.iter().filter(|run| !manifests.contains_key(&run.run.id));
    let reads = missing.map(|run| async { Ok((run.run.id, run.load_manifest(cluster).await?)) });
    let loaded = run_concurrently(8, reads.collect()).await?;
    manifests.extend(loaded);
    let inputs: Vec<_> =
        runs.iter().map(|run| (run.run.shard, manifests[&run.run.id].clone())).collect();
    let hashes = hashes.clone();
    run_blocking(usize::MAX, move || {
        let lists = inputs.iter().map(|(shard, manifest)| {
            let mut hashes = select_shard(&hashes, *shard).iter().peekable();
            let matches = (0..).zip(manifest.iter()).filter(|&(_, stored)| {
                while hashes.next_if(|&hash| hash < stored).is_some() {}
                hashes.peek() == Some(&stored)
            });
            matches.map(|(ordinal, _)| ordinal).collect()
        });
        lists.collect()
    })
    .await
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
