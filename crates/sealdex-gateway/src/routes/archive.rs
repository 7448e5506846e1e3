//! `POST /v1/export-by-query`: the matches as files in a ZIP archive, with a CSV manifest or a
//! load file.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::io::{self, Write};
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use axum::extract::Request;
use bytes::Bytes;
use flate2::Compression;
use flate2::write::DeflateEncoder;
use futures::{Stream, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use rawzip::time::UtcDateTime;
use rawzip::{CompressionMethod, ZipArchiveWriter};
use sealdex_api::{ExportByQueryBody, LOAD_FILE_NAME, MANIFEST_FILE_NAME, SearchBody};
use sealdex_client::{BodyKind, MatchedVersion, StoredDocument};
use sealdex_text::DocumentDate;
use tokio_util::task::AbortOnDropHandle;

use crate::admission::UserShare;
use crate::context::{GatewayState, RequestContext};
use crate::endpoint::HandlerResult;
use crate::error::{ApiError, ErrorCode};
use crate::export::expected_versions::ExpectedVersions;
use crate::export::load_file::{LoadFile, build_sort_key};
use crate::export::manifest::Manifest;
use crate::export::message_headers::read_content_and_headers;
use crate::export::read_window::ReadWindow;
use crate::export::row_spool::RowSpool;
use crate::export::scan::{ContentStream, start_content_read, start_text_read};
use crate::export::withheld::check_withheld_labels;
use crate::limits::MEMORY_PER_QUERY_REQUEST;
use crate::readable_text::{TextPurpose, estimate_read_memory, read_readable_text};
use crate::request::read_json;
use crate::reservation::resize_reservation;
use crate::response::{BodyWriter, respond_with_body, stream_body};
use crate::search::matches::{prepare_selection, select_idle_matches};

const MAX_CONCURRENT_READS: usize = 16;
/// The part of [`MEMORY_PER_QUERY_REQUEST`] for the records that are read ahead.
const READ_WINDOW_BYTES: usize = MEMORY_PER_QUERY_REQUEST / 4 * 3;
/// The location of a document's row, and its entry in the archive's directory.
const MEMORY_PER_DOCUMENT: usize = 1536;
/// A production has a second entry and the IDs of the family, and sorts by a copy of the ID.
const PRODUCTION_MEMORY_FACTOR: usize = 3;
/// 1980-01-01 and 2105-12-31, the range that both timestamps of a ZIP entry can hold.
const MIN_ZIP_DAY: i32 = 3652;
const MAX_ZIP_DAY: i32 = 49_672;
const SECONDS_PER_DAY: i64 = 86_400;

/// Lets the caller take the bytes that a [`ZipArchiveWriter`] has written.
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

struct ArchiveStream {
    archive: ZipArchiveWriter<SharedBuffer>,
    output: SharedBuffer,
    body: BodyWriter,
}

impl ArchiveStream {
    fn new(body: BodyWriter) -> Self {
        let output = SharedBuffer::default();
        Self { archive: ZipArchiveWriter::new(output.clone()), output, body }
    }

    /// The CRC and the size follow the content, so a streaming reader such as Java's
    /// `ZipInputStream` needs DEFLATE framing to find its end. Level 0 keeps the length of the
    /// response, which TLS does not hide, independent of how well the content compresses.
    async fn write_file(
        &mut self,
        path: &str,
        date: Option<DocumentDate>,
        mut content: impl Stream<Item = Result<Bytes, ApiError>> + Unpin,
    ) -> Result<(), ApiError> {
        let (mut entry, config) = self
            .archive
            .new_file(path)
            .compression_method(CompressionMethod::DEFLATE)
            .last_modified(compute_modification_time(date))
            .unix_permissions(0o100_600)
            .start()
            .map_err(ApiError::internal)?;
        let mut file = config.wrap(DeflateEncoder::new(&mut entry, Compression::none()));
        while let Some(chunk) = content.try_next().await? {
            file.write_all(&chunk).map_err(ApiError::internal)?;
            self.body.buffer.append(&mut self.output.0.lock());
            self.body.flush_if_full().await?;
        }
        let (encoder, descriptor) = file.finish().map_err(ApiError::internal)?;
        encoder.finish().map_err(ApiError::internal)?;
        entry.finish(descriptor).map_err(ApiError::internal)?;
        Ok(())
    }

    async fn write_lines(
        &mut self,
        path: &str,
        lines: impl Iterator<Item = io::Result<Vec<u8>>>,
    ) -> Result<(), ApiError> {
        let lines = lines.map(|line| line.map(Bytes::from).map_err(ApiError::from_spool_error));
        self.write_file(path, None, futures::stream::iter(lines)).await
    }

    /// Reads all of `content` also without a `path`.
    async fn write_or_discard(
        &mut self,
        path: Option<String>,
        date: Option<DocumentDate>,
        content: ContentStream,
    ) -> Result<(), ApiError> {
        match path {
            Some(path) => self.write_file(&path, date, content.err_into()).await,
            None => Ok(content.try_for_each(async |_| Ok(())).await?),
        }
    }

    fn finish_archive(mut self) -> Result<BodyWriter, ApiError> {
        self.archive.finish().map_err(ApiError::internal)?;
        self.body.buffer.append(&mut self.output.0.lock());
        Ok(self.body)
    }
}

/// Returns noon of `date`, which is the same day in nearly every time zone, or the current time.
fn compute_modification_time(date: Option<DocumentDate>) -> UtcDateTime {
    UtcDateTime::from_unix(match date.map(|date| date.get_day().clamp(MIN_ZIP_DAY, MAX_ZIP_DAY)) {
        Some(day) => i64::from(day) * SECONDS_PER_DAY + SECONDS_PER_DAY / 2,
        None => UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() as i64,
    })
}

/// Returns the matches that `body` selects in one snapshot, in the order of their IDs.
async fn list_versions(
    context: &mut RequestContext,
    body: &ExportByQueryBody,
) -> Result<Vec<(String, MatchedVersion)>, ApiError> {
    let (query, labels) = (Some(body.query.clone()), body.labels.clone());
    let conditions = SearchBody { query, labels, ..SearchBody::default() };
    let mut search = prepare_selection(context, conditions).await?;
    context.state.client.pin_versions(&mut search).await?;
    let (own_matches, mut unselected_ids) = (search.clone(), HashSet::new());
    select_idle_matches(context, &mut search, body.include_family).await?;
    let (mut versions, mut memory_bytes) =
        (Vec::new(), MEMORY_PER_QUERY_REQUEST.max(context.get_permit().get_reserved_bytes()));
    let memory_factor = if body.concordance.is_some() { PRODUCTION_MEMORY_FACTOR } else { 1 };
    let mut missing_ids = body.ids.as_ref().map(BTreeSet::from_iter);
    for version in context.state.client.search_versions(search).await? {
        tokio::task::consume_budget().await;
        let id = version.get_id()?;
        if missing_ids.as_mut().is_some_and(|ids| !ids.remove(&id)) {
            unselected_ids.extend(body.deduplicate.then_some(id));
            continue;
        }
        memory_bytes += memory_factor * (MEMORY_PER_DOCUMENT + 3 * id.len());
        context.get_permit().reserve_memory(memory_bytes)?;
        versions.push((id, version));
    }
    // A record above the window is read alone. A small budget must not make its export impossible.
    let largest_bytes = versions.iter().map(|(_, version)| version.estimate_memory()).max();
    let permit = context.get_permit();
    let remaining_bytes = permit.get_memory_account().get_max_bytes().saturating_sub(memory_bytes);
    let excess_bytes = largest_bytes.unwrap_or(0).saturating_sub(READ_WINDOW_BYTES);
    permit.reserve_memory(memory_bytes + excess_bytes.min(remaining_bytes / 4))?;
    if let Some(id) = missing_ids.into_iter().flatten().next() {
        let message = format!("no match of the query has the ID {id:?}");
        return Err(ApiError::new(ErrorCode::NotFound, message));
    }
    let ids = (&versions.iter().map(|(id, _)| id.as_str()).collect(), &unselected_ids);
    Box::pin(check_withheld_labels(&context.state.client, &own_matches, ids, body.deduplicate))
        .await?;
    versions.sort_unstable_by(|(first, _), (second, _)| first.cmp(second));
    if body.concordance.is_some() {
        versions.sort_by_cached_key(|(id, _)| build_sort_key(id));
    }
    Ok(versions)
}

/// Returns the text of `document`. A file without a stored one is parsed.
async fn read_text(
    state: &GatewayState,
    user: &UserShare,
    document: &StoredDocument,
) -> Result<ContentStream, ApiError> {
    if document.kind == BodyKind::Text {
        return Ok(start_content_read(&state.client, document));
    } else if let Some(text) = start_text_read(&state.client, document) {
        return Ok(text);
    }
    let mut reservation = user.get_memory_account().try_reserve(0)?;
    let memory_bytes = estimate_read_memory(user, document, TextPurpose::Display);
    resize_reservation(&mut reservation, memory_bytes).await?;
    let readable = read_readable_text(state, user, document, TextPurpose::Display).await?;
    Ok(create_stream(readable.text.into()))
}

fn create_row_spool(state: &GatewayState) -> RowSpool {
    RowSpool::new(state.prepare_spool_directory())
}

fn create_stream(bytes: Vec<u8>) -> ContentStream {
    futures::stream::iter([Ok(Bytes::from(bytes))]).boxed()
}

/// Get the content of every match of a query, with a CSV manifest or a load file
#[utoipa::path(post, path = "/v1/export-by-query", request_body = ExportByQueryBody,
    responses((status = 200, description = "A ZIP archive", content_type = "application/zip")))]
