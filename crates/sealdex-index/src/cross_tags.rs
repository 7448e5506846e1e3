//! Looks up the cross-tags of a batch of candidates by their addresses.
//!
//! Each step runs for all candidates, after a loop that prefetches what it reads.

use std::hint::cold_path;
use std::ops::Range;

use crate::format::layout::CROSS_TAG_CELL_BYTES;
use crate::format::loops::compact_values;
use crate::format::table::CellSet;
use crate::format::wire::{MalformedMessage, add_cross_tag};
use crate::request::ProbeRequest;
use crate::segment::SegmentView;
use crate::{IndexError, specialize_value};

/// Bounds the work for a request that is crafted from ambiguous prefixes.
const MAX_CANDIDATE_SUMS: usize = 4096;
/// A batch of at most this many tags is bound by latency. So it prefetches all their buckets at
/// once, although most candidates fail on the first.
const SMALL_BATCH_TAGS: usize = 32;

#[derive(Clone, Copy, Default)]
pub(crate) struct Candidate {
    pub request_index: u16,
    /// Selects the bits of a tag that its address holds.
    prefix_mask: u16,
    /// The index among the candidates of the request.
    pub number: u32,
    /// With `last_tag`, the inclusive range of the candidate's indexes in `CrossTagReader::tags`.
    first_tag: u32,
    last_tag: u32,
}

#[derive(Clone, Copy, Default)]
struct Tag {
    bucket: u32,
    prefix: u16,
    /// Whether the next tag belongs to the same candidate.
    has_successor: bool,
    /// The cells with the tag's fingerprint. It is empty until the bucket is read.
    cells: CellSet,
}

/// The fields are buffers that are reused between batches.
#[derive(Default)]
pub(crate) struct CrossTagReader {
    candidates: Vec<Candidate>,
    /// The elements from `tag_count` are unused, and spare the next batch their initialization.
    tags: Vec<Tag>,
    tag_count: usize,
    /// The index of the next tag of each candidate whose tags have all matched a fingerprint so far.
    open_tags: Vec<u32>,
    /// For each further cell that matches a tag of the current candidate: the index of the tag, and
    /// the difference from its first cell.
    alternatives: Vec<(usize, u128)>,
    /// A candidate for each way to choose a cell with the right prefix for all of its tags.
    pub matches: Vec<Candidate>,
    /// The sum of the chosen cross-tags of each of `matches`.
    pub sums: Vec<u128>,
}

impl Candidate {
    #[inline(always)]
    fn get_tags(self, tags: &[Tag]) -> &[Tag] {
        &tags[self.first_tag as usize..self.last_tag as usize + 1]
    }
}

impl CrossTagReader {
    /// Discards the queued candidates.
    pub fn clear(&mut self) {
        self.candidates.clear();
        self.tag_count = 0;
    }

    pub fn count_candidates(&self) -> usize {
        self.candidates.len()
    }

    /// Queues the candidates of `request` that have the given `numbers`.
    #[inline(never)]
    pub fn add_candidates(
        &mut self,
        request_index: u16,
        request: ProbeRequest,
        numbers: Range<u32>,
    ) {
        let (start, term_count) = (self.tag_count, request.term_count as u32);
        self.tag_count += numbers.len() * request.term_count;
        self.tags.resize(self.tags.len().max(self.tag_count), Tag::default());
        let prefix_mask = ((1_u32 << request.prefix_bits) - 1) as u16;
        self.candidates.extend(numbers.clone().map(|number| {
            let first_tag = start as u32 + (number - numbers.start) * term_count;
            let last_tag = first_tag + term_count - 1;
            Candidate { request_index, prefix_mask, number, first_tag, last_tag }
        }));
        specialize_value!(request.term_count, [1, 2, 3], |term_count| {
            for (tags, number) in self.tags[start..].chunks_exact_mut(term_count).zip(numbers) {
                for (term_index, tag) in tags.iter_mut().enumerate() {
                    let (bucket, prefix) = request.read_address(number, term_index);
                    let has_successor = term_index + 1 < term_count;
                    *tag = Tag { bucket, prefix, has_successor, cells: CellSet::default() };
                }
            }
        });
    }

