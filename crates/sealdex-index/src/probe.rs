//! Round 2 on the server: tests cross-tags and returns the encrypted IDs of the matches.
//!
//! A request holds only the *address* of each cross-tag: its bucket and a short prefix of its
//! stored bits. The server learns the rest of a tag only if the table holds it. The hash of the sum
//! of a candidate's tags yields the mask of its slot, and a confirmation with which the client
//! discards the false hits that short prefixes cause.

use crate::IndexError;
use crate::format::bits::{decode_integer, truncate_bits};
use crate::format::layout::CROSS_TAG_CELL_BYTES;
use crate::format::table::CellSet;
use crate::format::wire::{MalformedMessage, add_cross_tag, split_probe_hash, write_varint};
use crate::request::ProbeRequest;
use crate::segment::{PREFETCH_DISTANCE, SegmentView, check_reply_length};

/// The number of candidates that are probed in lockstep, so that their cache misses overlap.
const BATCH_CANDIDATES: usize = 128;
const SMALL_BATCH_CANDIDATES: usize = 12;
/// Bounds the work for a request that is crafted from ambiguous prefixes.
const MAX_CANDIDATE_SUMS: usize = 4096;
const NO_TAG: u32 = u32::MAX;

/// A candidate whose cross-tags have all matched a fingerprint so far.
#[derive(Clone, Copy)]
struct Survivor {
    request_index: usize,
    candidate: u32,
    /// The index in `tags` of the latest one.
    last_tag: u32,
}

/// The cells that may hold one cross-tag of a survivor.
struct Tag {
    cells: CellSet,
    prefix: u16,
    /// The index in `tags` of the survivor's preceding cross-tag.
    previous: u32,
}

/// A candidate with one choice of a matching cell for every term.
struct Hit {
    request_index: usize,
    candidate: u32,
    confirmation: u64,
    id_offset: Option<usize>,
}

