//! The score of a document: BM25, and a bonus for the location of each word.
//!
//! It is a sum of integers, so it is the same in any order of the terms and on every machine.
//! `journal/decisions/search/ranking.md` has the measurements behind the constants.

use super::codes::{FREQUENCY_MASK, MIN_FREQUENCIES, RankedTerm, decode_length, get_location};
use super::statistics::{WEIGHT_SCALE, Weights};
use super::text::TextCodes;

/// BM25's `k1`.
const SATURATION: f32 = 1.2;
/// BM25's `b`.
const LENGTH_NORMALIZATION: f32 = 0.85;
/// An *impact* is what a term of weight 1 adds, in units of the reciprocal of this.
const IMPACT_SCALE: u32 = 1024;
/// The impact of the body, the opening, the heading and the title. No length reduces it.
const LOCATION_IMPACTS: [u32; 4] = [0, 448, 1152, 1792];
/// The frequency that stands for each class.
const FREQUENCIES: [f32; MIN_FREQUENCIES.len()] = [1.0, 2.0, 3.0, 4.5, 7.0, 13.0, 24.0, 60.0];

/// The relevance of a document in fixed point.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Score(pub u32);

impl Score {
    pub fn to_float(self) -> f32 {
        self.0 as f32 / (WEIGHT_SCALE * IMPACT_SCALE) as f32
    }
}

/// Scores the documents of one search.
pub struct Scorer<'a> {
    pub(super) terms: &'a [RankedTerm],
    weights: Weights,
    /// By length code and frequency class.
    frequency_impacts: Box<[[u16; FREQUENCIES.len()]; 1 << u8::BITS]>,
}

/// What one term adds to a score.
#[derive(Clone, Copy)]
pub(super) struct TermScorer<'a> {
    weight: u32,
    /// The weight in a document where the term is not prominent.
    plain_weight: u32,
    frequency_impacts: &'a [[u16; FREQUENCIES.len()]; 1 << u8::BITS],
}

impl<'a> Scorer<'a> {
    /// `weights` must have one weight for each of `terms`.
    pub fn new(terms: &'a [RankedTerm], weights: Weights) -> Self {
        let slope = SATURATION * LENGTH_NORMALIZATION / weights.mean_length as f32;
        let frequency_impacts = Box::new(std::array::from_fn(|code| {
            let half_saturation =
                SATURATION * (1.0 - LENGTH_NORMALIZATION) + slope * decode_length(code as u8);
            let max_impact = (SATURATION + 1.0) * IMPACT_SCALE as f32;
            FREQUENCIES.map(|count| (max_impact * count / (count + half_saturation)) as u16 + 1)
        }));
        Self { terms, weights, frequency_impacts }
    }

    pub fn get_terms(&self) -> &[RankedTerm] {
        self.terms
    }

    pub fn get_weights(&self) -> &Weights {
        &self.weights
    }

    /// Returns the score of a document with `text`, which matches the terms at `term_indexes`.
    pub fn score_text(&self, text: &TextCodes, term_indexes: impl Iterator<Item = usize>) -> Score {
        let score_term = |index| {
            let code = text.find_code(&self.terms[index]);
            self.get_term_scorer(index).score_code(text.length_code, code)
        };
        Score(term_indexes.map(score_term).sum())
    }

    pub(super) fn get_term_scorer(&self, term_index: usize) -> TermScorer<'_> {
        let weight = self.weights.term_weights[term_index].into();
        let plain_weight = if self.terms[term_index].is_alternative { 0 } else { weight };
        TermScorer { weight, plain_weight, frequency_impacts: &self.frequency_impacts }
    }
}

impl TermScorer<'_> {
    /// It ascends with both parts of `code`, and descends with `length_code`.
    #[inline]
    pub fn score_code(self, length_code: u8, code: u8) -> u32 {
        let impacts = &self.frequency_impacts[usize::from(length_code)];
        let impact = u32::from(impacts[usize::from(code & FREQUENCY_MASK)])
            + LOCATION_IMPACTS[get_location(code) % LOCATION_IMPACTS.len()];
        impact * std::hint::select_unpredictable(code == 0, self.plain_weight, self.weight)
    }
}
