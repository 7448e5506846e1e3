//! Finds documents by the keyed hash of their ID.

use sealdex_index::format::wire::{opcode, take_bytes, write_cell_request};

use super::SegmentReader;
use crate::keys::DocumentHash;
use crate::segment::cells::{BATCH_CELLS, CellBatch, Table};
use crate::segment::lookup_table::{
    LOOKUP_CELL_BYTES, count_lookup_cells, find_entry, select_cells,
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
        let metadata = &self.summary.metadata;
        let cell_count = count_lookup_cells(metadata.slot_count);
        let cell_indexes =
            select_cells(&self.ciphers, hashes.iter().copied(), metadata.lookup_seed, cell_count);
        let indexes = cell_indexes.as_flattened().iter().copied();
        write_cell_request(opcode::READ_LOOKUPS, cell_count, indexes, request);
        Lookup { hashes: hashes.to_vec(), cell_indexes }
    }

    /// Consumes the reply to `lookup` from `reply`, and returns the ordinal and the record location
    /// of each hash, in order. `None` is authenticated too: a server cannot conceal a document.
    pub fn read_lookup(
        &self,
        lookup: Lookup,
        reply: &mut &[u8],
    ) -> Result<Vec<Option<(u32, RecordLocation)>>, SchemeError> {
        let (table, cell_bytes) = (Table::Lookups, LOOKUP_CELL_BYTES);
        let indexes = lookup.cell_indexes.as_flattened();
        let mut cells = take_bytes(reply, indexes.len() * cell_bytes)?.to_vec();
        let batches = cells.chunks_mut(BATCH_CELLS * cell_bytes).zip(indexes.chunks(BATCH_CELLS));
        for (cells, nonces) in batches {
            self.ciphers.cell.open_cells(CellBatch { table, nonces, cell_bytes, cells })?;
        }
        let find_document = |(cells, hash): (&[u8], _)| {
            cells.chunks_exact(cell_bytes).find_map(|cell| find_entry(cell, hash))
        };
        Ok(cells.chunks_exact(2 * cell_bytes).zip(lookup.hashes).map(find_document).collect())
    }
}
