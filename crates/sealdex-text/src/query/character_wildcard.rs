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
use crate::fold::{is_letter, is_letter_or_digit};
use crate::limits::MAX_QUERY_WORDS;
use crate::spelling::{ALPHABETS, find_alphabet};
use crate::term::{Term, can_be_word, is_label_only};

/// Takes the place of `?` while the operand is lowered. It is a letter that folding keeps.
const PLACEHOLDER: char = 'ʔ';
const MAX_WILDCARDS_PER_WORD: usize = 2;

/// An [`Extension`](super::extensions::Extension). In quotes, `?` also remains punctuation.
pub(super) fn add_character_wildcards(source: &str, lowered: Lowered) -> Lowered {
    if !source.contains('?') || source.contains("://") {
        return lowered;
    }
    match (lowered, lower_wildcards(source)) {
        (Err(SyntaxProblem::UnsupportedWildcard), expanded) => expanded,
        (Ok(text), Ok(expanded))
            if !mask_quoted(source).contains('?')
                && (text.pattern.is_some() || text.query.has_leaf(Query::depends_on_analysis)) =>
        {
            Ok(Operand {
                query: Query::any([text.query, expanded.query]),
                pattern: text
                    .pattern
                    .zip(expanded.pattern)
                    .map(|both| Pattern::Any(<[_; 2]>::from(both).into())),
                word_count: expanded.word_count,
            })
        }
        (lowered, _) => lowered,
    }
}

fn lower_wildcards(source: &str) -> Lowered {
    // A `?` by itself is no word.
    let words = source.split_inclusive(|next| next != '?' && !is_letter_or_digit(next));
    let marked = String::from_iter(words.map(|word| match word.contains(is_letter_or_digit) {
        true => word.replace('?', &PLACEHOLDER.to_string()),
        false => word.to_owned(),
    }));
    let operand = add_mail_fields(&marked, lower_operand(&marked, Syntax::Current))?;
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
        if word_count > MAX_QUERY_WORDS {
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

/// Returns `term` with each character of its script in place of each placeholder.
fn list_spellings(term: &str) -> Result<Vec<Term>, SyntaxProblem> {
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
