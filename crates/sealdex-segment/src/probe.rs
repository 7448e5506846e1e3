//! Round 2 on the server: adds up the cross-tag cells at each address.

use crate::IndexError;
use crate::format::bits::decode_integer;
use crate::format::blocks::PAYLOAD_BYTES;
use crate::format::cross_tags::{
    ADDRESS_BYTES, ADDRESS_CELLS, BLOCK_CELLS, CELL_BYTES, decode_cell, encode_cell, locate_cells,
};
use crate::format::loops::prefetch_ahead;
use crate::format::modular::CELL_PRIME;
use crate::format::wire::MalformedMessage;
use crate::request::ProbeRequest;
use crate::view::{SegmentView, check_reply_length};

/// Evaluates probe requests. The vectors are buffers that are reused between requests.
#[derive(Default)]
pub(crate) struct ProbeEvaluator {
    /// The cell indexes of each address of each request.
    cells: Vec<[u32; ADDRESS_CELLS]>,
    /// The reply for each of those addresses.
    sums: Vec<[u8; CELL_BYTES]>,
    /// The number of `sums` that are in a reply already.
    written_count: usize,
}

impl ProbeEvaluator {
    /// Probes all `requests` together, so that their cache misses overlap. `write_reply` must follow
    /// for each, in order.
    #[inline(never)]
    pub fn sum_cells(
        &mut self,
        view: &SegmentView,
        requests: &[&ProbeRequest],
    ) -> Result<(), IndexError> {
        let (file, table) = (&view.file, &view.layout.cross_tags);
        self.cells.clear();
        self.sums.clear();
        self.written_count = 0;
        for request in requests {
            check_reply_length((self.cells.len() + request.addresses.len()) * CELL_BYTES)?;
            self.cells.extend(request.addresses.iter().map(|&address| {
                locate_cells(decode_integer::<ADDRESS_BYTES>(address) as u64, table.window_bits)
            }));
        }
        if self.cells.iter().any(|&[.., last]| last >= table.cell_count) {
            return Err(MalformedMessage("an address is outside the cross-tag table").into());
        }
        let first_block = table.cells.start / PAYLOAD_BYTES;
        let get_block = |cell: u32| first_block + cell as usize / BLOCK_CELLS;
        let prefetched_cells = prefetch_ahead(
            file,
            &self.cells,
            #[inline(always)]
            |cells| file.prefetch_blocks(cells.into_iter().map(get_block)),
        );
        self.sums.resize(self.cells.len(), [0; _]);
        for (cells, sum) in prefetched_cells.zip(&mut self.sums) {
            let blocks = file.read_blocks(cells.map(get_block))?;
            let (mut value_sum, mut mac_sum) = (0, 0);
            for (block, cell) in blocks.into_iter().zip(cells) {
                let (value, mac) = decode_cell(&block.as_chunks().0[cell as usize % BLOCK_CELLS]);
                value_sum += value;
                mac_sum += mac;
            }
            *sum = encode_cell(value_sum % CELL_PRIME, mac_sum % CELL_PRIME);
        }
        Ok(())
    }

    pub fn write_reply(&mut self, request: &ProbeRequest, reply: &mut Vec<u8>) {
        let start = self.written_count;
        self.written_count += request.addresses.len();
        reply.extend_from_slice(self.sums[start..self.written_count].as_flattened());
    }
}
