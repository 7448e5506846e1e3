//! Encodes the postings of a list that are in one range of values.
//!
//! ```text
//! partition = varint(2 * count + has_shapes) [varint(length) shapes] values
//! shapes    = for each posting whose shape is not plain: varint(skipped postings) varint[words]
//! ```
//!
//! The values are the Rice codes of their gaps. With all low bits first, decoding one waits for no other.
//!
//! A list has one padding factor in all segments, so servers would see the ratio of two encodings
//! without padding. Therefore this one depends only on the postings, and is that of format 8
//! (`journal/decisions/index/one-size-for-each-text-list.md`).

use std::ops::Range;

use sealdex_segment::format::bits::read_word;
use sealdex_segment::format::wire::{take_varint, write_varint};

use super::bit_writer::append_codes;
use super::names::WELL_FORMED;
use super::postings::{Posting, Postings};

/// This many bits follow any offset in the word that starts at its byte.
const BITS_PER_READ: usize = 56;

/// What the builder and the reader of a list agree on.
#[derive(Clone, Copy)]
pub struct ListFormat {
    /// Exceeds every value.
    pub value_bound: u32,
    /// Each partition covers `2^partition_bits` values.
    pub partition_bits: u8,
    pub word_count: usize,
}

impl ListFormat {
    /// Every value is below 2 to this power, so a list with it has one partition.
    pub const MAX_PARTITION_BITS: u8 = 31;

    /// Returns the format of a list with one partition.
    pub fn new(value_bound: u32, word_count: usize) -> Self {
        Self { value_bound, partition_bits: Self::MAX_PARTITION_BITS, word_count }
    }

    pub fn count_partitions(&self) -> usize {
        self.value_bound.div_ceil(1 << self.partition_bits) as usize
    }

    /// Returns the values that the partition at `index` covers.
    pub fn locate_partition(&self, index: usize) -> Range<u32> {
        let start = (index as u32) << self.partition_bits;
        start..self.value_bound.min(start + (1 << self.partition_bits))
    }

    /// Appends what precedes the values of a partition with `count` postings. `shaped` has the index
    /// and the posting of each that is not plain.
    pub fn write_header<'a>(
        &self,
        count: usize,
        shaped: impl Iterator<Item = (u32, &'a Posting)>,
        output: &mut Vec<u8>,
    ) {
        let mut shapes = Vec::new();
        let mut next_index = 0;
        for (index, posting) in shaped {
            write_varint(index - std::mem::replace(&mut next_index, index + 1), &mut shapes);
            posting.write_shapes(self.word_count, &mut shapes);
        }
        write_varint((count as u32) << 1 | u32::from(!shapes.is_empty()), output);
        if !shapes.is_empty() {
            write_varint(shapes.len() as u32, output);
            output.extend(shapes);
        }
    }

    /// Appends the Rice codes of the ascending `values` of a partition, which starts at `previous`.
    pub fn write_rice_codes(&self, mut previous: u32, values: &[u32], output: &mut Vec<u8>) {
        let gaps = values.iter().map(move |&value| value - std::mem::replace(&mut previous, value));
        let low_bits = self.count_low_bits(values.len() as u32);
        append_codes(
            output,
            values.len(),
            #[inline(always)]
            |writer| {
                for gap in gaps.clone() {
                    writer.write_bits((gap % (1 << low_bits)).into(), low_bits);
                }
                for gap in gaps {
                    writer.write_unary(gap >> low_bits);
                }
            },
        );
    }

    /// Appends the postings of the partition at `index`, with which `bytes` starts.
    pub fn decode_partition(&self, index: usize, mut bytes: &[u8], output: &mut Postings) {
        let header = take_varint(&mut bytes).expect(WELL_FORMED);
        let shape_bytes = match header & 1 {
            0 => 0,
            _ => take_varint(&mut bytes).expect(WELL_FORMED),
        };
        let (mut shapes, bytes) = bytes.split_at(shape_bytes as usize);
        let count = (header >> 1) as usize;
        let start = output.plain.len();
        self.decode_rice_codes(bytes, self.locate_partition(index).start, count, &mut output.plain);

        let [mut read_index, mut write_index] = [start; 2];
        while let Ok(skipped_count) = take_varint(&mut shapes) {
            let shaped_index = read_index + skipped_count as usize;
            let mut posting = Posting::from_value(output.plain[shaped_index]);
            posting.read_shapes(self.word_count, &mut shapes);
            output.shaped.push(posting);
            output.plain.copy_within(read_index..shaped_index, write_index);
            write_index += skipped_count as usize;
            read_index = shaped_index + 1;
        }
        output.plain.drain(write_index..read_index);
    }

    /// Appends the `count` values of `bytes`, of which the first follows `base`.
    fn decode_rice_codes(&self, bytes: &[u8], base: u32, count: usize, output: &mut Vec<u32>) {
        let low_bits = self.count_low_bits(count as u32) as usize;
        let read_bits = |offset: usize| read_word(bytes, offset / 8) >> (offset % 8);
        let start = output.len();
        let mut low_sum = base;
        output.extend((0..count).map(|index| {
            low_sum += read_bits(index * low_bits) as u32 & ((1 << low_bits) - 1);
            low_sum
        }));
        let mut values = &mut output[start..];
        let mut offset = count * low_bits;
        let mut zero_count = 0;
        while !values.is_empty() {
            assert!(offset < 8 * bytes.len(), "{WELL_FORMED}");
            let mut word = read_bits(offset) % (1 << BITS_PER_READ);
            let one_count = word.count_ones();
            let decoded;
            (decoded, values) = values.split_at_mut(values.len().min(one_count as usize));
            for (index, value) in (0..).zip(decoded) {
                *value += (zero_count + word.trailing_zeros() - index) << low_bits;
                word &= word - 1;
            }
            zero_count += BITS_PER_READ as u32 - one_count;
            offset += BITS_PER_READ;
        }
    }

    /// Returns the Rice parameter. With it, the unary codes have under 3 bits a posting in all.
    pub fn count_low_bits(&self, posting_count: u32) -> u32 {
        (self.value_bound.min(1 << self.partition_bits) / posting_count.max(1)).max(1).ilog2()
    }
}
