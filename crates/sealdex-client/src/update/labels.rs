//! Adds labels to a record, and removes others.

use foldhash::HashSet;
use itertools::Itertools;
use sealdex_protocol::limits::MAX_BATCH_RECORD_BYTES;
use sealdex_text::list_deniable_labels;
use sealdex_text::query::Query;
use sealdex_text::term::HAS_VARIANT_DATE;
use serde::Serialize;

use crate::document::{Body, Document, validate_keyword};
use crate::error::{Error, Result, check_limit};
use crate::record::Record;
use crate::record::relation::PendingChange;

/// One request multiplies its labels by its documents. Beyond a few labels for each, it may write as
/// much as two batches could.
const MAX_ADDED_BYTES_PER_DOCUMENT: usize = 1 << 10;
const MAX_ADDED_BYTES: usize = 2 * MAX_BATCH_RECORD_BYTES;

/// Labels to add and to remove, normalized.
#[derive(Clone, Debug, Serialize)]
pub struct LabelChange {
    added: Vec<String>,
    /// Ascending.
    pub(super) removed: Vec<String>,
}

/// The index terms that a [`LabelChange`] can add to a record or remove from it.
pub(crate) struct LabelTerms {
    terms: HashSet<Vec<u8>>,
    has_date: bool,
    /// An upper bound of the bytes that the change adds to a record.
    pub added_bytes: usize,
}

impl LabelTerms {
    /// Takes the terms from the encoding of the labels, so that it misses no derived one.
    pub fn new(change: &LabelChange) -> Result<Self> {
        let encode = |labels: &[String]| {
            let (id, body) = ("labels".into(), Body::Text(String::new()));
            Record::encode_restored(&Document { id, keywords: labels.to_vec(), body })
        };
        let (added, removed, empty) =
            (encode(&change.added)?, encode(&change.removed)?, encode(&[])?);
        let labeled = [&added, &removed];
        let terms = labeled.iter().flat_map(|record| record.get_header().iter_keywords());
        let mut terms = HashSet::from_iter(terms.map(<[u8]>::to_vec));
        empty.get_header().iter_keywords().for_each(|marker| _ = terms.remove(marker));
        Ok(Self {
            terms,
            has_date: labeled.iter().any(|record| record.get_date().is_some()),
            added_bytes: added.0.len() - empty.0.len(),
        })
    }

    /// Whether the change can alter the value of `leaf` for some record.
    pub fn may_affect_leaf(&self, leaf: &Query) -> bool {
        match leaf {
            // A `date:` label also replaces the dates of the file, and their markers.
            _ if self.has_date => true,
            Query::Term(term) => self.terms.contains(term.as_bytes()),
            Query::Exists(test) => test.is_some(),
            _ => leaf.tests_date() && self.terms.contains(HAS_VARIANT_DATE.as_bytes()),
        }
    }
}

impl LabelChange {
    /// Validates the labels.
    pub fn new(add_keywords: &[String], remove_keywords: &[String]) -> Result<Self> {
        let normalize = |field, labels: &[String]| -> Result<Vec<String>> {
            labels.iter().map(|label| Ok(validate_keyword(field, label)?.into())).collect()
        };
        let added = normalize("add_keywords", add_keywords)?;
        let mut removed = normalize("remove_keywords", remove_keywords)?;
        removed.sort_unstable();
        let change = Self { added, removed };
        if change.added.is_empty() && change.removed.is_empty() {
            return Err(Error::from_input("add_keywords", "and remove_keywords are both empty"));
        }
        if let Some(label) = change.added.iter().find(|label| change.removes_label(label)) {
            let reason = format!("and remove_keywords both contain {label:?}");
            return Err(Error::from_input("add_keywords", reason));
        }
        Ok(change)
    }

    /// Fails if one request may not apply this change to `document_count` documents.
    pub fn check_added_bytes(&self, document_count: usize) -> Result<()> {
        let max_bytes = MAX_ADDED_BYTES + MAX_ADDED_BYTES_PER_DOCUMENT * document_count;
        let added_bytes = LabelTerms::new(self)?.added_bytes * document_count;
        check_limit("the growth of all records by the added labels", added_bytes, max_bytes)
    }

    /// Whether this change can keep a document from matching `query`.
    pub fn may_end_match(&self, query: &Query) -> bool {
        let is_changed = |leaf: &Query, label: &String| match leaf {
            Query::Term(term) => {
                list_deniable_labels(label).iter().any(|meaning| meaning == term.as_str())
            }
            Query::Exists(Some(test)) if label.starts_with(test.name.as_str()) => true,
            _ => {
                label.starts_with("date")
                    && (leaf.tests_date() || matches!(leaf, Query::Exists(Some(_))))
            }
        };
        let kept = query.replace_leaves(&|leaf, is_positive| {
            // A `date:` label replaces the date of the file, so it can end a match either way.
            let (ending, other) = if is_positive {
                (&self.removed, &self.added)
            } else {
                (&self.added, &self.removed)
            };
            let mut labels =
                ending.iter().chain(other.iter().filter(|label| label.starts_with("date:")));
            if labels.any(|label| is_changed(leaf, label)) {
                Query::from_constant(!is_positive)
            } else {
                leaf.clone()
            }
        });
        kept != query.replace_leaves(&|leaf, _| leaf.clone())
    }

    /// Returns the change that the members of a container await, if any.
    pub(crate) fn from_pending(pending: &PendingChange) -> Option<Self> {
        Self::new(&pending.added_labels, &pending.removed_labels).ok()
    }

    pub(crate) fn count_added_labels(&self) -> usize {
        self.added.len()
    }

    pub(crate) fn omit_removals(&self) -> Self {
        Self { added: self.added.clone(), removed: Vec::new() }
    }

    /// Like [`Self::apply_to_record`], but the members of a container get the whole change, also the
    /// part that the container itself does not need.
    pub(super) fn apply_to_container(&self, record: &Record) -> Result<Option<Record>> {
        let changed = self.apply_to_record(record)?;
        let Some(mut relation) = record.get_relation().filter(|old| old.role.keeps_members())
        else {
            return Ok(changed);
        };
        let pending = relation.pending.get_or_insert_default();
        (pending.added_labels, pending.removed_labels) = (self.added.clone(), self.removed.clone());
        Ok(Some(changed.as_ref().unwrap_or(record).replace_relation(Some(relation))))
    }

    /// Returns `record` with the change, or `None` if that changes nothing.
    pub(crate) fn apply_to_record(&self, record: &Record) -> Result<Option<Record>> {
        let kept = record.list_labels().into_iter().filter(|label| !self.removes_label(label));
        let mut labels = Vec::from_iter(kept.map(str::to_owned));
        labels.extend_from_slice(&self.added);
        let changed = record.replace_labels(&labels)?;
        Ok((changed.list_labels() != record.list_labels()).then_some(changed))
    }

    /// Like [`Self::apply_to_record`] for a change that is already committed, which no limit may stop.
    pub(crate) fn apply_to_member(&self, record: &Record) -> Option<Record> {
        self.apply_to_record(record).unwrap_or_else(|_| {
            let kept = record.list_labels().into_iter().filter(|label| !self.removes_label(label));
            let labels = kept.chain(self.added.iter().map(String::as_str)).unique().collect_vec();
            (labels != record.list_labels()).then(|| record.replace_stored_labels(labels))
        })
    }

    fn removes_label(&self, label: &str) -> bool {
        self.removed.binary_search_by(|removed| removed.as_str().cmp(label)).is_ok()
    }
}
