//! The ID table: one fixed-size encrypted cell for each slot.
//!
//! A cell's text is the ID, the byte 1, then zeros. The few IDs that are too long for it are stored
//! in the summary, and their cells hold only zeros.

use rayon::prelude::*;

use super::cells::{BATCH_CELLS, CellBatch, CellCipher, TAG_BYTES, Table};
use super::summary::{LONG_ID_OVERHEAD_BYTES, Metadata};
use super::{SchemeError, SegmentSource};
use crate::envelope::AuthenticationError;

/// The ordinal and the ID of each document whose ID does not fit its cell, by ascending ordinal.
pub(super) type LongIds = Vec<(u32, Vec<u8>)>;

fn get_required_cell_bytes(id: &[u8]) -> usize {
    (id.len() + 1).next_multiple_of(TAG_BYTES) + TAG_BYTES
}

/// Returns the smallest cell size for which the longer IDs are few and fit `allowance_bytes`, and
/// those IDs.
pub(super) fn choose_cell_size(
    source: &impl SegmentSource,
    mut allowance_bytes: usize,
) -> (usize, LongIds) {
    let list_ids = || (0..source.document_count()).map(|ordinal| (ordinal, source.get_id(ordinal)));
    let minimum_class = get_required_cell_bytes(&[]) / TAG_BYTES;
    // The number of IDs that need each cell size, and their size in the summary.
    let mut classes = vec![(0, 0); minimum_class + 1];
    for (_, id) in list_ids() {
        let class = get_required_cell_bytes(id) / TAG_BYTES;
        classes.resize(classes.len().max(class + 1), (0, 0));
        classes[class].0 += 1;
        classes[class].1 += id.len() + LONG_ID_OVERHEAD_BYTES;
    }
    let mut allowance_ids = source.document_count().div_ceil(8);
    let mut class = classes.len() - 1;
    while class > minimum_class {
        let (id_count, bytes) = classes[class];
        if id_count > allowance_ids || bytes > allowance_bytes {
            break;
        }
        allowance_ids -= id_count;
        allowance_bytes -= bytes;
        class -= 1;
    }
    let cell_bytes = class * TAG_BYTES;
    let long_ids = list_ids().filter(|(_, id)| get_required_cell_bytes(id) > cell_bytes);
    (cell_bytes, long_ids.map(|(ordinal, id)| (ordinal, id.to_vec())).collect())
}

/// Fills the zeroed `table`. `slots` maps each ordinal to its cell.
pub(super) fn write_id_table(
    cipher: &CellCipher,
    source: &impl SegmentSource,
    slots: &[u32],
    table: &mut [u8],
) {
    let cell_bytes = table.len() / slots.len();
    let mut ordinals = vec![0; slots.len()];
    (0..).zip(slots).for_each(|(ordinal, &slot)| ordinals[slot as usize] = ordinal);
    let batches = table.par_chunks_mut(BATCH_CELLS * cell_bytes);
    batches.zip(ordinals.par_chunks(BATCH_CELLS)).with_min_len(16).for_each(|(cells, nonces)| {
        for (cell, &ordinal) in cells.chunks_exact_mut(cell_bytes).zip(nonces) {
            let id = (ordinal < source.document_count()).then(|| source.get_id(ordinal));
            if let Some(id) = id.filter(|id| get_required_cell_bytes(id) <= cell_bytes) {
                cell[..id.len()].copy_from_slice(id);
                cell[id.len()] = 1;
            }
        }
        cipher.seal_cells(CellBatch { table: Table::Ids, nonces, cell_bytes, cells });
    });
}

/// Decrypts `cells`, the cells of `ordinals`, in place, and passes each ID to `on_id`.
pub(super) fn decrypt_ids(
    cipher: &CellCipher,
    metadata: &Metadata,
    ordinals: &[u32],
    cells: &mut [u8],
    on_id: &mut impl FnMut(&[u8]),
) -> Result<(), SchemeError> {
    let cell_bytes = metadata.id_cell_bytes;
    cipher.open_cells(CellBatch { table: Table::Ids, nonces: ordinals, cell_bytes, cells })?;
    for (cell, ordinal) in cells.chunks_exact(cell_bytes).zip(ordinals) {
        match cell[..cell_bytes - TAG_BYTES].iter().rposition(|&byte| byte != 0) {
            Some(length) => on_id(&cell[..length]),
            None => {
                let index = metadata.long_ids.binary_search_by_key(ordinal, |entry| entry.0);
                on_id(&metadata.long_ids[index.map_err(|_| AuthenticationError)?].1);
            }
        }
    }
    Ok(())
}
