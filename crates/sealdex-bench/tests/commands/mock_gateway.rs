//! A plaintext gateway on loopback, with optional planted defects.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use axum::extract::{DefaultBodyLimit, Path, State};
use axum::http::{HeaderMap, StatusCode};
use axum::routing::{get, post};
use axum::{Json, Router};
use parking_lot::Mutex;
use sealdex_bench::GatewaySettings;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::net::TcpListener;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Defect {
    IgnoreDeletes,
    OmitLastMatch,
    /// Refuses the first attempt of each delete with status 503.
    RefuseFirstDeleteAttempt,
}

#[derive(Clone, Default)]
pub struct Store {
    pub defect: Option<Defect>,
    pub documents: HashMap<String, Vec<String>>,
    postings: HashMap<String, BTreeSet<String>>,
    idempotency_keys: BTreeSet<Vec<u8>>,
    pub search_count: u32,
}

type SharedStore = Arc<Mutex<Store>>;

pub struct MockGateway {
    pub store: SharedStore,
    pub settings: GatewaySettings,
}

/// The union of the JSON bodies of all requests.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Body {
    id: String,
    keywords: Option<Vec<String>>,
    limit: Option<usize>,
    operations: Vec<Body>,
}

impl MockGateway {
    pub async fn start() -> Self {
        let store = SharedStore::default();
        let router = Router::new()
            .route(
                "/v1/documents/{id}",
                get(get_document).put(put_document).delete(delete_document),
            )
            .route("/v1/batch", post(apply_batch))
            .route("/v1/import", post(import_documents))
            .route("/v1/import/buckets", post(list_buckets))
            .route("/v1/search", post(search_documents))
            .route("/v1/multi-search", post(search_many))
            .route("/v1/status", get(get_status))
            .route("/metrics", get(get_metrics))
            .layer(DefaultBodyLimit::disable())
            .with_state(store.clone());
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let urls = vec![format!("http://{}", listener.local_addr().unwrap())];
        tokio::spawn(axum::serve(listener, router).into_future());
        Self { store, settings: GatewaySettings { urls, api_key: "key".to_owned(), ca_file: None } }
    }
}

impl Store {
    /// Puts document `id`, or deletes it if `keywords` is `None`.
    pub fn set_document(&mut self, id: &str, keywords: Option<Vec<String>>) {
        for keyword in self.documents.remove(id).unwrap_or_default() {
            self.postings.entry(keyword).or_default().remove(id);
        }
        for keyword in keywords.iter().flatten() {
            self.postings.entry(keyword.clone()).or_default().insert(id.to_owned());
        }
        self.documents.extend(keywords.map(|keywords| (id.to_owned(), keywords)));
    }
}

async fn get_document(
    store: State<SharedStore>,
    Path(id): Path<String>,
) -> Result<Json<Value>, StatusCode> {
    let keywords = store.lock().documents.get(&id).cloned().ok_or(StatusCode::NOT_FOUND)?;
    Ok(Json(json!({ "id": id, "keywords": keywords })))
}

async fn put_document(store: State<SharedStore>, id: Path<String>, Json(body): Json<Body>) {
    store.lock().set_document(&id, body.keywords);
}

async fn delete_document(
    store: State<SharedStore>,
    id: Path<String>,
    headers: HeaderMap,
) -> StatusCode {
    let mut store = store.lock();
    let is_first_attempt =
        store.idempotency_keys.insert(headers["idempotency-key"].as_bytes().to_vec());
    match store.defect {
        Some(Defect::RefuseFirstDeleteAttempt) if is_first_attempt => {
            return StatusCode::SERVICE_UNAVAILABLE;
        }
        Some(Defect::IgnoreDeletes) => {}
        _ => store.set_document(&id, None),
    }
    StatusCode::OK
}

async fn apply_batch(store: State<SharedStore>, Json(body): Json<Body>) {
    for operation in body.operations {
        store.lock().set_document(&operation.id, operation.keywords);
    }
}

async fn import_documents(store: State<SharedStore>, lines: String) {
    for line in lines.lines() {
        let document: Body = serde_json::from_str(line).unwrap();
        store.lock().set_document(&document.id, document.keywords);
    }
}

async fn list_buckets(Json(body): Json<sealdex_api::BucketsBody>) -> Json<Value> {
    let hash_id =
        |id: &String| id.bytes().fold(0, |hash: u8, byte| (hash ^ byte).wrapping_mul(167));
    Json(json!({ "buckets": Vec::from_iter(body.ids.iter().map(hash_id)) }))
}

async fn search_documents(store: State<SharedStore>, Json(body): Json<Body>) -> Json<Value> {
    let mut store = store.lock();
    store.search_count += 1;
    let lists: Vec<_> =
        body.keywords.unwrap().iter().map(|keyword| store.postings.get(keyword)).collect();
    let is_match =
        |id: &&String| lists.iter().all(|list| list.is_some_and(|list| list.contains(*id)));
    let mut ids: Vec<_> = lists[0].into_iter().flatten().filter(is_match).collect();
    if store.defect == Some(Defect::OmitLastMatch) {
        ids.pop();
    }
    let count = ids.len();
    ids.truncate(body.limit.unwrap_or(count));
    Json(json!({ "count": count, "ids": ids, "cursor": null }))
}

async fn search_many(store: State<SharedStore>, Json(mut body): Json<Value>) -> Json<Value> {
    let mut results = Vec::new();
    for search in serde_json::from_value::<Vec<Body>>(body["searches"].take()).unwrap() {
        results.push(search_documents(store.clone(), Json(search)).await.0);
    }
    Json(json!({ "results": results }))
}

/// Reports three calls for each search, and no bytes.
async fn get_metrics(store: State<SharedStore>) -> String {
    format!("sealdex_server_calls_total {}\n# EOF\n", 1000 + 3 * store.lock().search_count)
}

/// Reports one millisecond of gateway CPU time for each search.
async fn get_status(store: State<SharedStore>) -> Json<Value> {
    let cpu_seconds = f64::from(store.lock().search_count) / 1000.0;
    Json(json!({
        "document_count": 0, "pair_count": 0, "segment_count": 0, "index_bytes": 0,
        "tail_operations": 0, "pending_merges": 0, "servers": [],
        "gateway_cpu_seconds": cpu_seconds, "gateway_memory_bytes": 0,
    }))
}
