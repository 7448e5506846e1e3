//! What is indexed from a file: its text, senders, recipients and dates.

use serde::{Deserialize, Serialize};

use crate::analyzer::Analyzer;
use crate::limits::{MAX_FILE_WORD_BYTES, MAX_FILE_WORDS};
use crate::term::Field;

/// The searchable parts of a file. Backups store it: a change of fields changes their format.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ExtractedText {
    /// The text in reading order, with [`PART_SEPARATOR`](crate::PART_SEPARATOR) between its parts.
    pub text: String,
    /// The values of `from:`, `to:` and `date:`.
    pub fields: FileFields,
    /// Why the text is missing or incomplete. It may quote the file, so do not log it.
    pub warning: Option<String>,
}

/// The distinct field values of all messages and documents in a file. Records store it.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct FileFields {
    /// Senders, each as `Name <address>`, or as the half that is known.
    pub from: Vec<String>,
    /// Recipients in `To`, `Cc` and `Bcc`, in the same form.
    pub to: Vec<String>,
    /// Sending and creation dates. The first is the date of the file as a whole.
    pub dates: Vec<FileDate>,
}

/// An instant, with the time zone in which the file states it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FileDate {
    /// Seconds since 1970 in UTC.
    pub unix_seconds: i64,
    /// What to add to `unix_seconds` for the local time.
    pub utc_offset_seconds: i32,
}

impl ExtractedText {
    /// Analyzes the text within the limits of a file. The warning also names what those left out.
    pub fn analyze_text(&self) -> (Analyzer, Option<String>) {
        let mut analyzer = Analyzer::with_limits(MAX_FILE_WORDS, MAX_FILE_WORD_BYTES);
        analyzer.add_text(Field::Text, &self.text);
        let warnings = self.warning.clone().into_iter().chain(analyzer.describe_omission());
        (analyzer, warnings.reduce(|first, second| format!("{first}; {second}")))
    }
}
