//! Validates a search and turns it into a query.

use compact_str::CompactString;
use sealdex_protocol::limits::{MAX_PAGE_IDS, MAX_SEARCH_KEYWORDS};
use sealdex_scheme::keys::{Keys, KeywordDigest};
use sealdex_scheme::segment::{FENCE_INTERVAL, Query};
use smallvec::SmallVec;

use super::paging::Page;
use crate::document::validate_keyword;
use crate::error::{Error, Result, check_limit};
use crate::snapshot::CatalogView;

/// A search whose estimated cost in nanoseconds is higher, for each server in the cluster, runs by
/// itself on its own connections. The messages that this adds grow with the cluster.
const MAX_BATCHED_COST_PER_SERVER: u64 = 200_000;

/// A search. It needs at least one of `keywords` or one group in `any_of`.
#[derive(Clone, Debug, Default)]
pub struct SearchRequest {
    /// A match has all of these.
    pub keywords: Vec<String>,
    /// A match has at least one keyword of each group.
    pub any_of: Vec<Vec<String>>,
    /// A match has none of these.
    pub exclude: Vec<String>,
    /// The size of a page. Without it, every ID is returned, in no particular order.
    pub limit: Option<usize>,
    /// Where the previous page ended.
    pub cursor: Option<String>,
    /// Whether to record what the servers receive, for [`SearchResults::trace`](crate::SearchResults).
    pub trace: bool,
}

type Keywords = SmallVec<[CompactString; 4]>;

/// A typical search owns no heap memory, so the thread of its batch reads and frees none.
pub(super) struct PreparedSearch {
    /// Normalized keywords, for the tail.
    keywords: Keywords,
    any_of: Vec<Keywords>,
    pub exclude: Vec<CompactString>,
    /// Their digests, for the segments.
    pub query: Query,
    pub page: Option<Page>,
    pub is_traced: bool,
}

impl PreparedSearch {
    pub fn new(keys: &Keys, request: SearchRequest) -> Result<Self> {
        let alternative_count: usize = request.any_of.iter().map(Vec::len).sum();
        let keyword_count = request.keywords.len() + alternative_count + request.exclude.len();
        check_limit("keywords", keyword_count, MAX_SEARCH_KEYWORDS)?;
        check_limit("limit", request.limit.unwrap_or(0), MAX_PAGE_IDS)?;
        let keywords = normalize_keywords("keywords", &request.keywords)?;
        let digests = digest_keywords(keys, &keywords);
        let mut any_of = Vec::with_capacity(request.any_of.len());
        for group in &request.any_of {
            if group.is_empty() {
                return Err(Error::from_input("any_of", "must not contain an empty group"));
            }
            any_of.push(normalize_keywords("any_of", group)?);
        }
        let alternatives = Vec::from_iter(any_of.iter().map(|group| digest_keywords(keys, group)));
        let mut groups: SmallVec<[_; 8]> =
            digests.chunks(1).chain(alternatives.iter().map(SmallVec::as_slice)).collect();
        if groups.is_empty() {
            return Err(Error::from_input(
                "keywords",
                "must contain at least one keyword to match",
            ));
        }
        groups.sort_unstable();
        let exclude = normalize_keywords("exclude", &request.exclude)?;
        let query = Query::new(&groups, &digest_keywords(keys, &exclude));
        let page = Page::parse(keys, request.limit, request.cursor.as_deref())?;
        Ok(Self {
            keywords,
            any_of,
            exclude: exclude.into_vec(),
            query,
            page,
            is_traced: request.trace,
        })
    }

    /// Returns the groups of which a match has at least one keyword each.
    pub fn list_groups(&self) -> impl Iterator<Item = &[CompactString]> + Clone {
        self.keywords.chunks(1).chain(self.any_of.iter().map(SmallVec::as_slice))
    }

    /// Returns the estimated cost, or `None` if the search must run by itself.
    pub fn estimate_batched_cost(&self, catalog: &CatalogView, server_count: u32) -> Option<u64> {
        let max_cost = MAX_BATCHED_COST_PER_SERVER * u64::from(server_count);
        Some(self.estimate_cost(catalog)).filter(|&cost| cost <= max_cost && !self.is_traced)
    }

    /// Estimates the search's CPU time in nanoseconds. Shards are random samples of the documents,
    /// so the largest run stands for all.
    fn estimate_cost(&self, catalog: &CatalogView) -> u64 {
        let Some(largest) = catalog.runs.get(catalog.largest_run_index) else { return 0 };
        let Some(reader) = largest.get_reader() else { return 0 };
        reader.prefetch_counts(&self.query);
        let scale =
            catalog.stored_document_count as f64 / f64::from(largest.descriptor.document_count);
        // The window of a page is rounded to fences at both ends.
        let max_id_count = self.page.map_or(u32::MAX, |page| {
            ((page.limit as f64 / scale) as u32).saturating_add(2 * FENCE_INTERVAL)
        });
        (reader.estimate_cost(&self.query, max_id_count) as f64 * scale) as u64
    }
}

fn normalize_keywords(field: &str, keywords: &[String]) -> Result<Keywords> {
    keywords.iter().map(|keyword| Ok(validate_keyword(field, keyword)?.into())).collect()
}

/// Returns the distinct digests of the normalized `keywords`.
fn digest_keywords(keys: &Keys, keywords: &Keywords) -> SmallVec<[KeywordDigest; 4]> {
    let mut digests: SmallVec<_> =
        keywords.iter().map(|keyword| keys.digest_keyword(keyword.as_bytes())).collect();
    // Servers see the order of the tokens, so it must not depend on the plaintext.
    digests.sort_unstable();
    digests.dedup();
    digests
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn query_is_ordered_by_digest_and_not_by_keyword() {
        let list_years = |years: std::ops::Range<u32>| years.map(|year| year.to_string()).collect();
        let request = SearchRequest {
            keywords: list_years(1990..2000),
            any_of: vec![list_years(2000..2010)],
            exclude: list_years(2010..2020),
            ..SearchRequest::default()
        };
        let keys = Keys::new(&crate::MasterKey::from_bytes([1; 32]), [0; 16]);
        let sort_digests = |keywords: &[String]| {
            let mut digests = Vec::from_iter(
                keywords.iter().map(|keyword| keys.digest_keyword(keyword.as_bytes())),
            );
            digests.sort();
            digests
        };
        let mut groups = Vec::from_iter(request.keywords.chunks(1).map(sort_digests));
        groups.push(sort_digests(&request.any_of[0]));
        groups.sort();
        let expected = Query::new(&groups, &sort_digests(&request.exclude));
        assert_eq!(PreparedSearch::new(&keys, request).unwrap().query, expected);
    }
}
