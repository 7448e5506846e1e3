//! What the content that was not indexed, which a document's warning reports, can change.

use sealdex_text::query::{Pattern, Query};
use sealdex_text::term::{HAS_WARNING, is_internal, is_label_only, is_mail_word};

use crate::formula::get_pattern;

/// Returns a query for the documents that would match `leaf` with some further content.
fn assume_further_content(leaf: &Query) -> Query {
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

/// Returns a query for the documents that match `query` with some further content if `is_upper`, or
/// else with any.
fn bound_query(query: &Query, is_upper: bool) -> Query {
    query.replace_leaves(&|leaf, is_positive| match leaf {
        _ if is_positive == is_upper => assume_further_content(leaf),
        // Further text can have a word that is otherwise only a label, or an excluded neighbor.
        Query::Term(term) if is_label_only(term) => Query::from_constant(false),
        _ if leaf.is_negated_proximity() => Query::from_constant(false),
        _ => leaf.clone(),
    })
}

/// Extends `query` to the documents that could match it through content that is not indexed.
pub(crate) fn include_unindexed_text(query: Query) -> Query {
    let possible = bound_query(&query, true);
    let warned = (possible != query).then(|| Query::all([Query::from_term(HAS_WARNING), possible]));
    Query::any([query.include_cut_passages()].into_iter().chain(warned))
}

/// Restricts `query` to the documents that match it whatever further content they have.
pub(crate) fn exclude_unindexed_text(query: &Query) -> Query {
    bound_query(query, false)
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