/// Evaluates probe requests. The fields are buffers that are reused between requests.
#[derive(Default)]
pub(crate) struct ProbeEvaluator {
    survivors: Vec<Survivor>,
    /// The bucket and the prefix that each of `survivors` probes next.
    addresses: Vec<(usize, u16)>,
    tags: Vec<Tag>,
    /// The survivors of every term of their request.
    finalists: Vec<Survivor>,
    /// The cells of new finalists, which are prefetched together.
    pending_cells: Vec<CellSet>,
    /// A finalist and the sum of its tags, for each hit of the batch.
    sums: Vec<(Survivor, u128)>,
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
        self.survivors.clear();
        self.hits.clear();
        self.written_hits = 0;
        for (request_index, request) in requests.iter().enumerate() {
            for candidate in 0..request.candidate_count {
                self.survivors.push(Survivor { request_index, candidate, last_tag: NO_TAG });
                if self.survivors.len() == BATCH_CANDIDATES {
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

    /// Consumes `survivors`, and appends those that match every term to `hits`.
    fn probe_batch(
        &mut self,
        view: &mut SegmentView,
        requests: &[&ProbeRequest],
    ) -> Result<(), IndexError> {
        self.tags.clear();
        self.finalists.clear();
        self.prefetch_small_batch(view, requests);
        let mut term_index = 0;
        while !self.survivors.is_empty() {
            self.match_fingerprints(view, requests, term_index)?;
            term_index += 1;
        }
        if !self.finalists.is_empty() {
            // Requests with fewer terms finished first.
            self.finalists.sort_by_key(|finalist| finalist.request_index);
            self.sum_cells(view, requests)?;
            self.unmask_slots(view, requests);
        }
        Ok(check_reply_length(self.hits.len() * view.layout.ids.cell_bytes)?)
    }

    /// A small batch is bound by latency, so it prefetches the buckets of all terms at once,
    /// although most candidates fail on the first.
    fn prefetch_small_batch(&self, view: &SegmentView, requests: &[&ProbeRequest]) {
        if self.survivors.len() > SMALL_BATCH_CANDIDATES {
            return;
        }
        for survivor in &self.survivors {
            let request = requests[survivor.request_index];
            for term_index in 0..request.term_count {
                let (bucket, _) = request.read_address(survivor.candidate, term_index);
                view.layout.cross_tags.prefetch_bucket(&view.file, bucket);
            }
        }
    }

    /// Drops the survivors whose bucket for the term `term_index` lacks their fingerprint.
    fn match_fingerprints(
        &mut self,
        view: &SegmentView,
        requests: &[&ProbeRequest],
        term_index: usize,
    ) -> Result<(), IndexError> {
        let Self { survivors, addresses, tags, finalists, pending_cells, .. } = self;
        let table = &view.layout.cross_tags;
        addresses.clear();
        addresses.resize(survivors.len(), (0, 0));
        for (address, survivor) in addresses.iter_mut().zip(&*survivors) {
            *address =
                requests[survivor.request_index].read_address(survivor.candidate, term_index);
        }
        addresses.iter().for_each(|&(bucket, _)| table.prefetch_bucket(&view.file, bucket));
        // Whether a fingerprint matches is unpredictable, so this loop does not branch on it.
        let mut kept_count = 0;
        for (index, &(bucket, prefix)) in addresses.iter().enumerate() {
            if bucket >= table.bucket_count as usize {
                return Err(MalformedMessage("a cross-tag's bucket is out of range").into());
            }
            let (cells, survivor) =
                (table.find_cells(&view.file, bucket, prefix as u8)?, survivors[index]);
            survivors[kept_count] = Survivor { last_tag: tags.len() as u32, ..survivor };
            tags.push(Tag { cells, prefix, previous: survivor.last_tag });
            kept_count += usize::from(cells.count > 0);
        }
        let mut open_count = 0;
        for index in 0..kept_count {
            let survivor = survivors[index];
            if term_index + 1 < requests[survivor.request_index].term_count {
                survivors[open_count] = survivor;
                open_count += 1;
            } else {
                list_tags(tags, &survivor).for_each(|tag| pending_cells.push(tag.cells));
                finalists.push(survivor);
            }
        }
        survivors.truncate(open_count);
        pending_cells.drain(..).for_each(|cells| table.prefetch_cells(&view.file, cells));
        Ok(())
    }

    /// Computes `sums`: one for each way to choose a cell with the right prefix for every term.
    fn sum_cells(
        &mut self,
        view: &mut SegmentView,
        requests: &[&ProbeRequest],
    ) -> Result<(), IndexError> {
        let Self { tags, finalists, sums, .. } = self;
        sums.clear();
        for finalist in finalists.iter() {
            let (start, prefix_bits) = (sums.len(), requests[finalist.request_index].prefix_bits);
            sums.push((*finalist, 0));
            for tag in list_tags(tags, finalist) {
                let (end, mut first_match) = (sums.len(), None);
                for offset in view.layout.cross_tags.list_offsets(tag.cells) {
                    let cell =
                        decode_integer(view.file.read_array::<CROSS_TAG_CELL_BYTES>(offset)?);
                    let stored = cell << 8 | u128::from(tag.prefix as u8);
                    if truncate_bits(stored as u64, prefix_bits) != u64::from(tag.prefix) {
                        continue;
                    } else if first_match.is_none() {
                        first_match = Some(stored);
                    } else if sums.len() - start > MAX_CANDIDATE_SUMS {
                        return Err(MalformedMessage("a probe's prefixes are too ambiguous").into());
                    } else {
                        for index in start..end {
                            sums.push((*finalist, add_cross_tag(sums[index].1, stored)));
                        }
                    }
                }
                let Some(stored) = first_match else {
                    sums.truncate(start);
                    break;
                };
                sums[start..end].iter_mut().for_each(|(_, sum)| *sum = add_cross_tag(*sum, stored));
            }
        }
        Ok(())
    }

    /// Converts `sums` to `hits`.
    fn unmask_slots(&mut self, view: &SegmentView, requests: &[&ProbeRequest]) {
        let Self { sums, hashes, hits, .. } = self;
        hashes.resize(sums.len(), 0);
        view.hash.hash_blocks(hashes, |index| {
            let (finalist, sum) = sums[index];
            sum ^ u128::from(requests[finalist.request_index].nonce)
        });
        let ids = &view.layout.ids;
        for (&(Survivor { request_index, candidate, .. }, _), &hash) in sums.iter().zip(&*hashes) {
            let (request, (confirmation, mask)) = (requests[request_index], split_probe_hash(hash));
            let slot = truncate_bits(request.read_masked_slot(candidate) ^ mask, request.slot_bits);
            let id_offset = ids.get_cell_offset(slot).filter(|_| request.slot_bits > 0);
            if let Some(offset) = id_offset.filter(|_| hits.len() < PREFETCH_DISTANCE) {
                view.file.prefetch_bytes(offset, ids.cell_bytes);
            }
            hits.push(Hit { request_index, candidate, confirmation, id_offset });
        }
    }
}

fn list_tags<'a>(tags: &'a [Tag], survivor: &Survivor) -> impl Iterator<Item = &'a Tag> {
    std::iter::successors(tags.get(survivor.last_tag as usize), |tag| {
        tags.get(tag.previous as usize)
    })
}
