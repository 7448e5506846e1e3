//! The plaintext index from which the encrypted regions are generated.

use std::ops::Range;

use rayon::prelude::*;
use sealdex_segment::format::blocks::prefetch_element;

use super::partition::{Rows, split_slice};
use super::vocabulary::Vocabulary;
use crate::resident::{
    KeywordList, ResidentSet, encode_resident_index, encode_sample_section, has_long_documents,
};
use crate::segment::ciphers::Keyword;

const TASK_DOCUMENTS: usize = 1024;
/// The number of pairs whose cursors are prefetched ahead of the one being written.
const PREFETCH_DISTANCE: usize = 32;

/// The documents of each keyword. The resident lists come first, and both kinds ascend by rank.
pub(super) struct InvertedIndex<'a> {
    pub vocabulary: &'a Vocabulary,
    /// The ascending ordinals of each list.
    pub postings: Rows<u32>,
    /// The rank of each list.
    ranks: Vec<u32>,
    /// The list of each rank.
    list_indexes: Vec<u32>,
    resident_count: usize,
}

/// What the heap is generated from.
pub(super) struct StoredLists {
    /// The keywords that are not resident.
    pub keywords: Vec<Keyword>,
    /// The ascending ordinals of each of `keywords`.
    pub postings: Rows<u32>,
    /// For each document, the classes of its keywords that the columns hold.
    pub classes: Rows<u16>,
    /// Each ordinal, repeated in proportion to the keywords of its document.
    pub padding_pool: Vec<u32>,
}

impl<'a> InvertedIndex<'a> {
    pub fn new(vocabulary: &'a Vocabulary, resident_set: &ResidentSet) -> Self {
        let is_resident =
            |&rank: &u32| resident_set.contains(vocabulary.digests[rank as usize].into());
        let (mut ranks, stored): (Vec<u32>, Vec<u32>) =
            (0..vocabulary.digests.len() as u32).into_par_iter().partition(is_resident);
        let resident_count = ranks.len();
        ranks.extend(stored);
        let mut list_indexes = vec![0; ranks.len()];
        (0..).zip(&ranks).for_each(|(index, &rank)| list_indexes[rank as usize] = index);
        let mut postings = Rows::new(ranks.iter().map(|&rank| vocabulary.counts[rank as usize]));
        invert_documents(&vocabulary.documents, &list_indexes, &mut postings);
        Self { vocabulary, postings, ranks, list_indexes, resident_count }
    }

    fn is_resident(&self, rank: usize) -> bool {
        (self.list_indexes[rank] as usize) < self.resident_count
    }

    /// Returns the ascending documents of the keyword with `rank`.
    pub fn get_documents(&self, rank: usize) -> &[u32] {
        self.postings.get_row(self.list_indexes[rank] as usize)
    }

    pub fn get_keyword(&self, list_index: usize) -> Keyword {
        self.vocabulary.digests[self.ranks[list_index] as usize]
    }

    pub fn has_long_documents(&self) -> bool {
        has_long_documents(self.postings.values.len() as u64, self.count_documents().into())
    }

    pub fn count_documents(&self) -> u32 {
        self.vocabulary.count_documents()
    }

    /// Returns the keyword count of the median pair's document. Lists favor long documents, so the
    /// mean document would be too short.
    pub fn find_median_length(&self) -> usize {
        let mut lengths = Vec::from_iter(self.vocabulary.documents.iter_lengths());
        lengths.sort_unstable();
        let mut pair_count = 0;
        let median = lengths.into_iter().find(|length| {
            pair_count += length;
            2 * pair_count >= self.vocabulary.documents.values.len()
        });
        median.unwrap_or(0)
    }

    /// Returns the indexes of the lists that are not resident.
    pub fn get_stored_lists(&self) -> Range<usize> {
        self.resident_count..self.ranks.len()
    }

    /// Returns the range in `postings.values` of the keywords that are not resident.
    pub fn get_stored_pairs(&self) -> Range<usize> {
        self.postings.offsets[self.resident_count] as usize..self.postings.values.len()
    }

    pub fn encode_resident_index(&self) -> Vec<u8> {
        encode_resident_index(self.count_documents(), self.iter_lists(), self.resident_count)
    }

    pub fn encode_sample_section(&self, facet_section: &[u8]) -> Vec<u8> {
        encode_sample_section(self.iter_lists().skip(self.resident_count), facet_section)
    }

