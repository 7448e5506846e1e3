//! Put, patch, delete and atomic batches.

use axum::extract::Request;
use sealdex_api::{
    BatchBody, BatchOperation, BatchResponse, OperationKind, PatchBody, PatchResponse, PutBody,
    UpdateResponse,
};
use sealdex_client::{Condition, Document, Error, FilePut, LabelChange, Operation};
use sealdex_protocol::limits::{MAX_BATCH_OPERATIONS, MAX_ID_BYTES};
use serde_json::json;

use crate::conditions::{attach_etag, read_condition};
use crate::context::RequestContext;
use crate::document::build_document;
use crate::drives::{check_document_sources, put_files};
use crate::endpoint::HandlerResult;
use crate::error::{ApiError, ErrorCode};
use crate::limits::MAX_DOCUMENT_JSON_BYTES;
use crate::request::{read_document_id, read_json, read_json_with_limit};
use crate::response::respond_with_json;
use crate::upload::form::{UploadForm, find_multipart_boundary, receive_upload};

/// Add a document, or replace its whole earlier version
#[utoipa::path(put, path = "/v1/documents/{id}",
    params(("id" = String, Path), ("If-Match" = Option<String>, Header),
        ("If-None-Match" = Option<String>, Header), ("Idempotency-Key" = Option<String>, Header)),
    request_body(content((PutBody = "application/json"), (UploadForm = "multipart/form-data"))),
    responses((status = 200, description = "The put is durable", body = UpdateResponse)))]
pub(crate) async fn put_document(
    context: &mut RequestContext,
    mut request: Request,
) -> HandlerResult {
    let id = read_document_id(&mut request).await?;
    context.set_audit_target(&id);
    let (head, body) = request.into_parts();
    let condition = read_condition(&head.headers)?;
    let mut response = UpdateResponse { id: id.clone(), ..UpdateResponse::default() };
    let (mut container, mut entry) = (None, None);
    let (mut document, reservation) = if let Some(boundary) =
        find_multipart_boundary(&head.headers)?
    {
        let upload = Box::pin(receive_upload(context, &id, body, boundary)).await?;
        entry = upload.entry;
        response.word_count = Some(upload.word_count);
        response.warning = Some(upload.warning);
        container = upload.container;
        (Document { id, keywords: upload.keywords, body: upload.body }, Some(upload.reservation))
    } else {
        synchronize_unless_keyed(context).await?;
        let put: PutBody = read_json_with_limit(context, body, MAX_DOCUMENT_JSON_BYTES).await?;
        if put.id.is_some_and(|body_id| body_id != id) {
            return Err(ApiError::invalid_input("id in the body differs from the ID in the path"));
        }
        (build_document(id, put.keywords, put.text), None)
    };
    if let Some(container) = &container {
        Box::pin(container.check_replacement(context, &mut document)).await?;
        entry.iter().for_each(|entry| document.body.apply_copy_rules(entry.is_sync));
    }
    let version = match entry {
        Some(entry) => {
            let puts = vec![FilePut { document, entry, condition }];
            Box::pin(put_files(context, puts)).await?.pop().map(|stored| stored.version)
        }
        None => {
            Box::pin(check_document_sources(context, std::slice::from_ref(&document))).await?;
            apply_put(context, document, condition).await?
        }
    };
    drop(reservation);
    if let Some(container) = &container {
        Box::pin(container.store_members(context, &mut response)).await?;
    }
    Ok(attach_etag(respond_with_json(&response), version.as_deref()))
}

/// Add and remove labels atomically. The content stays
#[utoipa::path(patch, path = "/v1/documents/{id}", request_body = PatchBody,
    params(("id" = String, Path), ("If-Match" = Option<String>, Header),
        ("If-None-Match" = Option<String>, Header), ("Idempotency-Key" = Option<String>, Header)),
    responses((status = 200, description = "The change is durable", body = PatchResponse)))]
pub(crate) async fn patch_document(
    context: &mut RequestContext,
    mut request: Request,
) -> HandlerResult {
    let id = read_document_id(&mut request).await?;
    context.set_audit_target(&json!({ "id": id }));
    let condition = read_condition(request.headers())?;
    let PatchBody { add_keywords, remove_keywords } =
        read_json(context, request.into_body()).await?;
    let [added, removed] = [add_keywords, remove_keywords].map(Option::unwrap_or_default);
    context
        .set_audit_target(&json!({ "id": id, "add_keywords": added, "remove_keywords": removed }));
    let change = LabelChange::new(&added, &removed)?;
    let restriction = context.caller.restriction.clone();
    let client = &context.state.client;
    let relabeled =
        client.change_labels(&id, change, condition, context.get_attempt(), &restriction).await?;
    let (keywords, version) =
        relabeled.map(|document| (document.keywords, document.version)).unzip();
    Ok(attach_etag(respond_with_json(&PatchResponse { id, keywords }), version.as_deref()))
}

/// Delete a document, if it exists
#[utoipa::path(delete, path = "/v1/documents/{id}",
    params(("id" = String, Path), ("If-Match" = Option<String>, Header),
        ("If-None-Match" = Option<String>, Header), ("Idempotency-Key" = Option<String>, Header)),
    responses((status = 200, description = "The delete is durable", body = UpdateResponse)))]
