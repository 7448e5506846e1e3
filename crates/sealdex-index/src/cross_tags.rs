//! Looks up the cross-tags of a batch of candidates by their addresses.
//!
//! Each step runs for all candidates, after a loop that prefetches what it reads.

use std::ops::Range;

use wide::u8x16;

use crate::IndexError;
use crate::format::wire::{MalformedMessage, add_cross_tag};
use crate::request::ProbeRequest;
use crate::segment::SegmentView;
use crate::tag_cells::{Alternative, Tag, add_alternative_sums};

/// The number of candidates that are probed in lockstep, so that their cache misses overlap.
pub(crate) const BATCH_CANDIDATES: usize = u128::BITS as usize;
/// So few survivors are bound by latency. The buckets of all their remaining tags are prefetched at
/// once, although most candidates fail on the next.
const MAX_EAGER_SURVIVORS: usize = 32;

#[derive(Clone, Copy)]
pub(crate) struct Candidate {
    pub request_index: u32,
    /// The index among the candidates of the request.
    pub number: u32,
}

/// A candidate whose tags have all matched a fingerprint so far, and its next tag.
#[derive(Clone, Copy, Default)]
struct Survivor {
    bucket: u32,
    prefix: u16,
    /// The index among the candidates of the batch.
    index: u8,
    is_last_tag: bool,
}

/// The fields are buffers that are reused between batches.
#[derive(Default)]
pub(crate) struct CrossTagReader {
    candidates: Vec<Candidate>,
    survivors: Vec<Survivor>,
    /// By term, then by candidate. Only the elements that a survivor has reached are valid.
    tags: Vec<[Tag; BATCH_CANDIDATES]>,
    /// The index of each candidate whose tags have all matched a fingerprint.
    finalists: Vec<u8>,
    alternatives: Vec<Alternative>,
    /// A candidate for each way to choose a cell with the right prefix for all of its tags.
    pub matches: Vec<Candidate>,
    /// The sum of the chosen cross-tags of each of `matches`.
    pub sums: Vec<u128>,
}

impl CrossTagReader {
    /// Discards the queued candidates.
    pub fn clear(&mut self) {
        self.candidates.clear();
    }

    pub fn count_candidates(&self) -> usize {
        self.candidates.len()
    }

    /// Queues the candidates of the request at `request_index` that have the given `numbers`.
    pub fn add_candidates(&mut self, request_index: u32, numbers: Range<u32>) {
        self.candidates.extend(numbers.map(|number| Candidate { request_index, number }));
    }

    /// Consumes the queued candidates of `requests`, and sets `matches` and `sums`.
    #[inline(never)]
    pub fn find_matches(
        &mut self,
        view: &SegmentView,
        requests: &[&ProbeRequest],
    ) -> Result<(), IndexError> {
        let mut finalists = self.find_finalists(view, requests)?;
        self.finalists.clear();
        while finalists != 0 {
            let index = finalists.trailing_zeros() as usize;
            finalists &= finalists - 1;
            self.finalists.push(index as u8);
            let terms =
                &self.tags[..requests[self.candidates[index].request_index as usize].term_count];
            let ranges =
                terms.iter().map(|tags| view.layout.cross_tags.get_range(tags[index].cells));
            view.file.prefetch_short_ranges(ranges);
        }
        self.sum_cells(view, requests)?;
        self.clear();
        Ok(())
    }

