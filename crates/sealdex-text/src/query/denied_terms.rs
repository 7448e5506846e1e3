//! The terms that a denied keyword names, whatever joins them.

use indexmap::IndexSet;

use super::lexer::{measure_passage, split_outside_quotes};
use crate::fold::is_invisible;
use crate::label::{
    QUOTES, remove_enclosures, replace_punctuation, split_any_label, split_items, split_label,
};

/// How many words between two labels can belong to the second name, or join the labels.
const MAX_WORDS_BEFORE_NAME: usize = 5;

/// How a term is joined to the one before it.
#[derive(Clone, Copy, PartialEq)]
enum Connector {
    /// The term is another item of a list, or narrows a search.
    Item,
    /// The term can also be an alternative of a search.
    Alternative,
    /// No reading selects documents by the term.
    Exclusion,
}

/// The terms of one denied keyword, each of which is a denied keyword itself.
#[derive(Default)]
pub(super) struct DeniedTerms {
    /// The text between any two connectors, and each such text as a value of the name before it.
    pub terms: IndexSet<String>,
    /// The labels of adjacent terms, for each position at which a value can end and a name can start.
    pub adjacent_labels: IndexSet<String>,
}

impl DeniedTerms {
    /// Splits the normalized `keyword`. `not` is an ordinary word unless `has_exclusions`.
    pub fn split_keyword(keyword: &str, has_exclusions: bool) -> Self {
        let mut denied = Self::default();
        if measure_passage(keyword) == Some(keyword.len()) {
            return denied;
        }
        let visible = keyword.replace(is_invisible, "");
        let list = remove_enclosures(&replace_punctuation(&visible).unwrap_or(visible));
        // The spellings of the latest name, each with its colon. The likeliest one is the first.
        let mut prefixes = Vec::<String>::new();
        for (connector, term) in split_terms(&list, has_exclusions) {
            let has_name = split_name(&term).is_some();
            let is_excluded = connector == Connector::Exclusion;
            if !is_excluded && split_words(&term).first().is_some_and(|word| !is_name(word)) {
                for (index, prefix) in prefixes.iter().enumerate() {
                    let label = [prefix.as_str(), &term].concat();
                    denied.add_adjacent_labels(&label, false);
                    if index == 0 && !has_name {
                        denied.terms.insert(label);
                    }
                }
            }
            let is_term = has_name || prefixes.is_empty() || connector == Connector::Alternative;
            if has_name {
                prefixes = denied.add_adjacent_labels(&term, !denied.terms.is_empty());
            }
            if is_term && !is_excluded {
                denied.terms.insert(term);
            }
        }
        denied
    }

    /// Adds the labels that the words of `term` can form. Returns the spellings of the last name.
    /// If it `follows_term`, its first words need not belong to a name.
    fn add_adjacent_labels(&mut self, term: &str, follows_term: bool) -> Vec<String> {
        let words = split_words(term);
        let names = Vec::from_iter((0..words.len()).filter(|&index| is_name(words[index])));
        let (mut starts, mut prefixes) = (vec![0], Vec::new());
        if follows_term && let Some(&name) = names.first() {
            starts.extend(name.saturating_sub(MAX_WORDS_BEFORE_NAME).max(1)..=name);
        }
        for (position, &name) in names.iter().enumerate() {
            let ends = match names.get(position + 1) {
                Some(&next) => (name + 1).max(next.saturating_sub(MAX_WORDS_BEFORE_NAME))..=next,
                None => words.len()..=words.len(),
            };
            prefixes.clear();
            for &start in &starts {
                for end in ends.clone() {
                    let label = trim_brackets(&words[start..end].join(" "));
                    if let Some((name, value)) = split_name(&label) {
                        prefixes.push(format!("{name}:"));
                        let label = (!value.is_empty()).then(|| format!("{name}:{value}"));
                        self.adjacent_labels.extend(label);
                    }
                }
            }
            starts = ends.rev().collect();
        }
        prefixes.dedup();
        prefixes
    }
}

