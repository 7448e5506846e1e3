//! Routing, and the steps that every authenticated request takes around its handler.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Instant;

use axum::extract::Request;
use axum::http::{HeaderValue, Method, StatusCode, Uri, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, on};
use axum::{Extension, Router};
use sealdex_transport::runtimes::get_bulk_runtime;
use tower_service::Service;

use crate::admission::RequestClass;
use crate::audit::AuditRecord;
use crate::context::{GatewayState, RequestContext};
use crate::endpoint::{ENDPOINTS, Endpoint, SEARCH};
use crate::error::{ApiError, ErrorCode};
use crate::request::parse_json_object;
use crate::routes::{cluster, openapi, search, web};

/// The values of the headers that a search reads.
#[derive(Clone, Copy, Default)]
pub(crate) struct SearchHeaders<'a> {
    pub authorization: Option<&'a [u8]>,
    pub accept_encoding: Option<&'a [u8]>,
}

/// Turns requests into responses.
pub(crate) struct Dispatcher {
    state: Arc<GatewayState>,
    router: Router,
}

impl Dispatcher {
    pub fn new(state: Arc<GatewayState>) -> Self {
        Self { router: build_router(&state), state }
    }

    pub async fn dispatch_request(&self, peer: SocketAddr, mut request: Request) -> Response {
        request.extensions_mut().insert(peer);
        let Ok(response) = self.router.clone().call(request).await;
        response
    }

    /// Runs a search whose whole `body` has arrived. Returns its response, or `None` after it has
    /// appended a small result to the buffer from `start_json`.
    pub async fn dispatch_search<'a>(
        &self,
        peer: SocketAddr,
        headers: SearchHeaders<'_>,
        body: &[u8],
        start_json: impl FnOnce() -> &'a mut Vec<u8>,
    ) -> Option<Response> {
        let mut steps = RequestSteps::start(&self.state, SEARCH, peer);
        let context = steps.authorize_request(headers.authorization).await;
        let result = match context.and_then(|context| Ok((context, parse_json_object(body)?))) {
            Ok((context, body)) => {
                search::run_search(context, body, headers.accept_encoding, start_json).await
            }
            Err(error) => Err(error),
        };
        steps.finish_request(result).unwrap_or_else(|error| Some(error.into_response()))
    }
}

fn build_router(state: &Arc<GatewayState>) -> Router {
    let mut router = web::build_router()
        .route("/health", get(cluster::get_health))
        .route("/openapi.json", get(openapi::get_openapi));
    for &endpoint in ENDPOINTS {
        let state = state.clone();
        let handler = async move |Extension(peer), request| {
            let response = serve_request(state, endpoint, peer, request);
            if endpoint.class == RequestClass::Read {
                return Ok(response.await);
            }
            // A disconnect drops this future. In its own task, the update and its audit record
            // are completed regardless.
            let task = match endpoint.class {
                RequestClass::Transfer | RequestClass::Administration => {
                    get_bulk_runtime().spawn(response)
                }
                _ => tokio::spawn(response),
            };
            task.await.map_err(ApiError::from)
        };
        router = router.route(endpoint.path, on(endpoint.method, handler));
    }
    router
        .fallback(reject_unknown_path)
        .method_not_allowed_fallback(reject_unknown_method)
        .with_state(state.clone())
}

async fn serve_request(
    state: Arc<GatewayState>,
    endpoint: &'static Endpoint,
    peer: SocketAddr,
    request: Request,
) -> Response {
    let mut steps = RequestSteps::start(&state, endpoint, peer);
    let authorization = request.headers().get(header::AUTHORIZATION).map(HeaderValue::as_bytes);
    let result = match steps.authorize_request(authorization).await {
        Ok(context) => (endpoint.handler)(context, request).await,
        Err(error) => Err(error),
    };
    steps.finish_request(result).into_response()
}

/// What precedes and follows the handler of one request.
struct RequestSteps<'a> {
    state: &'a Arc<GatewayState>,
    endpoint: &'static Endpoint,
    peer: IpAddr,
    start_time: Instant,
    /// Set once the request is authenticated.
    context: Option<RequestContext>,
}

impl<'a> RequestSteps<'a> {
    fn start(state: &'a Arc<GatewayState>, endpoint: &'static Endpoint, peer: SocketAddr) -> Self {
        let (peer, start_time) = (peer.ip(), Instant::now());
        Self { state, endpoint, peer, start_time, context: None }
    }

    /// Admits, authenticates and authorizes the request, and returns the context for its handler.
    async fn authorize_request(
        &mut self,
        authorization: Option<&[u8]>,
    ) -> Result<&mut RequestContext, ApiError> {
        let (state, endpoint) = (self.state, self.endpoint);
        let permit = Some(state.admission.admit_request(endpoint.class)?);
        let api_key = state.key_store.authenticate(authorization).await?;
        let context =
            RequestContext { state: state.clone(), api_key, permit, audit_target: Vec::new() };
        let context = self.context.insert(context);
        context.api_key.check_scope(endpoint.scope)?;

        // A revocation through another gateway is certain to be visible only after a read barrier.
        // A read runs one anyway, so it is checked afterwards and pays no extra round trip.
        if endpoint.class != RequestClass::Read && !state.key_store.is_built_in(&context.api_key) {
            Box::pin(state.client.synchronize()).await?;
            context.check_not_revoked()?;
        }
        Ok(context)
    }

    /// Withholds the `result` of a read from a revoked key, and records the request.
    fn finish_request<T>(&self, mut result: Result<T, ApiError>) -> Result<T, ApiError> {
        let Self { state, endpoint, peer, start_time, context } = self;
        if let Some(context) = context
            && endpoint.class == RequestClass::Read
        {
            result = context.check_not_revoked().and(result);
        }
        let status = result.as_ref().err().map_or(StatusCode::OK, |error| error.code.to_status());
        let status = status.as_u16();
        state.metrics.record_request(endpoint.operation, status, start_time.elapsed());
        state.audit_log.append_record(&AuditRecord {
            api_key: context.as_ref().map(|context| context.api_key.name.as_str()),
            peer: *peer,
            operation: endpoint.operation,
            status,
            target_json: context.as_ref().map_or(&[], |context| &context.audit_target),
        });
        result
    }
}

async fn reject_unknown_path(uri: Uri) -> ApiError {
    let path = uri.path();
    match path.strip_prefix("/v1/documents/") {
        Some("") => ApiError::invalid_input("id must not be empty"),
        Some(_) => {
            ApiError::new(ErrorCode::NotFound, format!("no route {path}; write / in an ID as %2F"))
        }
        None => ApiError::new(ErrorCode::NotFound, format!("no route {path}; see /openapi.json")),
    }
}

async fn reject_unknown_method(method: Method, uri: Uri) -> ApiError {
    ApiError::new(ErrorCode::MethodNotAllowed, format!("{} does not accept {method}", uri.path()))
}
