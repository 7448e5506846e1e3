//! `wom?n`, in which `?` stands for one letter or digit.
//!
//! The index has digests of whole words, so the operand becomes the alternatives of its spellings.

use foldhash::HashMap;

use super::check::{Check, Condition};
use super::error::SyntaxProblem;
use super::extensions::{Lowered, add_mail_fields};
use super::lexer::Syntax;
use super::operand::{Operand, lower_operand, mask_quoted};
use super::pattern::Pattern;
use super::tree::Query;
use crate::fold::{fold_words, is_letter, is_letter_or_digit, is_mark};
use crate::limits::MAX_QUERY_WORDS;
use crate::spelling::{
    ALPHABETS, EDIT_ALPHABETS, Foldings, find_alphabet, list_wildcard_spellings,
};
use crate::term::{Term, can_be_word, is_internal, is_label_only};

/// Takes the place of `?` while the operand is lowered. It is a letter that folding keeps.
const PLACEHOLDER: char = 'ʔ';
const MAX_WILDCARDS_PER_WORD: usize = 2;

/// The frozen [`Extension`](super::extensions::Extension). In quotes, `?` also remains punctuation,
/// and is only that if any word cannot be expanded.
pub(super) fn add_character_wildcards(source: &str, lowered: Lowered) -> Lowered {
    if !source.contains('?') || source.contains("://") {
        return lowered;
    }
    // A `?` by itself is no word.
    let words = source.split_inclusive(|next| next != '?' && !is_letter_or_digit(next));
    let marked = String::from_iter(words.map(|word| match word.contains(is_letter_or_digit) {
        true => replace_wildcards(word),
        false => word.to_owned(),
    }));
    match (lowered, lower_wildcards(&marked, MAX_QUERY_WORDS, list_frozen_spellings)) {
        (Err(SyntaxProblem::UnsupportedWildcard), expanded) => expanded,
        (Ok(text), Ok(expanded)) if is_quoted_text(source, &text) => {
            Ok(join_readings(text, expanded))
        }
        (lowered, _) => lowered,
    }
}

/// Expands the wildcards of `source` into at most `word_limit` words, or fails. In quotes, `?` also
/// remains punctuation, and is only that at the end of a word that cannot be expanded.
pub(super) fn add_checked_wildcards(
    source: &str,
    lowered: Lowered,
    word_limit: usize,
    foldings: Foldings,
) -> Lowered {
    let text = match lowered {
        _ if !source.contains('?') => return lowered,
        Err(SyntaxProblem::UnsupportedWildcard) => None,
        Ok(text) if is_quoted_text(source, &text) => Some(text),
        _ => return lowered,
    };
    let marked = mark_wildcards(source, text.is_some());
    // In `"is sm?th liable?"`, only one `?` is a wildcard.
    let has_mixed_uses = text.is_some()
        && !source.contains("?*")
        && source.split('?').filter(|part| !part.is_empty()).count() > 2;
    let list_all_spellings = |term: &str| {
        // Only the label that the operand spells has accents, and a label has no wildcard.
        if !is_internal(term.as_bytes()) && fold_words(term) != term {
            return Ok(Vec::new());
        }
        let list_spellings = |term: &str| {
            let parts = Vec::from_iter(term.split(PLACEHOLDER));
            let parts = Some(parts).filter(|parts| parts.len() <= MAX_WILDCARDS_PER_WORD + 1);
            parts
                .and_then(|parts| list_wildcard_spellings(&parts, foldings))
                .ok_or(SyntaxProblem::UnsupportedWildcard)
        };
        let mut spellings = list_spellings(term)?;
        let stem = term.trim_end_matches(PLACEHOLDER);
        if has_mixed_uses && stem.len() < term.len() && !stem.is_empty() {
            spellings.extend(list_spellings(stem)?);
        }
        Ok(spellings)
    };
    match (text, marked) {
        (Some(text), Ok(marked)) if marked == source => Ok(text),
        (text, marked) => {
            let expanded =
                marked.and_then(|marked| lower_wildcards(&marked, word_limit, list_all_spellings));
            match (text, expanded) {
                (None, expanded) => expanded,
                (Some(_), Err(SyntaxProblem::UnsupportedWildcard)) => {
                    Err(SyntaxProblem::UnsupportedQuotedWildcard)
                }
                (Some(text), expanded) => Ok(join_readings(text, expanded?)),
            }
        }
    }
}

/// Whether `source`, which lowers to `operand`, is more than a label and has each `?` in quotes.
fn is_quoted_text(source: &str, operand: &Operand) -> bool {
    !mask_quoted(source).contains('?')
        && (operand.pattern.is_some() || operand.query.has_leaf(Query::depends_on_analysis))
}

fn join_readings(text: Operand, expanded: Operand) -> Operand {
    let patterns = text.pattern.zip(expanded.pattern);
    Operand {
        query: Query::any([text.query, expanded.query]),
        pattern: patterns.map(|both| Pattern::Any(<[_; 2]>::from(both).into())),
        word_count: expanded.word_count,
    }
}

