//! Reading one document and its content.

use axum::extract::Request;
use axum::http::{HeaderValue, header};
use futures::TryStreamExt;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use sealdex_api::access::Permission;
use sealdex_api::{DocumentActionsResponse, DocumentIds, DocumentResponse, HOLD_HEADER};
use sealdex_client::{BodyKind, ContentAccess, Error, StoredDocument};

use crate::admission::RequestClass;
use crate::conditions::{attach_etag, check_read_condition, read_condition};
use crate::context::RequestContext;
use crate::endpoint::HandlerResult;
use crate::error::{ApiError, ErrorCode};
use crate::limits::MAX_CONTENT_READ_MEMORY_BYTES;
use crate::metadata::describe_document;
use crate::request::{read_document_id, read_json};
use crate::response::{BodyWriter, respond_with_body, respond_with_json, stream_body};

/// The web page shows 12 results and one open document.
const MAX_POLLED_IDS: usize = 32;
const FILE_NAME_ESCAPES: &AsciiSet = &NON_ALPHANUMERIC.remove(b'.').remove(b'-').remove(b'_');

/// Get a document's keywords and metadata
#[utoipa::path(get, path = "/v1/documents/{id}",
    params(("id" = String, Path), ("If-Match" = Option<String>, Header),
        ("If-None-Match" = Option<String>, Header)),
    responses((status = 200, description = "The document", body = DocumentResponse,
        headers(("Sealdex-Hold" = String, description = "Only if a hold covers the document and the \
            caller may write it: the hold's percent-encoded name, or empty for a restricted caller")))))]
pub(crate) async fn get_document(context: &mut RequestContext, request: Request) -> HandlerResult {
    let condition = read_condition(request.headers())?;
    let document = find_permitted_document(context, request).await?;
    if let Some(not_modified) = check_read_condition(&condition, &document)? {
        return Ok(not_modified);
    }
    let version = document.get_version();
    let write_rule = context.state.access.find_restriction(&context.caller, Permission::Write);
    let deletion = write_rule.map(|rule| context.state.client.check_deletion(&document, &rule));
    let mut response = respond_with_json(&describe_document(&document));
    if let Some(Err(Error::OnHold { hold, .. })) = &deletion {
        let name = utf8_percent_encode(hold.as_deref().unwrap_or_default(), NON_ALPHANUMERIC);
        let name = name.to_string().try_into().expect("the name is escaped");
        response.headers_mut().insert(HOLD_HEADER, name);
    }
    let is_writable = matches!(deletion, Some(Ok(()) | Err(Error::OnHold { .. })));
    let methods = if is_writable { "GET, HEAD, PUT, PATCH, DELETE" } else { "GET, HEAD" };
    response.headers_mut().insert(header::ALLOW, HeaderValue::from_static(methods));
    Ok(attach_etag(response, Some(&version)))
}

/// Tell whether the caller may download and delete a document. Unlike a get, this checks the other
/// members of its mailbox or archive
#[utoipa::path(get, path = "/v1/documents/{id}/actions", params(("id" = String, Path)),
    responses((status = 200, description = "The permitted actions", body = DocumentActionsResponse)))]
pub(crate) async fn get_document_actions(
    context: &mut RequestContext,
    request: Request,
) -> HandlerResult {
    let document = find_permitted_document(context, request).await?;
    context.get_permit().reclassify_read(RequestClass::TextSearch).await?;
    let client = &context.state.client;
    let access = decide_content_access(context, &document).await?;
    let mut actions = DocumentActionsResponse {
        can_download: access == ContentAccess::Allowed,
        can_delete: false,
        has_held_member: false,
    };
    if let Some(rule) = context.state.access.find_restriction(&context.caller, Permission::Write)
        && client.check_deletion(&document, &rule).is_ok()
    {
        match Box::pin(client.check_related_deletion(&document.id, &rule)).await {
            Ok(()) => actions.can_delete = true,
            Err(Error::HeldMember { .. }) => actions.has_held_member = true,
            Err(error) => match ApiError::from(error) {
                ApiError { code: ErrorCode::Forbidden | ErrorCode::InvalidInput, .. } => {}
                error => return Err(error),
            },
        }
    }
    Ok(respond_with_json(&actions))
}

