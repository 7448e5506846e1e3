//! Conditions on the positions of words.

use serde::{Deserialize, Serialize};

use super::lexer::Syntax;
use crate::amount::is_amount_symbol;
use crate::fold::{Rules, fold_for_tokenizer, is_letter};
use crate::joined_words::{MAX_SOFT_COMPOUND_BYTES, list_versus_indexes};
use crate::term::{Field, Term, truncate_to_stem};
use crate::tokenizer::{Token, iter_groups, join_group, visit_token_spans};

/// An abbreviation of fewer letters does not match the undotted word: `U.S.` is not `us`.
pub(super) const MIN_JOINED_CHARACTERS: usize = 3;

/// Matches spans of a document's tokens.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the other names are those of the query syntax")]
pub enum Pattern {
    Word(Term),
    Prefix(Term),
    /// An unspaced character in one word with its predecessor. `pair` is the term of both.
    Attached {
        word: Term,
        pair: Term,
    },
    Sequence(Vec<Pattern>),
    Any(Vec<Pattern>),
    /// Fewer than `distance` words stand between the two operands.
    Near {
        operands: Box<[Pattern; 2]>,
        distance: u32,
        is_ordered: bool,
        /// As in earlier releases, one word may serve a nested proximity and the other operand.
        can_reuse_words: bool,
    },
    /// A match of the first operand that is near no match of the second, and overlaps none unless it
    /// `is_ordered`. It contains no proximity, and is inside no other pattern.
    NotNear {
        operands: Box<[Pattern; 2]>,
        distance: u32,
        is_ordered: bool,
    },
}

impl Pattern {
    /// Returns the phrase of the tokens of `text` and their number, or `None` if it has none.
    pub(super) fn from_text(field: Field, text: &str) -> Option<(Self, usize)> {
        Self::from_text_in_syntax(field, text, Syntax::Current)
    }

    /// Like [`Self::from_text`], with only the spellings that the release of `syntax` matched.
    /// Otherwise an exclusion in a stored hold would exclude more than it did.
    pub(super) fn from_text_in_syntax(
        field: Field,
        text: &str,
        syntax: Syntax,
    ) -> Option<(Self, usize)> {
        let rules = if syntax == Syntax::Current { Rules::Current } else { Rules::Previous };
        // Without any capital, the case does not tell the initial `V.` from the `v.` of a case name.
        let capitalized = (!text.contains(char::is_uppercase)).then(|| text.replace("v.", "V."));
        let folded = fold_for_tokenizer(capitalized.as_deref().unwrap_or(text), rules);
        let mut elements = Vec::new();
        let mut token_count = 0;
        let mut previous = None;
        // The tokens that hyphens join, each of which is one of the last `elements`.
        let mut compound = Vec::new();
        visit_token_spans(&folded, rules, |span, term| {
            let last = span[span.len() - 1];
            let is_word = span.len() == 1 && term.is_none() && !last.is_unspaced;
            if !is_word || last.separator != "-" {
                Self::add_compound_spellings(&mut elements, &std::mem::take(&mut compound));
            }
            if is_word && field == Field::Text && syntax == Syntax::Current {
                compound.push(last);
            }
            let groups = iter_groups(span).map(|group| Self::from_group(field, previous, group));
            match term {
                Some(term) if term.contains(is_amount_symbol) => {
                    elements.push(Self::from_word(field, term, last));
                }
                Some(_) if span.len() >= MIN_JOINED_CHARACTERS && syntax != Syntax::Legacy => {
                    elements.push(Self::from_abbreviation(field, span));
                }
                _ => elements.extend(groups),
            }
            token_count += span.len();
            previous = Some(last);
        });
        Self::add_compound_spellings(&mut elements, &compound);
        let pattern = match <[Self; 1]>::try_from(elements) {
            Ok([only]) => only,
            Err(elements) if elements.is_empty() => return None,
            Err(elements) => Self::Sequence(elements),
        };
        Some((pattern, token_count))
    }

    /// Returns the patterns that this one combines.
    pub fn get_parts(&self) -> &[Self] {
        match self {
            Self::Sequence(parts) | Self::Any(parts) => parts,
            Self::Near { operands, .. } | Self::NotNear { operands, .. } => &operands[..],
            _ => &[],
        }
    }

    /// Returns those of [`Self::get_parts`] of which a match can consist.
    pub fn get_matched_parts(&self) -> &[Self] {
        if let Self::NotNear { operands, .. } = self { &operands[..1] } else { self.get_parts() }
    }

    /// Calls `visit` for each word and prefix.
    pub(super) fn visit_leaves<'a>(&'a self, visit: &mut impl FnMut(&'a Self)) {
        if self.get_term().is_some() {
            visit(self);
        }
        self.get_parts().iter().for_each(|part| part.visit_leaves(visit));
    }

    /// Applies `replace_leaf` to each word and prefix.
    pub(super) fn replace_leaves(mut self, replace_leaf: &impl Fn(Self) -> Self) -> Self {
        let parts = match &mut self {
            Self::Sequence(parts) | Self::Any(parts) => &mut parts[..],
            Self::Near { operands, .. } | Self::NotNear { operands, .. } => &mut operands[..],
            _ => return replace_leaf(self),
        };
        for part in parts {
            *part = std::mem::replace(part, Self::Any(Vec::new())).replace_leaves(replace_leaf);
        }
        self
    }

