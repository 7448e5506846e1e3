//! The routes through which a browser signs in with OpenID Connect, and signs out.

use std::borrow::Cow;
use std::cmp::Reverse;
use std::collections::{BTreeSet, HashMap};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use axum::Extension;
use axum::extract::State;
use axum::http::header::{
    ACCEPT, AUTHORIZATION, CACHE_CONTROL, CONTENT_SECURITY_POLICY, COOKIE, SET_COOKIE,
};
use axum::http::{HeaderMap, HeaderName, HeaderValue, Uri};
use axum::response::{AppendHeaders, Html, IntoResponse, Redirect, Response};
use openidconnect::url::form_urlencoded;
use sealdex_api::access::{Permission, SignOnSettings};
use sealdex_api::{SignOnAvailabilityResponse, SignOutResponse};
use sealdex_client::{Arrival, Attempt};
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::access::{AttemptSecret, Provider, TokenClaims};
use crate::audit::AuditRecord;
use crate::context::GatewayState;
use crate::endpoint::HandlerResult;
use crate::error::{ApiError, ErrorCode};
use crate::limits::MAX_CONCURRENT_SIGN_INS;
use crate::response::respond_with_json;

const DEFAULT_TOKEN_SECONDS: u32 = 3600;
/// Holds the [`AttemptSecret`].
const ATTEMPT_COOKIE: Cookie =
    Cookie { name: Cow::Borrowed("sealdex-sign-in"), lifetime_seconds: 600 };
/// Makes sign-ins ignore the provider's session, from a sign-out until the next success.
const SIGNED_OUT_COOKIE: Cookie =
    Cookie { name: Cow::Borrowed("sealdex-signed-out"), lifetime_seconds: 365 * 24 * 3600 };
/// Holds the ID token, without which Okta does not end its session.
const ID_TOKEN_COOKIE: Cookie =
    Cookie { name: Cow::Borrowed("sealdex-id-token"), lifetime_seconds: 30 * 24 * 3600 };
/// Starts the name of each cookie with the latest claims of a session. Each session has its own, so
/// that sign-ins which overlap do not overwrite one another's.
const SESSION_COOKIE_PREFIX: &str = "sealdex-sessions";
/// A further sign-in in the same browser ends the oldest session.
const MAX_SESSION_COOKIES: usize = 8;
/// By default, nginx allows 4 KiB for all headers of a response.
const MAX_ID_TOKEN_COOKIE_BYTES: usize = 2560;

/// Say whether people can sign in
#[utoipa::path(get, path = "/v1/sign-on/availability", security(()),
    responses((status = 200, description = "The availability", body = SignOnAvailabilityResponse)))]
pub(crate) async fn get_sign_on_availability(State(state): State<Arc<GatewayState>>) -> Response {
    respond_with_json(&SignOnAvailabilityResponse {
        enabled: state.access.directory.get_sign_on().is_ok(),
    })
}

/// Send a browser to the identity provider
#[utoipa::path(get, path = "/v1/sign-on/start", security(()),
    responses((status = 303, description = "To the provider's sign-in page")))]
pub(crate) async fn start_sign_in(
    State(state): State<Arc<GatewayState>>,
    headers: HeaderMap,
) -> Response {
    let redirect = async {
        let _permit = admit_sign_in(&state).await?;
        let provider = Provider::discover(state.access.directory.get_sign_on()?.0).await?;
        Ok(redirect_to_provider(&provider, &headers, provider.needs_groups_scope()))
    };
    redirect.await.unwrap_or_else(|error| render_failure(error, &headers))
}

/// Receive a browser from the identity provider
#[utoipa::path(get, path = "/v1/sign-on/callback", security(()),
    responses((status = 303, description = "To the page, with a bearer token after `#token=`")))]
pub(crate) async fn finish_sign_in(
    State(state): State<Arc<GatewayState>>,
    Extension(peer): Extension<SocketAddr>,
    Extension(arrival): Extension<Arrival>,
    uri: Uri,
    headers: HeaderMap,
) -> Response {
    let mut request = BrowserRequest::new(&state, &headers, arrival);
    let response =
        request.issue_token(&uri).await.unwrap_or_else(|error| render_failure(error, &headers));
    request.audit_response(peer, "finish_sign_in", response).await
}

/// Revoke all sign-in tokens of this browser, and make its next sign-in ask for a login
#[utoipa::path(post, path = "/v1/sign-out",
    responses((status = 200, description = "The tokens are revoked", body = SignOutResponse)))]
