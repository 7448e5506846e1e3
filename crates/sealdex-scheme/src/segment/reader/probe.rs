//! The last round: tests the remaining x-terms of a conjunction, and fetches the IDs.

use std::ops::Range;

use sealdex_index::format::wire::{MalformedMessage, opcode, take_bytes, write_cell_request};
use smallvec::SmallVec;

use super::{Candidates, SegmentReader};
use crate::segment::SchemeError;
use crate::segment::cells::BATCH_CELLS;
use crate::segment::id_table::decrypt_ids;

/// A probe request that awaits its reply.
pub struct Probe(ProbeState);

enum ProbeState {
    /// Every candidate matched, and the IDs of `ordinals` were requested.
    Exact {
        match_count: u64,
        ordinals: Vec<u32>,
    },
    CrossTags {
        ordinals: Vec<u32>,
        confirmations: Vec<u64>,
        id_window: Range<u32>,
    },
}

/// Holds a batch of cells of typical IDs without a heap allocation.
type CellBuffer = SmallVec<[u8; 64 * BATCH_CELLS]>;

impl SegmentReader {
    /// Appends the request that counts the matches among `candidates` and fetches the IDs of those
    /// whose ordinal is in `id_window`. It appends nothing if no reply is needed.
    ///
    /// # Panics
    /// If [`Candidates::needs_filter`] is true.
    pub fn begin_probe(
        &self,
        candidates: Candidates,
        id_window: Range<u32>,
        request: &mut Vec<u8>,
    ) -> Probe {
        assert!(!candidates.needs_filter(), "alternatives and exclusions need begin_filter first");
        if !candidates.is_exact() {
            let Candidates { ordinals, x_terms } = candidates;
            let confirmations = self.write_cross_tags(&ordinals, &x_terms, &id_window, request);
            return Probe(ProbeState::CrossTags { ordinals, confirmations, id_window });
        }
        let mut ordinals = candidates.ordinals;
        let match_count = ordinals.len() as u64;
        ordinals.retain(|ordinal| id_window.contains(ordinal));
        if !ordinals.is_empty() {
            let slots = ordinals.iter().map(|&ordinal| self.slots[ordinal as usize]);
            write_cell_request(opcode::READ_IDS, self.slots.len() as u32, slots, request);
        }
        Probe(ProbeState::Exact { match_count, ordinals })
    }

    /// Consumes the reply to `probe` from `reply`, passes each requested ID to `on_id` in no
    /// particular order, and returns the number of all matches, in the window or not.
    ///
    /// After an error, the IDs that `on_id` has received are incomplete.
    pub fn read_matches(
        &self,
        probe: Probe,
        reply: &mut &[u8],
        mut on_id: impl FnMut(&[u8]),
    ) -> Result<u64, SchemeError> {
        let (cipher, metadata) = (&self.ciphers.cell, &self.summary.metadata);
        let mut cells = CellBuffer::new();
        let (ordinals, confirmations, id_window) = match probe.0 {
            ProbeState::Exact { match_count, ordinals } => {
                for batch in ordinals.chunks(BATCH_CELLS) {
                    cells.clear();
                    cells.extend_from_slice(take_bytes(
                        reply,
                        batch.len() * metadata.id_cell_bytes,
                    )?);
                    decrypt_ids(cipher, metadata, batch, &mut cells, &mut on_id)?;
                }
                return Ok(match_count);
            }
            ProbeState::CrossTags { ordinals, confirmations, id_window } => {
                (ordinals, confirmations, id_window)
            }
        };
        let mut match_count = 0;
        let mut batch = SmallVec::<[u32; BATCH_CELLS]>::new();
        self.read_hits(&confirmations, reply, |index, cell| {
            match_count += 1;
            if id_window.contains(&ordinals[index]) {
                cells.extend_from_slice(cell.ok_or(MalformedMessage("a match lacks its ID"))?);
                batch.push(ordinals[index]);
            }
            if batch.len() == BATCH_CELLS {
                decrypt_ids(cipher, metadata, &batch, &mut cells, &mut on_id)?;
                batch.clear();
                cells.clear();
            }
            Ok(())
        })?;
        if !batch.is_empty() {
            decrypt_ids(cipher, metadata, &batch, &mut cells, &mut on_id)?;
        }
        Ok(match_count)
    }
}
