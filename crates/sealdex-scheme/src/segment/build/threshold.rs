//! Chooses which keyword pairs get a pair list, so that the lists fit a byte budget.
//!
//! Keywords are correlated, so counts alone do not give the size of the lists. Instead each sampled
//! posting is charged for its share of its keyword's pair lists.

use sealdex_index::format::list::get_header_length;
use sealdex_index::format::positions::{LONG_LIST_LENGTH, is_bitmap_preferred};

use super::inverted_index::InvertedIndex;
use crate::segment::pair_rule::{PairRule, compute_score};

const MAX_SAMPLES: usize = 8192;
const SEARCH_STEPS: usize = 9;

/// The encoded size of the pair lists of one x-term, which is linear in their dimensions.
#[derive(Clone, Copy, Default)]
struct XTermCost {
    /// Bits for each posting of the s-term whose document has the x-term.
    bits_per_match: f32,
    /// Bits for each posting of the s-term, summed over this x-term and all lower ranks.
    cumulative_bits_per_posting: f32,
}

/// Returns the widest rule whose pair lists are expected to fit `budget_bytes`.
pub(super) fn choose_pair_rule(index: &InvertedIndex, budget_bytes: usize) -> PairRule {
    let pair_count = index.count_pairs();
    if budget_bytes == 0 || pair_count == 0 {
        return PairRule { min_score: f32::INFINITY };
    }
    let document_count = index.documents.offsets.len() as u32 - 1;
    let costs = [0, LONG_LIST_LENGTH].map(|length| compute_costs(index, document_count, length));
    // A golden-ratio sequence is even, and cannot align with a fixed document length.
    let samples: Vec<_> = (1..=MAX_SAMPLES.min(256 + pair_count / 256) as u64)
        .map(|sample| {
            let fraction = sample.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
            let pair = ((fraction * pair_count as u64) >> 32) as usize;
            let document = index.documents.get_row(index.postings.values[pair] as usize);
            (index.postings.find_row(pair), document)
        })
        .collect();
    let fits_budget = |min_score: f64| {
        let bits = samples.iter().map(|&(rank, document)| {
            let costs = &costs[usize::from(index.counts[rank] >= LONG_LIST_LENGTH)];
            let list_count = index.count_pair_lists(rank, PairRule { min_score: min_score as f32 });
            f64::from(estimate_posting_bits(&costs[..list_count], index.counts[rank], document))
        });
        bits.sum::<f64>() / 8.0 / samples.len() as f64 * pair_count as f64 <= budget_bytes as f64
    };

    let [mut low, mut high] = [get_min_x_count(document_count), document_count + 1]
        .map(|count| f64::from(compute_score(count, count)));
    for _ in 0..SEARCH_STEPS {
        let middle = (low * high).sqrt();
        *(if fits_budget(middle) { &mut high } else { &mut low }) = middle;
    }
    PairRule { min_score: high as f32 }
}

/// Two rarer keywords share less than one document on average, so their list is mostly header.
fn get_min_x_count(document_count: u32) -> u32 {
    document_count.isqrt()
}

/// Returns the cost of each possible x-term for an s-term of about `list_length` postings.
fn compute_costs(index: &InvertedIndex, document_count: u32, list_length: u32) -> Vec<XTermCost> {
    let min_count = get_min_x_count(document_count);
    let counts = index.counts.iter().take_while(|&&count| count >= min_count);
    let mut cost = XTermCost::default();
    let costs = counts.map(|&count| {
        let low_bits = (document_count / count).ilog2();
        let (bits_per_match, bits_per_posting) = match is_bitmap_preferred(low_bits, list_length) {
            true => (0.0, 1.0),
            false => (low_bits as f32 + 1.0, 1.0 / (1 << low_bits) as f32),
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
