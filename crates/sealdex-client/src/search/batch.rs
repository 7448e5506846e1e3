//! Runs a batch of searches against one snapshot.

use std::sync::Arc;

use fixedbitset::FixedBitSet;
use foldhash::HashMap;
use sealdex_protocol::SegmentId;
use sealdex_protocol::transport::Lane;
use sealdex_scheme::segment::Candidates;

use super::paging::KnownMatches;
use super::request::PreparedSearch;
use super::results::{IdBatch, SearchResults, stream_ids};
use super::rounds::{Matches, Rounds, ScannedSegment, Segment};
use crate::Result;
use crate::snapshot::{CatalogView, Snapshots, load_readers};

/// A search without a page streams its IDs if it has more candidates than this.
const MAX_BUFFERED_CANDIDATES: usize = 65_536;

const MAX_SCANS_WITHOUT_YIELD: usize = 64;

/// Returns the results of each search. All searches must have started before the call.
pub(super) async fn run_batch(
    snapshots: &Arc<Snapshots>,
    searches: &Arc<Vec<Arc<PreparedSearch>>>,
    lane: Lane,
) -> Result<Vec<SearchResults>> {
    let cluster = &snapshots.cluster;
    let mut rounds = Rounds::new(cluster, lane, searches[0].is_traced);

    // Round 1 runs beside the barrier, on the segments that the snapshot will probably have.
    let expected = snapshots.get_cached_catalog();
    let guessed: Vec<Segment> =
        expected.runs.iter().filter_map(|run| Some((run, run.get_reader()?))).collect();
    let early = rounds.scan_segments(&guessed, searches, true).await?.unwrap_or_default();
    let mut scanned: HashMap<_, _> = index_by_segment(&guessed, early).collect();

    let (catalog, hidden, mut matches) = {
        let reading = read_snapshot(snapshots.clone(), searches.clone());
        match lane {
            Lane::Interactive => reading.await?,
            _ => cluster.run_in_foreground(reading).await?,
        }
    };

    if searches.len() * catalog.runs.len() > MAX_SCANS_WITHOUT_YIELD {
        // tokio runs the snapshot lock's next holder on this thread. Without a yield, it would wait for
        // this batch's decryption, and all batches would share one core (journal/full-scale.md).
        tokio::task::yield_now().await;
    }

    let runs = Vec::from_iter(&catalog.runs);
    let segments: Vec<Segment> =
        catalog.runs.iter().zip(load_readers(cluster, &runs).await?).collect();
    let mut missing = segments.clone();
    missing.retain(|(run, _)| !scanned.contains_key(&run.run.segment.id));
    if !missing.is_empty() {
        let late = rounds.scan_segments(&missing, searches, false).await??;
        scanned.extend(index_by_segment(&missing, late));
    }

    let mut candidates =
        Vec::from_iter(searches.iter().map(|_| Vec::with_capacity(segments.len())));
    for ((run, reader), hidden) in segments.iter().zip(hidden.iter()) {
        let ScannedSegment { scans, reply } = scanned
            .remove(&run.run.segment.id)
            .expect("every segment of the snapshot has answered");
        let mut unread = &reply[..];
        for (candidates, scan) in candidates.iter_mut().zip(scans) {
            candidates.push(reader.read_candidates(scan, &mut unread, hidden)?);
        }
        if reply.len() > 64 << 10 {
            tokio::task::yield_now().await;
        }
    }
    drop(hidden);

    let streams =
        Vec::from_iter(searches.iter().zip(&mut candidates).map(|(search, candidates)| {
            let count: usize =
                candidates.iter().map(|candidates| candidates.ordinals().len()).sum();
            (search.page.is_none() && count > MAX_BUFFERED_CANDIDATES).then(|| {
                stream_ids(cluster.clone(), catalog.runs.iter().cloned().zip(candidates.drain(..)))
            })
        }));
    let candidates = rounds.filter_candidates(&segments, candidates).await?;
    let windows = Vec::from_iter(searches.iter().zip(&candidates).map(|(search, candidates)| {
        search.page.map(|page| page.choose_windows(&list_known_matches(&segments, candidates)))
    }));
    rounds.probe_candidates(&segments, candidates, &windows, &mut matches).await?;

    let results =
        searches.iter().zip(matches).zip(streams).map(|((search, matches), remaining_ids)| {
            let (count, ids) = (matches.count, IdBatch::from_matches(matches)?);
            let (ids, cursor) = match search.page {
                Some(page) => page.select_ids(&cluster.keys, &ids),
                None => (ids, None),
            };
            let trace = rounds.trace.take().unwrap_or_default();
            Ok(SearchResults { count, cursor, trace, first_ids: Some(ids), remaining_ids })
        });
    results.collect()
}

/// Returns the catalog of one snapshot, its hidden ordinals, and each search's matches in its tail.
async fn read_snapshot(
    snapshots: Arc<Snapshots>,
    searches: Arc<Vec<Arc<PreparedSearch>>>,
) -> Result<(Arc<CatalogView>, Arc<Vec<Arc<FixedBitSet>>>, Vec<Matches>)> {
    let snapshot = snapshots.lock_snapshot().await?;
    let matches = searches.iter().map(|search| {
        let mut matches = Matches::default();
        snapshot.tail.find_matches(search.list_groups(), &search.exclude, |id| matches.add_id(id));
        Matches { count: matches.id_ends.len() as u64, ..matches }
    });
    Ok((snapshot.catalog.clone(), snapshot.hidden.clone(), matches.collect()))
}

fn index_by_segment(
    segments: &[Segment],
    scanned: Vec<ScannedSegment>,
) -> impl Iterator<Item = (SegmentId, ScannedSegment)> {
    segments.iter().map(|(run, _)| run.run.segment.id).zip(scanned)
}

fn list_known_matches<'a>(
    segments: &[Segment<'a>],
    candidates: &'a [Candidates],
) -> Vec<KnownMatches<'a>> {
    let known = segments.iter().zip(candidates).map(|((_, reader), candidates)| KnownMatches {
        fences: reader.fences(),
        ordinals: if candidates.is_exact() { candidates.ordinals() } else { &[] },
    });
    known.collect()
}
