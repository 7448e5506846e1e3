//! Chooses the partitions and the code of a list, and encodes it without padding.

use std::borrow::Cow;

use crate::segment::ciphers::Keyword;
use crate::segment::text::dictionary::MAX_INLINE_BYTES;
use crate::segment::text::directory::count_leading;
use crate::segment::text::gap_code::{GapCode, GapEncoder, count_symbols, get_symbol};
use crate::segment::text::list::{count_offset_bytes, set_offset};
use crate::segment::text::partition::ListFormat;
use crate::segment::text::postings::Posting;

/// A list of at most about this padded size has one partition, and is read in one round.
const MAX_UNDIVIDED_BYTES: f64 = 4096.0;
/// The mean partition of a longer list has from this padded size to twice as much.
const MIN_PARTITION_BYTES: f64 = 192.0;
/// About the size of an encoded [`GapCode`].
const CODE_BITS: u64 = 96;

/// The postings of a list. Each slice ascends.
#[derive(Clone, Copy)]
pub(super) struct Occurrences<'a> {
    pub plain: &'a [u32],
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

/// Appends the list of `occurrences` to the empty `output`, and updates its `format`.
pub(super) fn encode_list(
    format: &mut ListFormat,
    occurrences: Occurrences,
    get_digest: impl Fn() -> Keyword,
    output: &mut Vec<u8>,
) {
    let (values, shaped) = occurrences.merge_values();
    let rice_bits = values.len() as u64 * u64::from(format.count_low_bits(values.len() as u32) + 2);
    if rice_bits > 8 * MAX_INLINE_BYTES as u64 + CODE_BITS {
        choose_format(format, &values, rice_bits, get_digest);
    }
    let encoder = format.code.as_ref().map(GapEncoder::new);
    let partition_count = format.count_partitions();
    output.resize(count_offset_bytes(partition_count), 0);
    let (mut start, mut shaped) = (0, &shaped[..]);
    for (index, values) in iter_partitions(format, &values).enumerate() {
        if partition_count > 1 {
            let length = output.len();
            set_offset(output, index, length);
        }
        let end = start + values.len() as u32;
        let inside;
        (inside, shaped) = shaped.split_at(count_leading(shaped, |&(index, _)| index < end));
        let inside = inside.iter().map(|&(index, posting)| (index - start, posting));
        format.encode_partition(encoder.as_ref(), values, inside, output);
        start = end;
    }
    if partition_count > 1 {
        let length = output.len();
        set_offset(output, partition_count, length);
    }
}

fn choose_format(
    format: &mut ListFormat,
    values: &[u32],
    rice_bits: u64,
    get_digest: impl Fn() -> Keyword,
) {
    let mut histogram = count_symbols(values);
    let code = GapCode::new(&histogram);
    let coded_bits = code.count_bits(&histogram);
    let byte_count = coded_bits.min(rice_bits) as f64 / 8.0;
    if 2.0 * byte_count > MAX_UNDIVIDED_BYTES
        && let padded_bytes = byte_count * get_digest().get_padding_factor()
        && padded_bytes > MAX_UNDIVIDED_BYTES
    {
        let min_width = f64::from(format.value_bound) * MIN_PARTITION_BYTES / padded_bytes;
        format.partition_bits = (min_width as u32).next_power_of_two().ilog2() as u8;
        // The first gap of a partition follows the start of its range.
        let mut previous = 0;
        for values in iter_partitions(format, values).filter(|values| !values.is_empty()) {
            histogram[get_symbol(values[0] - previous)] -= 1;
            histogram[get_symbol(values[0] % (1 << format.partition_bits))] += 1;
            previous = values[values.len() - 1];
        }
        format.code = Some(GapCode::new(&histogram));
    } else if (8 * MAX_INLINE_BYTES as u64..rice_bits - CODE_BITS).contains(&coded_bits) {
        // An inline list has no code, so one with a code must exceed that size.
        format.code = Some(code);
    }
}

/// Returns the values of each partition.
fn iter_partitions<'a>(
    format: &ListFormat,
    mut values: &'a [u32],
) -> impl Iterator<Item = &'a [u32]> + use<'a> {
    let partition_bits = format.partition_bits;
    (0..format.count_partitions() as u32).map(move |index| {
        let inside;
        (inside, values) =
            values.split_at(count_leading(values, |value| value >> partition_bits <= index));
        inside
    })
}
