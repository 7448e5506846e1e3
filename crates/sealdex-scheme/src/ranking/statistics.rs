//! The statistics of some texts, and the weights of a search that follow from them.

use serde::{Deserialize, Serialize};

use super::codes::{RankedTerm, decode_length};
use super::index::{RankingIndex, read_codes};
use super::text::TextCodes;

/// Further terms of a query add nothing. This bounds a score and the size of a cursor.
pub const MAX_RANKED_TERMS: usize = 512;
/// A weight is an inverse document frequency in units of the reciprocal of this.
pub(super) const WEIGHT_SCALE: u32 = 128;
/// The mean length of no texts.
const DEFAULT_MEAN_LENGTH: u64 = 1000;

/// Sums over disjoint sets of texts, for the terms of one search.
pub struct Statistics<'a> {
    terms: &'a [RankedTerm],
    sums: TextSums,
}

/// The sums of some [`Statistics`], without their terms.
#[derive(Serialize, Deserialize)]
pub struct TextSums {
    pub text_count: u64,
    total_length: u64,
    /// For each term, the texts in which it is prominent.
    pub prominent_counts: Vec<u64>,
}

/// All that a score depends on besides its document.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Weights {
    pub(super) mean_length: u32,
    /// By term index.
    pub(super) term_weights: Vec<u16>,
}

impl<'a> Statistics<'a> {
    pub fn new(terms: &'a [RankedTerm]) -> Self {
        let prominent_counts = vec![0; terms.len()];
        Self { terms, sums: TextSums { text_count: 0, total_length: 0, prominent_counts } }
    }

    /// Adds the texts of `index` at the ascending `ordinals`.
    pub fn add_run(&mut self, index: &RankingIndex, ordinals: &[u32]) {
        self.sums.text_count += ordinals.len() as u64;
        let lengths = ordinals.iter().map(|&ordinal| decode_length(index.get_length_code(ordinal)));
        self.sums.total_length += lengths.map(|length| u64::from(length as u32)).sum::<u64>();
        let mut codes = Vec::new();
        for (term, count) in self.terms.iter().zip(&mut self.sums.prominent_counts) {
            let lists = index.find_lists(term);
            if lists.is_empty() {
                continue;
            }
            read_codes(&lists, ordinals, &mut codes);
            *count += codes.iter().filter(|&&code| code != 0).count() as u64;
        }
    }

    pub fn add_text(&mut self, text: &TextCodes) {
        self.sums.text_count += 1;
        self.sums.total_length += u64::from(decode_length(text.length_code) as u32);
        for (term, count) in self.terms.iter().zip(&mut self.sums.prominent_counts) {
            *count += u64::from(text.find_code(term) != 0);
        }
    }

    /// Adds the sums of other texts, for the same terms.
    pub fn add_sums(&mut self, other: &TextSums) {
        self.sums.text_count += other.text_count;
        self.sums.total_length += other.total_length;
        for (count, added) in self.sums.prominent_counts.iter_mut().zip(&other.prominent_counts) {
            *count += added;
        }
    }

    pub fn into_sums(self) -> TextSums {
        self.sums
    }

    pub fn compute_weights(&self) -> Weights {
        let term_weights = self.sums.prominent_counts.iter().map(|&count| {
            let idf = ((self.sums.text_count as f64 + 1.0) / (count as f64 + 0.5)).ln();
            (idf * f64::from(WEIGHT_SCALE)).ceil() as u16
        });
        let mean_length = self.sums.total_length.checked_div(self.sums.text_count);
        let mean_length = mean_length.unwrap_or(DEFAULT_MEAN_LENGTH) as u32;
        Weights { mean_length, term_weights: term_weights.collect() }
    }
}

impl Weights {
    pub fn append_bytes(&self, output: &mut Vec<u8>) {
        output.extend(self.mean_length.to_be_bytes());
        output.extend(self.term_weights.iter().flat_map(|weight| weight.to_be_bytes()));
    }

    /// Reverses [`Self::append_bytes`] for the weights of `term_count` terms.
    pub fn from_bytes(bytes: &[u8], term_count: usize) -> Option<Self> {
        let (&mean_length, weights) = bytes.split_first_chunk()?;
        let weights = weights.as_chunks().0.get(..term_count)?;
        let term_weights = weights.iter().copied().map(u16::from_be_bytes).collect();
        Some(Self { mean_length: u32::from_be_bytes(mean_length), term_weights })
    }
}
