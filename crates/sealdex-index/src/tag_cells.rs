//! Reads the cells of a cross-tag whose fingerprint has matched. Several may have its prefix.

use crate::IndexError;
use crate::format::layout::CROSS_TAG_CELL_BYTES;
use crate::format::table::CellSet;
use crate::format::wire::MalformedMessage;
use crate::request::ProbeRequest;
use crate::segment::SegmentView;

/// Bounds the work for a request that is crafted from ambiguous prefixes.
const MAX_CANDIDATE_SUMS: usize = 4096;

/// A tag's prefix, and the cells with its fingerprint.
#[derive(Clone, Copy, Default)]
pub(crate) struct Tag {
    pub cells: CellSet,
    pub prefix: u16,
}

/// A further cell that matches a tag: the tag's term index, and the difference from its first cell.
pub(crate) type Alternative = (usize, u128);

impl Tag {
    /// Returns the stored bits of the first cell with the right prefix, and appends any others to
    /// `alternatives`.
    #[inline(always)]
    pub fn read_stored_bits(
        &self,
        view: &SegmentView,
        request: &ProbeRequest,
        term_index: usize,
        alternatives: &mut Vec<Alternative>,
    ) -> Result<Option<u128>, IndexError> {
        match self.cells.count {
            1 => self.read_cell(view, view.layout.cross_tags.get_range(self.cells).start, request),
            _ => self.read_cells(view, request, term_index, alternatives),
        }
    }

    /// Returns the stored bits of the tag in the cell at `offset`, if they have the right prefix.
    #[inline(always)]
    fn read_cell(
        &self,
        view: &SegmentView,
        offset: usize,
        request: &ProbeRequest,
    ) -> Result<Option<u128>, IndexError> {
        let stored = view.file.read_integer(offset, CROSS_TAG_CELL_BYTES)? << 8
            | u128::from(self.prefix as u8);
        Ok((stored as u16 & request.prefix_mask == self.prefix).then_some(stored))
    }

    /// The general case of `read_stored_bits`. Inlining it would spill the registers of the caller.
    #[inline(never)]
    fn read_cells(
        &self,
        view: &SegmentView,
        request: &ProbeRequest,
        term_index: usize,
        alternatives: &mut Vec<Alternative>,
    ) -> Result<Option<u128>, IndexError> {
        let mut first_match = None;
        for offset in view.layout.cross_tags.list_offsets(self.cells) {
            let stored = self.read_cell(view, offset, request)?;
            if let (Some(first), Some(stored)) = (first_match, stored) {
                alternatives.push((term_index, stored.wrapping_sub(first)));
            }
            first_match = first_match.or(stored);
        }
        Ok(first_match)
    }
}

/// Appends each other sum that `alternatives` can make of the last of `sums`.
#[cold]
pub(crate) fn add_alternative_sums(
    alternatives: &[(usize, u128)],
    sums: &mut Vec<u128>,
) -> Result<(), MalformedMessage> {
    let start = sums.len() - 1;
    for cells in alternatives.chunk_by(|(left, _), (right, _)| left == right) {
        let end = sums.len();
        if (end - start) * cells.len() > MAX_CANDIDATE_SUMS {
            return Err(MalformedMessage("a probe's prefixes are too ambiguous"));
        }
        for &(_, difference) in cells {
            (start..end).for_each(|index| sums.push(sums[index].wrapping_add(difference)));
        }
    }
    Ok(())
}
