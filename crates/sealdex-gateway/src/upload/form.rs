//! Multipart uploads: spool the file to disk, extract its words, and store its bytes.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use axum::body::HttpBody;
use axum::http::{HeaderMap, header};
use multer::{Field, Multipart};
use sealdex_api::PutEntry;
use sealdex_client::{
    Body, DocumentRole, MAX_CONTAINER_ID_BYTES, MAX_FAMILY_CONTAINER_ID_BYTES, MemoryReservation,
};
use sealdex_extract::may_be_container;
use sealdex_protocol::limits::{MAX_CONTAINER_BYTES, MAX_CONTENT_BYTES};
use sealdex_protocol::version::Version;
use sealdex_text::ExtractedText;
use sealdex_text::limits::MAX_TEXT_BYTES;
use tempfile::NamedTempFile;
use tokio::io::{AsyncWriteExt, BufWriter};
use tokio_util::io::ReaderStream;
use utoipa::ToSchema;

use crate::admission::RequestClass;
use crate::containers::attachments::apply_copy_rules;
use crate::containers::members::{check_spooled_length, detect_container_version, read_head};
use crate::containers::upload::ContainerUpload;
use crate::context::{GatewayState, RequestContext};
use crate::error::ApiError;
use crate::extraction::parsing::{estimate_parser_memory, extract_spooled_file};
use crate::limits::{
    MAX_CONTENT_UPLOAD_MEMORY_BYTES, MAX_FORM_OVERHEAD_BYTES, MEMORY_PER_TEXT_BYTE,
    TRANSFER_MEMORY_TIMEOUT,
};
use crate::request::read_chunk;
use crate::upload::file_name::read_file_name;

const SPOOL_BUFFER_BYTES: usize = 1 << 20;

#[derive(ToSchema)]
pub(crate) struct UploadForm {
    /// Stored as the content; the words of its text are indexed.
    #[schema(value_type = String, format = Binary)]
    file: SpooledFile,
    /// One field for each keyword.
    #[schema(rename = "keyword", required = false)]
    keywords: Vec<String>,
    /// Where the file came from, as `HOST:/absolute/path`.
    source: Option<String>,
    /// The exact name, in place of that of `file`, where `%22` can stand for a quotation mark.
    file_name: Option<String>,
    /// As JSON: what `sealdex add` records about the file, in the same command.
    entry: Option<PutEntry>,
    /// With `true`, each attachment becomes a document. Later versions of the file keep that.
    expand_attachments: Option<bool>,
}

struct SpooledFile {
    /// An error matters only if the form has no `file_name`.
    name: Result<String, ApiError>,
    spool: NamedTempFile,
    length: usize,
}

/// A file whose bytes are stored, but which no document names yet.
pub(crate) struct Upload {
    pub keywords: Vec<String>,
    pub entry: Option<PutEntry>,
    pub body: Body,
    pub word_count: usize,
    pub warning: Option<String>,
    /// The memory of the form's fields, and of the content and its text.
    pub reservation: MemoryReservation,
    /// Set if the file is a mailbox or an archive, whose text is that of its members.
    pub container: Option<ContainerUpload>,
}

/// Returns `None` if the body is not `multipart/form-data`.
pub(crate) fn find_multipart_boundary(headers: &HeaderMap) -> Result<Option<String>, ApiError> {
    let content_type = headers.get(header::CONTENT_TYPE).and_then(|value| value.to_str().ok());
    match content_type.map(multer::parse_boundary) {
        Some(Ok(boundary)) => Ok(Some(boundary)),
        Some(Err(error @ multer::Error::NoBoundary)) => Err(error.into()),
        _ => Ok(None),
    }
}

