//! The authorization code flow of OpenID Connect, with PKCE.

use std::error::Error;
use std::time::{Duration, UNIX_EPOCH};

use axum::http;
use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use http_body_util::{BodyExt, Limited};
use openidconnect::core::{self, CoreAuthPrompt, CoreAuthenticationFlow, CoreClient};
use openidconnect::url::Url;
use openidconnect::{
    AdditionalProviderMetadata, AuthorizationCode, ClientId, ClientSecret, CsrfToken,
    EndpointMaybeSet, EndpointNotSet, EndpointSet, HttpRequest, HttpResponse, IssuerUrl, Nonce,
    OAuth2TokenResponse, PkceCodeChallenge, PkceCodeVerifier, ProviderMetadata, RedirectUrl, Scope,
    TokenResponse,
};
use sealdex_api::access::SignOnSettings;
use sealdex_api::is_loopback_host;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::entry::normalize_name;
use super::person::Profile;
use crate::error::{ApiError, ErrorCode};
use crate::limits::{MAX_REQUEST_JSON_BYTES, PROVIDER_TIMEOUT};

const DISCOVERY_PATH_SUFFIX: &str = "/.well-known/openid-configuration";
/// Okta and Dex omit the groups unless this scope is requested.
const GROUPS_SCOPE: &str = "groups";
/// Ends an [`AttemptSecret`] whose sign-in requests [`GROUPS_SCOPE`] without being configured to.
const GROUPS_SCOPE_SUFFIX: &str = "-groups";
/// These say whether `email` is verified. The second is Entra's.
const VERIFICATION_CLAIMS: [&str; 2] = ["email_verified", "xms_edov"];
/// How far the provider's clock may be ahead of the gateway's.
const MAX_CLOCK_SKEW: Duration = Duration::from_secs(300);

type Claims = serde_json::Map<String, Value>;

/// The library's own type rejects all metadata if this optional endpoint is not an absolute URL.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct LogoutMetadata {
    end_session_endpoint: Option<String>,
}

impl AdditionalProviderMetadata for LogoutMetadata {}

type MetadataWithLogout = ProviderMetadata<
    LogoutMetadata,
    core::CoreAuthDisplay,
    core::CoreClientAuthMethod,
    core::CoreClaimName,
    core::CoreClaimType,
    core::CoreGrantType,
    core::CoreJweContentEncryptionAlgorithm,
    core::CoreJweKeyManagementAlgorithm,
    core::CoreJsonWebKey,
    core::CoreResponseMode,
    core::CoreResponseType,
    core::CoreSubjectIdentifierType,
>;

/// An identity provider whose metadata and signing keys have just been fetched.
pub(crate) struct Provider {
    pub settings: SignOnSettings,
    has_groups_scope: bool,
    end_session_endpoint: Option<Url>,
    client: CoreClient<
        EndpointSet,
        EndpointNotSet,
        EndpointNotSet,
        EndpointNotSet,
        EndpointMaybeSet,
        EndpointMaybeSet,
    >,
}

/// The random secret of one sign-in. It stays in the browser's cookie, so that any gateway can
/// finish the sign-in, and no other browser can.
pub(crate) struct AttemptSecret(pub String);

impl AttemptSecret {
    pub fn generate(adds_groups_scope: bool) -> Self {
        let suffix = if adds_groups_scope { GROUPS_SCOPE_SUFFIX } else { "" };
        Self(hex::encode(rand::random::<[u8; 32]>()) + suffix)
    }

    pub fn adds_groups_scope(&self) -> bool {
        self.0.ends_with(GROUPS_SCOPE_SUFFIX)
    }

    pub fn has_state(&self, state: &str) -> bool {
        blake3::Hash::from_hex(state).is_ok_and(|state| state == self.derive_value("state"))
    }

    fn derive_value(&self, purpose: &str) -> blake3::Hash {
        blake3::keyed_hash(blake3::hash(self.0.as_bytes()).as_bytes(), purpose.as_bytes())
    }

    fn get_nonce(&self) -> Nonce {
        Nonce::new(self.derive_value("nonce").to_string())
    }

    fn get_verifier(&self) -> PkceCodeVerifier {
        PkceCodeVerifier::new(self.derive_value("verifier").to_string())
    }
}

