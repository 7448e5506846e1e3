//! API keys, groups, walls and the caller's own identity.

use axum::extract::Request;
use sealdex_api::access::{ApiKeyDescription, CreatedApiKey, Group, Identity, Wall};
use sealdex_api::{NameResponse, PutWallResponse};
use serde::Serialize;
use utoipa::ToSchema;

use crate::access::{BUILT_IN_KEY_NAME, DirectoryEntry, DirectoryEntryId, normalize_name};
use crate::context::RequestContext;
use crate::endpoint::HandlerResult;
use crate::error::{ApiError, ErrorCode};
use crate::request::{read_json, read_path_parameter};
use crate::response::respond_with_json;

#[derive(Serialize, ToSchema)]
struct ApiKeyList {
    api_keys: Vec<ApiKeyDescription>,
}

#[derive(Serialize, ToSchema)]
struct GroupList {
    groups: Vec<Group>,
}

#[derive(Serialize, ToSchema)]
struct WallList {
    walls: Vec<Wall>,
    /// One for each name in a wall that matches no API key and nobody who has signed in.
    warnings: Vec<String>,
}

/// Get the caller's name and permissions
#[utoipa::path(get, path = "/v1/identity",
    responses((status = 200, description = "The caller", body = Identity)))]
pub(crate) async fn get_identity(context: &mut RequestContext, _: Request) -> HandlerResult {
    let caller = &context.caller;
    Ok(respond_with_json(&Identity {
        api_key: caller.get_key_name().map(str::to_owned),
        person: caller.person.clone(),
        groups: context.state.access.directory.read_index(|index| caller.list_groups(index))?,
        permissions: context.state.access.list_permissions(caller),
        restricted: !caller.restriction.is_empty(),
        rights_digest: context.state.access.compute_rights_digest(caller),
        expires: caller.expiry.map(|time| humantime::format_rfc3339_seconds(time).to_string()),
    }))
}

/// List the API keys, without their secrets
#[utoipa::path(get, path = "/v1/api-keys",
    responses((status = 200, description = "All keys but the built-in one", body = ApiKeyList)))]
pub(crate) async fn list_api_keys(context: &mut RequestContext, _: Request) -> HandlerResult {
    let entries = context.state.access.directory.list_entries().await?.into_iter();
    let api_keys = entries.filter_map(|entry| match entry {
        DirectoryEntry::ApiKey { description, .. } => Some(description),
        _ => None,
    });
    Ok(respond_with_json(&ApiKeyList { api_keys: api_keys.collect() }))
}

/// Create an API key
#[utoipa::path(post, path = "/v1/api-keys", request_body = ApiKeyDescription,
    params(("Idempotency-Key" = Option<String>, Header)),
    responses((status = 200, description = "Every gateway accepts it", body = CreatedApiKey)))]
pub(crate) async fn create_api_key(
    context: &mut RequestContext,
    request: Request,
) -> HandlerResult {
    let idempotency_key = context.read_idempotency_key(&request)?;
    let seed = idempotency_key.map(|key| context.caller.derive_secret_seed(&key));
    let description: ApiKeyDescription = read_json(context, request.into_body()).await?;
    context.set_audit_target(&description);
    let name = description.name.clone();
    let (entry, mut key) = DirectoryEntry::create_api_key(description, seed.as_deref())?;
    let directory = &context.state.access.directory;
    if let DirectoryEntry::ApiKey { description, .. } = &entry {
        directory.read_index(|index| context.caller.check_new_key(index, description))??;
    }
    if name == BUILT_IN_KEY_NAME || !directory.add_entry(entry, context.get_attempt()).await? {
        let message = format!("an API key with the name {name:?} exists");
        return Err(ApiError::new(ErrorCode::AlreadyExists, message));
    }
    if let Some(seed) = seed {
        // The stored entry may be that of another attempt.
        key = directory.recover_secret(&name, &seed).await?;
    }
    Ok(respond_with_json(&CreatedApiKey { name, key }))
}

/// Revoke an API key
#[utoipa::path(delete, path = "/v1/api-keys/{name}", params(("name" = String, Path)),
    responses((status = 200, description = "Every gateway refuses it", body = NameResponse)))]
pub(crate) async fn revoke_api_key(
    context: &mut RequestContext,
    request: Request,
) -> HandlerResult {
    remove_entry(context, request, DirectoryEntryId::ApiKey).await
}

