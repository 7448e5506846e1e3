//! Checks and times searches of all segments.

use std::time::Instant;

use anyhow::{Result, ensure};
use memmap2::MmapMut;
use sealdex_scheme::keys::Keys;
use sealdex_scheme::search::{Formula, InProcessSearcher, Terms};

use crate::source::Source;

/// A check scans every document, so it covers only this many searches of a mix.
const CHECKED_SEARCHES: usize = 20;

pub type Searcher = InProcessSearcher<MmapMut>;

pub struct Mix<'a> {
    pub name: &'static str,
    pub queries: Vec<Vec<&'a str>>,
}

pub fn check_answers(
    keys: &Keys,
    searchers: &mut [Searcher],
    sources: &[Source],
    mix: &Mix,
) -> Result<()> {
    for words in mix.queries.iter().take(CHECKED_SEARCHES) {
        for (searcher, source) in searchers.iter_mut().zip(sources) {
            let matches = searcher.search_keywords(keys, words)?;
            ensure!(
                matches.iter_from(0).eq(source.find_matches(words)),
                "wrong answer for {words:?}"
            );
        }
    }
    Ok(())
}

/// Prints the time and the bytes of the searches of `mix`, by their number of rounds.
pub fn measure_mix(keys: &Keys, searchers: &mut [Searcher], mix: &Mix) -> Result<()> {
    let mut samples = Vec::new();
    for words in &mix.queries {
        let start = Instant::now();
        let terms =
            Vec::from_iter(words.iter().map(|word| Terms::from_keyword(keys, word.as_bytes())));
        let mut byte_count = 0;
        let mut round_count = 0;
        for searcher in &mut *searchers {
            let formula = Formula::All(terms.iter().cloned().map(Formula::Terms).collect());
            std::hint::black_box(searcher.find_matches(formula)?.count_ordinals());
            let traffic = std::mem::take(&mut searcher.traffic);
            byte_count += traffic.byte_count;
            round_count = traffic.round_counts.iter().sum::<u64>().max(round_count);
        }
        samples.push((round_count, byte_count, start.elapsed().as_secs_f64() * 1e6));
    }
    for (name, round_counts) in
        [("all", 0..3), ("0 rounds", 0..1), ("1 round", 1..2), ("2 rounds", 2..3)]
    {
        let selected =
            samples.iter().filter(|(round_count, ..)| round_counts.contains(round_count));
        let count = selected.clone().count() as f64;
        println!(
            "  {} {name}: {:.1}% of the searches, {:.0} bytes, {:.2} µs",
            mix.name,
            100.0 * count / samples.len() as f64,
            selected.clone().map(|&(_, byte_count, _)| byte_count as f64).sum::<f64>()
                / count.max(1.0),
            selected.map(|&(.., microseconds)| microseconds).sum::<f64>() / count.max(1.0),
        );
    }
    Ok(())
}
