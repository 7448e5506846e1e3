//! The other labels that a label may stand for, such as `client:acme` for `client: Acmé` or
//! `adverse client:acme`.
//!
//! Only walls and holds match these variants. Each is indexed under a term that no search, grant or
//! removal can spell, so for those a label is its whole string.

use crate::fold::{fold_words, is_invisible};
use crate::label::{QUOTES, list_label_readings, may_imply_labels};
use crate::limits::MAX_TERM_BYTES;
use crate::query::{Check, Condition, Query};
use crate::range_terms::list_range_terms;
use crate::term::{
    HAS_FOREIGN_DATES, HAS_SEVERAL_DATES, HAS_VARIANT_DATE, Term, is_internal, is_range_term,
};

/// Precedes a label that an outsider may have chosen. Walls and holds match the label, but no grant does.
pub const UNVERIFIED_PREFIX: &str = "unverified ";
const SENTENCE_ENDS: [char; 2] = ['.', '。'];

/// Returns the normalized `label` without accents, quotes, invisible characters, repeated spaces,
/// and spaces around its first colon.
fn fold_label(label: &str) -> String {
    let folded = fold_words(label).replace(|next| is_invisible(next) || QUOTES.contains(&next), "");
    let join_words = |text: &str| {
        let words = text.split(|next: char| next.is_whitespace() || next.is_control());
        Vec::from_iter(words.filter(|word| !word.is_empty())).join(" ")
    };
    Vec::from_iter(folded.splitn(2, ':').map(join_words)).join(":")
}

/// Whether [`list_label_variants`] can return anything for `label`. It is much faster.
#[inline]
pub fn may_have_variants(label: &[u8]) -> bool {
    may_imply_labels(label) || !label.is_ascii() || label.contains(&0x7f) || label.ends_with(b".")
}

/// Returns the folded readings of the normalized `label` that differ from it, ascending.
pub fn list_label_variants(label: &str) -> Vec<String> {
    if !may_have_variants(label.as_bytes()) {
        return Vec::new();
    }
    let mut readings = list_label_readings(label);
    readings
        .extend(label.strip_prefix(UNVERIFIED_PREFIX).into_iter().flat_map(list_label_readings));
    let mut variants = Vec::from_iter(readings.iter().map(|reading| fold_label(reading)));
    // A label that was copied from a sentence keeps its period.
    let sentences = variants.iter().filter(|variant| variant.ends_with(SENTENCE_ENDS));
    let trimmed = sentences.map(|variant| variant.trim_end_matches(SENTENCE_ENDS).to_owned());
    variants.extend(Vec::from_iter(trimmed));
    variants.retain(|variant| variant != label && !variant.is_empty());
    variants.sort_unstable();
    variants.dedup();
    variants
}

/// Returns the index term of the documents with a label that has `variant`.
///
/// It starts with the label's name, so that it is resident with that field.
pub fn build_variant_term(variant: &str) -> Term {
    let mut term = match variant.split_once(':') {
        Some((name, value)) if name.len() < MAX_TERM_BYTES - 1 => format!("{name}:U{value}"),
        _ => format!("U:{variant}"),
    };
    term.truncate(term.floor_char_boundary(MAX_TERM_BYTES));
    term.into()
}

/// Returns `term` and, if it is a label or a range term, the terms of the labels that may stand for it.
pub fn list_covering_terms(term: &str) -> Vec<Term> {
    let mut terms = vec![Term::from(term)];
    let folded = match is_range_term(term) {
        true => [&term[..1], &fold_label(&term[1..])].concat(),
        false if is_internal(term.as_bytes()) => String::new(),
        false => fold_label(term),
    };
    if !folded.is_empty() {
        terms.push(build_variant_term(&folded));
        terms.extend((folded != term).then(|| folded.into()));
    }
    terms
}

/// Returns the labels and [range terms](list_range_terms) through which a wall or a hold covers a
/// document with the normalized `label`.
pub fn list_deniable_labels(label: &str) -> Vec<String> {
    let mut labels = list_label_variants(label);
    labels.push(label.to_owned());
    let range_terms = labels.iter().flat_map(|label| list_range_terms(label));
    [Vec::from_iter(range_terms.map(String::from)), labels].concat()
}

impl Query {
    /// Extends `self` to the documents that match it if their labels stand for their variants.
    pub fn include_label_variants(&self) -> Self {
        let query = self.widen_terms(true);
        if !query.has_leaf(Self::tests_date) {
            return query;
        }
        let undated = query.remove_leaves(Self::tests_date);
        Self::any([query, Self::all([Self::from_term(HAS_VARIANT_DATE), undated])])
    }

    /// Like [`Self::include_label_variants`], but a date inside a label dates no document.
    pub fn include_term_variants(&self) -> Self {
        self.widen_terms(true)
    }

    fn widen_terms(&self, is_positive: bool) -> Self {
        match self {
            Self::Term(term) if is_positive => {
                Self::any(list_covering_terms(term).into_iter().map(Self::Term))
            }
            Self::All(parts) => {
                // The words that stand beside the check of a pattern are not labels.
                let words = Self::list_pattern_terms(parts);
                Self::all(parts.iter().map(|part| match words.contains(part) {
                    true => part.clone(),
                    false => part.widen_terms(is_positive),
                }))
            }
            Self::Any(parts) => Self::any(parts.iter().map(|part| part.widen_terms(is_positive))),
            Self::Not(part) => !part.widen_terms(!is_positive),
            _ => self.clone(),
        }
    }

    /// Whether this leaf tests the dates of a document.
    pub fn tests_date(&self) -> bool {
        match self {
            Self::Date(_) => true,
            Self::Check(check) => !matches!(**check, Check(Condition::Pattern(_))),
            Self::Term(term) => [HAS_SEVERAL_DATES, HAS_FOREIGN_DATES].contains(&term.as_str()),
            _ => false,
        }
    }
}
