//! The labels that walls deny, which only an admin may remove from a document.

use std::cell::LazyCell;
use std::collections::BTreeSet;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::sync::{Arc, OnceLock};

use foldhash::{HashMap, HashSet};
use parking_lot::RwLock;
use sealdex_scheme::keys::{KeywordDigest, LookupKeys};
use sealdex_scheme::search::Terms;
use sealdex_text::query::Query;
use sealdex_text::{LabelSelection, list_covering_terms, list_deniable_labels};
use serde::{Deserialize, Serialize};

use super::keyword_set::KeywordSet;
use super::version_test::VersionTest;
use crate::formula::convert_query;
use crate::record::Record;

const MIN_KEPT_LABELS: usize = 4;

/// The labels that walls deny, each with its number of occurrences. Clones share one table.
#[derive(Clone, Debug, Default)]
pub struct WallLabels(Arc<RwLock<LabelCounts>>);

#[derive(Debug, Default)]
struct LabelCounts {
    counts: HashMap<String, usize>,
    /// The labels of each field.
    terms: OnceLock<Vec<Terms>>,
    /// For each wall with one, the result of [`build_compound_query`].
    compound_queries: Vec<Query>,
    /// A hash of the keys of `counts` and of `compound_queries`.
    table_hash: OnceLock<u64>,
}

/// A hash of the walls that a put was checked against, followed by one of those that cover it.
///
/// Another release may compute other hashes, which only counts as a change of the walls.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct WallDigest(pub [u8; 16]);

/// Hashes the set of `labels` and the set of `queries`, whatever their order.
fn hash_walls<'a>(
    labels: impl Iterator<Item = impl AsRef<str>>,
    queries: impl Iterator<Item = &'a Query>,
) -> u64 {
    fn hash_value(value: impl Hash) -> u64 {
        BuildHasherDefault::<DefaultHasher>::default().hash_one(value)
    }
    let hashes = labels.map(|label| hash_value(label.as_ref())).chain(queries.map(hash_value));
    hash_value(BTreeSet::from_iter(hashes))
}

impl WallLabels {
    pub(crate) fn from_selection(selection: &LabelSelection) -> Self {
        let terms = selection.terms.iter().flat_map(|label| list_covering_terms(label));
        let counts = terms.map(|term| (term.into(), 1)).collect();
        let ranges =
            selection.field_tests.iter().map(|test| Query::Exists(Some(test.clone().into())));
        let periods = selection.periods.iter().cloned().map(Query::from_period);
        let compound_queries = periods.chain(ranges).collect();
        Self(Arc::new(RwLock::new(LabelCounts { counts, compound_queries, ..Default::default() })))
    }

    /// Returns the digest of a put of `record`, or of one that no wall covers.
    pub(crate) fn compute_digest(&self, record: Option<&Record>) -> WallDigest {
        let LabelCounts { counts, compound_queries: queries, table_hash, .. } = &*self.0.read();
        let table_hash = *table_hash.get_or_init(|| hash_walls(counts.keys(), queries.iter()));
        let coverage_hash = hash_walls(
            record
                .into_iter()
                .flat_map(iter_label_meanings)
                .filter(|meaning| counts.contains_key(meaning)),
            queries.iter().filter(|query| record.is_some_and(|record| record.is_covered_by(query))),
        );
        WallDigest((u128::from(table_hash) << 64 | u128::from(coverage_hash)).to_be_bytes())
    }

    /// Whether the put with `digest` would certainly have been allowed to replace `old`: the walls are
    /// unchanged, and they cover `old` either exactly like that put or not at all.
    pub(crate) fn allows_logged_put(&self, digest: WallDigest, old: &Record) -> bool {
        let own = self.compute_digest(Some(old));
        own == digest || own.0[..8] == digest.0[..8] && own == self.compute_digest(None)
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.read().counts.is_empty()
    }

    pub(super) fn contains_term(&self, term: &str) -> bool {
        self.0.read().counts.contains_key(term)
    }

    /// Whether a wall denies any meaning of `label`.
    pub(super) fn contains_label(&self, label: &str) -> bool {
        list_deniable_labels(label).iter().any(|meaning| self.0.read().counts.contains_key(meaning))
    }

    /// Whether a wall denies a period, or a label together with other terms.
    pub(super) fn has_compound_queries(&self) -> bool {
        !self.0.read().compound_queries.is_empty()
    }