pub(crate) async fn sign_out(
    State(state): State<Arc<GatewayState>>,
    Extension(peer): Extension<SocketAddr>,
    Extension(arrival): Extension<Arrival>,
    headers: HeaderMap,
) -> Response {
    // In its own task, the revocation is completed even if the person closes the tab.
    let task = tokio::spawn(async move {
        let mut request = BrowserRequest::new(&state, &headers, arrival);
        let result = request.revoke_sessions().await;
        // The provider's session outlasts an expired token, so a failure sets the cookie too.
        let settings = state.access.directory.get_sign_on().ok();
        let cookies = settings.into_iter().flat_map(|(settings, _)| {
            [
                SIGNED_OUT_COOKIE.build_header(&settings, "1"),
                ID_TOKEN_COOKIE.build_header(&settings, ""),
            ]
        });
        let cookies = Vec::from_iter(cookies);
        let response = request.audit_response(peer, "sign_out", result.into_response()).await;
        (AppendHeaders(cookies), response).into_response()
    });
    task.await.map_err(ApiError::from).into_response()
}

/// A request that may change the entry of the person who sent it.
struct BrowserRequest<'a> {
    state: &'a GatewayState,
    headers: &'a HeaderMap,
    attempt: Attempt,
    /// The person's name, once it is known.
    person: Option<String>,
}

impl<'a> BrowserRequest<'a> {
    #[expect(clippy::disallowed_methods, reason = "this is the request's only attempt")]
    fn new(state: &'a GatewayState, headers: &'a HeaderMap, arrival: Arrival) -> Self {
        let attempt = state.client.begin_attempt(None, Some(arrival));
        Self { state, headers, attempt, person: None }
    }

    async fn issue_token(&mut self, uri: &Uri) -> HandlerResult {
        let _permit = admit_sign_in(self.state).await?;
        let directory = &self.state.access.directory;
        let (settings, token_key) = directory.get_sign_on()?;
        let query = uri.query().unwrap_or_default();
        let parameters: HashMap<_, _> = form_urlencoded::parse(query.as_bytes()).collect();
        let [state, code, error, description] = ["state", "code", "error", "error_description"]
            .map(|name| parameters.get(name).map_or("", AsRef::as_ref));
        let secret = ATTEMPT_COOKIE.find_value(&settings, self.headers).map(AttemptSecret);
        let Some(secret) = secret.filter(|secret| secret.has_state(state)) else {
            let message = "this sign-in has expired or began in another browser; sign in again";
            return Err(ApiError::new(ErrorCode::Unauthorized, message));
        };
        let provider = Provider::discover(settings.clone()).await?;
        // Keycloak advertises the scopes of all its clients, and refuses those of another one.
        if error == "invalid_scope" && secret.adds_groups_scope() {
            return Ok(redirect_to_provider(&provider, self.headers, false));
        }
        if code.is_empty() {
            let message = format!("the identity provider refused: {error} {description}");
            return Err(ApiError::new(ErrorCode::Unauthorized, message));
        }
        let (profile, id_token) = provider.redeem_code(code.to_owned(), &secret).await?;
        self.person = Some(profile.name.clone());
        let person = directory.record_sign_in(&profile, &self.attempt).await?;
        let mut others = read_session_cookies(&settings, &token_key, self.headers);
        let sessions = others.iter().flat_map(|(_, sessions)| sessions);
        let claims = person.create_claims(get_token_lifetime(&settings), sessions);
        let token = claims.encode_token(&token_key);
        let session_cookie = Cookie::from_session_suffix(&format!("-{:x}", claims.session_id));
        others.retain(|(cookie, _)| cookie.name != session_cookie.name);
        // A sign-out could not revoke a session that has no cookie.
        let evicted = others.split_off(others.len().min(MAX_SESSION_COOKIES - 1));
        let kept = others.iter().flat_map(|(_, sessions)| sessions).chain([&claims]);
        let kept_ids = BTreeSet::from_iter(kept.map(|claims| claims.session_id));
        let ended = evicted.iter().flat_map(|(_, sessions)| sessions).filter(|claims| {
            claims.expiry > SystemTime::now() && !kept_ids.contains(&claims.session_id)
        });
        let ended = Vec::from_iter(ended);
        self.attempt = self.attempt.begin_next_part();
        self.revoke_claims(&settings, ended).await?;
        let url = format!("{}/#token={token}", settings.public_url.trim_end_matches('/'));
        let cookies = [
            (ATTEMPT_COOKIE, ""),
            (SIGNED_OUT_COOKIE, ""),
            (session_cookie, &claims.encode_token(&derive_cookie_key(&token_key))),
            (
                ID_TOKEN_COOKIE,
                if id_token.len() <= MAX_ID_TOKEN_COOKIE_BYTES { &id_token } else { "" },
            ),
        ];
        let cookies =
            cookies.into_iter().chain(evicted.into_iter().map(|(cookie, _)| (cookie, "")));
        Ok(redirect_with_cookies(
            &url,
            cookies.map(|(cookie, value)| cookie.build_header(&settings, value)),
        ))
    }