    /// Sets `tags`, and returns a bit for each candidate whose tags all match a fingerprint.
    #[inline(never)]
    fn find_finalists(
        &mut self,
        view: &SegmentView,
        requests: &[&ProbeRequest],
    ) -> Result<u128, IndexError> {
        let (file, table, candidates) = (&view.file, &view.layout.cross_tags, &self.candidates[..]);
        self.survivors.clear();
        self.survivors.extend(
            (0..candidates.len() as u8).map(|index| Survivor { index, ..Survivor::default() }),
        );
        let (mut survivors, mut term_index) = (&mut self.survivors[..], 0);
        let (mut is_finalist, mut is_prefetched) = ([0; BATCH_CANDIDATES], false);
        while !survivors.is_empty() {
            for survivor in &mut *survivors {
                let Candidate { request_index, number } = candidates[usize::from(survivor.index)];
                let request = requests[request_index as usize];
                (survivor.bucket, survivor.prefix) = request.read_address(number, term_index);
                survivor.is_last_tag = term_index + 1 == request.term_count;
            }
            if !is_prefetched {
                table.prefetch_buckets(
                    file,
                    survivors.iter().map(|survivor| survivor.bucket as usize),
                );
                is_prefetched = survivors.len() <= MAX_EAGER_SURVIVORS;
                for survivor in if is_prefetched { &*survivors } else { &[] } {
                    let Candidate { request_index, number } =
                        candidates[usize::from(survivor.index)];
                    let request = requests[request_index as usize];
                    let later_terms = term_index + 1..request.term_count;
                    table.prefetch_buckets(
                        file,
                        later_terms.map(|term| request.read_address(number, term).0 as usize),
                    );
                }
            }
            if term_index == self.tags.len() {
                self.tags.push([Tag::default(); _]);
            }
            let (tags, mut open_count) = (&mut self.tags[term_index], 0);
            match_fingerprints(view, survivors, tags)?;
            // Whether a fingerprint matches is unpredictable, so this loop does not branch on it.
            for survivor_index in 0..survivors.len() {
                let Survivor { index, is_last_tag, .. } = survivors[survivor_index];
                let is_found = tags[usize::from(index) % BATCH_CANDIDATES].cells.count > 0;
                is_finalist[usize::from(index) % BATCH_CANDIDATES] =
                    u8::from(is_found & is_last_tag).wrapping_neg();
                survivors[open_count].index = index;
                open_count += usize::from(is_found & !is_last_tag);
            }
            (survivors, term_index) = (&mut survivors[..open_count], term_index + 1);
        }
        let masks = is_finalist.as_chunks().0.iter().map(|&flags| u8x16::from(flags).to_bitmask());
        Ok(masks.rev().fold(0, |finalists, mask| finalists << 16 | u128::from(mask)))
    }

    #[inline(never)]
    fn sum_cells(
        &mut self,
        view: &SegmentView,
        requests: &[&ProbeRequest],
    ) -> Result<(), IndexError> {
        let Self { candidates, tags, finalists, alternatives, matches, sums, .. } = self;
        matches.clear();
        sums.clear();
        'finalists: for index in
            finalists.iter().map(|&index| usize::from(index) % BATCH_CANDIDATES)
        {
            let (candidate, mut sum) = (candidates[index], 0);
            let request = requests[candidate.request_index as usize];
            alternatives.clear();
            for (term_index, tags) in tags[..request.term_count].iter().enumerate() {
                let stored =
                    tags[index].read_stored_bits(view, request, term_index, alternatives)?;
                let Some(stored) = stored else { continue 'finalists };
                sum = add_cross_tag(sum, stored);
            }
            sums.push(sum);
            matches.push(candidate);
            if !alternatives.is_empty() {
                add_alternative_sums(alternatives, sums)?;
                matches.resize(sums.len(), candidate);
            }
        }
        Ok(())
    }
}

/// Sets the element of `tags` for each of `survivors`.
#[inline(never)]
fn match_fingerprints(
    view: &SegmentView,
    survivors: &[Survivor],
    tags: &mut [Tag; BATCH_CANDIDATES],
) -> Result<(), IndexError> {
    let table = &view.layout.cross_tags;
    for &Survivor { bucket, prefix, index, .. } in survivors {
        if bucket >= table.bucket_count {
            return Err(MalformedMessage("a cross-tag's bucket is out of range").into());
        }
        let cells = table.find_cells(&view.file, bucket as usize, prefix as u8)?;
        tags[usize::from(index) % BATCH_CANDIDATES] = Tag { cells, prefix };
    }
    Ok(())
}