impl Provider {
    pub async fn discover(settings: SignOnSettings) -> Result<Self, ApiError> {
        parse_secure_url(&settings.issuer)
            .map_err(|error| ApiError::invalid_input(error).with_location("issuer"))?;
        let redirect_url =
            format!("{}/v1/sign-on/callback", settings.public_url.trim_end_matches('/'));
        let redirect_url = parse_secure_url(&redirect_url)
            .map_err(|error| ApiError::invalid_input(error).with_location("public_url"))?;
        let (issuer, query) = split_issuer(&settings);
        let issuer = IssuerUrl::new(issuer.to_owned()).map_err(ApiError::invalid_input)?;
        let send_with_query = |request| send_discovery_request(request, query.map(str::to_owned));
        let metadata = MetadataWithLogout::discover_async(issuer, &send_with_query).await;
        let metadata =
            metadata.map_err(|error| describe_failure(ErrorCode::Unavailable, &error))?;
        let has_groups_scope =
            metadata.scopes_supported().into_iter().flatten().any(|scope| **scope == GROUPS_SCOPE);
        let end_session_endpoint = metadata.additional_metadata().end_session_endpoint.as_ref();
        let end_session_endpoint = end_session_endpoint.and_then(|url| parse_secure_url(url).ok());
        let client_secret = settings.client_secret.clone().map(ClientSecret::new);
        let client = CoreClient::from_provider_metadata(
            metadata,
            ClientId::new(settings.client_id.clone()),
            client_secret,
        );
        let client = client.set_redirect_uri(RedirectUrl::from_url(redirect_url));
        Ok(Self { settings, has_groups_scope, end_session_endpoint, client })
    }

    /// Whether the provider advertises a scope for groups that the settings do not request.
    pub fn needs_groups_scope(&self) -> bool {
        self.has_groups_scope
            && !self.settings.extra_scopes.iter().any(|scope| scope == GROUPS_SCOPE)
    }

    /// Returns the provider's page at which the person signs in. With `forces_login`, the provider
    /// ignores its own session.
    pub fn build_authorization_url(&self, secret: &AttemptSecret, forces_login: bool) -> Url {
        let state = CsrfToken::new(secret.derive_value("state").to_string());
        let nonce = secret.get_nonce();
        let scopes = ["email", "profile"]
            .into_iter()
            .chain(secret.adds_groups_scope().then_some(GROUPS_SCOPE))
            .map(String::from)
            .chain(self.settings.extra_scopes.clone());
        let mut request = self.client.authorize_url(
            CoreAuthenticationFlow::AuthorizationCode,
            || state,
            || nonce,
        );
        if forces_login {
            request = request.add_prompt(CoreAuthPrompt::Login);
        }
        let challenge = PkceCodeChallenge::from_code_verifier_sha256(&secret.get_verifier());
        request.add_scopes(scopes.map(Scope::new)).set_pkce_challenge(challenge).url().0
    }

    /// Returns the provider's page that ends its session, if it publishes one. The URL has no
    /// `post_logout_redirect_uri`, because providers refuse one that is not registered.
    pub fn build_end_session_url(&self, id_token: Option<&str>) -> Option<Url> {
        let mut url = self.end_session_endpoint.clone()?;
        url.query_pairs_mut()
            .append_pair("client_id", &self.settings.client_id)
            .extend_pairs(id_token.map(|token| ("id_token_hint", token)));
        Some(url)
    }

    /// Exchanges `code` for an ID token, and checks its signature, issuer, audience, expiry and nonce.
    pub async fn redeem_code(
        &self,
        code: String,
        secret: &AttemptSecret,
    ) -> Result<(Profile, String), ApiError> {
        let claims = self.fetch_verified_claims(code, secret).await;
        let (claims, id_token) =
            claims.map_err(|error| describe_failure(ErrorCode::Unauthorized, &*error))?;
        parse_profile(&self.settings, &claims)
            .map(|profile| (profile, id_token))
            .map_err(|message| ApiError::new(ErrorCode::Unauthorized, message))
    }

