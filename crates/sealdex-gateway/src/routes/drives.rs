//! Directory rules, and the other requests with which `sealdex add` follows a shared drive.

use std::collections::HashSet;

use axum::extract::Request;
use sealdex_api::{
    AddedFiles, DirectoryLabelsBody, DirectoryLabelsResponse, DirectoryRule, DirectoryRuleList,
    FileFingerprint, MAX_SHARED_KEYS_PER_REQUEST, SharedKeys,
};
use sealdex_client::SetChange;
use sealdex_text::normalize_keyword;
use serde_json::json;

use super::directory::remove_entry;
use crate::access::{DirectoryEntry, DirectoryEntryId};
use crate::context::RequestContext;
use crate::drives::{
    EntryReader, ProtectedLabels, normalize_directory, normalize_rule, restrict_fingerprints,
    select_rules,
};
use crate::endpoint::HandlerResult;
use crate::error::{ApiError, ErrorCode};
use crate::limits::MAX_SEARCHES_PER_REQUEST;
use crate::request::read_json;
use crate::response::respond_with_json;

/// List the directory rules
#[utoipa::path(get, path = "/v1/directory-rules",
    responses((status = 200, description = "All rules", body = DirectoryRuleList)))]
pub(crate) async fn list_directory_rules(
    context: &mut RequestContext,
    _: Request,
) -> HandlerResult {
    let mut rules = select_rules(context.state.access.directory.list_entries().await?);
    context.caller.check_unrestricted("the list of directory rules")?;
    rules.sort_by(|left, right| left.directory.cmp(&right.directory));
    Ok(respond_with_json(&DirectoryRuleList { rules }))
}

/// Store labels that `sealdex add` gives to every file under a directory, besides earlier ones. A rule
/// without labels states that those files need none
#[utoipa::path(post, path = "/v1/directory-rules", request_body = DirectoryRule,
    responses((status = 200, description = "The stored rule", body = DirectoryRule)))]
pub(crate) async fn create_directory_rule(
    context: &mut RequestContext,
    request: Request,
) -> HandlerResult {
    let rule = normalize_rule(read_json(context, request.into_body()).await?)?;
    context.set_audit_target(&rule);
    if context.caller.restriction.iter_required().next().is_some() {
        let message = "a caller with a grant or require cannot store a directory rule, which \
                       could give it access to the files that others add";
        return Err(ApiError::new(ErrorCode::Forbidden, message));
    }
    let directory = &context.state.access.directory;
    directory.put_entry(DirectoryEntry::Rule(rule.clone().into()), context.get_attempt()).await?;
    Ok(respond_with_json(&rule))
}

/// Remove a directory rule. Stored documents keep their labels
#[utoipa::path(delete, path = "/v1/directory-rules/{id}", params(("id" = String, Path)),
    responses((status = 200, description = "No later `add` applies it", body = Object)))]
pub(crate) async fn remove_directory_rule(
    context: &mut RequestContext,
    request: Request,
) -> HandlerResult {
    remove_entry(context, request, DirectoryEntryId::Rule).await
}

/// Get the labels that files in these directories get from rules, and those that they must not lack
#[utoipa::path(post, path = "/v1/directory-labels", request_body = DirectoryLabelsBody,
    responses((status = 200, description = "The labels", body = DirectoryLabelsResponse)))]
pub(crate) async fn find_directory_labels(
    context: &mut RequestContext,
    request: Request,
) -> HandlerResult {
    let body: DirectoryLabelsBody = read_json(context, request.into_body()).await?;
    for (name, count) in [("directories", body.directories.len()), ("ids", body.ids.len())] {
        if count > MAX_SEARCHES_PER_REQUEST {
            let message = format!("{name} exceeds the limit of {MAX_SEARCHES_PER_REQUEST} items");
            return Err(ApiError::new(ErrorCode::TooLarge, message));
        }
    }
    context.set_audit_target(&body.directories);
    let given_rules = body.rules.into_iter().map(normalize_rule).collect::<Result<Vec<_>, _>>()?;
    let reader = EntryReader::open(context).await?;
    let (client, protected) = (&reader.client, &reader.protected);
    let mut finder = reader.create_label_finder(given_rules);
    finder.memory_bytes = context.get_permit().get_reserved_bytes();
    let mut directories = Vec::new();
    for query in body.directories {
        let directory = normalize_directory(&query.directory)?;
        directories.push(finder.find_labels(&directory, query.find_required).await?);
        context.get_permit().reserve_memory(finder.memory_bytes)?;
        // Without a search, nothing above waits, and thousands of rules may apply to each directory.
        tokio::task::yield_now().await;
    }
    let mut held_ids = Vec::new();
    for id in body.ids {
        if let Some(document) = client.get_document(&id).await?
            && finder.restriction.allows_document(&document)?
            && client.is_held(&document)?
        {
            held_ids.push(id);
        }
    }
    let normalized = body.labels.iter().map(|label| normalize_keyword(label).into()).collect();
    let labels = body.labels.into_iter().filter(|label| protected.contains_label(label));
    Ok(respond_with_json(&DirectoryLabelsResponse {
        directories,
        normalized,
        held_ids,
        protected: labels.collect(),
        protected_hashes: protected.select_hashes(body.label_hashes),
        has_protected_labels: !protected.is_empty(),
        may_share_keys: context.caller.may_share_keys(),
    }))
}

