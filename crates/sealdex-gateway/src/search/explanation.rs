//! Finds the terms that make a search's result empty, and suggests other spellings of them.

use std::ops::Range;

use futures::StreamExt;
use rand::seq::SliceRandom;
use sealdex_api::SearchBody;
use sealdex_client::{Client, SearchRequest, SearchResults};
use sealdex_text::query::{Correction, Query, Stemming, list_required_operands};

use crate::error::ApiError;
use crate::limits::MAX_EXPLAINED_TERMS;
use crate::search::query_parsing::parse_stemming;
use crate::search::request::build_label_queries;

/// The parts of one search that every match must satisfy.
pub(crate) struct RequiredTerms {
    terms: Vec<(WrittenTerm, Query)>,
    typed_query: String,
    stemming: Stemming,
}

struct WrittenTerm {
    text: String,
    /// Where the field `query` has it.
    span: Option<Range<usize>>,
}

/// The fields of a reply that say why it is empty.
#[derive(Default)]
pub(crate) struct Explanation {
    pub unmatched_terms: Option<Vec<String>>,
    pub suggested_query: Option<String>,
}

impl RequiredTerms {
    pub fn new(body: &SearchBody) -> Result<Self, ApiError> {
        let stemming = parse_stemming(body.stemming, body.language.as_deref())?;
        let keywords = body.keywords.iter().flatten().map(std::slice::from_ref);
        let groups = keywords.chain(body.any_of.iter().flatten().map(Vec::as_slice)).map(|group| {
            (
                WrittenTerm { text: group.join("|"), span: None },
                Query::any(group.iter().map(|keyword| stemming.lower_keyword(keyword))),
            )
        });
        let labels = body.labels.iter().flatten();
        let labels = labels.map(|label| WrittenTerm { text: label.clone(), span: None });
        let groups = groups.chain(labels.zip(build_label_queries(body)?));
        let typed_query = body.query.clone().unwrap_or_default();
        let typed = list_required_operands(&typed_query, stemming).into_iter().flatten();
        let typed = typed.map(|(span, query)| {
            (WrittenTerm { text: typed_query[span.clone()].to_owned(), span: Some(span) }, query)
        });
        let terms = groups.chain(typed).take(MAX_EXPLAINED_TERMS).collect();
        Ok(Self { terms, typed_query, stemming })
    }

    /// Explains why `search` has no match. The messages of further searches are added to the trace
    /// of `explained`, its results.
    pub async fn explain_results(
        self,
        client: &Client,
        search: SearchRequest,
        explained: &mut SearchResults,
    ) -> Result<Explanation, ApiError> {
        let (terms, queries): (Vec<_>, Vec<_>) = self.terms.into_iter().unzip();
        let indexes = find_unmatched(client, queries, &search, explained).await?;
        let spans = Vec::from_iter(indexes.iter().filter_map(|&index| terms[index].span.clone()));
        let correction = Correction::new(&self.typed_query, &spans);
        let (spellings, mut suggested_query) = (correction.list_spellings(), None);
        // A refusal of the count must not fail the search.
        if !spellings.is_empty()
            && let Ok(counts) =
                client.count_sampled_texts(spellings, search.restriction, search.caller_limit).await
        {
            suggested_query = correction.correct_query(&counts, self.stemming);
        }
        let texts = indexes.into_iter().map(|index| terms[index].text.clone());
        Ok(Explanation { unmatched_terms: Some(texts.collect()), suggested_query })
    }
}

/// Returns the ascending indexes of those `queries` that match nothing by themselves. They are searched
/// under the restriction of `search`, so the answer reveals nothing behind a wall.
async fn find_unmatched(
    client: &Client,
    queries: Vec<Query>,
    search: &SearchRequest,
    explained: &mut SearchResults,
) -> Result<Vec<usize>, ApiError> {
    if search.exclude.is_empty() && queries == search.query.as_slice() {
        return Ok(vec![0]);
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
    Ok(unmatched)
}
