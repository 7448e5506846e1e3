//! Chooses the partitions of a list, and encodes it without padding.

use std::borrow::Cow;
use std::ops::Range;

use crate::segment::ciphers::Keyword;
use crate::segment::text::directory::count_leading;
use crate::segment::text::list::{count_offset_bytes, set_offset};
use crate::segment::text::partition::ListFormat;
use crate::segment::text::postings::Posting;

/// A list of at most about this padded size has one partition, and is read in one round.
const MAX_UNDIVIDED_BYTES: f64 = 4096.0;
/// The mean partition of a longer list has from this padded size to twice as much.
const MIN_PARTITION_BYTES: f64 = 192.0;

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

/// Appends the offsets and the partitions of `occurrences` to the empty `output`, and updates its
/// `format`.
pub(super) fn encode_list(
    format: &mut ListFormat,
    occurrences: Occurrences,
    get_digest: impl Fn() -> Keyword,
    output: &mut Vec<u8>,
) {
    let (values, shaped) = occurrences.merge_values();
    choose_partitions(format, values.len() as u32, get_digest);
    write_partitions(format, &values, &shaped, output);
}

/// Divides a list of `posting_count` postings.
fn choose_partitions(
    format: &mut ListFormat,
    posting_count: u32,
    get_digest: impl Fn() -> Keyword,
) {
    let posting_bits = format.count_low_bits(posting_count) + 2;
    let byte_count = f64::from(posting_count) * f64::from(posting_bits) / 8.0;
    if 2.0 * byte_count > MAX_UNDIVIDED_BYTES
        && let padded_bytes = byte_count * get_digest().get_padding_factor()
        && padded_bytes > MAX_UNDIVIDED_BYTES
    {
        let min_width = f64::from(format.value_bound) * MIN_PARTITION_BYTES / padded_bytes;
        format.partition_bits = (min_width as u32).next_power_of_two().ilog2() as u8;
    }
}

fn write_partitions(
    format: &ListFormat,
    values: &[u32],
    mut shaped: &[(u32, &Posting)],
    output: &mut Vec<u8>,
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
        format.write_rice_codes(partition.start, &values[indexes], output);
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
