//! Tells an import which other versions of a document a restricted delete would have removed.
//!
//! The size of a rule or a query would show servers who deletes, so the test has 16 bytes. A version
//! passes it if it has the labels of the deleted one, or else its walled labels and those few that made
//! the deleted one match. Each of these comparisons errs with probability 2^-32.

use foldhash::HashSet;
use sealdex_protocol::codec;
use sealdex_scheme::keys::LookupKeys;
use sealdex_text::query::Query;
use serde::{Deserialize, Serialize};

use super::wall_labels::WallLabels;
use crate::QUARANTINE_LABEL;
use crate::record::Record;

type ShortHash = [u8; 4];

/// As [`LabelTest::walls`], only equal labels pass. As one of [`LabelTest::terms`], it is padding.
const NO_HASH: ShortHash = [0; 4];
/// As [`LabelTest::walls`], the delete depended on no wall.
const ANY_WALLS: ShortHash = [u8::MAX; 4];

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct LabelTest {
    labels: ShortHash,
    /// Of all walls, and of the deleted version's terms that any of them denies.
    walls: ShortHash,
    /// A version with these terms matches the query, and what the rule requires.
    terms: [ShortHash; 2],
}

/// Returns terms of a record with `terms` that make any record match `query`, unless it has a negation or a
/// pattern.
fn list_sufficient_terms<'a>(query: &'a Query, terms: &HashSet<&[u8]>) -> Option<Vec<&'a [u8]>> {
    let list_terms = |part| list_sufficient_terms(part, terms);
    match query {
        Query::Term(term) => terms.contains(term.as_bytes()).then(|| vec![term.as_bytes()]),
        Query::All(parts) => {
            Some(parts.iter().map(list_terms).collect::<Option<Vec<_>>>()?.concat())
        }
        Query::Any(parts) => parts.iter().filter_map(list_terms).min_by_key(Vec::len),
        _ => None,
    }
}

/// A writer gains nothing from a collision, because it only adds to what a version must have.
fn hash_term(term: &[u8]) -> ShortHash {
    shorten_hash(blake3::hash(term).as_bytes())
}

fn shorten_hash(hash: &[u8]) -> ShortHash {
    hash.first_chunk()
        .copied()
        .expect("4 bytes")
        .clamp([0, 0, 0, 1], [u8::MAX, u8::MAX, u8::MAX, 0])
}

/// It has a key, so that no writer can choose labels that collide with those of a line.
fn hash_values(keys: &LookupKeys, values: &impl Serialize) -> ShortHash {
    // No keyword starts with this byte, because it is not UTF-8.
    let input = [&[0xfc], &codec::encode(values)[..]].concat();
    shorten_hash(&keys.digest_keyword(&input).0)
}

fn hash_labels(keys: &LookupKeys, record: &Record) -> ShortHash {
    let mut labels = record.list_labels();
    labels.sort_unstable();
    hash_values(keys, &labels)
}

fn is_walled(walls: &WallLabels, term: &str) -> bool {
    term == QUARANTINE_LABEL || walls.contains_term(term)
}

fn hash_walls(keys: &LookupKeys, walls: &WallLabels, record: &Record) -> ShortHash {
    let terms = record.get_header().iter_keywords().flat_map(str::from_utf8);
    let mut terms = Vec::from_iter(terms.filter(|term| is_walled(walls, term)));
    terms.sort_unstable();
    hash_values(keys, &(walls.compute_digest(None), terms))
}

/// What the deletes of one caller depend on, apart from their query.
pub(crate) struct LabelRule<'a> {
    keys: &'a LookupKeys,
    walls: &'a WallLabels,
    required: Query,
    has_denials: bool,
    /// Whether the importer knows each term that is denied, because a wall has it.
    denies_only_walls: bool,
}

impl<'a> LabelRule<'a> {
    pub fn new<'b>(
        (keys, walls): (&'a LookupKeys, &'a WallLabels),
        required: Query,
        mut denied: impl Iterator<Item = &'b Query> + Clone,
    ) -> Self {
        let has_denials = denied.clone().next().is_some();
        let denies_only_walls =
            denied.all(|query| matches!(query, Query::Term(term) if is_walled(walls, term)));
        Self { keys, walls, required, has_denials, denies_only_walls }
    }

    /// Returns the test for the delete of `old`. `query_test` is a result of [`LabelTest::from_query`].
    pub fn build_test(&self, old: &Record, query_test: Option<LabelTest>) -> LabelTest {
        let old = &old.upgrade();
        let mut test =
            query_test.unwrap_or(LabelTest::UNCONDITIONAL).require_match(&self.required, old);
        test.labels = hash_labels(self.keys, old);
        if !self.denies_only_walls {
            test.walls = NO_HASH;
        } else if self.has_denials && test.walls != NO_HASH {
            test.walls = hash_walls(self.keys, self.walls, old);
        }
        test
    }
}

