//! Conditions on the positions of words.

use crate::amount::is_amount_symbol;
use crate::fold::fold_words;
use crate::term::{Field, Term};
use crate::tokenizer::{Token, iter_groups, join_group, visit_token_spans};

/// An abbreviation of fewer letters does not match the undotted word: `U.S.` is not `us`.
pub(super) const MIN_JOINED_CHARACTERS: usize = 3;

/// Matches spans of a document's tokens.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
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
    /// Fewer than `distance` tokens stand between the two operands.
    Near {
        operands: Box<[Pattern; 2]>,
        distance: u32,
        is_ordered: bool,
    },
}

impl Pattern {
    /// Returns the phrase of the tokens of `text` and their number, or `None` if it has none.
    pub(super) fn from_text(field: Field, text: &str) -> Option<(Self, usize)> {
        let folded = fold_words(text);
        let mut elements = Vec::new();
        let mut token_count = 0;
        let mut previous = None;
        visit_token_spans(&folded, |span, term| {
            let last = span[span.len() - 1];
            let groups = iter_groups(span).map(|group| Self::from_group(field, previous, group));
            match term {
                Some(term) if term.contains(is_amount_symbol) => {
                    elements.push(Self::from_word(field, term, last));
                }
                Some(term) if span.len() >= MIN_JOINED_CHARACTERS => {
                    let joined = Self::from_word(field, term, last);
                    elements.push(Self::Any(vec![Self::Sequence(groups.collect()), joined]));
                }
                _ => elements.extend(groups),
            }
            token_count += span.len();
            previous = Some(last);
        });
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
            Self::Near { operands, .. } => &operands[..],
            _ => &[],
        }
    }

    /// Returns the word or prefix of a pattern without parts.
    pub fn get_term(&self) -> Option<&Term> {
        match self {
            Self::Word(term) | Self::Prefix(term) | Self::Attached { word: term, .. } => Some(term),
            _ => None,
        }
    }

    /// Returns the most proximity operators on one path from the root.
    pub(super) fn get_proximity_depth(&self) -> usize {
        let nested_depth = self.get_parts().iter().map(Self::get_proximity_depth).max();
        usize::from(matches!(self, Self::Near { .. })) + nested_depth.unwrap_or(0)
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
