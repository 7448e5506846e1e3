//! Packs the contents of new runs into large objects.

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::HashMap;
use futures::{StreamExt, TryStreamExt};
use rand::seq::SliceRandom;
use sealdex_protocol::command::Upload;
use sealdex_protocol::limits::OBJECT_BYTES;
use sealdex_protocol::{ObjectId, SessionId};
use tokio_util::task::AbortOnDropHandle;

use crate::Result;
use crate::cluster::{Cluster, Extent, Extents, ObjectWriter, run_blocking};
use crate::record::ContentLocation;
use crate::snapshot::HashedRecord;

/// Which contents that are already in objects get copied.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Repacking {
    /// None, so that a seal is quick.
    Never,
    /// Those in objects of which the run uses less than 70% of a full object.
    Sparse,
    /// All, except in full objects that belong entirely to the run.
    Purge,
    /// All, so that they are under the current key.
    All,
}

/// The records of one new run, in ascending order of hash.
pub(super) struct RunRecords {
    pub records: Vec<HashedRecord>,
    /// The new objects that hold its contents.
    pub uploads: Vec<Upload>,
    pub has_foreign_content: bool,
}

/// For each source object, the extents to copy with the index of the run that uses them.
type CopyPlan = BTreeMap<ObjectId, Vec<(usize, Extent)>>;

/// Stores the oversized inline contents of `runs` in objects, and repacks their other contents.
pub(super) async fn pack_contents(
    cluster: &Arc<Cluster>,
    session: SessionId,
    mut runs: Vec<RunRecords>,
    repacking: Repacking,
) -> Result<Vec<RunRecords>> {
    let (mut runs, (copies, affected)) = run_blocking(usize::MAX, move || {
        let plan = plan_copies(&mut runs, repacking);
        (runs, plan)
    })
    .await?;
    let mut writers =
        Vec::from_iter(runs.iter().map(|_| ObjectWriter::new(&cluster.servers, session)));
    let mut moved = HashMap::default();
    let reads = Vec::from_iter(copies.into_iter().map(|(object, extents)| async move {
        // Reading only the live extents would show the servers which contents were deleted.
        // The read holds a transfer permit, for which `append_bytes` below may wait while `sources`
        // is not polled. So it must be a task of its own.
        let cluster = cluster.clone();
        let read = tokio::spawn(async move { cluster.servers.read_whole_object(object).await });
        Ok::<_, crate::Error>((AbortOnDropHandle::new(read).await??, extents))
    }));
    let mut sources = futures::stream::iter(reads).buffer_unordered(8);
    while let Some((source, extents)) = sources.try_next().await? {
        for (run_index, extent) in extents {
            let bytes = &source[extent.range.start as usize..extent.range.end as usize];
            moved.insert((run_index, extent), writers[run_index].append_bytes(bytes).await?);
        }
    }
    for (run_index, (mut writer, record_indexes)) in writers.into_iter().zip(affected).enumerate() {
        for record_index in record_indexes {
            let record = &mut runs[run_index].records[record_index].record;
            let location = match record.get_content() {
                ContentLocation::Inline(bytes) => {
                    ContentLocation::from_extents(writer.append_bytes(&bytes).await?)
                }
                ContentLocation::Stored { content_id, extents: old } => {
                    let mut extents = Extents::default();
                    for extent in old.0 {
                        let copy = moved.get(&(run_index, extent.clone())).cloned();
                        extents.append_extents(copy.unwrap_or(Extents(vec![extent])));
                    }
                    ContentLocation::Stored { content_id, extents }
                }
            };
            record.set_content(&location);
            tokio::task::coop::consume_budget().await;
        }
        runs[run_index].uploads = writer.finish_uploads().await?;
    }
    Ok(runs)
}

/// Returns what to copy, and for each run the indexes of the records to rewrite. Both are in
/// random order, so that a content's offset says nothing about its document's hash.
fn plan_copies(runs: &mut [RunRecords], repacking: Repacking) -> (CopyPlan, Vec<Vec<usize>>) {
    let min_kept_bytes = match repacking {
        Repacking::Never => 0,
        Repacking::Sparse => OBJECT_BYTES as u64 * 7 / 10,
        Repacking::Purge => OBJECT_BYTES as u64,
        Repacking::All => u64::MAX,
    };
    let mut copies = CopyPlan::new();
    let mut affected = Vec::new();
    for (run_index, run) in runs.iter_mut().enumerate() {
        let mut record_indexes = Vec::new();
        let mut used = HashMap::<ObjectId, Vec<Extent>>::default();
        for (record_index, HashedRecord { record, .. }) in run.records.iter().enumerate() {
            let extents = record.get_content_extents().0;
            if !extents.is_empty() || record.get_oversized_content().is_some() {
                record_indexes.push(record_index);
            }
            extents
                .into_iter()
                .for_each(|extent| used.entry(extent.object).or_default().push(extent));
        }
        for (object, mut extents) in used {
            let used_bytes: u64 = extents.iter().map(Extent::get_length).sum();
            if used_bytes >= min_kept_bytes {
                run.has_foreign_content |= used_bytes < OBJECT_BYTES as u64;
            } else {
                extents.shuffle(&mut rand::rng());
                let extents = extents.into_iter().map(|extent| (run_index, extent));
                copies.entry(object).or_default().extend(extents);
            }
        }
        record_indexes.shuffle(&mut rand::rng());
        affected.push(record_indexes);
    }
    (copies, affected)
}
