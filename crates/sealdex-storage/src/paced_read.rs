//! Spreads a large read over time. Its reply would otherwise fill the link's queue, however seldom it starts.

use std::ops::Range;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use sealdex_transport::pacing::Pacer;

/// A part has at least this size and less than twice as much. It takes 2 ms at 1 Gbit/s.
const PART_BYTES: u64 = 256 << 10;
/// Keeps a source with a long round trip from falling far behind the others.
const MAX_CONCURRENT_PARTS: usize = 8;

/// Calls `read_part` for consecutive parts of `range`, each when `pacer` allows, and joins the results.
pub async fn read_in_parts<E, F: Future<Output = Result<Bytes, E>>>(
    pacer: &Pacer,
    range: Range<u64>,
    read_part: impl Fn(Range<u64>) -> F,
) -> Result<Bytes, E> {
    let (length, read_part) = (range.end - range.start, &read_part);
    let part_count = (length / PART_BYTES).max(1);
    let get_offset = |index| range.start + length * index / part_count;
    let reads = Vec::from_iter((0..part_count).map(|index| {
        let part = get_offset(index)..get_offset(index + 1);
        async move {
            pacer.wait_for_turn(part.end - part.start).await;
            read_part(part).await
        }
    }));
    let parts: Vec<Bytes> =
        futures::stream::iter(reads).buffered(MAX_CONCURRENT_PARTS).try_collect().await?;
    Ok(parts.concat().into())
}
