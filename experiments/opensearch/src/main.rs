//! Translates the requests of `sealdex bench` for OpenSearch, so that both systems get the same load
//! and the same check. `/v1/status` reports the CPU time of the OpenSearch nodes alone.
//!
//! Usage: `opensearch-adapter LISTEN_ADDRESS NODE_URL...`, with `HAS_TEXT` set for the archive corpus.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use anyhow::{Result, ensure};
use axum::extract::{DefaultBodyLimit, State};
use axum::http::{HeaderMap, Method, StatusCode, Uri};
use axum::serve::ListenerExt;
use axum::{Json, Router};
use serde_json::{Map, Value, json};

/// The check requires that a search sees every acknowledged update. This waits for the periodic
/// refresh, which is the cheapest way to get that.
const REFRESH: &str = "refresh=wait_for";
const FACETS: [&str; 3] = ["client", "type", "year"];

struct Nodes {
    /// Whether a keyword without a colon is a word of the field `text`.
    has_text: bool,
    client: reqwest::Client,
    urls: Vec<String>,
    next_index: AtomicUsize,
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    ensure!(arguments.len() >= 2, "usage: opensearch-adapter LISTEN_ADDRESS NODE_URL...");
    let nodes = Nodes {
        has_text: std::env::var_os("HAS_TEXT").is_some(),
        client: reqwest::Client::new(),
        urls: arguments[1..].into(),
        next_index: 0.into(),
    };
    let router = Router::new().fallback(handle_request).layer(DefaultBodyLimit::disable());
    let listener = tokio::net::TcpListener::bind(&arguments[0]).await?;
    let listener = listener.tap_io(|socket| _ = socket.set_nodelay(true));
    Ok(axum::serve(listener, router.with_state(Arc::new(nodes))).await?)
}

async fn handle_request(
    State(nodes): State<Arc<Nodes>>,
    method: Method,
    uri: Uri,
    headers: HeaderMap,
    body: String,
) -> (StatusCode, Json<Value>) {
    let api_key = headers.get("authorization").and_then(|value| value.to_str().ok());
    let walls = Vec::from_iter(api_key.unwrap_or_default().split(',').skip(1));
    let reply = match uri.path() {
        "/v1/search" => nodes.search_documents(&body, &walls).await,
        "/v1/api-keys" => create_api_key(&body),
        // The generator updates no held document, and finds no counters in this reply.
        "/v1/holds" | "/metrics" => Ok(json!({})),
        "/v1/import" => nodes.import_documents(&body).await,
        "/v1/status" => nodes.get_status().await,
        path => match path.strip_prefix("/v1/documents/") {
            Some(id) => nodes.access_document(method, id, body).await,
            None => Ok(Value::Null),
        },
    };
    match reply {
        Ok(Value::Null) => (StatusCode::NOT_FOUND, Json(Value::Null)),
        Ok(reply) => (StatusCode::OK, Json(reply)),
        Err(error) => (StatusCode::SERVICE_UNAVAILABLE, Json(format!("{error:#}").into())),
    }
}

/// Returns a key that lists the denied keywords, each after a comma.
fn create_api_key(body: &str) -> Result<Value> {
    let description: Value = serde_json::from_str(body)?;
    let walls = Vec::from_iter(iter_array(&description["deny"]).filter_map(Value::as_str));
    Ok(json!({"key": format!("walls,{}", walls.join(","))}))
}

fn iter_array(value: &Value) -> impl Iterator<Item = &Value> {
    value.as_array().into_iter().flatten()
}

impl Nodes {
    async fn send_request(&self, method: Method, path: &str, body: String) -> Result<Value> {
        let url = &self.urls[self.next_index.fetch_add(1, Ordering::Relaxed) % self.urls.len()];
        let request = self.client.request(method, format!("{url}/{path}"));
        let response = request.header("content-type", "application/json").body(body).send().await?;
        let reply: Value = response.json().await?;
        ensure!(reply["error"].is_null() && reply["errors"] != true, "{path}: {reply}");
        Ok(reply)
    }