/// Get a document's stored bytes
#[utoipa::path(get, path = "/v1/documents/{id}/content",
    params(("id" = String, Path), ("If-Match" = Option<String>, Header),
        ("If-None-Match" = Option<String>, Header)),
    responses((status = 200, description = "The text or the file", content_type = "*/*")))]
pub(crate) async fn get_content(context: &mut RequestContext, request: Request) -> HandlerResult {
    let condition = read_condition(request.headers())?;
    let document = find_permitted_content(context, request).await?;
    if let Some(not_modified) = check_read_condition(&condition, &document)? {
        return Ok(not_modified);
    }
    let version = document.get_version();
    let memory_bytes = MAX_CONTENT_READ_MEMORY_BYTES.min(2 * document.content_length as usize);
    context.get_permit().reserve_memory(memory_bytes)?;
    let mut content = context.state.client.read_content(&document);
    let produce = async move |mut writer: BodyWriter| {
        while let Some(chunk) = content.try_next().await? {
            // Flushing first holds the last bytes back until the stream has ended without error.
            writer.flush_if_full().await?;
            writer.buffer.extend_from_slice(&chunk);
        }
        Ok(writer)
    };
    let body = stream_body(context.permit.take(), produce).await?;

    let mut response = respond_with_body("text/plain; charset=utf-8", body);
    let headers = response.headers_mut();
    headers.insert(header::CONTENT_LENGTH, document.content_length.into());
    // An uploaded HTML file must never run with the origin of the web page.
    headers.insert(header::X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
    headers.insert(header::CONTENT_SECURITY_POLICY, HeaderValue::from_static("sandbox"));
    if let BodyKind::File { name, media_type } = document.kind {
        let binary = HeaderValue::from_static("application/octet-stream");
        headers.insert(header::CONTENT_TYPE, media_type.try_into().unwrap_or(binary));
        let name = utf8_percent_encode(&name, FILE_NAME_ESCAPES);
        let disposition = format!("attachment; filename*=UTF-8''{name}").try_into();
        headers.insert(header::CONTENT_DISPOSITION, disposition.expect("the name is escaped"));
    }
    Ok(attach_etag(response, Some(&version)))
}

/// Tell which of these documents the caller may read. The audit log gets none of the IDs
#[utoipa::path(post, path = "/v1/readable-documents", request_body = DocumentIds,
    responses((status = 200, description = "Those that exist and are not hidden", body = DocumentIds)))]
pub(crate) async fn find_readable_documents(
    context: &mut RequestContext,
    request: Request,
) -> HandlerResult {
    let DocumentIds { ids } = read_json(context, request.into_body()).await?;
    if ids.len() > MAX_POLLED_IDS {
        return Err(ApiError::new(
            ErrorCode::TooLarge,
            format!("ids exceeds the limit of {MAX_POLLED_IDS} items"),
        ));
    }
    let RequestContext { state, caller, .. } = context;
    let ids = state.client.find_allowed_ids(ids, &caller.restriction).await?;
    Ok(respond_with_json(&DocumentIds { ids }))
}

/// Like [`find_permitted_document`], but also fails if the caller may not get the content.
pub(super) async fn find_permitted_content(
    context: &mut RequestContext,
    request: Request,
) -> Result<StoredDocument, ApiError> {
    let document = find_permitted_document(context, request).await?;
    decide_content_access(context, &document).await?.into_result(&document.id)?;
    Ok(document)
}

async fn decide_content_access(
    context: &RequestContext,
    document: &StoredDocument,
) -> Result<ContentAccess, Error> {
    let RequestContext { state, caller, .. } = context;
    Ok(match state.client.decide_content_access(document, &caller.restriction).await? {
        ContentAccess::Withheld
            if state.access.find_restriction(caller, Permission::Admin).is_some() =>
        {
            ContentAccess::Allowed
        }
        access => access,
    })
}

/// A document outside the API key's rule gets the same error as an absent one.
async fn find_permitted_document(
    context: &mut RequestContext,
    mut request: Request,
) -> Result<StoredDocument, ApiError> {
    let id = read_document_id(&mut request).await?;
    context.set_audit_target(&id);
    let restriction = context.caller.restriction.clone();
    let client = &context.state.client;
    match client.get_document(&id).await? {
        Some(document) if client.is_document_visible(&document, &restriction).await? => {
            Ok(document)
        }
        _ => Err(Error::NotFound { id }.into()),
    }
}
