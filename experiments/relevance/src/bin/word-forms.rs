//! Prints which share of the English words with the same Snowball stem `word~` matches, in the texts
//! of an import file. Usage: `word-forms < FILE.jsonl`.

use std::collections::HashMap;

use anyhow::Context;
use rust_stemmers::{Algorithm, Stemmer};
use sealdex_text::extract_words;
use sealdex_text::word_forms::{Language, list_word_forms};

/// A typed word is in at least this many texts, and in at most half.
const MIN_TEXT_COUNT: u64 = 20;
const INFLECTIONS: [&str; 9] = ["", "e", "s", "es", "ed", "ing", "y", "ies", "ied"];

/// Whether both words are one root with two of the `INFLECTIONS`.
fn are_inflections(first: &str, second: &str) -> bool {
    let roots = INFLECTIONS.iter().filter_map(|ending| first.strip_suffix(ending));
    roots.filter_map(|root| second.strip_prefix(root)).any(|ending| INFLECTIONS.contains(&ending))
}

fn main() -> anyhow::Result<()> {
    let (mut counts, mut text_count) = (HashMap::<String, u64>::new(), 0);
    for line in std::io::stdin().lines() {
        let document: serde_json::Value = serde_json::from_str(&line?)?;
        let words = extract_words(document["text"].as_str().context("a line has no text")?);
        words.into_iter().for_each(|word| *counts.entry(word).or_default() += 1);
        text_count += 1;
    }
    counts.retain(|word, _| word.bytes().all(|byte| byte.is_ascii_lowercase()));
    let stemmer = Stemmer::create(Algorithm::English);
    let mut families = HashMap::<_, Vec<_>>::new();
    counts.keys().for_each(|word| families.entry(stemmer.stem(word)).or_default().push(word));
    // By whether a pair is an inflection, and whether it is matched. Each has the product of its counts.
    let mut pair_weights = [[0; 2]; 2];
    let (mut form_count, mut typed_count) = (0, 0);
    let typed =
        counts.iter().filter(|(_, count)| (MIN_TEXT_COUNT..=text_count / 2).contains(count));
    for (word, &count) in typed {
        let forms = list_word_forms(word, Language::English);
        (form_count, typed_count) = (form_count + forms.len() as u64 * count, typed_count + count);
        for other in families[&stemmer.stem(word)].iter().filter(|&&other| other != word) {
            let is_matched = forms.iter().any(|form| form == other);
            pair_weights[usize::from(are_inflections(word, other))][usize::from(is_matched)] +=
                count * counts[*other];
        }
    }
    println!("{:.1} forms a word", form_count as f64 / typed_count as f64);
    let [others, inflections] = pair_weights.map(|weights| weights.map(|weight| weight as f64));
    let all = [others[0] + inflections[0], others[1] + inflections[1]];
    for (name, [missed, matched]) in
        [("inflections", inflections), ("others", others), ("all", all)]
    {
        println!("{name}: {:.2}% matched", 100.0 * matched / (missed + matched));
    }
    Ok(())
}
