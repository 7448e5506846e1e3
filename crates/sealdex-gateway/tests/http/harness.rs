//! A cluster with gateways, and an HTTP client for them.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use reqwest::multipart::{Form, Part};
use reqwest::{Method, RequestBuilder};
use sealdex_client::ClientConfig;
use sealdex_gateway::{Gateway, GatewayConfig};
use sealdex_scheme::keys::MasterKey;
use sealdex_testkit::InProcessCluster;
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio_util::sync::CancellationToken;

pub const ADMIN_KEY: &str = "test-admin-key-0123456789";

pub struct TestSystem {
    pub cluster: InProcessCluster,
    pub master_key: MasterKey,
    pub directory: TempDir,
    pub shutdown: CancellationToken,
}

impl TestSystem {
    pub async fn start(server_count: usize) -> Self {
        Self {
            cluster: InProcessCluster::start(server_count).await,
            master_key: MasterKey::from_bytes([7; 32]),
            directory: TempDir::new().unwrap(),
            shutdown: CancellationToken::new(),
        }
    }

    pub fn build_config(&self, gateway_name: &str) -> GatewayConfig {
        GatewayConfig {
            client: ClientConfig {
                cluster_id: self.cluster.cluster_id(),
                seeds: self.cluster.seeds(),
                tls: self.cluster.gateway_identity(),
                memory_budget_bytes: None,
                master_key: self.master_key.clone(),
                indexer: sealdex_client::IndexerConfig {
                    min_segment_pairs: 0,
                    resident_keyword_count: 0,
                    ..Default::default()
                },
            },
            key_files: Default::default(),
            listen_address: "127.0.0.1:0".to_owned(),
            public_address: None,
            zone: None,
            data_directory: self.directory.path().join(gateway_name),
            admin_api_key: ADMIN_KEY.to_owned(),
            admin_api_key_time: std::time::UNIX_EPOCH,
            is_admin_api_key_edited: true,
            https: None,
            extract_options: Default::default(),
            backup_stores: Default::default(),
            slow_search_time: std::time::Duration::MAX,
        }
    }

    pub async fn start_gateway(&self, gateway_name: &str) -> Api {
        self.start_gateway_with(self.build_config(gateway_name)).await
    }

    pub async fn start_gateway_with(&self, config: GatewayConfig) -> Api {
        let gateway = Gateway::start(config).await.unwrap();
        let address = gateway.local_address();
        tokio::spawn(gateway.serve(self.shutdown.clone()));
        let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
        Api { address, http, key: ADMIN_KEY.to_owned() }
    }
}

impl Drop for TestSystem {
    fn drop(&mut self) {
        self.shutdown.cancel();
    }
}

/// Starts one server and one gateway, named `gateway`.
pub async fn start_single_server() -> (TestSystem, Api) {
    let system = TestSystem::start(1).await;
    let api = system.start_gateway("gateway").await;
    (system, api)
}

/// Like [`start_single_server`], with a gateway whose memory budget is `budget_bytes`.
pub async fn start_with_memory_budget(budget_bytes: usize) -> (TestSystem, Api) {
    let system = TestSystem::start(1).await;
    let mut config = system.build_config("gateway");
    config.client.memory_budget_bytes = Some(budget_bytes);
    let api = system.start_gateway_with(config).await;
    (system, api)
}

/// One gateway as one API key sees it.
#[derive(Clone)]
pub struct Api {
    pub address: SocketAddr,
    pub key: String,
    http: reqwest::Client,
}

impl Api {
    pub fn with_key(&self, key: &str) -> Self {
        Self { key: key.to_owned(), ..self.clone() }
    }

    /// Starts a request for `route`, such as `GET /health`.
    pub fn request(&self, route: &str) -> RequestBuilder {
        let (method, path) = route.split_once(' ').unwrap();
        let url = format!("http://{}{path}", self.address);
        self.http.request(method.parse::<Method>().unwrap(), url).bearer_auth(&self.key)
    }

    /// Like [`Self::request`], with `body` unless the method is `GET` or `DELETE`, which take none.
    pub fn build_request(&self, route: &str, body: &Value) -> RequestBuilder {
        let has_body = !route.starts_with("GET ") && !route.starts_with("DELETE ");
        if has_body { self.request(route).json(body) } else { self.request(route) }
    }

