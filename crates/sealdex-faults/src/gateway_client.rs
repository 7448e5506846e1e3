//! A minimal HTTP client of one gateway, which never retries by itself.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use reqwest::{Certificate, Method, RequestBuilder};
use serde_json::Value;

use crate::history::Outcome;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);

/// A request that did not get a complete reply with status 200.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{message}")]
pub struct RequestError {
    /// The HTTP status, if a complete reply arrived.
    pub status: Option<u16>,
    /// Whether an update may still apply.
    pub outcome: Outcome,
    /// The status and body, or the transport error.
    pub message: String,
}

impl RequestError {
    /// Whether the client stopped waiting.
    pub fn is_timeout(&self) -> bool {
        self.message.ends_with("operation timed out")
    }

    /// Whether the gateway called the request invalid.
    pub fn is_rejection(&self) -> bool {
        matches!(self.status, Some(400..=407 | 409..=428))
    }
}

impl From<reqwest::Error> for RequestError {
    fn from(error: reqwest::Error) -> Self {
        let outcome = if error.is_connect() { Outcome::Refused } else { Outcome::Unknown };
        Self {
            status: None,
            outcome,
            message: format!("{:#}", anyhow::Error::from(error.without_url())),
        }
    }
}

/// The address and credentials of one gateway.
#[derive(Clone)]
pub struct GatewayClient {
    http: reqwest::Client,
    pub(crate) url: String,
    api_key: String,
}

impl GatewayClient {
    /// Creates a client of `url`. For HTTPS it trusts only the PEM certificates in `ca_file`, if given.
    pub fn new(url: &str, api_key: &str, ca_file: Option<&Path>) -> Result<Self> {
        let mut builder = reqwest::Client::builder().no_proxy();
        if let Some(path) = ca_file {
            let pem =
                std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
            builder = builder.tls_certs_only(Certificate::from_pem_bundle(&pem)?);
        } else if url.starts_with("http://") {
            builder = builder.tls_certs_only([]);
        }
        let http = builder.timeout(REQUEST_TIMEOUT).connect_timeout(CONNECT_TIMEOUT).build()?;
        Ok(Self { http, url: url.trim_end_matches('/').into(), api_key: api_key.trim().into() })
    }

    /// Returns a client of the same gateway with another API key.
    pub fn with_api_key(&self, api_key: &str) -> Self {
        Self { api_key: api_key.into(), ..self.clone() }
    }

    /// Starts an authenticated request, for [`send_request`].
    pub fn build_request(&self, method: Method, path: &str) -> RequestBuilder {
        self.http.request(method, format!("{}{path}", self.url)).bearer_auth(&self.api_key)
    }

    /// Sends `GET path` and returns the body.
    pub async fn get_bytes(&self, path: &str) -> Result<Bytes, RequestError> {
        send_request(self.build_request(Method::GET, path)).await
    }

    /// Sends `POST path` with `body` and parses the reply.
    pub async fn post_json(&self, path: &str, body: &Value) -> Result<Value> {
        Ok(serde_json::from_slice(
            &send_request(self.build_request(Method::POST, path).json(body)).await?,
        )?)
    }

    /// Returns the cluster's status.
    pub async fn get_status(&self) -> Result<Value> {
        Ok(serde_json::from_slice(&self.get_bytes("/v1/status").await?)?)
    }
}

/// Sends `request` once, and returns the body of a successful reply.
pub async fn send_request(request: RequestBuilder) -> Result<Bytes, RequestError> {
    let response = request.send().await?;
    let status = response.status().as_u16();
    let body = response.bytes().await?;
    let outcome = match status {
        200 => return Ok(body),
        400..500 | 503 => Outcome::Refused,
        _ => Outcome::Unknown,
    };
    Err(RequestError {
        status: Some(status),
        outcome,
        message: format!("{status} {}", String::from_utf8_lossy(&body)),
    })
}
