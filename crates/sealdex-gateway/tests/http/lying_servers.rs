//! Servers falsify every byte string that they return: the replies of segments, the fragments of
//! packs, text lists and updates, whether in files or in the page file, and the chunks of the state.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use sealdex_protocol::message::Response;
use sealdex_protocol::storage_message::StorageResponse;
use serde_json::{Value, json};

use crate::harness::{Api, ExpectResponse, TestSystem, generate_bytes, wait_until};

const SERVER_COUNT: usize = 5;
const DOCUMENT_COUNT: usize = 1500;
const FILE_LENGTHS: [usize; 3] = [3000, 40_000, 900_000];
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const REPLY_KINDS: [&str; 3] = ["segment", "fragment", "state chunk"];

struct Coalition {
    generator: StdRng,
    lie_probability: f64,
    true_replies: BTreeMap<&'static str, Vec<Bytes>>,
    lie_counts: BTreeMap<&'static str, usize>,
}

impl Coalition {
    fn start(system: &TestSystem, server_count: usize, lie_probability: f64) -> Arc<Mutex<Self>> {
        let (generator, (true_replies, lie_counts)) = (StdRng::seed_from_u64(1), <_>::default());
        let coalition =
            Arc::new(Mutex::new(Self { generator, lie_probability, true_replies, lie_counts }));
        for index in 0..server_count {
            let coalition = coalition.clone();
            system.cluster.set_interceptor(
                index,
                Some(Arc::new(move |_| {
                    let coalition = coalition.clone();
                    Box::new(move |result| {
                        result.iter_mut().for_each(|reply| coalition.lock().edit_response(reply))
                    })
                })),
            );
        }
        coalition
    }

    fn edit_response(&mut self, response: &mut Response) {
        match response {
            Response::Evaluated { replies, .. } => {
                replies.iter_mut().flatten().for_each(|bytes| self.falsify_bytes("segment", bytes))
            }
            Response::Storage(StorageResponse::Data(bytes)) => {
                self.falsify_bytes("fragment", bytes)
            }
            Response::StateChunk(bytes) => self.falsify_bytes("state chunk", bytes),
            _ => {}
        }
    }

    fn falsify_bytes(&mut self, kind: &'static str, reply: &mut Bytes) {
        let true_replies = self.true_replies.entry(kind).or_default();
        true_replies.push(reply.clone());
        if reply.is_empty() || !self.generator.random_bool(self.lie_probability) {
            return;
        }
        *self.lie_counts.entry(kind).or_default() += 1;
        let (mut bytes, index) = (reply.to_vec(), self.generator.random_range(0..reply.len()));
        match self.generator.random_range(0..7) {
            0 => bytes[index] ^= 1 << self.generator.random_range(0..8),
            1 => bytes.truncate(index),
            2 => bytes.extend_from_within(index..),
            3 => bytes[index..].fill(0),
            4 => bytes.rotate_left(index),
            _ => {
                // Another true reply, if possible of the same length.
                let others = true_replies.iter().filter(|other| *other != reply);
                let similar = Vec::from_iter(others.filter(|other| other.len() == reply.len()));
                bytes = similar.choose(&mut self.generator).unwrap_or(&&true_replies[0]).to_vec();
            }
        }
        *reply = bytes.into();
    }
}

fn create_document(number: usize) -> Value {
    let mut generator = StdRng::seed_from_u64(number as u64);
    let words = (0..60).map(|_| format!("w{}", (generator.random::<f64>().powi(4) * 900.0) as u32));
    let keywords = [format!("client:c{}", number % 11), format!("amount:{}", number % 97)];
    let text = Vec::from_iter(words).join(" ");
    json!({"id": format!("d{number}"), "keywords": keywords, "text": text})
}

async fn upload_files(api: &Api, prefix: &str) {
    for length in FILE_LENGTHS {
        let content = [prefix.as_bytes(), &[0], &generate_bytes(length)].concat();
        api.upload_file(&format!("{prefix}-{length}"), &content, "client:c1").expect_json().await;
    }
}

/// Returns the key of a walled reader. The last updates stay in the tail.
async fn store_documents(api: &Api) -> String {
    // These rules make the state larger than one chunk.
    for number in 0..8 {
        let labels = Vec::from_iter((0..3000).map(|index| format!("unused:{index:0>230}")));
        api.create_key(json!({"name": format!("k{number}"), "scope": "read", "require": labels}))
            .await;
    }
    api.import_lines((0..DOCUMENT_COUNT).map(create_document)).expect_json().await;
    upload_files(api, "packed").await;
    api.request("POST /v1/compact").expect_json().await;
    upload_files(api, "recent").await;
    let lines = (DOCUMENT_COUNT - 100..DOCUMENT_COUNT + 100).map(create_document);
    let body = Vec::from_iter(lines.map(|line| line.to_string())).join("\n");
    api.request("POST /v1/import?atomic=true").body(body).expect_json().await;
    api.request("DELETE /v1/documents/d1").expect_json().await;
    api.create_key(json!({"name": "walled", "scope": "read", "deny": ["client:c2", "w70"]}))
        .await
        .key
}

