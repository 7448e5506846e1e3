//! `POST /v1/export-by-query`: the matches as files in a ZIP archive, with a CSV manifest.

use std::io::{self, Write};
use std::sync::Arc;

use axum::extract::Request;
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use sealdex_api::{ExportByQueryBody, MANIFEST_FILE_NAME};
use tokio_util::task::AbortOnDropHandle;
use zip::write::SimpleFileOptions;
use zip::{CompressionMethod, ZipWriter};

use super::manifest::Manifest;
use super::matches::find_matches;
use crate::context::RequestContext;
use crate::endpoint::HandlerResult;
use crate::error::ApiError;
use crate::request::read_json;
use crate::response::{BodyWriter, respond_with_body, stream_body};
use crate::scan::start_content_read;

const MAX_CONCURRENT_READS: usize = 16;
/// A document's row in the manifest and its entry in the archive's directory.
const MEMORY_PER_DOCUMENT: usize = 1536;

/// Lets the caller take the bytes that a [`ZipWriter`] has written.
#[derive(Clone, Default)]
struct SharedBuffer(Arc<Mutex<Vec<u8>>>);

impl Write for SharedBuffer {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.lock().write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Get the content of every match of a query, with a CSV manifest
#[utoipa::path(post, path = "/v1/export-by-query", request_body = ExportByQueryBody,
    responses((status = 200, description = "A ZIP archive", content_type = "application/zip")))]
pub(crate) async fn export_by_query(
    context: &mut RequestContext,
    request: Request,
) -> HandlerResult {
    let body: ExportByQueryBody = read_json(context, request.into_body()).await?;
    context.set_audit_target(&body);
    let (query, mut ids) =
        find_matches(context, &body.query, |id| MEMORY_PER_DOCUMENT + 3 * id.len()).await?;
    ids.sort_unstable();
    let restriction = context.caller.restriction.clone();
    let selection = Arc::new((context.state.clone(), context.caller.clone(), query, restriction));
    let reads = futures::stream::iter(ids).map(move |id| {
        let selection = selection.clone();
        AbortOnDropHandle::new(tokio::spawn(async move {
            let (state, caller, query, restriction) = &*selection;
            let document = state.client.get_document(&id).await?;
            state.access.check_not_revoked(caller)?;
            let document = document.filter(|document| {
                restriction.allows_document(document) && document.matches(query)
            });
            let content =
                document.as_ref().map(|document| start_content_read(&state.client, document));
            Ok::<_, ApiError>((id, document, content))
        }))
    });
    let produce = async move |mut writer: BodyWriter| {
        let options = SimpleFileOptions::default()
            .compression_method(CompressionMethod::Stored)
            .unix_permissions(0o600);
        let output = SharedBuffer::default();
        let mut archive = ZipWriter::new_stream(output.clone());
        let mut manifest = Manifest::new();
        let mut reads = reads.buffered(MAX_CONCURRENT_READS);
        while let Some(read) = reads.next().await {
            let (id, document, content) = read??;
            let Some((path, mut content)) = manifest.add_row(&id, document.as_ref()).zip(content)
            else {
                continue;
            };
            archive.start_file(path, options).map_err(ApiError::internal)?;
            while let Some(chunk) = content.try_next().await? {
                archive.write_all(&chunk).map_err(ApiError::internal)?;
                writer.buffer.append(&mut output.0.lock());
                writer.flush_if_full().await?;
            }
        }
        archive.start_file(MANIFEST_FILE_NAME, options).map_err(ApiError::internal)?;
        archive.write_all(&manifest.into_bytes()).map_err(ApiError::internal)?;
        archive.finish().map_err(ApiError::internal)?;
        writer.buffer.append(&mut output.0.lock());
        Ok(writer)
    };
    Ok(respond_with_body("application/zip", stream_body(context.permit.take(), produce).await?))
}
