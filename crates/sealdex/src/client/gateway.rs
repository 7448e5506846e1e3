//! HTTP requests with retries, idempotency keys and failover between gateways.

use std::convert::identity;
use std::path::PathBuf;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use reqwest::header::{AUTHORIZATION, HeaderMap, HeaderValue};
use reqwest::{Certificate, Client, Method, RequestBuilder, Response};
use sealdex_api::{DocumentResponse, ErrorCode, LOG_INDEX_HEADER};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;

use super::error::RequestError;

/// Applies once a gateway has answered, so that a wrong URL fails at once.
const DEFAULT_RETRY_TIMEOUT: Duration = Duration::from_secs(20);
/// Batches of files fill the log faster than a busy gateway indexes it, and then wait for their turn.
const BACKPRESSURE_TIMEOUT: Duration = Duration::from_secs(600);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
const INITIAL_BACKOFF: Duration = Duration::from_millis(50);
const MAX_BACKOFF: Duration = Duration::from_secs(2);
const PROBE_INTERVAL: Duration = Duration::from_secs(5);
const PROBE_TIMEOUT: Duration = Duration::from_secs(20);
/// An update first fetches an index that is older, so that its retries do not expire at once.
const MAX_LOG_INDEX_AGE: Duration = Duration::from_secs(10);
/// The ends of the paths to which a `POST` commits no command, and needs no log index.
const READING_POST_SUFFIXES: [&str; 10] = [
    "/new-matches",
    "/search",
    "/multi-search",
    "/v1/term-report",
    "/text",
    "/buckets",
    "/list",
    "/find",
    "/v1/directory-labels",
    "/v1/accept-loss",
];

/// Where the gateways are and how to authenticate.
#[derive(Clone)]
pub struct ConnectionSettings {
    /// At least one URL, without a trailing slash.
    pub urls: Vec<String>,
    pub api_key: String,
    pub ca_file: Option<PathBuf>,
}

/// A client of one or more gateways of a cluster.
pub struct GatewayClient {
    http: Client,
    urls: Vec<String>,
    /// For each partition of the work, the index of the URL that currently serves it.
    routes: Vec<AtomicUsize>,
    has_connected: AtomicBool,
    /// The last value of [`LOG_INDEX_HEADER`] in a reply, and when it arrived.
    log_index: Mutex<Option<(u64, Instant)>>,
    retry_timeout: Option<Duration>,
    /// Whether the retry timeout is suspended while the index is rebuilt after an upgrade, and
    /// extended while the gateway is overloaded.
    is_bulk_command: bool,
    has_reported_upgrade: AtomicBool,
}

impl GatewayClient {
    pub fn new(settings: &ConnectionSettings) -> Result<Self> {
        ensure!(!settings.urls.is_empty(), "no gateway URL\nhint: set SEALDEX_URL");
        let mut authorization = HeaderValue::from_str(&format!("Bearer {}", settings.api_key))
            .context("the API key has a control character")?;
        authorization.set_sensitive(true);
        let mut builder = Client::builder()
            .default_headers(HeaderMap::from_iter([(AUTHORIZATION, authorization)]))
            .redirect(reqwest::redirect::Policy::none())
            .connect_timeout(CONNECT_TIMEOUT);
        let is_plain_http = |url: &String| url.starts_with("http:");
        if settings.urls.iter().any(is_plain_http) {
            builder = builder.no_proxy();
        }
        if let Some(path) = &settings.ca_file {
            let context = || format!("cannot read PEM certificates from {}", path.display());
            let pem = std::fs::read(path).with_context(context)?;
            let certificates = Certificate::from_pem_bundle(&pem).with_context(context)?;
            ensure!(!certificates.is_empty(), context());
            builder = builder.tls_certs_only(certificates);
        } else if settings.urls.iter().all(is_plain_http) {
            // Skips loading the system's certificates, which takes longer than a search.
            builder = builder.tls_certs_only([]);
        }
        Ok(Self {
            http: builder.build()?,
            urls: settings.urls.clone(),
            routes: (0..settings.urls.len()).map(AtomicUsize::new).collect(),
            has_connected: AtomicBool::new(false),
            log_index: Mutex::new(None),
            retry_timeout: None,
            is_bulk_command: false,
            has_reported_upgrade: AtomicBool::new(false),
        })
    }

    pub(super) fn with_retry_timeout(self, retry_timeout: Option<Duration>) -> Self {
        Self { retry_timeout, ..self }
    }

    pub(super) fn for_bulk_command(self) -> Self {
        Self { is_bulk_command: true, ..self }
    }

    /// A gateway serves plain HTTP only on its own machine.
    pub(super) fn may_be_remote(&self) -> bool {
        self.urls.iter().any(|url| !url.starts_with("http:"))
    }

    /// Whether any gateway has answered, so that the URLs are right.
    pub(super) fn has_connected(&self) -> bool {
        self.has_connected.load(Relaxed)
    }

    pub(super) fn gateway_count(&self) -> usize {
        self.urls.len()
    }

