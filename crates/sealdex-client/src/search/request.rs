//! Validates a search and turns it into a query.

use std::borrow::Cow;

use sealdex_protocol::limits::{MAX_PAGE_IDS, MAX_SEARCH_KEYWORDS};
use sealdex_scheme::keys::{Keys, KeywordDigest};
use sealdex_scheme::segment::Query;
use smallvec::SmallVec;

use super::paging::Page;
use crate::document::validate_keyword;
use crate::error::{Error, Result, check_limit};
use crate::snapshot::CatalogView;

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

pub(super) struct PreparedSearch {
    /// Normalized keywords, for the tail.
    keywords: Vec<String>,
    any_of: Vec<Vec<String>>,
    pub exclude: Vec<String>,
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
        let SearchRequest { mut keywords, mut any_of, mut exclude, limit, cursor, trace } = request;
        let mut query = Query::from_keywords(digest_keywords(keys, "keywords", &mut keywords)?);
        for group in &mut any_of {
            if group.is_empty() {
                return Err(Error::from_input("any_of", "must not contain an empty group"));
            }
            query.groups.push(digest_keywords(keys, "any_of", group)?[..].into());
        }
        if query.groups.is_empty() {
            return Err(Error::from_input(
                "keywords",
                "must contain at least one keyword to match",
            ));
        }
        query.groups.sort_unstable();
        query.excluded = digest_keywords(keys, "exclude", &mut exclude)?.to_vec();
        let page = Page::parse(keys, limit, cursor.as_deref())?;
        Ok(Self { keywords, any_of, exclude, query, page, is_traced: trace })
    }

    /// Returns the groups of which a match has at least one keyword each.
    pub fn list_groups(&self) -> impl Iterator<Item = &[String]> {
        self.keywords.chunks(1).chain(self.any_of.iter().map(Vec::as_slice))
    }

    /// Estimates the search's CPU time in nanoseconds. Shards are random samples of the documents,
    /// so the largest run stands for all.
    pub fn estimate_cost(&self, catalog: &CatalogView) -> u64 {
        let Some(largest) = catalog.runs.get(catalog.largest_run_index) else { return 0 };
        let cost = largest.get_reader().map_or(0, |reader| reader.estimate_cost(&self.query));
        cost.saturating_mul(catalog.stored_document_count)
            / u64::from(largest.descriptor.document_count)
    }
}

/// Normalizes `keywords` in place, and returns their distinct digests.
fn digest_keywords(
    keys: &Keys,
    field: &str,
    keywords: &mut [String],
) -> Result<SmallVec<[KeywordDigest; 4]>> {
    let mut digests = SmallVec::<[_; 4]>::new();
    for keyword in keywords {
        match validate_keyword(field, keyword)? {
            Cow::Borrowed(normalized) if normalized.len() == keyword.len() => {}
            normalized => *keyword = normalized.into_owned(),
        }
        digests.push(keys.digest_keyword(keyword.as_bytes()));
    }
    // Servers see the order of the tokens, so it must not depend on the plaintext.
    digests.sort_unstable();
    digests.dedup();
    Ok(digests)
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
        let Query { groups, excluded } = PreparedSearch::new(&keys, request).unwrap().query;
        assert_eq!(groups.len(), 11);
        assert!(groups.is_sorted() && excluded.is_sorted());
        assert!(groups.iter().all(|group| group.is_sorted()));
    }
}