    /// Sends a request head that declares `content_length`, and then `body`. If `body` is empty,
    /// the request asks for `100 Continue`.
    pub async fn send_raw(&self, route: &str, content_length: usize, body: &str) -> TcpStream {
        let mut stream = TcpStream::connect(self.address).await.unwrap();
        let expect_header = if body.is_empty() { "Expect: 100-continue\r\n" } else { "" };
        let request = format!(
            "{route} HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {}\r\n\
             {expect_header}Connection: close\r\nContent-Length: {content_length}\r\n\r\n{body}",
            self.key
        );
        stream.write_all(request.as_bytes()).await.unwrap();
        stream
    }

    pub async fn put_document(&self, id: &str, document: Value) {
        self.request(&format!("PUT /v1/documents/{id}")).json(&document).expect_json().await;
    }

    pub fn upload_file(&self, name: &str, content: &[u8], keyword: &str) -> RequestBuilder {
        let file = Part::bytes(content.to_vec()).file_name(name.to_owned());
        let form = Form::new().part("file", file).text("keyword", keyword.to_owned());
        self.request(&format!("PUT /v1/documents/{name}")).multipart(form)
    }

    pub fn import_lines(&self, documents: impl IntoIterator<Item = Value>) -> RequestBuilder {
        let lines: Vec<_> = documents.into_iter().map(|document| document.to_string()).collect();
        self.request("POST /v1/import").body(lines.join("\n"))
    }

    /// Returns the sorted IDs for a query in the typed syntax, and checks the count.
    pub async fn search_ids(&self, query: &str) -> Vec<String> {
        let request = self.request("POST /v1/search").json(&json!({ "query": query }));
        let result = request.expect_json().await;
        let mut ids: Vec<String> = serde_json::from_value(result["ids"].clone()).unwrap();
        assert_eq!(result["count"], ids.len());
        ids.sort();
        ids
    }

    /// Returns the exported lines by ID.
    pub async fn export_documents(&self) -> BTreeMap<String, Value> {
        let text = String::from_utf8(self.request("GET /v1/export").expect_bytes().await).unwrap();
        let lines = text.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
        let documents: BTreeMap<_, _> =
            lines.map(|line| (line["id"].as_str().unwrap().to_owned(), line)).collect();
        assert_eq!(documents.len(), text.lines().count());
        documents
    }

    pub async fn create_key(&self, description: Value) -> Self {
        let created = self.request("POST /v1/api-keys").json(&description).expect_json().await;
        self.with_key(created["key"].as_str().unwrap())
    }
}

/// Sends a request and asserts its outcome.
pub trait ExpectResponse {
    async fn expect_bytes(self) -> Vec<u8>;
    async fn expect_json(self) -> Value;
    /// Asserts an error response whose message contains `fragment`.
    async fn expect_error(self, status: u16, fragment: &str);
}

impl ExpectResponse for RequestBuilder {
    async fn expect_bytes(self) -> Vec<u8> {
        send_expecting_status(self, 200).await
    }

    async fn expect_json(self) -> Value {
        serde_json::from_slice(&self.expect_bytes().await).unwrap()
    }

    async fn expect_error(self, status: u16, fragment: &str) {
        let body: Value =
            serde_json::from_slice(&send_expecting_status(self, status).await).unwrap();
        assert!(body["error"]["code"].is_string(), "{body}");
        assert!(
            body["error"]["message"].as_str().unwrap().contains(fragment),
            "{fragment}: {body}"
        );
    }
}

async fn send_expecting_status(request: RequestBuilder, expected_status: u16) -> Vec<u8> {
    let response = request.send().await.unwrap();
    let (status, url) = (response.status(), response.url().clone());
    let body = response.bytes().await.unwrap();
    assert_eq!(status, expected_status, "{url}: {body:?}");
    body.into()
}

/// Polls `condition`, and fails only after far longer than it can need.
pub async fn wait_until(mut condition: impl AsyncFnMut() -> bool) {
    let poll = async {
        while !condition().await {
            tokio::time::sleep(std::time::Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(std::time::Duration::from_secs(60), poll).await.unwrap();
}

/// Returns the complete records in the audit log of the gateway named `gateway`.
pub fn read_audit_records(system: &TestSystem) -> Vec<Value> {
    let files = std::fs::read_dir(system.directory.path().join("gateway/audit")).unwrap();
    let text: String =
        files.map(|file| std::fs::read_to_string(file.unwrap().path()).unwrap()).collect();
    let lines = text.split_inclusive('\n').filter(|line| line.ends_with('\n'));
    lines.map(|line| serde_json::from_str(line).unwrap()).collect()
}

pub fn generate_bytes(length: usize) -> Vec<u8> {
    use rand::{RngCore, SeedableRng};
    let mut bytes = vec![0; length];
    rand::rngs::StdRng::seed_from_u64(length as u64).fill_bytes(&mut bytes);
    bytes
}
