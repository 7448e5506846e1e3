//! Turns the entries of a backup into documents, and imports them.

use std::collections::VecDeque;
use std::io::{Read, Seek, Write};
use std::sync::Arc;

use bytes::Bytes;
use sealdex_client::{
    Body, BodyKind, Content, Document, EncodedDocuments, Importer, MemoryAccount, MemoryReservation,
};
use sealdex_protocol::limits::MAX_CONTENT_BYTES;
use sealdex_text::ExtractedText;
use tempfile::SpooledTempFile;
use tokio_util::io::ReaderStream;
use tokio_util::task::AbortOnDropHandle;

use super::format::{BackupReader, Entry, EntryKind, FRAME_BYTES, build_error};
use crate::admission::UserShare;
use crate::context::GatewayState;
use crate::error::ApiError;
use crate::limits::{MAX_CONTENT_UPLOAD_MEMORY_BYTES, MEMORY_PER_FILE_BYTE, MEMORY_PER_TEXT_BYTE};
use crate::reservation::resize_reservation;

/// A larger content waits for its document in the spool directory.
const MAX_BUFFERED_CONTENT_BYTES: usize = 4 << 20;
/// The memory for the entries of an ordinary frame.
const FRAME_MEMORY_BYTES: usize = 2 * FRAME_BYTES * MEMORY_PER_TEXT_BYTE;
/// The memory of the frames that are tokenized at once.
const MAX_WINDOW_BYTES: usize = 96 << 20;

type EncodingTask = AbortOnDropHandle<Result<EncodedDocuments, ApiError>>;

pub(crate) struct DocumentImporter {
    state: Arc<GatewayState>,
    user: UserShare,
    account: MemoryAccount,
    pub importer: Importer,
    /// Replaces the labels of the next document.
    pub later_keywords: Option<Vec<String>>,
    /// The content of the next document, which can span many frames.
    content: SpooledTempFile,
    /// Likewise the text that was extracted from it.
    readable_text: Option<SpooledTempFile>,
    /// The documents that end in the current frame.
    documents: Vec<Document>,
    /// Covers `documents`.
    reservation: MemoryReservation,
    /// The memory that the reader has reserved for the current frame.
    frame_bytes: usize,
    /// See [`BackupReader::get_analyzer_version`].
    analyzer_version: u8,
    /// See [`BackupReader::marks_withheld_contents`].
    marks_withheld_contents: bool,
    /// The memory that the caller has reserved for sets of versions.
    pub version_bytes: usize,
    /// The documents of earlier frames, in order.
    encodings: VecDeque<(EncodingTask, MemoryReservation)>,
}

impl DocumentImporter {
    pub fn new(
        state: Arc<GatewayState>,
        user: UserShare,
        importer: Importer,
    ) -> Result<Self, ApiError> {
        let account = user.get_memory_account().clone();
        Ok(Self {
            importer,
            later_keywords: None,
            content: create_spool(&state),
            readable_text: None,
            documents: Vec::new(),
            reservation: account.try_reserve(0)?,
            frame_bytes: 0,
            analyzer_version: 0,
            marks_withheld_contents: false,
            version_bytes: 0,
            encodings: VecDeque::new(),
            state,
            user,
            account,
        })
    }

    /// Returns the entries of the next frame of `reader`. Call [`Self::end_frame`] after them.
    pub async fn read_frame(
        &mut self,
        reader: &mut BackupReader,
    ) -> Result<Option<Vec<Entry>>, ApiError> {
        let entries = reader.read_entries().await?;
        (self.frame_bytes, self.analyzer_version) =
            (reader.get_reserved_bytes(), reader.get_analyzer_version());
        self.marks_withheld_contents = reader.marks_withheld_contents();
        Ok(entries)
    }

    /// Ignores an entry that is not a part of a document.
    pub async fn add_entry(&mut self, entry: Entry) -> Result<(), ApiError> {
        match entry {
            Entry::Content(part) => {
                self.content.write_all(&part).map_err(ApiError::from_spool_error)?
            }
            Entry::ReadableText(part) => {
                let spool = self.readable_text.get_or_insert_with(|| create_spool(&self.state));
                spool.write_all(&part).map_err(ApiError::from_spool_error)?
            }
            Entry::Document { id, keywords, kind } => {
                let mut body = self.build_body(kind).await?;
                if let Some(spool) = self.readable_text.take() {
                    self.content = spool;
                    body.set_readable_text(self.load_content(MEMORY_PER_FILE_BYTE).await?.into());
                }
                let keywords = self.later_keywords.take().unwrap_or(keywords);
                self.documents.push(Document { id, keywords, body });
            }
            _ => {}
        }
        Ok(())
    }

    async fn build_body(&mut self, kind: EntryKind) -> Result<Body, ApiError> {
        let (name, media_type, words, source, extracted) = match kind {
            EntryKind::Empty => return Ok(Body::Empty),
            EntryKind::Text => {
                let text = String::from_utf8(self.load_content(MEMORY_PER_TEXT_BYTE).await?);
                return text.map(Body::Text).map_err(|_| build_error("a text is not valid UTF-8"));
            }
            EntryKind::Analyzed { kind, source, analysis } => {
                let content = match kind {
                    BodyKind::File { .. } => self.take_file_content().await?,
                    _ => Bytes::from(self.load_content(MEMORY_PER_TEXT_BYTE).await?).into(),
                };
                return Ok(Body::Analyzed { kind, content, source, analysis });
            }
            EntryKind::File { name, media_type, words } => (name, media_type, words, None, None),
            EntryKind::FileWithoutMembers { name, media_type, words, source, extracted } => {
                let extracted = extracted.map(|(text, fields, warning)| ExtractedText {
                    text,
                    fields,
                    warning,
                    ..ExtractedText::default()
                });
                (name, media_type, words, source, extracted)
            }
            EntryKind::ExtractedFile { name, media_type, words, source, extracted } => {
                let extracted = extracted.map(|(text, fields, warning, members)| ExtractedText {
                    text,
                    fields,
                    warning,
                    members,
                    ..ExtractedText::default()
                });
                (name, media_type, words, source, extracted)
            }
        };
        let content = self.take_file_content().await?;
        Ok(Body::File { name, media_type, words, content, source, extracted })
    }

