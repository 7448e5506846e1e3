//! `GET /v1/backup` and `POST /v1/restore`.

use std::sync::Arc;

use axum::extract::Request;
use bytes::Bytes;
use futures::TryStreamExt;
use sealdex_client::{Body, BodyKind, Document, EncodedDocuments, Restriction, StoredDocument};
use serde::Serialize;
use utoipa::ToSchema;

use crate::access::ApiKey;
use crate::admission::MemoryReservation;
use crate::backup_format::{BackupReader, BackupWriter, Entry, EntryKind, FRAME_BYTES};
use crate::context::RequestContext;
use crate::endpoint::HandlerResult;
use crate::error::{ApiError, ErrorCode};
use crate::response::{BodyWriter, respond_with_body, respond_with_json, stream_body};
use crate::scan::DocumentScan;

#[derive(Serialize, ToSchema)]
struct RestoreResponse {
    /// The number of documents.
    restored: u64,
    /// The names of the API keys that were added.
    api_keys: Vec<String>,
}

/// Get an encrypted backup of one snapshot, with the API keys
#[utoipa::path(get, path = "/v1/backup", responses(
    (status = 200, description = "The backup file", content_type = "application/octet-stream")))]
pub(crate) async fn create_backup(context: &mut RequestContext, _: Request) -> HandlerResult {
    let state = context.state.clone();
    let produce = async move |mut writer: BodyWriter| {
        let mut backup = BackupWriter::start(&state.master_key, &mut writer.buffer);
        backup.write_entry(&Entry::ApiKeys(state.key_store.list_keys().await?), &mut writer.buffer);
        let mut scan = DocumentScan::start(state.client.clone(), Restriction::default());
        while let Some((document, mut content)) = scan.next_document().await? {
            while let Some(chunk) = content.try_next().await? {
                for part in chunk.chunks(FRAME_BYTES) {
                    backup.write_entry(&Entry::Content(chunk.slice_ref(part)), &mut writer.buffer);
                    writer.flush_if_full().await?;
                }
            }
            backup.write_entry(&build_document_entry(document), &mut writer.buffer);
            writer.flush_if_full().await?;
        }
        backup.write_entry(&Entry::End, &mut writer.buffer);
        Ok(writer)
    };
    let body = stream_body(context.permit.take(), produce).await?;
    Ok(respond_with_body("application/octet-stream", body))
}

/// Add the documents and API keys of a backup that has this cluster's master key
#[utoipa::path(post, path = "/v1/restore",
    request_body(description = "The backup file", content(("application/octet-stream"))),
    responses((status = 200, description = "All is durable and searchable", body = RestoreResponse)))]
pub(crate) async fn restore_backup(
    context: &mut RequestContext,
    request: Request,
) -> HandlerResult {
    let state = &context.state;
    let mut reader = BackupReader::open(&state.master_key, request.into_body()).await?;
    let mut importer = state.client.begin_import().await?;
    let mut decoder = EntryDecoder::default();
    let mut reservation = MemoryReservation::default();
    while let Some(entries) = reader.read_entries().await? {
        let decode = move || (decoder.decode_entries(entries), decoder);
        let documents;
        (documents, decoder) = state.admission.run_blocking(decode).await?;
        importer.add_documents(documents?).await?;
        if decoder.content.len() <= FRAME_BYTES {
            reservation = MemoryReservation::default();
        }
        state.admission.reserve_memory(&mut reservation, decoder.content.len())?;
    }
    let restored = importer.finish().await?;
    let api_keys = state.key_store.add_keys(&decoder.api_keys).await;
    let api_keys = api_keys.map_err(|error| error.with_applied_count(restored))?;
    let response = RestoreResponse { restored, api_keys };
    context.set_audit_target(&response);
    Ok(respond_with_json(&response))
}

fn build_document_entry(document: StoredDocument) -> Entry {
    let is_file = matches!(document.kind, BodyKind::File { .. });
    let extracted = is_file.then(|| document.get_extracted_text()).flatten();
    let StoredDocument { id, keywords, words, kind, source, .. } = document;
    let kind = match kind {
        BodyKind::Empty => EntryKind::Empty,
        BodyKind::Text => EntryKind::Text,
        BodyKind::File { name, media_type } => EntryKind::ExtractedFile {
            name,
            media_type,
            words,
            source,
            extracted: extracted.into(),
        },
    };
    Entry::Document { id, keywords, kind }
}

/// Reassembles documents, whose content can span many frames.
#[derive(Default)]
struct EntryDecoder {
    content: Vec<u8>,
    api_keys: Vec<Arc<ApiKey>>,
}

impl EntryDecoder {
    fn decode_entries(&mut self, entries: Vec<Entry>) -> Result<EncodedDocuments, ApiError> {
        let mut documents = EncodedDocuments::default();
        for entry in entries {
            match entry {
                Entry::ApiKeys(api_keys) => self.api_keys = api_keys,
                Entry::Content(part) => self.content.extend_from_slice(&part),
                Entry::Document { id, keywords, kind } => {
                    let body = build_body(kind, std::mem::take(&mut self.content))?;
                    documents.push(Document { id, keywords, body })?;
                }
                Entry::End => {}
            }
        }
        Ok(documents)
    }
}

fn build_body(kind: EntryKind, content: Vec<u8>) -> Result<Body, ApiError> {
    match kind {
        EntryKind::Empty => Ok(Body::Empty),
        EntryKind::Text => String::from_utf8(content)
            .map(Body::Text)
            .map_err(|_| ApiError::new(ErrorCode::InvalidBackup, "a text is not valid UTF-8")),
        EntryKind::ExtractedFile { name, media_type, words, source, extracted } => {
            let content = Bytes::from(content).into();
            Ok(Body::File { name, media_type, words, content, source, extracted: *extracted })
        }
        EntryKind::File { name, media_type, words } => Ok(Body::File {
            name,
            media_type,
            words,
            content: Bytes::from(content).into(),
            source: None,
            extracted: None,
        }),
    }
}
