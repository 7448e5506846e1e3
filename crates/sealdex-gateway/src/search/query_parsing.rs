//! Parses the queries of one request. A range makes a query thousands of times larger than its text,
//! so each result is charged before the next is parsed, and much work leaves the request's thread.

use sealdex_text::query::{Condition, Pattern, Query, Stemming, parse_stemmed_query};

use crate::context::RequestContext;
use crate::error::ApiError;

/// A longer query is parsed in a computation slot.
const MAX_INLINE_QUERY_BYTES: usize = 1 << 10;
/// Once the parsed queries of a request are charged this much, the others are too.
const MAX_INLINE_MEMORY_BYTES: usize = 256 << 10;
/// A query exists in the request, in the prepared search and in the search's plan.
const COPY_COUNT: usize = 3;

/// Counts what the parsed queries of one request hold.
pub(crate) struct QueryParser {
    json_memory_bytes: usize,
    query_memory_bytes: usize,
}

impl QueryParser {
    /// The request's body must have been read.
    pub fn new(context: &mut RequestContext) -> Self {
        Self { json_memory_bytes: context.get_permit().get_reserved_bytes(), query_memory_bytes: 0 }
    }

    /// Runs `parse`, which parses a query of `text_bytes`, and charges the request for the query that
    /// `get_query` finds in its result.
    pub async fn parse_and_charge<T: Send + 'static>(
        &mut self,
        context: &mut RequestContext,
        text_bytes: usize,
        parse: impl FnOnce() -> Result<T, ApiError> + Send + 'static,
        get_query: fn(&T) -> Option<&Query>,
    ) -> Result<T, ApiError> {
        let is_inline = text_bytes <= MAX_INLINE_QUERY_BYTES
            && self.query_memory_bytes <= MAX_INLINE_MEMORY_BYTES;
        let parsed = match is_inline {
            true => parse()?,
            false => Box::pin(context.get_user_share().run_blocking(parse)).await??,
        };
        self.query_memory_bytes += get_query(&parsed).map_or(0, estimate_query_memory);
        context.get_permit().reserve_memory(self.json_memory_bytes + self.query_memory_bytes)?;
        Ok(parsed)
    }
}

/// Parses the fields `stemming` and `language` of a request.
pub(crate) fn parse_stemming(
    stemming: Option<bool>,
    language: Option<&str>,
) -> Result<Stemming, ApiError> {
    let language = language.map(str::parse).transpose();
    let language =
        language.map_err(|error| ApiError::invalid_input(format!("language {error}")))?;
    Ok(Stemming { language: language.unwrap_or_default(), is_implicit: stemming == Some(true) })
}

/// Parses the field `query` of a request. Returns `None` if it is absent or blank.
pub(crate) fn parse_query_field(
    text: Option<&str>,
    stemming: Stemming,
) -> Result<Option<Query>, ApiError> {
    let Some(text) = text.filter(|text| !text.trim().is_empty()) else { return Ok(None) };
    let query = parse_stemmed_query(text, stemming);
    let query = query.map_err(|error| ApiError::invalid_input(error).with_location("query"))?;
    query.check_repetitions().map_err(|error| ApiError::invalid_input(format!("query {error}")))?;
    Ok(Some(query))
}

fn estimate_query_memory(query: &Query) -> usize {
    let mut memory_bytes = 0;
    query.visit_leaves(&mut |leaf| {
        memory_bytes += size_of::<Query>();
        match leaf {
            Query::Term(term) | Query::Prefix(term) => memory_bytes += term.len(),
            Query::Check(check) => {
                if let Condition::Pattern(pattern) = &check.0 {
                    memory_bytes += estimate_pattern_memory(pattern);
                }
            }
            _ => {}
        }
    });
    COPY_COUNT * memory_bytes
}

fn estimate_pattern_memory(pattern: &Pattern) -> usize {
    size_of::<Pattern>() + pattern.get_parts().iter().map(estimate_pattern_memory).sum::<usize>()
}
