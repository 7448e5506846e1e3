//! Adds labels to a record, and removes others.

use sealdex_text::list_implied_labels;
use serde::Serialize;

use crate::document::validate_keyword;
use crate::error::{Error, Result};
use crate::record::Record;

/// Labels to add and to remove, normalized.
#[derive(Clone, Debug, Serialize)]
pub struct LabelChange {
    added: Vec<String>,
    /// Ascending, and with the labels that each evidently means.
    pub(super) removed: Vec<String>,
}

impl LabelChange {
    /// Validates the labels.
    pub fn new(add_keywords: &[String], remove_keywords: &[String]) -> Result<Self> {
        let normalize = |field, labels: &[String]| -> Result<Vec<String>> {
            labels.iter().map(|label| Ok(validate_keyword(field, label)?.into())).collect()
        };
        let added = normalize("add_keywords", add_keywords)?;
        let removed = normalize("remove_keywords", remove_keywords)?;
        let mut removed = Vec::from_iter(removed.iter().flat_map(|label| list_meanings(label)));
        removed.sort_unstable();
        let change = Self { added, removed };
        if change.added.is_empty() && change.removed.is_empty() {
            return Err(Error::from_input("add_keywords", "and remove_keywords are both empty"));
        }
        for label in &change.added {
            if change.removes_label(label)? {
                let reason = format!("and remove_keywords both contain {label:?}");
                return Err(Error::from_input("add_keywords", reason));
            }
        }
        Ok(change)
    }

    /// Returns `record` with the change, or `None` if that changes nothing.
    pub(super) fn apply_to_record(&self, record: &Record) -> Result<Option<Record>> {
        let mut labels = Vec::new();
        for label in record.list_labels() {
            if !self.removes_label(label)? {
                labels.push(label.to_owned());
            }
        }
        labels.extend_from_slice(&self.added);
        let changed = record.replace_labels(&labels)?;
        Ok((changed.list_labels() != record.list_labels()).then_some(changed))
    }

    fn removes_label(&self, label: &str) -> Result<bool> {
        let meanings = list_meanings(label);
        let is_removed = |meaning: &&String| self.removed.binary_search(meaning).is_ok();
        match meanings.iter().filter(is_removed).count() {
            0 => Ok(false),
            count if count == meanings.len() => Ok(true),
            _ => {
                let reason = format!("names only a part of the label {label:?}; name all of it");
                Err(Error::from_input("remove_keywords", reason))
            }
        }
    }
}

fn list_meanings(label: &str) -> Vec<String> {
    let implied = list_implied_labels(label);
    if implied.is_empty() { vec![label.to_owned()] } else { implied }
}
