//! Tests sampled texts for the labels that the caller's rule requires or grants, without a request.
//!
//! Only labels of fields count, because every run has those on the gateway. Whether another label is
//! resident depends on hidden documents, so a text that only such a label allows is never sampled.

use foldhash::HashSet;
use sealdex_scheme::keys::LookupKeys;
use sealdex_scheme::ordinals::OrdinalSet;
use sealdex_scheme::search::Terms;
use sealdex_text::fields::{is_date_field, split_field_label};
use sealdex_text::query::Query;
use sealdex_text::remove_label_quotes;
use sealdex_text::term::Term;
use serde::{Deserialize, Serialize};

use crate::record::Record;
use crate::snapshot::RunView;
use crate::{Restriction, Result};

/// A text satisfies it if it has a label of each group.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Requirement(Vec<LabelGroup>);

#[derive(Serialize, Deserialize)]
struct LabelGroup {
    labels: HashSet<Term>,
    /// The same labels, by field.
    fields: Vec<Terms>,
}

/// Whether a run's facet index has `label` exactly for the documents that have its term.
fn is_faceted(label: &str) -> bool {
    split_field_label(label).is_some_and(|(name, _)| !is_date_field(name))
        && remove_label_quotes(label).is_none()
}

impl Requirement {
    pub fn new(keys: &LookupKeys, restriction: &Restriction) -> Self {
        let groups = restriction.iter_required().map(|query| {
            let alternatives = match query {
                Query::Any(alternatives) => alternatives,
                label => vec![label],
            };
            let labels =
                HashSet::from_iter(alternatives.into_iter().filter_map(|query| match query {
                    Query::Term(label) if is_faceted(&label) => Some(label),
                    _ => None,
                }));
            let terms = labels.iter().map(|label| Terms::from_keyword(keys, label.as_bytes()));
            LabelGroup { fields: Terms::group_by_field(terms), labels }
        });
        Self(groups.collect())
    }

    pub fn is_satisfied_by(&self, record: &Record) -> bool {
        self.0.iter().all(|group| {
            let mut has_label = false;
            record.visit_field_labels(|label| has_label |= group.labels.contains(label));
            has_label
        })
    }

    /// Keeps the `ordinals` of `run` that satisfy this.
    pub fn retain_satisfying(&self, run: &RunView, ordinals: &mut OrdinalSet) -> Result<()> {
        let index = run.get_index();
        for LabelGroup { labels, fields } in &self.0 {
            if fields.iter().all(|terms| terms.is_testable(&index.resident)) {
                let labeled = fields.iter().map(|terms| {
                    let mut labeled = ordinals.clone();
                    terms.retain_matches(&index.resident, &mut labeled);
                    labeled
                });
                *ordinals = OrdinalSet::from_union(labeled, run.descriptor.document_count);
            } else {
                // This reads the row of every ordinal, while an array also lists a label's documents.
                let labels = labels.iter().filter_map(|label| split_field_label(label));
                index.get_facet_index()?.retain_with_labels(labels, ordinals);
            }
        }
        Ok(())
    }
}
