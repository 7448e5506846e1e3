//! Settles the candidates that need all runs: those of pages, and of results that may be streamed.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::stream::BoxStream;

use super::IdBatch;
use super::batch::Batch;
use super::chunks::{filter_in_chunks, stream_ids};
use super::matches::Matches;
use super::paging::KnownMatches;
use super::rounds::{RunCandidates, get_reader};
use crate::Result;
use crate::snapshot::CatalogView;

/// A search that defers more lookups continues in chunks, and streams its IDs unless it has a page.
pub(super) const MAX_UNCHUNKED_LOOKUPS: usize = 65_536;

/// The streamed IDs, by search index.
type Streams = BTreeMap<usize, BoxStream<'static, Result<IdBatch>>>;

pub(super) async fn settle_candidates(
    batch: &Batch,
    catalog: &Arc<CatalogView>,
    mut items: Vec<RunCandidates>,
) -> Result<(Matches, Streams)> {
    let (cluster, runs, mut streams) = (&batch.snapshots.cluster, &catalog.runs, Streams::new());
    for (search_index, mut items) in group_by_search(&mut items) {
        if items.iter().map(|item| item.count_lookups()).sum::<usize>() <= MAX_UNCHUNKED_LOOKUPS {
            continue;
        } else if batch.searches[search_index].page.is_some() {
            filter_in_chunks(cluster, catalog, items).await?;
        } else {
            streams.insert(search_index, stream_ids(cluster, catalog, &mut items));
        }
    }
    let mut rounds = batch.begin_rounds();
    rounds.round_number = 2;
    rounds.filter_candidates(runs, &mut items).await?;
    items.retain(|item| !item.candidates.ordinals().is_empty());

    for (search_index, items) in group_by_search(&mut items) {
        let Some(page) = batch.searches[search_index].page else { continue };
        let known = Vec::from_iter(items.iter().map(|item| KnownMatches {
            fences: get_reader(&runs[item.run_index]).fences(),
            ordinals: if item.candidates.is_exact() { item.candidates.ordinals() } else { &[] },
        }));
        for (window, item) in page.choose_windows(&known).into_iter().zip(items) {
            item.id_window = window;
        }
    }
    Ok((rounds.probe_candidates(runs, items).await?, streams))
}

fn group_by_search(items: &mut [RunCandidates]) -> BTreeMap<usize, Vec<&mut RunCandidates>> {
    let mut by_search = BTreeMap::<_, Vec<_>>::new();
    for item in items {
        by_search.entry(item.search_index).or_default().push(item);
    }
    by_search
}
