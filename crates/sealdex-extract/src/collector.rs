//! Accumulates the text, fields and warnings of one file, within their limits.
//!
//! # Warnings
//!
//! The list numbers of PPT and Word 95, and those in a rare script or in words other than English,
//! formulas without a stored result, ActiveX controls, ZIP member names in a legacy code page, a
//! message without headers, a declared character set that cannot be applied, an attachment that the
//! mail program has removed, and an ambiguous date such as `3/4/2031` get a warning.
//!
//! So do a PDF with a corrupt compressed stream or a missing page, and text that ends inside a
//! UTF-8 character.
//!
//! So does text that is neither UTF-8 nor UTF-16 and declares no encoding. It is indexed in each
//! plausible Windows code page, and in code page 850 and Mac Roman if a letter suggests them.

use std::hash::BuildHasher;

use foldhash::HashSet;
use foldhash::quality::RandomState;
use indexmap::IndexSet;

use super::event::{Event, Field, StatedZone};
use super::format::OfficeFormat;
use super::limits::{MAX_FIELD_BYTES, MAX_FIELD_VALUES, MAX_WARNING_BYTES, MAX_WARNINGS};
use super::members::Members;
use sealdex_text::limits::MAX_OVERFLOW_BYTES;
use sealdex_text::{
    ExtractedText, FileFields, MailFields, Member, PART_SEPARATOR, STRUCK_TEXT_WARNING,
    ZonelessDates,
};

/// What was found in a file.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Extraction {
    /// The media type, judged by content and then by file name.
    pub media_type: String,
    /// The text in reading order, with [`PART_SEPARATOR`] between parts.
    pub text: String,
    /// The length of the prefix of `text` that is for display. Alternative readings follow it.
    pub readable_bytes: usize,
    /// Senders, recipients and dates.
    pub fields: FileFields,
    /// See [`ExtractedText::members`](sealdex_text::ExtractedText::members).
    pub members: Vec<Member>,
    /// Subjects, and the recipients of copies.
    pub mail: MailFields,
    /// Whether some of `text` came from OCR, also that of the program that wrote a PDF.
    pub has_ocr: bool,
    /// The dates that state no time zone.
    pub zoneless_dates: ZonelessDates,
    /// Set if the file is a message.
    pub duplicate_key: Option<sealdex_text::DuplicateKey>,
    /// See [`Fingerprints::version_key`](crate::Fingerprints::version_key).
    pub version_key: Option<sealdex_text::DuplicateKey>,
    /// Why `text` is empty or incomplete. It may quote the file, so do not log it.
    pub warning: Option<String>,
    /// A failure that the file did not cause, such as a killed parser. The result must then not be
    /// stored, and the extraction may be repeated. It never quotes the file.
    pub interruption: Option<String>,
}

impl From<Extraction> for ExtractedText {
    fn from(extraction: Extraction) -> Self {
        let readable_bytes = Some(extraction.readable_bytes);
        let Extraction {
            text,
            fields,
            warning,
            members,
            mail,
            has_ocr,
            zoneless_dates,
            duplicate_key,
            ..
        } = extraction;
        Self {
            text,
            fields,
            warning,
            members,
            mail,
            has_ocr,
            zoneless_dates,
            readable_bytes,
            duplicate_key,
            copy_keys: Vec::new(),
        }
    }
}

#[derive(Default)]
pub(super) struct Collector {
    max_text_bytes: usize,
    text: String,
    is_text_truncated: bool,
    /// They have a limit of `max_text_bytes` of their own.
    alternatives: String,
    /// The distinct words that followed `max_text_bytes`, each as a part.
    overflow: String,
    overflow_hashes: HashSet<u64>,
    hasher: RandomState,
    fields: IndexSet<Field>,
    /// They have a limit of their own.
    mail_fields: IndexSet<Field>,
    has_ocr: bool,
    duplicate_key: Option<sealdex_text::DuplicateKey>,
    version_key: Option<sealdex_text::DuplicateKey>,
    members: Members,
    format: Option<OfficeFormat>,
    warnings: IndexSet<String>,
    omitted_warning_count: usize,
    pub interruption: Option<String>,
}

