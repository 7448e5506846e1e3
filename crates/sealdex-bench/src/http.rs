//! A pooled HTTP/1.1 client for one or more gateways.

use std::error::Error;
use std::iter::successors;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::header::{ACCEPT_ENCODING, AUTHORIZATION, CONTENT_TYPE, HOST, HeaderValue};
use hyper::{HeaderMap, Method, StatusCode, Uri};
use hyper_rustls::ConfigBuilderExt;
use hyper_util::client::legacy::connect::HttpConnector;
use parking_lot::Mutex;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, RootCertStore};
use sealdex_api::{ZSTD_CODING, is_loopback_host};
use serde::de::DeserializeOwned;
use tokio::sync::Semaphore;

use crate::connections::{ConnectionPool, Connector, RequestBody};
use crate::error::BoxError;
use crate::{BenchError, RequestError};

const RETRY_DELAY: Duration = Duration::from_millis(250);
/// How long a gateway is the last choice after a connection to it has failed.
const AVOIDANCE_PERIOD: Duration = Duration::from_secs(1);
const PRECONNECT_TIMEOUT: Duration = Duration::from_secs(5);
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

/// A whole reply body.
pub(crate) type Reply = Vec<u8>;

/// A request that can be sent repeatedly and to any gateway.
#[derive(Clone)]
pub(crate) struct Request {
    pub method: Method,
    pub path: String,
    pub content_type: &'static str,
    pub idempotency_key: Option<String>,
    /// Replaces the `Authorization` header of the gateway's settings.
    pub authorization: Option<HeaderValue>,
    pub body: Bytes,
}

impl Request {
    pub fn new(method: Method, path: impl Into<String>, body: impl Into<Bytes>) -> Self {
        let (path, body) = (path.into(), body.into());
        Self {
            method,
            path,
            content_type: "application/json",
            idempotency_key: None,
            authorization: None,
            body,
        }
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
    /// The path of `url`, without a trailing slash.
    path_prefix: String,
    headers: HeaderMap,
    connections: ConnectionPool,
    connection_permits: Semaphore,
    avoided_until: Mutex<Instant>,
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
        let connector = Connector::from((tcp_connector, create_tls_config(settings)?));
        let gateways = settings.urls.iter().map(|url| {
            Gateway::new(url, &settings.api_key, connector.clone(), connection_limit).map_err(
                |error| BenchError::InvalidArguments(format!("invalid URL or API key: {error}")),
            )
        });
        Ok(Self { gateways: gateways.collect::<Result<_, _>>()?, next_index: AtomicUsize::new(0) })
    }

    /// Opens connections for `request_count` concurrent requests, within each gateway's limit.
    pub async fn open_connections(&self, request_count: usize) {
        let share = request_count.div_ceil(self.gateways.len());
        let openings = self.gateways.iter().map(|gateway| {
            let connection_limit = gateway.connection_permits.available_permits();
            gateway.connections.open_connections(share.min(connection_limit))
        });
        _ = tokio::time::timeout(PRECONNECT_TIMEOUT, futures::future::join_all(openings)).await;
    }

    /// Returns the reachable gateway with the fewest requests in flight, as a load balancer would.
    /// Ties rotate.
    pub fn select_gateway(&self) -> &Gateway {
        let start = self.next_index.fetch_add(1, Ordering::Relaxed) % self.gateways.len();
        let rotated = self.gateways[start..].iter().chain(&self.gateways[..start]);
        let now = Instant::now();
        let get_rank = |gateway: &&Gateway| {
            (*gateway.avoided_until.lock() <= now, gateway.connection_permits.available_permits())
        };
        rotated.max_by_key(get_rank).expect("there is a gateway")
    }

