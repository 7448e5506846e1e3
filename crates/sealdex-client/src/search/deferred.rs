//! Settles the candidates that need all runs: those of pages, and of results that may be streamed.

use std::collections::BTreeMap;

use futures::stream::BoxStream;

use super::IdBatch;
use super::batch::Batch;
use super::matches::Matches;
use super::paging::KnownMatches;
use super::results::stream_ids;
use super::rounds::{RunCandidates, get_reader};
use crate::Result;
use crate::snapshot::RunView;

/// A search without a page streams its IDs if it defers more candidates than this.
pub(super) const MAX_BUFFERED_CANDIDATES: usize = 65_536;

/// The streamed IDs, by search index.
type Streams = BTreeMap<usize, BoxStream<'static, Result<IdBatch>>>;

pub(super) async fn settle_candidates(
    batch: &Batch,
    runs: &[RunView],
    mut items: Vec<RunCandidates>,
) -> Result<(Matches, Streams)> {
    let mut streams = Streams::new();
    for (search_index, items) in group_by_search(&mut items) {
        let count: usize = items.iter().map(|item| item.candidates.ordinals().len()).sum();
        if batch.searches[search_index].page.is_none() && count > MAX_BUFFERED_CANDIDATES {
            let candidates = (items.into_iter())
                .map(|item| (runs[item.run_index].clone(), std::mem::take(&mut item.candidates)));
            streams.insert(search_index, stream_ids(batch.snapshots.cluster.clone(), candidates));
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
