//! Selects the page that follows a cursor, in the order of a label field.

use std::cmp::Reverse;
use std::ops::Range;

use itertools::Itertools;
use sealdex_protocol::limits::MAX_PAGE_IDS;
use sealdex_scheme::keys::LookupKeys;
use sealdex_text::DocumentDate;
use sealdex_text::field_values::SortValue;
use sealdex_text::fields::split_field_label;
use serde::{Deserialize, Serialize};

use super::hits::{TopHits, check_sorted_count};
use crate::Result;
use crate::search::cursor::{FieldOrder, FieldPosition};
use crate::search::matches::{Candidate, Matches};
use crate::search::results::IdBatch;

/// This field orders by the documents' dates, and not only by their labels.
const DATE_FIELD: &str = "date";

/// The first of a document's values in the order of the page.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(in crate::search) enum FieldKey {
    Ascending(SortValue),
    Descending(Reverse<SortValue>),
    Missing,
}

/// By key and hash prefix.
pub(super) type FieldHits = TopHits<(FieldKey, u32)>;

pub(in crate::search) struct FieldOrderCollector<'a> {
    pub keys: &'a LookupKeys,
    pub order: &'a FieldOrder,
    pub limit: usize,
    pub after: Option<&'a FieldPosition>,
}

impl FieldOrderCollector<'_> {
    /// One hit more than the page shows whether another page follows.
    fn get_max_hit_count(&self) -> usize {
        self.limit.min(MAX_PAGE_IDS) + 1
    }

    fn create_key(&self, value: Option<SortValue>) -> FieldKey {
        match value {
            Some(value) if self.order.is_descending => FieldKey::Descending(Reverse(value)),
            Some(value) => FieldKey::Ascending(value),
            None => FieldKey::Missing,
        }
    }

    /// Returns the function that gives the key of an ordinal of `source`.
    fn open_source<'a>(
        &'a self,
        matches: &'a Matches,
        source: usize,
    ) -> Result<Box<dyn Fn(u32) -> FieldKey + 'a>> {
        let name = &self.order.field;
        let convert_date = |date: Option<DocumentDate>| {
            self.create_key(date.map(|date| SortValue::Number(date.to_bits().into())))
        };
        let convert_value = |value: &str| self.create_key(Some(SortValue::new(value)));
        let get_record = |ordinal: u32| &matches.tail[ordinal as usize].record;
        Ok(match (matches.get_run(source), name == DATE_FIELD) {
            (Some(run), true) => Box::new(move |next| convert_date(run.get_table().get_date(next))),
            (None, true) => Box::new(move |next| convert_date(get_record(next).get_date())),
            (Some(run), false) => {
                let (index, ordinals) = (run.get_index().get_facet_index()?, &matches.runs[source]);
                let list_keys = index.convert_values(name, &ordinals.ordinals, convert_value);
                Box::new(move |next| list_keys(next).into_iter().min().unwrap_or(FieldKey::Missing))
            }
            (None, false) => Box::new(move |next| {
                let mut key = FieldKey::Missing;
                get_record(next).visit_field_labels(|label| {
                    if let Some((_, value)) = split_field_label(label).filter(|own| own.0 == name) {
                        key = convert_value(value).min(key.clone());
                    }
                });
                key
            }),
        })
    }

    pub fn collect_sources(&self, matches: &Matches, sources: Range<usize>) -> Result<FieldHits> {
        if self.limit == 0 {
            return Ok(TopHits::default());
        }
        check_sorted_count(self.limit.min(matches.count_in_sources(sources.clone())))?;
        let (max_count, mut sorted_sources) = (self.get_max_hit_count(), Vec::new());
        for source in sources {
            let start = self.after.map(|after| {
                let later_ordinal = matches.find_later_hash(self.keys, source, after.hash);
                (self.create_key(after.value.clone()), later_ordinal)
            });
            let get_key = self.open_source(matches, source)?;
            let entries = matches.iter_ordinals(source, 0).map(|next| (get_key(next), next));
            let later = entries.filter(|entry| start.as_ref().is_none_or(|start| entry >= start));
            sorted_sources.push(later.k_smallest(max_count).map(move |(key, ordinal)| {
                let candidate = Candidate { source, ordinal };
                ((key, matches.get_hash_prefix(candidate)), candidate)
            }));
        }
        TopHits::from_sorted_sources(self.keys, matches, sorted_sources.into_iter(), max_count)
    }

    pub fn merge_partials(&self, left: FieldHits, right: FieldHits) -> FieldHits {
        left.merge_hits(right, self.keys, self.get_max_hit_count())
    }

    /// Returns the IDs, and the cursor of the next page.
    pub fn build_output(&self, mut hits: FieldHits) -> Result<(IdBatch, Option<String>)> {
        let has_next_page = hits.truncate_hits(self.limit);
        check_sorted_count(hits.keys.len())?;
        let last = has_next_page.then(|| hits.keys.pop().zip(hits.ids.iter().last())).flatten();
        let cursor = last.map(|((key, _), id)| {
            let value = match key {
                FieldKey::Ascending(value) | FieldKey::Descending(Reverse(value)) => Some(value),
                FieldKey::Missing => None,
            };
            let hash = self.keys.hash_document_id(id.as_bytes());
            FieldPosition { value, hash }.format_cursor(self.keys, self.order)
        });
        Ok((hits.ids, cursor))
    }
}