    /// Returns the word or prefix of a pattern without parts.
    pub fn get_term(&self) -> Option<&Term> {
        match self {
            Self::Word(term) | Self::Prefix(term) | Self::Attached { word: term, .. } => Some(term),
            _ => None,
        }
    }

    /// Returns the most proximity operators on one path from the root.
    pub fn get_proximity_depth(&self) -> usize {
        let nested_depth = self.get_parts().iter().map(Self::get_proximity_depth).max();
        usize::from(matches!(self, Self::Near { .. } | Self::NotNear { .. }))
            + nested_depth.unwrap_or(0)
    }

    /// Returns the most words from the start of a match to its end, or to the end of an excluded one.
    pub(super) fn count_max_words(&self) -> usize {
        let counts = self.get_parts().iter().map(Self::count_max_words);
        match *self {
            Self::Any(_) => counts.max().unwrap_or(0),
            Self::Sequence(_) => counts.sum(),
            Self::Near { distance, .. } | Self::NotNear { distance, .. } => {
                counts.sum::<usize>() + (distance as usize).saturating_sub(1)
            }
            _ => 1,
        }
    }

    /// Whether `predicate` holds for any pattern without parts.
    pub fn has_leaf(&self, predicate: &impl Fn(&Self) -> bool) -> bool {
        self.get_term().is_some() && predicate(self)
            || self.get_parts().iter().any(|part| part.has_leaf(predicate))
    }

    /// Extends each long word to all that start alike, which earlier releases took for one.
    pub(super) fn widen_long_words(&mut self) {
        match self {
            Self::Word(term) | Self::Prefix(term) if truncate_to_stem(term) != term.as_str() => {
                *self = Self::Prefix(truncate_to_stem(term).into());
            }
            Self::Sequence(parts) | Self::Any(parts) => {
                parts.iter_mut().for_each(Self::widen_long_words);
            }
            _ => {}
        }
    }

    /// Lets the last `elements`, which are the tokens of `compound`, also match one token that has
    /// soft hyphens. Of three words, two may be such a token.
    fn add_compound_spellings(elements: &mut Vec<Self>, compound: &[Token]) {
        let byte_count: usize = compound.iter().map(|token| token.word.len() + 1).sum();
        if compound.len() < 2 || byte_count - 1 > MAX_SOFT_COMPOUND_BYTES {
            return;
        }
        let join_tokens = |tokens: &[Token]| {
            let words = Vec::from_iter(tokens.iter().map(|token| token.word));
            Self::from_word(Field::Text, &words.join("-"), tokens[tokens.len() - 1])
        };
        let words = elements.split_off(elements.len() - compound.len());
        let mut spellings = vec![Self::Sequence(words.clone()), join_tokens(compound)];
        if let [first, _, last] = &words[..]
            && compound
                .iter()
                .all(|token| token.word.starts_with(is_letter) && !token.has_wildcard())
        {
            spellings.push(Self::Sequence(vec![join_tokens(&compound[..2]), last.clone()]));
            spellings.push(Self::Sequence(vec![first.clone(), join_tokens(&compound[1..])]));
        }
        elements.push(Self::Any(spellings));
    }

    /// Returns the spellings of the initials `span`, of which each `v` may also separate two parties.
    fn from_abbreviation(field: Field, span: &[Token]) -> Self {
        let list_spellings = |span: &[Token]| {
            let groups = iter_groups(span).map(|group| Self::from_group(field, None, group));
            let joined = span.last().filter(|_| span.len() >= MIN_JOINED_CHARACTERS);
            let joined = joined.map(|&last| Self::from_word(field, &join_group(span), last));
            Vec::from_iter([Self::Sequence(groups.collect())].into_iter().chain(joined))
        };
        let mut spellings = list_spellings(span);
        for index in list_versus_indexes(span) {
            let parts = [&span[..index], &span[index..=index], &span[index + 1..]];
            if parts.iter().any(|part| part.len() >= MIN_JOINED_CHARACTERS) {
                let parts = parts.into_iter().filter(|part| !part.is_empty());
                spellings.push(Self::Sequence(
                    parts.map(|part| Self::Any(list_spellings(part))).collect(),
                ));
            }
        }
        Self::Any(spellings)
    }

    /// Returns `word`, as a prefix if a wildcard follows its `last` token.
    fn from_word(field: Field, word: &str, last: Token) -> Self {
        let term = field.build_term(word);
        if last.has_wildcard() { Self::Prefix(term) } else { Self::Word(term) }
    }

    fn from_group(field: Field, previous: Option<Token>, group: &[Token]) -> Self {
        match (previous, group) {
            (Some(previous), &[token])
                if previous.is_unspaced
                    && token.is_unspaced
                    && token.is_attached()
                    && !token.separator.contains(' ') =>
            {
                let pair = field.build_term(&join_group(&[previous, token]));
                Self::Attached { word: field.build_term(token.word), pair }
            }
            (_, &[token]) => Self::from_word(field, token.word, token),
            _ => {
                let leaves = group.iter().map(|&token| Self::from_word(field, token.word, token));
                let separate = Self::Sequence(leaves.collect());
                let joined = join_group(group);
                if joined.chars().count() < MIN_JOINED_CHARACTERS && group[1].separator == "." {
                    return separate;
                }
                Self::Any(vec![separate, Self::from_word(field, &joined, group[group.len() - 1])])
            }
        }
    }
}
