//! The plaintext index from which the encrypted regions are generated.

use std::ops::Range;

use rayon::prelude::*;

use super::partition::{Rows, split_slice};
use super::residents::CommonResidents;
use super::source::SegmentSource;
use super::vocabulary::{Ranking, has_long_documents, rank_keywords};
use crate::keys::Keys;
use crate::resident::{KeywordList, encode_resident_index};
use crate::segment::ciphers::Keyword;

const TASK_DOCUMENTS: usize = 1024;

/// The resident keywords have the lowest ranks.
pub(super) struct InvertedIndex<'a> {
    /// The digest of each rank.
    pub keywords: Vec<Keyword>,
    /// The text of each rank.
    texts: Vec<&'a [u8]>,
    /// The ordinals of each rank, ascending.
    pub postings: Rows<u32>,
    /// The ranks of each ordinal, ascending.
    documents: Rows<u32>,
    /// Lower ranks are resident, and the others are stored in the heap.
    resident_count: usize,
}

impl<'a> InvertedIndex<'a> {
    pub fn new(
        keys: &Keys,
        source: &'a impl SegmentSource,
        target_resident_count: usize,
        common: &CommonResidents,
    ) -> Self {
        let Ranking { ranked, documents, resident_count } =
            rank_keywords(keys, source, target_resident_count, common);
        let postings = invert_documents(&documents, ranked.iter().map(|keyword| keyword.count));
        let (keywords, texts) = ranked.iter().map(|keyword| (keyword.digest, keyword.text)).unzip();
        Self { keywords, texts, postings, documents, resident_count }
    }

    pub fn has_long_documents(&self) -> bool {
        has_long_documents(&self.documents)
    }

    pub fn count_documents(&self) -> u32 {
        self.documents.offsets.len() as u32 - 1
    }

    /// Returns the keyword count of the median pair's document. Lists favor long documents, so the
    /// mean document would be too short.
    pub fn find_median_length(&self) -> usize {
        let mut lengths = Vec::from_iter(self.documents.iter_lengths());
        lengths.sort_unstable();
        let mut pair_count = 0;
        let median = lengths.into_iter().find(|length| {
            pair_count += length;
            2 * pair_count >= self.postings.values.len()
        });
        median.unwrap_or(0)
    }

    pub fn get_stored_ranks(&self) -> Range<usize> {
        self.resident_count..self.keywords.len()
    }

    /// Returns the range in `postings.values` of the keywords that are not resident.
    pub fn get_stored_pairs(&self) -> Range<usize> {
        self.postings.offsets[self.resident_count] as usize..self.postings.values.len()
    }

    pub fn encode_resident_index(&self) -> Vec<u8> {
        let lists = (0..self.keywords.len()).map(|rank| KeywordList {
            keyword: self.texts[rank],
            digest: self.keywords[rank].into(),
            ordinals: self.postings.get_row(rank),
        });
        encode_resident_index(self.count_documents(), lists, self.resident_count)
    }

    /// Returns the classes of each document's keywords, and frees the documents' ranks.
    pub fn take_classes(&mut self, includes_resident: bool) -> Rows<u16> {
        let min_rank = if includes_resident { 0 } else { self.resident_count as u32 };
        let get_ranks = |ordinal: usize| {
            let ranks = self.documents.get_row(ordinal);
            &ranks[ranks.partition_point(|&rank| rank < min_rank)..]
        };
        let classes_by_rank =
            Vec::from_iter(self.keywords.iter().map(|keyword| keyword.get_class()));
        let ordinals = 0..self.count_documents() as usize;
        let mut classes = Rows::new(ordinals.map(|ordinal| get_ranks(ordinal).len() as u32));
        let lengths = Vec::from_iter(classes.iter_lengths()).into_iter();
        let rows = split_slice(&mut classes.values, lengths).into_par_iter();
        rows.enumerate().with_min_len(TASK_DOCUMENTS).for_each(|(ordinal, row)| {
            for (class, &rank) in row.iter_mut().zip(get_ranks(ordinal)) {
                *class = classes_by_rank[rank as usize];
            }
        });
        self.documents.values = super::mapped_array::MappedArray::zeroed(0);
        classes
    }
}

/// Each task reads every document, and fills the lists of its own range of ranks.
fn invert_documents(documents: &Rows<u32>, counts: impl Iterator<Item = u32>) -> Rows<u32> {
    let mut postings = Rows::new(counts);
    let tasks = postings.divide_rows(1);
    let offsets = &postings.offsets;
    let lengths = tasks.iter().map(|ranks| (offsets[ranks.end] - offsets[ranks.start]) as usize);
    let parts = split_slice(&mut postings.values, lengths);
    tasks.into_par_iter().zip(parts).for_each(|(ranks, part)| {
        let mut cursors: Vec<u32> =
            offsets[ranks.clone()].iter().map(|offset| offset - offsets[ranks.start]).collect();
        for ordinal in 0..documents.offsets.len() - 1 {
            let row = documents.get_row(ordinal);
            let row = &row[row.partition_point(|&rank| (rank as usize) < ranks.start)..];
            for &rank in row.iter().take_while(|&&rank| (rank as usize) < ranks.end) {
                let cursor = &mut cursors[rank as usize - ranks.start];
                part[*cursor as usize] = ordinal as u32;
                *cursor += 1;
            }
        }
    });
    postings
}
