//! Looks up the cross-tags of a batch of candidates by their addresses.
//!
//! For each term in turn, it reads the buckets of the candidates whose earlier tags have all matched
//! a fingerprint. It reads cells only for the candidates that pass every term.

use std::ops::Range;

use crate::IndexError;
use crate::format::loops::{compact_values, prefetch_ahead};
use crate::format::wire::MalformedMessage;
use crate::request::ProbeRequest;
use crate::segment::SegmentView;
use crate::tag_cells::{BATCH_CANDIDATES, Tag, TagSums};

/// So few candidates are bound by latency. The buckets of all their remaining tags are prefetched at
/// once, although most candidates fail on the next.
const MAX_EAGER_LOOKUPS: usize = 32;

#[derive(Clone, Copy)]
pub(crate) struct Candidate {
    pub request_index: u32,
    /// The index among the candidates of the request.
    pub number: u32,
}

/// The address of a candidate's next tag.
#[derive(Clone, Copy)]
struct Lookup {
    bucket: u32,
    prefix: u16,
    candidate_index: u8,
}

/// The fields are buffers that are reused between batches.
#[derive(Default)]
pub(crate) struct CrossTagReader {
    candidates: Vec<Candidate>,
    lookups: Vec<Lookup>,
    /// Starts with the tags that have matched a fingerprint, by term and then by candidate.
    tags: Vec<Tag>,
    tag_sums: TagSums,
    /// A candidate for each way to choose a cell with the right prefix for all of its tags.
    pub matches: Vec<Candidate>,
    /// The sum of the chosen cross-tags of each of `matches`.
    pub sums: Vec<u128>,
}

impl CrossTagReader {
    /// Discards the queued candidates.
    pub fn clear(&mut self) {
        self.candidates.clear();
        self.lookups.clear();
    }

    pub fn count_candidates(&self) -> usize {
        self.candidates.len()
    }

    /// Queues the candidates that have the given `numbers` in `request`, which is at `request_index`.
    pub fn add_candidates(
        &mut self,
        request: &ProbeRequest,
        request_index: u32,
        numbers: Range<u32>,
    ) {
        let index_offset = (self.candidates.len() as u32).wrapping_sub(numbers.start);
        self.lookups.extend(numbers.clone().map(|number| {
            let (bucket, prefix) = request.read_address(number, 0);
            Lookup { bucket, prefix, candidate_index: number.wrapping_add(index_offset) as u8 }
        }));
        self.candidates.extend(numbers.map(|number| Candidate { request_index, number }));
    }

    /// Consumes the queued candidates of `requests`, and sets `matches` and `sums`.
    #[inline(never)]
    pub fn find_matches(
        &mut self,
        view: &SegmentView,
        requests: &[&ProbeRequest],
    ) -> Result<(), IndexError> {
        let mut is_match = [false; BATCH_CANDIDATES];
        let tag_count = self.find_tags(view, requests, &mut is_match)?;
        let Self { candidates, tags, tag_sums, matches, sums, .. } = self;
        let tag_count = compact_values(&mut tags[..tag_count], |tag| {
            is_match[usize::from(tag.candidate_index)]
        });
        tag_sums.read_cells(view, &tags[..tag_count], &mut is_match, |index| {
            requests[candidates[index].request_index as usize].prefix_mask
        })?;
        matches.clear();
        sums.clear();
        let indexes = &mut std::array::from_fn::<_, BATCH_CANDIDATES, _>(|index| index as u8)
            [..candidates.len()];
        let match_count = compact_values(indexes, |index| is_match[usize::from(index)]);
        for &index in &indexes[..match_count] {
            tag_sums.append_sums(index, sums)?;
            while matches.len() < sums.len() {
                matches.push(candidates[usize::from(index)]);
            }
        }
        self.clear();
        Ok(())
    }

    /// Sets `tags` and returns their number. Sets `is_match` for each candidate whose tags all match a
    /// fingerprint.
    #[inline(never)]
    fn find_tags(
        &mut self,
        view: &SegmentView,
        requests: &[&ProbeRequest],
        is_match: &mut [bool; BATCH_CANDIDATES],
    ) -> Result<usize, IndexError> {
        let (candidates, mut lookups) = (&self.candidates[..], &mut self.lookups[..]);
        let get_candidate = |index: u8| {
            let Candidate { request_index, number } = candidates[usize::from(index)];
            (requests[request_index as usize], number)
        };
        let (mut tag_count, mut next_term, mut is_prefetched) = (0, 1, false);
        while !lookups.is_empty() {
            if !is_prefetched && lookups.len() <= MAX_EAGER_LOOKUPS {
                is_prefetched = true;
                prefetch_remaining_buckets(view, lookups, next_term, get_candidate);
            }
            self.tags.resize(self.tags.len().max(tag_count + lookups.len()), Tag::default());
            let tags =
                match_fingerprints(view, lookups, is_prefetched, &mut self.tags[tag_count..])?;
            let mut lookup_count = 0;
            for &Tag { candidate_index, .. } in tags {
                let (request, number) = get_candidate(candidate_index);
                let is_last = next_term == request.term_count;
                is_match[usize::from(candidate_index)] = is_last;
                // After the last term this address is arbitrary, and the next one overwrites it.
                let (bucket, prefix) = request.read_address(number, next_term);
                lookups[lookup_count] = Lookup { bucket, prefix, candidate_index };
                lookup_count += usize::from(!is_last);
            }
            tag_count += tags.len();
            (lookups, next_term) = (&mut lookups[..lookup_count], next_term + 1);
        }
        Ok(tag_count)
    }
}

/// Prefetches the buckets of `lookups`, then those of their candidates' tags from `next_term`.
#[inline(always)]
fn prefetch_remaining_buckets<'a>(
    view: &SegmentView,
    lookups: &[Lookup],
    next_term: usize,
    get_candidate: impl Fn(u8) -> (&'a ProbeRequest<'a>, u32),
) {
    let (file, table) = (&view.file, &view.layout.cross_tags);
    table.prefetch_buckets(file, lookups.iter().map(|lookup| lookup.bucket as usize));
    for (request, number) in lookups.iter().map(|lookup| get_candidate(lookup.candidate_index)) {
        let terms = next_term..request.term_count;
        table.prefetch_buckets(
            file,
            terms.map(|term| request.read_address(number, term).0 as usize),
        );
    }
}

/// Returns the tag of each of `lookups` that matches a fingerprint, at the start of `tags`.
#[inline(never)]
fn match_fingerprints<'a>(
    view: &SegmentView,
    lookups: &[Lookup],
    is_prefetched: bool,
    tags: &'a mut [Tag],
) -> Result<&'a [Tag], IndexError> {
    let (file, table, mut tag_count) = (&view.file, &view.layout.cross_tags, 0);
    let prefetch_bucket = |lookup: Lookup| {
        if !is_prefetched {
            table.prefetch_buckets(file, std::iter::once(lookup.bucket as usize));
        }
    };
    for Lookup { bucket, prefix, candidate_index } in prefetch_ahead(file, lookups, prefetch_bucket)
    {
        if bucket >= table.bucket_count {
            return Err(MalformedMessage("a cross-tag's bucket is out of range").into());
        }
        let cells = table.find_cells(file, bucket as usize, prefix)?;
        // Whether a fingerprint matches is unpredictable, so this loop does not branch on it.
        tags[tag_count] = Tag { cells, prefix, candidate_index };
        tag_count += usize::from(cells.count > 0);
    }
    Ok(&tags[..tag_count])
}
