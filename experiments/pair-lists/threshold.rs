//! Chooses which keyword pairs get a pair list, so that the lists fit a byte budget.
//!
//! Keywords are correlated, so counts alone do not give the size of the lists. Instead each sampled
//! posting is charged for its share of its keyword's pair lists.

use sealdex_segment::format::list::get_header_length;
use sealdex_segment::format::matrix::{MATRIX_LENGTH_LIMIT, MATRIX_SALT_BYTES, Matrix};
use sealdex_segment::format::modular::TAG_BYTES;
use sealdex_segment::format::positions::{LONG_LIST_LENGTH, is_bitmap_preferred};

use super::inverted_index::InvertedIndex;
use crate::segment::counts::get_min_x_count;
use crate::segment::pair_rule::{PairRule, compute_score};

const MAX_SAMPLES: usize = 8192;
const SEARCH_STEPS: usize = 10;

/// The number of posting lists of each length that can have a pair matrix.
struct MatrixSizes([usize; MATRIX_LENGTH_LIMIT as usize]);

impl MatrixSizes {
    fn new(index: &InvertedIndex) -> Self {
        let mut sizes = Self([0; _]);
        let short_counts = index.counts.iter().filter(|&&count| count < MATRIX_LENGTH_LIMIT);
        short_counts.for_each(|&count| sizes.0[count as usize] += 1);
        sizes
    }

    fn sum_bytes(&self, rule: &PairRule) -> usize {
        let get_bytes = |count| {
            let matrix = Matrix::new(rule.get_matrix_kind(count), count)?;
            Some(self.0[count as usize] * (MATRIX_SALT_BYTES + matrix.count_stored_bytes()))
        };
        rule.matrix_counts.clone().filter_map(get_bytes).sum()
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
    x_counts: &[u32],
    budget_bytes: usize,
) -> PairRule {
    let pair_count = index.count_pairs();
    if budget_bytes == 0 || pair_count == 0 {
        return PairRule::NO_PAIRS;
    }
    let document_count = index.documents.offsets.len() as u32 - 1;
    let matrix_sizes = MatrixSizes::new(index);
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
            let list_count = rule.count_separate_lists(index.counts[rank], x_counts);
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
    let header_bits = costs.len() * (8 * (get_header_length(0) + TAG_BYTES) + 4);
    let matches = document.iter().map_while(|&rank| costs.get(rank as usize));
    header_bits as f32 / list_length as f32
        + last.cumulative_bits_per_posting
        + matches.map(|cost| cost.bits_per_match).sum::<f32>()
}
