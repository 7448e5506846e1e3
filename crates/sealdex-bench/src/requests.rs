//! The requests and replies of the gateway's HTTP API that the benchmark uses.

use hyper::Method;
use sealdex_api::ReplyParser;
use serde::{Deserialize, Serialize};
use serde_json::json;
use serde_json::value::RawValue;

use crate::RequestError;
use crate::check::{Answer, UNKNOWN_DOCUMENT};
use crate::http::Request;

const MULTIPART_DELIMITER: &str = "--sealdex-bench-6f1c0a9d42e7";
const MULTIPART_TYPE: &str = "multipart/form-data; boundary=sealdex-bench-6f1c0a9d42e7";

#[derive(Serialize)]
struct SearchBody<'a> {
    keywords: &'a [&'a str],
    #[serde(skip_serializing_if = "Option::is_none")]
    limit: Option<usize>,
}

#[derive(Deserialize)]
struct MultiSearchReply<'a> {
    #[serde(borrow)]
    results: Vec<&'a RawValue>,
}

#[derive(Serialize)]
struct BatchBody<'a, K> {
    operations: Vec<BatchOperation<'a, K>>,
}

#[derive(Serialize)]
#[serde(tag = "op", rename_all = "lowercase")]
enum BatchOperation<'a, K> {
    Put { id: &'a str, keywords: &'a [K] },
    Delete { id: &'a str },
}

/// Parses a search reply as it arrives, and translates each ID to a document number.
pub(crate) struct AnswerParser<F> {
    parser: ReplyParser,
    find_number: F,
    numbers: Vec<u32>,
}

pub(crate) fn build_search(keywords: &[&str], limit: Option<usize>) -> Request {
    let body = serde_json::to_vec(&SearchBody { keywords, limit }).expect("strings serialize");
    Request::new(Method::POST, "/v1/search", body)
}

/// Builds a search in the query syntax that skips the count.
pub(crate) fn build_query_search(query: &str, limit: usize) -> Request {
    let body = json!({ "query": query, "limit": limit, "count": false });
    Request::new(Method::POST, "/v1/search", body.to_string())
}

pub(crate) fn build_text_put(id: &str, keywords: &[&str], text: &str) -> Request {
    let body = json!({ "keywords": keywords, "text": text });
    Request::new(Method::PUT, get_document_path(id), body.to_string())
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

pub(crate) fn build_put(id: &str, keywords: &[impl Serialize]) -> Request {
    Request::new(Method::PUT, get_document_path(id), json!({ "keywords": keywords }).to_string())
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
pub(crate) fn build_batch<'a, K: Serialize + 'a>(
    updates: impl Iterator<Item = (&'a str, Option<&'a [K]>)>,
) -> Request {
    let operations = updates.map(|(id, keywords)| match keywords {
        Some(keywords) => BatchOperation::Put { id, keywords },
        None => BatchOperation::Delete { id },
    });
    let body = serde_json::to_vec(&BatchBody { operations: operations.collect() });
    Request::new(Method::POST, "/v1/batch", body.expect("strings serialize"))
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
        let count = self.parser.finish_reply(visit_id)?.count;
        let count =
            count.ok_or_else(|| <serde_json::Error as serde::de::Error>::missing_field("count"))?;
        Ok(Answer { count, numbers: self.numbers.into() })
    }

    fn collect_into(numbers: &mut Vec<u32>, find_number: &F) -> impl FnMut(&str) {
        |id| numbers.push(find_number(id).unwrap_or(UNKNOWN_DOCUMENT))
    }
}

/// The benchmark's IDs hold only characters that need no percent-encoding.
pub(crate) fn get_document_path(id: &str) -> String {
    format!("/v1/documents/{id}")
}
