//! The parsed keywords of walls, groups and API keys.

use std::sync::{Arc, OnceLock};

use foldhash::{HashMap, HashSet};
use sealdex_scheme::keys::LookupKeys;
use sealdex_text::normalize_keyword;
use sealdex_text::query::{Grammar, Query, parse_denied_keyword, parse_rule_coverage};

use crate::document::{FOLDER_PREFIX, build_unverified_label, validate_keywords};
use crate::formula::Wall;
use crate::record::relation::{WallId, build_inherited_wall_term, compute_wall_id};
use crate::{Error, Result};

/// The parsed keywords of one wall, group or API key. Clones share them.
#[derive(Clone, Debug, Default)]
pub struct KeywordSet(Arc<ParsedKeywords>);

#[derive(Debug, Default)]
struct ParsedKeywords {
    keywords: Vec<String>,
    queries: Box<[Query]>,
    walls: OnceLock<Box<[Wall]>>,
}

impl KeywordSet {
    /// Normalizes and validates required or granted `keywords`, which match only labels.
    pub fn from_allowed(keywords: &[String]) -> Result<Self> {
        Ok(Self::parse_allowed(validate_keywords("require", keywords)?))
    }

    /// Validates denied `keywords`. Each covers everything that it may have been
    /// meant as, such as both labels of `matter:a|matter:b`, and is refused if that is unknown.
    pub fn from_denied(keywords: &[String], grammar: Grammar) -> Result<Self> {
        validate_keywords("deny", keywords)?;
        match keywords.iter().find_map(|keyword| parse_denied_keyword(keyword, grammar).err()) {
            Some(error) => Err(Error::from_input("deny", error.to_string())),
            None => Ok(Self::parse_denied(keywords.to_vec(), grammar)),
        }
    }

    /// Like [`Self::from_allowed`], for `keywords` that were validated when they were stored.
    /// A folder that the sender of a message may have chosen allows nothing.
    pub fn parse_allowed(keywords: Vec<String>) -> Self {
        let build_query = |keyword: &String| match keyword.starts_with(FOLDER_PREFIX) {
            true => Query::all([
                Query::from_label(keyword),
                !Query::from_label(&build_unverified_label(keyword)),
            ]),
            false => Query::from_label(keyword),
        };
        let queries = keywords.iter().map(build_query).collect();
        Self(Arc::new(ParsedKeywords { keywords, queries, walls: OnceLock::new() }))
    }

    /// Like [`Self::from_denied`], for `keywords` that were validated when they were stored.
    pub fn parse_denied(keywords: Vec<String>, grammar: Grammar) -> Self {
        let mut queries = Vec::new();
        for (query, wall_id) in keywords.iter().flat_map(|keyword| list_denials(keyword, grammar)) {
            queries.push(query);
            queries.extend(wall_id.map(|id| Query::Term(build_inherited_wall_term(&id))));
        }
        let mut distinct = HashSet::default();
        queries.retain(|query| distinct.insert(query.clone()));
        let queries = queries.into();
        let keywords = keywords.iter().map(|next| normalize_keyword(next).into_owned()).collect();
        Self(Arc::new(ParsedKeywords { keywords, queries, walls: OnceLock::new() }))
    }

    /// Returns a query for each meaning of a keyword.
    pub fn get_queries(&self) -> &[Query] {
        &self.0.queries
    }

    pub(super) fn get_keywords(&self) -> &[String] {
        &self.0.keywords
    }

    pub(super) fn get_walls(&self, keys: &LookupKeys) -> &[Wall] {
        self.0.walls.get_or_init(|| build_walls(keys, self.0.queries.iter()))
    }
}

/// Returns the alternatives that the denied `keyword` covers. Each that depends on a text has the ID
/// under which the members of a container inherit it. That of a word is the same in every keyword.
pub(crate) fn list_denials(keyword: &str, grammar: Grammar) -> Vec<(Query, Option<WallId>)> {
    // Only an update that an older version logged has an invalid keyword, and took it literally.
    let queries = parse_rule_coverage(keyword, grammar)
        .unwrap_or_else(|_| vec![Query::from_keyword(keyword)]);
    let keyword = &*normalize_keyword(keyword);
    let add_id = |query: Query| {
        let name = if let Query::Term(term) = &query { term.as_str() } else { keyword };
        let wall_id = query.has_leaf(Query::depends_on_analysis).then(|| compute_wall_id(name));
        (query, wall_id)
    };
    queries.into_iter().flat_map(list_covering_queries).map(add_id).collect()
}

/// Returns the alternatives of `query`, in which each label also matches those that stand for it.
fn list_covering_queries(query: Query) -> Vec<Query> {
    match query.include_term_variants().include_cut_passages() {
        Query::Any(alternatives) => alternatives,
        query => vec![query],
    }
}

impl PartialEq for KeywordSet {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
            || self.0.keywords == other.0.keywords && self.0.queries == other.0.queries
    }
}

/// Denied sets that apply to nearly every caller, so their terms are merged only once.
#[derive(Debug, Default)]
pub struct SharedSets {
    pub(super) sets: Vec<KeywordSet>,
    /// The number of occurrences of each query that is one term.
    pub(super) term_counts: HashMap<Query, usize>,
    /// The other queries, each with the index of its set.
    pub(super) compound_queries: Vec<(usize, Query)>,
    pub(super) term_walls: OnceLock<Box<[Wall]>>,
}

impl SharedSets {
    /// Indexes the queries of `sets`.
    pub fn new(sets: Vec<KeywordSet>) -> Self {
        let mut shared = Self { sets, ..Self::default() };
        for (index, set) in shared.sets.iter().enumerate() {
            for query in set.get_queries().iter().cloned() {
                match query {
                    Query::Term(_) => *shared.term_counts.entry(query).or_default() += 1,
                    _ => shared.compound_queries.push((index, query)),
                }
            }
        }
        shared
    }

    /// Returns the argument of [`Self::new`].
    pub fn get_sets(&self) -> &[KeywordSet] {
        &self.sets
    }

    /// Returns the terms that only the sets at `indexes` have.
    pub(super) fn iter_exclusive_terms(&self, indexes: &[usize]) -> impl Iterator<Item = &Query> {
        let mut counts = HashMap::<_, usize>::default();
        for query in indexes.iter().flat_map(|&index| self.sets[index].get_queries()) {
            *counts.entry(query).or_default() += 1;
        }
        counts.retain(|&query, count| self.term_counts.get(query) == Some(count));
        counts.into_keys()
    }
}

pub(super) fn build_walls<'a>(
    keys: &LookupKeys,
    queries: impl Iterator<Item = &'a Query>,
) -> Box<[Wall]> {
    Wall::merge_walls(Vec::from_iter(queries.map(|query| Wall::new(keys, query))).iter())
}
