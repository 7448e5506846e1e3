//! The resident lists of a segment's words. Clients hold them, so text lists do not repeat them.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::names::WELL_FORMED;
use crate::keys::KeywordDigest;
use crate::ordinals::{OrdinalSet, OrdinalUnion};
use crate::resident::ResidentIndex;

/// The list of a prefix with at least this many characters omits the [`ResidentWords`]. A shorter
/// one has thousands of them, and the lists of all such prefixes are small.
pub const MIN_RESIDENT_PREFIX_CHARACTERS: usize = 3;

/// The ascending words that have resident lists.
#[derive(Default, Serialize, Deserialize)]
pub struct ResidentWords {
    texts: String,
    /// The end of each word in `texts`.
    ends: Vec<u32>,
    /// By the index of a word, the ascending documents of its resident list that only have a label
    /// of its text. Storing such a word in the lists instead would show servers its share of them.
    label_ordinals: BTreeMap<usize, Vec<u32>>,
}

impl ResidentWords {
    pub fn add_word(&mut self, word: &str, label_ordinals: Vec<u32>) {
        if !label_ordinals.is_empty() {
            self.label_ordinals.insert(self.ends.len(), label_ordinals);
        }
        self.texts.push_str(word);
        self.ends.push(self.texts.len() as u32);
    }

    /// Iterates over the words that start with `prefix`, each after its index.
    pub(super) fn iter_words<'a>(
        &'a self,
        prefix: &'a str,
    ) -> impl Iterator<Item = (usize, &'a str)> {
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
            .map(move |index| (index, get_word(index)))
            .take_while(move |(_, word)| word.starts_with(prefix))
    }
}

pub(super) struct ResidentLists {
    pub index: Arc<ResidentIndex>,
    pub words: ResidentWords,
    /// The first position of each document, then the number of positions.
    pub document_starts: Vec<u32>,
}

impl ResidentLists {
    /// Appends the documents in `ranges` that have any of `words`, each of which is an index in
    /// [`Self::words`] and a digest.
    pub fn append_documents(
        &self,
        words: &[(usize, KeywordDigest)],
        ranges: &[Range<u32>],
        output: &mut Vec<u32>,
    ) {
        let document_count = self.index.document_count();
        let mut union = OrdinalUnion::new(document_count);
        for &(index, digest) in words {
            let mut ordinals =
                self.index.get_list(digest).expect(WELL_FORMED).decode_ordinals(document_count);
            if let Some(label_ordinals) = self.words.label_ordinals.get(&index) {
                ordinals.remove_set(&OrdinalSet::from_ordinals(label_ordinals, document_count));
            }
            union.add_set(&ordinals);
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
