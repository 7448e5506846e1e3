//! A quick and repeatable run.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

const INPUT_COUNT: usize = 20_000;

type InputCheck = Box<dyn FnMut(&[u8])>;

pub fn run_engine(seeds: &[&[u8]], mut check_input: InputCheck) {
    let rng = &mut StdRng::seed_from_u64(1);
    for seed in seeds.iter().cycle().take(INPUT_COUNT) {
        let mut input = seed.to_vec();
        for _ in 0..rng.random_range(0..6) {
            let other = seeds[rng.random_range(0..seeds.len())];
            let start = rng.random_range(0..=input.len());
            let (removed_length, inserted) = match rng.random_range(0..6) {
                0 => (1, vec![rng.random()]),
                1 | 2 => (1, vec![rng.random_range(0..12)]),
                3 => (1, vec![u8::MAX; rng.random_range(1..10)]),
                4 => (rng.random_range(0..=input.len()), Vec::new()),
                _ => (
                    0,
                    other.iter().copied().skip(rng.random_range(0..=other.len())).take(8).collect(),
                ),
            };
            input.splice(start..input.len().min(start + removed_length), inserted);
        }
        check_input(&input);
    }
}
