//! The last round: tests the remaining x-terms of a conjunction, and fetches the IDs.

use std::ops::Range;

use sealdex_index::format::bits::read_word;
use sealdex_index::format::blocks::prefetch_value;
use sealdex_index::format::wire::{BATCH_CELLS, MalformedMessage, opcode, write_cell_request};
use smallvec::SmallVec;

use super::candidates::{Ordinals, retain_ordinals};
use super::tags::Confirmations;
use super::{Candidates, SegmentReader};
use crate::segment::SchemeError;
use crate::segment::cells::CellBatch;
use crate::segment::id_table::decode_id;

/// A probe request that awaits its reply.
pub struct Probe(ProbeState);

enum ProbeState {
    /// Every candidate matched, and the IDs of `ordinals` were requested.
    Exact {
        match_count: u64,
        ordinals: Ordinals,
    },
    CrossTags {
        ordinals: Ordinals,
        confirmations: Confirmations,
        id_window: Range<u32>,
    },
}

impl SegmentReader {
    /// Starts loading what [`Self::begin_probe`] reads for `candidates` into the CPU cache.
    #[inline]
    pub fn prefetch_slots(&self, candidates: &Candidates) {
        candidates.list_prefetched().for_each(|ordinal| prefetch_value(&self.slots[ordinal]));
    }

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
        retain_ordinals(&mut ordinals, |ordinal| id_window.contains(&ordinal));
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
        let (cipher, text_bytes) = (&self.ciphers.id_cell, self.summary.id_text_bytes);
        let mut on_text = |ordinal, text: &[u128]| {
            on_id(decode_id(&self.summary.long_ids, ordinal, text)?);
            Ok(())
        };
        let (ordinals, confirmations, id_window) = match probe.0 {
            ProbeState::Exact { match_count, ordinals } => {
                for nonces in ordinals.chunks(BATCH_CELLS) {
                    cipher.read_cells(CellBatch { nonces, text_bytes }, reply, &mut on_text)?;
                }
                return Ok(match_count);
            }
            ProbeState::CrossTags { ordinals, confirmations, id_window } => {
                (ordinals, confirmations, id_window)
            }
        };
        let cells = *reply;
        let mut open_cells = |nonces: &[u32], offsets: &[usize]| {
            let tags =
                offsets.iter().map(|offset| u128::from(read_word(cells, offset + text_bytes)));
            let batch = CellBatch { nonces, text_bytes };
            cipher.open_cells(batch, cells, |index| offsets[index], tags.sum(), &mut on_text)
        };
        let mut match_count = 0;
        let mut nonces = SmallVec::<[u32; BATCH_CELLS]>::new();
        let mut offsets = SmallVec::<[usize; BATCH_CELLS]>::new();
        self.read_hits(&confirmations, reply, |index, cell_offset| {
            match_count += 1;
            if id_window.contains(&ordinals[index]) {
                offsets.push(cell_offset.ok_or(MalformedMessage("a match lacks its ID"))?);
                nonces.push(ordinals[index]);
            }
            if nonces.len() == BATCH_CELLS {
                open_cells(&nonces, &offsets)?;
                nonces.clear();
                offsets.clear();
            }
            Ok(())
        })?;
        if !nonces.is_empty() {
            open_cells(&nonces, &offsets)?;
        }
        Ok(match_count)
    }
}
