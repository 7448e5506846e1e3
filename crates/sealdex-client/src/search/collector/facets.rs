//! Counts the values of label fields among the matches, and the fields themselves.

use std::cmp::Reverse;
use std::ops::Range;

use foldhash::HashMap;
use itertools::Itertools;
use sealdex_text::fields::{parse_field_name, split_field_label};
use sealdex_text::term::Term;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::error::{Error, Result, check_limit};
use crate::limits::{MAX_COUNTED_VALUES, MAX_FACET_FIELDS, MAX_FACET_LIMIT};
use crate::search::matches::Matches;

/// What a search counts besides its matches.
#[derive(Clone, Debug, Default)]
pub struct FacetRequest {
    /// The label fields whose values are counted. `date.year` and `date.month` count dates.
    pub fields: Vec<String>,
    /// The most values that are returned for each field.
    pub limit: usize,
    /// Whether to count the matches that have each field.
    pub lists_fields: bool,
}

/// A value of a field, or a field, with the number of matches that have it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FacetCount {
    /// The normalized value, or the field's name.
    pub name: String,
    /// At least 1.
    pub count: u64,
}

/// The commonest come first, and equally common ones in the order of their bytes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Facets {
    /// For each of [`FacetRequest::fields`].
    pub values: Vec<Vec<FacetCount>>,
    /// Empty without [`FacetRequest::lists_fields`].
    pub fields: Vec<FacetCount>,
}

/// A validated [`FacetRequest`].
#[derive(Serialize, Deserialize)]
pub(in crate::search) struct FacetCollector {
    /// Normalized and distinct.
    field_names: Vec<Term>,
    /// The index in `field_names` of each requested field.
    field_indexes: Vec<usize>,
    limit: usize,
    lists_fields: bool,
}

type Counts = HashMap<SmallVec<[u8; 16]>, u64>;

/// Has every value of its matches, because one that is rare in each part may be the commonest.
#[derive(Serialize, Deserialize)]
pub(in crate::search) struct PartialFacets {
    /// For each field, and then of the fields themselves.
    counts: Vec<Counts>,
}

impl PartialFacets {
    pub fn merge_counts(mut self, other: Self) -> Self {
        for (sums, added) in self.counts.iter_mut().zip(other.counts) {
            added.into_iter().for_each(|(name, count)| *sums.entry(name).or_default() += count);
        }
        self
    }
}

impl FacetCollector {
    pub fn new(request: FacetRequest) -> Result<Self> {
        check_limit("facets", request.fields.len(), MAX_FACET_FIELDS)?;
        if request.limit > MAX_FACET_LIMIT {
            let problem = format!("is {}, above the limit of {MAX_FACET_LIMIT}", request.limit);
            return Err(Error::from_input("facet_limit", problem));
        }
        let (mut field_names, mut field_indexes) = (Vec::new(), Vec::new());
        for (index, text) in request.fields.iter().enumerate() {
            let name = parse_field_name(text).map_err(|error| {
                Error::from_input(&format!("facets[{index}]"), format!("is invalid: {error}"))
            })?;
            let known_index = field_names.iter().position(|known| *known == name);
            field_indexes.push(known_index.unwrap_or(field_names.len()));
            field_names.extend(known_index.is_none().then_some(name));
        }
        let FacetRequest { limit, lists_fields, .. } = request;
        Ok(Self { field_names, field_indexes, limit, lists_fields })
    }

    fn count_tail(&self, matches: &Matches, counts: &mut [Counts]) {
        let mut labels = Vec::new();
        for hashed in &matches.tail {
            labels.clear();
            hashed.record.visit_field_labels(|label| labels.push(Term::from(label)));
            // The labels of a field have a common prefix, so they become adjacent.
            labels.sort_unstable();
            labels.dedup();
            let mut previous_name = None;
            for (name, value) in labels.iter().filter_map(|label| split_field_label(label)) {
                if let Some(index) = self.field_names.iter().position(|field| field == name) {
                    add_count(&mut counts[index], value.as_bytes(), 1);
                }
                if self.lists_fields && previous_name.replace(name) != Some(name) {
                    add_count(&mut counts[self.field_names.len()], name.as_bytes(), 1);
                }
            }
        }
    }

    /// Refuses more values than a search may hold. Only visible matches have been counted, so no
    /// hidden document causes this.
    fn check_value_count(&self, value_count: usize) -> Result<()> {
        if value_count <= MAX_COUNTED_VALUES {
            return Ok(());
        }
        Err(Error::from_input(
            "facets",
            format!(
                "have over {MAX_COUNTED_VALUES} distinct values among the matches; narrow the \
                 query, or omit fields such as serial numbers"
            ),
        ))
    }

    pub fn collect_sources(
        &self,
        matches: &Matches,
        sources: Range<usize>,
    ) -> Result<PartialFacets> {
        let mut counts = vec![Counts::default(); self.field_names.len() + 1];
        for source in sources {
            let Some(run) = matches.get_run(source) else {
                self.count_tail(matches, &mut counts);
                continue;
            };
            let index = run.get_index().get_facet_index()?;
            let ordinals = &matches.runs[source].ordinals;
            let values = self.field_names.iter().map(|name| index.count_values(name, ordinals));
            let fields = self.lists_fields.then(|| index.count_fields(ordinals));
            for (sums, added) in counts.iter_mut().zip(values.chain(fields)) {
                sums.reserve(added.len().saturating_sub(sums.len()).min(MAX_COUNTED_VALUES));
                for (name_index, count) in added {
                    add_count(sums, &index.get_name(name_index), count);
                    self.check_value_count(sums.len())?;
                }
            }
            self.check_value_count(counts.iter().map(HashMap::len).sum())?;
        }
        Ok(PartialFacets { counts })
    }

    pub fn build_output(&self, PartialFacets { counts }: PartialFacets) -> Result<Facets> {
        self.check_value_count(counts.iter().map(HashMap::len).sum())?;
        let values = self.field_indexes.iter();
        Ok(Facets {
            values: values.map(|&index| select_commonest(&counts[index], self.limit)).collect(),
            fields: select_commonest(&counts[self.field_names.len()], MAX_FACET_LIMIT),
        })
    }
}

#[inline]
fn add_count(counts: &mut Counts, name: &[u8], count: u32) {
    match counts.get_mut(name) {
        Some(sum) => *sum += u64::from(count),
        None => _ = counts.insert(SmallVec::from_slice(name), count.into()),
    }
}

fn select_commonest(counts: &Counts, limit: usize) -> Vec<FacetCount> {
    let entries = counts.iter().map(|(name, &count)| (Reverse(count), &name[..]));
    let commonest = entries.k_smallest_relaxed(limit);
    let counts = commonest.map(|(Reverse(count), name)| FacetCount {
        name: String::from_utf8_lossy(name).into_owned(),
        count,
    });
    counts.collect()
}
