//! Reads the cells of a cross-tag whose fingerprint has matched. Several may have its prefix.

use std::cmp::Reverse;

use crate::IndexError;
use crate::format::layout::CROSS_TAG_CELL_BYTES;
use crate::format::loops::prefetch_ahead;
use crate::format::table::CellSet;
use crate::format::wire::{MalformedMessage, add_cross_tag};
use crate::segment::SegmentView;

/// The number of candidates that are probed in lockstep, so that their cache misses overlap.
pub(crate) const BATCH_CANDIDATES: usize = 1 << u8::BITS;
/// Bounds the work for a request that is crafted from ambiguous prefixes.
const MAX_CANDIDATE_SUMS: usize = 4096;

/// A tag's prefix, and the cells with its fingerprint, of which there is at least one.
#[derive(Clone, Copy, Default)]
pub(crate) struct Tag {
    pub cells: CellSet,
    pub prefix: u16,
    pub candidate_index: u8,
}

/// A further cell that has a tag's prefix.
struct Alternative {
    candidate_index: u8,
    tag_index: usize,
    /// The stored bits of this cell, less those of the first cell with the prefix.
    difference: u128,
}

/// The sums of the stored tags of a batch's candidates.
pub(crate) struct TagSums {
    /// By candidate: the sum with the first cell that has each tag's prefix.
    first_sums: Box<[u128; BATCH_CANDIDATES]>,
    /// By descending candidate.
    alternatives: Vec<Alternative>,
}

impl Default for TagSums {
    fn default() -> Self {
        Self { first_sums: Box::new([0; _]), alternatives: Vec::new() }
    }
}

impl TagSums {
    /// Sums `tags` by candidate, and clears `is_match` where no cell has a tag's prefix.
    /// `get_prefix_mask(candidate_index)` selects the bits of a tag that its prefix holds.
    #[inline(never)]
    pub fn read_cells(
        &mut self,
        view: &SegmentView,
        tags: &[Tag],
        is_match: &mut [bool; BATCH_CANDIDATES],
        get_prefix_mask: impl Fn(usize) -> u16,
    ) -> Result<(), IndexError> {
        let (file, table, sums) = (&view.file, &view.layout.cross_tags, &mut *self.first_sums);
        let prefetched_tags = prefetch_ahead(
            file,
            tags,
            #[inline(always)]
            |tag| {
                file.prefetch_short_ranges(std::iter::once(table.get_range(tag.cells)));
            },
        );
        tags.iter().for_each(|tag| sums[usize::from(tag.candidate_index)] = 0);
        self.alternatives.clear();
        for (tag_index, Tag { cells, prefix, candidate_index }) in prefetched_tags.enumerate() {
            let (index, mut first_match) = (usize::from(candidate_index), None);
            let prefix_mask = get_prefix_mask(index);
            for offset in table.list_offsets(cells) {
                let stored = file.read_integer(offset, CROSS_TAG_CELL_BYTES)? << 8
                    | u128::from(prefix as u8);
                if stored as u16 & prefix_mask != prefix {
                    continue;
                } else if let Some(first) = first_match {
                    std::hint::cold_path();
                    let difference = stored.wrapping_sub(first);
                    self.alternatives.push(Alternative { candidate_index, tag_index, difference });
                } else {
                    (first_match, sums[index]) = (Some(stored), add_cross_tag(sums[index], stored));
                }
            }
            is_match[index] &= first_match.is_some();
        }
        self.alternatives.sort_by_key(|cell| Reverse(cell.candidate_index));
        Ok(())
    }

    /// Appends each sum that the tags of the matching candidate at `candidate_index` can have.
    /// `candidate_index` must exceed that of the previous call.
    #[inline(always)]
    pub fn append_sums(
        &mut self,
        candidate_index: u8,
        sums: &mut Vec<u128>,
    ) -> Result<(), MalformedMessage> {
        sums.push(self.first_sums[usize::from(candidate_index)]);
        if self.alternatives.last().is_some_and(|cell| cell.candidate_index <= candidate_index) {
            let start =
                self.alternatives.partition_point(|cell| cell.candidate_index > candidate_index);
            let end =
                self.alternatives.partition_point(|cell| cell.candidate_index >= candidate_index);
            add_alternative_sums(&self.alternatives[start..end], sums)?;
            self.alternatives.truncate(start);
        }
        Ok(())
    }
}

/// Appends each other sum that one candidate's `alternatives` can make of the last of `sums`.
#[cold]
fn add_alternative_sums(
    alternatives: &[Alternative],
    sums: &mut Vec<u128>,
) -> Result<(), MalformedMessage> {
    let start = sums.len() - 1;
    for cells in alternatives.chunk_by(|left, right| left.tag_index == right.tag_index) {
        let end = sums.len();
        if (end - start) * cells.len() > MAX_CANDIDATE_SUMS {
            return Err(MalformedMessage("a probe's prefixes are too ambiguous"));
        }
        for &Alternative { difference, .. } in cells {
            (start..end).for_each(|index| sums.push(sums[index].wrapping_add(difference)));
        }
    }
    Ok(())
}