pub(crate) async fn receive_upload(
    context: &mut RequestContext,
    id: &str,
    body: axum::body::Body,
    boundary: String,
) -> Result<Upload, ApiError> {
    if body.size_hint().lower() > MAX_CONTAINER_BYTES + MAX_FORM_OVERHEAD_BYTES as u64 {
        return Err(ApiError::too_large("file", MAX_CONTAINER_BYTES));
    }
    // An excess upload is refused before the barrier, which may wait for the servers.
    let admission = &context.state.admission;
    let permit = admission.admit_request(&context.caller.name, RequestClass::Upload).await?;
    context.synchronize_caller().await?;
    let state = &context.state;
    let account = permit.get_memory_account();
    let UploadForm { file, mut keywords, source, file_name, entry, expand_attachments } =
        read_form(state, id, account.try_reserve(0)?, body, boundary).await?;
    let name = file_name.map_or(file.name, Ok)?;
    let keyword_bytes: usize = keywords.iter().map(|keyword| keyword.len() + 8).sum();
    let stored = match may_be_container(&read_head(file.spool.path())?, &name, true) {
        true => state.client.get_document(id).await?,
        false => None,
    };
    let expands_attachments = expand_attachments == Some(true)
        || stored.as_ref().is_some_and(|stored| stored.expands_attachments());
    let was_container = stored.is_some_and(|stored| {
        matches!(stored.get_role(), DocumentRole::Container { .. } | DocumentRole::Unexpanded)
    });
    let spooled = (file.spool.path(), name.as_str());
    let container_type =
        detect_container_version(state, &permit.user, spooled, expands_attachments, was_container)
            .await?;
    let (subject, max_id_bytes) = match expands_attachments {
        true => ("the ID of a file whose attachments are expanded", MAX_FAMILY_CONTAINER_ID_BYTES),
        false => ("the ID of a container", MAX_CONTAINER_ID_BYTES),
    };
    if container_type.is_some() && id.len() > max_id_bytes {
        return Err(ApiError::too_large(subject, max_id_bytes));
    }
    if container_type.is_none() && file.length as u64 > MAX_CONTENT_BYTES {
        return Err(ApiError::too_large("file", MAX_CONTENT_BYTES));
    }
    if let Some(entry) = entry.as_ref().filter(|_| container_type.is_none()) {
        let file = (id, file.spool.path(), name.as_str());
        Box::pin(apply_copy_rules(context, &permit.user, file, &mut keywords, entry)).await?;
    }
    // The text is taken to be as long as the file until it is known.
    let text_bytes = if container_type.is_some() { 0 } else { file.length.min(MAX_TEXT_BYTES) };
    let estimate_memory = |text_bytes| {
        MAX_CONTENT_UPLOAD_MEMORY_BYTES.min(4 * file.length)
            + (keyword_bytes + text_bytes) * MEMORY_PER_TEXT_BYTE
    };
    let expected_bytes = estimate_memory(text_bytes);
    let parsing_bytes = expected_bytes + estimate_parser_memory(file.length);
    // A larger reservation would wait until no other user holds memory.
    let parsing_bytes = parsing_bytes.min(account.get_max_bytes() / 2).max(expected_bytes);
    // A spooled file can wait for memory at no cost, but many keywords cannot.
    let mut reservation = match keyword_bytes {
        ..=SPOOL_BUFFER_BYTES => {
            account.reserve_with_timeout(parsing_bytes, TRANSFER_MEMORY_TIMEOUT).await?
        }
        _ => account.try_reserve(parsing_bytes)?,
    };

    let path = file.spool.path();
    let reader = tokio::fs::File::open(path).await.map_err(ApiError::from_spool_error)?;
    let buffer_bytes = SPOOL_BUFFER_BYTES.min(file.length + 1);
    let content = state.client.upload_content(ReaderStream::with_capacity(reader, buffer_bytes));
    let build_body = |name, content| Body::File {
        name,
        media_type: String::new(),
        words: Vec::new(),
        content,
        source,
        extracted: None,
    };
    if container_type.is_some() {
        let mut body = build_body(name, content.await?);
        body.mark_as_container(container_type);
        if expands_attachments {
            body.expand_attachments();
        }
        let container =
            Some(ContainerUpload::new(id, &body, file.spool, expands_attachments, permit));
        return Ok(Upload {
            keywords,
            entry,
            body,
            word_count: 0,
            warning: None,
            reservation,
            container,
        });
    }
    let options = state.extract_options.clone();
    let (extraction, content) = tokio::join!(
        extract_spooled_file(&permit.user, RequestClass::Extraction, path, name.clone(), options),
        content,
    );
    let mut extraction = extraction?;
    let needed_bytes = estimate_memory(extraction.text.len());
    match reservation.try_resize(needed_bytes) {
        // Uploads that held their text while they waited would wait for each other.
        Err(sealdex_client::Error::Overloaded { .. }) if keyword_bytes <= SPOOL_BUFFER_BYTES => {
            let text = std::mem::take(&mut extraction.text);
            tokio::fs::write(path, text).await.map_err(ApiError::from_spool_error)?;
            drop(reservation);
            reservation =
                account.reserve_with_timeout(needed_bytes, TRANSFER_MEMORY_TIMEOUT).await?;
            extraction.text =
                tokio::fs::read_to_string(path).await.map_err(ApiError::from_spool_error)?;
        }
        result => result?,
    }
    let media_type = std::mem::take(&mut extraction.media_type);
    let copy_key =
        extraction.version_key.filter(|_| state.client.has_cluster_version(Version::V11));
    let count_words = move || {
        let extracted = ExtractedText { copy_keys: Vec::from_iter(copy_key), ..extraction.into() };
        let (analyzer, warning) = extracted.analyze_text();
        (extracted, analyzer.iter_words().len(), warning)
    };
    let (extracted, word_count, warning) = permit.user.run_blocking(count_words).await?;
    let mut body = build_body(name, content?);
    body.add_extraction(extracted, Some(media_type));
    body.mark_as_single_document();
    Ok(Upload { keywords, entry, body, word_count, warning, reservation, container: None })
}

