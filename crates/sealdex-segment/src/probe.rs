//! Round 2 on the server: tests cross-tags and returns the encrypted IDs of the matches.
//!
//! A request holds only the *address* of each cross-tag: its bucket and a short prefix of its
//! stored bits. The server learns the rest of a tag only if the table holds it. The hash of the sum
//! of a candidate's tags yields the mask of its slot, and a confirmation with which the client
//! discards the false hits that short prefixes cause.

use crate::cross_tags::CrossTagReader;
use crate::format::layout::CELL_TAG_BYTES;
use crate::format::wire::{split_probe_hash, write_varint};
use crate::request::ProbeRequest;
use crate::segment::{PREFETCH_DISTANCE, SegmentView, check_reply_length};
use crate::tag_cells::BATCH_CANDIDATES;
use crate::{IndexError, specialize_text_bytes};

/// A candidate with one choice of a matching cell for every term.
struct Hit {
    request_index: u32,
    candidate: u32,
    confirmation: u64,
    slot: Option<u32>,
}

/// Evaluates probe requests. The fields are buffers that are reused between requests.
#[derive(Default)]
pub(crate) struct ProbeEvaluator {
    reader: CrossTagReader,
    hashes: Vec<u128>,
    /// By request, then by candidate.
    hits: Vec<Hit>,
    /// The number of `hits` that are in a reply already.
    written_hits: usize,
}

impl ProbeEvaluator {
    /// Probes all `requests` together. `write_reply` must follow for each, in order.
    pub fn find_hits(
        &mut self,
        view: &SegmentView,
        requests: &[&ProbeRequest],
    ) -> Result<(), IndexError> {
        self.reader.clear();
        self.hits.clear();
        self.written_hits = 0;
        for (request_index, &request) in (0..).zip(requests) {
            let mut start = 0;
            while start < request.candidate_count {
                let batch_end = start + (BATCH_CANDIDATES - self.reader.count_candidates()) as u32;
                let end = batch_end.min(request.candidate_count);
                self.reader.add_candidates(request, request_index, start..end);
                if end == batch_end {
                    self.probe_batch(view, requests)?;
                }
                start = end;
            }
        }
        self.probe_batch(view, requests)?;
        prefetch_ids(view, &self.hits);
        Ok(())
    }

    #[inline(never)]
    pub fn write_reply(
        &mut self,
        view: &mut SegmentView,
        request_index: u32,
        reply: &mut Vec<u8>,
    ) -> Result<(), IndexError> {
        let (hits, ids) = (&self.hits[..], &view.layout.ids);
        let (mut index, mut previous_candidate) = (self.written_hits, 0);
        specialize_text_bytes!(ids.cell_bytes - CELL_TAG_BYTES, |text_bytes| {
            while let Some(hit) = hits.get(index).filter(|hit| hit.request_index == request_index) {
                if index.is_multiple_of(PREFETCH_DISTANCE) {
                    prefetch_ids(view, hits.get(index + PREFETCH_DISTANCE..).unwrap_or_default());
                }
                let gap = hit.candidate - std::mem::replace(&mut previous_candidate, hit.candidate);
                write_varint(1 + (gap << 1 | u32::from(hit.slot.is_some())), reply);
                reply.extend_from_slice(&hit.confirmation.to_le_bytes());
                if let Some(slot) = hit.slot {
                    reply.extend_from_slice(ids.read_cell(
                        &mut view.file,
                        slot,
                        text_bytes + CELL_TAG_BYTES,
                    )?);
                }
                index += 1;
            }
        });
        self.written_hits = index;
        write_varint(0, reply);
        Ok(())
    }

    /// Appends the queued candidates that match every term to `hits`.
    #[inline(never)]
    fn probe_batch(
        &mut self,
        view: &SegmentView,
        requests: &[&ProbeRequest],
    ) -> Result<(), IndexError> {
        let Self { reader, hashes, hits, .. } = self;
        reader.find_matches(view, requests)?;
        for (sum, candidate) in reader.sums.iter_mut().zip(&reader.matches) {
            *sum ^= u128::from(requests[candidate.request_index as usize].nonce);
        }
        view.hash.hash_inputs(&reader.sums, hashes);
        let ids = &view.layout.ids;
        hits.extend(reader.matches.iter().zip(&*hashes).map(|(candidate, &hash)| {
            let (request_index, candidate) = (candidate.request_index, candidate.number);
            let (request, (confirmation, mask)) =
                (requests[request_index as usize], split_probe_hash(hash));
            let slot = request.unmask_slot(candidate, mask).filter(|&slot| slot < ids.cell_count);
            Hit { request_index, candidate, confirmation, slot }
        }));
        Ok(check_reply_length(hits.len() * ids.cell_bytes)?)
    }
}

/// Prefetches the ID cells of the first [`PREFETCH_DISTANCE`] of `hits`.
#[inline(never)]
fn prefetch_ids(view: &SegmentView, hits: &[Hit]) {
    let slots = hits.iter().take(PREFETCH_DISTANCE).filter_map(|hit| hit.slot);
    view.layout.ids.prefetch_cells(&view.file, slots);
}
