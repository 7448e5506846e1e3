//! Signing in with OpenID Connect, and its settings.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;

use axum::Extension;
use axum::extract::{Request, State};
use axum::http::header::{CACHE_CONTROL, COOKIE, SET_COOKIE};
use axum::http::{HeaderMap, Uri};
use axum::response::{IntoResponse, Redirect, Response};
use openidconnect::url::form_urlencoded;
use sealdex_api::access::SignOnSettings;
use serde_json::json;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::access::{AttemptSecret, DirectoryEntry, DirectoryEntryId, Provider};
use crate::audit::AuditRecord;
use crate::context::{GatewayState, RequestContext};
use crate::endpoint::HandlerResult;
use crate::error::{ApiError, ErrorCode};
use crate::limits::MAX_CONCURRENT_SIGN_INS;
use crate::request::read_json;
use crate::response::respond_with_json;

const ATTEMPT_SECONDS: u32 = 600;

/// Get the sign-on settings, without the client secret
#[utoipa::path(get, path = "/v1/sign-on",
    responses((status = 200, description = "The settings", body = SignOnSettings)))]
pub(crate) async fn get_sign_on(context: &mut RequestContext, _: Request) -> HandlerResult {
    context.state.client.synchronize().await?;
    let (settings, _) = context.state.access.directory.get_sign_on()?;
    Ok(respond_with_json(&SignOnSettings { client_secret: None, ..settings }))
}

/// Set the identity provider, and sign everyone out
#[utoipa::path(put, path = "/v1/sign-on", request_body = SignOnSettings,
    responses((status = 200, description = "People can sign in", body = Object)))]
pub(crate) async fn put_sign_on(context: &mut RequestContext, request: Request) -> HandlerResult {
    let settings: SignOnSettings = read_json(context, request.into_body()).await?;
    context.set_audit_target(&SignOnSettings { client_secret: None, ..settings.clone() });
    Provider::discover(settings.clone()).await?;
    let entry = DirectoryEntry::SignOn { settings, token_key: rand::random() };
    context.state.access.directory.put_entry(entry, context.get_attempt()).await?;
    Ok(respond_with_json(&json!({})))
}

/// Remove the identity provider, and sign everyone out
#[utoipa::path(delete, path = "/v1/sign-on",
    responses((status = 200, description = "Only API keys are accepted", body = Object)))]
pub(crate) async fn remove_sign_on(context: &mut RequestContext, _: Request) -> HandlerResult {
    context
        .state
        .access
        .directory
        .remove_entry(&DirectoryEntryId::SignOn, context.get_attempt())
        .await?;
    Ok(respond_with_json(&json!({})))
}

/// Say whether people can sign in
#[utoipa::path(get, path = "/v1/sign-on/availability", security(()),
    responses((status = 200, description = "`enabled` is true or false", body = Object)))]
pub(crate) async fn get_sign_on_availability(State(state): State<Arc<GatewayState>>) -> Response {
    respond_with_json(&json!({ "enabled": state.access.directory.get_sign_on().is_ok() }))
}

/// Send a browser to the identity provider
#[utoipa::path(get, path = "/v1/sign-on/start", security(()),
    responses((status = 303, description = "To the provider's sign-in page")))]
pub(crate) async fn start_sign_in(State(state): State<Arc<GatewayState>>) -> HandlerResult {
    let _permit = admit_sign_in(&state).await?;
    let (settings, _) = state.access.directory.get_sign_on()?;
    let secret = AttemptSecret(hex::encode(rand::random::<[u8; 32]>()));
    let url = Provider::discover(settings.clone()).await?.build_authorization_url(&secret);
    Ok(redirect_with_cookie(&settings, url.as_str(), &secret.0, ATTEMPT_SECONDS))
}

/// Receive a browser from the identity provider
#[utoipa::path(get, path = "/v1/sign-on/callback", security(()),
    responses((status = 303, description = "To the page, with a bearer token after `#token=`")))]