fn replace_wildcards(word: &str) -> String {
    word.replace('?', &PLACEHOLDER.to_string())
}

/// Returns `source` with [`PLACEHOLDER`] for each `?` that is a wildcard. That of a URL is none.
fn mark_wildcards(source: &str, is_quoted: bool) -> Result<String, SyntaxProblem> {
    let is_separator = |next| next != '?' && !is_letter_or_digit(next) && !is_mark(next);
    let can_expand = |word: &str| {
        let folded = fold_words(word);
        let letters = folded.chars().filter(|&next| is_letter(next));
        word.matches('?').count() <= MAX_WILDCARDS_PER_WORD
            && find_alphabet(&*EDIT_ALPHABETS, letters).is_some()
    };
    let mut marked = String::new();
    for chunk in source.split_inclusive(char::is_whitespace) {
        let is_url = chunk.contains("://");
        for word in chunk.split_inclusive(is_separator) {
            let stem = word.trim_end_matches(|last| last == '?' || is_separator(last));
            let end = match word.contains(is_letter_or_digit) && word.contains('?') && !is_url {
                false => 0,
                true if can_expand(word) => word.len(),
                true if is_quoted && (!stem.contains('?') || can_expand(stem)) => stem.len(),
                true => return Err(SyntaxProblem::UnsupportedWildcard),
            };
            marked.extend([&replace_wildcards(&word[..end]), &word[end..]]);
        }
    }
    Ok(marked)
}

/// Lowers `marked`, and replaces each word that has a [`PLACEHOLDER`] by its `list_spellings`.
fn lower_wildcards(
    marked: &str,
    word_limit: usize,
    list_spellings: impl Fn(&str) -> Result<Vec<Term>, SyntaxProblem>,
) -> Lowered {
    let operand = add_mail_fields(marked, lower_operand(marked, Syntax::Current))?;
    let mut terms = Vec::new();
    operand.query.visit_leaves(&mut |leaf| match leaf {
        Query::Term(term) | Query::Prefix(term) => terms.push(term),
        Query::Check(check) if let Condition::Pattern(pattern) = &check.0 => {
            pattern.visit_leaves(&mut |leaf| terms.extend(leaf.get_term()));
        }
        _ => {}
    });
    let (mut spellings, mut word_count) = (HashMap::default(), operand.word_count);
    for term in terms.into_iter().filter(|term| term.contains(PLACEHOLDER)) {
        // A label has no wildcard. Excluding one spelling as a mere label would lose the others.
        let is_word = can_be_word(term) && !is_label_only(term) && !term.contains('*');
        if !spellings.contains_key(term) {
            let words = if is_word { list_spellings(term)? } else { Vec::new() };
            word_count += words.len();
            spellings.insert(term.clone(), words);
        }
        if word_count > word_limit {
            return Err(SyntaxProblem::TooManyWords);
        }
    }
    if word_count == operand.word_count {
        return Err(SyntaxProblem::UnsupportedWildcard);
    }
    let expand_pattern = |pattern: Pattern| {
        pattern.replace_leaves(&|leaf| {
            let Some(words) = leaf.get_term().and_then(|term| spellings.get(term)) else {
                return leaf;
            };
            let create_leaf =
                if let Pattern::Prefix(_) = leaf { Pattern::Prefix } else { Pattern::Word };
            Pattern::Any(words.iter().cloned().map(create_leaf).collect())
        })
    };
    let query = operand.query.replace_leaves(&|leaf, _| match leaf {
        Query::Term(term) if let Some(words) = spellings.get(term) => {
            Query::any(words.iter().cloned().map(Query::Term))
        }
        Query::Prefix(term) if let Some(words) = spellings.get(term) => {
            Query::any(words.iter().cloned().map(Query::Prefix))
        }
        Query::Check(check) if let Condition::Pattern(pattern) = &check.0 => {
            Query::Check(Check(Condition::Pattern(expand_pattern(pattern.clone()))).into())
        }
        _ => leaf.clone(),
    });
    Ok(Operand { query, pattern: operand.pattern.map(expand_pattern), word_count })
}

/// Returns `term` with each character of its script in place of each placeholder, as stored
/// holds have it.
fn list_frozen_spellings(term: &str) -> Result<Vec<Term>, SyntaxProblem> {
    // A capital is the tag of a field.
    let letters = term
        .chars()
        .filter(|&next| is_letter(next) && next != PLACEHOLDER && !next.is_ascii_uppercase());
    let alphabet = find_alphabet(&*ALPHABETS, letters)
        .filter(|_| term.matches(PLACEHOLDER).count() <= MAX_WILDCARDS_PER_WORD);
    let alphabet = alphabet.ok_or(SyntaxProblem::UnsupportedWildcard)?;
    let mut parts = term.split(PLACEHOLDER);
    let starts = Vec::from_iter(parts.next().map(Term::from));
    Ok(parts.fold(starts, |starts, part| {
        let extend =
            |start| alphabet.iter().map(move |next| Term::from(format!("{start}{next}{part}")));
        starts.iter().flat_map(extend).collect()
    }))
}
