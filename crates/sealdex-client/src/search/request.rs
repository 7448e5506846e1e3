//! Stage 1: validates a search and combines its fields into one query.

use std::mem::take;
use std::sync::Arc;

use sealdex_protocol::limits::{MAX_PAGE_IDS, MAX_SEARCH_KEYWORDS};
use sealdex_scheme::keys::LookupKeys;
use sealdex_text::query::{Query, Stemming};
use serde::{Deserialize, Serialize};

use super::collector::{FacetCollector, FacetRequest};
use super::cursor::{FieldOrder, FieldPosition, Position, RankedPosition, SortOrder};
use super::permits::LargeSearchLimit;
use super::ranking::RankedQuery;
use crate::Restriction;
use crate::containers::selects_hidden_documents;
use crate::document::validate_keyword;
use crate::error::{Error, Result, check_limit};
use crate::snapshot::{CapturedSnapshot, CatalogView};

/// A query with more terms does not join a batch.
const MAX_BATCHED_TERMS: usize = 64;
/// A word has up to about this many forms.
const FORMS_PER_KEYWORD: usize = 32;

/// A search. A match satisfies all of its fields, of which one must select documents.
#[derive(Clone, Debug, Default)]
pub struct SearchRequest {
    /// A match has all of these.
    pub keywords: Vec<String>,
    /// A match has at least one keyword of each group.
    pub any_of: Vec<Vec<String>>,
    /// A match has none of these.
    pub exclude: Vec<String>,
    /// Whether the words in those three fields match their other forms.
    pub stemming: Stemming,
    /// A match satisfies this query.
    pub query: Option<Query>,
    /// The documents that the caller may access. Unlike `exclude`, its denied keywords cost almost
    /// nothing after their first use.
    pub restriction: Restriction,
    /// The size of a page. Without it, every ID is returned.
    pub limit: Option<usize>,
    /// Where the previous page ended.
    pub cursor: Option<String>,
    /// The order of the IDs.
    pub sort: SortOrder,
    /// Only for [`SortOrder::Field`].
    pub field_order: FieldOrder,
    /// Whether [`SearchResults::count`](crate::SearchResults::count) covers only the returned IDs.
    /// The search then stops when its page is full.
    pub skip_count: bool,
    /// Whether whole words are searched among those that an older version read from a file, instead
    /// of waiting until the file is indexed again.
    pub allow_outdated: bool,
    /// Whether a range or a date waits for the rewrite of the previous release's runs, in which it has
    /// that release's meaning. Set it before changing or exporting the matches.
    pub requires_current_runs: bool,
    /// What to count among all matches, for [`SearchResults::facets`](crate::SearchResults::facets).
    pub facets: Option<FacetRequest>,
    /// Whether the versions on a page can be read: see [`SearchResults::take_hits`](crate::SearchResults::take_hits).
    pub keeps_hits: bool,
    /// Whether to record what the servers receive, for [`SearchResults::trace`](crate::SearchResults).
    pub trace: bool,
    /// Bounds the expensive searches of one user.
    pub caller_limit: Option<Arc<LargeSearchLimit>>,
    /// The snapshot to search instead of the current one. See [`Client::pin_snapshot`](crate::Client::pin_snapshot).
    pub snapshot: Option<Arc<CapturedSnapshot>>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct PreparedSearch {
    /// Includes the required keywords of the caller's restriction.
    pub query: Query,
    /// An owner receives its walls separately, and has no tail to apply it to.
    #[serde(skip)]
    pub restriction: Restriction,
    /// Whether containers and the records of deleted members can match.
    pub includes_hidden: bool,
    /// `None` for all IDs, in any order.
    pub page: Option<Page>,
    pub facets: Option<FacetCollector>,
    /// Only for [`SortOrder::Relevance`].
    pub ranked: Option<Arc<RankedQuery>>,
    /// Takes the place of [`Page::after`] in that order.
    pub ranked_after: Option<RankedPosition>,
    /// Only for [`SortOrder::Field`], with what takes the place of [`Page::after`].
    pub field_order: Option<Box<(FieldOrder, Option<FieldPosition>)>>,
    pub allows_outdated: bool,
    pub requires_current_runs: bool,
    /// Whether the shape of the search, which servers see anyway, lets it join a batch.
    pub is_batchable: bool,
    pub is_traced: bool,
    /// Whether the results of a search without a page have the matches instead of their IDs.
    pub keeps_matches: bool,
    /// Only for a search that joins no batch.
    #[serde(skip)]
    pub pinned: Option<Arc<CapturedSnapshot>>,
    pub keeps_hits: bool,
    #[serde(skip)]
    pub caller_limit: Option<Arc<LargeSearchLimit>>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Page {
    pub limit: usize,
    pub order: SortOrder,
    /// The last match of the previous page.
    pub after: Option<Position>,
    pub skip_count: bool,
}

impl SearchRequest {
    /// Removes the fields that select documents, and returns them as one query.
    pub(crate) fn take_query(&mut self) -> Result<Query> {
        let (keywords, exclude) = (take(&mut self.keywords), take(&mut self.exclude));
        let any_of = take(&mut self.any_of);
        let alternative_count: usize = any_of.iter().map(Vec::len).sum();
        check_limit(
            "keywords",
            keywords.len() + alternative_count + exclude.len(),
            MAX_SEARCH_KEYWORDS / if self.stemming.is_implicit { FORMS_PER_KEYWORD } else { 1 },
        )?;
        let mut parts = convert_keywords("keywords", &keywords, self.stemming)?;
        for group in &any_of {
            if group.is_empty() {
                return Err(Error::from_input("any_of", "must not contain an empty group"));
            }
            parts.push(Query::any(convert_keywords("any_of", group, self.stemming)?));
        }
        parts.extend(
            convert_keywords("exclude", &exclude, self.stemming)?.into_iter().map(|part| !part),
        );
        parts.extend(self.query.take());
        let query = Query::all(parts);
        if !query.is_bounded() {
            return Err(Error::from_input(
                "keywords",
                "must contain at least one keyword to match",
            ));
        }
        Ok(query)
    }
}

impl PreparedSearch {
    pub fn new(keys: &LookupKeys, mut request: SearchRequest) -> Result<Self> {
        let mut query = request.take_query()?;
        let SearchRequest { restriction, limit, sort, .. } = request;
        check_limit("limit", limit.unwrap_or(0), MAX_PAGE_IDS)?;
        let includes_hidden = selects_hidden_documents(&query);
        let ranked = (sort == SortOrder::Relevance).then(|| RankedQuery::new(&query));
        if restriction.get_required_set().is_some() || !restriction.get_granted_sets().is_empty() {
            query = Query::all(restriction.iter_required().chain([query]));
        }

        let ranked = ranked.map(|ranked| Arc::new(ranked.locate_terms(keys, &query, &restriction)));
        let mut field_order = None;
        let (after, ranked_after) = match (&request.cursor, &ranked) {
            (cursor, _) if sort == SortOrder::Field => {
                let order = request.field_order.validate()?;
                let after =
                    cursor.as_ref().map(|text| FieldPosition::parse_cursor(keys, &order, text));
                field_order = Some(Box::new((order, after.transpose()?)));
                (None, None)
            }
            (None, _) => (None, None),
            (Some(cursor), None) => (Some(Position::parse_cursor(keys, sort, cursor)?), None),
            (Some(cursor), Some(ranked)) => {
                (None, Some(RankedPosition::parse_cursor(keys, &ranked.terms, cursor)?))
            }
        };
        let is_paged = limit.is_some() || after.is_some() || sort != SortOrder::Hash;
        let limit = limit.unwrap_or(usize::MAX);
        Ok(Self {
            restriction,
            includes_hidden,
            page: is_paged.then_some(Page {
                limit,
                order: sort,
                after,
                skip_count: request.skip_count,
            }),
            facets: request.facets.map(FacetCollector::new).transpose()?,
            ranked,
            ranked_after,
            field_order,
            allows_outdated: request.allow_outdated,
            requires_current_runs: request.requires_current_runs,
            is_batchable: query.count_leaves() <= MAX_BATCHED_TERMS
                && !request.trace
                && request.snapshot.is_none(),
            is_traced: request.trace,
            keeps_matches: false,
            pinned: request.snapshot,
            keeps_hits: request.keeps_hits,
            caller_limit: request.caller_limit,
            query,
        })
    }

    /// Whether the search is for a page in date order.
    pub fn needs_tail_dates(&self) -> bool {
        self.page.is_some_and(|page| page.order == SortOrder::Date)
    }

    /// Refuses the search if it needs facet indexes and a run of `catalog` has none. Every run counts,
    /// so that the refusal does not show where hidden documents match.
    pub fn check_facet_indexes(&self, catalog: &CatalogView) -> Result<()> {
        let tests_field = |leaf: &Query| matches!(leaf, Query::Exists(Some(_)));
        if self.facets.is_none() && self.field_order.is_none() && !self.query.has_leaf(tests_field)
        {
            return Ok(());
        }
        catalog.runs.iter().try_for_each(|run| run.get_index().get_facet_index().map(drop))
    }

    /// Refuses the search if its prefixes are too short for `document_count` documents.
    pub fn check_prefix_lengths(&self, document_count: u64) -> Result<()> {
        let outcome = self.query.check_prefix_lengths(document_count);
        outcome.map_err(|error| Error::from_input("query", error.to_string()))
    }
}

fn convert_keywords(field: &str, keywords: &[String], stemming: Stemming) -> Result<Vec<Query>> {
    keywords
        .iter()
        .map(|keyword| {
            // Normalization would turn `Acme™` into `acmetm`.
            validate_keyword(field, keyword).map(|_| stemming.lower_keyword(keyword))
        })
        .collect()
}
