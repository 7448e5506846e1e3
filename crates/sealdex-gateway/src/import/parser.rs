//! Turns the lines of an import into documents.

use std::collections::VecDeque;
use std::sync::Arc;

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use sealdex_api::{DocumentLine, FileField};
use sealdex_client::{Body, Document, EncodedDocuments, MemoryReservation};
use sealdex_extract::{HEAD_BYTES, may_be_container};
use sealdex_text::ExtractedText;
use tokio_util::io::ReaderStream;
use tokio_util::task::AbortOnDropHandle;

use crate::admission::{RequestClass, UserShare};
use crate::containers::members::detect_container;
use crate::context::{GatewayState, RequestContext};
use crate::document::build_document;
use crate::error::ApiError;
use crate::export::analysis::apply_analysis;
use crate::extraction::parsing::{estimate_parser_memory, extract_spooled_file, spool_bytes};
use crate::import::content_spooler::{SpooledContent, SpooledContents};
use crate::import::guard::{GuardedLines, ImportGuard};
use crate::import::line_blocks::{LineBlock, LineBlockReader};
use crate::limits::{MAX_CONTENT_UPLOAD_MEMORY_BYTES, MEMORY_PER_FILE_BYTE, MEMORY_PER_TEXT_BYTE};
use crate::request::{estimate_json_memory, parse_json_object};
use crate::reservation::resize_reservation;

pub(crate) const BLOCK_BYTES: usize = 1 << 20;
/// An analysis has at least one byte for each word.
const MAX_TEXT_PER_ANALYSIS_BYTE: usize = 5;
const MAX_PARALLEL_BLOCKS: usize = 16;

/// The documents of one block.
pub(crate) trait DocumentCollection: Default + Send + 'static {
    /// Returns the peak memory of parsing `block` and using its documents.
    fn estimate_memory(block: &LineBlock) -> usize;

    fn add_document(&mut self, document: Document, line_bytes: usize)
    -> sealdex_client::Result<()>;
}

impl DocumentCollection for EncodedDocuments {
    fn estimate_memory(block: &LineBlock) -> usize {
        // Lines are parsed one at a time, and only their records stay.
        let lines = block.lines().map(|(_, line)| line);
        let longest = lines.max_by_key(|line| line.len()).unwrap_or_default();
        (block.byte_count() - longest.len()) * MEMORY_PER_FILE_BYTE + estimate_line_memory(longest)
    }

    fn add_document(&mut self, document: Document, _: usize) -> sealdex_client::Result<()> {
        self.push(document)
    }
}

/// Documents, each with the length of its line.
pub(crate) type SizedDocuments = Vec<(Document, usize)>;

impl DocumentCollection for SizedDocuments {
    fn estimate_memory(block: &LineBlock) -> usize {
        block.lines().map(|(_, line)| estimate_line_memory(line)).sum()
    }

    fn add_document(
        &mut self,
        document: Document,
        line_bytes: usize,
    ) -> sealdex_client::Result<()> {
        // Checks the limits while the line number is known.
        EncodedDocuments::check_document(&document)?;
        self.push((document, line_bytes));
        Ok(())
    }
}