impl Collector {
    pub(super) fn new(max_text_bytes: usize) -> Self {
        Self { max_text_bytes, ..Self::default() }
    }

    pub(super) fn add_event(&mut self, event: Event) {
        match event {
            Event::Text(text) => self.add_text(&text),
            Event::Alternative(text) => {
                append_text(&mut self.alternatives, &format!("{PART_SEPARATOR}{text}"));
                self.limit_alternatives();
            }
            Event::TextPage(_) => {}
            Event::Field(field) => self.add_field(field, false),
            Event::OwnDate(date, zone) => self.add_field(Field::Date(date, zone), true),
            Event::OcrText => self.has_ocr = true,
            Event::DuplicateKey(key) => self.duplicate_key = Some(key),
            Event::VersionKey(key) => self.version_key = Some(key),
            Event::Member { depth } => {
                append_text(&mut self.text, &PART_SEPARATOR.to_string());
                self.members.begin_member(depth, self.text.len());
            }
            Event::UnreadMembers => self.members.add_unread_members(),
            Event::Warning(warning) => self.add_warning(warning),
            Event::Format(format) => self.format = Some(format),
            Event::Image(image) => {
                self.add_warning(image.location + "the image was not read by OCR")
            }
        }
    }

    fn add_field(&mut self, mut field: Field, is_own_date: bool) {
        if matches!(&field, Field::Subject(text) if text.len() > MAX_FIELD_BYTES) {
            self.add_warning(format!(
                "subject: finds only the first {MAX_FIELD_BYTES} bytes of a subject"
            ));
        }
        if let Field::From(text)
        | Field::To(text)
        | Field::Cc(text)
        | Field::Bcc(text)
        | Field::Subject(text) = &mut field
        {
            text.truncate(text.floor_char_boundary(MAX_FIELD_BYTES));
        }
        if let Field::Cc(mailbox) | Field::Bcc(mailbox) = &field {
            self.add_field(Field::To(mailbox.clone()), false);
        }
        if matches!(field, Field::Cc(_) | Field::Bcc(_) | Field::Subject(_)) {
            if self.mail_fields.len() >= MAX_FIELD_VALUES {
                return self.add_warning(format!(
                    "only the first {MAX_FIELD_VALUES} subjects and recipients of copies are indexed as fields"
                ));
            }
            self.mail_fields.insert(field);
            return;
        }
        if self.fields.len() >= MAX_FIELD_VALUES {
            return self.add_warning(format!(
                "only the first {MAX_FIELD_VALUES} senders, recipients and dates are indexed as fields"
            ));
        }
        let is_own = is_own_date || !matches!(field, Field::Date(..));
        let (field_index, _) = self.fields.insert_full(field);
        if is_own {
            self.members.add_field(field_index);
        }
    }

    fn add_text(&mut self, text: &str) {
        let available = if self.is_text_truncated {
            0
        } else {
            self.max_text_bytes.saturating_sub(self.text.len())
        };
        let kept = self.limit_text(text, available);
        self.is_text_truncated |= kept.len() < text.len();
        append_text(&mut self.text, kept);
    }

    fn limit_alternatives(&mut self) {
        let mut alternatives = std::mem::take(&mut self.alternatives);
        let kept_bytes = self.limit_text(&alternatives, self.max_text_bytes).len();
        alternatives.truncate(kept_bytes);
        self.alternatives = alternatives;
    }

