//! Routing, and the steps that every authenticated request takes around its handler.

use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Instant;

use axum::extract::Request;
use axum::http::{HeaderMap, HeaderValue, Method, Uri, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{MethodFilter, get, on, post};
use axum::{Extension, Router};
use bytes::Bytes;
use futures::FutureExt;
use sealdex_api::LOG_INDEX_HEADER;
use sealdex_api::access::Permission;
use sealdex_client::Arrival;
use sealdex_transport::panics::catch_panic;
use sealdex_transport::runtimes::get_bulk_runtime;
use sealdex_transport::waits::{Timeline, WaitReason, begin_wait};
use tower_service::Service;

use crate::access::{CallerKind, check_access_at_end};
use crate::admission::RequestClass;
use crate::audit::AuditRecord;
use crate::conditions;
use crate::context::{ConnectionMonitor, GatewayState, RequestContext};
use crate::endpoint::{Endpoint, HandlerResult};
use crate::error::{ApiError, ErrorCode};
use crate::head_exchange::{HEAD_PATH, answer_head_message};
use crate::pending_read::PendingRead;
use crate::request::{read_chunk, read_query_parameters};
use crate::response::charge_body;
use crate::routes::table::ENDPOINTS;
use crate::routes::{cluster, drives, openapi, sign_in, web};

const SEARCH_PATHS: [&str; 2] = ["/v1/search", "/v1/multi-search"];

/// Turns requests into responses.
#[derive(Clone)]
pub(crate) struct Dispatcher {
    pub state: Arc<GatewayState>,
    router: Router,
}

impl Dispatcher {
    pub fn new(state: Arc<GatewayState>) -> Self {
        Self { router: build_router(&state), state }
    }

    /// A read with a fixed path skips axum, which would cost a search a tenth of its time on the
    /// gateway (`journal/decisions/search/http-search-path.md`).
    pub async fn dispatch_request(
        &self,
        peer: SocketAddr,
        arrival: Arrival,
        monitor: &ConnectionMonitor,
        read: &Arc<PendingRead>,
        mut request: Request,
    ) -> Response {
        let is_fixed_read = |endpoint: &&Endpoint| {
            endpoint.class.is_read()
                && endpoint.path == request.uri().path()
                && !endpoint.path.contains('{')
                && MethodFilter::try_from(request.method().clone()).ok() == Some(endpoint.method)
        };
        if let Some(endpoint) = ENDPOINTS.iter().copied().find(is_fixed_read) {
            return serve_request(self.state.clone(), endpoint, peer, read, request).await;
        }
        request.extensions_mut().insert(peer);
        request.extensions_mut().insert(arrival);
        request.extensions_mut().insert(monitor.clone());
        request.extensions_mut().insert(read.clone());
        let Ok(response) = self.router.clone().call(request).await;
        response
    }
}

fn build_router(state: &Arc<GatewayState>) -> Router {
    let mut router = web::build_router()
        .route("/health", get(cluster::get_health))
        .route("/v1/sign-on/availability", get(sign_in::get_sign_on_availability))
        .route("/v1/sign-on/start", get(sign_in::start_sign_in))
        .route("/v1/sign-on/callback", get(sign_in::finish_sign_in))
        .route("/v1/sign-out", post(sign_in::sign_out))
        .route("/v1/added-files/{operation}", post(drives::reject_added_files))
        .route(HEAD_PATH, post(answer_head_message))
        .route("/openapi.json", get(openapi::get_openapi));
    for &endpoint in ENDPOINTS {
        let state = state.clone();
        let handler = async move |Extension(peer), read: Extension<Arc<PendingRead>>, request| {
            let response =
                async move { serve_request(state, endpoint, peer, &read, request).await };
            if endpoint.class.is_read() {
                return Ok(response.await);
            }
            // A disconnect drops this future. In its own task, the update and its audit record
            // are completed regardless.
            let task = match endpoint.class {
                RequestClass::Update => tokio::spawn(response),
                _ => get_bulk_runtime().spawn(response),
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
    read: &PendingRead,
    request: Request,
) -> Response {
    let response = pin!(run_request(&state, endpoint, peer, read, request));
    if !SEARCH_PATHS.contains(&endpoint.path) {
        return response.await;
    }
    let (start_time, timeline) = (Instant::now(), Timeline::default());
    let response = timeline.observe_future(response).await;
    let outcome = (endpoint.operation, response.status().as_u16());
    state.slow_searches.record_search(outcome, start_time.elapsed(), &timeline);
    response
}

async fn run_request(
    state: &Arc<GatewayState>,
    endpoint: &'static Endpoint,
    peer: SocketAddr,
    read: &PendingRead,
    request: Request,
) -> Response {
    let start_time = Instant::now();
    if let Err(error) = state.audit_log.check_capacity() {
        return error.into_response();
    }
    let is_safe = request.method().is_safe();
    let reports_log_index =
        !endpoint.class.is_read() && request.headers().contains_key(LOG_INDEX_HEADER);
    let (result, mut context) =
        match authenticate_request(state, endpoint, peer, request.headers()).await {
            Ok(mut context) => {
                let result = {
                    // After a panic, the request still gets its reply and its audit record.
                    let handler = catch_panic(run_handler(&mut context, endpoint, request));
                    let handler = pin!(handler.map(|result| result.map_err(ApiError::internal)?));
                    match endpoint.class.is_read() {
                        true => read.run_handler(start_time.into(), handler).await,
                        false => handler.await,
                    }
                };
                (result, Some(context))
            }
            Err(error) => (Err(error), None),
        };
    let result = result.map_err(|error| match endpoint.class.is_read() {
        true => error.with_owner_delay(&state.client),
        false => error,
    });
    let mut response = result.map_err(|error| error.with_migration(&state.client)).into_response();
    if reports_log_index && context.is_some() {
        response.headers_mut().insert(LOG_INDEX_HEADER, state.client.get_log_index().into());
    }
    let status = response.status().as_u16();
    state.metrics.record_request(endpoint.operation, status, start_time.elapsed());
    let audit_write = match &mut context {
        Some(context) => context.finish_audit_record(status),
        None => state.audit_log.append_record(&AuditRecord {
            api_key: None,
            person: None,
            peer: peer.ip(),
            operation: endpoint.operation,
            status,
            target_json: &[],
        }),
    };
    let may_have_applied = !is_safe && !endpoint.class.is_read() && context.is_some();
    drop(context);
    let _wait = begin_wait(WaitReason::AuditLog);
    match audit_write.wait_until_durable().await {
        Ok(()) => response,
        Err(error) => error.qualify(may_have_applied).into_response(),
    }
}

async fn authenticate_request(
    state: &Arc<GatewayState>,
    endpoint: &Endpoint,
    peer: SocketAddr,
    headers: &HeaderMap,
) -> Result<RequestContext, ApiError> {
    let authorization = headers.get(header::AUTHORIZATION).map(HeaderValue::as_bytes);
    let caller = state.access.authenticate_caller(authorization, endpoint.permission).await?;
    Ok(RequestContext {
        state: state.clone(),
        caller,
        peer: peer.ip(),
        permit: None,
        attempt: None,
        retained_json: None,
        operation: endpoint.operation,
        class: endpoint.class,
        audit_target: Vec::new(),
        early_audit_write: None,
    })
}

/// Runs the handler if the request's API key is authorized.
async fn run_handler(
    context: &mut RequestContext,
    endpoint: &Endpoint,
    mut request: Request,
) -> HandlerResult {
    context.caller.check_permission()?;
    if !endpoint.reads_query_string && request.uri().query().is_some() {
        match endpoint.get_path_parameter() {
            Some(name) => _ = read_query_parameters(&request, [name])?,
            None => _ = read_query_parameters(&request, [])?,
        }
    }
    if !endpoint.class.is_read() {
        context.begin_attempt(&request, endpoint.is_job())?;
    }
    context.permit =
        Some(context.state.admission.admit_request(&context.caller.name, endpoint.class).await?);
    if !openapi::has_request_body(endpoint.operation) {
        refuse_body(&mut request).await?;
    }
    // A revocation through another gateway is certain to be visible only after a read barrier.
    // A read runs one anyway, so it is checked afterwards and pays no extra round trip.
    if endpoint.class.is_read() {
        let response = run_read(context, endpoint, request).await?;
        return charge_response(context, response).await;
    }
    let is_safe = request.method().is_safe();
    if !is_safe && !endpoint.path.starts_with("/v1/documents/") {
        conditions::refuse_condition(request.headers())?;
    }
    // The handlers of a put and a delete decide when to run the barrier.
    if endpoint.path != "/v1/documents/{id}" || request.method() == Method::PATCH {
        context.synchronize_caller().await?;
    }
    let result = run_change(context, endpoint, request).await;
    // A retry needs the job's record of the writes since its start.
    if result.as_ref().is_err_and(|error| !error.is_retryable()) {
        context.get_attempt().discard_unstarted_job().await;
    }
    // The reply to a change must not fail after that has applied.
    if is_safe { charge_response(context, result?).await } else { result }
}

async fn charge_response(context: &mut RequestContext, response: Response) -> HandlerResult {
    let (head, body) = response.into_parts();
    Ok(Response::from_parts(head, charge_body(body, context.permit.take()).await?))
}

/// Runs a request that may change something. Its attempt checks the caller in each commit of documents.
async fn run_change(
    context: &mut RequestContext,
    endpoint: &Endpoint,
    mut request: Request,
) -> HandlerResult {
    // An update succeeds only with such a commit, so it needs no further barrier.
    if endpoint.class != RequestClass::Update {
        let (client, attempt) = (context.state.client.clone(), context.get_attempt().clone());
        request = request.map(|body| check_access_at_end(body, client, attempt));
    }
    let result = call_handler(context, endpoint, request).await;
    // A request without a commit, such as a dry run, is a read of a state that may follow those
    // checks. An admin's request can have had other effects.
    let may_have_applied = endpoint.permission == Permission::Admin
        || context.get_attempt().has_committed()
        || result.as_ref().is_err_and(|error| {
            matches!(error.code, ErrorCode::OutcomeUnknown | ErrorCode::Internal)
        });
    if may_have_applied { result } else { context.check_not_revoked().and(result) }
}

/// Every stored record that the handler reads is charged to its user.
fn call_handler<'a>(
    context: &'a mut RequestContext,
    endpoint: &Endpoint,
    request: Request,
) -> impl Future<Output = HandlerResult> + use<'a> {
    let account = context.get_permit().get_memory_account().clone();
    account.run_request((endpoint.handler)(context, request))
}

/// Fails if the body of `request`, which its handler would ignore, has a field.
async fn refuse_body(request: &mut Request) -> Result<(), ApiError> {
    const MAX_EMPTY_BODY_BYTES: usize = 16;
    let mut body = Vec::new();
    while body.len() <= MAX_EMPTY_BODY_BYTES
        && let Some(chunk) = read_chunk(request.body_mut()).await?
    {
        body.extend(chunk.iter().take(MAX_EMPTY_BODY_BYTES + 1));
    }
    if body.len() <= MAX_EMPTY_BODY_BYTES && matches!(body.trim_ascii(), b"" | b"null" | b"{}") {
        return Ok(());
    }
    let (method, path) = (request.method(), request.uri().path());
    Err(ApiError::invalid_input(format!(
        "{method} {path} takes no request body; see /openapi.json for its parameters"
    )))
}

/// Runs a read, and repeats it if its barrier reveals that the caller's walls or grants had changed.
async fn run_read(
    context: &mut RequestContext,
    endpoint: &Endpoint,
    request: Request,
) -> HandlerResult {
    if context.caller.kind == CallerKind::BuiltInKey {
        let result = call_handler(context, endpoint, request).await;
        return context.refresh_caller().and(result);
    }
    let (head, mut body) = request.into_parts();
    context.retained_json = Some(Bytes::new());
    loop {
        let result = call_handler(context, endpoint, Request::from_parts(head.clone(), body)).await;
        if !context.refresh_caller()? {
            return result;
        }
        drop(result);
        if context.permit.is_none() {
            let admission = &context.state.admission;
            context.permit =
                Some(admission.admit_request(&context.caller.name, endpoint.class).await?);
        }
        body = context.retained_json.clone().unwrap_or_default().into();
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
