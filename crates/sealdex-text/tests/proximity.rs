//! Nested proximities against a model that lists every match.

use rand::prelude::*;
use sealdex_text::Analyzer;
use sealdex_text::query::{DocumentText, ExtraSteps, Query, parse_query};
use sealdex_text::term::Field;

const WORDS: [&str; 4] = ["aa", "bb", "cc", "dd"];

fn matches_text(query: &str, text: &str) -> bool {
    matches_with_steps(query, text, ExtraSteps::PerPart)
}

/// Panics if `steps` leave the match undecided.
fn matches_with_steps(query: &str, text: &str, steps: ExtraSteps) -> bool {
    let mut analyzer = Analyzer::default();
    analyzer.add_text(Field::Text, text);
    let words = &Vec::from_iter(analyzer.iter_words().map(str::as_bytes));
    let document =
        DocumentText { words, stream: analyzer.get_stream(), dates: &[], file_dates: &[] };
    parse_query(query).unwrap().has_leaf(
        |leaf| matches!(leaf, Query::Check(check) if check.evaluate_with_steps(document, steps).unwrap()),
    )
}

/// Returns a random operand, and a bit set of the words of each of its matches in `words`.
fn generate_operand(random: &mut StdRng, words: &[&str], depth: u32) -> (String, Vec<u32>) {
    if depth == 0 || random.random_ratio(1, 4) {
        let length = [1, 1, 2][random.random_range(0..3)];
        let phrase = Vec::from_iter((0..length).map(|_| *WORDS.choose(random).unwrap()));
        let starts = (0..words.len()).filter(|&start| words[start..].starts_with(&phrase));
        let matches = starts.map(|start| ((1 << length) - 1) << start).collect();
        return (format!("\"{}\"", phrase.join(" ")), matches);
    }
    if random.random_ratio(1, 4) {
        let [left, right] = [(); 2].map(|()| generate_operand(random, words, depth - 1));
        return (format!("({} OR {})", left.0, right.0), [left.1, right.1].concat());
    }
    generate_proximity(random, words, depth)
}

fn generate_proximity(random: &mut StdRng, words: &[&str], depth: u32) -> (String, Vec<u32>) {
    let [left, right] = [(); 2].map(|()| generate_operand(random, words, depth - 1));
    let (distance, is_ordered) = (random.random_range(1..6), random.random_bool(0.5));
    let locate_match = |bits: u32| [bits.trailing_zeros(), 32 - bits.leading_zeros()];
    let mut matches = Vec::new();
    for &first in &left.1 {
        let [first_start, first_end] = locate_match(first);
        let partners = right.1.iter().filter(|&&second| {
            let [start, end] = locate_match(second);
            first & second == 0
                && (!is_ordered || first_end <= start)
                && start < first_end + distance
                && first_start < end + distance
        });
        matches.extend(partners.map(|second| first | second));
    }
    matches.sort_unstable();
    matches.dedup();
    let operator = if is_ordered { "pre" } else { "w" };
    (format!("({} {operator}/{distance} {})", left.0, right.0), matches)
}

#[test]
fn nested_proximities_match_like_the_model() {
    let mut random = StdRng::seed_from_u64(1);
    let mut match_count = 0;
    for _ in 0..10_000 {
        let words = Vec::from_iter((0..20).map(|_| *WORDS.choose(&mut random).unwrap()));
        let depth = random.random_range(1..=4);
        let (query, matches) = generate_proximity(&mut random, &words, depth);
        let fillers = Vec::from_iter(words.iter().map(|&word| word.replace("dd", "d-\nd")));
        // A broken word that is no operand counts once.
        let text = if query.contains("dd") { words.join(" ") } else { fillers.join(" ") };
        assert_eq!(matches_text(&query, &text), !matches.is_empty(), "{query} in {text:?}");
        match_count += usize::from(!matches.is_empty());
    }
    assert!((2000..8000).contains(&match_count), "match_count = {match_count}");
}

#[test]
fn one_word_serves_one_operand() {
    for query in
        [r#"notice w/10 ("written notice" OR (30 w/2 days))"#, "notice w/5 written w/5 notice"]
    {
        assert!(!matches_text(query, "Give written notice now."), "{query}");
        assert!(matches_text(query, "A notice must be a written notice."), "{query}");
    }
}

#[test]
fn many_alternative_proximities_lose_no_match() {
    let parts = Vec::from_iter((1..=20).map(|distance| format!("(a pre/{distance} a)")));
    let query = format!("x pre/1 ({}) pre/1 y", parts.join("|"));
    assert!(matches_text(&query, "a a a x a a a y a a a"));
    assert!(!matches_text(&query, "a a a x a y a a a"));
}

#[test]
fn operand_without_a_match_needs_no_extra_steps() {
    let query = "((ee w/99 aa) w/99 (aa w/99 bb)) w/99 (cc pre/2 dd)";
    let passage = "aa bb ".repeat(40) + "ee dd cc ";
    assert!(!matches_with_steps(query, &passage, ExtraSteps::Zero));
    let late_match = [&passage, &"ff ".repeat(500), &passage, "dd"].concat();
    assert!(matches_with_steps(query, &late_match, ExtraSteps::Zero));
}

#[test]
fn long_text_with_expensive_windows_needs_no_extra_steps() {
    let chain = ["aa"; 4].join(" w/9 ");
    let text = ["aa ".repeat(6), "bb ".repeat(3000), "aa ".repeat(6)].concat();
    assert!(!matches_with_steps(&format!("({chain}) w/9 ({chain})"), &text, ExtraSteps::Zero));
}