    /// Revokes the sessions of the cookies even if the bearer token has expired, because another tab
    /// can have a newer one.
    async fn revoke_sessions(&mut self) -> HandlerResult {
        let access = &self.state.access;
        let authorization = self.headers.get(AUTHORIZATION).map(HeaderValue::as_bytes);
        let caller = access.authenticate_caller(authorization, Permission::Read).await;
        self.person = caller.as_ref().ok().and_then(|caller| caller.person.clone());
        let sign_on = access.directory.get_sign_on();
        let mut has_session_cookie = false;
        if !sign_on.as_ref().is_err_and(|error| error.code == ErrorCode::NotFound) {
            let (settings, token_key) = sign_on?;
            let cookies = read_session_cookies(&settings, &token_key, self.headers);
            let sessions = cookies.iter().flat_map(|(_, sessions)| sessions);
            has_session_cookie = sessions.clone().next().is_some();
            let sessions = caller.iter().flat_map(|caller| &caller.claims).chain(sessions);
            self.revoke_claims(&settings, sessions.collect()).await?;
        }
        let has_provider_session = match caller {
            // The provider's session outlasts a token that has expired, or that another tab revoked.
            Err(error) if error.code == ErrorCode::Unauthorized && has_session_cookie => true,
            caller => caller?.claims.is_some(),
        };
        let url = if has_provider_session { self.find_end_session_url().await } else { None };
        Ok(respond_with_json(&SignOutResponse { end_session_url: url }))
    }

    async fn revoke_claims(
        &mut self,
        settings: &SignOnSettings,
        sessions: Vec<&TokenClaims>,
    ) -> Result<(), ApiError> {
        let ids = sessions.into_iter().map(|claims| (&claims.person_id, claims.session_id));
        let expiry = SystemTime::now() + get_token_lifetime(settings);
        for (person_id, session_id) in BTreeSet::from_iter(ids) {
            let directory = &self.state.access.directory;
            directory
                .revoke_tokens(person_id, &session_id.to_le_bytes(), &self.attempt, |person| {
                    person.revoke_session(session_id, expiry)
                })
                .await?;
            self.attempt = self.attempt.begin_next_part();
        }
        Ok(())
    }

    /// An unreachable provider does not fail the sign-out, because the token is revoked already.
    async fn find_end_session_url(&self) -> Option<String> {
        let provider =
            Provider::discover(self.state.access.directory.get_sign_on().ok()?.0).await.ok()?;
        let id_token = ID_TOKEN_COOKIE.find_value(&provider.settings, self.headers);
        provider.build_end_session_url(id_token.as_deref()).map(String::from)
    }

    /// Returns `response` once its record is durable.
    async fn audit_response(
        self,
        peer: SocketAddr,
        operation: &'static str,
        response: Response,
    ) -> Response {
        let audit_write = self.state.audit_log.append_record(&AuditRecord {
            api_key: None,
            person: self.person.as_deref(),
            peer: peer.ip(),
            operation,
            status: response.status().as_u16(),
            target_json: &[],
        });
        audit_write
            .wait_until_durable()
            .await
            .map_err(|error| error.qualify(true))
            .map(|()| response)
            .into_response()
    }
}

fn get_token_lifetime(settings: &SignOnSettings) -> Duration {
    Duration::from_secs(settings.token_seconds.unwrap_or(DEFAULT_TOKEN_SECONDS).into())
}

/// With a key of their own, the values of the session cookies are not valid as bearer tokens.
fn derive_cookie_key(token_key: &[u8; 32]) -> [u8; 32] {
    blake3::derive_key("sealdex sessions cookie", token_key)
}

/// Returns the session cookies with their valid claims, the latest first. The one cookie of the
/// third release has several.
fn read_session_cookies(
    settings: &SignOnSettings,
    token_key: &[u8; 32],
    headers: &HeaderMap,
) -> Vec<(Cookie, Vec<TokenClaims>)> {
    let key = derive_cookie_key(token_key);
    let (prefix, _) = Cookie::from_session_suffix("").format_affixes(settings);
    let mut cookies = Vec::from_iter(iter_cookies(headers).filter_map(|cookie| {
        let (suffix, value) = cookie.strip_prefix(prefix.trim_end_matches('='))?.split_once('=')?;
        let sessions =
            value.split('.').filter_map(|item| TokenClaims::decode_token(item.as_bytes(), &key));
        Some((Cookie::from_session_suffix(suffix), Vec::from_iter(sessions)))
    }));
    cookies.sort_by_key(|(_, sessions)| Reverse(sessions.iter().map(|claims| claims.expiry).max()));
    cookies
}

