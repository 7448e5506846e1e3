//! Finds sets of fragments that belong to one codeword, without decoding them.
//!
//! The code is linear, so the same random linear combination of each fragment's symbols yields a
//! codeword of one symbol a fragment: the values of a polynomial over GF(2^16). A wrong fragment
//! yields a wrong value with a probability of about `1 - 2^-16`, wherever its wrong bytes are.

use std::collections::{BTreeMap, HashSet};

use bytes::Bytes;
use rand::Rng;
use reed_solomon_simd::engine::tables::{self, ExpLog};
use reed_solomon_simd::engine::{GF_MODULUS, GfElement};

/// The polynomial's value at `point`, according to the fragment with `index`.
#[derive(Clone, Copy)]
struct Sample {
    index: usize,
    point: usize,
    value: GfElement,
}

pub(super) struct ConsistentSetSearch {
    /// Those of right fragments lie on a polynomial whose degree is less than `data_count`.
    samples: Vec<Sample>,
    data_count: usize,
    returned_sets: HashSet<Vec<usize>>,
}

/// Returns the number of fragments that a durable layout has outside of any minority of servers.
pub(super) fn get_min_set_size(data_count: usize) -> usize {
    (data_count * 3).div_ceil(2)
}

impl ConsistentSetSearch {
    /// Reduces each of `fragments`, which have equal lengths, to one symbol.
    pub fn new(fragments: &BTreeMap<usize, Bytes>, data_count: usize, total_count: usize) -> Self {
        // `reed-solomon-simd` puts the smaller group first, and pads the data with zero fragments.
        let data_size = data_count.next_power_of_two();
        let parity_size = (total_count - data_count).next_power_of_two();
        let (data_start, parity_start) =
            if data_size <= parity_size { (0, data_size) } else { (parity_size, 0) };
        let symbol_count = fragments.values().next().map_or(0, |data| data.len() / 2);
        let mut log_coefficients = vec![0; symbol_count];
        rand::rng().fill(&mut log_coefficients[..]);
        let mut samples = Vec::from_iter(fragments.iter().map(|(&index, data)| Sample {
            index,
            point: match index.checked_sub(data_count) {
                Some(parity_index) => parity_start + parity_index,
                None => data_start + index,
            },
            value: combine_symbols(data, &log_coefficients),
        }));
        let data_end = data_start + data_count;
        for point in data_end..data_end.next_power_of_two() {
            reduce_degree(&mut samples, point, 0);
        }
        Self { samples, data_count, returned_sets: HashSet::new() }
    }

    /// Assumes that `data_count - 1` random fragments are right. Returns the ascending indexes of
    /// a consistent set that contains them, if it is new and reaches [`get_min_set_size`].
    pub fn run_trial(&mut self) -> Option<Vec<usize>> {
        let (mut samples, mut random) = (self.samples.clone(), rand::rng());
        let assumed_count = self.data_count.checked_sub(1)?;
        for position in 0..assumed_count {
            samples.swap(position, random.random_range(position..self.samples.len()));
            let Sample { point, value, .. } = samples[position];
            reduce_degree(&mut samples[position + 1..], point, value);
        }
        // The polynomial is now constant, so consistent fragments have equal values.
        let (assumed, others) = samples.split_at_mut(assumed_count);
        others.sort_unstable_by_key(|sample| sample.value);
        let equal = others.chunk_by(|a, b| a.value == b.value).max_by_key(|equal| equal.len())?;
        if assumed_count + equal.len() < get_min_set_size(self.data_count) {
            return None;
        }
        let mut indexes = Vec::from_iter(assumed.iter().chain(equal).map(|sample| sample.index));
        indexes.sort_unstable();
        self.returned_sets.insert(indexes.clone()).then_some(indexes)
    }
}

/// A 64-byte column holds the low bytes of 32 symbols, and then their high bytes.
fn combine_symbols(fragment: &[u8], log_coefficients: &[GfElement]) -> GfElement {
    let ExpLog { exp, log } = tables::get_exp_log();
    let mut sum = 0;
    for (column, factors) in fragment.chunks_exact(64).zip(log_coefficients.chunks_exact(32)) {
        for (index, &factor) in factors.iter().enumerate() {
            let symbol = GfElement::from_le_bytes([column[index], column[index + 32]]);
            sum ^= tables::mul(symbol, factor, exp, log);
        }
    }
    sum
}

/// Replaces `samples` by their divided differences, which lowers by one the degree of a polynomial
/// that has `value` at `point`.
fn reduce_degree(samples: &mut [Sample], point: usize, value: GfElement) {
    let ExpLog { exp, log } = tables::get_exp_log();
    for sample in samples {
        let log_inverse = GF_MODULUS - log[sample.point ^ point];
        sample.value = tables::mul(sample.value ^ value, log_inverse, exp, log);
    }
}