    /// Returns the words in the first `available` bytes of `text`, and keeps the new words of the rest.
    fn limit_text<'a>(&mut self, text: &'a str, available: usize) -> &'a str {
        if text.len() <= available {
            return text;
        }
        let is_separator =
            |character: char| character.is_whitespace() || character == PART_SEPARATOR;
        let end = text[..text.floor_char_boundary(available)].rfind(is_separator);
        let (kept, remainder) = text.split_at(end.unwrap_or(0));
        for word in remainder.split(is_separator).filter(|word| !word.is_empty()) {
            if self.overflow.len() + word.len() > MAX_OVERFLOW_BYTES {
                self.add_warning(
                    "the end of the text exceeds the limit on distinct words and is not indexed"
                        .to_owned(),
                );
                break;
            }
            if self.overflow_hashes.insert(self.hasher.hash_one(word)) {
                self.overflow.push(PART_SEPARATOR);
                self.overflow.push_str(word);
            }
        }
        kept
    }

    pub(super) fn has_overflow(&self) -> bool {
        !self.overflow.is_empty()
    }

    fn add_warning(&mut self, mut warning: String) {
        if warning.len() > MAX_WARNING_BYTES {
            // The location is at the start, and the cause at the end.
            let start = warning.floor_char_boundary(MAX_WARNING_BYTES / 2);
            let end = warning.ceil_char_boundary(warning.len() - MAX_WARNING_BYTES / 2);
            warning.replace_range(start..end, "…");
        }
        if self.warnings.len() < MAX_WARNINGS || warning == STRUCK_TEXT_WARNING {
            self.warnings.insert(warning);
        } else if !self.warnings.contains(&warning) {
            self.omitted_warning_count += 1;
        }
    }

    /// `media_type` applies unless a parser identified the format more exactly.
    pub(super) fn into_extraction(self, media_type: &str) -> Extraction {
        let mut warnings = Vec::from_iter(self.warnings);
        if self.omitted_warning_count > 0 {
            warnings.push(format!("{} more warnings", self.omitted_warning_count));
        }
        if !self.overflow.is_empty() {
            let limit = self.max_text_bytes;
            warnings.push(format!(
                "phrases and proximity are searchable only in the first {limit} bytes of text"
            ));
        }
        let mut text = self.text;
        text.truncate(text.trim_end_matches(PART_SEPARATOR).len());
        let readable_bytes = text.len();
        if !self.alternatives.is_empty() {
            text.push(PART_SEPARATOR);
        }
        text.extend([self.alternatives, self.overflow]);
        if !text.contains(char::is_alphanumeric) {
            warnings.insert(0, "no text was found".to_owned());
        }
        let (mut mail, mut zoneless_dates) = (MailFields::default(), ZonelessDates::default());
        let mut date_indexes = 0..;
        for field in self.mail_fields.iter().chain(&self.fields) {
            match field {
                Field::Subject(text) => mail.subjects.push(text.clone()),
                Field::Cc(mailbox) => mail.cc.push(mailbox.clone()),
                Field::Bcc(mailbox) => mail.bcc.push(mailbox.clone()),
                Field::Date(_, StatedZone::Instant) => {
                    zoneless_dates.instants.extend(date_indexes.next())
                }
                Field::Date(_, StatedZone::LocalTime) => {
                    zoneless_dates.local_times.extend(date_indexes.next())
                }
                Field::Date(_, StatedZone::Offset) => _ = date_indexes.next(),
                Field::From(_) | Field::To(_) => {}
            }
        }
        let (fields, members) = self.members.finish(&text[..readable_bytes], self.fields);
        Extraction {
            media_type: self
                .format
                .and_then(OfficeFormat::get_media_type)
                .unwrap_or(media_type)
                .to_owned(),
            text,
            readable_bytes,
            fields,
            members,
            mail,
            has_ocr: self.has_ocr,
            duplicate_key: self.duplicate_key,
            version_key: self.version_key,
            zoneless_dates,
            warning: (!warnings.is_empty()).then(|| warnings.join("; ")),
            interruption: self.interruption,
        }
    }
}

/// Appends `text` without creating empty parts.
fn append_text(destination: &mut String, text: &str) {
    let is_at_part_start = |text: &str| text.is_empty() || text.ends_with(PART_SEPARATOR);
    for (index, part) in text.split(PART_SEPARATOR).enumerate() {
        if index > 0 {
            destination.truncate(destination.trim_end().len());
            if !is_at_part_start(destination) {
                destination.push(PART_SEPARATOR);
            }
        }
        destination.push_str(if is_at_part_start(destination) { part.trim_start() } else { part });
    }
}
