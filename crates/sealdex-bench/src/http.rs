//! A pooled HTTP/1.1 client for one or more gateways.

use std::convert::Infallible;
use std::error::Error;
use std::iter::successors;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use http_body_util::combinators::UnsyncBoxBody;
use http_body_util::{BodyExt, Collected, Full};
use hyper::header::{AUTHORIZATION, CONTENT_TYPE};
use hyper::{Method, StatusCode, Uri};
use hyper_rustls::{ConfigBuilderExt, HttpsConnector};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, RootCertStore};
use serde::de::DeserializeOwned;
use tokio::sync::Semaphore;

use crate::{BenchError, RequestError};

const RETRY_DELAY: Duration = Duration::from_millis(250);
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(30);

/// How to reach the gateways under test.
#[derive(Clone)]
pub struct GatewaySettings {
    /// Base URLs, such as `http://127.0.0.1:7700`. Requests are spread over them.
    pub urls: Vec<String>,
    /// An API key with admin scope.
    pub api_key: String,
    /// PEM certificates to trust instead of the operating system's.
    pub ca_file: Option<PathBuf>,
}

pub(crate) type RequestBody = UnsyncBoxBody<Bytes, Infallible>;

/// A whole reply body in its received chunks, so that joining them is not counted as latency.
pub(crate) type Reply = Collected<Bytes>;

/// A request that can be sent repeatedly and to any gateway.
#[derive(Clone)]
pub(crate) struct Request {
    pub method: Method,
    pub path: String,
    pub content_type: &'static str,
    pub idempotency_key: Option<String>,
    pub body: Bytes,
}

impl Request {
    pub fn new(method: Method, path: impl Into<String>, body: impl Into<Bytes>) -> Self {
        let (path, body) = (path.into(), body.into());
        Self { method, path, content_type: "application/json", idempotency_key: None, body }
    }

    /// Adds a fresh `Idempotency-Key`, so that retries apply at most once.
    pub fn with_idempotency_key(self) -> Self {
        Self { idempotency_key: Some(format!("{:032x}", rand::random::<u128>())), ..self }
    }
}

/// All gateways.
pub(crate) struct GatewayPool {
    pub gateways: Vec<Gateway>,
    next_index: AtomicUsize,
}

/// One gateway, with a bounded number of keep-alive connections.
pub(crate) struct Gateway {
    pub url: String,
    authorization: String,
    client: Client<HttpsConnector<HttpConnector>, RequestBody>,
    connection_permits: Semaphore,
}

impl GatewayPool {
    pub fn new(settings: &GatewaySettings, connection_limit: usize) -> Result<Self, BenchError> {
        let is_valid = |url: &String| url.parse::<Uri>().is_ok_and(|uri| uri.scheme().is_some());
        if settings.urls.is_empty() || !settings.urls.iter().all(is_valid) {
            let message = format!("expected http(s)://HOST:PORT URLs, found {:?}", settings.urls);
            return Err(BenchError::InvalidArguments(message));
        }
        let mut tcp_connector = HttpConnector::new();
        tcp_connector.enforce_http(false);
        tcp_connector.set_nodelay(true);
        let connector = HttpsConnector::from((tcp_connector, create_tls_config(settings)?));
        let gateways = settings.urls.iter().map(|url| Gateway {
            url: url.trim_end_matches('/').to_owned(),
            authorization: format!("Bearer {}", settings.api_key),
            client: Client::builder(TokioExecutor::new()).build(connector.clone()),
            connection_permits: Semaphore::new(connection_limit),
        });
        Ok(Self { gateways: gateways.collect(), next_index: AtomicUsize::new(0) })
    }

    /// Returns the gateway with the fewest requests in flight, as a load balancer would. Ties rotate.
    pub fn select_gateway(&self) -> &Gateway {
        let start = self.next_index.fetch_add(1, Ordering::Relaxed) % self.gateways.len();
        let rotated = self.gateways[start..].iter().chain(&self.gateways[..start]);
        rotated
            .max_by_key(|gateway| gateway.connection_permits.available_permits())
            .expect("there is a gateway")
    }

