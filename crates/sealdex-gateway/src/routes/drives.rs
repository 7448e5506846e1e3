//! Directory rules, and the labels that a file in a directory gets and needs.

use axum::extract::Request;
use axum::http::StatusCode;
use sealdex_api::{
    DirectoryLabelsBody, DirectoryLabelsResponse, DirectoryRule, DirectoryRuleList, NameResponse,
};
use sealdex_text::normalize_keyword;

use super::directory::remove_entry;
use crate::access::{DirectoryEntry, DirectoryEntryId};
use crate::context::RequestContext;
use crate::drives::{EntryReader, normalize_directory, normalize_rule, select_rules};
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
    // Unrestricted commands apply the rule, also to the files that are hidden from this caller.
    context.synchronize_caller().await?;
    context.caller.check_unrestricted("storing a directory rule")?;
    let directory = &context.state.access.directory;
    directory.put_entry(DirectoryEntry::Rule(rule.clone().into()), context.get_attempt()).await?;
    Ok(respond_with_json(&rule))
}

/// Remove a directory rule. Stored documents keep their labels
#[utoipa::path(delete, path = "/v1/directory-rules/{id}", params(("id" = String, Path)),
    responses((status = 200, description = "No later `add` applies it", body = NameResponse)))]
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
    if body.directories.len() > MAX_SEARCHES_PER_REQUEST {
        let message = format!("directories exceeds the limit of {MAX_SEARCHES_PER_REQUEST} items");
        return Err(ApiError::new(ErrorCode::TooLarge, message));
    }
    context.set_audit_target(&body.directories);
    let given_rules = body.rules.into_iter().map(normalize_rule).collect::<Result<Vec<_>, _>>()?;
    let reader = EntryReader::open(context).await?;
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
    let normalized = body.labels.iter().map(|label| normalize_keyword(label).into()).collect();
    let labels = body.labels.into_iter().filter(|label| reader.protected.contains_label(label));
    Ok(respond_with_json(&DirectoryLabelsResponse {
        directories,
        normalized,
        protected: labels.collect(),
    }))
}

/// Answers `/v1/added-files/*`, without which the `add` of an earlier release changes nothing.
/// That release prints the message only with a code that it knows.
pub(crate) async fn reject_added_files() -> (StatusCode, ApiError) {
    let message = "this route has been replaced by /v1/file-entries; upgrade the `sealdex` command";
    (StatusCode::GONE, ApiError::new(ErrorCode::NotFound, message))
}