pub(crate) async fn export_by_query(
    context: &mut RequestContext,
    request: Request,
) -> HandlerResult {
    let body: ExportByQueryBody = read_json(context, request.into_body()).await?;
    context.set_audit_target(&body);
    let state = context.state.clone();
    let load_file = body.concordance.as_ref();
    let load_file =
        load_file.map(|options| LoadFile::new(options, create_row_spool(&state))).transpose()?;
    let window = ReadWindow::new(READ_WINDOW_BYTES);
    let versions = list_versions(context, &body).await?;
    let (mut groups, mut omitted_ids) = (HashMap::new(), HashSet::new());
    let expected = body.etags.as_ref().map(ExpectedVersions);
    if body.deduplicate {
        let mut found = context
            .state
            .client
            .group_versions(versions.iter().map(|(_, version)| version).collect())
            .await?;
        if let Some(expected) = &expected {
            found.iter_mut().for_each(|group| expected.choose_representative(group));
        }
        omitted_ids.extend(found.iter().flat_map(|group| group.duplicate_ids.clone()));
        groups.extend(found.into_iter().map(|group| (group.id.clone(), group)));
    }
    if let Some(expected) = &expected {
        expected.check_versions((&state.client, &window), &versions, &omitted_ids).await?;
    }
    let matches = plan_reads(versions, &omitted_ids);
    let user = context.get_user_share();
    let selection = Arc::new((context.state.clone(), context.caller.clone(), user.clone()));
    let is_production = load_file.is_some();
    let admitted = futures::stream::iter(matches).then(move |read| {
        let window = window.clone();
        async move { (window.acquire_bytes(read.2.estimate_memory()).await, read) }
    });
    let reads = admitted.map(move |(memory, (row_index, id, version))| {
        let selection = selection.clone();
        AbortOnDropHandle::new(tokio::spawn(async move {
            let (state, caller, user) = &*selection;
            let document = state.client.read_version(&version).await?;
            let restriction = &caller.restriction;
            // A label that hides the document also hides its earlier version.
            let current = match restriction.is_empty() {
                true => None,
                false => state.client.get_document(&id).await?,
            };
            state.access.check_not_revoked(caller)?;
            let is_allowed = restriction.allows_document(&document)?
                && restriction.allows_document(current.as_ref().unwrap_or(&document))?;
            let (content, headers) = match (is_allowed, is_production) {
                (false, _) => return Ok((row_index, id, None, None, None, memory)),
                (true, false) => (start_content_read(&state.client, &document), None),
                (true, true) => read_content_and_headers(state, user, &document).await?,
            };
            Ok::<_, ApiError>((row_index, id, Some(document), Some(content), headers, memory))
        }))
    });
    let produce = async move |writer: BodyWriter| {
        let mut archive = ArchiveStream::new(writer);
        let mut reads = Box::pin(reads.buffered(MAX_CONCURRENT_READS));
        if let Some(mut load_file) = load_file {
            while let Some(read) = reads.next().await {
                // The load file may not say which one is missing.
                let (row_index, _, Some(document), Some(content), headers, _memory) = read?? else {
                    let message = "a match was hidden from the caller during the export; retry";
                    return Err(ApiError::new(ErrorCode::Unavailable, message));
                };
                let copies = groups.get(&document.id);
                let paths = row_index
                    .map_or(Ok(None), |index| load_file.add_row(index, &document, headers, copies))
                    .map_err(ApiError::from_spool_error)?;
                if document.kind == BodyKind::Empty {
                    continue;
                }
                let (native_path, text_path) =
                    paths.map(|paths| (paths.native, paths.text)).unzip();
                let (text, native) = tokio::join!(
                    read_text(&state, &user, &document),
                    archive.write_or_discard(native_path, document.date, content),
                );
                archive.write_or_discard(text_path, document.date, native.and(text)?).await?;
            }
            archive.write_lines(LOAD_FILE_NAME, load_file.into_lines()).await?;
            return archive.finish_archive();
        }
        let mut manifest =
            Manifest::new(body.deduplicate.then_some(groups), create_row_spool(&state));
        while let Some(read) = reads.next().await {
            let (row_index, id, document, content, _, _memory) = read??;
            let path = row_index
                .map_or(Ok(None), |index| manifest.add_row(index, &id, document.as_ref()))
                .map_err(ApiError::from_spool_error)?;
            if let Some((document, content)) = document.zip(content) {
                archive.write_or_discard(path, document.date, content).await?;
            }
        }
        archive.write_lines(MANIFEST_FILE_NAME, manifest.into_lines()).await?;
        archive.finish_archive()
    };
    Ok(respond_with_body("application/zip", stream_body(context.permit.take(), produce).await?))
}

/// Returns all `versions` in a random order, so that their reads show servers neither the order of
/// the IDs nor the copies. Each that is not among `omitted_ids` has the index of its row.
fn plan_reads(
    versions: Vec<(String, MatchedVersion)>,
    omitted_ids: &HashSet<String>,
) -> Vec<(Option<usize>, String, MatchedVersion)> {
    let mut row_indexes = 0..;
    let mut reads = Vec::from_iter(versions.into_iter().map(|(id, version)| {
        (if omitted_ids.contains(&id) { None } else { row_indexes.next() }, id, version)
    }));
    reads.shuffle(&mut rand::rng());
    reads
}
