//! What the content that was not indexed, which a document's warning reports, can change.

use sealdex_text::query::{Pattern, Query};
use sealdex_text::term::{is_internal, is_label_only, is_mail_word};

use crate::formula::get_pattern;

/// Returns a query for the documents that would match `leaf` with some further content.
pub(crate) fn assume_further_content(leaf: &Query) -> Query {
    match leaf {
        Query::Term(term) | Query::Prefix(term) => {
            let is_word = !is_internal(term.as_bytes()) && !term.contains(':');
            if is_word || is_mail_word(term) { Query::from_constant(true) } else { leaf.clone() }
        }
        Query::Date(_) => Query::any([leaf.clone(), !Query::Date(i32::MIN..=i32::MAX)]),
        Query::Exists(_) if leaf.depends_on_analysis() => Query::from_constant(true),
        _ if get_pattern(leaf).is_some() => Query::from_constant(true),
        _ => leaf.clone(),
    }
}

/// Restricts `query` to the documents that match it whatever further content they have.
pub(crate) fn exclude_unindexed_text(query: &Query) -> Query {
    query.replace_leaves(&|leaf, is_positive| match leaf {
        // The unindexed text may have a word that is otherwise only a label.
        Query::Term(term) if is_positive && is_label_only(term) => Query::from_constant(false),
        _ if is_positive => leaf.clone(),
        _ => assume_further_content(leaf),
    })
}

/// Restricts `query` to the documents with `labels` that match it even if their indexed words are misread.
pub(crate) fn exclude_misread_text(query: &Query, labels: &[&str]) -> Query {
    exclude_unindexed_text(query).replace_leaves(&|leaf, is_positive| {
        let is_text = match (leaf, get_pattern(leaf)) {
            (Query::Term(term), _) if labels.contains(&term.as_str()) => false,
            (_, Some(pattern)) => pattern.has_leaf(&is_content_term),
            _ => assume_further_content(leaf) == Query::from_constant(true),
        };
        if is_positive && is_text { Query::from_constant(false) } else { leaf.clone() }
    })
}

/// Whether `leaf` is a word of the content, and not of a field such as the file name.
fn is_content_term(leaf: &Pattern) -> bool {
    leaf.get_term().is_some_and(|term| !is_internal(term.as_bytes()) || is_mail_word(term))
}