    async fn fetch_verified_claims(
        &self,
        code: String,
        secret: &AttemptSecret,
    ) -> Result<(Claims, String), Box<dyn Error + Send + Sync>> {
        let request = self.client.exchange_code(AuthorizationCode::new(code))?;
        let response =
            request.set_pkce_verifier(secret.get_verifier()).request_async(&send_request).await?;
        let id_token = response.id_token().ok_or("the reply has no ID token")?;
        id_token.claims(&self.client.id_token_verifier(), &secret.get_nonce())?;
        // The typed claims omit those whose names the settings choose.
        let id_token = id_token.to_string();
        let payload =
            BASE64_URL_SAFE_NO_PAD.decode(id_token.split('.').nth(1).unwrap_or_default())?;
        let mut claims: Claims = serde_json::from_slice(&payload)?;
        check_token_claims(&self.settings, &claims)?;
        if let Some(url) = self.client.user_info_url()
            && !has_group_overage(&self.settings, &claims)
            && needs_user_info(&self.settings, &claims)
        {
            let reply = request_user_info(url, response.access_token().secret()).await?;
            // Entra refuses an access token for another API. Any other failure may be temporary, and
            // so hide that the address is unverified.
            let is_refused = matches!(reply.status().as_u16(), 401 | 403);
            if is_refused && has_name_and_groups(&self.settings, &claims) {
                return Ok((claims, id_token));
            } else if !reply.status().is_success() {
                let ([name, groups], status) = (get_claim_names(&self.settings), reply.status());
                return Err(format!(
                    "the ID token lacks {name:?}, its verification or {groups:?}, and the userinfo \
                     endpoint returned {status}"
                )
                .into());
            }
            let user_info: Claims = serde_json::from_slice(reply.body())?;
            if user_info.get("sub") != claims.get("sub") {
                return Err("its userinfo endpoint and its ID token have different subjects".into());
            }
            if is_address_unverified(&user_info) {
                claims.insert(VERIFICATION_CLAIMS[0].into(), false.into());
            }
            claims = user_info.into_iter().chain(claims).collect();
        }
        Ok((claims, id_token))
    }
}

/// Checks the claims of an ID token that the library ignores.
fn check_token_claims(settings: &SignOnSettings, claims: &Claims) -> Result<(), &'static str> {
    let get_claim = |name| claims.get(name).filter(|value| !value.is_null());
    if get_claim("azp").is_some_and(|party| party.as_str() != Some(&settings.client_id)) {
        return Err("the ID token's azp is not the client_id");
    }
    let max_time = (UNIX_EPOCH.elapsed().unwrap_or_default() + MAX_CLOCK_SKEW).as_secs_f64();
    if get_claim("nbf").is_some_and(|time| time.as_f64().is_none_or(|time| time > max_time)) {
        return Err("the ID token's nbf is not a past time; check the gateway's clock");
    }
    if get_claim("sub").and_then(Value::as_str).is_none_or(|subject| subject.trim().is_empty()) {
        return Err("the ID token's sub is empty");
    }
    Ok(())
}

async fn request_user_info(
    url: &str,
    access_token: &str,
) -> Result<HttpResponse, Box<dyn Error + Send + Sync>> {
    let request = http::Request::get(url)
        .header(http::header::AUTHORIZATION, format!("Bearer {access_token}"))
        .header(http::header::ACCEPT, "application/json");
    Ok(send_request(request.body(Vec::new())?).await?)
}

/// Returns the claims that hold a person's name and groups.
fn get_claim_names(settings: &SignOnSettings) -> [&str; 2] {
    [
        settings.name_claim.as_deref().unwrap_or("email"),
        settings.groups_claim.as_deref().unwrap_or("groups"),
    ]
}

fn has_name_and_groups(settings: &SignOnSettings, claims: &Claims) -> bool {
    get_claim_names(settings).iter().all(|&name| claims.contains_key(name))
}

/// Whether the ID token with `claims` lacks the name, the groups, or whether the name is verified.
fn needs_user_info(settings: &SignOnSettings, claims: &Claims) -> bool {
    let [name_claim, _] = get_claim_names(settings);
    !has_name_and_groups(settings, claims)
        || name_claim == "email"
            && !VERIFICATION_CLAIMS.iter().any(|&name| claims.contains_key(name))
}

/// An absent claim counts as verified, because Entra sends none by default.
fn is_address_unverified(claims: &Claims) -> bool {
    let mut values = VERIFICATION_CLAIMS.iter().filter_map(|&name| claims.get(name));
    values.any(|value| value != true && value != "true" && value != "1")
}