/// List the groups
#[utoipa::path(get, path = "/v1/groups",
    responses((status = 200, description = "All groups", body = GroupList)))]
pub(crate) async fn list_groups(context: &mut RequestContext, _: Request) -> HandlerResult {
    let entries = context.state.access.directory.list_entries().await?.into_iter();
    let groups = entries.filter_map(|entry| match entry {
        DirectoryEntry::Group(group) => Some(group.settings),
        _ => None,
    });
    Ok(respond_with_json(&GroupList { groups: groups.collect() }))
}

/// Create or replace a group
#[utoipa::path(put, path = "/v1/groups/{name}", params(("name" = String, Path)), request_body = Group,
    responses((status = 200, description = "It holds on every gateway", body = NameResponse)))]
pub(crate) async fn put_group(context: &mut RequestContext, mut request: Request) -> HandlerResult {
    let name = read_path_parameter(&mut request).await?;
    let group = Group { name: name.clone(), ..read_json(context, request.into_body()).await? };
    context.set_audit_target(&group);
    put_entry(context, &name, DirectoryEntry::from_group(group)?).await
}

/// Remove a group
#[utoipa::path(delete, path = "/v1/groups/{name}", params(("name" = String, Path)),
    responses((status = 200, description = "It grants nothing on any gateway", body = NameResponse)))]
pub(crate) async fn remove_group(context: &mut RequestContext, request: Request) -> HandlerResult {
    remove_entry(context, request, |name| DirectoryEntryId::Group(normalize_name(&name))).await
}

/// List the walls
#[utoipa::path(get, path = "/v1/walls",
    responses((status = 200, description = "All walls", body = WallList)))]
pub(crate) async fn list_walls(context: &mut RequestContext, _: Request) -> HandlerResult {
    let directory = &context.state.access.directory;
    let entries = directory.list_entries().await?;
    let walls = Vec::from_iter(entries.iter().filter_map(DirectoryEntry::as_wall).cloned());
    let warnings = directory.read_index(|index| {
        walls.iter().flat_map(|wall| index.list_wall_warnings(wall)).collect()
    })?;
    Ok(respond_with_json(&WallList { walls, warnings }))
}

/// Create or replace a wall
#[utoipa::path(put, path = "/v1/walls/{name}", params(("name" = String, Path)), request_body = Wall,
    responses((status = 200, description = "It holds on every gateway", body = PutWallResponse)))]
pub(crate) async fn put_wall(context: &mut RequestContext, mut request: Request) -> HandlerResult {
    let name = read_path_parameter(&mut request).await?;
    let wall = Wall { name: name.clone(), ..read_json(context, request.into_body()).await? };
    context.set_audit_target(&wall);
    put_entry(context, &name, DirectoryEntry::from_wall(wall)?).await
}

/// Remove a wall
#[utoipa::path(delete, path = "/v1/walls/{name}", params(("name" = String, Path)),
    responses((status = 200, description = "It hides nothing on any gateway", body = NameResponse)))]
pub(crate) async fn remove_wall(context: &mut RequestContext, request: Request) -> HandlerResult {
    remove_entry(context, request, DirectoryEntryId::Wall).await
}

async fn put_entry(
    context: &mut RequestContext,
    name: &str,
    entry: DirectoryEntry,
) -> HandlerResult {
    let directory = &context.state.access.directory;
    directory.put_entry(entry.clone(), context.get_attempt()).await?;
    let name = name.to_owned();
    let Some(wall) = entry.as_wall() else { return Ok(respond_with_json(&NameResponse { name })) };
    let warnings = directory.read_index(|index| index.list_wall_warnings(wall))?;
    Ok(respond_with_json(&PutWallResponse { name, warnings }))
}

pub(super) async fn remove_entry(
    context: &mut RequestContext,
    mut request: Request,
    build_id: fn(String) -> DirectoryEntryId,
) -> HandlerResult {
    let name = read_path_parameter(&mut request).await?;
    context.set_audit_target(&name);
    let id = build_id(name.clone());
    if id == DirectoryEntryId::ApiKey(BUILT_IN_KEY_NAME.to_owned()) {
        let message = "the API key \"admin\" is built in; replace it in the gateways' bundles";
        return Err(ApiError::invalid_input(message));
    }
    context.state.access.directory.remove_entry(&id, context.get_attempt()).await?;
    Ok(respond_with_json(&NameResponse { name }))
}
