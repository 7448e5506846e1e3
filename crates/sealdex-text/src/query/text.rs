//! Lowers keywords and patterns to index terms.

use super::check::{Check, Condition};
use super::pattern::{MIN_JOINED_CHARACTERS, Pattern};
use super::tree::Query;
use super::typed_label::has_label_form;
use crate::amount::is_amount_symbol;
use crate::compound::{is_abbreviation, is_word_or_compound};
use crate::fold::{fold_words, is_letter, is_unspaced};
use crate::label::split_label;
use crate::normalize::normalize_keyword;
use crate::term::{
    Field, HAS_TEXT, Term, build_label_only_term, build_labeled_term, can_be_word, is_internal,
};
use crate::tokenizer::is_single_letter;

/// A longer phrase selects its candidates by this many of its words, the longest ones.
const MAX_SELECTING_WORDS: usize = 24;

impl Query {
    /// Returns the query for exactly the normalized `label`. No text satisfies it.
    pub fn from_label(label: &str) -> Self {
        let is_label = can_be_word(label).then(|| {
            Self::any([!Self::from_term(HAS_TEXT), Self::Term(build_labeled_term(label))])
        });
        Self::all([Self::from_term(label)].into_iter().chain(is_label))
    }

    /// Returns those parts of a conjunction that the check of a pattern among `parts` implies.
    pub fn list_pattern_terms(parts: &[Self]) -> foldhash::HashSet<Self> {
        let mut implied = foldhash::HashSet::default();
        for part in parts {
            if let Self::Check(check) = part
                && let Condition::Pattern(pattern) = &check.0
                && let Self::All(terms) = pattern.build_candidate_query()
            {
                implied.extend(terms);
            }
        }
        implied
    }

    /// Returns the query for one label or word, in which nothing is an operator.
    pub fn from_keyword(keyword: &str) -> Self {
        let keyword = normalize_keyword(keyword);
        let label = Self::from_term(&*keyword);
        if keyword.is_ascii() {
            return label;
        }
        let folded = fold_words(&keyword);
        let pattern = if !is_word_or_compound(&folded) {
            None
        } else if folded.contains(is_unspaced) {
            Pattern::from_text(Field::Text, &folded).map(|(pattern, _)| pattern)
        } else {
            Some(Pattern::Word(Field::Text.build_term(&folded)))
        };
        match pattern {
            Some(pattern) => lower_label_or_pattern(label, &pattern),
            None => label,
        }
    }

    /// Like [`Self::from_keyword`], but a `keyword` that no single term of a text can spell, such
    /// as `force majeure` or `§1983`, also matches as a phrase. Access rules cannot use this.
    pub fn from_keyword_or_phrase(keyword: &str) -> Self {
        let label = Self::from_keyword(keyword);
        let normalized = normalize_keyword(keyword);
        if keyword.bytes().all(|byte| byte.is_ascii_alphanumeric())
            || split_label(&normalized).is_some()
            || has_label_form(&normalized)
        {
            return label;
        }
        let folded = fold_words(keyword.trim());
        // `Inc.` and `Acme®` are words.
        let word = folded.trim_end_matches([' ', '®']);
        let word = word.strip_suffix('.').filter(|word| word.ends_with(is_letter)).unwrap_or(word);
        let is_dotted = is_abbreviation(word) && is_word_or_compound(word);
        // The analyzer joins only initials. `L.Ed.` is a phrase, and not `led`.
        if is_dotted && word.split('.').all(is_single_letter) {
            return Self::any([label, lower_abbreviation(word)]);
        } else if is_word_or_compound(&folded) && !folded.ends_with('.') {
            return label;
        } else if is_word_or_compound(word)
            && !word.contains(|next: char| is_unspaced(next) || next.is_ascii_punctuation())
        {
            return Self::any([label, lower_pattern(&Pattern::Word(Field::Text.build_term(word)))]);
        }
        // A single word with punctuation, such as `c++` or `-5`, is only a label.
        let is_marked_number =
            folded.contains(|next| is_amount_symbol(next) || "§¶".contains(next));
        match Pattern::from_text(Field::Text, &keyword.replace(['*', '!', '＊', '！'], " ")) {
            Some((pattern, token_count)) if token_count > 1 || is_marked_number => {
                lower_label_or_pattern(label, &pattern)
            }
            _ => label,
        }
    }
}

