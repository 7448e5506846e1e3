//! `GET /v1/export`: every permitted document in the import format, in bounded memory.

use std::io::Write;

use axum::extract::Request;
use base64::prelude::BASE64_STANDARD;
use base64::write::EncoderWriter;
use futures::{StreamExt, TryStreamExt, stream};
use sealdex_api::DocumentLine;
use sealdex_client::{BodyKind, Client, ContentAccess, DocumentRole, StoredDocument};

use crate::context::RequestContext;
use crate::endpoint::HandlerResult;
use crate::error::{ApiError, ErrorCode};
use crate::export::analysis::encode_analysis;
use crate::export::scan::{ContentStream, DocumentScan, ScanMemory, start_content_read};
use crate::request::read_boolean_parameter;
use crate::response::{BodyWriter, append_json, respond_with_body, stream_body};

/// Get every document of one snapshot, in the import format
#[utoipa::path(get, path = "/v1/export",
    params(("end_marker" = Option<bool>, Query, description = "End with an empty line")),
    responses((status = 200, body = DocumentLine,
    description = "One JSON object a line", content_type = "application/x-ndjson")))]
pub(crate) async fn export_documents(
    context: &mut RequestContext,
    request: Request,
) -> HandlerResult {
    let has_end_marker = read_boolean_parameter(&request, "end_marker")?;
    let restriction = context.caller.restriction.clone();
    let selection = restriction.clone();
    let is_allowed = move |document: &StoredDocument| {
        selection.allows_document(document).unwrap_or(false)
            && document.get_role() != DocumentRole::Deleted
    };
    let client = context.state.client.clone();
    let start_read = move |client: &Client, document: &StoredDocument| {
        is_allowed(document).then(|| start_content_read(client, document))
    };
    let memory = ScanMemory::reserve(&client, context.get_permit())?;
    let documents = client.open_export(&restriction).await?;
    let documents = documents.map_ok(StoredDocument::remove_withheld_content).boxed();
    let mut scan = DocumentScan::from_stream(client.clone(), documents, start_read, memory);
    let produce = async move |mut writer: BodyWriter| {
        while let Some((document, content)) = scan.next_document().await? {
            if let Some(content) = content {
                let access = client.decide_content_access(&document, &restriction).await?;
                if access == ContentAccess::Allowed {
                    write_line(&mut writer, &document, content).await?;
                } else if access == ContentAccess::Deleted {
                    let (document, content) =
                        (document.remove_container_content(), stream::empty());
                    write_line(&mut writer, &document, content.boxed()).await?;
                }
            } else {
                // An export must not omit a document that may turn out to be allowed.
                restriction.allows_document(&document)?;
            }
        }
        if has_end_marker {
            writer.buffer.push(b'\n');
        }
        Ok(writer)
    };
    let body = stream_body(context.permit.take(), produce).await?;
    Ok(respond_with_body("application/x-ndjson", body))
}

