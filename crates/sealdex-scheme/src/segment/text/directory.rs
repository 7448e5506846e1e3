//! What a client holds in memory of a segment's text lists.

use std::ops::{Range, RangeInclusive};

use serde::{Deserialize, Serialize};

use crate::ordinals::OrdinalSet;
use crate::segment::ciphers::Keyword;

/// Some of a document's dates, besides the one that it is sorted by.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum DateKind {
    /// Its own dates, if it has several.
    Own,
    /// The dates in its file, if some are not its own.
    File,
}

/// Tokens have consecutive *positions* across all documents. A *part* is a range of positions of
/// one document, and no match spans two.
#[derive(Default, Serialize, Deserialize)]
pub(in crate::segment) struct TextDirectory {
    pub document_count: u32,
    /// The ascending digests of the position lists of the common phrases, and those of the words
    /// that have lists of distances.
    pub common_phrases: Vec<u128>,
    /// The position after each part.
    pub part_ends: Vec<u32>,
    /// The document of each part.
    pub part_ordinals: Vec<u32>,
    /// For each [`DateKind`], ascending days with their documents.
    pub dates: [Vec<(i32, u32)>; 2],
}

impl TextDirectory {
    pub fn count_positions(&self) -> u32 {
        self.get_part_start(self.part_ends.len())
    }

    pub fn is_common_phrase(&self, digest: Keyword) -> bool {
        self.common_phrases.binary_search(&{ digest.0 }).is_ok()
    }

    /// Returns the positions of the documents with `ordinals`.
    pub fn locate_documents(&self, ordinals: Range<u32>) -> Range<u32> {
        let [start, end] = [ordinals.start, ordinals.end].map(|ordinal| {
            self.get_part_start(self.part_ordinals.partition_point(|&other| other < ordinal))
        });
        start..end
    }

    pub fn locate_part(&self, part_index: usize) -> Range<u32> {
        self.get_part_start(part_index)..self.part_ends[part_index]
    }

    /// Returns the index of the part with `position`, which is at least `min_index`.
    #[inline]
    pub fn find_part(&self, position: u32, min_index: usize) -> usize {
        min_index + count_leading(&self.part_ends[min_index..], |&end| end <= position)
    }

    /// Returns the documents that have a date of `kind` among `days`.
    pub fn list_dated_documents(&self, kind: DateKind, days: &RangeInclusive<i32>) -> OrdinalSet {
        let dates = &self.dates[kind as usize];
        let later = dates[dates.partition_point(|(day, _)| day < days.start())..].iter();
        let ordinals = later.take_while(|(day, _)| day <= days.end()).map(|&(_, ordinal)| ordinal);
        OrdinalSet::from_ordinals(&Vec::from_iter(ordinals), self.document_count)
    }

    fn get_part_start(&self, part_index: usize) -> u32 {
        part_index.checked_sub(1).map_or(0, |previous| self.part_ends[previous])
    }
}

/// Like `partition_point`, in a time that is logarithmic in the result.
#[inline]
pub fn count_leading<T>(values: &[T], predicate: impl Fn(&T) -> bool) -> usize {
    let mut end = 1;
    while values.get(end - 1).is_some_and(&predicate) {
        end *= 2;
    }
    end / 2 + values[end / 2..values.len().min(end - 1)].partition_point(predicate)
}
