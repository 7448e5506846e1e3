//! Searches the runs that one server holds, without waiting for the other servers.

use std::sync::Arc;

use sealdex_protocol::message::Witness;
use tokio::sync::{mpsc, oneshot};

use super::batch::{Batch, BatchSnapshot};
use super::deferred::MAX_UNCHUNKED_LOOKUPS;
use super::matches::Matches;
use super::rounds::{RunCandidates, ScanReplies, get_reader};
use crate::Result;
use crate::cluster::{Assignment, SegmentIndexes};
use crate::snapshot::{CatalogView, RunView};

const MAX_BYTES_WITHOUT_YIELD: usize = 64 << 10;

/// Some runs with loaded readers. Their catalog need not be that of the batch's snapshot.
pub(super) struct RunGroup {
    catalog: Arc<CatalogView>,
    run_indexes: SegmentIndexes,
    /// The number of a server that holds all of the runs.
    pub server: Option<u16>,
}

impl RunGroup {
    /// Divides the runs at `run_indexes` of `catalog` among few servers.
    pub fn partition_runs(
        batch: &Batch,
        catalog: &Arc<CatalogView>,
        run_indexes: &[usize],
    ) -> Vec<Self> {
        let cluster = &batch.snapshots.cluster;
        let membership = cluster.get_membership();
        let mut assignment = Assignment::new(cluster, &membership, batch.lane);
        let without_replica: SegmentIndexes = (run_indexes.iter().copied())
            .filter(|&index| {
                assignment.add_segment(index, &catalog.runs[index].run.segment, &[]).is_none()
            })
            .collect();
        let groups =
            assignment.take_messages().map(|(member, indexes)| (Some(member.id.number), indexes));
        let groups = groups.chain((!without_replica.is_empty()).then_some((None, without_replica)));
        groups
            .map(|(server, run_indexes)| Self { catalog: catalog.clone(), run_indexes, server })
            .collect()
    }

    /// Searches those of the runs that the batch's snapshot has. Candidates that only all runs
    /// together can settle go to `deferred`, and the matches among the others are returned.
    pub async fn search_runs(
        self,
        batch: Arc<Batch>,
        witnesses: Option<mpsc::Sender<Witness>>,
        deferred: oneshot::Sender<Vec<RunCandidates>>,
    ) -> Result<Matches> {
        let mut rounds = batch.begin_rounds();
        (rounds.preferred_server, rounds.witnesses) = (self.server, witnesses);
        let runs = Vec::from_iter(self.run_indexes.iter().map(|&index| &self.catalog.runs[index]));

        let early = rounds.scan_runs(&runs, &batch.searches).await;

        let snapshot = batch.snapshot.wait().await;
        let catalog = &snapshot.catalog;
        let mut indexes = Vec::from_iter(runs.iter().map(|run| find_segment(catalog, run)));
        let replies = match early {
            Ok(replies) => replies,
            // The failed segment may have been merged or moved.
            Err(_) => {
                indexes.retain(Option::is_some);
                let runs =
                    Vec::from_iter(indexes.iter().flatten().map(|&index| &catalog.runs[index]));
                rounds.scan_runs(&runs, &batch.searches).await?
            }
        };
        let (mut immediate, later) = read_candidates(&batch, snapshot, &indexes, replies).await?;
        _ = deferred.send(later);
        rounds.filter_candidates(&catalog.runs, &mut immediate).await?;
        rounds.probe_candidates(&catalog.runs, immediate).await
    }
}

/// Returns the index of `run` in `catalog`, if it has the same segment there.
pub(super) fn find_segment(catalog: &CatalogView, run: &RunView) -> Option<usize> {
    let index = catalog.get_run_index(run.run.id)?;
    (catalog.runs[index].run.segment.id == run.run.segment.id).then_some(index)
}

/// Decrypts the `replies` of the runs at `run_indexes` of the snapshot, and returns the candidates
/// to probe now and those to defer.
async fn read_candidates(
    batch: &Batch,
    snapshot: &BatchSnapshot,
    run_indexes: &[Option<usize>],
    ScanReplies { scans, replies }: ScanReplies,
) -> Result<(Vec<RunCandidates>, Vec<RunCandidates>)> {
    let runs = &snapshot.catalog.runs;
    let max_immediate_count = MAX_UNCHUNKED_LOOKUPS / runs.len().max(1);
    let (mut immediate, mut deferred) = (Vec::with_capacity(scans.len()), Vec::new());
    let (mut scans, mut decrypted) = (scans.into_iter(), Vec::with_capacity(batch.searches.len()));
    for (&run_index, reply) in run_indexes.iter().zip(replies) {
        let scans = scans.by_ref().take(batch.searches.len());
        let Some(run_index) = run_index else {
            scans.for_each(drop);
            continue;
        };
        let (reader, mut unread) = (get_reader(&runs[run_index]), &reply.body[..]);
        let hidden = &snapshot.hidden[run_index];
        // Hidden ordinals are removed in a second pass, after their cache misses have overlapped.
        for scan in scans {
            let candidates = reader.read_candidates(scan, &mut unread)?;
            candidates.prefetch_hidden(hidden);
            decrypted.push(candidates);
        }
        for (search_index, mut candidates) in decrypted.drain(..).enumerate() {
            candidates.remove_hidden(hidden);
            let search = &batch.searches[search_index];
            let needs_all_runs = search.page.is_some() || search.is_traced;
            let item =
                RunCandidates { search_index, run_index, candidates, id_window: 0..u32::MAX };
            match item.count_lookups() {
                0 => {}
                count if needs_all_runs || count > max_immediate_count => deferred.push(item),
                _ => immediate.push(item),
            }
        }
        if reply.body.len() > MAX_BYTES_WITHOUT_YIELD {
            tokio::task::yield_now().await;
        }
    }
    Ok((immediate, deferred))
}
