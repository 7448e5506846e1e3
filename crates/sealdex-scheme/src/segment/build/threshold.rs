//! Chooses which keyword pairs get a pair list, so that the lists fit a byte budget.
//!
//! Keywords are correlated, so counts alone do not give the size of the lists. Instead each sampled
//! posting is charged for its share of its keyword's pair lists.

use rayon::prelude::*;
use sealdex_segment::format::list::{
    MATRIX_COLUMNS, MATRIX_SALT_BYTES, MatrixKind, get_header_length,
};
use sealdex_segment::format::positions::{LONG_LIST_LENGTH, is_bitmap_preferred};

use super::inverted_index::InvertedIndex;
use crate::segment::counts::{Estimate, KeywordCounts, get_min_x_count};
use crate::segment::pair_rule::{MATRIX_COUNT_LIMIT, PairRule, compute_score};

const MAX_SAMPLES: usize = 8192;
const SEARCH_STEPS: usize = 10;

/// What a reader will estimate for each rank.
pub(super) struct Estimates {
    pub by_rank: Vec<Estimate>,
    x_term_count: usize,
}

impl Estimates {
    pub fn new(index: &InvertedIndex, counts: &KeywordCounts) -> Self {
        let keywords = index.keywords.par_iter().with_min_len(1 << 16);
        let by_rank = keywords.map(|&keyword| counts.estimate_count(keyword)).collect();
        Self { by_rank, x_term_count: counts.count_x_terms() }
    }

    /// Returns the number of pair lists of the s-term `rank` that need a dictionary entry. Their
    /// x-terms are the lowest ranks.
    pub fn count_pair_lists(&self, rank: usize, rule: &PairRule) -> usize {
        let s_term = self.by_rank[rank];
        let x_terms = &self.by_rank[..if rule.has_matrix(s_term) { 0 } else { self.x_term_count }];
        x_terms.partition_point(|&x_term| rule.has_list(s_term, x_term))
    }
}

/// The total size of the s-terms' pair matrices, by estimated count and then by `MatrixKind`.
struct MatrixSizes([[usize; 3]; MATRIX_COUNT_LIMIT as usize]);

impl MatrixSizes {
    fn new(index: &InvertedIndex, estimates: &Estimates) -> Self {
        let mut sizes = Self([[0; _]; _]);
        for (estimate, &count) in estimates.by_rank.iter().zip(&index.counts) {
            let Some(by_kind) = sizes.0.get_mut(estimate.count as usize) else { continue };
            for kind in [MatrixKind::Exact, MatrixKind::Folded] {
                by_kind[kind as usize] +=
                    MATRIX_SALT_BYTES + MATRIX_COLUMNS * kind.count_column_bytes(count);
            }
        }
        sizes
    }

    fn sum_bytes(&self, rule: &PairRule) -> usize {
        let get_bytes = |count| self.0[count as usize][rule.get_matrix_kind(count) as usize];
        rule.matrix_counts.clone().map(get_bytes).sum()
    }
}

/// The encoded size of the pair lists of one x-term, which is linear in their dimensions.
#[derive(Clone, Copy, Default)]
struct XTermCost {
    /// Bits for each posting of the s-term whose document has the x-term.
    bits_per_match: f32,
    /// Bits for each posting of the s-term, summed over this x-term and all lower ranks.
    cumulative_bits_per_posting: f32,
}

