//! Finds documents by the keyed hash of their ID.

use sealdex_segment::format::wire::{BATCH_CELLS, opcode, write_cell_request};

use super::SegmentReader;
use crate::keys::DocumentHash;
use crate::segment::cells::CellBatch;
use crate::segment::lookup_table::{
    LOOKUP_TEXT_BYTES, count_lookup_cells, find_entry, select_cells,
};
use crate::segment::{RecordLocation, SchemeError};

/// A lookup request that awaits its reply.
pub struct Lookup {
    hashes: Vec<DocumentHash>,
    cell_indexes: Vec<[u32; 2]>,
}

impl SegmentReader {
    /// Appends the request for the documents with `hashes`.
    pub fn begin_lookup(&self, hashes: &[DocumentHash], request: &mut Vec<u8>) -> Lookup {
        let summary = &self.summary;
        let cell_count = count_lookup_cells(summary.slot_count);
        let cell_indexes =
            select_cells(&self.ciphers, hashes.iter().copied(), summary.lookup_seed, cell_count);
        let indexes = cell_indexes.as_flattened();
        write_cell_request(opcode::READ_LOOKUPS, cell_count, indexes, |index| index, request);
        Lookup { hashes: hashes.to_vec(), cell_indexes }
    }

    /// Consumes the reply to `lookup` from `reply`, and returns the ordinal and the record location
    /// of each hash, in order. `None` is authenticated too: a server cannot conceal a document.
    pub fn read_lookup(
        &self,
        lookup: Lookup,
        reply: &mut &[u8],
    ) -> Result<Vec<Option<(u32, RecordLocation)>>, SchemeError> {
        let (indexes, text_bytes) = (lookup.cell_indexes.as_flattened(), LOOKUP_TEXT_BYTES);
        let mut entries = Vec::with_capacity(indexes.len());
        for nonces in indexes.chunks(BATCH_CELLS) {
            let batch = CellBatch { nonces, text_bytes };
            let (texts, tag_sum) = batch.take_cells(reply)?;
            self.ciphers.lookup_cell.open_cells(batch, texts, tag_sum, |_, text| {
                let text = &bytemuck::cast_slice(text)[..text_bytes];
                entries.push(find_entry(text, lookup.hashes[entries.len() / 2]));
                Ok(())
            })?;
        }
        Ok(entries.as_chunks().0.iter().map(|&[first, second]| first.or(second)).collect())
    }
}
