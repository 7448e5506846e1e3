//! Creating, listing and revoking API keys.

use std::sync::Arc;

use axum::extract::Request;
use serde::{Deserialize, Serialize};
use serde_json::json;
use utoipa::ToSchema;

use crate::access::{AccessRule, ApiKey, Scope, generate_api_key};
use crate::context::RequestContext;
use crate::endpoint::HandlerResult;
use crate::error::{ApiError, ErrorCode};
use crate::request::{read_json, read_path_parameter};
use crate::response::respond_with_json;

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct ApiKeyDescription {
    name: String,
    scope: Scope,
    /// The key can access only documents that have all of these keywords.
    #[serde(default)]
    require: Vec<String>,
    /// The key can access no document that has one of these keywords.
    #[serde(default)]
    deny: Vec<String>,
}

#[derive(Serialize, ToSchema)]
struct ApiKeyList {
    api_keys: Vec<ApiKeyDescription>,
}

#[derive(Serialize, ToSchema)]
struct CreatedApiKey {
    name: String,
    /// The secret. It is not stored, so it cannot be shown again.
    key: String,
}

/// List the API keys, without their secrets
#[utoipa::path(get, path = "/v1/api-keys",
    responses((status = 200, description = "All keys but the built-in one", body = ApiKeyList)))]
pub(crate) async fn list_api_keys(context: &mut RequestContext, _: Request) -> HandlerResult {
    let keys = context.state.key_store.list_keys().await?;
    let descriptions = keys.iter().map(|key| ApiKeyDescription {
        name: key.name.clone(),
        scope: key.scope,
        require: key.rule.require.clone(),
        deny: key.rule.deny.clone(),
    });
    Ok(respond_with_json(&ApiKeyList { api_keys: descriptions.collect() }))
}

/// Create an API key
#[utoipa::path(post, path = "/v1/api-keys", request_body = ApiKeyDescription,
    responses((status = 200, description = "Every gateway accepts it", body = CreatedApiKey)))]
pub(crate) async fn create_api_key(
    context: &mut RequestContext,
    request: Request,
) -> HandlerResult {
    let description = read_json(context, request.into_body()).await?;
    context.set_audit_target(&description);
    let ApiKeyDescription { name, scope, require, deny } = description;
    let secret = generate_api_key();
    let key = ApiKey::new(name.clone(), scope, AccessRule::new(&require, &deny)?, &secret)?;
    if context.state.key_store.add_keys(&[Arc::new(key)]).await?.is_empty() {
        let message = format!("an API key with the name {name:?} exists");
        return Err(ApiError::new(ErrorCode::AlreadyExists, message));
    }
    Ok(respond_with_json(&CreatedApiKey { name, key: secret }))
}

/// Revoke an API key
#[utoipa::path(delete, path = "/v1/api-keys/{name}", params(("name" = String, Path)),
    responses((status = 200, description = "Every gateway refuses it", body = Object)))]
pub(crate) async fn revoke_api_key(
    context: &mut RequestContext,
    mut request: Request,
) -> HandlerResult {
    let name = read_path_parameter(&mut request).await?;
    context.set_audit_target(&name);
    context.state.key_store.revoke_key(&name).await?;
    Ok(respond_with_json(&json!({ "name": name })))
}