/// Splits a label into its name and value. A colon inside quotes ends no name.
pub(super) fn split_name(term: &str) -> Option<(&str, &str)> {
    let has_whole_quotes = |name: &str| name.matches(QUOTES).count().is_multiple_of(2);
    let (name, value) = split_any_label(term).filter(|(name, _)| has_whole_quotes(name))?;
    Some((name, value.trim_start()))
}

fn is_name(word: &str) -> bool {
    split_name(word).is_some()
}

/// Splits `text` at the spaces outside quotes, and between the labels of `client:a&client:b`.
fn split_words(text: &str) -> Vec<&str> {
    let mut words = Vec::new();
    for mut word in split_outside_quotes(text, &[' ']).map(|span| &text[span]) {
        while let Some(end) = split_outside_quotes(word, &['&', '+', '/'])
            .map(|span| span.end)
            .find(|&end| is_name(&word[..end]) && starts_with_label(&word[end..]))
        {
            words.push(&word[..end]);
            word = word[end..].trim_start_matches(['&', '+', '/']);
        }
        words.extend((!word.is_empty()).then_some(word));
    }
    words
}

fn starts_with_label(text: &str) -> bool {
    split_label(text.trim_start_matches(['&', '+', '/'])).is_some()
}

/// Splits `list` at its separators, and at words that can join terms.
fn split_terms(list: &str, has_exclusions: bool) -> Vec<(Connector, String)> {
    let mut terms = Vec::<(Connector, Vec<&str>)>::new();
    let mut rest = list;
    // `1,000` is a number, but `1042,1077` is a list.
    let is_number_list = list.bytes().all(|byte| byte.is_ascii_digit() || byte == b',')
        && list.split(',').skip(1).any(|group| group.len() != 3);
    for item in if is_number_list { list.split(',').collect() } else { split_items(list) } {
        let (separator, following) = rest.split_once(item).unwrap_or_default();
        rest = following;
        let is_alternative = separator.contains('|') || separator.contains("or");
        terms.push((if is_alternative { Connector::Alternative } else { Connector::Item }, vec![]));
        for word in split_words(item) {
            let is_first_term = terms.len() == 1;
            let (last_connector, words) = terms.last_mut().expect("a term was pushed");
            let previous = words.last().copied();
            let connector = match word.trim_start_matches(['(', '[', '{']) {
                // The first word of a value joins nothing, as in `status: not reviewed`.
                _ if previous.map_or(is_first_term, |previous| previous.ends_with(':')) => None,
                "or" | "and/or" | "xor" => Some(Connector::Alternative),
                "and" | "nor" | "&" | "&&" | "+" | "/" => Some(Connector::Item),
                "not" | "andnot" if has_exclusions => Some(Connector::Exclusion),
                _ => None,
            };
            match connector {
                Some(Connector::Item) if words.is_empty() => {}
                Some(connector) if words.is_empty() => *last_connector = connector,
                Some(connector) => terms.push((connector, Vec::new())),
                None => words.push(word),
            }
        }
    }
    let terms = terms.into_iter().map(|(connector, words)| (connector, words.join(" ")));
    let terms = terms.map(|(connector, term)| (connector, trim_brackets(&term)));
    terms.filter(|(_, term)| !term.is_empty()).collect()
}

/// Removes the brackets that enclose `term`, or that group it with other terms.
fn trim_brackets(term: &str) -> String {
    let mut term = if term.contains(QUOTES) {
        term.trim_start_matches(['(', '[', '{']).to_owned()
    } else {
        remove_enclosures(term)
    };
    while term.ends_with([')', ']', '}'])
        && term.matches([')', ']', '}']).count() > term.matches(['(', '[', '{']).count()
    {
        term.pop();
    }
    term.trim().to_owned()
}
