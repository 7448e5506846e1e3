//! The authorization code flow of OpenID Connect, with PKCE.

use std::error::Error;
use std::time::{Duration, SystemTime};

use axum::http;
use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use http_body_util::{BodyExt, Limited};
use openidconnect::core::{CoreAuthenticationFlow, CoreClient, CoreProviderMetadata};
use openidconnect::url::Url;
use openidconnect::{
    AuthorizationCode, ClientId, ClientSecret, CsrfToken, EndpointMaybeSet, EndpointNotSet,
    EndpointSet, HttpRequest, HttpResponse, IssuerUrl, Nonce, PkceCodeChallenge, PkceCodeVerifier,
    RedirectUrl, Scope, TokenResponse,
};
use sealdex_api::access::SignOnSettings;
use sealdex_api::is_loopback_host;
use serde_json::Value;

use super::entry::normalize_name;
use super::token::TokenClaims;
use crate::error::{ApiError, ErrorCode};
use crate::limits::{MAX_REQUEST_JSON_BYTES, PROVIDER_TIMEOUT};

const DEFAULT_TOKEN_SECONDS: u32 = 3600;

/// An identity provider whose metadata and signing keys have just been fetched.
pub(crate) struct Provider {
    settings: SignOnSettings,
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
        let issuer = IssuerUrl::new(settings.issuer.clone()).map_err(ApiError::invalid_input)?;
        let metadata = CoreProviderMetadata::discover_async(issuer, &send_request).await;
        let metadata =
            metadata.map_err(|error| describe_failure(ErrorCode::Unavailable, &error))?;
        let client_secret = settings.client_secret.clone().map(ClientSecret::new);
        let client = CoreClient::from_provider_metadata(
            metadata,
            ClientId::new(settings.client_id.clone()),
            client_secret,
        );
        Ok(Self { settings, client: client.set_redirect_uri(RedirectUrl::from_url(redirect_url)) })
    }

    /// Returns the provider's page at which the person signs in.
    pub fn build_authorization_url(&self, secret: &AttemptSecret) -> Url {
        let state = CsrfToken::new(secret.derive_value("state").to_string());
        let nonce = secret.get_nonce();
        let scopes = ["email", "profile"]
            .map(String::from)
            .into_iter()
            .chain(self.settings.extra_scopes.clone());
        let request = self.client.authorize_url(
            CoreAuthenticationFlow::AuthorizationCode,
            || state,
            || nonce,
        );
        let challenge = PkceCodeChallenge::from_code_verifier_sha256(&secret.get_verifier());
        request.add_scopes(scopes.map(Scope::new)).set_pkce_challenge(challenge).url().0
    }

    /// Exchanges `code` for an ID token, and checks its signature, issuer, audience, expiry and nonce.
    pub async fn redeem_code(
        &self,
        code: String,
        secret: &AttemptSecret,
    ) -> Result<TokenClaims, ApiError> {
        let claims = self.fetch_verified_claims(code, secret).await;
        let claims = claims.map_err(|error| describe_failure(ErrorCode::Unauthorized, &*error))?;
        let name_claim = self.settings.name_claim.as_deref().unwrap_or("email");
        let is_unverified = match claims.get("email_verified") {
            Some(value) => name_claim == "email" && value != true && value != "true",
            None => self.settings.name_claim.is_none(),
        };
        // The lower case of the Kelvin sign is `k`, which would make it another name.
        let is_distinct =
            |name: &&str| !name.is_empty() && !name.contains(['\u{2126}', '\u{212A}', '\u{212B}']);
        let person = claims[name_claim]
            .as_str()
            .filter(|name| !is_unverified && is_distinct(name))
            .ok_or_else(|| {
                ApiError::new(
                    ErrorCode::Unauthorized,
                    format!("the ID token has no verified claim {name_claim:?}"),
                )
            })?;
        let groups = match &claims[self.settings.groups_claim.as_deref().unwrap_or("groups")] {
            Value::Array(groups) => groups,
            group => std::slice::from_ref(group),
        };
        let seconds = self.settings.token_seconds.unwrap_or(DEFAULT_TOKEN_SECONDS);
        Ok(TokenClaims {
            person: normalize_name(person),
            groups: groups
                .iter()
                .filter_map(Value::as_str)
                .filter(is_distinct)
                .map(normalize_name)
                .collect(),
            expiry: SystemTime::now() + Duration::from_secs(seconds.into()),
        })
    }

    async fn fetch_verified_claims(
        &self,
        code: String,
        secret: &AttemptSecret,
    ) -> Result<Value, Box<dyn Error + Send + Sync>> {
        let request = self.client.exchange_code(AuthorizationCode::new(code))?;
        let response =
            request.set_pkce_verifier(secret.get_verifier()).request_async(&send_request).await?;
        let id_token = response.id_token().ok_or("the reply has no ID token")?;
        id_token.claims(&self.client.id_token_verifier(), &secret.get_nonce())?;
        // The typed claims omit those whose names the settings choose.
        let id_token = id_token.to_string();
        let payload =
            BASE64_URL_SAFE_NO_PAD.decode(id_token.split('.').nth(1).unwrap_or_default())?;
        Ok(serde_json::from_slice(&payload)?)
    }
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