impl LabelTest {
    const UNCONDITIONAL: Self = Self { labels: NO_HASH, walls: ANY_WALLS, terms: [NO_HASH; 2] };

    /// Returns the part of the test that follows from `query`, which tests only labels and matches `old`.
    pub fn from_query(query: &Query, old: &Record) -> Self {
        Self::UNCONDITIONAL.require_match(query, &old.upgrade())
    }

    fn require_match(mut self, query: &Query, old: &Record) -> Self {
        let terms = list_sufficient_terms(query, &old.get_header().iter_keywords().collect());
        let is_stored = terms.is_some_and(|terms| {
            terms.into_iter().map(hash_term).all(|hash| {
                let slot = self.terms.iter_mut().find(|own| [hash, NO_HASH].contains(own));
                slot.map(|slot| *slot = hash).is_some()
            })
        });
        Self { walls: if is_stored { self.walls } else { NO_HASH }, ..self }
    }

    /// Whether the delete would have removed `record` too. `walls` are the present ones.
    pub fn is_passed(&self, keys: &LookupKeys, walls: &WallLabels, record: &Record) -> bool {
        let has_term = |hash: &ShortHash| {
            *hash == NO_HASH
                || record.get_header().iter_keywords().any(|own| hash_term(own) == *hash)
        };
        self.labels == hash_labels(keys, record)
            || (self.walls == ANY_WALLS || self.walls == hash_walls(keys, walls, record))
                && self.terms.iter().all(has_term)
    }

    pub fn to_bytes(self) -> [u8; 16] {
        codec::encode(&self).try_into().expect("the encoding has 16 bytes")
    }

    pub fn from_bytes(bytes: [u8; 16]) -> Self {
        codec::decode(&bytes).expect("any 16 bytes are valid")
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;
    use sealdex_text::query::{Grammar, parse_query};

    use super::*;
    use crate::tests::start_cluster;
    use crate::{Body, Document, KeywordSet, Restriction};

    const LABELS: [&str; 7] = ["m:1", "m:2", "m:3", "w:1", "w:2", "t:1", QUARANTINE_LABEL];
    const QUERIES: [&str; 6] =
        ["m:1", "m:1 OR m:2", "m:1 t:1", "m:1 m:2 m:3", "m:2 NOT t:1", "m:* NOT w:1"];

    #[tokio::test]
    async fn only_a_version_that_the_delete_would_have_removed_passes() {
        let (_servers, client) = start_cluster(1).await;
        let (keys, walls) = (&client.0.cluster.keys, WallLabels::default());
        let parse_denied = |label: &str| KeywordSet::parse_denied(vec![label.into()], Grammar::V6);
        ["w:1", "w:2"].map(parse_denied).iter().for_each(|set| walls.replace_wall(None, Some(set)));
        let records = Vec::from_iter((0..1 << LABELS.len()).map(|bits| {
            let labels = LABELS.iter().enumerate().filter(|(index, _)| bits >> index & 1 == 1);
            let keywords = labels.map(|(_, &label)| label.to_owned()).collect();
            let body = Body::Text("lease".into());
            Record::encode(&Document { id: "a".into(), keywords, body }).unwrap()
        }));
        let (mut random, mut other_count) = (StdRng::seed_from_u64(1), 0);
        for _ in 0..60 {
            let mut restriction = Restriction::default();
            for label in LABELS {
                match (random.random_range(0..8), label) {
                    (0..=3, "w:1" | "w:2") | (0, "t:1") => {
                        restriction.add_denied(parse_denied(label))
                    }
                    (0..=3, QUARANTINE_LABEL) => {
                        restriction.add_denied(KeywordSet::parse_allowed(vec![label.into()]))
                    }
                    (1 | 2, _) => {
                        restriction.add_granted(KeywordSet::parse_allowed(vec![label.into()]))
                    }
                    _ => {}
                }
            }
            let query = QUERIES.choose(&mut random).filter(|_| random.random());
            let query = query.map(|query| parse_query(query).unwrap());
            let is_deleted = |record: &&Record| {
                restriction.allows_record(record) && query.iter().all(|query| record.matches(query))
            };
            let required = Query::all(restriction.iter_required());
            let rule = LabelRule::new((keys, &walls), required, restriction.iter_denied());
            for old in records.iter().filter(is_deleted).choose_multiple(&mut random, 4) {
                let query_test = query.as_ref().map(|query| LabelTest::from_query(query, old));
                let test = LabelTest::from_bytes(rule.build_test(old, query_test).to_bytes());
                assert!(test.is_passed(keys, &walls, old));
                let passed = records.iter().filter(|line| test.is_passed(keys, &walls, line));
                for line in passed {
                    assert!(
                        is_deleted(&line),
                        "{restriction:?} {query:?} {:?}",
                        line.list_labels()
                    );
                    other_count += usize::from(line.0 != old.0);
                }
            }
        }
        assert!(other_count > 1000, "{other_count}");
    }
}