    /// Streams a content that would take much of the user's memory, or that only a container may have,
    /// as its upload did.
    async fn take_file_content(&mut self) -> Result<Content, ApiError> {
        let length = self.content.stream_position().map_err(ApiError::from_spool_error)? as usize;
        let max_bytes = MAX_CONTENT_UPLOAD_MEMORY_BYTES.max(self.account.get_max_bytes() / 2);
        if length * MEMORY_PER_FILE_BYTE <= max_bytes && length as u64 <= MAX_CONTENT_BYTES {
            return Ok(Bytes::from(self.load_content(MEMORY_PER_FILE_BYTE).await?).into());
        }
        let spool = self.take_content(MAX_CONTENT_UPLOAD_MEMORY_BYTES).await?;
        let file = tokio::fs::File::from(spool.into_file().map_err(ApiError::from_spool_error)?);
        Ok(self.state.client.upload_content(ReaderStream::with_capacity(file, FRAME_BYTES)).await?)
    }

    async fn load_content(&mut self, memory_per_byte: usize) -> Result<Vec<u8>, ApiError> {
        let length = self.content.stream_position().map_err(ApiError::from_spool_error)? as usize;
        let mut spool = self.take_content(length * memory_per_byte).await?;
        let mut bytes = vec![0; length];
        spool.read_exact(&mut bytes).map_err(ApiError::from_spool_error)?;
        Ok(bytes)
    }

    /// Reserves `memory_bytes` more, and returns the rewound content.
    async fn take_content(&mut self, memory_bytes: usize) -> Result<SpooledTempFile, ApiError> {
        self.reserve_memory(memory_bytes).await?;
        let mut spool = std::mem::replace(&mut self.content, create_spool(&self.state));
        spool.rewind().map_err(ApiError::from_spool_error)?;
        Ok(spool)
    }

    /// Starts to tokenize the documents of the current frame, beside those of earlier frames.
    pub async fn end_frame(&mut self) -> Result<(), ApiError> {
        if self.documents.is_empty() {
            return Ok(());
        }
        self.reserve_memory(FRAME_MEMORY_BYTES).await?;
        let reservation = std::mem::replace(&mut self.reservation, self.account.try_reserve(0)?);
        let documents = std::mem::take(&mut self.documents);
        let client = self.state.client.clone();
        let Self { analyzer_version, marks_withheld_contents, .. } = *self;
        let encode = move || {
            let mut encoded = client.encode_restored_documents(documents, analyzer_version)?;
            if !marks_withheld_contents {
                client.schedule_content_checks(&mut encoded);
            }
            Ok::<_, sealdex_client::Error>(encoded)
        };
        let user = self.user.clone();
        let task = tokio::spawn(async move { Ok(user.run_blocking(encode).await??) });
        self.encodings.push_back((AbortOnDropHandle::new(task), reservation));
        // The reader covers the entries of a large frame only until it reads the next one.
        if self.frame_bytes > FRAME_MEMORY_BYTES {
            self.import_encoded(0).await?;
        }
        // The next frame must not wait for the memory of a large document.
        self.import_encoded(self.get_window_bytes().max(FRAME_MEMORY_BYTES)).await
    }

    fn get_window_bytes(&self) -> usize {
        MAX_WINDOW_BYTES.min(self.account.get_max_bytes() / 16)
    }

    /// Grows `reservation` by `bytes`, after it has made room among the earlier frames.
    async fn reserve_memory(&mut self, bytes: usize) -> Result<(), ApiError> {
        let total_bytes = self.reservation.get_bytes() + bytes;
        self.import_encoded(self.get_window_bytes().saturating_sub(total_bytes)).await?;
        // A document may have needed the user's whole share when it was stored. Asking for more
        // than this request leaves of it would wait for the request itself.
        let max_bytes = self.account.get_max_bytes();
        let other_bytes = self.frame_bytes + self.importer.get_buffer_bytes() + self.version_bytes;
        let total_bytes = match bytes <= max_bytes {
            true => total_bytes.min(max_bytes.saturating_sub(other_bytes)),
            false => bytes,
        };
        Ok(resize_reservation(&mut self.reservation, total_bytes).await?)
    }

    /// Passes the oldest frames to the importer, until the others hold at most `max_bytes`.
    pub async fn import_encoded(&mut self, max_bytes: usize) -> Result<(), ApiError> {
        while self.encodings.iter().map(|(_, memory)| memory.get_bytes()).sum::<usize>() > max_bytes
            && let Some((task, _reservation)) = self.encodings.pop_front()
        {
            self.importer.add_documents(task.await??).await?;
        }
        Ok(())
    }
}

fn create_spool(state: &GatewayState) -> SpooledTempFile {
    SpooledTempFile::new_in(MAX_BUFFERED_CONTENT_BYTES, state.prepare_spool_directory())
}
