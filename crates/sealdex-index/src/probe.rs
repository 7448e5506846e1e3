//! Round 2 on the server: tests cross-tags and returns the encrypted IDs of the matches.
//!
//! A request holds only the *address* of each cross-tag: its bucket and a short prefix of its
//! stored bits. The server learns the rest of a tag only if the table holds it. The hash of the sum of a
//! candidate's tags yields the mask of its slot, and a confirmation with which the client discards
//! the false hits that short prefixes cause.

use crate::IndexError;
use crate::format::bits::{count_bits, decode_integer, read_bits, truncate_bits};
use crate::format::layout::{CROSS_TAG_CELL_BYTES, Layout};
use crate::format::wire::{
    MalformedMessage, count_prefix_bits, join_cross_tag, probe_flag, split_probe_hash, take_array,
    take_bytes, take_varint, write_varint,
};
use crate::segment::{SegmentView, check_reply_length};

/// The number of candidates that are probed in lockstep, so that their cache misses overlap.
const BATCH_CANDIDATES: usize = 64;
/// Bounds the work for a request that is crafted from ambiguous prefixes.
const MAX_BATCH_HITS: usize = 1 << 16;

struct ProbeRequest<'a> {
    term_count: usize,
    candidate_count: usize,
    nonce: u64,
    prefix_bits: u32,
    address_bits: u32,
    /// 0 if the client asks for no IDs.
    slot_bits: u32,
    candidate_bits: usize,
    candidates: &'a [u8],
}

impl<'a> ProbeRequest<'a> {
    fn parse(request: &mut &'a [u8], layout: &Layout) -> Result<Self, MalformedMessage> {
        let [flags] = take_array(request)?;
        let term_count = take_varint(request)? as usize;
        let candidate_count = take_varint(request)? as usize;
        if !(1..=1 << 16).contains(&term_count) || candidate_count >= 1 << 31 {
            return Err(MalformedMessage("a probe's term count or candidate count is invalid"));
        }
        let has_nonce = flags & probe_flag::HAS_NONCE != 0;
        let nonce = if has_nonce { u64::from_le_bytes(take_array(request)?) } else { 0 };
        let prefix_bits = count_prefix_bits(term_count);
        let address_bits = count_bits(layout.cross_tags.bucket_count) + prefix_bits;
        let slot_bits = if flags & probe_flag::HAS_SLOTS != 0 { layout.slot_bits } else { 0 };
        let candidate_bits = term_count * address_bits as usize + slot_bits as usize;
        let candidates = take_bytes(request, (candidate_count * candidate_bits).div_ceil(8))?;
        Ok(Self {
            term_count,
            candidate_count,
            nonce,
            prefix_bits,
            address_bits,
            slot_bits,
            candidate_bits,
            candidates,
        })
    }

    /// Reads the field at `field_index` of a candidate: one address for each term, then the slot.
    #[inline]
    fn read_field(&self, candidate: usize, field_index: usize, width: u32) -> u64 {
        let offset = candidate * self.candidate_bits + field_index * self.address_bits as usize;
        read_bits(self.candidates, offset, width)
    }
}

/// A candidate with one choice of a matching cell for each term so far.
#[derive(Clone, Copy)]
struct Hit {
    candidate: usize,
    tag_sum: u128,
}

/// Evaluates probe requests. The fields are buffers that are reused between requests.
#[derive(Default)]
pub(crate) struct ProbeEvaluator {
    hits: Vec<Hit>,
    next_hits: Vec<Hit>,
    addresses: Vec<u64>,
    /// The index in `hits` and the payload offset of each cell with a matching fingerprint.
    cells: Vec<(usize, usize)>,
    hashes: Vec<u128>,
}

