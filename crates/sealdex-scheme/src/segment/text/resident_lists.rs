//! The resident lists of a segment's words. Clients hold them, so text lists do not repeat them.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::names::WELL_FORMED;
use crate::keys::KeywordDigest;
use crate::ordinals::OrdinalUnion;
use crate::resident::ResidentIndex;

/// The list of a prefix with at least this many characters omits the [`ResidentWords`]. A shorter
/// one has thousands of them, and the lists of all such prefixes are small.
pub const MIN_RESIDENT_PREFIX_CHARACTERS: usize = 3;

/// The ascending words whose documents are exactly those of their resident lists.
#[derive(Default, Serialize, Deserialize)]
pub struct ResidentWords {
    texts: String,
    /// The end of each word in `texts`.
    ends: Vec<u32>,
}

impl ResidentWords {
    pub fn add_word(&mut self, word: &str) {
        self.texts.push_str(word);
        self.ends.push(self.texts.len() as u32);
    }

    /// Iterates over the words that start with `prefix`.
    pub(super) fn iter_words<'a>(&'a self, prefix: &'a str) -> impl Iterator<Item = &'a str> {
        let get_word = |index: usize| {
            let start = index.checked_sub(1).map_or(0, |previous| self.ends[previous]);
            &self.texts[start as usize..self.ends[index] as usize]
        };
        let mut indexes = 0..self.ends.len();
        while !indexes.is_empty() {
            let middle = indexes.start.midpoint(indexes.end);
            indexes = if get_word(middle) < prefix {
                middle + 1..indexes.end
            } else {
                indexes.start..middle
            };
        }
        (indexes.start..self.ends.len())
            .map(get_word)
            .take_while(move |word| word.starts_with(prefix))
    }
}

pub(super) struct ResidentLists {
    pub index: Arc<ResidentIndex>,
    /// The first position of each document, then the number of positions.
    pub document_starts: Vec<u32>,
}

impl ResidentLists {
    /// Appends the documents in `ranges` that have any of the resident `words`.
    pub fn append_documents(
        &self,
        words: &[KeywordDigest],
        ranges: &[Range<u32>],
        output: &mut Vec<u32>,
    ) {
        let document_count = self.index.document_count();
        let mut union = OrdinalUnion::new(document_count);
        for &word in words {
            union.add_set(
                &self.index.get_list(word).expect(WELL_FORMED).decode_ordinals(document_count),
            );
        }
        let union = union.into_set();
        for range in ranges {
            output.extend(union.iter_from(range.start).take_while(|&ordinal| ordinal < range.end));
        }
    }

    /// Returns the positions of some documents of the resident `word`. The ascending `indexes` count
    /// its documents from the first that ends after `position`.
    pub fn locate_documents(
        &self,
        word: KeywordDigest,
        position: u32,
        indexes: &mut [u32],
    ) -> Vec<Range<u32>> {
        let starts = &self.document_starts;
        let first_ordinal = starts[1..].partition_point(|&end| end <= position) as u32;
        self.index.get_list(word).expect(WELL_FORMED).select_ordinals(first_ordinal, indexes);
        indexes
            .iter()
            .map(|&ordinal| starts[ordinal as usize]..starts[ordinal as usize + 1])
            .collect()
    }
}
