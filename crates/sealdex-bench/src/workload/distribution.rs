//! The Zipf distributions of clients and terms.
//!
//! The tables use only correctly rounded floating-point operations (no `exp` or `powf`), so every
//! machine generates the same corpus.

use std::iter::successors;
use std::sync::LazyLock;

use rand::Rng;
use rand_distr::weighted::WeightedAliasIndex;

use super::Keyword;

/// Client `i` has weight `1 / (i + CLIENT_OFFSET)`.
const CLIENT_OFFSET: f64 = 2.0;
/// Term `i` has weight `1 / (i + TERM_OFFSET)`, to within 0.2%.
const TERM_OFFSET: f64 = 10.5;
const QUANTILE_BITS: u32 = 12;

static CLIENT_RANKS: LazyLock<WeightedAliasIndex<f64>> = LazyLock::new(|| {
    let weights = (0..Keyword::CLIENT_COUNT).map(|rank| 1.0 / (f64::from(rank) + CLIENT_OFFSET));
    WeightedAliasIndex::new(weights.collect()).expect("weights are positive and finite")
});

/// Evenly spaced quantiles of the continuous term rank. Unlike an alias table, they fit the cache.
static TERM_QUANTILES: LazyLock<Vec<f64>> = LazyLock::new(|| {
    let origin = TERM_OFFSET - 0.5;
    let total_ratio = (f64::from(Keyword::TERM_COUNT) + origin) / origin;
    let step_ratio = (0..QUANTILE_BITS).fold(total_ratio, |ratio, _| ratio.sqrt());
    let values = successors(Some(origin), |value| Some(value * step_ratio));
    values.take((1 << QUANTILE_BITS) + 1).map(|value| value - origin).collect()
});

pub(super) fn sample_client(rng: &mut impl Rng) -> Keyword {
    Keyword::from_client(rng.sample(&*CLIENT_RANKS) as u32)
}

/// Fills `terms`, sampling again whenever a term repeats.
pub(super) fn sample_distinct_terms(
    mut sample_quantile: impl FnMut() -> u64,
    terms: &mut [Keyword],
) {
    let quantiles = TERM_QUANTILES.as_slice();
    // A filter on the low bits of the rank avoids most scans for a repeated term.
    let mut is_residue_used = [false; 1024];
    let mut term_count = 0;
    while term_count < terms.len() {
        let term = get_term_at_quantile(quantiles, sample_quantile());
        let may_repeat = std::mem::replace(&mut is_residue_used[term.0 as usize % 1024], true);
        if !(may_repeat && terms[..term_count].contains(&term)) {
            terms[term_count] = term;
            term_count += 1;
        }
    }
}

/// Interpolates the term at the quantile `random / 2^64`.
fn get_term_at_quantile(quantiles: &[f64], random: u64) -> Keyword {
    let index = (random >> (64 - QUANTILE_BITS)) as usize;
    let fraction = f64::from((random >> (32 - QUANTILE_BITS)) as u32) / (1u64 << 32) as f64;
    let rank = quantiles[index] + fraction * (quantiles[index + 1] - quantiles[index]);
    Keyword::from_term((rank as u32).min(Keyword::TERM_COUNT - 1))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The probability that a sampled term's rank is at most `rank`, by bisection.
    fn compute_cumulative_probability(rank: u32) -> f64 {
        let last_input = (0..64).rev().fold(0, |input: u64, bit| {
            let is_within = get_term_at_quantile(&TERM_QUANTILES, input | 1 << bit).0 <= rank;
            input | u64::from(is_within) << bit
        });
        last_input as f64 / u64::MAX as f64
    }

    #[test]
    fn term_probabilities_follow_the_stated_weights() {
        let get_weight = |rank: u32| 1.0 / (f64::from(rank) + TERM_OFFSET);
        let total_weight: f64 = (0..Keyword::TERM_COUNT).map(get_weight).sum();
        let mut previous = 0.0;
        for rank in 0..Keyword::TERM_COUNT {
            let cumulative = compute_cumulative_probability(rank);
            let ratio = (cumulative - previous) / (get_weight(rank) / total_weight);
            assert!((ratio - 1.0).abs() < 0.002, "rank = {rank}, ratio = {ratio}");
            previous = cumulative;
        }
    }
}
