//! Runs a decoder's test on seeded mutations, or under libFuzzer when `scripts/fuzz.sh` builds it.
//!
//! A target is a test whose name starts with `fuzz_`. That of a private decoder is in its module.

#[cfg_attr(fuzzing, path = "libfuzzer.rs")]
#[cfg_attr(not(fuzzing), path = "seeded.rs")]
mod engine;

/// Calls `check_input` with the valid inputs `seeds` and with mutations of them.
pub fn fuzz_decoder(seeds: &[impl AsRef<[u8]>], check_input: impl FnMut(&[u8]) + 'static) {
    engine::run_engine(&Vec::from_iter(seeds.iter().map(AsRef::as_ref)), Box::new(check_input));
}
