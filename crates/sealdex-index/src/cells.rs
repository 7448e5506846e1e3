//! Returns cells of the ID table or the lookup table.

use crate::IndexError;
use crate::format::layout::CELL_TAG_BYTES;
use crate::format::wire::{BATCH_CELLS, MalformedMessage, TAG_SUM_BYTES};
use crate::request::CellRequest;
use crate::segment::{SegmentView, check_reply_length};

/// Evaluates cell requests. The buffer is reused between requests.
#[derive(Default)]
pub(crate) struct CellEvaluator {
    /// The payload offset of each cell of each request.
    offsets: Vec<usize>,
    /// The number of `offsets` whose cells are in a reply already.
    written_cells: usize,
}

impl CellEvaluator {
    /// Locates and prefetches the cells of all `requests`. `write_reply` must follow for each, in order.
    pub fn find_cells(
        &mut self,
        view: &SegmentView,
        requests: &[&CellRequest],
    ) -> Result<(), IndexError> {
        self.offsets.clear();
        self.written_cells = 0;
        for request in requests {
            let (start, cell_bytes) = (self.offsets.len(), request.array.cell_bytes);
            check_reply_length((start + request.cell_count) * cell_bytes)?;
            self.offsets.resize(start + request.cell_count, 0);
            for (offset, requested) in self.offsets[start..].iter_mut().zip(request.list_offsets())
            {
                *offset = requested.ok_or(MalformedMessage("a cell does not exist"))?;
            }
            prefetch_cells(view, &self.offsets[start..], cell_bytes);
        }
        Ok(())
    }

    pub fn write_reply(
        &mut self,
        view: &mut SegmentView,
        request: &CellRequest,
        reply: &mut Vec<u8>,
    ) -> Result<(), IndexError> {
        let offsets = &self.offsets[self.written_cells..][..request.cell_count];
        self.written_cells += offsets.len();
        let cell_bytes = request.array.cell_bytes;
        let text_bytes = cell_bytes - CELL_TAG_BYTES;
        let mut next_batches = offsets.chunks(BATCH_CELLS).skip(1);
        reply.reserve(offsets.len() * cell_bytes);
        for batch in offsets.chunks(BATCH_CELLS) {
            prefetch_cells(view, next_batches.next().unwrap_or_default(), cell_bytes);
            let (start, mut tag_sum) = (reply.len(), 0);
            reply.resize(start + batch.len() * text_bytes, 0);
            for (copy, &offset) in reply[start..].chunks_exact_mut(text_bytes).zip(batch) {
                let cell = view.file.read_bytes(offset, cell_bytes)?;
                let (text, tag) = cell.split_last_chunk().expect("a cell ends in a tag");
                copy_text(text, copy);
                tag_sum += u128::from(u64::from_le_bytes(*tag));
            }
            reply.extend_from_slice(&tag_sum.to_le_bytes()[..TAG_SUM_BYTES]);
        }
        Ok(())
    }
}

/// Prefetches the first batch of `offsets`.
#[inline]
fn prefetch_cells(view: &SegmentView, offsets: &[usize], cell_bytes: usize) {
    for &offset in offsets.iter().take(BATCH_CELLS) {
        view.file.prefetch_bytes(offset, cell_bytes);
    }
}

/// Copies a typical ID by two overlapping moves, which is cheaper than a call of `memcpy`.
#[inline(always)]
fn copy_text(text: &[u8], copy: &mut [u8]) {
    if (16..=32).contains(&text.len()) {
        for start in [0, text.len() - 16] {
            let part: [u8; 16] = text[start..][..16].try_into().expect("the range has 16 bytes");
            *copy[start..].first_chunk_mut().expect("the lengths are equal") = part;
        }
    } else {
        copy.copy_from_slice(text);
    }
}
