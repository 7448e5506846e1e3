//! Extracts the words of a file: plain text, Markdown, HTML, PDF, DOCX or email.

mod collector;
mod docx;
mod email;
mod fields;
mod format;
mod html;
mod pdf;
mod plain_text;
mod worker;

use std::fs::File;
use std::io::{self, Read, Seek};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::time::Duration;

use collector::WordCollector;
use fields::Field;
use fields::FileFields;
use format::Format;
pub use worker::{WORKER_SUBCOMMAND, run_extraction_worker};

/// Bytes that a parser holds in memory or decompresses. Plain text is streamed and has no limit.
const MAX_PARSED_BYTES: u64 = 256 << 20;

/// Levels of messages attached to messages.
const MAX_NESTING_DEPTH: usize = 32;

/// Isolation and limits of one extraction.
#[derive(Debug, Clone)]
pub struct ExtractOptions {
    /// A program that calls [`run_extraction_worker`] when given [`WORKER_SUBCOMMAND`].
    ///
    /// With `None`, parsers run in the calling process, which a malformed file can abort by stack
    /// overflow. The `sealdex` binary always passes its own path.
    pub worker_program: Option<PathBuf>,
    /// Time after which the worker process is killed.
    pub timeout: Duration,
    /// Distinct words after which the rest of the file is skipped, with a warning.
    pub max_words: usize,
}

impl Default for ExtractOptions {
    fn default() -> Self {
        Self { worker_program: None, timeout: Duration::from_secs(120), max_words: 900_000 }
    }
}

/// What was found in a file.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Extraction {
    /// The media type, judged by content and then by file name.
    pub media_type: String,
    /// The text in reading order, with [`crate::PART_SEPARATOR`] between parts.
    pub text: String,
    /// The length of the prefix of `text` that is for display. Alternative readings follow it.
    pub readable_bytes: usize,
    /// Senders, recipients and dates.
    pub fields: FileFields,
    /// Normalized, distinct words.
    pub words: Vec<String>,
    /// Why `words` is empty or incomplete. It may quote the file, so do not log it.
    pub warning: Option<String>,
}

#[derive(Debug, thiserror::Error)]
enum ExtractError {
    #[error("the file type is not text, HTML, PDF, DOCX or EML")]
    Unsupported,
    #[error("damaged {format}: {reason}")]
    Damaged { format: &'static str, reason: String },
    #[error("the PDF is protected by a password")]
    PasswordProtected,
    #[error("the content exceeds the extraction limit of {MAX_PARSED_BYTES} bytes")]
    TooLarge,
    #[error("messages are nested more than {MAX_NESTING_DEPTH} levels deep")]
    TooDeep,
    #[error("only the first {0} distinct words are indexed")]
    TooManyWords(usize),
    #[error("text extraction exceeded the timeout of {0:?}")]
    Timeout(Duration),
    #[error("the parser failed on this file ({0})")]
    ParserFailed(String),
    #[error("text extraction failed: {0}")]
    Io(#[from] io::Error),
}

impl ExtractError {
    fn damaged(format: &'static str, reason: impl ToString) -> Self {
        Self::Damaged { format, reason: reason.to_string() }
    }
}

/// Receives a parser's output. No word spans two calls.
trait TextSink {
    fn add_text(&mut self, text: &str) -> Result<(), ExtractError>;
    fn add_field(&mut self, field: Field) -> Result<(), ExtractError>;
    fn add_warning(&mut self, warning: String) -> Result<(), ExtractError>;

    fn end_part(&mut self) -> Result<(), ExtractError> {
        self.add_text(&crate::PART_SEPARATOR.to_string())
    }
}

/// Extracts the words of the file at `path`, whose original name is `file_name`. Blocks.
///
/// A failure is reported in [`Extraction::warning`], beside the words that were read before it.
pub fn extract_file(path: &Path, file_name: &str, options: &ExtractOptions) -> Extraction {
    let mut collector = WordCollector::new(options.max_words);
    let (format, result) = match open_file(path, file_name) {
        Ok((file, format)) => (format, read_file(file, format, options, &mut collector)),
        Err(error) => (Format::Unsupported, Err(error.into())),
    };
    collector.into_extraction(format.get_media_type(file_name), result.err())
}

fn open_file(path: &Path, file_name: &str) -> io::Result<(File, Format)> {
    let mut file = File::open(path)?;
    let mut head = Vec::new();
    (&file).take(format::HEAD_BYTES as u64).read_to_end(&mut head)?;
    file.rewind()?;
    Ok((file, Format::detect(&head, file_name)))
}

fn read_file(
    file: File,
    format: Format,
    options: &ExtractOptions,
    sink: &mut dyn TextSink,
) -> Result<(), ExtractError> {
    match (format, &options.worker_program) {
        (Format::Unsupported, _) => Err(ExtractError::Unsupported),
        (Format::Text, _) => plain_text::extract_text(file, sink),
        (_, Some(program)) => {
            worker::extract_in_worker(program, options.timeout, file, format, sink)
        }
        (_, None) => parse_stream(file, format, sink),
    }
}

/// Reads `input` into memory and parses it.
fn parse_stream(
    input: impl Read,
    format: Format,
    sink: &mut dyn TextSink,
) -> Result<(), ExtractError> {
    let mut bytes = Vec::new();
    if input.take(MAX_PARSED_BYTES + 1).read_to_end(&mut bytes)? as u64 > MAX_PARSED_BYTES {
        return Err(ExtractError::TooLarge);
    }
    parse_bytes(&bytes, format, 0, sink)
}

/// Parses a file, or an attachment `depth` levels inside a message.
fn parse_bytes(
    bytes: &[u8],
    format: Format,
    depth: usize,
    sink: &mut dyn TextSink,
) -> Result<(), ExtractError> {
    let parse = AssertUnwindSafe(|| match format {
        Format::Text => plain_text::extract_text(bytes, sink),
        Format::Html => html::extract_text(&plain_text::decode_file(bytes)?, sink),
        Format::Pdf => pdf::extract_text(bytes, sink),
        Format::Docx => docx::extract_text(bytes, sink),
        Format::Email => email::extract_text(bytes, depth, sink),
        Format::Unsupported => Err(ExtractError::Unsupported),
    });
    catch_unwind(parse).unwrap_or_else(|_| Err(ExtractError::ParserFailed("panic".into())))
}
