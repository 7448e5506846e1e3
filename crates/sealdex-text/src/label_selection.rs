//! The labels through which walls and holds cover documents.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use crate::date::DocumentDate;
use crate::field_values::FieldTest;
use crate::label_variants::list_deniable_labels;
use crate::query::Query;
use crate::term::{is_internal, is_range_term};

/// The labels and periods that can make a document match some queries.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct LabelSelection {
    /// The terms that are or may be labels, and the range terms of labels.
    pub terms: BTreeSet<String>,
    /// The days of the periods, in which a `date:` label can put a document.
    pub periods: Vec<RangeInclusive<i32>>,
    /// The wide ranges, which only a hold or a rule of an earlier release has.
    pub field_tests: Vec<FieldTest>,
}

impl LabelSelection {
    /// Collects the terms and periods that `queries` do not exclude.
    pub fn from_queries<'a>(queries: impl IntoIterator<Item = &'a Query>) -> Self {
        let mut selection = Self::default();
        queries.into_iter().for_each(|query| selection.add_query(query));
        selection.periods.sort_unstable_by_key(|days| (*days.start(), *days.end()));
        selection.periods.dedup();
        selection
    }

    fn add_query(&mut self, query: &Query) {
        match query {
            Query::Term(term) if !is_internal(term.as_bytes()) || is_range_term(term) => {
                self.terms.insert(term.to_string());
            }
            Query::Date(days) => self.periods.push(days.clone()),
            Query::Exists(Some(test)) => self.field_tests.push(FieldTest::clone(test)),
            Query::All(parts) => {
                // The words that stand beside the check of a pattern are not labels.
                let words = Query::list_pattern_terms(parts);
                let parts = parts.iter().filter(|&part| !words.contains(part));
                parts.for_each(|part| self.add_query(part));
            }
            Query::Any(parts) => parts.iter().for_each(|part| self.add_query(part)),
            _ => {}
        }
    }

    /// Whether no label can make a document match.
    pub fn is_empty(&self) -> bool {
        self.terms.is_empty() && self.periods.is_empty() && self.field_tests.is_empty()
    }

    /// Whether the normalized `label` stands for one of the terms, or is in a period or a range.
    pub fn contains_label(&self, label: &str) -> bool {
        list_deniable_labels(label).iter().any(|term| self.terms.contains(term))
            || self.field_tests.iter().any(|test| test.accepts_label(label))
            || DocumentDate::from_label(label.as_bytes())
                .is_some_and(|date| self.contains_day(date.get_day()))
    }

    /// Whether `day` is in one of the periods.
    pub fn contains_day(&self, day: i32) -> bool {
        self.periods.iter().any(|days| days.contains(&day))
    }
}
