//! The lookup table: an encrypted cuckoo hash table from a document's hash to its record.
//!
//! A document is in one of two cells, and a lookup always reads both. So a server learns neither
//! whether the document exists nor its slot.

use rayon::prelude::*;
use sealdex_segment::format::layout::CELL_TAG_BYTES;
use sealdex_segment::format::wire::{BATCH_CELLS, take_array};

use super::cells::CellBatch;
use super::ciphers::SegmentCiphers;
use super::random::{Domain, RandomStream};
use super::{RecordLocation, SegmentSource};
use crate::keys::DocumentHash;

const ENTRIES_PER_CELL: usize = 2;
/// The hash, the ordinal plus 1 (0 in an empty entry), the record offset and the record length.
const ENTRY_BYTES: usize = 16 + 4 + 8 + 4;
pub(super) const LOOKUP_TEXT_BYTES: usize = ENTRIES_PER_CELL * ENTRY_BYTES;
pub(super) const LOOKUP_CELL_BYTES: usize = LOOKUP_TEXT_BYTES + CELL_TAG_BYTES;
/// After this many evictions for one insertion, the table is rebuilt with the next seed.
const MAX_EVICTIONS: usize = 1000;
const EMPTY: u32 = u32::MAX;

/// Returns the number of cells for a load of 80%. Insertion starts to fail near 89%.
pub(super) fn count_lookup_cells(slot_count: u32) -> u32 {
    slot_count / 8 * 5 + 8
}

/// Returns the two cells of each of `hashes`.
pub(super) fn select_cells(
    ciphers: &SegmentCiphers,
    hashes: impl Iterator<Item = DocumentHash>,
    seed: u32,
    cell_count: u32,
) -> Vec<[u32; 2]> {
    let mut blocks: Vec<u128> = hashes.map(|hash| hash.0 ^ u128::from(seed) << 48).collect();
    ciphers.lookup_address.encrypt_blocks(&mut blocks);
    let scale_word = |word: u64| ((u128::from(word) * u128::from(cell_count)) >> 64) as u32;
    blocks.iter().map(|&block| [block as u64, (block >> 64) as u64].map(scale_word)).collect()
}

/// Returns the entry for `hash` in the decrypted `cell`.
pub(super) fn find_entry(cell: &[u8], hash: DocumentHash) -> Option<(u32, RecordLocation)> {
    cell.chunks_exact(ENTRY_BYTES).find_map(|entry| {
        let fields = &mut entry.strip_prefix(&hash.0.to_le_bytes())?;
        let ordinal = u32::from_le_bytes(take_array(fields).ok()?).checked_sub(1)?;
        let offset = u64::from_le_bytes(take_array(fields).ok()?);
        let length = u32::from_le_bytes(take_array(fields).ok()?);
        Some((ordinal, RecordLocation { offset, length }))
    })
}

/// The assignment of ordinals to cells.
pub(super) struct LookupPlacement {
    pub seed: u32,
    cells: Vec<[u32; ENTRIES_PER_CELL]>,
}

impl LookupPlacement {
    pub fn new(ciphers: &SegmentCiphers, source: &impl SegmentSource, cell_count: u32) -> Self {
        let placement = (0..1000).find_map(|seed| {
            let hashes = (0..source.document_count()).map(|ordinal| source.get_hash(ordinal));
            let choices = select_cells(ciphers, hashes, seed, cell_count);
            let random = RandomStream::new(&ciphers.randomness, Domain::LookupEviction, seed as _);
            Some(Self { seed, cells: insert_ordinals(&choices, cell_count, random)? })
        });
        placement.expect("document hashes must be distinct")
    }

    /// Fills the zeroed `table`.
    pub fn write_table(
        &self,
        ciphers: &SegmentCiphers,
        source: &impl SegmentSource,
        table: &mut [u8],
    ) {
        let cell_bytes = LOOKUP_CELL_BYTES;
        let batches = table.par_chunks_mut(BATCH_CELLS * cell_bytes);
        let batches = batches.zip(self.cells.par_chunks(BATCH_CELLS)).enumerate().with_min_len(8);
        batches.for_each(|(batch_index, (cells, ordinals))| {
            for (cell, ordinals) in cells.chunks_exact_mut(cell_bytes).zip(ordinals) {
                let entries = cell.chunks_exact_mut(ENTRY_BYTES).zip(ordinals);
                for (entry, &ordinal) in entries.filter(|(_, ordinal)| **ordinal != EMPTY) {
                    let location = source.get_location(ordinal);
                    entry[..16].copy_from_slice(&source.get_hash(ordinal).0.to_le_bytes());
                    entry[16..20].copy_from_slice(&(ordinal + 1).to_le_bytes());
                    entry[20..28].copy_from_slice(&location.offset.to_le_bytes());
                    entry[28..].copy_from_slice(&location.length.to_le_bytes());
                }
            }
            let indexes: [u32; BATCH_CELLS] =
                std::array::from_fn(|index| (batch_index * BATCH_CELLS + index) as u32);
            let nonces = &indexes[..ordinals.len()];
            let batch = CellBatch { nonces, text_bytes: LOOKUP_TEXT_BYTES };
            ciphers.lookup_cell.seal_cells(batch, cells);
        });
    }
}

/// Random-walk cuckoo insertion of each ordinal into one of its `choices`.
fn insert_ordinals(
    choices: &[[u32; 2]],
    cell_count: u32,
    mut random: RandomStream,
) -> Option<Vec<[u32; ENTRIES_PER_CELL]>> {
    let mut cells = vec![[EMPTY; ENTRIES_PER_CELL]; cell_count as usize];
    'ordinals: for mut ordinal in 0..choices.len() as u32 {
        for _ in 0..MAX_EVICTIONS {
            let choice = choices[ordinal as usize].map(|cell| cell as usize);
            for cell in choice {
                if let Some(entry) = cells[cell].iter_mut().find(|entry| **entry == EMPTY) {
                    *entry = ordinal;
                    continue 'ordinals;
                }
            }
            let victim = random.generate_below(2 * ENTRIES_PER_CELL);
            std::mem::swap(&mut ordinal, &mut cells[choice[victim % 2]][victim / 2]);
        }
        return None;
    }
    Some(cells)
}
