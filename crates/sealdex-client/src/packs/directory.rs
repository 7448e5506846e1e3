//! Which addresses a pack has, and where.
//!
//! ```text
//! pack = [length:u32 ranges] the bytes of each range
//! ```

use std::ops::Range;

use sealdex_protocol::codec;
use sealdex_protocol::pack::{Address, Pack};

use crate::{Error, Result};

const LENGTH_BYTES: usize = size_of::<u32>();
/// Exceeds what one range adds to a directory, and also the size of an empty directory.
pub(super) const MAX_RANGE_BYTES: u64 = 40;

/// Ascending ranges, each of one writer, with their offsets in the pack's plaintext.
pub(super) struct Directory(Vec<(Range<Address>, u64)>);

impl Directory {
    /// Returns the directory of a `pack` that stores none.
    pub fn from_interval(pack: &Pack) -> Self {
        Self(vec![(pack.interval.clone(), 0)])
    }

    pub fn encode(ranges: &[Range<Address>]) -> Vec<u8> {
        let ranges = Vec::from_iter(ranges.iter().map(|range| (range.start, count_bytes(range))));
        let bytes = codec::encode(&ranges);
        [&(bytes.len() as u32).to_le_bytes()[..], &bytes].concat()
    }

    /// Returns the size of the directory at the start of `plaintext`.
    pub fn decode_length(plaintext: &[u8]) -> Result<usize> {
        let length = plaintext.first_chunk().ok_or_else(build_truncation_error)?;
        Ok(LENGTH_BYTES + u32::from_le_bytes(*length) as usize)
    }

    /// `plaintext` is a prefix of that of the pack.
    pub fn decode(plaintext: &[u8]) -> Result<Self> {
        let length = Self::decode_length(plaintext)?;
        let bytes = plaintext.get(LENGTH_BYTES..length).ok_or_else(build_truncation_error)?;
        let mut end = length as u64;
        let ranges = codec::decode::<Vec<(Address, u64)>>(bytes)?.into_iter();
        let entries = ranges.map(|(start, length)| {
            end += length;
            (start..start.add_bytes(length), end - length)
        });
        Ok(Self(entries.collect()))
    }

    pub fn count_ranges(&self) -> usize {
        self.0.len()
    }

    pub fn count_addresses(&self) -> u64 {
        self.0.iter().map(|(range, _)| count_bytes(range)).sum()
    }

    /// Iterates over the stored parts of `interval`, with the offsets of each in the plaintext.
    pub fn iter_parts(
        &self,
        interval: Range<Address>,
    ) -> impl Iterator<Item = (Range<Address>, Range<u64>)> {
        let entries = &self.0[self.0.partition_point(|(range, _)| range.end <= interval.start)..];
        entries.iter().take_while(move |(range, _)| range.start < interval.end).map(
            move |(range, offset)| {
                let part = range.start.max(interval.start)..range.end.min(interval.end);
                let start = offset + (part.start.offset - range.start.offset);
                let offsets = start..start + count_bytes(&part);
                (part, offsets)
            },
        )
    }
}

/// `range` must be of one writer.
pub(super) fn count_bytes(range: &Range<Address>) -> u64 {
    range.end.offset - range.start.offset
}

fn build_truncation_error() -> Error {
    Error::Corrupt { reason: "a pack ends within its directory".into() }
}
