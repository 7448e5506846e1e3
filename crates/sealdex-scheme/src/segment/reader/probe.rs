//! The last round: tests the remaining x-terms of a conjunction, and fetches the IDs.

use std::ops::Range;

use sealdex_segment::format::blocks::prefetch_value;
use sealdex_segment::format::wire::{BATCH_CELLS, MalformedMessage, opcode, write_cell_request};
use sealdex_segment::specialize_text_bytes;

use super::candidates::{Ordinals, select_window};
use super::tags::Confirmations;
use super::{Candidates, SegmentReader};
use crate::segment::SchemeError;
use crate::segment::cells::CellBatch;
use crate::segment::id_table::{PaddedId, decode_id, visit_long_id};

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
        if !self.is_full_window(&id_window) {
            ordinals = select_window(&ordinals, &id_window).into();
        }
        if !ordinals.is_empty() {
            let slots = &self.slots[..];
            let get_slot = |ordinal| slots[ordinal as usize];
            write_cell_request(opcode::READ_IDS, slots.len() as u32, &ordinals, get_slot, request);
        }
        Probe(ProbeState::Exact { match_count, ordinals })
    }

    /// Consumes the reply to `probe` from `reply`, passes each requested ID with its ordinal to
    /// `on_id` in no particular order, and returns the number of all matches, in the window or not.
    ///
    /// After an error, the IDs that `on_id` has received are incomplete.
    pub fn read_matches(
        &self,
        probe: Probe,
        reply: &mut &[u8],
        mut on_id: impl FnMut(u32, PaddedId),
    ) -> Result<u64, SchemeError> {
        let text_bytes = self.summary.id_text_bytes;
        match &probe.0 {
            ProbeState::Exact { match_count, ordinals } => {
                for ordinals in ordinals.chunks(BATCH_CELLS) {
                    let (texts, tag_sum) =
                        CellBatch { nonces: ordinals, text_bytes }.take_cells(reply)?;
                    self.open_ids(ordinals, texts, tag_sum, &mut on_id)?;
                }
                Ok(*match_count)
            }
            ProbeState::CrossTags { ordinals, confirmations, id_window } => {
                let (ordinals, mut hits) = (&ordinals[..], self.read_hits(confirmations, reply));
                let mut nonces = [0; BATCH_CELLS];
                let mut texts = Vec::with_capacity(ordinals.len().min(BATCH_CELLS) * text_bytes);
                let mut match_count = 0;
                loop {
                    let (mut cell_count, mut tag_sum) = (0, 0);
                    texts.clear();
                    while cell_count < BATCH_CELLS
                        && let Some((index, cell)) = hits.read_match()?
                    {
                        match_count += 1;
                        if id_window.contains(&ordinals[index]) {
                            let (text, &tag) = cell
                                .split_last_chunk()
                                .ok_or(MalformedMessage("a match lacks its ID"))?;
                            nonces[cell_count] = ordinals[index];
                            specialize_text_bytes!(text.len(), |length| texts
                                .extend_from_slice(&text[..length]));
                            tag_sum += u128::from(u64::from_le_bytes(tag));
                            cell_count += 1;
                        }
                    }
                    if cell_count > 0 {
                        self.open_ids(&nonces[..cell_count], &texts, tag_sum, &mut on_id)?;
                    }
                    if cell_count < BATCH_CELLS {
                        *reply = hits.unread;
                        return Ok(match_count);
                    }
                }
            }
        }
    }

    /// Authenticates the consecutive ID `texts` of `ordinals`, and passes their IDs to `on_id`.
    #[inline(never)]
    fn open_ids(
        &self,
        ordinals: &[u32],
        texts: &[u8],
        tag_sum: u128,
        on_id: &mut impl FnMut(u32, PaddedId),
    ) -> Result<(), SchemeError> {
        specialize_text_bytes!(self.summary.id_text_bytes, |text_bytes| {
            let batch = CellBatch { nonces: ordinals, text_bytes };
            self.ciphers.id_cell.open_cells(batch, texts, tag_sum, |ordinal, text| {
                match decode_id(text, text_bytes) {
                    Some(id) => on_id(ordinal, id),
                    None => visit_long_id(&self.summary.long_ids, ordinal, on_id)?,
                }
                Ok(())
            })
        })
    }
}
