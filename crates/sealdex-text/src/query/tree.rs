//! The query tree.

use std::ops::{Not, RangeInclusive};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::check::Check;
use crate::field_values::FieldTest;
use crate::fields::is_date_field;
use crate::fold::is_unspaced;
use crate::term::{Term, is_extracted, is_range_term};

/// A condition on a document.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Query {
    /// The document has this index term.
    Term(Term),
    /// It has a word that starts so.
    Prefix(Term),
    /// The day of its first date is in this range.
    Date(RangeInclusive<i32>),
    /// A condition on positions or dates. Where records decide it, the terms beside it select those.
    Check(Box<Check>),
    /// It has a label that passes this test. Without a test, every document matches.
    Exists(Option<Box<FieldTest>>),
    /// Its ID is one of these, which ascend. No typed query has this.
    Ids(Arc<[Term]>),
    /// Every part holds. Without parts, it is true.
    All(Vec<Query>),
    /// At least one part holds. Without parts, it is false.
    Any(Vec<Query>),
    /// The part does not hold.
    Not(Box<Query>),
}

impl Query {
    /// Returns the flattened conjunction of `parts`.
    pub fn all(parts: impl IntoIterator<Item = Self>) -> Self {
        Self::combine_parts(parts, true)
    }

    /// Returns the flattened disjunction of `parts`.
    pub fn any(parts: impl IntoIterator<Item = Self>) -> Self {
        Self::combine_parts(parts, false)
    }

    /// Returns the query that every document matches, or none.
    pub fn from_constant(value: bool) -> Self {
        Self::combine_parts([], value)
    }

    /// Returns the query for exactly this index term.
    pub fn from_term(term: impl Into<Term>) -> Self {
        Self::Term(term.into())
    }

    /// Evaluates the tree in three-valued logic, in which `None` is unknown.
    pub fn evaluate(&self, evaluate_leaf: &mut impl FnMut(&Self) -> Option<bool>) -> Option<bool> {
        let (parts, deciding_value) = match self {
            Self::All(parts) => (parts, false),
            Self::Any(parts) => (parts, true),
            Self::Not(part) => return part.evaluate(evaluate_leaf).map(bool::not),
            leaf => return evaluate_leaf(leaf),
        };
        let mut result = Some(!deciding_value);
        for part in parts {
            match part.evaluate(evaluate_leaf) {
                Some(value) if value == deciding_value => return Some(value),
                Some(_) => {}
                None => result = None,
            }
        }
        result
    }

    /// Calls `visit` for each part that has no parts.
    pub fn visit_leaves<'a>(&'a self, visit: &mut impl FnMut(&'a Self)) {
        match self {
            Self::All(parts) | Self::Any(parts) => {
                parts.iter().for_each(|part| part.visit_leaves(visit));
            }
            Self::Not(part) => part.visit_leaves(visit),
            leaf => visit(leaf),
        }
    }

    /// Returns the number of leaves, without the terms that a range adds to its values.
    pub fn count_leaves(&self) -> usize {
        let mut leaf_count = 0;
        self.visit_leaves(&mut |leaf| {
            leaf_count += usize::from(!matches!(leaf, Self::Term(term) if is_range_term(term)));
        });
        leaf_count
    }

    /// Whether `predicate` holds for any leaf.
    pub fn has_leaf(&self, predicate: impl Fn(&Self) -> bool) -> bool {
        let mut is_found = false;
        self.visit_leaves(&mut |leaf| is_found |= predicate(leaf));
        is_found
    }

    /// Whether a match needs some term or date, so that exclusions alone select nothing.
    pub fn is_bounded(&self) -> bool {
        self.evaluate(&mut |_| Some(false)) == Some(false)
    }

    /// Whether this leaf is unknown for a document of which only the words are known.
    pub fn needs_current_analyzer(&self) -> bool {
        match self {
            Self::Term(term) => term.contains(is_unspaced) || is_extracted(term),
            _ => self.depends_on_text(),
        }
    }

    /// Whether this leaf, which is no term, can depend on the words or dates of a content.
    pub(crate) fn depends_on_text(&self) -> bool {
        match self {
            Self::Exists(test) => test.as_ref().is_some_and(|test| is_date_field(&test.name)),
            Self::Ids(_) => false,
            _ => true,
        }
    }

    /// Returns a query for the documents that may match, whatever the unknown leaves' values are.
    pub fn remove_leaves(&self, is_unknown: impl Fn(&Self) -> bool) -> Self {
        self.replace_leaves(&|leaf, is_positive| match is_unknown(leaf) {
            true => Self::from_constant(is_positive),
            false => leaf.clone(),
        })
    }

    /// `replace_leaf` gets each leaf, and whether an even number of negations applies to it.
    pub fn replace_leaves(&self, replace_leaf: &impl Fn(&Self, bool) -> Self) -> Self {
        self.replace_leaves_under(replace_leaf, true)
    }

    fn replace_leaves_under(
        &self,
        replace_leaf: &impl Fn(&Self, bool) -> Self,
        is_positive: bool,
    ) -> Self {
        let replace = |part: &Self| part.replace_leaves_under(replace_leaf, is_positive);
        match self {
            Self::All(parts) => Self::all(parts.iter().map(replace)),
            Self::Any(parts) => Self::any(parts.iter().map(replace)),
            Self::Not(part) => !part.replace_leaves_under(replace_leaf, !is_positive),
            leaf => replace_leaf(leaf, is_positive),
        }
    }

    fn combine_parts(parts: impl IntoIterator<Item = Self>, is_conjunction: bool) -> Self {
        let parts = parts.into_iter();
        let mut flattened = Vec::with_capacity(parts.size_hint().0);
        for part in parts {
            match part {
                Self::All(nested) if is_conjunction => flattened.extend(nested),
                Self::Any(nested) if !is_conjunction => flattened.extend(nested),
                Self::All(ref nested) | Self::Any(ref nested) if nested.is_empty() => return part,
                _ => flattened.push(part),
            }
        }
        match <[Self; 1]>::try_from(flattened) {
            Ok([only]) => only,
            Err(flattened) if is_conjunction => Self::All(flattened),
            Err(flattened) => Self::Any(flattened),
        }
    }
}

impl Not for Query {
    type Output = Self;

    fn not(self) -> Self {
        match self {
            Self::Not(part) => *part,
            Self::All(parts) if parts.is_empty() => Self::Any(parts),
            Self::Any(parts) if parts.is_empty() => Self::All(parts),
            _ => Self::Not(Box::new(self)),
        }
    }
}