    /// Whether the labels of `new` take `old` out of a period or a conjunction that a wall denies.
    pub(crate) fn is_match_removed(&self, old: &Record, new: &Record) -> bool {
        let relabeled = LazyCell::new(|| {
            old.replace_labels(&Vec::from_iter(new.list_labels().into_iter().map(str::to_owned)))
        });
        self.0.read().compound_queries.iter().any(|query| {
            old.is_covered_by(query)
                && !new.is_covered_by(query)
                && !relabeled.as_ref().is_ok_and(|relabeled| relabeled.is_covered_by(query))
        })
    }

    /// Whether `candidate` is in a period or a conjunction that has `old` but not `new`.
    pub(crate) fn is_match_regained(&self, old: &Record, new: &Record, candidate: &Record) -> bool {
        let is_regained = |query| {
            old.is_covered_by(query) && !new.is_covered_by(query) && candidate.is_covered_by(query)
        };
        self.0.read().compound_queries.iter().any(is_regained)
    }

    /// Replaces the keywords of one wall atomically. `None` stands for an absent wall.
    pub fn replace_wall(&self, old: Option<&KeywordSet>, new: Option<&KeywordSet>) {
        let LabelCounts { counts, terms, compound_queries, table_hash } = &mut *self.0.write();
        terms.take();
        table_hash.take();
        compound_queries.extend(new.and_then(build_compound_query));
        if let Some(removed) = old.and_then(build_compound_query)
            && let Some(index) = compound_queries.iter().position(|query| *query == removed)
        {
            compound_queries.swap_remove(index);
        }
        for (set, increment) in [(new, 1), (old, -1)] {
            for query in set.into_iter().flat_map(KeywordSet::get_queries) {
                let Query::Term(term) = query else { continue };
                let count = counts.entry(term.to_string()).or_default();
                *count = count.saturating_add_signed(increment);
                if *count == 0 {
                    counts.remove(&**term);
                }
            }
        }
    }

    /// Returns the test that a replaced version has none of the labels that its successor lacks.
    pub(crate) fn build_version_test(&self, keys: &LookupKeys) -> VersionTest {
        let table = self.0.read();
        let convert_label = |label: &String| Terms::from_keyword(keys, label.as_bytes());
        let group_labels = || Terms::group_by_field(table.counts.keys().map(convert_label));
        VersionTest {
            protected_labels: table.terms.get_or_init(group_labels).clone(),
            protected_queries: table
                .compound_queries
                .iter()
                .map(|query| convert_query(keys, query))
                .collect(),
            ..VersionTest::default()
        }
    }

    /// Returns the protected labels of `new`, for [`VersionTest::is_passed`]. They are padded, because
    /// the network sees the size of a message to an owner.
    pub(crate) fn list_kept_labels(&self, keys: &LookupKeys, new: &Record) -> Vec<KeywordDigest> {
        let table = self.0.read();
        let kept = iter_label_meanings(new).filter(|label| table.counts.contains_key(&**label));
        let mut kept = Vec::from_iter(kept.map(|label| keys.digest_keyword(label.as_bytes())));
        kept.resize(kept.len().max(MIN_KEPT_LABELS).next_power_of_two(), KeywordDigest([0; _]));
        kept
    }

    /// Returns each label of `old` that has a protected meaning which `new` lacks, and that meaning.
    pub(crate) fn list_removed_labels(&self, old: &Record, new: &Record) -> Vec<(String, String)> {
        let kept = LazyCell::new(|| HashSet::from_iter(iter_label_meanings(new)));
        let is_removed = |meaning: &String| {
            self.0.read().counts.contains_key(meaning) && !kept.contains(meaning)
        };
        let find_meaning = |label: &str| {
            let meaning = list_deniable_labels(label).into_iter().find(is_removed)?;
            Some((label.to_owned(), meaning))
        };
        old.list_labels().into_iter().filter_map(find_meaning).collect()
    }
}

/// Returns the disjunction of the queries of `set` that are not one term, but depend on labels.
fn build_compound_query(set: &KeywordSet) -> Option<Query> {
    let queries = set.get_queries().iter().filter(|&query| {
        !matches!(query, Query::Term(_))
            && (query.has_leaf(Query::tests_date)
                || !LabelSelection::from_queries([query]).is_empty())
    });
    let queries = Vec::from_iter(queries.cloned());
    (!queries.is_empty()).then(|| Query::any(queries))
}

fn iter_label_meanings(record: &Record) -> impl Iterator<Item = String> {
    record.list_labels().into_iter().flat_map(list_deniable_labels)
}