pub(crate) async fn finish_sign_in(
    State(state): State<Arc<GatewayState>>,
    Extension(peer): Extension<SocketAddr>,
    uri: Uri,
    headers: HeaderMap,
) -> Response {
    let (person, response) = match issue_token(&state, &uri, &headers).await {
        Ok((person, response)) => (Some(person), response),
        Err(error) => (None, error.into_response()),
    };
    state.audit_log.append_record(&AuditRecord {
        api_key: None,
        person: person.as_deref(),
        peer: peer.ip(),
        operation: "finish_sign_in",
        status: response.status().as_u16(),
        target_json: &[],
    });
    response
}

/// Returns the person's name, and the response that carries their token.
async fn issue_token(
    state: &GatewayState,
    uri: &Uri,
    headers: &HeaderMap,
) -> Result<(String, Response), ApiError> {
    let _permit = admit_sign_in(state).await?;
    let (settings, token_key) = state.access.directory.get_sign_on()?;
    let query = uri.query().unwrap_or_default();
    let mut parameters: HashMap<_, _> =
        form_urlencoded::parse(query.as_bytes()).into_owned().collect();
    let mut take_parameter = |name| parameters.remove(name).unwrap_or_default();
    let cookies = headers
        .get_all(COOKIE)
        .into_iter()
        .flat_map(|header| header.to_str())
        .flat_map(|header| header.split(';'));
    let secrets = Vec::from_iter(
        cookies.filter_map(|cookie| cookie.trim().strip_prefix(get_cookie_form(&settings).0)),
    );
    let secret = secrets
        .into_iter()
        .find(|secret| !secret.is_empty())
        .map(|secret| AttemptSecret(secret.to_owned()));
    let secret =
        secret.filter(|secret| secret.has_state(&take_parameter("state"))).ok_or_else(|| {
            ApiError::new(
                ErrorCode::Unauthorized,
                "this sign-in has expired or began in another browser; sign in again",
            )
        })?;
    let code = take_parameter("code");
    if code.is_empty() {
        let message = format!(
            "the identity provider refused: {} {}",
            take_parameter("error"),
            take_parameter("error_description")
        );
        return Err(ApiError::new(ErrorCode::Unauthorized, message));
    }
    let claims = Provider::discover(settings.clone()).await?.redeem_code(code, &secret).await?;
    let url = format!(
        "{}/#token={}",
        settings.public_url.trim_end_matches('/'),
        claims.encode_token(&token_key)
    );
    Ok((claims.person, redirect_with_cookie(&settings, &url, "", 0)))
}

/// Bounds the calls to the provider, which anyone can cause, and loads the latest settings.
async fn admit_sign_in(state: &GatewayState) -> Result<SemaphorePermit<'static>, ApiError> {
    static PERMITS: Semaphore = Semaphore::const_new(MAX_CONCURRENT_SIGN_INS);
    let permit = PERMITS.try_acquire().map_err(|_| {
        ApiError::new(
            ErrorCode::Overloaded,
            format!("{MAX_CONCURRENT_SIGN_INS} sign-ins are in progress"),
        )
    })?;
    state.health_barrier.synchronize(&state.client).await?;
    Ok(permit)
}

/// Returns the cookie's start and its last attribute. No other host can set a `__Host-` cookie.
fn get_cookie_form(settings: &SignOnSettings) -> (&'static str, &'static str) {
    match settings.public_url.starts_with("http:") {
        true => ("sealdex-sign-in=", ""),
        false => ("__Host-sealdex-sign-in=", "; Secure"),
    }
}

fn redirect_with_cookie(
    settings: &SignOnSettings,
    url: &str,
    value: &str,
    seconds: u32,
) -> Response {
    let (prefix, secure) = get_cookie_form(settings);
    let cookie =
        format!("{prefix}{value}; Path=/; Max-Age={seconds}; HttpOnly; SameSite=Lax{secure}");
    ([(SET_COOKIE, cookie.as_str()), (CACHE_CONTROL, "no-store")], Redirect::to(url))
        .into_response()
}