/// Tell which of these files were added before
#[utoipa::path(post, path = "/v1/added-files/find", request_body = AddedFiles,
    responses((status = 200, description = "Those in the set with the key of a given one", body = AddedFiles)))]
pub(crate) async fn find_added_files(
    context: &mut RequestContext,
    request: Request,
) -> HandlerResult {
    let mut files: AddedFiles = read_json(context, request.into_body()).await?;
    let added = context.state.client.get_added_files(files.bucket).await?;
    let keys: HashSet<_> = files.fingerprints.iter().map(|item| &item.0[..8]).collect();
    let matches = added.into_iter().filter(|item| keys.contains(&item[..8]));
    files.fingerprints = matches.map(FileFingerprint).collect();
    if context.caller.check_unrestricted("a private fingerprint").is_err() {
        files.fingerprints.retain(|fingerprint| !fingerprint.is_private());
        retain_protected_labels(context, &mut files.fingerprints).await?;
    }
    Ok(respond_with_json(&files))
}

/// Removes the hashes of labels that no wall denies and no hold selects. They may be those of a hidden
/// document, and no check of `sealdex add` needs them.
async fn retain_protected_labels(
    context: &RequestContext,
    fingerprints: &mut Vec<FileFingerprint>,
) -> Result<(), ApiError> {
    let pairs = || fingerprints.iter().map(FileFingerprint::split_halves);
    let markers = pairs().filter(|&(_, value)| value == FileFingerprint::LABEL_MARKER);
    let label_keys: HashSet<_> = markers.map(|(key, _)| key).collect();
    if label_keys.is_empty() {
        return Ok(());
    }
    let entries = context.state.access.directory.list_entries().await?;
    let protected = ProtectedLabels::new(&entries, &context.state.client.get_hold_query()?);
    let is_protected = protected.build_hash_filter();
    fingerprints.retain(|fingerprint| {
        let (key, value) = fingerprint.split_halves();
        !label_keys.contains(&key) || value == FileFingerprint::LABEL_MARKER || is_protected(value)
    });
    Ok(())
}

/// Tell which requests of an interrupted `sealdex add` have applied
#[utoipa::path(post, path = "/v1/added-files/applied", request_body = SharedKeys,
    responses((status = 200, description = "Those that the log remembers", body = SharedKeys)))]
pub(crate) async fn find_applied_keys(
    context: &mut RequestContext,
    request: Request,
) -> HandlerResult {
    let SharedKeys { mut keys } = read_json(context, request.into_body()).await?;
    if keys.len() > MAX_SHARED_KEYS_PER_REQUEST {
        let message = format!("keys exceeds the limit of {MAX_SHARED_KEYS_PER_REQUEST} items");
        return Err(ApiError::new(ErrorCode::TooLarge, message));
    }
    let resolve_key = |key: &String| context.resolve_idempotency_key(key.as_bytes());
    let resolved = keys.iter().map(resolve_key).collect::<Result<_, _>>()?;
    let applied = HashSet::<_>::from_iter(context.state.client.find_applied_keys(resolved).await?);
    keys.retain(|key| resolve_key(key).is_ok_and(|key| applied.contains(&key)));
    Ok(respond_with_json(&SharedKeys { keys }))
}

/// Record added files, so that `sealdex add --sync` does not store them again after a delete
#[utoipa::path(post, path = "/v1/added-files/insert", request_body = AddedFiles,
    responses((status = 200, description = "The change is durable", body = Object)))]
pub(crate) async fn insert_added_files(
    context: &mut RequestContext,
    request: Request,
) -> HandlerResult {
    update_added_files(context, request, SetChange::Insert).await
}

/// Remove files from the set of added files
#[utoipa::path(post, path = "/v1/added-files/remove", request_body = AddedFiles,
    responses((status = 200, description = "The change is durable", body = Object)))]
pub(crate) async fn remove_added_files(
    context: &mut RequestContext,
    request: Request,
) -> HandlerResult {
    update_added_files(context, request, SetChange::Remove).await
}

async fn update_added_files(
    context: &mut RequestContext,
    request: Request,
    change: SetChange,
) -> HandlerResult {
    let AddedFiles { bucket, mut fingerprints } = read_json(context, request.into_body()).await?;
    context.set_audit_target(&json!({ "bucket": bucket, "count": fingerprints.len() }));
    restrict_fingerprints(&context.caller.restriction, change, &mut fingerprints);
    let fingerprints = Vec::from_iter(fingerprints.iter().map(|fingerprint| fingerprint.0));
    let client = &context.state.client;
    client.update_added_files(bucket, change, &fingerprints, context.get_attempt()).await?;
    Ok(respond_with_json(&json!({})))
}
