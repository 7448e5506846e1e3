//! Tells which label hashes of an entry a wall denies or a hold selects.

use std::collections::HashMap;

use sealdex_api::{
    LABEL_MARKER, ProtectedLabel, decode_day_hash, hash_label, hash_labels, toggle_unverified,
};
use sealdex_client::{QUARANTINE_LABEL, build_unverified_label};
use sealdex_text::LabelSelection;
use sealdex_text::term::is_internal;

pub(crate) struct ProtectedHashes {
    selection: LabelSelection,
    terms: HashMap<u64, String>,
}

impl ProtectedHashes {
    pub fn new(mut selection: LabelSelection) -> Self {
        let mut terms = HashMap::new();
        for term in &selection.terms {
            let unverified = match is_internal(term.as_bytes()) {
                true => QUARANTINE_LABEL.to_owned(),
                false => build_unverified_label(term),
            };
            let hash = hash_label(term);
            terms.extend([(hash, term.clone()), (toggle_unverified(hash), unverified)]);
        }
        // No earlier release has had this label.
        selection.terms.remove(QUARANTINE_LABEL);
        Self { selection, terms }
    }

    pub fn select_hashes(&self, hashes: &[u64]) -> Vec<u64> {
        let is_protected = |hash: &u64| {
            let day = decode_day_hash(*hash).or(decode_day_hash(toggle_unverified(*hash)));
            self.terms.contains_key(hash) || day.is_some_and(|day| self.selection.contains_day(day))
        };
        let selected = Vec::from_iter(hashes.iter().copied().filter(is_protected));
        // The labels that an earlier release did not record may include a protected one.
        let is_unknown =
            selected.is_empty() && !self.selection.is_empty() && hashes.contains(&LABEL_MARKER);
        if is_unknown { vec![LABEL_MARKER] } else { selected }
    }

    /// Returns the label of a wall or a hold that has `hash`. A period or a range has none.
    pub fn find_label(&self, hash: u64) -> Option<&String> {
        self.terms.get(&hash).filter(|term| !is_internal(term.as_bytes()))
    }

    /// Describes the protected ones of `hashes`, in the spelling of `keywords` if possible.
    pub fn describe_labels(&self, hashes: &[u64], keywords: &[String]) -> Vec<ProtectedLabel> {
        let describe = |hash| {
            let own = keywords.iter().find(|keyword| hash_labels([keyword]).contains(&hash));
            ProtectedLabel { hash, name: own.or_else(|| self.find_label(hash)).cloned() }
        };
        self.select_hashes(hashes).into_iter().map(describe).collect()
    }
}