/// Returns each request's route and body.
fn list_requests() -> Vec<(String, Option<Value>)> {
    let mut requests = Vec::new();
    for query in ["w300 w1", "w9 w40 NOT w2", "\"w0 w5\"", "w3 w/4 w20", "w11*", "amount:5..9 w2"] {
        for mut body in [
            json!({"sort": "relevance", "include": ["metadata", "excerpts"], "limit": 10}),
            json!({"sort": "amount:desc", "facets": ["client"], "limit": 0}),
            json!({}),
        ] {
            body["query"] = query.into();
            requests.push(("POST /v1/search".to_owned(), Some(body)));
        }
    }
    let files = ["packed", "recent"].map(|prefix| FILE_LENGTHS.map(|n| format!("{prefix}-{n}")));
    for id in files.concat().into_iter().chain([5, DOCUMENT_COUNT + 5].map(|n| format!("d{n}"))) {
        requests.push((format!("GET /v1/documents/{id}/content"), None));
    }
    requests
}

/// Returns what must be equal in two correct replies, or `None` after an error or a timeout.
async fn try_request(api: &Api, (route, body): &(String, Option<Value>)) -> Option<Vec<u8>> {
    let request = api.request(route).timeout(REQUEST_TIMEOUT);
    let response =
        body.iter().fold(request, |request, body| request.json(body)).send().await.ok()?;
    let status = response.status().as_u16();
    assert!(matches!(status, 200 | 429 | 500 | 503), "{route} {body:?}: {status}");
    let bytes = response.error_for_status().ok()?.bytes().await.ok()?;
    let Some(body) = body else { return Some(bytes.into()) };
    let mut page: Value = serde_json::from_slice(&bytes).ok()?;
    page["cursor"] = page["cursor"].is_null().into();
    if body["sort"].is_null() {
        page["ids"].as_array_mut().unwrap().sort_by_key(Value::to_string);
    }
    Some(page.to_string().into())
}

async fn send_requests(api: &Api) -> Vec<Option<Vec<u8>>> {
    join_all(list_requests().iter().map(|request| try_request(api, request))).await
}

/// Returns the number of answered requests. Every answer must be the expected one.
async fn count_answers(api: &Api, expected: &[Option<Vec<u8>>]) -> usize {
    let replies = send_requests(api).await;
    for ((reply, expected), request) in replies.iter().zip(expected).zip(list_requests()) {
        assert!(reply.is_none() || reply == expected, "wrong reply to {request:?}");
    }
    replies.iter().flatten().count()
}

async fn check_coalition(server_count: usize, lie_probability: f64) {
    let system = TestSystem::start(SERVER_COUNT).await;
    let writer = system.start_gateway("writer").await;
    let key = store_documents(&writer).await;
    let documents = writer.export_documents().await;
    let expected = send_requests(&writer.with_key(&key)).await;
    assert!(expected.iter().all(Option::is_some));

    let coalition = Coalition::start(&system, server_count, lie_probability);
    // While most servers lie, any request may fail.
    let min_answer_count = if server_count <= SERVER_COUNT / 2 { expected.len() } else { 1 };
    // Each new gateway loads the state and the indexes from the liars.
    for index in 0.. {
        let api = system.start_gateway(&format!("reader-{index}")).await.with_key(&key);
        wait_until(async || count_answers(&api, &expected).await >= min_answer_count).await;
        let lie_counts = coalition.lock().lie_counts.clone();
        if index >= 2 && REPLY_KINDS.iter().all(|kind| lie_counts.contains_key(kind)) {
            break;
        }
        assert!(index < 40, "lie_counts = {lie_counts:?}");
    }
    // Neither a merge nor the repairs that the lies have caused may store a false byte.
    _ = writer.request("POST /v1/compact").timeout(REQUEST_TIMEOUT).send().await;
    coalition.lock().lie_probability = 0.0;
    let api = system.start_gateway("last").await;
    let reader = api.with_key(&key);
    wait_until(async || count_answers(&reader, &expected).await == expected.len()).await;
    assert!(api.export_documents().await == documents);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cold_gateways_answer_exactly_while_a_minority_always_lies() {
    check_coalition(SERVER_COUNT / 2, 1.0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cold_gateways_answer_exactly_or_fail_while_every_server_often_lies() {
    check_coalition(SERVER_COUNT, 0.3).await;
}
