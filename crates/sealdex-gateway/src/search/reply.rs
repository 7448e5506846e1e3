//! The JSON of one search's results, written whole or streamed.

use std::collections::HashSet;

use sealdex_api::{DuplicateGroup, Hit, ReplyEncoder, ReplySummary, SearchBody};
use sealdex_client::{Client, SearchRequest, SearchResults};
use sealdex_text::query::{Query, QueryHint, list_hints};
use serde_json::json;

use crate::access::Caller;
use crate::admission::RequestClass;
use crate::context::RequestContext;
use crate::error::ApiError;
use crate::response::BodyWriter;
use crate::search::explanation::{Explanation, RequiredTerms};
use crate::search::facets::FacetNames;
use crate::search::hits::{HitOptions, HitReader};
use crate::search::matches::{include_families, resolve_family};
use crate::search::query_parsing::QueryParser;
use crate::search::request::{build_search_request, resolve_source, restrict_to_ids};

/// More IDs in a response are encoded on another thread, so that they do not delay small searches.
pub(crate) const MAX_INLINE_IDS: usize = 8192;
/// A hit is about as large as this many IDs.
const IDS_PER_HIT: usize = 64;

/// The fields of a request that determine the form of its reply.
pub(crate) struct ReplyOptions {
    is_traced: bool,
    skips_count: bool,
    limit: usize,
    hints: Vec<QueryHint>,
    facet_names: FacetNames,
    hit_reader: Option<Box<HitReader>>,
    explained: Option<Box<(RequiredTerms, SearchRequest)>>,
}

pub(crate) struct SearchReply {
    results: SearchResults,
    options: ReplyOptions,
    explanation: Explanation,
    hits: Option<Vec<Hit>>,
    duplicates: Option<Vec<DuplicateGroup>>,
}

pub(crate) async fn prepare_search(
    context: &mut RequestContext,
    parser: &mut QueryParser,
    body: SearchBody,
) -> Result<(SearchRequest, ReplyOptions), ApiError> {
    let caller = context.caller.clone();
    let text_bytes = body.query.as_ref().map_or(0, String::len);
    let hit_options = HitOptions::new(&body)?;
    let mut source = resolve_source(&context.state.client, &body, &context.caller).await?;
    if let Some(id) = &body.family_id {
        let family = Box::pin(resolve_family(context, id)).await?;
        source = Some(Query::all(source.into_iter().chain(family)));
    }
    let includes_family = body.include_family == Some(true);
    let ids = body.ids.clone();
    let parse = move || parse_search(body, source, &caller);
    let (mut search, mut options) = parser
        .parse_and_charge(context, text_bytes, parse, |(search, _)| search.query.as_ref())
        .await?;
    options.hit_reader = hit_options.map(|hits| HitReader::new(context, hits, &mut search).into());
    if includes_family {
        context.admit_search(&mut search).await?;
        include_families(context, &mut search).await?;
    }
    if let Some(ids) = ids {
        restrict_to_ids(&mut search, &ids);
    }
    Ok((search, options))
}

fn parse_search(
    body: SearchBody,
    source: Option<Query>,
    caller: &Caller,
) -> Result<(SearchRequest, ReplyOptions), ApiError> {
    let required_terms =
        (body.explain == Some(true)).then(|| RequiredTerms::new(&body)).transpose()?;
    let explained_query = body.query.as_deref().filter(|_| required_terms.is_some());
    let hints = explained_query.map(list_hints).unwrap_or_default();
    let facet_names = FacetNames::new(&body);
    let has_ids = body.ids.is_some();
    let search = build_search_request(body, source, caller)?;
    // A later page, some `ids`, or no page and no count, can be empty although documents match.
    let is_conclusive =
        search.cursor.is_none() && !has_ids && !(search.skip_count && search.limit == Some(0));
    let options = ReplyOptions {
        is_traced: search.trace,
        skips_count: search.skip_count,
        limit: search.limit.unwrap_or(usize::MAX),
        hints,
        facet_names,
        hit_reader: None,
        explained: required_terms
            .filter(|_| is_conclusive)
            .map(|terms| (terms, search.clone()).into()),
    };
    Ok((search, options))
}