async fn write_line(
    writer: &mut BodyWriter,
    document: &StoredDocument,
    content: ContentStream,
) -> Result<(), ApiError> {
    writer.buffer.extend_from_slice(br#"{"id":"#);
    // Chunks end inside a line, so an export that fails midway cannot pass for a shorter one.
    writer.flush_if_full().await?;
    let line = &mut writer.buffer;
    append_json(line, &document.id);
    line.extend_from_slice(br#","keywords":"#);
    append_json(line, &document.keywords);
    let is_file = matches!(document.kind, BodyKind::File { .. });
    let extracted = is_file.then(|| document.get_extracted_text()).flatten();
    match &document.kind {
        BodyKind::Empty => {}
        BodyKind::Text => {
            line.extend_from_slice(br#","text":"#);
            write_text_string(writer, content).await?;
        }
        BodyKind::File { name, media_type } => {
            line.extend_from_slice(br#","file":{"name":"#);
            append_json(line, name);
            line.extend_from_slice(br#","media_type":"#);
            append_json(line, media_type);
            line.extend_from_slice(br#","words":"#);
            append_json(line, &document.words);
            if let Some(source) = &document.source {
                line.extend_from_slice(br#","source":"#);
                append_json(line, source);
            }
            if let Some(extracted) = &extracted {
                line.extend_from_slice(br#","extracted":"#);
                append_json(line, extracted);
            }
            line.extend_from_slice(br#","content_base64":"#);
            write_base64_string(writer, content).await?;
            writer.buffer.push(b'}');
        }
    }
    if let Some(analysis) = encode_analysis(document, extracted.as_ref()) {
        writer.buffer.extend_from_slice(br#","analysis":"#);
        append_json(&mut writer.buffer, &analysis);
    }
    writer.buffer.extend_from_slice(b"}\n");
    Ok(())
}

/// Writes UTF-8 `content` as a JSON string. A character may span two chunks.
async fn write_text_string(
    writer: &mut BodyWriter,
    mut content: ContentStream,
) -> Result<(), ApiError> {
    let (mut pending, mut quoted) = (Vec::new(), Vec::new());
    writer.buffer.push(b'"');
    while let Some(chunk) = content.try_next().await?
        && pending.len() < char::MAX.len_utf8()
    {
        pending.extend_from_slice(&chunk);
        let text = pending.utf8_chunks().next().map_or("", |part| part.valid());
        quoted.clear();
        append_json(&mut quoted, text);
        writer.buffer.extend_from_slice(&quoted[1..quoted.len() - 1]);
        pending.drain(..text.len());
        writer.flush_if_full().await?;
    }
    if !pending.is_empty() {
        return Err(ApiError::new(ErrorCode::Corrupt, "a stored text is not valid UTF-8"));
    }
    writer.buffer.push(b'"');
    Ok(())
}

async fn write_base64_string(
    writer: &mut BodyWriter,
    mut content: ContentStream,
) -> Result<(), ApiError> {
    let mut pending = Vec::new();
    writer.buffer.push(b'"');
    while let Some(chunk) = content.try_next().await? {
        pending.extend_from_slice(&chunk);
        // Only whole groups of three bytes encode without padding.
        append_base64(&mut writer.buffer, pending.drain(..pending.len() / 3 * 3).as_slice());
        writer.flush_if_full().await?;
    }
    append_base64(&mut writer.buffer, &pending);
    writer.buffer.push(b'"');
    Ok(())
}

fn append_base64(output: &mut Vec<u8>, bytes: &[u8]) {
    let mut encoder = EncoderWriter::new(output, &BASE64_STANDARD);
    encoder.write_all(bytes).and_then(|()| encoder.finish()).expect("a Vec accepts every write");
}

#[cfg(test)]
mod tests {
    use base64::Engine;
    use bytes::Bytes;
    use http_body_util::BodyExt;

    use super::*;

    #[tokio::test]
    async fn strings_do_not_depend_on_chunk_boundaries() {
        const TEXT: &str = "a\"é\\\n€𝄞\u{0}𝄞z";
        for chunk_bytes in 1..=TEXT.len() {
            let chunks = TEXT.as_bytes().chunks(chunk_bytes).map(Bytes::from_static);
            let content = futures::stream::iter(chunks.collect::<Vec<_>>());
            let (text, binary) = (content.clone().map(Ok).boxed(), content.map(Ok).boxed());
            let produce = async move |mut writer: BodyWriter| {
                write_text_string(&mut writer, text).await?;
                write_base64_string(&mut writer, binary).await?;
                Ok(writer)
            };
            let actual = stream_body(None, produce).await.unwrap().collect().await.unwrap();
            let expected = format!("{}{:?}", serde_json::json!(TEXT), BASE64_STANDARD.encode(TEXT));
            assert_eq!(actual.to_bytes(), expected);
        }
    }
}
