//! Chooses the partitions and the code of a list, and encodes it without padding.

use std::borrow::Cow;
use std::ops::Range;

use super::anchor::Anchor;
use crate::segment::ciphers::Keyword;
use crate::segment::text::anchored::{iter_offset_codes, write_positions};
use crate::segment::text::dictionary::MAX_INLINE_BYTES;
use crate::segment::text::directory::count_leading;
use crate::segment::text::distances::{MAX_DISTANCE, visit_slots};
use crate::segment::text::gap_code::{
    GapCode, GapEncoder, Histogram, SYMBOL_COUNT, append_codes, count_symbols, estimate_bits,
    get_symbol,
};
use crate::segment::text::list::{count_offset_bytes, set_offset};
use crate::segment::text::partition::{Coding, ListFormat};
use crate::segment::text::postings::Posting;

/// A list of at most about this padded size has one partition, and is read in one round.
const MAX_UNDIVIDED_BYTES: f64 = 4096.0;
/// The mean partition of a longer list has from this padded size to twice as much.
const MIN_PARTITION_BYTES: f64 = 192.0;
/// About the size of an encoded [`GapCode`].
const CODE_BITS: u64 = 96;
/// Gaps decode fastest, so another coding must save one of this many bits.
const MIN_GAIN_DIVISOR: u64 = 32;

/// The postings of a list. Each slice ascends.
#[derive(Clone, Copy, Default)]
pub(super) struct Occurrences<'a> {
    pub plain: &'a [u32],
    /// The short tokens before and after each of `plain`, or nothing.
    pub neighbors: &'a [[u16; 2]],
    /// These have any shape.
    pub irregular: &'a [Posting],
}

/// The postings that are not plain, each with its index among all.
type Shaped<'a> = Vec<(u32, &'a Posting)>;

impl<'a> Occurrences<'a> {
    pub fn count_postings(self) -> usize {
        self.plain.len() + self.irregular.len()
    }

    /// Returns the value of the only posting, if there is no other and it is plain.
    #[inline]
    pub fn get_single_value(self) -> Option<u32> {
        match (self.plain, self.irregular) {
            (&[value], []) => Some(value),
            ([], [posting]) if posting.is_plain() => Some(posting.value),
            _ => None,
        }
    }

    /// Returns the ascending values of all postings.
    pub fn merge_values(self) -> (Cow<'a, [u32]>, Shaped<'a>) {
        if self.irregular.is_empty() {
            return (self.plain.into(), Vec::new());
        }
        let (mut values, mut shaped) = (Vec::with_capacity(self.count_postings()), Vec::new());
        let mut plain = self.plain;
        for posting in self.irregular {
            let earlier;
            (earlier, plain) = plain.split_at(count_leading(plain, |&value| value < posting.value));
            values.extend_from_slice(earlier);
            shaped.extend((!posting.is_plain()).then_some((values.len() as u32, posting)));
            values.push(posting.value);
        }
        values.extend_from_slice(plain);
        (values.into(), shaped)
    }
}

/// The coding that a list may use instead of gaps.
#[derive(Clone, Copy)]
pub(super) enum Basis<'a> {
    Gaps,
    Slots,
    /// With the index of its word in the phrase.
    Anchor(&'a Anchor, u8),
}

/// The values of a list in one coding.
struct CodedValues<'a> {
    basis: Basis<'a>,
    values: &'a [u32],
    /// With an anchor, the index of each value's document.
    indexes: Vec<u32>,
    /// The symbols if the list has one partition.
    histogram: Histogram,
    /// About the size of the list with a code, without that.
    bit_count: u64,
}

impl<'a> CodedValues<'a> {
    fn new(basis: Basis<'a>, values: &'a [u32], value_bound: u32) -> Self {
        let (mut indexes, mut offset_bits) = (Vec::new(), 0);
        let histogram = match basis {
            Basis::Gaps => count_symbols(values),
            Basis::Slots => {
                let mut histogram = [0; SYMBOL_COUNT];
                visit_slots(0, values, |code| histogram[get_symbol(code)] += 1);
                histogram
            }
            Basis::Anchor(anchor, _) => {
                indexes.extend(values.iter().map(|&value| anchor.find_document(value)));
                let documents =
                    indexes.iter().map(|&index| anchor.documents[index as usize].clone());
                let codes = iter_offset_codes(0..value_bound, values, documents);
                offset_bits = codes.map(|(_, length)| u64::from(length)).sum();
                count_symbols(&indexes)
            }
        };
        let bit_count = estimate_bits(&histogram) + offset_bits;
        Self { basis, values, indexes, histogram, bit_count }
    }

    /// Returns the code for the partitions of `format`, whose first gaps follow their starts.
    fn create_code(&self, format: &ListFormat) -> GapCode {
        let (mut histogram, mut previous) = (self.histogram, 0);
        for (partition, indexes) in iter_partitions(format, self.values) {
            let (numbers, first_number) = match self.basis {
                _ if indexes.is_empty() => continue,
                Basis::Slots => break,
                Basis::Gaps => (&self.values[indexes], partition.start),
                Basis::Anchor(anchor, _) => {
                    (&self.indexes[indexes], anchor.find_document(partition.start))
                }
            };
            histogram[get_symbol(numbers[0] - previous)] -= 1;
            histogram[get_symbol(numbers[0] - first_number)] += 1;
            previous = numbers[numbers.len() - 1];
        }
        GapCode::new(&histogram)
    }

