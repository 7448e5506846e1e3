//! The JSON of one search's results, written whole or streamed.

use sealdex_api::ReplyEncoder;
use sealdex_client::{SearchRequest, SearchResults};
use utoipa::ToSchema;

use crate::error::ApiError;
use crate::response::BodyWriter;

/// More IDs in a response are encoded on another thread, so that they do not delay small searches.
pub(super) const MAX_INLINE_IDS: usize = 8192;

/// The result of a search.
#[derive(ToSchema)]
#[expect(dead_code, reason = "describes the JSON that `ReplyEncoder` writes incrementally")]
pub(super) struct SearchResponse {
    ids: Vec<String>,
    /// The exact number of matches on all pages.
    count: u64,
    /// Requests the next page; null on the last one.
    #[schema(required)]
    cursor: Option<String>,
    /// Present if the request set `trace`.
    trace: Option<Vec<serde_json::Value>>,
}

/// The fields of a request that determine the form of its reply.
pub(super) struct ReplyOptions {
    is_traced: bool,
    limit: usize,
}

pub(super) struct SearchReply {
    results: SearchResults,
    options: ReplyOptions,
}

impl ReplyOptions {
    pub fn new(search: &SearchRequest) -> Self {
        Self { is_traced: search.trace, limit: search.limit.unwrap_or(usize::MAX) }
    }
}

impl SearchReply {
    pub fn new(results: SearchResults, options: ReplyOptions) -> Self {
        Self { results, options }
    }

    /// Returns a bound on the number of IDs, which is `usize::MAX` if servers still stream them.
    pub fn count_ids(&self) -> usize {
        match self.results.is_complete() {
            true => self.options.limit.min(self.results.count() as usize),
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

    fn finish_json(&self, encoder: ReplyEncoder, json: &mut Vec<u8>) {
        let Self { results, options } = self;
        let trace = options.is_traced.then(|| results.trace());
        encoder.finish_reply(json, results.count(), results.cursor(), trace);
    }
}
