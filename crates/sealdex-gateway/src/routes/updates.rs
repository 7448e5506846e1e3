//! Put, delete and atomic batches.

use axum::extract::Request;
use sealdex_client::{Body, Document, Operation};
use sealdex_protocol::limits::{MAX_BATCH_OPERATIONS, MAX_ID_BYTES};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::upload::{UploadForm, find_multipart_boundary, receive_upload};
use crate::context::RequestContext;
use crate::endpoint::HandlerResult;
use crate::error::ApiError;
use crate::limits::MAX_DOCUMENT_JSON_BYTES;
use crate::request::{read_document_id, read_json_with_limit};
use crate::response::respond_with_json;

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct PutBody {
    /// If present, it must equal the ID in the path.
    id: Option<String>,
    /// Each one is indexed whole.
    keywords: Option<Vec<String>>,
    /// Stored as the content; its words are indexed.
    text: Option<String>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct BatchBody {
    /// Applied in order, all or nothing.
    operations: Vec<BatchOperation>,
}

/// A delete has no `keywords` and no `text`.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct BatchOperation {
    op: OperationKind,
    id: String,
    keywords: Option<Vec<String>>,
    text: Option<String>,
}

#[derive(Clone, Copy, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
enum OperationKind {
    Put,
    Delete,
}

#[derive(Serialize, ToSchema)]
struct UpdateResponse {
    id: String,
    /// Only for a file: the number of distinct words that were indexed from it.
    #[serde(skip_serializing_if = "Option::is_none")]
    word_count: Option<usize>,
    /// Only for a file: null, or why its text is missing or incomplete.
    #[serde(skip_serializing_if = "Option::is_none")]
    warning: Option<Option<String>>,
}

#[derive(Serialize, ToSchema)]
struct BatchResponse {
    /// The number of operations.
    applied: usize,
}

/// Add a document, or replace its whole earlier version
#[utoipa::path(put, path = "/v1/documents/{id}",
    params(("id" = String, Path), ("Idempotency-Key" = Option<String>, Header)),
    request_body(content((PutBody = "application/json"), (UploadForm = "multipart/form-data"))),
    responses((status = 200, description = "The put is durable", body = UpdateResponse)))]
pub(crate) async fn put_document(
    context: &mut RequestContext,
    mut request: Request,
) -> HandlerResult {
    let id = read_document_id(&mut request).await?;
    context.set_audit_target(&id);
    let (head, body) = request.into_parts();
    let mut response = UpdateResponse { id: id.clone(), word_count: None, warning: None };
    let (document, _reservation) = if let Some(boundary) = find_multipart_boundary(&head.headers)? {
        let upload = Box::pin(receive_upload(context, body, boundary)).await?;
        response.word_count = Some(upload.word_count);
        response.warning = Some(upload.warning);
        (Document { id, keywords: upload.keywords, body: upload.body }, Some(upload.reservation))
    } else {
        let put: PutBody = read_json_with_limit(context, body, MAX_DOCUMENT_JSON_BYTES).await?;
        if put.id.is_some_and(|body_id| body_id != id) {
            return Err(ApiError::invalid_input("id in the body differs from the ID in the path"));
        }
        (build_document(id, put.keywords, put.text), None)
    };
    apply_operations(context, vec![Operation::Put(document)]).await?;
    Ok(respond_with_json(&response))
}

/// Delete a document, if it exists
#[utoipa::path(delete, path = "/v1/documents/{id}",
    params(("id" = String, Path), ("Idempotency-Key" = Option<String>, Header)),
    responses((status = 200, description = "The delete is durable", body = UpdateResponse)))]
pub(crate) async fn delete_document(
    context: &mut RequestContext,
    mut request: Request,
) -> HandlerResult {
    let id = read_document_id(&mut request).await?;
    context.set_audit_target(&id);
    apply_operations(context, vec![Operation::Delete(id.clone())]).await?;
    Ok(respond_with_json(&UpdateResponse { id, word_count: None, warning: None }))
}

/// Apply puts and deletes atomically
#[utoipa::path(post, path = "/v1/batch", request_body = BatchBody,
    params(("Idempotency-Key" = Option<String>, Header)),
    responses((status = 200, description = "The batch is durable", body = BatchResponse)))]
pub(crate) async fn apply_batch(context: &mut RequestContext, request: Request) -> HandlerResult {
    let body = request.into_body();
    let BatchBody { operations } =
        read_json_with_limit(context, body, MAX_DOCUMENT_JSON_BYTES).await?;
    // The client checks the limits later; here they only bound the record of a refused batch.
    let audited = operations.iter().take(MAX_BATCH_OPERATIONS).map(|operation| {
        (operation.op, &operation.id[..operation.id.floor_char_boundary(MAX_ID_BYTES)])
    });
    context.set_audit_target(&audited.collect::<Vec<_>>());

    let response = BatchResponse { applied: operations.len() };
    let operations = operations.into_iter().enumerate().map(convert_operation);
    apply_operations(context, operations.collect::<Result<_, _>>()?).await?;
    Ok(respond_with_json(&response))
}

pub(super) fn build_document(
    id: String,
    keywords: Option<Vec<String>>,
    text: Option<String>,
) -> Document {
    let body = text.map_or(Body::Empty, Body::Text);
    Document { id, keywords: keywords.unwrap_or_default(), body }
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

pub(super) async fn apply_operations(
    context: &RequestContext,
    operations: Vec<Operation>,
) -> Result<(), ApiError> {
    // The body can arrive long after the request head was authenticated.
    context.check_not_revoked()?;
    let (client, restriction) = (&context.state.client, context.api_key.rule.to_restriction()?);
    Ok(client.apply_attempt(operations, context.get_attempt(), &restriction).await?)
}
