//! Runs the rounds of very many candidates in chunks, which bounds their memory and messages.

use std::collections::VecDeque;
use std::sync::Arc;

use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use sealdex_transport::Lane;
use sealdex_transport::runtimes::get_large_runtime;
use tokio_util::task::AbortOnDropHandle;

use super::IdBatch;
use super::rounds::{Rounds, RunCandidates};
use crate::Result;
use crate::cluster::Cluster;
use crate::snapshot::CatalogView;

const MAX_CHUNK_IDS: usize = 8192;
const MAX_CHUNK_LOOKUPS: usize = 65_536;
const MIN_CONCURRENT_CHUNKS: usize = 8;
const MAX_CONCURRENT_CHUNKS: usize = 48;

/// Some candidates of one search in one run.
struct Chunk {
    cluster: Arc<Cluster>,
    catalog: Arc<CatalogView>,
    item: RunCandidates,
}

/// Takes the candidates of `items`, and fetches their IDs as the caller reads.
pub(super) fn stream_ids(
    cluster: &Arc<Cluster>,
    catalog: &Arc<CatalogView>,
    items: &mut [&mut RunCandidates],
) -> BoxStream<'static, Result<IdBatch>> {
    map_chunks(cluster, catalog, items, MAX_CHUNK_IDS, async |chunk| {
        let Chunk { cluster, catalog, item } = filter_chunk(chunk).await?;
        let mut rounds = Rounds::new(&cluster, Lane::Large);
        rounds.probe_candidates(&catalog.runs, vec![item]).await?.into_ids()
    })
}

/// Runs the filter round for those of `items` that need it. They belong to one search.
pub(super) async fn filter_in_chunks(
    cluster: &Arc<Cluster>,
    catalog: &Arc<CatalogView>,
    mut items: Vec<&mut RunCandidates>,
) -> Result<()> {
    items.retain(|item| item.candidates.needs_filter());
    let mut chunks = map_chunks(cluster, catalog, &mut items, usize::MAX, filter_chunk);
    while let Some(Chunk { item: filtered, .. }) = chunks.try_next().await? {
        let item = items.iter_mut().find(|item| item.run_index == filtered.run_index);
        item.expect("each chunk is from an item").candidates.append_matches(&filtered.candidates);
    }
    Ok(())
}

async fn filter_chunk(mut chunk: Chunk) -> Result<Chunk> {
    let mut rounds = Rounds::new(&chunk.cluster, Lane::Large);
    rounds.filter_candidates(&chunk.catalog.runs, std::slice::from_mut(&mut chunk.item)).await?;
    Ok(chunk)
}

/// Takes the candidates of `items`, and passes them to `process` in chunks that rotate over the runs.
fn map_chunks<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
    cluster: &Arc<Cluster>,
    catalog: &Arc<CatalogView>,
    items: &mut [&mut RunCandidates],
    max_candidate_count: usize,
    process: impl Fn(Chunk) -> F + Send + 'static,
) -> BoxStream<'static, Result<T>> {
    let (cluster, catalog) = (cluster.clone(), catalog.clone());
    let taken = items.iter_mut().map(|item| (item.run_index, std::mem::take(&mut item.candidates)));
    let mut queue = VecDeque::from_iter(taken);
    let concurrency =
        cluster.get_membership().members.len().clamp(MIN_CONCURRENT_CHUNKS, MAX_CONCURRENT_CHUNKS);
    let tasks = std::iter::from_fn(move || {
        let (run_index, mut rest) = queue.pop_front()?;
        let count = max_candidate_count.min(MAX_CHUNK_LOOKUPS / rest.count_lookups_per_candidate());
        let candidates = rest.split_off(count);
        if !rest.ordinals().is_empty() {
            queue.push_back((run_index, rest));
        }
        let item = RunCandidates { search_index: 0, run_index, candidates, id_window: 0..u32::MAX };
        let chunk = Chunk { cluster: cluster.clone(), catalog: catalog.clone(), item };
        let task = AbortOnDropHandle::new(get_large_runtime().spawn(process(chunk)));
        Some(async { task.await? })
    });
    futures::stream::iter(tasks).buffer_unordered(concurrency).boxed()
}
