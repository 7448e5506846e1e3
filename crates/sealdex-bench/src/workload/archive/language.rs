//! The word sequence of a text.
//!
//! A text is a series of collocations: a content word with one of its usual contexts. Content words
//! come from the language, from the matter, or from earlier in the text. The constants are fitted to
//! court opinions and contracts; the parent module compares the statistics.

use std::sync::LazyLock;

use super::random::KeyedRng;
use super::word::Word;

const CONNECTIVE_DOMAIN: u64 = 3;
const CLAUSE_DOMAIN: u64 = 4;
const CONNECTIVE_COUNT: usize = 4096;

const DETERMINERS: &str = "the a this any such its an all his no other their each these said those";
const PREPOSITIONS: &str =
    "of to in for by with on as at from under upon into between after without against within";
const CONJUNCTIONS: &str = "and that or which if but when than because where whether so unless";
const AUXILIARIES: &str = "is be was not shall are have has may had will were would been can must";
const PRONOUNS: &str = "it we he they i there you who she";

/// Sequences of up to three function words, repeated in proportion to their frequency.
static CONNECTIVES: LazyLock<Vec<Vec<Word>>> = LazyLock::new(|| {
    let patterns: [(usize, &[(&str, f64)]); 11] = [
        (36, &[]),
        (10, &[(DETERMINERS, 0.9)]),
        (15, &[(PREPOSITIONS, 3.0)]),
        (13, &[(PREPOSITIONS, 2.2), (DETERMINERS, 0.9)]),
        (8, &[(CONJUNCTIONS, 1.8)]),
        (4, &[(CONJUNCTIONS, 2.5), (DETERMINERS, 0.9)]),
        (5, &[(AUXILIARIES, 8.0)]),
        (3, &[(AUXILIARIES, 12.0), (AUXILIARIES, 3.0)]),
        (2, &[(PRONOUNS, 2.0), (AUXILIARIES, 8.0)]),
        (2, &[(CONJUNCTIONS, 3.0), (PRONOUNS, 2.0), (AUXILIARIES, 8.0)]),
        (2, &[(AUXILIARIES, 8.0), (PREPOSITIONS, 4.0), (DETERMINERS, 0.9)]),
    ];
    let patterns = patterns.iter().flat_map(|&(percent, classes)| vec![classes; percent]);
    let mut rng = KeyedRng::new(CONNECTIVE_DOMAIN, 0);
    let mut choose_word = |&(class, scale): &(&str, f64)| {
        Word::new(rng.choose_skewed(&Vec::from_iter(class.split(' ')), scale))
    };
    let patterns = patterns.cycle().take(CONNECTIVE_COUNT);
    patterns.map(|classes| classes.iter().map(&mut choose_word).collect()).collect()
});

/// Whether `word` is one of the function words, which people do not search for.
pub(super) fn is_function_word(word: Word) -> bool {
    static WORDS: LazyLock<foldhash::HashSet<Word>> =
        LazyLock::new(|| CONNECTIVES.iter().flatten().copied().collect());
    WORDS.contains(&word)
}

/// Generates `length` words of a text in the matter with the key `matter_key`.
pub(super) fn generate_words(rng: &mut KeyedRng, matter_key: u64, length: usize) -> Vec<Word> {
    let mut words = Vec::with_capacity(length + 128);
    let mut content_words = Vec::with_capacity(length / 2);
    while words.len() < length {
        let word = match rng.sample_below(1000) {
            0..3 => {
                append_standard_clause(&mut words, rng.sample_heavy_rank(20.0));
                continue;
            }
            3..80 if words.len() > 50 => {
                let start = rng.sample_below(words.len() - 12);
                words.extend_from_within(start..start + 2 + rng.sample_bounded_rank(2.0, 10));
                continue;
            }
            80..340 if rng.sample_below(content_words.len() + 40) >= 40 => {
                rng.choose_uniform(&content_words)
            }
            340..470 => sample_matter_word(rng, matter_key),
            470..570 => {
                words.push(sample_number(rng));
                continue;
            }
            570..574 => {
                words.push(sample_content_word(rng).add_typing_error(rng));
                continue;
            }
            574..582 => sample_name(rng),
            _ => sample_content_word(rng),
        };
        content_words.push(word);
        append_collocation(&mut words, word, rng);
    }
    words.truncate(length);
    words
}

/// Replaces about one word in 40, as a later draft does.
pub(super) fn revise_words(words: &mut [Word], rng: &mut KeyedRng) {
    for _ in 0..words.len().div_ceil(40) {
        words[rng.sample_below(words.len())] = sample_content_word(rng);
    }
}

/// Appends `word` in one of its contexts, of which a few are far commoner than the rest.
fn append_collocation(words: &mut Vec<Word>, word: Word, rng: &mut KeyedRng) {
    let mut context = KeyedRng::new(word.get_key(), rng.sample_heavy_rank(0.7));
    words.extend(&CONNECTIVES[context.sample_below(CONNECTIVE_COUNT)]);
    words.push(word);
    while context.sample_chance(330) {
        words.extend(&CONNECTIVES[context.sample_below(CONNECTIVE_COUNT)]);
        words.push(sample_common_word(&mut context));
    }
}

/// Appends boilerplate, which recurs word for word in every matter.
fn append_standard_clause(words: &mut Vec<Word>, rank: u64) {
    let mut rng = KeyedRng::new(CLAUSE_DOMAIN, rank);
    for _ in 0..3 + rng.sample_below(16) {
        append_collocation(words, sample_common_word(&mut rng), &mut rng);
    }
}

fn sample_common_word(rng: &mut KeyedRng) -> Word {
    let scale = if rng.sample_chance(300) { 40.0 } else { 500.0 };
    Word::from_rank(rng.sample_rank(scale))
}

fn sample_content_word(rng: &mut KeyedRng) -> Word {
    let scale = if rng.sample_chance(100) { 40.0 } else { 900.0 };
    Word::from_rank(rng.sample_rank(scale))
}

fn sample_name(rng: &mut KeyedRng) -> Word {
    Word::from_rank(rng.sample_heavy_rank(4000.0).saturating_add(2000))
}

/// Mostly small numbers, then years, and amounts or references that seldom recur.
fn sample_number(rng: &mut KeyedRng) -> Word {
    Word::from_number(match rng.sample_below(100) {
        0..55 => 1 + rng.sample_rank(8.0),
        55..85 => rng.sample_rank(300.0),
        85..97 => 2025 - rng.sample_bounded_rank(20.0, 200) as u64,
        _ => rng.sample_heavy_rank(20_000.0),
    })
}

/// A matter has its own subject words, parties and reference numbers.
fn sample_matter_word(rng: &mut KeyedRng, matter_key: u64) -> Word {
    let mut entry = KeyedRng::new(matter_key, rng.sample_rank(25.0));
    match entry.sample_below(100) {
        0..12 => sample_name(&mut entry),
        12..14 => Word::from_number(entry.sample_below(10_000_000) as u64),
        _ => Word::from_rank(entry.sample_rank(1500.0)),
    }
}