async fn read_form(
    state: &GatewayState,
    id: &str,
    reservation: MemoryReservation,
    body: axum::body::Body,
    boundary: String,
) -> Result<UploadForm, ApiError> {
    // multer buffers part headers without a limit, so count the bytes that are not yet on disk.
    let unspooled_bytes = Arc::new(AtomicUsize::new(0));
    let source = (body, unspooled_bytes.clone(), reservation);
    let chunks = futures::stream::try_unfold(
        source,
        async |(mut body, unspooled_bytes, mut reservation)| {
            // multer reads for as long as its source is ready.
            tokio::task::yield_now().await;
            let Some(chunk) = read_chunk(&mut body).await? else { return Ok(None) };
            if unspooled_bytes.fetch_add(chunk.len(), Relaxed) > MAX_FORM_OVERHEAD_BYTES {
                return Err(ApiError::too_large(
                    "the form without its file",
                    MAX_FORM_OVERHEAD_BYTES,
                ));
            }
            // A few buffers are bounded by the number of uploads.
            reservation.try_resize(
                2 * unspooled_bytes.load(Relaxed).saturating_sub(2 * SPOOL_BUFFER_BYTES),
            )?;
            Ok(Some((chunk, (body, unspooled_bytes, reservation))))
        },
    );
    let mut multipart = Multipart::new(chunks, boundary);

    let (mut file, mut keywords, mut source, mut file_name) = (None, Vec::new(), None, None);
    let (mut entry, mut expand_attachments) = (None, None);
    while let Some(field) = multipart.next_field().await? {
        // One chunk can hold thousands of fields, and searches share this thread.
        tokio::task::coop::consume_budget().await;
        match field.name().unwrap_or_default() {
            "file" if file.is_none() => {
                file = Some(spool_file(state, id, field, &unspooled_bytes).await?);
            }
            "keyword" => keywords.push(read_text_field(field, "keyword").await?),
            "source" if source.is_none() => source = Some(read_text_field(field, "source").await?),
            "file_name" if file_name.is_none() => {
                file_name = Some(read_text_field(field, "file_name").await?);
            }
            "entry" if entry.is_none() => {
                let parsed = serde_json::from_str(&read_text_field(field, "entry").await?);
                entry = Some(parsed.map_err(|error| {
                    ApiError::invalid_input(format!("entry is invalid: {error}"))
                })?);
            }
            "expand_attachments" if expand_attachments.is_none() => {
                let value = read_text_field(field, "expand_attachments").await?.parse();
                let message = "expand_attachments must be `true` or `false`";
                expand_attachments = Some(value.map_err(|_| ApiError::invalid_input(message))?);
            }
            name => {
                return Err(ApiError::invalid_input(format!(
                    "unexpected form field {name:?}; expected one `file`, any `keyword` fields \
                     and at most one `source`, one `file_name`, one `entry` and one \
                     `expand_attachments`"
                )));
            }
        }
    }
    let file = file.ok_or_else(|| ApiError::invalid_input("the form has no field `file`"))?;
    Ok(UploadForm { file, keywords, source, file_name, entry, expand_attachments })
}

async fn read_text_field(field: Field<'_>, name: &str) -> Result<String, ApiError> {
    String::from_utf8(field.bytes().await?.to_vec())
        .map_err(|_| ApiError::invalid_input(format!("{name} must be encoded as UTF-8")))
}

async fn spool_file(
    state: &GatewayState,
    id: &str,
    mut field: Field<'_>,
    unspooled_bytes: &AtomicUsize,
) -> Result<SpooledFile, ApiError> {
    let name = read_file_name(&field, id);
    let spool = NamedTempFile::new_in(state.prepare_spool_directory())
        .map_err(ApiError::from_spool_error)?;
    let file = spool.as_file().try_clone().map_err(ApiError::from_spool_error)?;
    let mut writer = BufWriter::with_capacity(SPOOL_BUFFER_BYTES, tokio::fs::File::from(file));
    let mut length = 0;
    while let Some(chunk) = field.chunk().await? {
        let old_length = length;
        length += chunk.len() as u64;
        check_spooled_length("file", spool.path(), (old_length, length))?;
        writer.write_all(&chunk).await.map_err(ApiError::from_spool_error)?;
        unspooled_bytes.fetch_sub(chunk.len(), Relaxed);
    }
    writer.flush().await.map_err(ApiError::from_spool_error)?;
    Ok(SpooledFile { name, spool, length: length as usize })
}

impl From<multer::Error> for ApiError {
    fn from(error: multer::Error) -> Self {
        let multer::Error::StreamReadFailed(cause) = error else {
            return Self::invalid_input(format!("invalid multipart body: {error}"));
        };
        cause.downcast().map_or_else(Self::invalid_input, |error| *error)
    }
}
