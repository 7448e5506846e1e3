//! Round 2 on the server: tests cross-tags and returns the encrypted IDs of the matches.
//!
//! A request holds only the *address* of each cross-tag: its bucket and a short prefix of its
//! stored bits. The server learns the rest of a tag only if the table holds it. The hash of the sum
//! of a candidate's tags yields the mask of its slot, and a confirmation with which the client
//! discards the false hits that short prefixes cause.

use crate::IndexError;
use crate::format::bits::{decode_integer, truncate_bits};
use crate::format::layout::CROSS_TAG_CELL_BYTES;
use crate::format::wire::{MalformedMessage, add_cross_tag, split_probe_hash, write_varint};
use crate::request::ProbeRequest;
use crate::segment::{PREFETCH_DISTANCE, SegmentView, check_reply_length};

/// The number of candidates that are probed in lockstep, so that their cache misses overlap.
const BATCH_CANDIDATES: usize = 128;
/// Bounds the work for a request that is crafted from ambiguous prefixes.
const MAX_BATCH_PATHS: usize = 1 << 16;

/// A candidate with one choice of a matching cell for each term so far.
#[derive(Clone, Copy)]
struct Path {
    request_index: usize,
    candidate: u32,
    /// The prefix of the term that is being probed.
    prefix: u16,
    tag_sum: u128,
}

/// A path that matched every term.
struct Hit {
    request_index: usize,
    candidate: u32,
    confirmation: u64,
    id_offset: Option<usize>,
}

/// Evaluates probe requests. The fields are buffers that are reused between requests.
#[derive(Default)]
pub(crate) struct ProbeEvaluator {
    paths: Vec<Path>,
    /// The bucket of each of `paths`.
    buckets: Vec<usize>,
    /// A path, and the payload offset of a cell with its fingerprint.
    cells: Vec<(Path, usize)>,
    complete_paths: Vec<Path>,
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
        view: &mut SegmentView,
        requests: &[&ProbeRequest],
    ) -> Result<(), IndexError> {
        self.paths.clear();
        self.hits.clear();
        self.written_hits = 0;
        for (request_index, request) in requests.iter().enumerate() {
            for candidate in 0..request.candidate_count {
                self.paths.push(Path { request_index, candidate, prefix: 0, tag_sum: 0 });
                if self.paths.len() == BATCH_CANDIDATES {
                    self.probe_batch(view, requests)?;
                }
            }
        }
        self.probe_batch(view, requests)
    }

    pub fn write_reply(
        &mut self,
        view: &mut SegmentView,
        request_index: usize,
        reply: &mut Vec<u8>,
    ) -> Result<(), IndexError> {
        let (hits, cell_bytes) = (&self.hits[self.written_hits..], view.layout.ids.cell_bytes);
        let mut previous_candidate = 0;
        let own_hits = hits.iter().take_while(|hit| hit.request_index == request_index);
        for (index, hit) in own_hits.enumerate() {
            if let Some(offset) = hits.get(index + PREFETCH_DISTANCE).and_then(|hit| hit.id_offset)
            {
                view.file.prefetch_bytes(offset, cell_bytes);
            }
            let gap = hit.candidate - std::mem::replace(&mut previous_candidate, hit.candidate);
            write_varint(1 + (gap << 1 | u32::from(hit.id_offset.is_some())), reply);
            reply.extend_from_slice(&hit.confirmation.to_le_bytes());
            if let Some(offset) = hit.id_offset {
                reply.extend_from_slice(view.file.read_bytes(offset, cell_bytes)?);
            }
            self.written_hits += 1;
        }
        write_varint(0, reply);
        Ok(())
    }

    /// Consumes `paths`, and appends those that match every term to `hits`.
    fn probe_batch(
        &mut self,
        view: &mut SegmentView,
        requests: &[&ProbeRequest],
    ) -> Result<(), IndexError> {
        self.complete_paths.clear();
        let mut term_index = 0;
        while !self.paths.is_empty() {
            self.probe_term(view, requests, term_index)?;
            term_index += 1;
        }
        let Self { complete_paths: paths, hashes, hits, .. } = self;
        if paths.is_empty() {
            return Ok(());
        }
        // Requests with fewer terms completed first.
        paths.sort_by_key(|path| path.request_index);
        hashes.resize(paths.len(), 0);
        view.hash.hash_blocks(hashes, |index| {
            paths[index].tag_sum ^ u128::from(requests[paths[index].request_index].nonce)
        });
        let ids = &view.layout.ids;
        for (&Path { request_index, candidate, .. }, &hash) in paths.iter().zip(&*hashes) {
            let (request, (confirmation, mask)) = (requests[request_index], split_probe_hash(hash));
            let slot = truncate_bits(request.read_masked_slot(candidate) ^ mask, request.slot_bits);
            let id_offset = ids.get_cell_offset(slot).filter(|_| request.slot_bits > 0);
            if let Some(offset) = id_offset.filter(|_| hits.len() < PREFETCH_DISTANCE) {
                view.file.prefetch_bytes(offset, ids.cell_bytes);
            }
            hits.push(Hit { request_index, candidate, confirmation, id_offset });
        }
        Ok(check_reply_length(hits.len() * ids.cell_bytes)?)
    }

    /// Replaces each path by one path for each cell at the address of its term `term_index`.
    fn probe_term(
        &mut self,
        view: &mut SegmentView,
        requests: &[&ProbeRequest],
        term_index: usize,
    ) -> Result<(), IndexError> {
        let Self { paths, buckets, cells, complete_paths, .. } = self;
        let (file, table) = (&mut view.file, &view.layout.cross_tags);
        buckets.clear();
        buckets.extend(paths.iter_mut().map(|path| {
            let bucket;
            (bucket, path.prefix) =
                requests[path.request_index].read_address(path.candidate, term_index);
            bucket
        }));
        buckets.iter().for_each(|&bucket| table.prefetch_bucket(file, bucket));
        cells.clear();
        for (path, &bucket) in paths.drain(..).zip(&*buckets) {
            if bucket >= table.bucket_count as usize {
                return Err(MalformedMessage("a cross-tag's bucket is out of range").into());
            }
            table
                .find_cells(file, bucket, path.prefix as u8, |offset| cells.push((path, offset)))?;
        }
        for &(mut path, offset) in cells.iter() {
            let request = requests[path.request_index];
            let cell = decode_integer(file.read_array::<CROSS_TAG_CELL_BYTES>(offset)?);
            let tag = cell << 8 | u128::from(path.prefix as u8);
            if truncate_bits(tag as u64, request.prefix_bits) == u64::from(path.prefix) {
                path.tag_sum = add_cross_tag(path.tag_sum, tag);
                let is_complete = term_index + 1 == request.term_count;
                if is_complete { &mut *complete_paths } else { &mut *paths }.push(path);
            }
        }
        if cells.len() > MAX_BATCH_PATHS {
            return Err(MalformedMessage("a probe has too many ambiguous prefixes").into());
        }
        Ok(())
    }
}
