//! Replaces adjacent packs with one.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use sealdex_protocol::ObjectId;
use sealdex_protocol::command::Task;
use sealdex_protocol::pack::{Address, PackReplacement};
use sealdex_replica::Maintenance;
use tokio_util::task::AbortOnDropHandle;

use super::directory::Directory;
use crate::cluster::{Cluster, ObjectWriter};
use crate::{Error, Result};

const MAX_CONCURRENT_READS: usize = 16;

/// Copies the packs of `interval` into one under the current key. Returns `false` if they have
/// changed since the plan, or if another client has claimed one of them.
pub(crate) async fn rewrite_packs(
    cluster: &Arc<Cluster>,
    interval: Range<Address>,
) -> Result<bool> {
    let Some(session) = cluster.log.claim_task(Task::Repack(interval.clone())).await? else {
        return Ok(false);
    };
    cluster.run_barrier().await?;
    let inputs = cluster.read_state(|state| {
        Vec::from_iter(state.added.packs.iter_overlapping(interval.clone()).cloned())
    });
    let reads = Vec::from_iter(inputs.iter().map(|pack| async move {
        read_whole_object(cluster, pack.object).await.map(|plaintext| (pack, plaintext))
    }));
    let mut reads = stream::iter(reads).buffered(MAX_CONCURRENT_READS);
    let (mut ranges, mut parts) = (Vec::<Range<Address>>::new(), Vec::new());
    while let Some((pack, plaintext)) = reads.try_next().await? {
        let directory = match pack.has_directory {
            true => Directory::decode(&plaintext)?,
            false => Directory::from_interval(pack),
        };
        for (range, offsets) in directory.iter_parts(pack.interval.clone()) {
            parts.push(plaintext.slice(offsets.start as usize..offsets.end as usize));
            match ranges.last_mut() {
                Some(last) if last.end == range.start => last.end = range.end,
                _ => ranges.push(range),
            }
        }
    }
    let has_directory = ranges != [interval];
    let mut writer = ObjectWriter::new(&cluster.servers, session.id);
    if has_directory {
        writer.append_bytes(&Directory::encode(&ranges)).await?;
    }
    for part in parts {
        writer.append_bytes(&part).await?;
        tokio::task::coop::consume_budget().await;
    }
    let Ok([output]) = <[_; 1]>::try_from(writer.finish_uploads().await?) else {
        return Err(Error::Internal { cause: "the packs of a plan exceed one object".into() });
    };
    let replacement = PackReplacement { session: session.id, output, has_directory };
    cluster.propose_command(Maintenance::ReplacePacks(replacement)).await??;
    // The replacement is committed even if the replica cannot be refreshed now.
    _ = cluster.run_barrier().await;
    Ok(true)
}

/// Reading only some ranges would show the servers which contents were deleted.
pub(super) async fn read_whole_object(cluster: &Arc<Cluster>, object: ObjectId) -> Result<Bytes> {
    // The read holds a transfer permit, for which the caller's writer may wait while this future is
    // not polled. So it must be a task of its own.
    let cluster = cluster.clone();
    let read = tokio::spawn(async move { cluster.servers.read_whole_object(object).await });
    Ok(AbortOnDropHandle::new(read).await??.into())
}
