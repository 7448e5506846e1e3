//! The requests and replies of the gateway's HTTP API that the benchmark uses.

use hyper::Method;
use sealdex_api::{BatchBody, BatchOperation, PutBody, ReplyParser, SearchBody, SortKey};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use crate::RequestError;
use crate::check::{Answer, UNKNOWN_DOCUMENT};
use crate::http::Request;

const MULTIPART_DELIMITER: &str = "--sealdex-bench-6f1c0a9d42e7";
const MULTIPART_TYPE: &str = "multipart/form-data; boundary=sealdex-bench-6f1c0a9d42e7";

#[derive(Deserialize)]
struct MultiSearchReply<'a> {
    #[serde(borrow)]
    results: Vec<&'a RawValue>,
}

/// Parses a search reply as it arrives, and translates each ID to a document number.
pub(crate) struct AnswerParser<F> {
    parser: ReplyParser,
    find_number: F,
    numbers: Vec<u32>,
}

pub(crate) fn build_search(keywords: &[&str], limit: Option<usize>) -> Request {
    let body =
        SearchBody { keywords: Some(copy_strings(keywords)), limit, ..SearchBody::default() };
    Request::new(Method::POST, "/v1/search", encode_json(&body))
}

/// Builds a search in the query syntax that skips the count.
pub(crate) fn build_query_search(query: &str, limit: usize, sort: Option<SortKey>) -> Request {
    let body = SearchBody {
        query: Some(query.into()),
        limit: Some(limit),
        count: Some(false),
        sort,
        ..SearchBody::default()
    };
    Request::new(Method::POST, "/v1/search", encode_json(&body))
}

fn copy_strings(strings: &[impl AsRef<str>]) -> Vec<String> {
    strings.iter().map(|string| string.as_ref().to_owned()).collect()
}

pub(crate) fn encode_json(body: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(body).expect("strings serialize")
}

/// Combines requests from [`build_search`].
pub(crate) fn build_multi_search<'a>(searches: impl Iterator<Item = &'a Request>) -> Request {
    let bodies = Vec::from_iter(searches.map(|search| &search.body[..])).join(&b',');
    Request::new(
        Method::POST,
        "/v1/multi-search",
        [br#"{"searches":["#, &bodies[..], b"]}"].concat(),
    )
}

/// Returns the JSON of each result in the reply to a multi-search.
pub(crate) fn split_multi_search_reply(
    reply: &[u8],
    search_count: usize,
) -> Result<impl Iterator<Item = &[u8]>, serde_json::Error> {
    let MultiSearchReply { results } = serde_json::from_slice(reply)?;
    if results.len() != search_count {
        return Err(serde::de::Error::invalid_length(results.len(), &"one result for each search"));
    }
    Ok(results.into_iter().map(|result| result.get().as_bytes()))
}

pub(crate) fn build_get(id: &str) -> Request {
    Request::new(Method::GET, get_document_path(id), "")
}

pub(crate) fn build_put(id: &str, keywords: &[impl AsRef<str>]) -> Request {
    let body = PutBody { keywords: Some(copy_strings(keywords)), ..PutBody::default() };
    Request::new(Method::PUT, get_document_path(id), encode_json(&body))
}

pub(crate) fn build_text_put(id: &str, keywords: &[impl AsRef<str>], text: &str) -> Request {
    let body =
        PutBody { id: None, keywords: Some(copy_strings(keywords)), text: Some(text.into()) };
    Request::new(Method::PUT, get_document_path(id), encode_json(&body))
}

pub(crate) fn build_file_put(id: &str, keywords: &[&str], content: &[u8]) -> Request {
    let part_header = format!("{MULTIPART_DELIMITER}\r\nContent-Disposition: form-data; name=");
    let mut body = Vec::new();
    for keyword in keywords {
        body.extend(format!("{part_header}\"keyword\"\r\n\r\n{keyword}\r\n").bytes());
    }
    body.extend(format!("{part_header}\"file\"; filename=\"content.bin\"\r\n\r\n").bytes());
    body.extend_from_slice(content);
    body.extend(format!("\r\n{MULTIPART_DELIMITER}--\r\n").bytes());
    Request {
        content_type: MULTIPART_TYPE,
        ..Request::new(Method::PUT, get_document_path(id), body)
    }
}

pub(crate) fn build_delete(id: &str) -> Request {
    Request::new(Method::DELETE, get_document_path(id), "")
}

/// Builds a batch from IDs and their new keywords. `None` deletes the document.
pub(crate) fn build_batch<'a, K: AsRef<str> + 'a>(
    updates: impl Iterator<Item = (&'a str, Option<&'a [K]>)>,
) -> Request {
    let operations = updates.map(|(id, keywords)| match keywords {
        Some(keywords) => BatchOperation::new_put(id.into(), copy_strings(keywords), None),
        None => BatchOperation::new_delete(id.into()),
    });
    let body = BatchBody { operations: operations.collect(), report_missing: false };
    Request::new(Method::POST, "/v1/batch", encode_json(&body))
}

impl<F: Fn(&str) -> Option<u32>> AnswerParser<F> {
    pub fn new(find_number: F) -> Self {
        Self { parser: ReplyParser::default(), find_number, numbers: Vec::new() }
    }

    pub fn parse_chunk(&mut self, chunk: &[u8]) {
        self.parser.parse_chunk(chunk, Self::collect_into(&mut self.numbers, &self.find_number));
    }

    pub fn finish_answer(mut self) -> Result<Answer, RequestError> {
        let visit_id = Self::collect_into(&mut self.numbers, &self.find_number);
        let summary = self.parser.finish_reply(visit_id)?;
        // A missing count fails every check that needs one.
        let count = summary.count.unwrap_or(u64::MAX);
        let facets = summary.facets.into_iter().flatten().flat_map(|(name, values)| {
            values.into_iter().map(move |next| (format!("{name}:{}", next.value), next.count))
        });
        Ok(Answer { count, numbers: self.numbers.into(), facets: facets.collect() })
    }

    fn collect_into(numbers: &mut Vec<u32>, find_number: &F) -> impl FnMut(&str) {
        |id| numbers.push(find_number(id).unwrap_or(UNKNOWN_DOCUMENT))
    }
}

/// The benchmark's IDs hold only characters that need no percent-encoding.
pub(crate) fn get_document_path(id: &str) -> String {
    format!("/v1/documents/{id}")
}
