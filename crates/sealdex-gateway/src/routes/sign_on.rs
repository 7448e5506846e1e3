//! The sign-on settings, and the people who have signed in.

use std::time::SystemTime;

use axum::extract::Request;
use sealdex_api::access::{PersonDescription, SignOnSettings};
use sealdex_api::{EmptyResponse, NameResponse};
use serde::Serialize;
use utoipa::ToSchema;

use crate::access::{DirectoryEntry, DirectoryEntryId, Provider, normalize_name};
use crate::context::RequestContext;
use crate::endpoint::HandlerResult;
use crate::error::{ApiError, ErrorCode};
use crate::request::{read_json, read_path_parameter};
use crate::response::respond_with_json;

#[derive(Serialize, ToSchema)]
struct PersonList {
    people: Vec<PersonDescription>,
}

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
    responses((status = 200, description = "People can sign in", body = EmptyResponse)))]
pub(crate) async fn put_sign_on(context: &mut RequestContext, request: Request) -> HandlerResult {
    let settings: SignOnSettings = read_json(context, request.into_body()).await?;
    context.set_audit_target(&SignOnSettings { client_secret: None, ..settings.clone() });
    Provider::discover(settings.clone()).await?;
    let (token_key, key_time) = (rand::random(), Some(SystemTime::now()));
    let entry = DirectoryEntry::SignOn {
        settings,
        token_key,
        key_time,
        creation_id: None,
        former_issuers: Default::default(),
    };
    context.state.access.directory.put_entry(entry, context.get_attempt()).await?;
    Ok(respond_with_json(&EmptyResponse {}))
}

/// Remove the identity provider, and sign everyone out
#[utoipa::path(delete, path = "/v1/sign-on",
    responses((status = 200, description = "Only API keys are accepted", body = EmptyResponse)))]
pub(crate) async fn remove_sign_on(context: &mut RequestContext, _: Request) -> HandlerResult {
    context
        .state
        .access
        .directory
        .remove_entry(&DirectoryEntryId::SignOn, context.get_attempt())
        .await?;
    Ok(respond_with_json(&EmptyResponse {}))
}

/// List the people who have signed in
#[utoipa::path(get, path = "/v1/people",
    responses((status = 200, description = "All people, by name", body = PersonList)))]
pub(crate) async fn list_people(context: &mut RequestContext, _: Request) -> HandlerResult {
    let entries = context.state.access.directory.list_entries().await?;
    let people = entries.iter().filter_map(DirectoryEntry::as_person);
    let mut people = Vec::from_iter(people.map(|person| PersonDescription {
        id: person.id.clone(),
        name: person.name.clone(),
        former_names: person.names.keys().filter(|&name| *name != person.name).cloned().collect(),
        groups: person.groups.clone(),
    }));
    people.sort_by(|left, right| left.name.cmp(&right.name));
    Ok(respond_with_json(&PersonList { people }))
}

/// Sign one person out everywhere, by name or ID
#[utoipa::path(post, path = "/v1/people/{name}/sign-out", params(("name" = String, Path)),
    responses((status = 200, description = "Every gateway refuses their tokens", body = NameResponse)))]
pub(crate) async fn sign_out_person(
    context: &mut RequestContext,
    mut request: Request,
) -> HandlerResult {
    let name = normalize_name(&read_path_parameter(&mut request).await?);
    context.set_audit_target(&name);
    context.state.client.synchronize().await?;
    let directory = &context.state.access.directory;
    let ids = directory.read_index(|index| {
        let mut people = index.find_people(&name);
        if people.iter().any(|person| person.name == name) {
            people.retain(|person| person.name == name);
        }
        Vec::from_iter(people.into_iter().map(|person| person.id.clone()))
    })?;
    if ids.is_empty() {
        return Err(ApiError::new(
            ErrorCode::NotFound,
            format!("nobody has signed in as {name:?}"),
        ));
    }
    let mut attempt = context.get_attempt().clone();
    for id in ids {
        directory
            .revoke_tokens(&id, id.as_bytes(), &attempt, |person| person.revoke_all_tokens())
            .await?;
        attempt = attempt.begin_next_part();
    }
    Ok(respond_with_json(&NameResponse { name }))
}