pub(crate) async fn delete_document(
    context: &mut RequestContext,
    mut request: Request,
) -> HandlerResult {
    let id = read_document_id(&mut request).await?;
    context.set_audit_target(&id);
    let condition = read_condition(request.headers())?;
    synchronize_unless_keyed(context).await?;
    apply_conditionally(context, Operation::Delete(id.clone()), condition).await?;
    Ok(respond_with_json(&UpdateResponse { id, ..UpdateResponse::default() }))
}

/// Release a container's members from the walls and holds that they inherited in its expansion
#[utoipa::path(post, path = "/v1/documents/{id}/release",
    params(("id" = String, Path), ("Idempotency-Key" = Option<String>, Header)),
    responses((status = 200, description = "The release is durable", body = UpdateResponse)))]
pub(crate) async fn release_container(
    context: &mut RequestContext,
    mut request: Request,
) -> HandlerResult {
    let id = read_document_id(&mut request).await?;
    context.set_audit_target(&id);
    context.synchronize_caller().await?;
    context.caller.check_unrestricted("a release")?;
    context.state.client.release_container(&id, context.get_attempt()).await?;
    Ok(respond_with_json(&UpdateResponse { id, ..UpdateResponse::default() }))
}

/// Apply puts and deletes atomically
#[utoipa::path(post, path = "/v1/batch", request_body = BatchBody,
    params(("Idempotency-Key" = Option<String>, Header)),
    responses((status = 200, description = "The batch is durable", body = BatchResponse)))]
pub(crate) async fn apply_batch(context: &mut RequestContext, request: Request) -> HandlerResult {
    let body = request.into_body();
    let BatchBody { operations, report_missing } =
        read_json_with_limit(context, body, MAX_DOCUMENT_JSON_BYTES).await?;
    // The client checks the limits later; here they only bound the record of a refused batch.
    let audited = operations.iter().take(MAX_BATCH_OPERATIONS).map(|operation| {
        (operation.op, &operation.id[..operation.id.floor_char_boundary(MAX_ID_BYTES)])
    });
    context.set_audit_target(&audited.collect::<Vec<_>>());

    let missing = if report_missing { find_missing_ids(context, &operations).await? } else { None };
    let response = BatchResponse { applied: operations.len(), missing };
    let operations = operations.into_iter().enumerate().map(convert_operation);
    let operations = operations.collect::<Result<_, _>>()?;
    let restriction = &context.caller.restriction;
    context.state.client.apply_attempt(operations, context.get_attempt(), restriction).await?;
    Ok(respond_with_json(&response))
}

/// Returns `None` if an earlier attempt has applied, because its deletes would look missing.
async fn find_missing_ids(
    context: &RequestContext,
    operations: &[BatchOperation],
) -> Result<Option<Vec<String>>, ApiError> {
    let deletes = operations
        .iter()
        .take(MAX_BATCH_OPERATIONS)
        .filter(|operation| operation.op == OperationKind::Delete);
    let ids = deletes.map(|operation| operation.id.clone()).collect();
    let missing = context.state.client.find_missing_ids(ids).await?;
    Ok((missing.is_empty() || !context.get_attempt().is_applied().await?).then_some(missing))
}

/// Like [`apply_conditionally`], but a refusal names the labels that the caller's rule demands.
async fn apply_put(
    context: &mut RequestContext,
    document: Document,
    condition: Condition,
) -> Result<Option<String>, ApiError> {
    let rule = &context.caller.restriction;
    let needs_labels = rule.get_required_set().is_some() || !rule.get_granted_sets().is_empty();
    let labels = needs_labels.then(|| document.keywords.clone());
    let mut result = apply_conditionally(context, Operation::Put(document), condition).await;
    if let (Err(ApiError { code: ErrorCode::Forbidden, message, .. }), Some(labels)) =
        (&mut result, labels)
        && let Some(missing) = context.caller.restriction.describe_missing_labels(&labels)
    {
        message.push_str(&format!("; it needs {missing}"));
    }
    result
}

async fn apply_conditionally(
    context: &mut RequestContext,
    operation: Operation,
    condition: Condition,
) -> Result<Option<String>, ApiError> {
    let state = context.state.clone();
    let client = &state.client;
    let write_count = client.count_setting_writes();
    if let Some(attempt) = context.get_attempt().begin_optimistic_round(write_count) {
        let restriction = &context.caller.restriction;
        let applying =
            client.apply_conditionally(operation.clone(), condition.clone(), &attempt, restriction);
        if let result @ (Ok(_) | Err(Error::OutcomeUnknown { .. })) = applying.await {
            return Ok(result?);
        }
    }
    context.synchronize_caller().await?;
    let restriction = &context.caller.restriction;
    Ok(client.apply_conditionally(operation, condition, context.get_attempt(), restriction).await?)
}

/// With an `Idempotency-Key`, the commit of a put or a delete can check the caller's rights instead.
async fn synchronize_unless_keyed(context: &mut RequestContext) -> Result<(), ApiError> {
    if context.get_attempt().has_key() { Ok(()) } else { context.synchronize_caller().await }
}

fn convert_operation((index, operation): (usize, BatchOperation)) -> Result<Operation, ApiError> {
    let BatchOperation { op, id, keywords, text } = operation;
    match op {
        OperationKind::Put => Ok(Operation::Put(build_document(id, keywords, text))),
        OperationKind::Delete if keywords.is_none() && text.is_none() => Ok(Operation::Delete(id)),
        OperationKind::Delete => Err(ApiError::invalid_input(format!(
            "operations[{index}]: a delete takes neither keywords nor text"
        ))),
    }
}
