//! Replaces adjacent packs with one.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use sealdex_protocol::ObjectId;
use sealdex_protocol::command::Task;
use sealdex_protocol::limits::OBJECT_BYTES;
use sealdex_protocol::pack::{Address, Collection, Pack, PackReplacement};
use sealdex_protocol::version::Version;
use sealdex_replica::Maintenance;
use sealdex_scheme::envelope::pad_length;
use tokio_util::task::AbortOnDropHandle;

use super::directory::Directory;
use super::live_set::LiveSet;
use crate::cluster::{Cluster, ObjectWriter};
use crate::{Error, Result};

const MAX_CONCURRENT_READS: u64 = 16;

/// Copies the packs of `interval` into one under the current key, without the addresses that `live`
/// lacks. Returns `false` if they have changed since the plan, or another client has claimed one.
pub(crate) async fn rewrite_packs(
    cluster: &Arc<Cluster>,
    interval: Range<Address>,
    live: Option<&LiveSet>,
) -> Result<bool> {
    let Some(session) = cluster.log.claim_task(Task::Repack(interval.clone())).await? else {
        return Ok(false);
    };
    cluster.run_barrier().await?;
    let inputs = cluster.read_state(|state| {
        Vec::from_iter(state.added.packs.iter_overlapping(interval.clone()).cloned())
    });
    let input_bytes = inputs.iter().map(|pack| pack.content_bytes).sum();
    let (ranges, bytes) = read_kept_ranges(cluster, inputs, live).await?;
    let has_directory = !ranges.is_empty() && ranges != [interval];
    let mut writer = ObjectWriter::new(&cluster.servers, session.id);
    let mut live_bytes = bytes.len() as u64;
    if has_directory {
        let directory = Directory::encode(&ranges);
        writer.append_bytes(&directory).await?;
        // The log has the size of each upload, so the exact remainder would identify the deleted ones.
        // Version 10 adds the sizes of packs that it joins, and would read beyond the object's end.
        if cluster.has_version(Version::V11) {
            live_bytes = (pad_length(directory.len() + bytes.len()) as u64).min(input_bytes);
        }
    }
    writer.append_bytes(&bytes).await?;
    drop(bytes);
    let output = writer.finish_uploads().await?.into_iter().at_most_one();
    let output = output
        .map_err(|_| Error::Internal { cause: "the packs of a plan exceed one object".into() })?;
    // Without a mark, only the padding of the inputs is omitted.
    let collection = (live.is_some() || live_bytes < input_bytes)
        .then(|| Collection { mark_index: live.map_or(0, |live| live.index), live_bytes });
    let replacement = PackReplacement { session: session.id, output, has_directory, collection };
    cluster.propose_command(Maintenance::ReplacePacks(replacement)).await??;
    // The replacement is committed even if the replica cannot be refreshed now.
    _ = cluster.run_barrier().await;
    Ok(true)
}

/// Returns the ranges that `inputs` have and `live` keeps, and the concatenation of their bytes.
async fn read_kept_ranges(
    cluster: &Arc<Cluster>,
    inputs: Vec<Pack>,
    live: Option<&LiveSet>,
) -> Result<(Vec<Range<Address>>, Vec<u8>)> {
    let max_input_bytes = inputs.iter().map(|pack| pack.content_bytes).max().unwrap_or(1);
    let concurrency = (2 * OBJECT_BYTES as u64 / max_input_bytes).min(MAX_CONCURRENT_READS);
    let reads = inputs.into_iter().filter_map(|pack| {
        let kept = match live {
            Some(live) => Vec::from_iter(live.iter_kept(&pack.interval)),
            None => vec![pack.interval.clone()],
        };
        (!kept.is_empty()).then_some(async move {
            read_whole_object(cluster, pack.object).await.map(|plaintext| (pack, kept, plaintext))
        })
    });
    let mut reads = stream::iter(Vec::from_iter(reads)).buffered(concurrency as usize);
    let (mut ranges, mut bytes) = (Vec::<Range<Address>>::new(), Vec::new());
    while let Some((pack, kept, plaintext)) = reads.try_next().await? {
        let directory = match pack.has_directory {
            true => Directory::decode(&plaintext)?,
            false => Directory::from_interval(&pack),
        };
        for interval in kept {
            for (range, offsets) in directory.iter_parts(interval) {
                bytes.extend_from_slice(&plaintext[offsets.start as usize..offsets.end as usize]);
                match ranges.last_mut() {
                    Some(last) if last.end == range.start => last.end = range.end,
                    _ => ranges.push(range),
                }
            }
            tokio::task::coop::consume_budget().await;
        }
    }
    Ok((ranges, bytes))
}

/// Reading only some ranges would show the servers which contents were deleted.
pub(super) async fn read_whole_object(cluster: &Arc<Cluster>, object: ObjectId) -> Result<Bytes> {
    // The read holds a transfer permit, for which the caller's writer may wait while this future is
    // not polled. So it must be a task of its own.
    let cluster = cluster.clone();
    let read = tokio::spawn(async move { cluster.servers.read_whole_object(object).await });
    Ok(AbortOnDropHandle::new(read).await??.into())
}