    /// Consumes the queued candidates, and sets `matches` and `sums`.
    pub fn find_matches(&mut self, view: &SegmentView) -> Result<(), IndexError> {
        let (file, table) = (&view.file, &view.layout.cross_tags);
        let Self { candidates, open_tags, .. } = self;
        let tags = &mut self.tags[..self.tag_count];
        let is_small = tags.len() <= SMALL_BATCH_TAGS;
        if is_small {
            table.prefetch_buckets(file, tags.iter().map(|tag| tag.bucket as usize));
        }
        open_tags.clear();
        open_tags.extend(candidates.iter().map(|candidate| candidate.first_tag));
        while !open_tags.is_empty() {
            if !is_small {
                table.prefetch_buckets(
                    file,
                    open_tags.iter().map(|&index| tags[index as usize].bucket as usize),
                );
            }
            let open_count = match_fingerprints(view, tags, open_tags)?;
            open_tags.truncate(open_count);
        }
        let finalist_count = compact_values(candidates, |candidate| {
            tags[candidate.last_tag as usize].cells.count > 0
        });
        candidates.truncate(finalist_count);
        for candidate in candidates {
            file.prefetch_short_ranges(
                candidate.get_tags(tags).iter().map(|tag| table.get_range(tag.cells)),
            );
        }
        self.sum_cells(view)?;
        self.clear();
        Ok(())
    }

    #[inline(never)]
    fn sum_cells(&mut self, view: &SegmentView) -> Result<(), IndexError> {
        let Self { candidates, tags, alternatives, matches, sums, .. } = self;
        matches.clear();
        sums.clear();
        'candidates: for &candidate in &*candidates {
            let mut sum = 0;
            alternatives.clear();
            for (index, tag) in candidate.get_tags(tags).iter().enumerate() {
                let mut first_match = None;
                for offset in view.layout.cross_tags.list_offsets(tag.cells) {
                    let cell = view.file.read_integer(offset, CROSS_TAG_CELL_BYTES)?;
                    let stored = cell << 8 | u128::from(tag.prefix as u8);
                    if stored as u16 & candidate.prefix_mask != tag.prefix {
                        continue;
                    }
                    match first_match {
                        None => first_match = Some(stored),
                        Some(first) => {
                            cold_path();
                            alternatives.push((index, stored.wrapping_sub(first)));
                        }
                    }
                }
                let Some(stored) = first_match else { continue 'candidates };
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

/// Sets the cells of each of `open_tags`. Moves the successors of those that have any to the start of
/// `open_tags`, and returns their number.
#[inline(never)]
fn match_fingerprints(
    view: &SegmentView,
    tags: &mut [Tag],
    open_tags: &mut [u32],
) -> Result<usize, IndexError> {
    let (table, mut open_count) = (&view.layout.cross_tags, 0);
    // Whether a fingerprint matches is unpredictable, so this loop does not branch on it.
    for index in 0..open_tags.len() {
        let tag_index = open_tags[index];
        let tag = &mut tags[tag_index as usize];
        if tag.bucket >= table.bucket_count {
            return Err(MalformedMessage("a cross-tag's bucket is out of range").into());
        }
        tag.cells = table.find_cells(&view.file, tag.bucket as usize, tag.prefix as u8)?;
        open_tags[open_count] = tag_index + 1;
        open_count += usize::from(tag.has_successor & (tag.cells.count > 0));
    }
    Ok(open_count)
}

/// Appends each other sum that `alternatives` can make of the last of `sums`.
#[cold]
fn add_alternative_sums(
    alternatives: &[(usize, u128)],
    sums: &mut Vec<u128>,
) -> Result<(), MalformedMessage> {
    let start = sums.len() - 1;
    for cells in alternatives.chunk_by(|(left, _), (right, _)| left == right) {
        let end = sums.len();
        if (end - start) * cells.len() > MAX_CANDIDATE_SUMS {
            return Err(MalformedMessage("a probe's prefixes are too ambiguous"));
        }
        for &(_, difference) in cells {
            (start..end).for_each(|index| sums.push(sums[index].wrapping_add(difference)));
        }
    }
    Ok(())
}
