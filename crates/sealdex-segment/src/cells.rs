//! Returns cells of the ID table or the lookup table.

use crate::format::blocks::{BlockReader, PAYLOAD_BYTES};
use crate::format::layout::{CELL_TAG_BYTES, CellArray};
use crate::format::wire::{BATCH_CELLS, MalformedMessage, TAG_SUM_BYTES};
use crate::request::CellRequest;
use crate::segment::{SegmentView, check_reply_length};
use crate::{IndexError, specialize_text_bytes};

/// The number of cells whose blocks are checked together: the latency of a CRC instruction in cycles.
const GROUP_CELLS: usize = 3;

/// Evaluates cell requests. The buffer is reused between requests.
#[derive(Default)]
pub(crate) struct CellEvaluator {
    /// The index of each cell of each request.
    indexes: Vec<u32>,
    /// The number of `indexes` whose cells are in a reply already.
    written_cells: usize,
}

impl CellEvaluator {
    /// Locates and prefetches the cells of all `requests`. `write_reply` must follow for each, in order.
    #[inline(never)]
    pub fn find_cells(
        &mut self,
        view: &SegmentView,
        requests: &[&CellRequest],
    ) -> Result<(), IndexError> {
        self.indexes.clear();
        self.written_cells = 0;
        for request in requests {
            let (start, array) = (self.indexes.len(), request.array);
            check_reply_length((start + request.cell_count) * array.cell_bytes)?;
            request.append_indexes(&mut self.indexes);
            array.prefetch_cells(
                &view.file,
                self.indexes[start..].iter().take(BATCH_CELLS).copied(),
            );
        }
        Ok(())
    }

    #[inline(never)]
    pub fn write_reply(
        &mut self,
        view: &mut SegmentView,
        &CellRequest { array, cell_count, .. }: &CellRequest,
        reply: &mut Vec<u8>,
    ) -> Result<(), IndexError> {
        let indexes = &self.indexes[self.written_cells..][..cell_count];
        self.written_cells += cell_count;
        let mut batches = indexes.chunks(BATCH_CELLS);
        reply.reserve(cell_count * array.cell_bytes);
        while let Some(batch) = batches.next() {
            array.prefetch_cells(
                &view.file,
                batches.clone().next().unwrap_or_default().iter().copied(),
            );
            let (start, text_bytes) = (reply.len(), array.cell_bytes - CELL_TAG_BYTES);
            reply.resize(start + batch.len() * text_bytes, 0);
            let tag_sum = copy_texts(&mut view.file, array, batch, &mut reply[start..])?;
            reply.extend_from_slice(&tag_sum.to_le_bytes()[..TAG_SUM_BYTES]);
        }
        Ok(())
    }
}

/// Fills `texts` from the cells at `indexes`, and returns the sum of their tags.
#[inline(never)]
fn copy_texts(
    file: &mut BlockReader,
    array: &CellArray,
    indexes: &[u32],
    texts: &mut [u8],
) -> Result<u128, IndexError> {
    // Without an early exit, this loop is vectorized.
    if indexes.iter().fold(false, |any, &index| any | (index >= array.cell_count)) {
        return Err(MalformedMessage("a cell does not exist").into());
    }
    let mut tag_sum = 0;
    let mut copy_text = |cell: &[u8], copy: &mut [u8]| {
        let (text, tag) = cell.split_last_chunk().expect("a cell ends in a tag");
        copy.copy_from_slice(text);
        tag_sum += u128::from(u64::from_le_bytes(*tag));
    };
    specialize_text_bytes!(array.cell_bytes - CELL_TAG_BYTES, |text_bytes| {
        let cell_bytes = text_bytes + CELL_TAG_BYTES;
        let (groups, rest) = if cell_bytes <= PAYLOAD_BYTES {
            indexes.as_chunks::<GROUP_CELLS>()
        } else {
            (&[][..], indexes)
        };
        let (group_texts, rest_texts) = texts.split_at_mut(groups.len() * GROUP_CELLS * text_bytes);
        for (copies, &group) in group_texts.chunks_exact_mut(GROUP_CELLS * text_bytes).zip(groups) {
            let cells = array.read_short_cells(file, group, cell_bytes)?;
            for lane in 0..GROUP_CELLS {
                copy_text(cells[lane], &mut copies[lane * text_bytes..][..text_bytes]);
            }
        }
        for (copy, &index) in rest_texts.chunks_exact_mut(text_bytes).zip(rest) {
            copy_text(array.read_cell(file, index, cell_bytes)?, copy);
        }
    });
    Ok(tag_sum)
}
