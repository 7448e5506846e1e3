//! Routing, and the steps that every authenticated request takes around its handler.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;

use axum::extract::Request;
use axum::http::{Method, Uri};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, on};
use axum::{Extension, Router};
use sealdex_protocol::runtimes::get_bulk_runtime;
use tower_service::Service;

use crate::admission::RequestClass;
use crate::audit::AuditRecord;
use crate::context::{GatewayState, RequestContext};
use crate::endpoint::{ENDPOINTS, Endpoint, HandlerResult, SEARCH};
use crate::error::{ApiError, ErrorCode};
use crate::routes::{cluster, openapi, web};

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
        // Searches skip the router's clones and boxed futures (journal/http-search-path.md).
        if request.method() == Method::POST && request.uri().path() == SEARCH.path {
            return serve_request(self.state.clone(), SEARCH, peer, request).await;
        }
        request.extensions_mut().insert(peer);
        let Ok(response) = Box::pin(self.router.clone().call(request)).await;
        response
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
    let start_time = Instant::now();
    let mut context = None;
    let response = call_handler(&state, endpoint, request, &mut context).await.into_response();
    let status = response.status().as_u16();
    state.metrics.record_request(endpoint.operation, status, start_time.elapsed());
    state.audit_log.append_record(&AuditRecord {
        api_key: context.as_ref().map(|context| context.api_key.name.as_str()),
        peer: peer.ip(),
        operation: endpoint.operation,
        status,
        target_json: context.as_ref().map_or(&[], |context| &context.audit_target),
    });
    response
}

/// Admits, authenticates and authorizes `request`, and calls its handler. Leaves the context in
/// `context_slot` for the audit record.
async fn call_handler(
    state: &Arc<GatewayState>,
    endpoint: &Endpoint,
    request: Request,
    context_slot: &mut Option<RequestContext>,
) -> HandlerResult {
    let permit = Some(state.admission.admit_request(endpoint.class)?);
    let api_key = state.key_store.authenticate(request.headers()).await?;
    let context =
        RequestContext { state: state.clone(), api_key, permit, audit_target: Vec::new() };
    let context = context_slot.insert(context);
    context.api_key.check_scope(endpoint.scope)?;

    // A revocation through another gateway is certain to be visible only after a read barrier.
    // A read runs one anyway, so it is checked afterwards and pays no extra round trip.
    if endpoint.class == RequestClass::Read {
        let result = (endpoint.handler)(context, request).await;
        context.check_not_revoked()?;
        return result;
    }
    if !state.key_store.is_built_in(&context.api_key) {
        Box::pin(state.client.synchronize()).await?;
        context.check_not_revoked()?;
    }
    (endpoint.handler)(context, request).await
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
