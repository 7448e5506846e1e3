//! The addresses of a run's contents, so that finding the live ones reads no record.

use std::ops::Range;

use fixedbitset::FixedBitSet;
use sealdex_protocol::codec;
use sealdex_protocol::pack::Address;
use sealdex_scheme::envelope::pad_length;

use super::run_table::HashedRecord;
use crate::Result;

/// An ordinal, with the first address and the stored length of one of its contents.
type Entry = (u32, Address, u64);

/// Returns the padded table of `records`, which are by ordinal. It is empty if they have no address.
pub(crate) fn encode_content_table(records: &[HashedRecord]) -> Vec<u8> {
    let entries = (0..).zip(records).flat_map(|(ordinal, hashed)| {
        let ranges = hashed.record.iter_addresses();
        ranges.map(move |range| (ordinal, range.start, range.end.offset - range.start.offset))
    });
    let entries: Vec<Entry> = entries.collect();
    if entries.is_empty() {
        return Vec::new();
    }
    let mut bytes = codec::encode(&entries);
    bytes.resize(pad_length(bytes.len()), 0);
    bytes
}

/// Returns the addresses of the ordinals in the encoded `table` that are not `deleted`.
pub(super) fn decode_live_addresses(
    table: &[u8],
    deleted: &FixedBitSet,
) -> Result<Vec<Range<Address>>> {
    let entries: Vec<Entry> = if table.is_empty() { Vec::new() } else { codec::decode(table)? };
    let live = entries.into_iter().filter(|&(ordinal, ..)| !deleted.contains(ordinal as usize));
    Ok(live.map(|(_, start, length)| start..start.add_bytes(length)).collect())
}