    /// Calls `send` with a gateway, and once more with another if the connection fails.
    pub async fn send_with_failover<'a, T, F: Future<Output = Result<T, RequestError>>>(
        &'a self,
        send: impl Fn(&'a Gateway) -> F,
    ) -> Result<T, RequestError> {
        match send(self.select_gateway()).await {
            Err(RequestError::Connection(_)) if self.gateways.len() > 1 => {
                Box::pin(send(self.select_gateway())).await
            }
            result => result,
        }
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

    /// Sends a control request that creates an item which may exist, or deletes one which may not.
    pub async fn send_unless_done(&self, request: &Request) -> Result<(), RequestError> {
        let accepted_status = if request.method == Method::DELETE { 404 } else { 409 };
        match self.send_control_request(request).await {
            Err(RequestError::Status(status, _)) if status == accepted_status => Ok(()),
            result => result.map(drop),
        }
    }
}

impl Gateway {
    fn new(
        url: &str,
        api_key: &str,
        connector: Connector,
        connection_limit: usize,
    ) -> Result<Self, BoxError> {
        let uri: Uri = url.parse()?;
        let authority = uri.authority().ok_or("the URL has no host")?;
        let mut headers = HeaderMap::with_capacity(5);
        headers.insert(HOST, authority.as_str().try_into()?);
        headers.insert(AUTHORIZATION, format!("Bearer {api_key}").try_into()?);
        if !is_loopback_host(authority.host()) {
            headers.insert(ACCEPT_ENCODING, HeaderValue::from_static(ZSTD_CODING));
        }
        Ok(Self {
            url: url.trim_end_matches('/').to_owned(),
            path_prefix: uri.path().trim_end_matches('/').to_owned(),
            headers,
            connections: ConnectionPool::new(uri, connector),
            connection_permits: Semaphore::new(connection_limit),
            avoided_until: Mutex::new(Instant::now()),
        })
    }

    /// Sends `request` once. Waiting for a free connection counts toward `deadline`.
    pub async fn send_request(
        &self,
        request: &Request,
        deadline: Instant,
    ) -> Result<Reply, RequestError> {
        let mut reply = Reply::new();
        self.stream_reply(request, deadline, |chunk| reply.extend_from_slice(chunk)).await?;
        Ok(reply)
    }

    /// Like [`Self::send_request`], but passes the reply to `receive_chunk` as it arrives.
    pub async fn stream_reply(
        &self,
        request: &Request,
        deadline: Instant,
        receive_chunk: impl FnMut(&[u8]),
    ) -> Result<(), RequestError> {
        let body = Full::new(request.body.clone()).boxed_unsync();
        let exchange = self.send_streamed(request, body, receive_chunk);
        tokio::time::timeout_at(deadline.into(), exchange).await.or(Err(RequestError::Timeout))?
    }

    /// Sends `request` with `body` instead of its own, and without a deadline.
    pub async fn send_streamed(
        &self,
        request: &Request,
        body: RequestBody,
        mut receive_chunk: impl FnMut(&[u8]),
    ) -> Result<(), RequestError> {
        let _permit = self.connection_permits.acquire().await;
        let mut error_body = Vec::new();
        let route_chunk = |status, chunk: &[u8]| match status {
            StatusCode::OK => receive_chunk(chunk),
            _ => error_body.extend_from_slice(chunk),
        };
        let record_failure = |error: BoxError| self.record_failure(&*error);
        let request = self.build_request(request, body).map_err(record_failure)?;
        let status = self.connections.send_request(request, route_chunk).await;
        match status.map_err(record_failure)? {
            StatusCode::OK => Ok(()),
            status => {
                let message = String::from_utf8_lossy(&error_body).into_owned();
                Err(RequestError::Status(status.as_u16(), message))
            }
        }
    }

    fn build_request(
        &self,
        request: &Request,
        body: RequestBody,
    ) -> Result<hyper::Request<RequestBody>, BoxError> {
        let mut headers = self.headers.clone();
        headers.insert(CONTENT_TYPE, HeaderValue::from_static(request.content_type));
        if let Some(key) = &request.idempotency_key {
            headers.insert("idempotency-key", key.try_into()?);
        }
        if let Some(authorization) = &request.authorization {
            headers.insert(AUTHORIZATION, authorization.clone());
        }
        let path = [self.path_prefix.as_str(), &request.path].concat();
        let mut request = hyper::Request::builder().method(&request.method).uri(path).body(body)?;
        *request.headers_mut() = headers;
        Ok(request)
    }

    fn record_failure(&self, error: &dyn Error) -> RequestError {
        *self.avoided_until.lock() = Instant::now() + AVOIDANCE_PERIOD;
        let root_cause = successors(Some(error), |&error| error.source()).last().unwrap_or(error);
        RequestError::Connection(format!("{}: {root_cause}", self.url))
    }
}

pub(crate) fn parse_reply<T: DeserializeOwned>(reply: Reply) -> Result<T, RequestError> {
    Ok(serde_json::from_slice(&reply)?)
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
