//! The score of a document: BM25, a bonus for the location of each term, and one for the worst
//! location of the terms that every match has.
//!
//! It is a sum of integers, so it is the same in any order of the terms and on every machine.
//! `journal/decisions/search/ranking.md` has the measurements behind the constants.

use serde::{Deserialize, Serialize};

use super::codes::{
    FREQUENCY_MASK, LOCATION_COUNT, MIN_FREQUENCIES, RankedTerm, decode_length, get_location,
};
use super::statistics::{WEIGHT_SCALE, Weights};
use super::text::TextCodes;

/// BM25's `k1`.
const SATURATION: f32 = 1.2;
/// BM25's `b`.
const LENGTH_NORMALIZATION: f32 = 0.9;
/// An *impact* is what a term of weight 1 adds, in units of the reciprocal of this.
const IMPACT_SCALE: u32 = 1024;
/// The impacts of the body, the opening, the heading and the title, which no length reduces.
const OPTIONAL_LOCATION_IMPACTS: [u32; LOCATION_COUNT] = [0, 384, 768, 1536];
/// The same for a joint term by itself.
const SINGLE_LOCATION_IMPACTS: [u32; LOCATION_COUNT] = [0, 128, 256, 1024];
/// The same for the worst location of the joint terms, with the sum of their weights.
const JOINT_LOCATION_IMPACTS: [u32; LOCATION_COUNT] = [0, 896, 1536, 2048];
/// The frequency that stands for each class.
const FREQUENCIES: [f32; MIN_FREQUENCIES.len()] = [1.0, 2.0, 3.0, 4.5, 7.0, 13.0, 24.0, 60.0];

/// The relevance of a document in fixed point.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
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
    /// By the worst location of the joint terms.
    pub(super) joint_bonuses: [u32; LOCATION_COUNT],
    /// By length code and frequency class.
    frequency_impacts: Box<[[u16; FREQUENCIES.len()]; 1 << u8::BITS]>,
}

/// What one term adds to a score.
#[derive(Clone, Copy)]
pub(super) struct TermScorer<'a> {
    weight: u32,
    /// The weight in a document where the term is not prominent.
    plain_weight: u32,
    location_impacts: [u32; LOCATION_COUNT],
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
        let joint = terms.iter().zip(&weights.term_weights).filter(|(term, _)| term.is_joint);
        let joint_weight: u32 = joint.map(|(_, &weight)| u32::from(weight)).sum();
        let joint_bonuses = JOINT_LOCATION_IMPACTS.map(|impact| impact * joint_weight);
        Self { terms, weights, joint_bonuses, frequency_impacts }
    }

    /// Returns the score of a document with `text`, to which the terms at the ascending
    /// `term_indexes` add.
    pub fn score_text(&self, text: &TextCodes, term_indexes: &[usize]) -> Score {
        let (mut score, mut joint_location) = (0, LOCATION_COUNT as u8 - 1);
        for (index, term) in self.terms.iter().enumerate() {
            let code = term_indexes.binary_search(&index).ok().map(|_| text.find_code(term));
            if let Some(code) = code {
                score += self.get_term_scorer(index).score_code(text.length_code, code);
            }
            if term.is_joint {
                joint_location = joint_location.min(code.map_or(0, get_location));
            }
        }
        Score(score + self.joint_bonuses[usize::from(joint_location)])
    }

    pub(super) fn get_term_scorer(&self, term_index: usize) -> TermScorer<'_> {
        let weight = self.weights.term_weights[term_index].into();
        let term = &self.terms[term_index];
        TermScorer {
            weight,
            plain_weight: if term.is_alternative { 0 } else { weight },
            location_impacts: match term.is_joint {
                true => SINGLE_LOCATION_IMPACTS,
                false => OPTIONAL_LOCATION_IMPACTS,
            },
            frequency_impacts: &self.frequency_impacts,
        }
    }
}

impl TermScorer<'_> {
    /// It ascends with both parts of `code`, and descends with `length_code`.
    #[inline]
    pub fn score_code(&self, length_code: u8, code: u8) -> u32 {
        let impacts = &self.frequency_impacts[usize::from(length_code)];
        let impact = u32::from(impacts[usize::from(code & FREQUENCY_MASK)])
            + self.location_impacts[usize::from(get_location(code))];
        impact * std::hint::select_unpredictable(code == 0, self.plain_weight, self.weight)
    }
}
