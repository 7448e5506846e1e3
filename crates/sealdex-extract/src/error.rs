//! Why a file, or a part of one, was not read.

use std::io;
use std::time::Duration;

use super::limits::{MAX_CONTAINER_MEMBERS, MAX_NESTING_DEPTH};

#[derive(Debug, thiserror::Error)]
pub(super) enum ExtractError {
    #[error("the file type is not supported")]
    Unsupported,
    #[error("damaged {format}: {reason}")]
    Damaged { format: &'static str, reason: String },
    #[error("the {format} is encrypted or protected by a password")]
    Encrypted { format: &'static str },
    #[error("the content exceeds the extraction limit of {limit_bytes} bytes")]
    TooLarge { limit_bytes: u64 },
    #[error("files or messages are nested more than {MAX_NESTING_DEPTH} levels deep")]
    TooDeep,
    #[error("only the first {MAX_CONTAINER_MEMBERS} members were read")]
    TooManyMembers,
    #[error("the caller stopped reading")]
    Cancelled,
    #[error("only the first {limit} frames of the animation were read")]
    TooManyFrames { limit: usize },
    #[error("text extraction exceeded the timeout of {0:?}")]
    Timeout(Duration),
    #[error("the parser failed on this file ({reason})")]
    ParserFailed { reason: String },
    #[error("scans and images need OCR, but tesseract is not installed")]
    OcrUnavailable,
    #[error("the file was not parsed, because {mechanism} is unavailable: {reason}")]
    SandboxUnavailable { mechanism: &'static str, reason: String },
    /// The cause is not in the file, so another attempt may succeed.
    #[error("text extraction was interrupted: {reason}")]
    Interrupted { reason: String },
    #[error("text extraction failed: {0}")]
    Io(#[from] io::Error),
}

impl ExtractError {
    pub(super) fn from_interruption(reason: impl ToString) -> Self {
        Self::Interrupted { reason: reason.to_string() }
    }

    pub(super) fn describe_interruption(&self) -> Option<String> {
        matches!(self, Self::Interrupted { .. }).then(|| self.to_string())
    }

    pub(super) fn damaged(format: &'static str, reason: impl ToString) -> Self {
        Self::Damaged { format, reason: reason.to_string() }
    }
}

pub(super) type Result<T = ()> = std::result::Result<T, ExtractError>;
