//! Reads a range of an object, and decodes around holders that fail or are slow.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rand::seq::SliceRandom;
use sealdex_protocol::ObjectId;
use sealdex_protocol::catalog::ObjectLayout;
use sealdex_protocol::membership::{Member, Membership};
use sealdex_protocol::storage_message::FileKey;
use sealdex_transport::transfer::HedgeTimer;
use sealdex_transport::{Connections, Lane};

use super::{Failures, MAX_INTERACTIVE_BYTES, StorageError, erasure, read_file, run_coding};

/// Reads `range` of `object`. Large parts use `large_lane`.
///
/// Repair may replace `layout` during the call. After [`StorageError::ObjectUnreadable`], a caller
/// that finds a newer layout in the catalog should retry with it.
pub async fn read_object(
    connections: &Connections,
    membership: &Membership,
    object: ObjectId,
    layout: &ObjectLayout,
    range: Range<u64>,
    large_lane: Lane,
) -> Result<Bytes, StorageError> {
    let Range { start, end } = range;
    if start > end || end > layout.length {
        return Err(StorageError::InvalidRange { object, start, end, length: layout.length });
    }
    if start == end {
        return Ok(Bytes::new());
    }
    let data_count = usize::from(layout.data_fragments).max(1);
    let fragment_length = erasure::get_fragment_length(layout.length, data_count);
    let reader = ObjectReader {
        connections,
        membership,
        object,
        layout,
        large_lane,
        data_count,
        fragment_length,
    };
    let boundary = (start + 1).next_multiple_of(fragment_length);
    if boundary < end && end - start < fragment_length {
        // The two parts share no column, so decoding them together would read whole fragments.
        let (first, second) =
            tokio::try_join!(reader.read_range(start..boundary), reader.read_range(boundary..end))?;
        return Ok(concatenate_parts(vec![first, second]));
    }
    reader.read_range(range).await
}

struct ObjectReader<'a> {
    connections: &'a Connections,
    membership: &'a Membership,
    object: ObjectId,
    layout: &'a ObjectLayout,
    large_lane: Lane,
    data_count: usize,
    fragment_length: u64,
}

impl ObjectReader<'_> {
    /// Requests each part of `range` from its data fragment. After a failure or a delay, also
    /// requests the enclosing columns from other fragments. Uses whichever set completes first.
    async fn read_range(&self, range: Range<u64>) -> Result<Bytes, StorageError> {
        let parts = self.split_range(&range);
        let columns = match parts.first_key_value() {
            Some((_, part)) if parts.len() == 1 => erasure::align_range(part),
            _ => 0..self.fragment_length,
        };
        let holders = self.get_holders();
        let key = FileKey::for_fragment(self.object, self.layout.generation);
        let read_fragment = |index: usize, range: Range<u64>| {
            let server = &holders[&index].address;
            let call = read_file(self.connections, server, key, range.clone(), self.large_lane);
            async move { (index, range, call.await) }
        };

        let mut calls = FuturesUnordered::new();
        // The fragments whose `columns` were requested and are not overdue.
        let mut awaited = BTreeSet::new();
        let mut is_decoding = false;
        for (&index, part) in &parts {
            if holders.get(&index).is_none_or(|member| member.is_down) {
                is_decoding = true;
                continue;
            }
            calls.push(read_fragment(index, part.clone()));
            if *part == columns {
                awaited.insert(index);
            }
        }
        let mut alternatives: Vec<usize> = holders.keys().copied().collect();
        alternatives.retain(|index| !awaited.contains(index));
        alternatives.shuffle(&mut rand::rng());
        alternatives.sort_by_key(|index| (!holders[index].is_down, !parts.contains_key(index)));

        let (mut received_parts, mut received_columns) = (BTreeMap::new(), BTreeMap::new());
        let mut cause = Failures::default();
        // A hedge reads `data_count` times the columns. If congestion caused the delay, an early or
        // repeated hedge would feed it.
        let hedge_bytes = (columns.end - columns.start) * self.data_count as u64;
        let is_large = columns.end - columns.start > MAX_INTERACTIVE_BYTES;
        let gate = is_large.then(|| self.connections.get_hedge_gate(self.large_lane));
        let mut hedges = HedgeTimer::start(gate, hedge_bytes);
        while received_parts.len() < parts.len() {
            if received_columns.len() >= self.data_count {
                hedges.record_win();
                return self.decode_parts(received_columns, &columns, &parts).await;
            }
            while is_decoding
                && received_columns.len() + awaited.len() < self.data_count
                && let Some(index) = alternatives.pop()
            {
                awaited.insert(index);
                calls.push(read_fragment(index, columns.clone()));
            }
            let response = tokio::select! {
                biased;
                response = calls.next() => response,
                () = hedges.wait_for_hedge(), if !alternatives.is_empty() => {
                    is_decoding = true;
                    awaited.clear();
                    continue;
                }
            };
            hedges.postpone_hedge();
            let Some((index, range, result)) = response else {
                return Err(StorageError::ObjectUnreadable { object: self.object, cause });
            };
            if range == columns {
                awaited.remove(&index);
                received_columns.extend(result.iter().map(|data| (index, data.clone())));
            }
            match result {
                Ok(data) if parts.get(&index) == Some(&range) => {
                    received_parts.insert(index, data);
                }
                Ok(_) => {}
                Err(error) => {
                    cause.record_error(&holders[&index].address, &error);
                    is_decoding = true;
                }
            }
        }
        Ok(concatenate_parts(received_parts.into_values().collect()))
    }

    /// Maps a non-empty `range` of the object to ranges of data fragments, by fragment index.
    fn split_range(&self, range: &Range<u64>) -> BTreeMap<usize, Range<u64>> {
        let length = self.fragment_length;
        let get_part = |index: u64| {
            let offset = index * length;
            (index as usize, range.start.saturating_sub(offset)..length.min(range.end - offset))
        };
        (range.start / length..range.end.div_ceil(length)).map(get_part).collect()
    }

    /// Returns the holders by fragment index. A later incarnation of a holder is included: its
    /// fragment does not count toward durability, but is correct if it still exists.
    fn get_holders(&self) -> BTreeMap<usize, &Member> {
        let get_holder = |index: usize| {
            let number = self.layout.holders[index]?.number;
            Some((index, self.membership.get_member_by_number(number)?))
        };
        (0..self.layout.holders.len()).filter_map(get_holder).collect()
    }

    async fn decode_parts(
        &self,
        fragments: BTreeMap<usize, Bytes>,
        columns: &Range<u64>,
        parts: &BTreeMap<usize, Range<u64>>,
    ) -> Result<Bytes, StorageError> {
        let (data_count, total_count) = (self.data_count, self.layout.holders.len());
        let decode = move || erasure::decode_fragments(fragments, data_count, total_count);
        let decoded = run_coding((columns.end - columns.start) * data_count as u64, decode).await?;
        let get_part = |(&index, part): (&usize, &Range<u64>)| {
            let (start, end) = (part.start - columns.start, part.end - columns.start);
            decoded[index].slice(start as usize..end as usize)
        };
        Ok(concatenate_parts(parts.iter().map(get_part).collect()))
    }
}

fn concatenate_parts(mut parts: Vec<Bytes>) -> Bytes {
    if parts.len() == 1 { parts.remove(0) } else { parts.concat().into() }
}