impl Pattern {
    /// Returns the conjunction that stands beside the check of this pattern, and that it implies.
    pub fn build_candidate_query(&self) -> Query {
        Query::all([select_candidates(self), Query::from_term(HAS_TEXT)])
    }
}

/// Returns the query for the texts with the dotted `abbreviation`, also with spaces or without periods.
fn lower_abbreviation(abbreviation: &str) -> Query {
    let joined = abbreviation.replace('.', "");
    // `U.S.` is not `us`.
    let phrase = Pattern::from_text(Field::Text, abbreviation)
        .filter(|_| joined.chars().count() < MIN_JOINED_CHARACTERS);
    let patterns =
        [Pattern::Word(joined.into())].into_iter().chain(phrase.map(|(phrase, _)| phrase));
    Query::all(patterns.map(|pattern| lower_pattern(&pattern)))
}

/// Returns the query for the documents that match `label` or whose text matches `pattern`.
pub(super) fn lower_label_or_pattern(label: Query, pattern: &Pattern) -> Query {
    match (&label, get_deciding_term(pattern)) {
        (Query::Term(keyword), Some(term)) if keyword == term => label,
        // The term of a compound also stands for its spelling with soft hyphens.
        (Query::Term(keyword), None) if matches!(pattern, Pattern::Any(_)) => {
            let parts = pattern.get_parts().iter();
            let parts =
                parts.filter(|part| !matches!(part, Pattern::Word(word) if word == keyword));
            Query::any([label.clone()].into_iter().chain(parts.map(lower_pattern)))
        }
        _ => Query::any([label, lower_pattern(pattern)]),
    }
}

/// Returns the query for the documents whose text matches `pattern`. No label satisfies it.
pub(super) fn lower_pattern(pattern: &Pattern) -> Query {
    match (pattern, get_deciding_term(pattern)) {
        (_, Some(term)) if is_internal(term.as_bytes()) => Query::Term(term.clone()),
        (_, Some(word)) => {
            let label_only = Query::Term(build_label_only_term(word));
            Query::all([Query::Term(word.clone()), Query::from_term(HAS_TEXT), !label_only])
        }
        (Pattern::Prefix(prefix), _) if !prefix.contains('-') => Query::Prefix(prefix.clone()),
        (Pattern::Any(parts), _) => Query::any(parts.iter().map(lower_pattern)),
        _ => {
            let check = Query::Check(Box::new(Check(Condition::Pattern(pattern.clone()))));
            Query::all([pattern.build_candidate_query(), check])
        }
    }
}

/// Returns the term that a text has exactly if it matches `pattern`.
fn get_deciding_term(pattern: &Pattern) -> Option<&Term> {
    match pattern {
        Pattern::Word(word) => Some(word),
        Pattern::Sequence(parts) => match &parts[..] {
            [_, Pattern::Attached { pair, .. }] => Some(pair),
            _ => None,
        },
        _ => None,
    }
}

/// Returns a query of terms and prefixes that every match of `pattern` satisfies.
fn select_candidates(pattern: &Pattern) -> Query {
    match pattern {
        Pattern::Word(term) | Pattern::Attached { pair: term, .. } => Query::Term(term.clone()),
        // A prefix by itself finds no compound, but it finds the token that has the soft hyphens.
        Pattern::Prefix(prefix) => Query::Prefix(prefix.replace('-', "").into()),
        Pattern::Any(parts) => Query::any(parts.iter().map(select_candidates)),
        Pattern::Sequence(_) | Pattern::Near { .. } | Pattern::NotNear { .. } => {
            let parts = pattern.get_matched_parts().iter().map(select_candidates);
            let mut parts: indexmap::IndexSet<_, foldhash::fast::RandomState> = parts.collect();
            parts.sort_by_cached_key(|part| match part {
                Query::Term(term) => std::cmp::Reverse(term.len()),
                _ => std::cmp::Reverse(0),
            });
            Query::all(parts.into_iter().take(MAX_SELECTING_WORDS))
        }
    }
}
