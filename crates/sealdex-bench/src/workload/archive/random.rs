//! Random numbers that cost nothing to seed, since most choices are functions of a hashed key.
//!
//! Only correctly rounded floating-point operations are used, so every machine gets the same values.

use rand::{RngCore, SeedableRng};
use rand_xoshiro::SplitMix64;

use crate::workload::hash_integer;

pub(super) struct KeyedRng(SplitMix64);

impl KeyedRng {
    /// Creates the generator that belongs to `key` within `domain`.
    pub fn new(domain: u64, key: u64) -> Self {
        Self(SplitMix64::seed_from_u64(hash_integer(domain) ^ key.wrapping_mul(KEY_MULTIPLIER)))
    }

    pub fn sample_key(&mut self) -> u64 {
        self.0.next_u64()
    }

    /// Samples uniformly from `0..bound`, for a `bound` below 2^32.
    pub fn sample_below(&mut self, bound: usize) -> usize {
        (((self.sample_key() >> 32) * bound as u64) >> 32) as usize
    }

    pub fn sample_chance(&mut self, per_mille: usize) -> bool {
        self.sample_below(1000) < per_mille
    }

    pub fn choose_uniform<T: Copy>(&mut self, items: &[T]) -> T {
        items[self.sample_below(items.len())]
    }

    /// Chooses item `i` with a weight of about `1 / (i + scale)²`.
    pub fn choose_skewed<T: Copy>(&mut self, items: &[T], scale: f64) -> T {
        items[self.sample_bounded_rank(scale, items.len())]
    }

    /// Samples a rank that exceeds `r` with probability `1 / (1 + r / scale)`. The number of
    /// distinct ranks grows with the square root of the number of samples.
    pub fn sample_rank(&mut self, scale: f64) -> u64 {
        (scale / self.sample_fraction() - scale) as u64
    }

    /// Like [`Self::sample_rank`], given that the rank is below `bound`.
    pub fn sample_bounded_rank(&mut self, scale: f64, bound: usize) -> usize {
        let excluded = scale / (scale + bound as f64);
        let fraction = excluded + self.sample_fraction() * (1.0 - excluded);
        ((scale / fraction - scale) as usize).min(bound - 1)
    }

    /// Samples a rank that exceeds `r` with probability `1 / sqrt(1 + r / scale)`. The number of
    /// distinct ranks grows with the number of samples to the power of 2/3.
    pub fn sample_heavy_rank(&mut self, scale: f64) -> u64 {
        let fraction = self.sample_fraction();
        (scale / (fraction * fraction) - scale) as u64
    }

    /// Samples a log-normal value whose logarithm has the standard deviation `sigma`.
    pub fn sample_log_normal(&mut self, median: f64, sigma: f64) -> f64 {
        let normal = (0..12).map(|_| self.sample_fraction()).sum::<f64>() - 6.0;
        median * (0..10).fold(1.0 + sigma * normal / 1024.0, |power, _| power * power)
    }

    /// Samples uniformly from (0, 1].
    fn sample_fraction(&mut self) -> f64 {
        ((self.sample_key() >> 11) + 1) as i64 as f64 / (1u64 << 53) as f64
    }
}

/// Odd, and unrelated to the increment of SplitMix64, so that adjacent keys share no values.
const KEY_MULTIPLIER: u64 = 0xD6E8_FEB8_6659_FD93;