/// Returns the widest rule whose pair lists are expected to fit `budget_bytes`. Its pair matrices
/// alone are certain to fit.
pub(super) fn choose_pair_rule(
    index: &InvertedIndex,
    estimates: &Estimates,
    budget_bytes: usize,
) -> PairRule {
    let pair_count = index.count_pairs();
    if budget_bytes == 0 || pair_count == 0 {
        return PairRule::NO_PAIRS;
    }
    let document_count = index.documents.offsets.len() as u32 - 1;
    let matrix_sizes = MatrixSizes::new(index, estimates);
    let x_counts = &index.counts[..estimates.x_term_count];
    // A golden-ratio sequence is even, and cannot align with a fixed document length.
    let samples: Vec<_> = (1..=MAX_SAMPLES.min(256 + pair_count / 256) as u64)
        .map(|sample| {
            let fraction = sample.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
            let pair = ((fraction * pair_count as u64) >> 32) as usize;
            let document = index.documents.get_row(index.postings.values[pair] as usize);
            (index.postings.find_row(pair), document)
        })
        .collect();
    let densities = estimate_densities(x_counts, document_count, &samples);
    let costs = [0, LONG_LIST_LENGTH].map(|length| compute_costs(&densities, length));
    let create_rule = |min_score: f64| {
        let mut rule = PairRule::new(min_score as f32, x_counts, document_count);
        // Where most postings are in short lists, their matrices must not displace all other lists.
        while matrix_sizes.sum_bytes(&rule) > budget_bytes / 2 {
            rule.matrix_counts.start += 1;
        }
        rule
    };
    let fits_budget = |rule: PairRule| {
        let bits = samples.iter().map(|&(rank, document)| {
            let costs = &costs[usize::from(index.counts[rank] >= LONG_LIST_LENGTH)];
            let list_count = estimates.count_pair_lists(rank, &rule);
            f64::from(estimate_posting_bits(&costs[..list_count], index.counts[rank], document))
        });
        let list_bytes = bits.sum::<f64>() / 8.0 / samples.len() as f64 * pair_count as f64;
        list_bytes as usize + matrix_sizes.sum_bytes(&rule) <= budget_bytes
    };

    let [mut low, mut high] = [get_min_x_count(document_count), document_count + 1]
        .map(|count| f64::from(compute_score(count, count)));
    for _ in 0..SEARCH_STEPS {
        let middle = (low * high).sqrt();
        *(if fits_budget(create_rule(middle)) { &mut high } else { &mut low }) = middle;
    }
    create_rule(high)
}

/// Returns the fraction of a posting list's positions that hold each possible x-term. For those in
/// most documents it comes from the `samples`, since lists favor long documents, which lack few.
fn estimate_densities(
    x_counts: &[u32],
    document_count: u32,
    samples: &[(usize, &[u32])],
) -> Vec<f64> {
    let mut match_counts =
        vec![0_u32; x_counts.partition_point(|&count| count > document_count / 2)];
    for (_, document) in samples {
        let dense_count = document.partition_point(|&rank| (rank as usize) < match_counts.len());
        document[..dense_count].iter().for_each(|&rank| match_counts[rank as usize] += 1);
    }
    let dense = match_counts.iter().map(|&count| f64::from(count) / samples.len() as f64);
    let sparse = x_counts[match_counts.len()..].iter();
    dense.chain(sparse.map(|&count| f64::from(count) / f64::from(document_count))).collect()
}

/// Returns the cost of each possible x-term for an s-term of about `list_length` postings.
fn compute_costs(densities: &[f64], list_length: u32) -> Vec<XTermCost> {
    let mut cost = XTermCost::default();
    let costs = densities.iter().map(|&density| {
        let low_bits = (density.min(1.0 - density).recip() as u32).ilog2();
        let (position_bits, gap_bits) = (low_bits as f32 + 1.0, 0.5_f32.powi(low_bits as i32));
        let (bits_per_match, bits_per_posting) = match is_bitmap_preferred(low_bits, list_length) {
            true => (0.0, 1.0),
            false if density > 0.5 => (-position_bits, position_bits + gap_bits),
            false => (position_bits, gap_bits),
        };
        cost.bits_per_match = bits_per_match;
        cost.cumulative_bits_per_posting += bits_per_posting;
        cost
    });
    costs.collect()
}

/// Returns one posting's share of the pair lists whose x-terms have `costs`.
fn estimate_posting_bits(costs: &[XTermCost], list_length: u32, document: &[u32]) -> f32 {
    let Some(last) = costs.last() else { return 0.0 };
    // A list also wastes half a byte on average, by rounding up to whole bytes.
    let header_bits = costs.len() * (8 * get_header_length(0) + 4);
    let matches = document.iter().map_while(|&rank| costs.get(rank as usize));
    header_bits as f32 / list_length as f32
        + last.cumulative_bits_per_posting
        + matches.map(|cost| cost.bits_per_match).sum::<f32>()
}
