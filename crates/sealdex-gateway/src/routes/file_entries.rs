//! Drives, and the entries by which `sealdex add` follows their files.

use axum::extract::Request;
use sealdex_api::{
    AddFilesBody, AddFilesResponse, CommitEntriesBody, Drive, DriveList, EmptyResponse,
    EntryOperation, FindDrivesBody, FindEntriesBody, FindEntriesResponse, ListEntriesBody,
    ListEntriesResponse, MAX_ENTRY_OPERATIONS, MAX_LISTED_ENTRIES,
};
use sealdex_protocol::limits::{MAX_FILE_NAME_BYTES, MAX_ID_BYTES};
use serde_json::json;

use crate::context::RequestContext;
use crate::drives::{EntryReader, commit_operations, normalize_directory, put_files};
use crate::endpoint::HandlerResult;
use crate::error::{ApiError, ErrorCode};
use crate::limits::MEMORY_PER_TEXT_BYTE;
use crate::request::{read_json, read_json_with_limit};
use crate::response::respond_with_json;
use crate::upload::text_files::build_file_puts;

/// Enough for the most operations, each with the longest IDs and source and with some labels.
const MAX_ENTRY_JSON_BYTES: usize = MAX_ENTRY_OPERATIONS * 4 * MAX_FILE_NAME_BYTES;
const MAX_FILES_JSON_BYTES: usize = 8 << 20;
const MAX_DRIVE_JSON_BYTES: usize = 64 << 10;

fn check_count(name: &str, count: usize, limit: usize) -> Result<(), ApiError> {
    match count <= limit {
        true => Ok(()),
        false => Err(ApiError::new(
            ErrorCode::TooLarge,
            format!("{name} exceeds the limit of {limit} items"),
        )),
    }
}

/// List the entries of the files under a directory
#[utoipa::path(post, path = "/v1/file-entries/list", request_body = ListEntriesBody,
    responses((status = 200, description = "One page", body = ListEntriesResponse)))]
pub(crate) async fn list_file_entries(
    context: &mut RequestContext,
    request: Request,
) -> HandlerResult {
    let body: ListEntriesBody = read_json(context, request.into_body()).await?;
    if body.limit == 0 {
        return Err(ApiError::invalid_input("limit must be at least 1"));
    }
    check_count("limit", body.limit, MAX_LISTED_ENTRIES)?;
    let response = EntryReader::open(context).await?.list_entries(body).await?;
    context.set_audit_target(&json!({ "count": response.entries.len() }));
    Ok(respond_with_json(&response))
}

/// Find the entries that have the path, the ID, the bytes, the name or the birth time of some files
#[utoipa::path(post, path = "/v1/file-entries/find", request_body = FindEntriesBody,
    responses((status = 200, description = "The entries and their documents", body = FindEntriesResponse)))]
pub(crate) async fn find_file_entries(
    context: &mut RequestContext,
    request: Request,
) -> HandlerResult {
    let body: FindEntriesBody =
        read_json_with_limit(context, request.into_body(), MAX_ENTRY_JSON_BYTES).await?;
    check_count("files with keys", body.files.len() + body.keys.len(), MAX_ENTRY_OPERATIONS)?;
    let response = EntryReader::open(context).await?.find_entries(body).await?;
    let documents =
        response.entries.iter().flat_map(|found| &found.document).chain(&response.documents);
    let ids = std::collections::BTreeSet::from_iter(documents.map(|document| &document.id));
    context.set_audit_target(&ids);
    Ok(respond_with_json(&response))
}

/// Move and delete the documents of files and change their entries, atomically
#[utoipa::path(post, path = "/v1/file-entries/commit", request_body = CommitEntriesBody,
    params(("Idempotency-Key" = Option<String>, Header)),
    responses((status = 200, description = "All operations are durable", body = EmptyResponse)))]
