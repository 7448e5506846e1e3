//! What is indexed from a file: its text, senders, recipients and dates.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::analyzer::Analyzer;
use crate::date::DocumentDate;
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
    /// The messages of a mailbox, the files of an archive, or else the file itself. It is empty if
    /// the file is one document and all of `fields.dates` are its own.
    pub members: Vec<Member>,
}

/// One document of a file, with its attachments. Records and backups store it.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Member {
    /// The indexes of its parts of the text.
    pub parts: Range<u32>,
    /// Indexes into [`FileFields::from`].
    pub from: Vec<u32>,
    /// Indexes into [`FileFields::to`].
    pub to: Vec<u32>,
    /// The index in [`FileFields::dates`] of when it was sent or created.
    pub date: Option<u32>,
}

/// The distinct field values of all messages and documents in a file. Records store it.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct FileFields {
    /// Senders, each as `Name <address>`, or as the half that is known.
    pub from: Vec<String>,
    /// Recipients in `To`, `Cc` and `Bcc`, in the same form.
    pub to: Vec<String>,
    /// Sending and creation dates, also those of attachments.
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

impl FileFields {
    /// Returns the values of `member`.
    pub fn select_member(&self, member: &Member) -> Self {
        fn select_values<T: Clone>(values: &[T], indexes: &[u32]) -> Vec<T> {
            indexes.iter().filter_map(|&index| values.get(index as usize).cloned()).collect()
        }
        Self {
            from: select_values(&self.from, &member.from),
            to: select_values(&self.to, &member.to),
            dates: select_values(&self.dates, member.date.as_slice()),
        }
    }

    /// Returns the dates of `members`, or all dates if there are no members.
    pub fn list_own_dates(&self, members: &[Member]) -> Vec<FileDate> {
        let own = foldhash::HashSet::from_iter(members.iter().filter_map(|member| member.date));
        let dates = (0..).zip(&self.dates);
        dates
            .filter(|(index, _)| members.is_empty() || own.contains(index))
            .map(|(_, date)| *date)
            .collect()
    }
}

impl From<FileDate> for DocumentDate {
    fn from(date: FileDate) -> Self {
        Self::new(date.unix_seconds, date.utc_offset_seconds)
    }
}

impl ExtractedText {
    /// Analyzes the text within the limits of a file. The warning also names what those left out.
    pub fn analyze_text(&self) -> (Analyzer, Option<String>) {
        let mut analyzer = Analyzer::with_limits(MAX_FILE_WORDS, MAX_FILE_WORD_BYTES);
        analyzer.add_text(Field::Text, &self.text);
        let warning = self.describe_omissions(&analyzer);
        (analyzer, warning)
    }

    /// Returns the warning, and what the limits of `analyzer` left out.
    pub fn describe_omissions(&self, analyzer: &Analyzer) -> Option<String> {
        let warnings = self.warning.clone().into_iter().chain(analyzer.describe_omission());
        warnings.reduce(|first, second| format!("{first}; {second}"))
    }
}
