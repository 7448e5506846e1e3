//! Prepares the scores of a search in order of relevance. No step sends a request.
//!
//! [`query`] chooses the terms that add to a score, [`sample`] weighs them by some of the texts that
//! the caller may see, and [`scores`] applies the weights to the tail, and to the
//! matches of each run in which [`presence`] finds the terms.

mod presence;
mod query;
mod requirement;
mod sample;
mod scores;

pub(super) use query::RankedQuery;
pub(super) use sample::{MIN_SAMPLE_TEXTS, SampleSums, sum_run_sample, sum_sample};
pub(super) use scores::Ranking;