pub(crate) async fn commit_file_entries(
    context: &mut RequestContext,
    request: Request,
) -> HandlerResult {
    let body: CommitEntriesBody =
        read_json_with_limit(context, request.into_body(), MAX_ENTRY_JSON_BYTES).await?;
    check_count("operations", body.operations.len(), MAX_ENTRY_OPERATIONS)?;
    let truncate = |id: &str| id[..id.floor_char_boundary(MAX_ID_BYTES)].to_owned();
    let audited = body.operations.iter().map(|operation| match operation {
        EntryOperation::Move { id, new_id, keywords, .. } => {
            json!(["move", truncate(id), truncate(new_id), keywords])
        }
        EntryOperation::Delete { id, .. } => json!(["delete", truncate(id)]),
        EntryOperation::Record { .. } => json!(["record"]),
        EntryOperation::Skip { .. } => json!(["skip"]),
        EntryOperation::Remove { .. } => json!(["remove"]),
    });
    context.set_audit_target(&Vec::from_iter(audited));
    commit_operations(context, body).await?;
    Ok(respond_with_json(&EmptyResponse {}))
}

/// Store new plain text files with their entries, atomically
#[utoipa::path(post, path = "/v1/file-entries/add", request_body = AddFilesBody,
    params(("Idempotency-Key" = Option<String>, Header)),
    responses((status = 200, description = "All files are durable", body = AddFilesResponse)))]
pub(crate) async fn add_text_files(
    context: &mut RequestContext,
    request: Request,
) -> HandlerResult {
    let body: AddFilesBody =
        read_json_with_limit(context, request.into_body(), MAX_FILES_JSON_BYTES).await?;
    check_count("files", body.files.len(), MAX_ENTRY_OPERATIONS)?;
    if body.files.is_empty() {
        return Err(ApiError::invalid_input("files must not be empty"));
    }
    let ids = body.files.iter().map(|file| &file.id[..file.id.floor_char_boundary(MAX_ID_BYTES)]);
    context.set_audit_target(&Vec::from_iter(ids));
    let byte_count: usize = body.files.iter().map(|file| file.content_base64.len()).sum();
    let user = context.get_user_share();
    let _reservation = user.get_memory_account().try_reserve(byte_count * MEMORY_PER_TEXT_BYTE)?;
    let options = context.state.extract_options.clone();
    let puts = user.run_blocking(move || build_file_puts(body, &options)).await??;
    let warnings = put_files(context, puts).await?.into_iter().map(|file| file.warning).collect();
    Ok(respond_with_json(&AddFilesResponse { warnings }))
}

/// List the drives
#[utoipa::path(get, path = "/v1/drives",
    responses((status = 200, description = "All drives", body = DriveList)))]
pub(crate) async fn list_drives(context: &mut RequestContext, _: Request) -> HandlerResult {
    context.caller.check_unrestricted("the list of drives")?;
    Ok(respond_with_json(&DriveList { drives: context.state.client.list_drives().await? }))
}

/// Find the drives that have one of some names or paths
#[utoipa::path(post, path = "/v1/drives/find", request_body = FindDrivesBody,
    responses((status = 200, description = "The matching drives", body = DriveList)))]
pub(crate) async fn find_drives(context: &mut RequestContext, request: Request) -> HandlerResult {
    let FindDrivesBody { names, paths } = read_json(context, request.into_body()).await?;
    let [names, paths] = [names, paths].map(std::collections::HashSet::<String>::from_iter);
    let mut drives = context.state.client.list_drives().await?;
    drives.retain(|drive| {
        names.contains(&drive.name)
            || drive.locations.iter().any(|location| paths.contains(&location.path))
    });
    context.set_audit_target(&Vec::from_iter(drives.iter().map(|drive| &drive.name)));
    Ok(respond_with_json(&DriveList { drives }))
}

/// Register a drive, or replace the one with its name. A caller with a restriction stores nothing,
/// and gets the stored drive with that name or else its own
#[utoipa::path(post, path = "/v1/drives", request_body = Drive,
    params(("Idempotency-Key" = Option<String>, Header)),
    responses((status = 200, description = "The stored drive", body = Drive)))]
pub(crate) async fn put_drive(context: &mut RequestContext, request: Request) -> HandlerResult {
    let mut drive: Drive =
        read_json_with_limit(context, request.into_body(), MAX_DRIVE_JSON_BYTES).await?;
    drive.name = normalize_directory(&drive.name)?;
    context.set_audit_target(&drive);
    let client = &context.state.client;
    // A drive decides which sources, and so which rules, the files of other callers get.
    let drive = match context.caller.restriction.is_empty() {
        true => client.put_drive(drive, context.get_attempt()).await?,
        false => {
            let mut drives = client.list_drives().await?.into_iter();
            drives.find(|stored| stored.name == drive.name).unwrap_or(drive)
        }
    };
    Ok(respond_with_json(&drive))
}
