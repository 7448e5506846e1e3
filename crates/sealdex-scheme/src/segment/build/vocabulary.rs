//! The one pass over the keywords of a segment's documents, which replaces each by its rank.

use std::cmp::Reverse;
use std::mem::take;
use std::ops::Range;

use rayon::prelude::*;

use super::interner::Interner;
use super::partition::{Rows, divide_range, split_slice};
use super::source::{MAX_DOCUMENT_COUNT, MAX_PAIR_COUNT, SegmentSource};
use crate::keys::LookupKeys;
use crate::resident::KeywordCounts;
use crate::segment::ciphers::Keyword;

/// Each task hashes its own distinct keywords, so more tasks cost more CPU time in total.
const MAX_TASKS: usize = 8;
const MIN_TASK_DOCUMENTS: usize = 256;

/// The distinct keywords of a segment. Their *ranks* descend by the number of their documents.
pub struct Vocabulary {
    /// By rank.
    pub(super) digests: Vec<Keyword>,
    /// The number of documents of each rank.
    pub(super) counts: Vec<u32>,
    /// The rank of each keyword of each document, in the order of the source.
    pub(super) documents: Rows<u32>,
    text_bytes: Vec<u8>,
    /// The start of each rank's text in `text_bytes`, then their length.
    text_offsets: Vec<usize>,
}

/// The keywords of a range of documents, numbered in order of first appearance.
struct LocalVocabulary<'a> {
    keywords: Vec<Keyword>,
    texts: Vec<&'a [u8]>,
    counts: Vec<u32>,
}

impl<'a> LocalVocabulary<'a> {
    /// Fills `numbers` with those of the keywords of all `ordinals`. `lengths` has those of all rows.
    fn new(
        keys: &LookupKeys,
        source: &'a impl SegmentSource,
        ordinals: Range<usize>,
        lengths: &[usize],
        mut numbers: &mut [u32],
    ) -> Self {
        let mut interner = Interner::new();
        for ordinal in ordinals {
            let row = numbers.split_off_mut(..lengths[ordinal]).expect("the rows fit the part");
            interner.add_document(ordinal as u32, source.get_keywords(ordinal as u32), row);
        }
        let (texts, counts) = interner.into_keywords();
        let keywords = texts.iter().map(|text| keys.digest_keyword(text).into()).collect();
        Self { keywords, texts, counts }
    }
}

/// Returns the ordinals of each task that numbers keywords.
pub(super) fn divide_documents(source: &impl SegmentSource) -> Vec<Range<usize>> {
    let document_count = source.document_count() as usize;
    let max_tasks = rayon::current_num_threads().min(MAX_TASKS);
    divide_range(document_count, (document_count / MIN_TASK_DOCUMENTS).clamp(1, max_tasks))
}

impl Vocabulary {
    /// Reads the keywords of `source`, on the current rayon thread pool.
    ///
    /// # Panics
    /// If `source` exceeds [`MAX_DOCUMENT_COUNT`] or [`MAX_PAIR_COUNT`].
    pub fn new(keys: &LookupKeys, source: &impl SegmentSource) -> Self {
        let document_count = source.document_count();
        assert!(
            document_count <= MAX_DOCUMENT_COUNT,
            "{document_count} documents exceed a segment"
        );
        let ordinals = (0..document_count).into_par_iter().with_min_len(MIN_TASK_DOCUMENTS);
        let lengths: Vec<_> =
            ordinals.map(|ordinal| source.get_keywords(ordinal).count()).collect();
        let pair_count: usize = lengths.iter().sum();
        assert!(pair_count <= MAX_PAIR_COUNT, "{pair_count} pairs exceed a segment");

        let mut documents = Rows::new(lengths.iter().map(|&length| length as u32));
        let tasks = divide_documents(source);
        let part_lengths = tasks.iter().map(|ordinals| lengths[ordinals.clone()].iter().sum());
        let mut parts = split_slice(&mut documents.values, part_lengths);
        let locals = (tasks, &mut parts).into_par_iter();
        let locals = locals
            .map(|(ordinals, part)| LocalVocabulary::new(keys, source, ordinals, &lengths, part));
        let (vocabulary, ranks_by_task) = Self::merge_locals(locals.collect());
        (ranks_by_task, parts).into_par_iter().for_each(|(ranks, part)| {
            part.iter_mut().for_each(|number| *number = ranks[*number as usize]);
        });
        Self { documents, ..vocabulary }
    }

    /// Returns a vocabulary without documents, and the rank of each number of each of `locals`.
    fn merge_locals(mut locals: Vec<LocalVocabulary>) -> (Self, Vec<Vec<u32>>) {
        let occurrence_count = locals.iter().map(|local| local.counts.len()).sum();
        let mut occurrences = Vec::with_capacity(occurrence_count);
        for (task, local) in (0_u32..).zip(&mut locals) {
            let entries = (0_u32..).zip(take(&mut local.keywords)).zip(take(&mut local.counts));
            occurrences
                .extend(entries.map(|((number, keyword), count)| (keyword, count, task, number)));
        }
        occurrences.par_sort_unstable_by_key(|&(keyword, ..)| Reverse(keyword));
        // The count of each keyword, and the range of its occurrences.
        let mut groups = Vec::with_capacity(occurrences.len());
        let mut end = 0;
        groups.extend(occurrences.chunk_by(|left, right| left.0 == right.0).map(|group| {
            let start = end;
            end += group.len() as u32;
            (group.iter().map(|&(_, count, ..)| count).sum::<u32>(), start, end)
        }));
        groups.par_sort_by_key(|&(count, ..)| Reverse(count));

        let mut ranks_by_task =
            Vec::from_iter(locals.iter().map(|local| vec![0; local.texts.len()]));
        let mut digests = Vec::with_capacity(groups.len());
        let mut texts = Vec::with_capacity(groups.len());
        for (rank, &(_, start, end)) in (0..).zip(&groups) {
            let group = &occurrences[start as usize..end as usize];
            for &(_, _, task, number) in group {
                ranks_by_task[task as usize][number as usize] = rank;
            }
            let (digest, _, task, number) = group[0];
            digests.push(digest);
            texts.push(locals[task as usize].texts[number as usize]);
        }
        drop((occurrences, locals));
        let mut end = 0;
        let text_ends = texts.iter().map(|text| {
            end += text.len();
            end
        });
        let vocabulary = Self {
            digests,
            counts: groups.iter().map(|&(count, ..)| count).collect(),
            documents: Rows::new(std::iter::empty()),
            text_offsets: std::iter::once(0).chain(text_ends).collect(),
            text_bytes: texts.concat(),
        };
        (vocabulary, ranks_by_task)
    }

    /// Returns the number of documents.
    pub fn count_documents(&self) -> u32 {
        self.documents.offsets.len() as u32 - 1
    }

    /// Adds each keyword's documents to `counts`, as a sample of one in `2^depth`.
    pub fn add_counts(&self, depth: u8, counts: &mut KeywordCounts) {
        let keywords = self.digests.iter().zip(&self.counts);
        let keywords = keywords.map(|(&digest, &count)| (digest.into(), count));
        counts.add_keywords(self.count_documents(), depth, keywords);
    }

    pub(super) fn get_text(&self, rank: usize) -> &[u8] {
        &self.text_bytes[self.text_offsets[rank]..self.text_offsets[rank + 1]]
    }
}