/// Bounds the calls to the provider, which anyone can cause, and loads the latest settings.
async fn admit_sign_in(state: &GatewayState) -> Result<SemaphorePermit<'static>, ApiError> {
    static PERMITS: Semaphore = Semaphore::const_new(MAX_CONCURRENT_SIGN_INS);
    state.audit_log.check_capacity()?;
    let permit = PERMITS.try_acquire().map_err(|_| {
        ApiError::new(
            ErrorCode::Overloaded,
            format!("{MAX_CONCURRENT_SIGN_INS} sign-ins are in progress"),
        )
    })?;
    state.health_barrier.synchronize(&state.client).await?;
    Ok(permit)
}

fn redirect_to_provider(
    provider: &Provider,
    headers: &HeaderMap,
    adds_groups_scope: bool,
) -> Response {
    let secret = AttemptSecret::generate(adds_groups_scope);
    let forces_login = SIGNED_OUT_COOKIE.find_value(&provider.settings, headers).is_some();
    let url = provider.build_authorization_url(&secret, forces_login);
    redirect_with_cookies(
        url.as_str(),
        [ATTEMPT_COOKIE.build_header(&provider.settings, &secret.0)],
    )
}

fn redirect_with_cookies(
    url: &str,
    cookies: impl IntoIterator<Item = (HeaderName, String)>,
) -> Response {
    (AppendHeaders(cookies), [(CACHE_CONTROL, "no-store")], Redirect::to(url)).into_response()
}

/// Returns `error` as a page to a browser, and as JSON to any other client.
fn render_failure(error: ApiError, headers: &HeaderMap) -> Response {
    let accepted = headers.get(ACCEPT).and_then(|value| value.to_str().ok());
    if !accepted.is_some_and(|accepted| accepted.contains("text/html")) {
        return error.into_response();
    }
    let message = quick_xml::escape::partial_escape(error.message.as_str());
    let page = include_str!("sign_in_failure.html").replace("{message}", &message);
    let policy = "default-src 'none'; style-src 'self'; img-src data:; frame-ancestors 'none'";
    let headers = [(CONTENT_SECURITY_POLICY, policy), (CACHE_CONTROL, "no-store")];
    (error.get_status(), headers, Html(page)).into_response()
}

/// Skips the cookies of the domain's other applications that are not UTF-8.
fn iter_cookies(headers: &HeaderMap) -> impl Iterator<Item = &str> {
    let lists = headers.get_all(COOKIE).into_iter();
    let cookies = lists.flat_map(|list| list.as_bytes().split(|&byte| byte == b';'));
    cookies.flat_map(str::from_utf8).map(str::trim)
}

struct Cookie {
    name: Cow<'static, str>,
    lifetime_seconds: u32,
}

impl Cookie {
    fn from_session_suffix(suffix: &str) -> Self {
        let name = format!("{SESSION_COOKIE_PREFIX}{suffix}").into();
        Self { name, lifetime_seconds: 365 * 24 * 3600 }
    }

    /// Returns the cookie's start and its last attribute. No other host can set a `__Host-` cookie.
    fn format_affixes(&self, settings: &SignOnSettings) -> (String, &'static str) {
        match settings.public_url.starts_with("http:") {
            true => (format!("{}=", self.name), ""),
            false => (format!("__Host-{}=", self.name), "; Secure"),
        }
    }

    fn find_value(&self, settings: &SignOnSettings, headers: &HeaderMap) -> Option<String> {
        let (prefix, _) = self.format_affixes(settings);
        let mut values = iter_cookies(headers).filter_map(|cookie| cookie.strip_prefix(&prefix));
        values.find(|value| !value.is_empty()).map(str::to_owned)
    }

    /// An empty `value` deletes the cookie.
    fn build_header(&self, settings: &SignOnSettings, value: &str) -> (HeaderName, String) {
        let (prefix, secure) = self.format_affixes(settings);
        let seconds = if value.is_empty() { 0 } else { self.lifetime_seconds };
        (
            SET_COOKIE,
            format!("{prefix}{value}; Path=/; Max-Age={seconds}; HttpOnly; SameSite=Lax{secure}"),
        )
    }
}
