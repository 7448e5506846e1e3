//! Conditions on the positions of words.

use crate::fold::fold_words;
use crate::term::{Field, Term};
use crate::tokenizer::{Token, join_group, visit_token_groups};

/// An abbreviation of fewer letters does not match the undotted word: `U.S.` is not `us`.
const MIN_JOINED_CHARACTERS: usize = 3;

/// Matches spans of a document's tokens.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) enum Pattern {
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
    pub fn from_text(field: Field, text: &str, is_prefix: bool) -> Option<(Self, usize)> {
        let folded = fold_words(text);
        let mut groups = Vec::new();
        visit_token_groups(&folded, |group| groups.push(group.to_vec()));
        let elements = Vec::from_iter(groups.iter().enumerate().map(|(index, group)| {
            let previous = groups[..index].last().and_then(|previous| previous.last());
            Self::from_group(field, previous, group, is_prefix && index + 1 == groups.len())
        }));
        let pattern = match <[Self; 1]>::try_from(elements) {
            Ok([only]) => only,
            Err(elements) if elements.is_empty() => return None,
            Err(elements) => Self::Sequence(elements),
        };
        Some((pattern, groups.iter().map(Vec::len).sum()))
    }

    pub fn get_parts(&self) -> &[Self] {
        match self {
            Self::Sequence(parts) | Self::Any(parts) => parts,
            Self::Near { operands, .. } => &operands[..],
            _ => &[],
        }
    }

    pub fn list_required_pairs(&self) -> Vec<[&str; 2]> {
        match self {
            Self::Sequence(parts) => {
                let pairs = parts.windows(2);
                pairs.filter_map(|pair| Some([pair[0].get_word()?, pair[1].get_word()?])).collect()
            }
            Self::Near { operands, .. } => {
                operands.iter().flat_map(Self::list_required_pairs).collect()
            }
            _ => Vec::new(),
        }
    }

    fn get_word(&self) -> Option<&str> {
        match self {
            Self::Word(word) | Self::Attached { word, .. } => Some(word),
            _ => None,
        }
    }

    /// Returns the most proximity operators on one path from the root.
    pub fn get_proximity_depth(&self) -> usize {
        let nested_depth = self.get_parts().iter().map(Self::get_proximity_depth).max();
        usize::from(matches!(self, Self::Near { .. })) + nested_depth.unwrap_or(0)
    }

    fn from_group(
        field: Field,
        previous: Option<&Token>,
        group: &[Token],
        is_prefix: bool,
    ) -> Self {
        let build_leaf = |word: &str, is_prefix| {
            let term = field.build_term(word);
            if is_prefix { Self::Prefix(term) } else { Self::Word(term) }
        };
        match (previous, group) {
            (Some(&previous), &[token])
                if previous.is_unspaced
                    && token.is_unspaced
                    && token.is_attached()
                    && !token.separator.contains(' ') =>
            {
                let pair = field.build_term(&join_group(&[previous, token]));
                Self::Attached { word: field.build_term(token.word), pair }
            }
            (_, [token]) => build_leaf(token.word, is_prefix && !token.is_unspaced),
            _ => {
                let leaves = (1..).zip(group).map(|(number, token)| {
                    build_leaf(token.word, is_prefix && number == group.len())
                });
                let separate = Self::Sequence(leaves.collect());
                let joined = join_group(group);
                if joined.chars().count() < MIN_JOINED_CHARACTERS && group[1].separator == "." {
                    return separate;
                }
                Self::Any(vec![separate, build_leaf(&joined, is_prefix)])
            }
        }
    }
}