    async fn search_documents(&self, body: &str, walls: &[&str]) -> Result<Value> {
        let search: Value = serde_json::from_str(body)?;
        let is_ranked = search["sort"] == "relevance";
        let (mut filters, mut scored_terms) = (Vec::new(), Vec::new());
        for keyword in iter_array(&search["keywords"]).filter_map(Value::as_str) {
            let field = if self.has_text && !keyword.contains(':') { "text" } else { "keywords" };
            let terms = if is_ranked && field == "text" { &mut scored_terms } else { &mut filters };
            terms.push(json!({"term": {field: keyword}}));
        }
        let mut query = json!({"filter": filters, "must": scored_terms});
        if !walls.is_empty() {
            query["must_not"] = json!({"terms": {"keywords": walls}});
        }
        let fields = iter_array(&search["facets"]).filter_map(Value::as_str);
        let aggregations = fields.map(|field| {
            (field.into(), json!({"terms": {"field": field, "size": search["facet_limit"]}}))
        });
        let mut body = json!({
            "query": {"bool": query},
            "size": search["limit"].as_u64().unwrap_or(10_000),
            "track_total_hits": true,
            "sort": if is_ranked { "_score" } else { "_doc" },
            "stored_fields": "_none_",
            "docvalue_fields": ["id"],
        });
        if search["facets"].is_array() {
            body["aggs"] = Map::from_iter(aggregations).into();
        }
        let path = "files/_search?preference=_local&\
                    filter_path=hits.total.value,hits.hits.fields,aggregations.*.buckets";
        let reply = self.send_request(Method::POST, path, body.to_string()).await?;
        let facets =
            reply["aggregations"].as_object().into_iter().flatten().map(|(field, facet)| {
                let values = iter_array(&facet["buckets"])
                    .map(|bucket| json!({"value": bucket["key"], "count": bucket["doc_count"]}));
                (field.clone(), Value::from_iter(values))
            });
        let (hits, facets) = (&reply["hits"], Map::from_iter(facets));
        let ids = Vec::from_iter(iter_array(&hits["hits"]).map(|hit| &hit["fields"]["id"][0]));
        Ok(json!({"ids": ids, "count": hits["total"]["value"], "cursor": null, "facets": facets}))
    }

    async fn import_documents(&self, lines: &str) -> Result<Value> {
        let mut body = String::new();
        for line in lines.lines() {
            let document = self.add_facet_fields(serde_json::from_str(line)?);
            body += &format!("{}\n{document}\n", json!({"index": {"_id": document["id"]}}));
        }
        self.send_request(Method::POST, "files/_bulk?filter_path=errors,error", body).await
    }

    /// Copies the labels of a text that have facets into fields of their own.
    fn add_facet_fields(&self, mut document: Value) -> Value {
        let labels = document["keywords"].clone();
        let labels = iter_array(&labels).filter_map(|label| label.as_str()?.split_once(':'));
        for (field, value) in labels.filter(|label| self.has_text && FACETS.contains(&label.0)) {
            document[field] = value.into();
        }
        document
    }

    async fn access_document(&self, method: Method, id: &str, mut body: String) -> Result<Value> {
        if method == Method::GET {
            return Ok(
                self.send_request(method, &format!("files/_doc/{id}"), body).await?["_source"]
                    .take(),
            );
        }
        if method == Method::PUT {
            let mut document: Value = serde_json::from_str(&body)?;
            document["id"] = id.into();
            body = self.add_facet_fields(document).to_string();
        }
        // The generator's own state is only read by its ID, which needs no refresh.
        let refresh = if id.starts_with("sealdex-bench-state") { "" } else { REFRESH };
        self.send_request(method, &format!("files/_doc/{id}?{refresh}"), body).await
    }

    async fn get_status(&self) -> Result<Value> {
        let statistics = self
            .send_request(
                Method::GET,
                "_nodes/stats/process,indices/store,merge,segments",
                String::new(),
            )
            .await?;
        let nodes = statistics["nodes"].as_object().into_iter().flat_map(Map::values);
        let sum_field =
            |path| nodes.clone().filter_map(|node| node.pointer(path)?.as_u64()).sum::<u64>();
        let servers = nodes.clone().map(|node| {
            let milliseconds = node["process"]["cpu"]["total_in_millis"].as_f64();
            json!({
                "number": node["name"].as_str().and_then(|name| name.parse::<u16>().ok()),
                "reachable": true,
                "cpu_seconds": milliseconds.map(|milliseconds| milliseconds / 1e3),
                "disk_bytes": node["indices"]["store"]["size_in_bytes"],
                "search_reply_bytes": 0,
            })
        });
        // The load generator requires the other fields, which the comparison does not use.
        Ok(json!({
            "servers": Vec::from_iter(servers),
            "gateway_cpu_seconds": 0, "gateway_memory_bytes": 0, "document_count": 0, "pair_count": 0,
            "index_bytes": 0, "tail_operations": 0,
            "segment_count": sum_field("/indices/segments/count"),
            "pending_merges": sum_field("/indices/merges/current"),
        }))
    }
}
