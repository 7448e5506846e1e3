//! Relabels or deletes every match of a query.

use axum::extract::Request;
use sealdex_api::{
    ChangeResponse, DeleteByQueryBody, DeleteByQueryResponse, DryRunResponse, UpdateByQueryBody,
    UpdateByQueryResponse,
};
use sealdex_client::{LabelChange, MatchChange};
use sealdex_text::query::Query;
use serde::Serialize;
use serde_json::json;

use crate::context::RequestContext;
use crate::endpoint::HandlerResult;
use crate::error::ApiError;
use crate::request::read_json;
use crate::response::respond_with_json;
use crate::search::matches::{
    check_one_meaning, find_matches, prepare_search, require_single_letters,
};

/// Add labels to every match of a query, and remove others
#[utoipa::path(post, path = "/v1/update-by-query", request_body = UpdateByQueryBody,
    params(("Idempotency-Key" = Option<String>, Header)),
    responses((status = 200, description = "All changes are durable", body = ChangeResponse<UpdateByQueryResponse>)))]
pub(crate) async fn update_by_query(
    context: &mut RequestContext,
    request: Request,
) -> HandlerResult {
    let body: UpdateByQueryBody = read_json(context, request.into_body()).await?;
    context.set_audit_target(&body);
    let [added, removed] = [&body.add_keywords, &body.remove_keywords].map(Option::as_deref);
    let change = LabelChange::new(added.unwrap_or_default(), removed.unwrap_or_default())?;
    let selection = (&*body.query, body.include_family);
    // A retry finds the families again, from the documents that match by then.
    if body.include_family
        && let Some(query) = prepare_search(context, &body.query).await?.query
        && change.may_end_match(&query)
    {
        return Err(ApiError::invalid_input(
            "with include_family, the change must not keep a document from matching query; first give \
             the families another label, and then change the documents with that one",
        ));
    }
    if body.dry_run {
        return Ok(respond_with_json(&select_documents(context, selection, false).await?.1));
    }
    Ok(respond_with_json(
        &change_matches(context, &body, selection, MatchChange::Relabel(change)).await?,
    ))
}

/// Delete every match of a query, if their number is as expected and none is on hold
#[utoipa::path(post, path = "/v1/delete-by-query", request_body = DeleteByQueryBody,
    params(("Idempotency-Key" = Option<String>, Header)),
    responses((status = 200, description = "All deletes are durable", body = ChangeResponse<DeleteByQueryResponse>)))]
pub(crate) async fn delete_by_query(
    context: &mut RequestContext,
    request: Request,
) -> HandlerResult {
    let body: DeleteByQueryBody = read_json(context, request.into_body()).await?;
    context.set_audit_target(&body);
    if body.dry_run {
        return Ok(respond_with_json(
            &select_documents(context, (&body.query, false), true).await?.1,
        ));
    }
    let expected_count = body.expected_count.ok_or_else(|| {
        ApiError::invalid_input("missing field `expected_count`; `dry_run` returns its value")
    })?;
    let change = MatchChange::Delete { expected_count };
    let deleted = change_matches(context, &body, (&body.query, false), change).await?.updated;
    Ok(respond_with_json(&DeleteByQueryResponse { deleted }))
}

/// Applies `change`, and audits `body` with the counts, also after a failure.
async fn change_matches(
    context: &mut RequestContext,
    body: &(impl Serialize + Sync),
    selection @ (query_text, includes_family): (&str, bool),
    change: MatchChange,
) -> Result<UpdateByQueryResponse, ApiError> {
    let attempt = context.get_attempt().clone();
    attempt.synchronize().await?;
    let is_deletion = matches!(change, MatchChange::Delete { .. });
    let (query, DryRunResponse { count, ids, .. }) =
        select_documents(context, selection, is_deletion).await?;
    if let MatchChange::Relabel(labels) = &change {
        labels.check_added_bytes(ids.len())?;
    }
    // A retry must select the same documents.
    let digest_text = &[query_text, if includes_family { "\0family" } else { "" }].concat();
    let restriction = context.caller.restriction.clone();
    let mut update = context
        .state
        .client
        .begin_query_update((digest_text, query), change, attempt, restriction)
        .await?;
    let result = update.apply_to_matches(ids, || context.check_not_revoked()).await;
    let (matched, updated) = (update.get_matched_count(), update.count_all_changes());
    let mut target = json!(body);
    target["matched"] = count.into();
    target["changed"] = update.get_changed_count().into();
    context.set_audit_target(&target);
    result.map_err(|error| error.with_applied_count(updated))?;
    Ok(UpdateByQueryResponse { matched, updated })
}

/// Returns the parsed `query_text` and the documents that a change by it applies to.
async fn select_documents(
    context: &mut RequestContext,
    selection @ (query_text, _): (&str, bool),
    is_deletion: bool,
) -> Result<(Query, DryRunResponse), ApiError> {
    let (mut query, mut ids) = find_matches(context, selection, |id| 64 + 2 * id.len()).await?;
    let mut excluded_ids = Vec::new();
    if is_deletion {
        check_one_meaning(context, query_text, &query).await?;
        excluded_ids = require_single_letters(context, query_text, &mut query).await?;
        let restriction = context.caller.restriction.clone();
        excluded_ids.extend(context.state.client.list_partial_matches(&query, restriction).await?);
        excluded_ids.sort_unstable();
        excluded_ids.dedup();
    }
    ids.retain(|id| excluded_ids.binary_search(id).is_err());
    Ok((query, DryRunResponse { count: ids.len() as u64, ids, excluded_ids }))
}