    /// Sends an optional JSON `body` and returns the JSON reply.
    pub async fn request_json(
        &self,
        method: Method,
        path: &str,
        body: Option<&Value>,
    ) -> Result<Value> {
        let attach_body = |request: RequestBuilder| match body {
            Some(body) => request.json(body),
            None => request,
        };
        Ok(self.send_request(0, method, path, attach_body, Response::json).await?)
    }

    /// Sends `body` as JSON and parses the reply.
    pub async fn send_json<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        body: &impl Serialize,
    ) -> Result<T> {
        Ok(self.send_request(0, method, path, |request| request.json(body), Response::json).await?)
    }

    /// Parses the reply to `GET path`.
    pub async fn get_json<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        Ok(self.send_request(0, Method::GET, path, identity, Response::json).await?)
    }

    /// Returns the metadata of the document `id`, if it exists.
    pub(super) async fn find_document(
        &self,
        partition: usize,
        id: &str,
    ) -> Result<Option<DocumentResponse>> {
        let path = build_document_path(id, "")?;
        match self.send_request(partition, Method::GET, &path, identity, Response::json).await {
            Err(RequestError::Rejected { code: Some(ErrorCode::NotFound), .. }) => Ok(None),
            result => Ok(result?),
        }
    }

    /// Sends a request until it succeeds, is rejected for good, or the retry timeout passes.
    ///
    /// `partition` spreads work over the gateways. Each attempt calls `attach_body`, and
    /// `read_reply` if the status is a success. All attempts share one idempotency key.
    pub async fn send_request<T, F: Future<Output = reqwest::Result<T>>>(
        &self,
        partition: usize,
        method: Method,
        path: &str,
        attach_body: impl Fn(RequestBuilder) -> RequestBuilder,
        read_reply: impl Fn(Response) -> F,
    ) -> Result<T, RequestError> {
        let key = format!("{:032x}", rand::random::<u128>());
        if is_update(&method, path) {
            self.refresh_log_index(partition).await?;
        }
        self.send_attempts(&key, partition, method, path, attach_body, read_reply).await
    }

    async fn refresh_log_index(&self, partition: usize) -> Result<(), RequestError> {
        if self.get_log_index().is_some_and(|(_, time)| time.elapsed() <= MAX_LOG_INDEX_AGE) {
            return Ok(());
        }
        let path = "/v1/identity";
        match self.send_attempts("0", partition, Method::GET, path, identity, Response::bytes).await
        {
            Err(RequestError::Interrupted { url, cause }) => {
                Err(RequestError::Unreachable { url, cause })
            }
            Err(error) if error.is_retryable() => Err(error),
            // After any other error, the update's own reply names the cause.
            _ => Ok(()),
        }
    }

    async fn send_attempts<T, F: Future<Output = reqwest::Result<T>>>(
        &self,
        idempotency_key: &str,
        partition: usize,
        method: Method,
        path: &str,
        attach_body: impl Fn(RequestBuilder) -> RequestBuilder,
        read_reply: impl Fn(Response) -> F,
    ) -> Result<T, RequestError> {
        let route = &self.routes[partition % self.urls.len()];
        let mut retries = RetryState::default();
        let mut has_refreshed_index = false;
        let mut log_index = 0;
        loop {
            let may_have_applied = is_update(&method, path)
                && retries.error.as_ref().is_some_and(RequestError::is_outcome_unknown);
            // With a later index, an attempt that the cluster has forgotten would apply again.
            if !may_have_applied {
                log_index = self.get_log_index().map_or(0, |(index, _)| index);
            }
            let index = route.load(Relaxed);
            let url = &self.urls[index];
            let request = self.http.request(method.clone(), format!("{url}{path}"));
            let request = request.header(LOG_INDEX_HEADER, log_index);
            let request = attach_body(request.header("Idempotency-Key", idempotency_key));
            let reply = self.wait_for_reply(url, request.send()).await;
            let result = match reply.inspect(|response| self.store_log_index(response)) {
                Ok(response) if response.status().is_success() => {
                    self.wait_for_reply(url, read_reply(response)).await
                }
                Ok(response) => {
                    let read_error = async { Ok(RequestError::from_response(response).await) };
                    self.wait_for_reply(url, read_error).await.and_then(Err)
                }
                Err(error) => Err(error),
            };
            if !matches!(result, Err(RequestError::Unreachable { .. })) {
                self.has_connected.store(true, Relaxed);
            }
            match result {
                Err(RequestError::Rejected { code: Some(ErrorCode::StaleLogIndex), .. })
                    if may_have_applied =>
                {
                    return Err(RequestError::Expired);
                }
                // The reply has a newer index, so this counts as no failure.
                Err(RequestError::Rejected { code: Some(ErrorCode::StaleLogIndex), .. })
                    if !has_refreshed_index =>
                {
                    has_refreshed_index = true
                }
                Err(error) if error.is_retryable() => {
                    // Concurrent requests that fail together advance the route only once.
                    let next_index = (index + 1) % self.urls.len();
                    let _ = route.compare_exchange(index, next_index, Relaxed, Relaxed);
                    self.wait_before_retry(&mut retries, error).await?;
                }
                Err(error) if may_have_applied => return Err(error.after_unknown_outcome()),
                result => return result,
            }
        }
    }

    fn get_log_index(&self) -> Option<(u64, Instant)> {
        *self.log_index.lock().expect("no holder panics")
    }

    fn store_log_index(&self, response: &Response) {
        let value = response.headers().get(LOG_INDEX_HEADER);
        if let Some(index) = value.and_then(|value| value.to_str().ok()?.parse().ok()) {
            *self.log_index.lock().expect("no holder panics") = Some((index, Instant::now()));
        }
    }

    async fn send_probe(&self, url: &str) -> reqwest::Result<Response> {
        self.http.get(format!("{url}/health")).timeout(PROBE_TIMEOUT).send().await
    }

    /// Tries every gateway once without delay, and then backs off exponentially.
    async fn wait_before_retry(
        &self,
        retries: &mut RetryState,
        error: RequestError,
    ) -> Result<(), RequestError> {
        if self.is_bulk_command && self.retry_timeout.is_none() && error.is_upgrade_pending() {
            if !self.has_reported_upgrade.swap(true, Relaxed) {
                eprintln!("waiting: {error}");
            }
            *retries = RetryState { error: retries.error.take(), ..RetryState::default() };
            tokio::time::sleep(MAX_BACKOFF).await;
            return Ok(());
        }
        // After an attempt with an unknown outcome, "nothing was applied" would be false.
        let error = retries.error.take().filter(RequestError::is_outcome_unknown).unwrap_or(error);
        let elapsed = retries.first_failure.get_or_insert_with(Instant::now).elapsed();
        retries.failure_count += 1;
        if retries.failure_count >= self.urls.len() {
            let default = match error {
                RequestError::Rejected { code: Some(ErrorCode::Overloaded), .. }
                    if self.is_bulk_command =>
                {
                    Some(BACKPRESSURE_TIMEOUT)
                }
                _ => self.has_connected.load(Relaxed).then_some(DEFAULT_RETRY_TIMEOUT),
            };
            if self.retry_timeout.or(default).is_none_or(|timeout| elapsed >= timeout) {
                return Err(error);
            }
            retries.backoff = (retries.backoff * 2).clamp(INITIAL_BACKOFF, MAX_BACKOFF);
            tokio::time::sleep(retries.backoff.mul_f64(rand::random_range(0.5..1.0))).await;
        }
        retries.error = Some(error);
        Ok(())
    }

    /// Awaits `reply` for as long as the gateway at `url` answers probes.
    ///
    /// No fixed timeout suits both a search and a compaction that takes hours.
    pub(super) async fn wait_for_reply<T>(
        &self,
        url: &str,
        reply: impl Future<Output = reqwest::Result<T>>,
    ) -> Result<T, RequestError> {
        let wait_until_unresponsive = async {
            loop {
                tokio::time::sleep(PROBE_INTERVAL).await;
                if self.send_probe(url).await.is_err_and(|error| error.is_timeout()) {
                    break;
                }
            }
        };
        tokio::select! {
            biased;
            result = reply => result.map_err(|error| RequestError::from_transport(url, error)),
            () = wait_until_unresponsive => Err(RequestError::Interrupted {
                url: url.to_owned(),
                cause: "the gateway stopped responding".to_owned(),
            }),
        }
    }
}

