//! An identity provider that signs in everyone as `ann`.

use axum::http::{StatusCode, Uri};
use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use hmac::{Hmac, Mac};
use openidconnect::url::form_urlencoded;
use serde_json::{Value, json};

use crate::harness::Api;

/// Another application's cookie, which is not even UTF-8.
const FOREIGN_COOKIE: &[u8] = b"office=Z\xFCrich; ";

const CLIENT_SECRET: &str = "secret";

/// Returns the sign-on settings for a new provider.
pub async fn start_provider() -> Value {
    start_provider_with(json!({}), json!({})).await
}

/// `token_claims` replace those of `ann` in the ID token, and a null removes one. `status` in
/// `user_info` is the status of that reply.
pub async fn start_provider_with(token_claims: Value, mut user_info: Value) -> Value {
    user_info["sub"] = token_claims.get("sub").cloned().unwrap_or("1".into());
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let settings = json!({
        "issuer": url, "client_id": "c", "client_secret": CLIENT_SECRET,
        "public_url": "http://localhost",
    });
    // One object serves as the metadata, the key set and the token response.
    let respond = async move |uri: Uri, body: String| {
        // Like Entra, it names an application's own key set only if the request names the application.
        let query = uri.query().map_or(String::new(), |query| format!("?{query}"));
        let has_valid_keys =
            uri.path() != "/keys" || query.is_empty() == token_claims["appid"].is_null();
        axum::Json(json!({
            "issuer": url, "authorization_endpoint": url, "token_endpoint": url, "jwks_uri": format!("{url}/keys{query}"),
            "response_types_supported": ["code"], "subject_types_supported": ["public"],
            "id_token_signing_alg_values_supported": ["HS256"], "keys": has_valid_keys.then_some([0; 0]),
            // An invalid optional endpoint must not prevent a sign-in.
            "end_session_endpoint": "",
            "userinfo_endpoint": format!("{url}/userinfo"),
            "access_token": "a", "token_type": "bearer",
            "id_token": create_id_token(&url, &find_parameter(&body, "code"), &token_claims),
        }))
    };
    let status = StatusCode::from_u16(user_info["status"].as_u64().unwrap_or(200) as u16).unwrap();
    let get_user_info = axum::routing::get(async move || (status, axum::Json(user_info)));
    let router = axum::Router::new().route("/userinfo", get_user_info).fallback(respond);
    tokio::spawn(axum::serve(listener, router).into_future());
    settings
}

/// Returns `api` with the token of a new sign-in.
pub async fn sign_in(api: &Api) -> Api {
    try_sign_in(api).await.unwrap()
}

/// Returns `None` if the gateway refuses the sign-in.
pub async fn try_sign_in(api: &Api) -> Option<Api> {
    complete_sign_in(api, "").await
}

/// Like [`sign_in`], for another person than `ann`.
pub async fn sign_in_as(api: &Api, subject: &str, name: &str) -> Api {
    complete_sign_in(api, &format!("~{subject}~{name}")).await.unwrap()
}

async fn complete_sign_in(api: &Api, code_suffix: &str) -> Option<Api> {
    let browser = reqwest::Client::builder().no_proxy().tls_certs_only([]);
    let browser = browser.redirect(reqwest::redirect::Policy::none()).build().unwrap();
    let url = format!("http://{}/v1/sign-on", api.address);
    let start = browser.get(format!("{url}/start")).send().await.unwrap();
    let [location, cookie] =
        ["location", "set-cookie"].map(|name| start.headers()[name].to_str().unwrap());
    let [state, nonce] = ["state", "nonce"].map(|name| find_parameter(location, name));
    let callback = browser.get(format!("{url}/callback?state={state}&code={nonce}{code_suffix}"));
    let cookies = [FOREIGN_COOKIE, cookie.split(';').next().unwrap().as_bytes()].concat();
    let response = callback.header("cookie", cookies).send().await.unwrap();
    let location = response.headers().get("location")?.to_str().unwrap();
    Some(api.with_key(location.split_once("#token=")?.1))
}

fn find_parameter(form: &str, name: &str) -> String {
    let mut parameters = form_urlencoded::parse(form.as_bytes());
    parameters.find(|(key, _)| key == name).unwrap_or_default().1.into()
}

/// `code` is the nonce, which a subject and a name may follow.
fn create_id_token(issuer: &str, code: &str, changes: &Value) -> String {
    let (nonce, person) = code.split_once('~').unwrap_or((code, "1~ann"));
    let (subject, name) = person.split_once('~').unwrap();
    let now = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs();
    let mut claims = json!({
        "iss": issuer, "aud": "c", "sub": subject, "iat": now, "exp": now + 600, "nonce": nonce,
        "email": name, "email_verified": true, "groups": ["staff"],
    });
    let entries = claims.as_object_mut().unwrap();
    entries.extend(changes.as_object().unwrap().clone());
    entries.retain(|_, value| !value.is_null());
    let parts = [json!({"alg": "HS256"}), claims];
    let message = parts.map(|part| BASE64_URL_SAFE_NO_PAD.encode(part.to_string())).join(".");
    let mac = Hmac::<sha2::Sha256>::new_from_slice(CLIENT_SECRET.as_bytes()).unwrap();
    let signature = mac.chain_update(&message).finalize().into_bytes();
    format!("{message}.{}", BASE64_URL_SAFE_NO_PAD.encode(signature))
}
