//! Limits what a caller with a restriction changes in the set of added files.

use std::collections::BTreeSet;

use sealdex_api::{FileFingerprint, hash_label};
use sealdex_client::{Restriction, SetChange};
use sealdex_text::LabelSelection;
use sealdex_text::query::Query;

/// Drops those of `fingerprints` that are evidence about the labels that `restriction` denies. An
/// insertion also records those labels, because the gateway cannot check its other fingerprints.
pub(crate) fn restrict_fingerprints(
    restriction: &Restriction,
    change: SetChange,
    fingerprints: &mut Vec<FileFingerprint>,
) {
    const KEY: u64 = FileFingerprint::DENIED_LABELS_KEY;
    const MARKER: u64 = FileFingerprint::LABEL_MARKER;
    if restriction.is_empty() {
        return;
    }
    // One label of a conjunction hides no document.
    let queries = restriction.iter_denied().flat_map(|query| match query {
        Query::Any(parts) => parts.as_slice(),
        query => std::slice::from_ref(query),
    });
    let terms = queries.filter(|query| matches!(query, Query::Term(_)));
    let labels = LabelSelection::from_queries(terms).terms;
    let denied = BTreeSet::from_iter(labels.iter().map(|label| hash_label(label)));
    let is_insertion = matches!(change, SetChange::Insert);
    fingerprints.retain(|fingerprint| {
        let (key, value) = fingerprint.split_halves();
        key != KEY && !denied.contains(&value) && (is_insertion || value != MARKER)
    });
    if is_insertion && !denied.is_empty() && !fingerprints.is_empty() {
        let values = denied.into_iter().chain([MARKER]);
        fingerprints.extend(values.map(|value| FileFingerprint::from_halves(KEY, value)));
    }
}
