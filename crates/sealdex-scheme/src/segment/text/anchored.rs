//! Encodes positions relative to the resident list of one of their words, the *anchor*.
//!
//! ```text
//! values = a code of the list's `GapCode` for each posting, then an offset for each
//! ```
//!
//! The code counts the anchor's documents from that of the previous posting, or of the partition's
//! start. The offset is uniform in the rest of that document, so it is in truncated binary.

use std::ops::Range;

use sealdex_segment::format::bits::read_word;

use super::gap_code::{GapDecoder, GapEncoder, append_codes};

/// Returns the bits of the shorter offsets below `bound`, and how many offsets are shorter.
#[inline]
fn describe_offsets(bound: u32) -> (u32, u32) {
    let bit_count = bound.ilog2();
    (bit_count, (2 << bit_count) - bound)
}

/// Returns the code of `offset`, which is below `bound`, and its length.
#[inline]
fn encode_offset(offset: u32, bound: u32) -> (u32, u32) {
    let (bit_count, short_count) = describe_offsets(bound);
    let sum = offset + short_count;
    let long_code = (sum >> 1 | (sum & 1) << bit_count, bit_count + 1);
    std::hint::select_unpredictable(offset < short_count, (offset, bit_count), long_code)
}

/// Iterates over the code and the length of the offset of each of the ascending `values`, which are
/// in the `partition` of positions. `documents` has the positions of each one's document.
#[inline]
pub fn iter_offset_codes(
    partition: Range<u32>,
    values: &[u32],
    documents: impl Iterator<Item = Range<u32>>,
) -> impl Iterator<Item = (u32, u32)> {
    let mut previous = partition.start;
    values.iter().zip(documents).map(move |(&value, document)| {
        let start = std::mem::replace(&mut previous, value).max(document.start);
        encode_offset(value - start, document.end.min(partition.end) - start)
    })
}

/// Appends a partition's `values`, whose documents are at `indexes` of the anchor's `documents`.
/// The first of those that ends after the partition's start is at `first_index`.
pub fn write_positions(
    encoder: &GapEncoder,
    partition: Range<u32>,
    values: &[u32],
    (documents, first_index, indexes): (&[Range<u32>], u32, &[u32]),
    output: &mut Vec<u8>,
) {
    let documents = indexes.iter().map(|&index| documents[index as usize].clone());
    append_codes(
        output,
        2 * values.len(),
        #[inline(always)]
        |writer| {
            encoder.write_gaps(first_index, indexes, writer);
            for (code, length) in iter_offset_codes(partition, values, documents) {
                writer.write_bits(code.into(), length);
            }
        },
    );
}

/// Appends the `count` positions of the `partition` with which `bytes` starts. `locate_documents`
/// returns the positions of the anchor's documents at some indexes, from the partition's first.
pub(super) fn decode_positions(
    decoder: &GapDecoder,
    partition: Range<u32>,
    (bytes, count): (&[u8], usize),
    locate_documents: impl FnOnce(&mut [u32]) -> Vec<Range<u32>>,
    output: &mut Vec<u32>,
) {
    let start = output.len();
    let mut bit_offset = decoder.decode_values(bytes, 0, count, output);
    // With all documents first, their cache misses overlap.
    let documents = locate_documents(&mut output[start..]);
    let mut previous = partition.start;
    for (value, document) in output[start..].iter_mut().zip(documents) {
        let start = previous.max(document.start);
        let (bit_count, short_count) = describe_offsets(document.end.min(partition.end) - start);
        let word = (read_word(bytes, bit_offset / 8) >> (bit_offset % 8)) as u32;
        let code = word & ((1 << bit_count) - 1);
        let is_long = code >= short_count;
        let long_offset = (code << 1 | word >> bit_count & 1).wrapping_sub(short_count);
        previous = start + std::hint::select_unpredictable(is_long, long_offset, code);
        *value = previous;
        bit_offset += bit_count as usize + usize::from(is_long);
    }
}
