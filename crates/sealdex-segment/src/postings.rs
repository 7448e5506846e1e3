//! Copies the units of a posting list that hold a scan's survivors.

use crate::IndexError;
use crate::dictionary::List;
use crate::format::bits::read_word;
use crate::format::blocks::PAYLOAD_BYTES;
use crate::format::list::{count_posting_bytes, count_units};
use crate::format::modular::TAG_BYTES;
use crate::view::SegmentView;

/// The number of units that are prefetched ahead of the one being copied.
const PREFETCH_DISTANCE: usize = 32;

/// Returns `units`, if reading only them checks fewer blocks than reading the whole list.
#[inline]
fn get_sparse_units<'a>(
    view: &SegmentView,
    list: List,
    units: Option<&'a [u32]>,
) -> Option<&'a [u32]> {
    let length = count_posting_bytes(list.entry_count, view.layout.unit_bytes);
    units.filter(|units| units.len() <= length / PAYLOAD_BYTES + 1)
}

#[inline(always)]
fn prefetch_units<'a>(view: &SegmentView, list: List, units: impl Iterator<Item = &'a u32>) {
    let stride = view.layout.unit_bytes + TAG_BYTES;
    let offsets = units.map(|&unit| list.offset + unit as usize * stride);
    view.file.prefetch_short_ranges(offsets.map(|offset| offset..offset + stride));
}

/// Prefetches the start of what [`write_postings`] reads.
#[inline]
pub(crate) fn prefetch_postings(view: &SegmentView, list: List, units: Option<&[u32]>) {
    let length = count_posting_bytes(list.entry_count, view.layout.unit_bytes);
    match get_sparse_units(view, list, units) {
        Some(units) => prefetch_units(view, list, units.iter().take(PREFETCH_DISTANCE)),
        None => view.file.prefetch_range(list.offset, length),
    }
}

/// Appends `units` of `list` to `reply`, or all units for `None`. Returns the sum of their tags.
#[inline(never)]
pub(crate) fn write_postings(
    view: &mut SegmentView,
    list: List,
    units: Option<&[u32]>,
    reply: &mut Vec<u8>,
) -> Result<u128, IndexError> {
    let unit_bytes = view.layout.unit_bytes;
    let stride = unit_bytes + TAG_BYTES;
    let unit_count = units.map_or(count_units(list.entry_count), <[u32]>::len);
    let start = reply.len();
    // Each unit is stored as a whole word, whose end the next unit overwrites.
    reply.resize(start + unit_count * unit_bytes + size_of::<u64>(), 0);
    let output = &mut reply[start..];
    let mut tag_sum = 0;
    let mut copy_unit = |index: usize, word: u64, tag: u64| {
        output[index * unit_bytes..][..size_of::<u64>()].copy_from_slice(&word.to_le_bytes());
        tag_sum += u128::from(tag);
    };
    if let Some(units) = get_sparse_units(view, list, units) {
        for (index, &unit) in units.iter().enumerate() {
            prefetch_units(view, list, units.get(index + PREFETCH_DISTANCE).into_iter());
            let tagged = view.file.read_integer(list.offset + unit as usize * stride, stride)?;
            copy_unit(index, tagged as u64, (tagged >> (8 * unit_bytes % 64)) as u64);
        }
    } else {
        let length = count_posting_bytes(list.entry_count, unit_bytes);
        let bytes = view.file.read_bytes(list.offset, length)?;
        for index in 0..unit_count {
            let offset = units.map_or(index, |units| units[index] as usize) * stride;
            copy_unit(index, read_word(bytes, offset), read_word(bytes, offset + unit_bytes));
        }
    }
    reply.truncate(start + unit_count * unit_bytes);
    Ok(tag_sum)
}
