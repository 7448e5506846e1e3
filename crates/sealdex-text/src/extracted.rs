//! What is indexed from a file: its text, senders, recipients and dates.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::analyzer::Analyzer;
use crate::date::DocumentDate;
use crate::limits::{MAX_FILE_WORD_BYTES, MAX_FILE_WORDS};
use crate::term::Field;
use crate::time_zone::TimeZone;

/// The searchable parts of a file. Exports store it and a hash of its binary encoding, so a new
/// field must be omitted while it has its default value.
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
    /// The values of `subject:`, `cc:` and `bcc:`.
    #[serde(skip_serializing_if = "is_default")]
    pub mail: MailFields,
    /// Whether some of the text came from OCR.
    #[serde(skip_serializing_if = "is_default")]
    pub has_ocr: bool,
    /// Which of `fields.dates` state no time zone.
    #[serde(skip_serializing_if = "is_default")]
    pub zoneless_dates: ZonelessDates,
    /// The length of the prefix of `text` that is stored for display. `None` if `text` may be
    /// folded, as that of an export is.
    #[serde(skip)]
    pub readable_bytes: Option<usize>,
    /// Set for a message or an attachment, whose copies can have other bytes.
    #[serde(skip)]
    pub duplicate_key: Option<DuplicateKey>,
    /// The further keys of a message, by which its other forms and its edited versions inherit its
    /// labels and its deletion. A record with any needs cluster version 11.
    #[serde(skip)]
    pub copy_keys: Vec<DuplicateKey>,
}

/// A hash that exactly the copies of one file or message share.
pub type DuplicateKey = [u8; 16];

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

/// Further distinct field values of all messages in a file. Records store it.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct MailFields {
    /// Subjects.
    pub subjects: Vec<String>,
    /// Recipients in `Cc`, in the form of [`FileFields::to`], which has them too.
    pub cc: Vec<String>,
    /// Recipients in `Bcc`, likewise.
    pub bcc: Vec<String>,
}

/// The dates of a file that depend on the cluster's time zone. Records store it.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ZonelessDates {
    /// The zone in which they are read.
    pub time_zone: TimeZone,
    /// Indexes into [`FileFields::dates`] of those that state only an instant, as a sent MSG does.
    pub instants: Vec<u32>,
    /// Indexes of those that state only a local time.
    pub local_times: Vec<u32>,
}

impl ZonelessDates {
    /// Whether no date depends on the time zone.
    pub fn is_empty(&self) -> bool {
        self.instants.is_empty() && self.local_times.is_empty()
    }

    /// Reads those of the file's `dates` that state no zone in `time_zone`.
    pub fn apply_time_zone(&mut self, dates: &mut [FileDate], time_zone: &TimeZone) {
        let instants = self.instants.iter().map(|index| (index, true));
        for (&index, is_instant) in
            instants.chain(self.local_times.iter().map(|index| (index, false)))
        {
            let Some(date) = dates.get_mut(index as usize) else { continue };
            if is_instant {
                date.utc_offset_seconds = time_zone.get_offset_at_instant(date.unix_seconds);
            } else {
                let local_seconds = date.get_local_seconds();
                date.utc_offset_seconds = time_zone.get_offset_at_local_time(local_seconds);
                date.unix_seconds = local_seconds.saturating_sub(date.utc_offset_seconds.into());
            }
        }
        if !self.is_empty() {
            self.time_zone = time_zone.clone();
        }
    }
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

impl FileDate {
    /// Returns the local time, as seconds since 1970 by the clock of its zone.
    pub fn get_local_seconds(self) -> i64 {
        self.unix_seconds.saturating_add(self.utc_offset_seconds.into())
    }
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
    /// Returns the text for display, if there is one.
    pub fn get_readable_text(&self) -> Option<&str> {
        self.text.get(..self.readable_bytes?)
    }

    /// Reads the dates that state no zone in `time_zone`.
    pub fn apply_time_zone(&mut self, time_zone: &TimeZone) {
        self.zoneless_dates.apply_time_zone(&mut self.fields.dates, time_zone);
    }

    /// Gives an attachment the senders, recipients, subject and date of its `message`, so that the
    /// searches, walls and holds on those cover it.
    pub fn inherit_envelope(&mut self, message: &Self) {
        fn append_missing(values: &mut Vec<String>, added: &[String]) -> Vec<u32> {
            let mut all = indexmap::IndexSet::<_>::from_iter(std::mem::take(values));
            let indexes =
                added.iter().map(|value| all.insert_full(value.clone()).0 as u32).collect();
            values.extend(all);
            indexes
        }
        if self.members.is_empty() {
            let list_indexes = |values: &[String]| (0..values.len() as u32).collect();
            self.members.push(Member {
                parts: 0..self.text.split(crate::PART_SEPARATOR).count() as u32,
                from: list_indexes(&self.fields.from),
                to: list_indexes(&self.fields.to),
                date: (!self.fields.dates.is_empty()).then_some(0),
            });
        }
        let senders = append_missing(&mut self.fields.from, &message.fields.from);
        let recipients = append_missing(&mut self.fields.to, &message.fields.to);
        append_missing(&mut self.mail.subjects, &message.mail.subjects);
        append_missing(&mut self.mail.cc, &message.mail.cc);
        append_missing(&mut self.mail.bcc, &message.mail.bcc);
        let source = message.members.first().map_or(Some(0), |member| member.date);
        let date = source.and_then(|source| {
            let index = self.fields.dates.len() as u32;
            self.fields.dates.push(*message.fields.dates.get(source as usize)?);
            let (own, other) = (&mut self.zoneless_dates, &message.zoneless_dates);
            own.instants.extend(other.instants.contains(&source).then_some(index));
            own.local_times.extend(other.local_times.contains(&source).then_some(index));
            if !other.is_empty() {
                self.zoneless_dates.apply_time_zone(&mut self.fields.dates, &other.time_zone);
            }
            Some(index)
        });
        for member in &mut self.members {
            for (indexes, added) in [(&mut member.from, &senders), (&mut member.to, &recipients)] {
                indexes.extend(added);
                indexes.sort_unstable();
                indexes.dedup();
            }
            member.date = date.or(member.date);
        }
    }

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
