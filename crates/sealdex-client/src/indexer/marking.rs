//! Finds the addresses that are live.
//!
//! Each run has a table of its records' addresses. A *mark* at index `m` reads those tables and the
//! tail, and keeps:
//!
//! 1. the addresses of the records in runs that no deletion set covers;
//! 2. those of all records in the tail, superseded or not;
//! 3. every address of a session that is open at `m`, or opens later.
//!
//! **Claim.** No record that is live at `m` or later has another address.
//!
//! **Argument.** A seal or a merge copies live records, and publishes as deleted those that were
//! deleted meanwhile. Every other writer refuses a record whose address it has neither uploaded nor
//! read. The log accepts an upload only while its session is open, which is case 3. It accepts a
//! conditional update only if no seal began and no import committed since its read. So a record
//! that such an update read before `m` is still in case 1 or 2 at `m`. For a later read, use
//! induction.
//!
//! A mark thus never expires, and several gateways may collect at once. One that would exceed a
//! 64th of the memory budget is divided into ranges of addresses. The log refuses a collection
//! while an export or a backup from before `m` is open, unless all of the interval was uploaded
//! after that snapshot. Only gateways can claim or replace packs, and the new pack must be durable,
//! so no server can cause a deletion.

use std::ops::Range;
use std::sync::Arc;

use foldhash::HashSet;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use sealdex_protocol::pack::Address;
use sealdex_protocol::state::{PackTable, TailEntry};
use sealdex_protocol::{RunId, SessionId};
use sealdex_transport::Lane;

use super::Indexer;
use crate::Result;
use crate::cluster::run_blocking;
use crate::packs::{LiveSet, LiveSetBuilder};
use crate::record::Record;
use crate::snapshot::{CatalogView, load_updates};

const MAX_CONCURRENT_READS: usize = 8;
/// How often seals and merges may remove what a mark is reading.
const MAX_MARK_ATTEMPTS: usize = 32;

/// The live addresses, with the state at their index.
pub(crate) struct Mark {
    pub live: LiveSet,
    pub packs: PackTable,
    pub boundaries: Vec<SessionId>,
}

impl Indexer {
    /// Marks the addresses from `start` on, up to a window's end that `max_range_count` determines.
    ///
    /// If a merge removes a run during its read, this continues with a later state. The runs that it
    /// has read then contribute a superset of their live addresses in that state.
    pub async fn mark_contents(&self, start: Address, max_range_count: usize) -> Result<Mark> {
        let cluster = &self.cluster;
        let builder = Arc::new(Mutex::new(LiveSetBuilder::new(start, max_range_count)));
        let (mut marked_runs, mut attempt_count) = (HashSet::default(), 0);
        loop {
            let catalog = self.load_latest_catalog().await?;
            let Some((index, tail, packs, open_sessions, boundaries)) =
                cluster.read_state(|state| {
                    (state.catalog.version == catalog.source.version).then(|| {
                        let sessions = Vec::from_iter(state.iter_content_sessions());
                        let tail = Vec::from_iter(state.tail.iter().cloned());
                        (
                            state.index,
                            tail,
                            state.added.packs.clone(),
                            sessions,
                            state.list_pack_boundaries(),
                        )
                    })
                })
            else {
                continue;
            };
            let tail_ranges = self.read_tail_addresses(&tail).await;
            let result = self.mark_runs(&catalog, &mut marked_runs, &builder).await;
            attempt_count += 1;
            match result.and(tail_ranges) {
                Ok(ranges) => {
                    let pack_sizes = self.pack_sizes.load_sizes(cluster, &packs).await;
                    return run_blocking(usize::MAX, move || {
                        let mut builder = builder.lock();
                        builder.add_ranges(ranges);
                        let mut live = builder.finish(index, &open_sessions);
                        live.pack_sizes = pack_sizes;
                        Mark { live, packs, boundaries }
                    })
                    .await;
                }
                Err(error) => {
                    let version = self.load_latest_catalog().await?.source.version;
                    if version == catalog.source.version || attempt_count == MAX_MARK_ATTEMPTS {
                        return Err(error);
                    }
                }
            }
        }
    }

    /// Returns the addresses of all records in `tail`. A conditional update that is not committed
    /// yet may derive from one that is superseded.
    async fn read_tail_addresses(&self, tail: &[Arc<TailEntry>]) -> Result<Vec<Range<Address>>> {
        let objects = tail.iter().flat_map(|entry| &entry.records.objects).copied();
        let layouts = self.cluster.servers.get_layouts(objects);
        let updates = load_updates(&self.cluster, tail, |_| None, &layouts, Lane::Bulk).await?;
        run_blocking(usize::MAX, move || {
            let operations = updates.iter().flat_map(|(_, update)| &update.operations);
            operations.flat_map(|next| &next.record).flat_map(Record::iter_addresses).collect()
        })
        .await
    }

    /// Adds the runs of `catalog` that are not in `marked_runs`. One failure does not stop the others.
    async fn mark_runs(
        &self,
        catalog: &CatalogView,
        marked_runs: &mut HashSet<RunId>,
        builder: &Arc<Mutex<LiveSetBuilder>>,
    ) -> Result<()> {
        let runs = catalog.runs.iter().filter(|view| !marked_runs.contains(&view.run.id));
        let reads = runs.map(|view| async {
            view.read_live_addresses(&self.cluster).await.map(|ranges| (view.run.id, ranges))
        });
        let mut reads = stream::iter(Vec::from_iter(reads)).buffer_unordered(MAX_CONCURRENT_READS);
        let mut result = Ok(());
        while let Some(read) = reads.next().await {
            match read {
                Ok((run, ranges)) => {
                    let builder = builder.clone();
                    run_blocking(usize::MAX, move || builder.lock().add_ranges(ranges)).await?;
                    marked_runs.insert(run);
                }
                Err(error) => result = Err(error),
            }
        }
        result
    }
}