    /// Sends `request` to each gateway in turn while it fails transiently, until `deadline`.
    pub async fn send_with_retries(
        &self,
        request: &Request,
        deadline: Option<Instant>,
    ) -> Result<Reply, RequestError> {
        loop {
            let attempt_deadline = deadline.unwrap_or_else(|| Instant::now() + ATTEMPT_TIMEOUT);
            let result = self.select_gateway().send_request(request, attempt_deadline).await;
            let has_time = deadline.is_none_or(|deadline| Instant::now() + RETRY_DELAY < deadline);
            match result {
                Err(error) if error.is_transient() && has_time => {
                    tokio::time::sleep(RETRY_DELAY).await
                }
                result => return result,
            }
        }
    }

    /// Sends a request that sets up or inspects the benchmark.
    pub async fn send_control_request(&self, request: &Request) -> Result<Reply, RequestError> {
        self.send_with_retries(request, Some(Instant::now() + ATTEMPT_TIMEOUT)).await
    }
}

impl Gateway {
    /// Sends `request` once. Waiting for a free connection counts toward `deadline`.
    pub async fn send_request(
        &self,
        request: &Request,
        deadline: Instant,
    ) -> Result<Reply, RequestError> {
        let exchange = self.send_streamed(request, Full::new(request.body.clone()).boxed_unsync());
        tokio::time::timeout_at(deadline.into(), exchange).await.or(Err(RequestError::Timeout))?
    }

    /// Sends `request` with `body` instead of its own, and without a deadline.
    pub async fn send_streamed(
        &self,
        request: &Request,
        body: RequestBody,
    ) -> Result<Reply, RequestError> {
        let _permit = self.connection_permits.acquire().await;
        let mut builder = hyper::Request::builder()
            .method(&request.method)
            .uri([self.url.as_str(), &request.path].concat())
            .header(AUTHORIZATION, &self.authorization)
            .header(CONTENT_TYPE, request.content_type);
        if let Some(key) = &request.idempotency_key {
            builder = builder.header("idempotency-key", key);
        }
        let request = builder.body(body).map_err(|error| self.describe_failure(&error))?;
        let response = self.client.request(request).await;
        let (head, body) = response.map_err(|error| self.describe_failure(&error))?.into_parts();
        let reply = body.collect().await.map_err(|error| self.describe_failure(&error))?;
        if head.status != StatusCode::OK {
            let message = String::from_utf8_lossy(&reply.to_bytes()).into_owned();
            return Err(RequestError::Status(head.status.as_u16(), message));
        }
        Ok(reply)
    }

    fn describe_failure(&self, error: &dyn Error) -> RequestError {
        let root_cause = successors(Some(error), |&error| error.source()).last().unwrap_or(error);
        RequestError::Connection(format!("{}: {root_cause}", self.url))
    }
}

pub(crate) fn parse_reply<T: DeserializeOwned>(reply: Reply) -> Result<T, RequestError> {
    Ok(serde_json::from_slice(&reply.to_bytes())?)
}

fn create_tls_config(settings: &GatewaySettings) -> Result<ClientConfig, BenchError> {
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let builder = ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .expect("the default provider supports the default versions");
    let mut roots = RootCertStore::empty();
    if let Some(path) = &settings.ca_file {
        for certificate in
            CertificateDer::pem_file_iter(path).map_err(BenchError::for_file(path))?
        {
            let certificate = certificate.map_err(BenchError::for_file(path))?;
            roots.add(certificate).map_err(BenchError::for_file(path))?;
        }
    } else if settings.urls.iter().any(|url| url.starts_with("https:")) {
        let builder = builder.with_native_roots().map_err(|error| {
            BenchError::InvalidArguments(format!("{error}; set SEALDEX_CA_FILE"))
        })?;
        return Ok(builder.with_no_client_auth());
    }
    Ok(builder.with_root_certificates(roots).with_no_client_auth())
}
