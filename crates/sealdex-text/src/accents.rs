//! Lets a denied `name:value` label cover its spellings with other accents. Searches, holds and
//! grants compare accents.

use crate::fold::fold_words;
use crate::label::{list_implied_labels, split_label};
use crate::limits::MAX_TERM_BYTES;

/// Returns the normalized `label` without accents, if it is `name:value` and has any.
pub fn remove_label_accents(label: &str) -> Option<String> {
    let may_differ = !label.is_ascii() && split_label(label).is_some();
    may_differ.then(|| fold_words(label)).filter(|folded| folded != label)
}

/// Returns the index term that all accented spellings of `label` share.
///
/// It starts with the label's name, so that it is resident with that field. No query or grant can
/// spell its capital.
pub fn build_accented_term(label: &str) -> Option<String> {
    let folded = fold_words(label);
    let (name, value) = split_label(&folded)?;
    let mut term = format!("{name}:U{value}");
    term.truncate(term.floor_char_boundary(MAX_TERM_BYTES));
    Some(term)
}

/// Returns the labels through which a wall hides a document with the normalized `label`.
pub fn list_deniable_labels(label: &str) -> Vec<String> {
    let mut labels = list_implied_labels(label);
    labels.push(label.to_owned());
    let unaccented = Vec::from_iter(labels.iter().filter_map(|label| remove_label_accents(label)));
    labels.extend(unaccented);
    labels
}