#[derive(Default)]
struct RetryState {
    failure_count: usize,
    first_failure: Option<Instant>,
    backoff: Duration,
    error: Option<RequestError>,
}

fn is_update(method: &Method, path: &str) -> bool {
    let path = path.split_once('?').map_or(path, |(path, _)| path);
    let is_reading_path = READING_POST_SUFFIXES.iter().any(|suffix| path.ends_with(suffix));
    !(method.is_safe() || method == Method::POST && is_reading_path)
}

/// Returns `template`, such as `/v1/walls/{name}`, with `value` for its parameter.
pub(super) fn build_path(template: &str, value: &str) -> Result<String> {
    ensure!(!value.is_empty(), "an ID or a name must not be empty");
    let (prefix, rest) = template.split_once('{').expect("the template has a parameter");
    let (parameter, suffix) = rest.split_once('}').expect("the template has a parameter");
    let encoded = utf8_percent_encode(value, NON_ALPHANUMERIC);
    // A URL parser or a proxy may resolve these as path segments, and so select another item.
    Ok(match matches!(value, "." | "..") || value.contains(['/', '\\', ';']) {
        true => format!("{prefix}-{suffix}?{parameter}={encoded}"),
        false => format!("{prefix}{encoded}{suffix}"),
    })
}

/// Returns the path of the item `name` in `collection`, such as `walls`.
pub(super) fn build_item_path(collection: &str, name: &str) -> Result<String> {
    build_path(&format!("/v1/{collection}/{{name}}"), name)
}

/// Returns the path of the document `id`, followed by `suffix`.
pub(super) fn build_document_path(id: &str, suffix: &str) -> Result<String> {
    build_path(&format!("/v1/documents/{{id}}{suffix}"), id)
}
