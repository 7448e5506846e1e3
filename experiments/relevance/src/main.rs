//! Builds the ranking index of the texts in an import file, and selects the best matches of random
//! queries in it. Usage: `ranking-kernel FILE.jsonl [RUN_COUNT]`.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::io::{BufRead, BufReader};

use anyhow::Context;
use cpu_time::ProcessTime;
use rand::prelude::*;
use sealdex_scheme::ordinals::OrdinalSet;
use sealdex_scheme::ranking::{
    Presence, RankedTerm, RankingEncoder, RankingIndex, Score, Scorer, Statistics, TopSelector,
};
use sealdex_text::Analyzer;
use sealdex_text::term::Field;

const QUERY_COUNT: usize = 200;
const SAMPLE_TEXTS: u32 = 4096;
const PAGE_SIZE: usize = 100;

/// The words, each after a byte with its length, and the token stream.
struct Text(Vec<u8>, Vec<u8>);

impl Text {
    fn iter_words(&self) -> impl Iterator<Item = &[u8]> {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || {
            let length = usize::from(*rest.split_off_first()?) + 1;
            rest.split_off(..length)
        })
    }
}

fn read_texts(path: &str) -> anyhow::Result<Vec<Text>> {
    let lines = BufReader::new(std::fs::File::open(path)?).lines();
    let texts = lines.map(|line| {
        let document: serde_json::Value = serde_json::from_str(&line?)?;
        let mut analyzer = Analyzer::default();
        analyzer.add_text(Field::Text, document["text"].as_str().context("a line has no text")?);
        let words = analyzer.iter_words();
        let words = words.flat_map(|word| [(word.len() - 1) as u8].into_iter().chain(word.bytes()));
        Ok(Text(words.collect(), analyzer.get_stream().to_vec()))
    });
    texts.collect()
}

fn build_index(texts: &[Text]) -> RankingIndex {
    let (mut words, mut numbers) = (Vec::new(), HashMap::new());
    let rows = Vec::from_iter(texts.iter().map(|text| {
        Vec::from_iter(text.iter_words().map(|word| {
            *numbers.entry(word).or_insert_with(|| {
                words.push(word);
                words.len() as u32 - 1
            })
        }))
    }));
    let (start, text_count) = (ProcessTime::now(), texts.len() as u32);
    let encoder = RankingEncoder::new(words.len() as u32, |number| words[number as usize]);
    let get_text = |ordinal: u32| (&rows[ordinal as usize][..], &texts[ordinal as usize].1[..]);
    let bytes = encoder.encode_parts(vec![encoder.analyze_texts(0..text_count, get_text)]);
    println!(
        "{text_count} texts: {:.1} us and {} bytes each, {} of them in the dictionary",
        start.elapsed().as_secs_f64() * 1e6 / f64::from(text_count),
        bytes.len() / texts.len(),
        (bytes.len() - RankingIndex::get_data(&bytes).len()) / texts.len(),
    );
    RankingIndex::open(&bytes.into(), None, text_count)
}

fn main() -> anyhow::Result<()> {
    let arguments = Vec::from_iter(std::env::args());
    let texts = read_texts(arguments.get(1).context("FILE is required")?)?;
    let run_count: usize = arguments.get(2).map_or(Ok(1), |count| count.parse())?;
    let (index, text_count) = (build_index(&texts), texts.len() as u32);
    let mut postings = HashMap::<_, Vec<u32>>::new();
    for (ordinal, text) in (0..).zip(&texts) {
        text.iter_words().for_each(|word| postings.entry(word).or_default().push(ordinal));
    }
    let sample = Vec::from_iter(0..SAMPLE_TEXTS.min(text_count));
    let rng = &mut StdRng::seed_from_u64(1);
    for (word_count, is_conjunction) in [(1, true), (2, true), (3, true), (4, true), (3, false)] {
        let (mut match_count, mut weight_seconds, mut selection_seconds) = (0, 0.0, 0.0);
        for _ in 0..QUERY_COUNT {
            let text = texts.choose(rng).context("the file is empty")?;
            let words = text.iter_words().choose_multiple(rng, word_count);
            let sets =
                words.iter().map(|word| OrdinalSet::from_ordinals(&postings[word], text_count));
            let sets = Vec::from_iter(sets);
            let mut matches = OrdinalSet::from_union(&sets, text_count);
            let presences = Vec::from_iter(sets.into_iter().map(|set| match is_conjunction {
                true => {
                    matches.intersect_with(&set);
                    Presence::All
                }
                false => Presence::Some(set),
            }));
            let terms = Vec::from_iter(words.iter().map(|word| RankedTerm {
                words: [String::from_utf8_lossy(word).into()].into(),
                is_prefix: false,
                is_alternative: false,
                is_joint: is_conjunction,
            }));
            let start = ProcessTime::now();
            let mut statistics = Statistics::new(&terms);
            statistics.add_run(&index, &sample);
            let scorer = Scorer::new(&terms, statistics.compute_weights());
            weight_seconds += start.elapsed().as_secs_f64();
            let start = ProcessTime::now();
            let mut selector = TopSelector::new(&scorer, PAGE_SIZE);
            for _ in 0..run_count {
                let first = (Reverse(Score(u32::MAX)), 0);
                std::hint::black_box(selector.select_in_run(&index, &matches, &presences, first));
            }
            selection_seconds += start.elapsed().as_secs_f64();
            match_count += matches.count_ordinals() * run_count;
        }
        println!(
            "{word_count} words, {}: {} matches, weights {:.0} us, selection {:.0} us, {:.2} ns a match",
            if is_conjunction { "AND" } else { "OR" },
            match_count / QUERY_COUNT,
            weight_seconds * 1e6 / QUERY_COUNT as f64,
            selection_seconds * 1e6 / QUERY_COUNT as f64,
            selection_seconds * 1e9 / match_count as f64,
        );
    }
    Ok(())
}