    fn iter_lists(&self) -> impl ExactSizeIterator<Item = KeywordList<'_>> + Clone {
        (0..self.ranks.len()).map(|index| KeywordList {
            keyword: self.vocabulary.get_text(self.ranks[index] as usize),
            digest: self.get_keyword(index).into(),
            ordinals: self.postings.get_row(index),
        })
    }

    /// Frees the resident lists. With `has_resident_columns`, their keywords have classes too.
    pub fn into_stored_lists(self, has_resident_columns: bool) -> StoredLists {
        let keywords = self.get_stored_lists().map(|index| self.get_keyword(index)).collect();
        let lengths = self.postings.iter_lengths().skip(self.resident_count);
        let mut postings = Rows::new(lengths.map(|length| length as u32));
        postings.values.copy_from_slice(&self.postings.values[self.get_stored_pairs()]);
        let classes_by_rank = self.vocabulary.digests.iter().enumerate().map(|(rank, keyword)| {
            if has_resident_columns || !self.is_resident(rank) {
                keyword.get_class()
            } else {
                NO_CLASS
            }
        });
        let classes_by_rank = Vec::from_iter(classes_by_rank);
        let documents = &self.vocabulary.documents;
        drop(self);
        let classes = list_classes(documents, &classes_by_rank);
        StoredLists { keywords, postings, classes, padding_pool: create_padding_pool(documents) }
    }
}

fn create_padding_pool(documents: &Rows<u32>) -> Vec<u32> {
    const MEAN_REPEAT_COUNT: usize = 8;
    let unit = (documents.values.len() / (MEAN_REPEAT_COUNT * documents.offsets.len())).max(1);
    let repeat_counts = documents.iter_lengths().map(|length| length.div_ceil(unit));
    (0..)
        .zip(repeat_counts)
        .flat_map(|(ordinal, count)| std::iter::repeat_n(ordinal, count))
        .collect()
}

/// Stands for the class of a keyword that no column holds.
const NO_CLASS: u16 = u16::MAX;

fn list_classes(documents: &Rows<u32>, classes_by_rank: &[u16]) -> Rows<u16> {
    let ordinals = (0..documents.offsets.len() - 1).into_par_iter().with_min_len(TASK_DOCUMENTS);
    let iter_classes =
        |ordinal| documents.get_row(ordinal).iter().map(|&rank| classes_by_rank[rank as usize]);
    let count_classes = |ordinal| iter_classes(ordinal).filter(|&class| class != NO_CLASS).count();
    let lengths: Vec<_> = ordinals.clone().map(count_classes).collect();
    let mut classes = Rows::new(lengths.iter().map(|&length| length as u32));
    let rows = split_slice(&mut classes.values, lengths.into_iter());
    ordinals.zip(rows).for_each(|(ordinal, row)| {
        // Each class is written, and a later one replaces `NO_CLASS`. A branch would be mispredicted.
        let mut length = 0;
        for class in iter_classes(ordinal) {
            let Some(output) = row.get_mut(length) else { break };
            *output = class;
            length += usize::from(class != NO_CLASS);
        }
    });
    classes
}

/// Fills `postings`, in which each rank has the row `list_indexes[rank]`.
fn invert_documents(documents: &Rows<u32>, list_indexes: &[u32], postings: &mut Rows<u32>) {
    // For each rank, the next index in `values` and the last ordinal, whose document may repeat it.
    let starts = list_indexes.iter().map(|&index| (postings.offsets[index as usize], u32::MAX));
    let mut cursors = Vec::from_iter(starts);
    let (ranks, values) = (&documents.values[..], &mut postings.values[..]);
    for (ordinal, bounds) in (0..).zip(documents.offsets.windows(2)) {
        for pair in bounds[0] as usize..bounds[1] as usize {
            if let Some(&later) = ranks.get(pair + PREFETCH_DISTANCE) {
                prefetch_element(&cursors, later as usize);
                let sooner = ranks[pair + PREFETCH_DISTANCE / 2];
                prefetch_element(values, cursors[sooner as usize].0 as usize);
            }
            let (cursor, last_ordinal) = &mut cursors[ranks[pair] as usize];
            if std::mem::replace(last_ordinal, ordinal) != ordinal {
                values[*cursor as usize] = ordinal;
                *cursor += 1;
            }
        }
    }
}
