//! Finds the terms that make a search's result empty.

use futures::StreamExt;
use rand::seq::SliceRandom;
use sealdex_api::SearchBody;
use sealdex_client::{Client, SearchRequest, SearchResults};
use sealdex_text::query::{Query, list_required_operands};

use crate::error::ApiError;
use crate::limits::MAX_EXPLAINED_TERMS;
use crate::search::query_parsing::parse_stemming;

/// The parts of one search that every match must satisfy, as they were written.
pub(crate) struct RequiredTerms(Vec<(String, Query)>);

impl RequiredTerms {
    pub fn new(body: &SearchBody) -> Result<Self, ApiError> {
        let stemming = parse_stemming(body.stemming, body.language.as_deref())?;
        let keywords = body.keywords.iter().flatten().map(std::slice::from_ref);
        let groups = keywords.chain(body.any_of.iter().flatten().map(Vec::as_slice)).map(|group| {
            (
                group.join("|"),
                Query::any(group.iter().map(|keyword| stemming.lower_keyword(keyword))),
            )
        });
        let typed =
            body.query.iter().flat_map(|query| list_required_operands(query, stemming)).flatten();
        let typed = typed.map(|(text, query)| (text.to_owned(), query));
        Ok(Self(groups.chain(typed).take(MAX_EXPLAINED_TERMS).collect()))
    }

    /// Returns the terms that match nothing by themselves, given that `search` has no match. They
    /// are searched under its restriction, so the answer reveals nothing behind a wall. Their
    /// messages are added to the trace of `explained`, the results of `search`.
    pub async fn find_unmatched(
        self,
        client: &Client,
        search: SearchRequest,
        explained: &mut SearchResults,
    ) -> Result<Vec<String>, ApiError> {
        let (texts, queries): (Vec<_>, Vec<_>) = self.0.into_iter().unzip();
        if search.exclude.is_empty() && queries == search.query.as_slice() {
            return Ok(texts);
        }
        // A scan of a term by itself would link its token to the probes of the search before it.
        let mut open_terms = Vec::new();
        for (index, query) in queries.into_iter().enumerate() {
            if !client.has_sampled_match(&query, &search.restriction).await {
                open_terms.push((index, query));
            }
        }
        // Traced searches run in turn, without the shuffle of a batch, and servers see their order.
        open_terms.shuffle(&mut rand::rng());
        let (indexes, queries): (Vec<_>, Vec<_>) = open_terms.into_iter().unzip();
        let mut results = client.search_many(queries.into_iter().map(|query| SearchRequest {
            query: Some(query),
            restriction: search.restriction.clone(),
            limit: Some(1),
            skip_count: true,
            allow_outdated: search.allow_outdated,
            trace: search.trace,
            caller_limit: search.caller_limit.clone(),
            ..SearchRequest::default()
        }))?;
        let mut unmatched = Vec::new();
        for index in indexes {
            // By itself a term can be too expensive or outdated, which must not fail the search.
            let Some(Ok(term_results)) = results.next().await else { continue };
            if term_results.count() == 0 {
                unmatched.push(index);
            }
            explained.append_trace(term_results);
        }
        unmatched.sort_unstable();
        Ok(unmatched.into_iter().map(|index| texts[index].clone()).collect())
    }
}