impl ProbeEvaluator {
    pub fn evaluate(
        &mut self,
        view: &mut SegmentView,
        request: &mut &[u8],
        reply: &mut Vec<u8>,
    ) -> Result<(), IndexError> {
        let request = ProbeRequest::parse(request, view.layout)?;
        let mut previous_candidate = 0;
        for start in (0..request.candidate_count).step_by(BATCH_CANDIDATES) {
            let end = request.candidate_count.min(start + BATCH_CANDIDATES);
            self.hits.clear();
            self.hits.extend((start..end).map(|candidate| Hit { candidate, tag_sum: 0 }));
            for term_index in 0..request.term_count {
                self.probe_term(view, &request, term_index)?;
            }
            self.write_hits(view, &request, &mut previous_candidate, reply)?;
            check_reply_length(reply.len())?;
        }
        write_varint(0, reply);
        Ok(())
    }

    /// Replaces each hit by one hit for each cell at the address of its term `term_index`.
    fn probe_term(
        &mut self,
        view: &mut SegmentView,
        request: &ProbeRequest,
        term_index: usize,
    ) -> Result<(), IndexError> {
        let Self { hits, next_hits, addresses, cells, .. } = self;
        let (file, table) = (&mut view.file, &view.layout.cross_tags);
        let prefix_bits = request.prefix_bits;
        addresses.clear();
        addresses.extend(hits.iter().map(|hit| {
            let address = request.read_field(hit.candidate, term_index, request.address_bits);
            table.prefetch_bucket(file, (address >> prefix_bits) as usize);
            address
        }));
        cells.clear();
        for (index, &address) in addresses.iter().enumerate() {
            let bucket = (address >> prefix_bits) as usize;
            if bucket >= table.bucket_count as usize {
                return Err(MalformedMessage("a cross-tag's bucket is out of range").into());
            }
            table.find_cells(file, bucket, address as u8, |offset| cells.push((index, offset)))?;
        }
        next_hits.clear();
        for &(index, offset) in cells.iter() {
            let (hit, address) = (hits[index], addresses[index]);
            let cell = decode_integer(file.read_array::<CROSS_TAG_CELL_BYTES>(offset)?);
            let tag = cell << 8 | u128::from(address as u8);
            if truncate_bits(tag as u64 ^ address, prefix_bits) == 0 {
                let tag = join_cross_tag((address >> prefix_bits) as usize, tag);
                next_hits.push(Hit { tag_sum: hit.tag_sum.wrapping_add(tag), ..hit });
            }
        }
        if next_hits.len() > MAX_BATCH_HITS {
            return Err(MalformedMessage("a probe has too many ambiguous prefixes").into());
        }
        std::mem::swap(hits, next_hits);
        Ok(())
    }

    fn write_hits(
        &mut self,
        view: &mut SegmentView,
        request: &ProbeRequest,
        previous_candidate: &mut usize,
        reply: &mut Vec<u8>,
    ) -> Result<(), IndexError> {
        let Self { hits, hashes, .. } = self;
        if hits.is_empty() {
            return Ok(());
        }
        hashes.resize(hits.len(), 0);
        view.hash.hash_blocks(hashes, |index| hits[index].tag_sum ^ u128::from(request.nonce));
        let ids = &view.layout.ids;
        let unmask_hit = |(hit, &hash): (&Hit, &u128)| {
            let (confirmation, mask) = split_probe_hash(hash);
            let masked = request.read_field(hit.candidate, request.term_count, request.slot_bits);
            let slot = truncate_bits(masked ^ mask, request.slot_bits) as usize;
            let has_id = request.slot_bits > 0 && slot < ids.cell_count as usize;
            (hit.candidate, confirmation, has_id.then(|| ids.range.start + slot * ids.cell_bytes))
        };
        let unmasked_hits = hits.iter().zip(&*hashes).map(unmask_hit);
        for offset in unmasked_hits.clone().filter_map(|(_, _, id_offset)| id_offset) {
            view.file.prefetch_bytes(offset, ids.cell_bytes);
        }
        for (candidate, confirmation, id_offset) in unmasked_hits {
            let gap = (candidate - std::mem::replace(previous_candidate, candidate)) as u32;
            write_varint(1 + (gap << 1 | u32::from(id_offset.is_some())), reply);
            reply.extend_from_slice(&confirmation.to_le_bytes());
            if let Some(offset) = id_offset {
                reply.extend_from_slice(view.file.read_bytes(offset, ids.cell_bytes)?);
            }
        }
        Ok(())
    }
}