/// A file's content, an analysis and the extracted text that it stands for are not tokenized, so they
/// need less memory than other JSON.
fn estimate_line_memory(line: &[u8]) -> usize {
    let measure_value = |name: &[u8]| {
        let start = memchr::memmem::find(line, name)?;
        let mut quotes = memchr::memchr_iter(b'"', &line[start..]).skip(2);
        let opening = quotes.next()?;
        Some(quotes.next()? - opening)
    };
    let content_bytes = measure_value(br#""content_base64""#);
    let analysis_bytes = measure_value(br#""analysis":"#).unwrap_or(0);
    let text_bytes = content_bytes.map_or(0, |_| MAX_TEXT_PER_ANALYSIS_BYTE * analysis_bytes);
    let copied_bytes = line.len().min(content_bytes.unwrap_or(0) + analysis_bytes + text_bytes);
    estimate_json_memory(line) - copied_bytes * (MEMORY_PER_TEXT_BYTE - MEMORY_PER_FILE_BYTE)
}

type ParsedBlock<T> = (T, MemoryReservation);

/// Parses blocks on several threads, and returns a collection `T` for each, in input order.
pub(crate) struct ParallelParser<T> {
    state: Arc<GatewayState>,
    user: UserShare,
    reader: LineBlockReader,
    guard: Option<ImportGuard>,
    tasks: VecDeque<ParseTask<T>>,
    /// A block whose memory was not free. It waits only once `tasks`, which hold some, are consumed.
    parked_block: Option<LineBlock>,
    /// Follows the results of `tasks`, which may name an earlier line.
    read_error: Option<ApiError>,
    /// The IDs of the exported containers in the blocks so far.
    pub container_ids: Vec<String>,
    /// Whether any of their documents has a source.
    pub has_source: bool,
}

struct ParseTask<T> {
    input_bytes: usize,
    output: AbortOnDropHandle<Result<(ParsedBlock<T>, GuardedLines), ApiError>>,
}

impl<T: DocumentCollection> ParallelParser<T> {
    pub fn new(
        context: &mut RequestContext,
        reader: LineBlockReader,
        guard: Option<ImportGuard>,
    ) -> Self {
        let user = context.get_user_share();
        Self {
            state: context.state.clone(),
            user,
            reader,
            guard,
            tasks: VecDeque::new(),
            parked_block: None,
            read_error: None,
            container_ids: Vec::new(),
            has_source: false,
        }
    }

    pub async fn next_block(&mut self) -> Result<Option<ParsedBlock<T>>, ApiError> {
        if self.read_error.is_none() {
            self.read_error = self.start_tasks().await.err();
        }
        let mut result = match self.tasks.pop_front() {
            Some(task) => task.output.await?.map(Some),
            None => self.read_error.take().map_or(Ok(None), Err),
        };
        if let Ok(Some((_, lines))) = &mut result {
            self.container_ids.append(&mut lines.container_ids);
            self.has_source |= lines.has_source;
        }
        let Some(guard) = &mut self.guard else { return Ok(result?.map(|(parsed, _)| parsed)) };
        match result.map_err(|error| guard.mention_skipped_line(error))? {
            Some((parsed, lines)) => guard.add_lines(lines).await.map(|()| Some(parsed)),
            None => guard.check_skipped_lines().await.map(|()| None),
        }
    }

    async fn start_tasks(&mut self) -> Result<(), ApiError> {
        // The window counts bytes, not blocks, so very long lines are in memory one at a time.
        let window_bytes = self.state.admission.core_count.min(MAX_PARALLEL_BLOCKS) * BLOCK_BYTES;
        let account = self.user.get_memory_account();
        let window_bytes = window_bytes.min(account.get_max_bytes() / 128);
        while self.tasks.iter().map(|task| task.input_bytes).sum::<usize>() < window_bytes
            && let Some(mut block) = match self.parked_block.take() {
                None => self.reader.read_block(account).await?,
                parked => parked,
            }
        {
            let memory_bytes = T::estimate_memory(&block);
            if !self.tasks.is_empty() && block.reservation.try_resize(memory_bytes).is_err() {
                self.parked_block = Some(block);
                break;
            }
            resize_reservation(&mut block.reservation, memory_bytes).await?;
            let state = self.state.clone();
            let user = self.user.clone();
            let check = self.guard.as_ref().map(|guard| guard.check.clone());
            let spooled_bytes = block.contents.values().map(|content| content.encoded_length);
            let input_bytes = block.byte_count() + spooled_bytes.sum::<usize>();
            let output = AbortOnDropHandle::new(tokio::spawn(async move {
                let (parsed, mut lines, deferred) =
                    user.run_blocking(move || parse_block(block)).await??;
                if let Some(check) = check {
                    lines.skip_erasing_lines(&check).await?;
                }
                Ok((
                    add_deferred_lines(&state, &user, parsed, deferred, memory_bytes).await?,
                    lines,
                ))
            }));
            self.tasks.push_back(ParseTask { input_bytes, output });
        }
        Ok(())
    }
}

/// A file that is spooled or has no extracted text, or a line that must stay in order behind one.
struct DeferredLine {
    document: Document,
    line_number: u64,
    line_bytes: usize,
    spooled: Option<SpooledContent>,
}

fn parse_block<T: DocumentCollection>(
    mut block: LineBlock,
) -> Result<(ParsedBlock<T>, GuardedLines, Vec<DeferredLine>), ApiError> {
    let mut lines = GuardedLines::default();
    let mut documents = T::default();
    let mut deferred = Vec::new();
    let mut contents = std::mem::take(&mut block.contents);
    for (line_number, line) in block.lines() {
        let (document, spooled) = parse_document(line, &mut contents)
            .map_err(|error| locate_error(error, line_number))?;
        lines.add_line(line_number, &document);
        if deferred.is_empty()
            && spooled.is_none()
            && !matches!(document.body, Body::File { extracted: None, .. })
            && !may_be_detached_container(&document.body, false)
        {
            documents
                .add_document(document, line.len())
                .map_err(|error| locate_error(error, line_number))?;
        } else {
            let line_bytes =
                line.len() + spooled.as_ref().map_or(0, |content| content.encoded_length);
            deferred.push(DeferredLine { document, line_number, line_bytes, spooled });
        }
    }
    Ok(((documents, block.reservation), lines, deferred))
}

/// Extracts the missing texts now, because all searches would wait for a file that is stored
/// without its text. `memory_bytes` is the size of `reservation`.
async fn add_deferred_lines<T: DocumentCollection>(
    state: &GatewayState,
    user: &UserShare,
    (mut documents, mut reservation): ParsedBlock<T>,
    deferred: Vec<DeferredLine>,
    mut memory_bytes: usize,
) -> Result<ParsedBlock<T>, ApiError> {
    for DeferredLine { mut document, line_number, line_bytes, spooled } in deferred {
        let max_bytes = user.get_memory_account().get_max_bytes();
        if may_be_detached_container(&document.body, spooled.is_some()) {
            let check = check_single_file(state, user, &document.body, spooled.as_ref());
            check.await.map_err(|error| locate_error(error, line_number))?;
        }
        if let Some(spooled) = &spooled
            && let Body::File { content, .. } | Body::Analyzed { content, .. } = &mut document.body
        {
            let upload_bytes = MAX_CONTENT_UPLOAD_MEMORY_BYTES
                .min(MEMORY_PER_FILE_BYTE * spooled.length)
                .min(max_bytes / 2);
            // Half of a line's memory is for its parsing, which has ended, and for its encoding.
            let total_bytes = memory_bytes.max(memory_bytes / 2 + upload_bytes);
            resize_reservation(&mut reservation, total_bytes).await?;
            let file =
                tokio::fs::File::open(&spooled.file).await.map_err(ApiError::from_spool_error)?;
            let stream = ReaderStream::with_capacity(file, BLOCK_BYTES);
            content.replace_bytes(state.client.upload_content(stream).await?);
            memory_bytes +=
                content.get_bytes().map_or(0, |bytes| bytes.len() * MEMORY_PER_FILE_BYTE);
            resize_reservation(&mut reservation, memory_bytes).await?;
        }
        if let Body::File { name, content, extracted: None, .. } = &document.body {
            let bytes = content.get_bytes().unwrap_or_default();
            let length = spooled.as_ref().map_or(bytes.len(), |spooled| spooled.length);
            let parser_bytes = estimate_parser_memory(length).min(max_bytes / 16);
            resize_reservation(&mut reservation, memory_bytes + parser_bytes).await?;
            let spool = match spooled {
                Some(spooled) => spooled.file,
                None => spool_bytes(state, bytes).await?,
            };
            if detect_container(state, user, (spool.path(), name), false).await?.is_some() {
                document.body.mark_as_container(None);
            } else {
                let (class, options) = (RequestClass::Extraction, state.extract_options.clone());
                let file = extract_spooled_file(user, class, spool.path(), name.clone(), options);
                let file = ExtractedText::from(file.await?);
                memory_bytes += file.text.len() * MEMORY_PER_TEXT_BYTE;
                document.body.add_extraction(file, None);
                document.body.mark_as_single_document();
            }
            resize_reservation(&mut reservation, memory_bytes).await?;
        }
        let add_document = move || documents.add_document(document, line_bytes).map(|()| documents);
        documents = user
            .run_blocking(add_document)
            .await?
            .map_err(|error| locate_error(error, line_number))?;
    }
    Ok((documents, reservation))
}

/// Fails if the file `body`, whose bytes may be `spooled`, is a container.
async fn check_single_file(
    state: &GatewayState,
    user: &UserShare,
    body: &Body,
    spooled: Option<&SpooledContent>,
) -> Result<(), ApiError> {
    let Body::File { name, content, .. } = body else { return Ok(()) };
    let spool;
    let path = match spooled {
        Some(spooled) => spooled.file.path(),
        None => {
            spool = spool_bytes(state, content.get_bytes().unwrap_or_default()).await?;
            spool.path()
        }
    };
    match detect_container(state, user, (path, name), true).await? {
        None => Ok(()),
        Some(_) => Err(ApiError::invalid_input(
            "the line is that of an exported container, and only its unedited `analysis` ties it to \
             its members; restore that field, or omit the line",
        )),
    }
}

fn locate_error(error: impl Into<ApiError>, line_number: u64) -> ApiError {
    error.into().with_location(format_args!("line {line_number}"))
}

/// Also returns the content from `contents` that must replace the empty one of the document.
fn parse_document(
    line: &[u8],
    contents: &mut SpooledContents,
) -> Result<(Document, Option<SpooledContent>), ApiError> {
    let DocumentLine { id, keywords, text, file, analysis } =
        parse_json_object(line).map_err(|mut error| {
            if line.contains(&b'\r') {
                error.message.push_str("; lines must end with LF or CRLF, not with CR alone");
            }
            error
        })?;
    if text.is_some() && file.is_some() {
        return Err(ApiError::invalid_input("a document has text or file, not both"));
    }
    let mut document = build_document(id, keywords, text);
    let mut spooled = None;
    if let Some(FileField { name, media_type, words, source, extracted, content_base64 }) = file {
        spooled = contents.remove(&content_base64);
        let content = BASE64_STANDARD
            .decode(if spooled.is_some() { "" } else { &content_base64 })
            .map_err(|error| ApiError::invalid_input(error).with_location("file.content_base64"))?;
        document.body = Body::File {
            name,
            media_type,
            words,
            content: Bytes::from(content).into(),
            source,
            extracted,
        };
    }
    if let Some(analysis) = analysis {
        document.body = apply_analysis(document.body, &analysis)?;
    }
    Ok((document, spooled))
}

/// Whether `body` may be an exported container without its analysis. As an ordinary file without
/// words, it would give the bytes of its members to every reader.
fn may_be_detached_container(body: &Body, is_spooled: bool) -> bool {
    let Body::File { name, words, content, extracted: Some(extracted), .. } = body else {
        return false;
    };
    let has_container_head =
        |bytes: Bytes| may_be_container(&bytes[..bytes.len().min(HEAD_BYTES)], name, true);
    words.is_empty()
        && extracted.warning.is_none()
        && !extracted.text.contains(char::is_alphanumeric)
        && (is_spooled || content.get_bytes().is_some_and(has_container_head))
}