    /// Appends the values at `indexes`, which are those of `partition`.
    fn write_values(
        &self,
        encoder: &GapEncoder,
        partition: Range<u32>,
        indexes: Range<usize>,
        output: &mut Vec<u8>,
    ) {
        let values = &self.values[indexes.clone()];
        match self.basis {
            Basis::Gaps => append_codes(
                output,
                values.len(),
                #[inline(always)]
                |writer| {
                    encoder.write_gaps(partition.start, values, writer);
                },
            ),
            Basis::Slots => append_codes(
                output,
                partition.len() / MAX_DISTANCE as usize,
                #[inline(always)]
                |writer| {
                    visit_slots(partition.start, values, |code| encoder.write_gap(code, writer));
                },
            ),
            Basis::Anchor(anchor, _) => {
                let first_index = anchor.find_document(partition.start);
                let documents = (&anchor.documents[..], first_index, &self.indexes[indexes]);
                write_positions(encoder, partition, values, documents, output);
            }
        }
    }
}

/// Appends the list of `occurrences` to the empty `output`, updates its `format`, and returns its coding.
pub(super) fn encode_list(
    format: &mut ListFormat,
    basis: Basis,
    occurrences: Occurrences,
    get_digest: impl Fn() -> Keyword,
    output: &mut Vec<u8>,
) -> Coding {
    let (values, shaped) = occurrences.merge_values();
    let rice_bits = values.len() as u64 * u64::from(format.count_low_bits(values.len() as u32) + 2);
    // An inline list has no code.
    if rice_bits > 8 * MAX_INLINE_BYTES as u64 + CODE_BITS {
        let mut coded = CodedValues::new(Basis::Gaps, &values, format.value_bound);
        if !matches!(basis, Basis::Gaps)
            && let other = CodedValues::new(basis, &values, format.value_bound)
            && other.bit_count + other.bit_count / MIN_GAIN_DIVISOR < coded.bit_count
        {
            coded = other;
        }
        choose_partitions(format, coded.bit_count, get_digest);
        if coded.bit_count + CODE_BITS < rice_bits {
            let code = coded.create_code(format);
            let encoder = GapEncoder::new(&code);
            output.reserve(coded.bit_count as usize / 7);
            write_partitions(format, &values, &shaped, output, |partition, indexes, output| {
                coded.write_values(&encoder, partition, indexes, output);
            });
            // Zeros keep it from being inline.
            output.resize(output.len().max(MAX_INLINE_BYTES + 1), 0);
            format.code = Some(code);
            return match coded.basis {
                Basis::Gaps => Coding::Gaps,
                Basis::Slots => Coding::Slots,
                Basis::Anchor(_, word_index) => Coding::Anchored(word_index),
            };
        }
    }
    write_partitions(format, &values, &shaped, output, |partition, indexes, output| {
        format.write_rice_codes(partition.start, &values[indexes], output);
    });
    Coding::Gaps
}

/// Divides a list of about `bit_count` bits.
fn choose_partitions(format: &mut ListFormat, bit_count: u64, get_digest: impl Fn() -> Keyword) {
    let byte_count = bit_count as f64 / 8.0;
    if 2.0 * byte_count > MAX_UNDIVIDED_BYTES
        && let padded_bytes = byte_count * get_digest().get_padding_factor()
        && padded_bytes > MAX_UNDIVIDED_BYTES
    {
        let min_width = f64::from(format.value_bound) * MIN_PARTITION_BYTES / padded_bytes;
        format.partition_bits =
            (min_width as u32).max(MAX_DISTANCE).next_power_of_two().ilog2() as u8;
    }
}

/// Appends the offsets and the partitions of a list. `write_values` appends the values of a partition,
/// given its range and their indexes.
fn write_partitions(
    format: &ListFormat,
    values: &[u32],
    mut shaped: &[(u32, &Posting)],
    output: &mut Vec<u8>,
    write_values: impl Fn(Range<u32>, Range<usize>, &mut Vec<u8>),
) {
    let partition_count = format.count_partitions();
    output.resize(count_offset_bytes(partition_count), 0);
    let record_offset = |output: &mut Vec<u8>, index: usize| {
        if let (length, 2..) = (output.len(), partition_count) {
            set_offset(output, index, length);
        }
    };
    for (index, (partition, indexes)) in iter_partitions(format, values).enumerate() {
        record_offset(output, index);
        let inside;
        (inside, shaped) =
            shaped.split_at(count_leading(shaped, |&(index, _)| (index as usize) < indexes.end));
        let inside = inside.iter().map(|&(index, posting)| (index - indexes.start as u32, posting));
        format.write_header(indexes.len(), inside, output);
        write_values(partition, indexes, output);
    }
    record_offset(output, partition_count);
}

/// Returns the range of each partition, and the indexes of those `values` that are in it.
fn iter_partitions(
    format: &ListFormat,
    values: &[u32],
) -> impl Iterator<Item = (Range<u32>, Range<usize>)> {
    let mut start = 0;
    (0..format.count_partitions()).map(move |index| {
        let partition = format.locate_partition(index);
        let end = match partition.end == format.value_bound {
            true => values.len(),
            false => start + count_leading(&values[start..], |&value| value < partition.end),
        };
        (partition, std::mem::replace(&mut start, end)..end)
    })
}