/// Entra replaces more than 200 groups with a reference to its own API.
fn has_group_overage(settings: &SignOnSettings, claims: &Claims) -> bool {
    let [_, groups_claim] = get_claim_names(settings);
    claims.get("_claim_names").is_some_and(|names| names.get(groups_claim).is_some())
}

fn parse_profile(settings: &SignOnSettings, claims: &Claims) -> Result<Profile, String> {
    let get_claim = |name| claims.get(name).unwrap_or(&Value::Null);
    let [mut name_claim, groups_claim] = get_claim_names(settings);
    if settings.name_claim.is_none() && get_claim(name_claim).is_null() {
        name_claim = "preferred_username";
    }
    let is_unverified = name_claim == "email" && is_address_unverified(claims);
    // The lower case of the Kelvin sign is `k`, which would make it another name.
    let is_distinct =
        |name: &&str| !name.is_empty() && !name.contains(['\u{2126}', '\u{212A}', '\u{212B}']);
    let name = get_claim(name_claim).as_str().filter(|name| !is_unverified && is_distinct(name));
    let name = name.ok_or_else(|| {
        format!(
            "the ID token has no verified claim {name_claim:?}; verify it at the identity \
             provider, or set name_claim"
        )
    })?;
    if has_group_overage(settings, claims) {
        return Err(format!(
            "the identity provider omitted the claim {groups_claim:?} because {name:?} has too \
             many groups; have it send only the groups that are assigned to this application"
        ));
    }
    let groups = match get_claim(groups_claim) {
        Value::Array(groups) => groups,
        group => std::slice::from_ref(group),
    };
    let groups = groups.iter().filter_map(|group| match group {
        Value::Number(number) => Some(number.to_string()),
        group => group.as_str().filter(is_distinct).map(normalize_name),
    });
    Ok(Profile {
        issuer: split_issuer(settings).0.to_owned(),
        subject: get_claim("sub").as_str().ok_or("the ID token has no subject")?.to_owned(),
        name: normalize_name(name),
        groups: groups.collect(),
    })
}

fn parse_secure_url(text: &str) -> std::io::Result<Url> {
    let is_secure = |url: &Url| {
        url.scheme() == "https"
            || url.scheme() == "http" && url.host_str().is_some_and(is_loopback_host)
    };
    let url = Url::parse(text).ok().filter(is_secure);
    url.ok_or_else(|| {
        std::io::Error::other(format!("{text:?} must be an https URL, or an http URL on loopback"))
    })
}

/// Returns the issuer, and the query that follows it in the settings. An issuer itself has none.
fn split_issuer(settings: &SignOnSettings) -> (&str, Option<&str>) {
    let parts = settings.issuer.split_once('?');
    parts.map_or((&settings.issuer, None), |(issuer, query)| (issuer, Some(query)))
}

/// Adds `query` to the request for the metadata. Entra names an application's own signing keys
/// only if that request has `appid`.
async fn send_discovery_request(
    mut request: HttpRequest,
    query: Option<String>,
) -> std::io::Result<HttpResponse> {
    if let Some(query) = query.filter(|_| request.uri().path().ends_with(DISCOVERY_PATH_SUFFIX)) {
        *request.uri_mut() =
            format!("{}?{query}", request.uri()).parse().map_err(std::io::Error::other)?;
    }
    send_request(request).await
}

async fn send_request(request: HttpRequest) -> std::io::Result<HttpResponse> {
    parse_secure_url(&request.uri().to_string())?;
    let exchange = async {
        let client = reqwest::Client::builder().redirect(reqwest::redirect::Policy::none());
        let response =
            client.timeout(PROVIDER_TIMEOUT).build()?.execute(request.try_into()?).await?;
        let (head, body) = http::Response::from(response).into_parts();
        let body = Limited::new(body, MAX_REQUEST_JSON_BYTES).collect().await?.to_bytes();
        Ok::<_, Box<dyn Error + Send + Sync>>(HttpResponse::from_parts(head, body.into()))
    };
    exchange.await.map_err(std::io::Error::other)
}

fn describe_failure(code: ErrorCode, error: &dyn Error) -> ApiError {
    let causes = Vec::from_iter(
        std::iter::successors(Some(error), |&error| error.source()).map(ToString::to_string),
    );
    ApiError::new(code, format!("the identity provider failed: {}", causes.join(": ")))
}
