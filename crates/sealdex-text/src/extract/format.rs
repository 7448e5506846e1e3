//! Decides which parser reads a file.

use serde::{Deserialize, Serialize};

use super::plain_text::decode_file;

/// Number of leading bytes that decide the format.
pub(super) const HEAD_BYTES: usize = 4096;

const DOCX_MEDIA_TYPE: &str =
    "application/vnd.openxmlformats-officedocument.wordprocessingml.document";

/// Headers that begin a stored message, but not a typed memo.
const EMAIL_PREFIXES: [&str; 5] =
    ["received:", "return-path:", "delivered-to:", "message-id:", "mime-version:"];

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Format {
    Text,
    Html,
    Pdf,
    Docx,
    Email,
    Unsupported,
}

impl Format {
    /// Judges by signature first, because files are often misnamed, and then by extension.
    pub(super) fn detect(bytes: &[u8], file_name: &str) -> Self {
        let head = &bytes[..bytes.len().min(HEAD_BYTES)];
        let extension = file_name.rsplit_once('.').unwrap_or_default().1.to_ascii_lowercase();
        let text = decode_file(head).unwrap_or_default().trim_start().to_ascii_lowercase();
        let is_zip = head.starts_with(b"PK\x03\x04");
        match extension.as_str() {
            _ if text.starts_with("%pdf-") => Self::Pdf,
            _ if is_zip && text.contains("word/") => Self::Docx,
            "pdf" => Self::Pdf,
            "docx" | "docm" | "dotx" => Self::Docx,
            "eml" | "mht" | "mhtml" => Self::Email,
            _ if is_zip || text.starts_with("{\\rtf") || is_binary(&text) => Self::Unsupported,
            "html" | "htm" | "xhtml" => Self::Html,
            "txt" | "md" => Self::Text,
            _ if text.starts_with("<!doctype html") || text.starts_with("<html") => Self::Html,
            _ if EMAIL_PREFIXES.iter().any(|prefix| text.starts_with(prefix)) => Self::Email,
            _ => Self::Text,
        }
    }

    pub(super) fn get_media_type(self, file_name: &str) -> &'static str {
        let guess = mime_guess::from_path(file_name).first_raw();
        let is_text = |media_type: &&str| media_type.starts_with("text/");
        match self {
            Self::Text => guess.filter(is_text).unwrap_or("text/plain"),
            Self::Html => "text/html",
            Self::Pdf => "application/pdf",
            Self::Docx => DOCX_MEDIA_TYPE,
            Self::Email => "message/rfc822",
            Self::Unsupported => {
                guess.filter(|guess| !is_text(guess)).unwrap_or("application/octet-stream")
            }
        }
    }
}

/// Compressed data has about 10% control characters. Text has at most a stray few.
fn is_binary(text: &str) -> bool {
    let text = text.trim_end_matches(['\0', '\x1a']);
    let control_count =
        text.bytes().filter(|byte| matches!(byte, 0..=8 | 14..=26 | 28..=31)).count();
    control_count > 1 && control_count * 50 > text.chars().count()
}
