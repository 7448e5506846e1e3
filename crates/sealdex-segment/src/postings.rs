//! Copies the postings of a scan's survivors.

use crate::IndexError;
use crate::dictionary::List;
use crate::format::bits::decode_integer;
use crate::format::blocks::PAYLOAD_BYTES;
use crate::format::list::{POSTING_BYTES, TAGGED_POSTING_BYTES};
use crate::view::SegmentView;

/// The number of postings that are prefetched ahead of the one being copied.
const PREFETCH_DISTANCE: usize = 32;

/// Whether reading only `positions` checks fewer blocks than reading all postings of `list`.
#[inline]
fn is_sparse(list: List, positions: &[u32]) -> bool {
    positions.len() <= list.shape.locate_postings().len() / PAYLOAD_BYTES + 1
}

#[inline(always)]
fn get_posting_offset(list: List, position: u32) -> usize {
    list.offset + list.shape.locate_postings().start + position as usize * TAGGED_POSTING_BYTES
}

#[inline(always)]
fn prefetch_positions<'a>(
    view: &SegmentView,
    list: List,
    positions: impl Iterator<Item = &'a u32>,
) {
    let offsets = positions.map(|&position| get_posting_offset(list, position));
    view.file.prefetch_short_ranges(offsets.map(|offset| offset..offset + TAGGED_POSTING_BYTES));
}

/// Prefetches the start of what [`write_postings`] reads.
#[inline]
pub(crate) fn prefetch_postings(view: &SegmentView, list: List, positions: &[u32]) {
    if is_sparse(list, positions) {
        prefetch_positions(view, list, positions.iter().take(PREFETCH_DISTANCE));
    } else {
        view.file.prefetch_range(get_posting_offset(list, 0), list.shape.locate_postings().len());
    }
}

/// Appends the postings at `positions` of `list` to `reply`. Returns the sum of their tags.
#[inline(never)]
pub(crate) fn write_postings(
    view: &mut SegmentView,
    list: List,
    positions: &[u32],
    reply: &mut Vec<u8>,
) -> Result<u128, IndexError> {
    reply.reserve(positions.len() * POSTING_BYTES);
    let mut tag_sum = 0;
    let mut copy_posting = |tagged: u128| {
        reply.extend_from_slice(&tagged.to_le_bytes()[..POSTING_BYTES]);
        tag_sum += tagged >> (8 * POSTING_BYTES);
    };
    if is_sparse(list, positions) {
        for (index, &position) in positions.iter().enumerate() {
            prefetch_positions(view, list, positions.get(index + PREFETCH_DISTANCE).into_iter());
            let offset = get_posting_offset(list, position);
            copy_posting(view.file.read_integer(offset, TAGGED_POSTING_BYTES)?);
        }
    } else {
        let length = list.shape.locate_postings().len();
        let bytes = view.file.read_bytes(get_posting_offset(list, 0), length)?;
        let postings = bytes.as_chunks::<TAGGED_POSTING_BYTES>().0;
        for &position in positions {
            copy_posting(decode_integer(postings[position as usize]));
        }
    }
    Ok(tag_sum)
}