impl SearchReply {
    pub async fn new(
        client: &Client,
        mut results: SearchResults,
        mut options: ReplyOptions,
    ) -> Result<Self, ApiError> {
        let mut explanation = Explanation::default();
        if let Some(explained) = options.explained.take()
            && results.is_complete()
            && results.count() == 0
        {
            let (terms, search) = *explained;
            explanation = Box::pin(terms.explain_results(client, search, &mut results)).await?;
        }
        let hits = match options.hit_reader.take() {
            Some(reader) => Some(Box::pin(reader.read_hits(&mut results)).await?),
            None => None,
        };
        Ok(Self { results, options, explanation, hits, duplicates: None })
    }

    /// Runs the admitted `search` so that copies count once, and charges the request for their IDs.
    pub async fn from_distinct_matches(
        context: &mut RequestContext,
        search: SearchRequest,
        options: ReplyOptions,
    ) -> Result<Self, ApiError> {
        let client = context.state.client.clone();
        let permit = context.get_permit();
        permit.reclassify_read(RequestClass::TextSearch).await?;
        let base_bytes = permit.get_reserved_bytes();
        let outcome =
            client.search_distinct(search, |bytes| permit.reserve_memory(base_bytes + bytes));
        let (results, duplicates) =
            outcome.await.map_err(|error| error.with_segment_migration(&client))?;
        let page_ids = results.get_page().map(|ids| HashSet::<&str>::from_iter(ids.iter()));
        let is_returned = |id: &str| page_ids.as_ref().is_none_or(|ids| ids.contains(id));
        let duplicates = Some(client.describe_duplicates(duplicates, is_returned).await?);
        Ok(Self { duplicates, ..Self::new(&client, results, options).await? })
    }

    /// Returns a bound on the number of IDs that the reply is as large as, which is `usize::MAX` if servers still
    /// stream the IDs.
    pub fn count_ids(&self) -> usize {
        let facets = self.results.facets();
        let value_count = facets.map_or(0, |facets| {
            facets.values.iter().map(Vec::len).sum::<usize>() + facets.fields.len()
        });
        let hit_weight = IDS_PER_HIT * self.hits.as_ref().map_or(0, Vec::len);
        let copy_count: usize =
            self.duplicates.iter().flatten().map(|group| group.duplicate_ids.len()).sum();
        match self.results.is_complete() {
            true => {
                self.options.limit.min(self.results.count() as usize)
                    + value_count
                    + hit_weight
                    + copy_count
            }
            false => usize::MAX,
        }
    }

    pub async fn append_json(&mut self, json: &mut Vec<u8>) -> Result<(), ApiError> {
        let mut encoder = ReplyEncoder::start_reply(json);
        while let Some(ids) = self.results.next_ids().await? {
            encoder.append_ids(json, || ids.iter());
        }
        self.finish_json(encoder, json);
        Ok(())
    }

    pub async fn stream_json(&mut self, writer: &mut BodyWriter) -> Result<(), ApiError> {
        let mut encoder = ReplyEncoder::start_reply(&mut writer.buffer);
        while let Some(ids) = self.results.next_ids().await? {
            encoder.append_ids(&mut writer.buffer, || ids.iter());
            writer.flush_if_full().await?;
        }
        self.finish_json(encoder, &mut writer.buffer);
        Ok(())
    }

    fn finish_json(&mut self, encoder: ReplyEncoder, json: &mut Vec<u8>) {
        let Self { results, options, explanation, hits, duplicates } = self;
        let summary = ReplySummary {
            count: (!options.skips_count).then(|| results.count()),
            cursor: results.cursor().map(str::to_owned),
            facets: results.facets().and_then(|facets| options.facet_names.format_values(facets)),
            fields: results.facets().and_then(|facets| options.facet_names.format_fields(facets)),
            hits: hits.take(),
            duplicates: duplicates.take(),
            unmatched_terms: explanation.unmatched_terms.take(),
            suggested_query: explanation.suggested_query.take(),
            hints: options.hints.iter().map(ToString::to_string).collect(),
            trace: options
                .is_traced
                .then(|| results.trace().iter().map(|message| json!(message)).collect()),
        };
        encoder.finish_reply(json, &summary);
    }
}
