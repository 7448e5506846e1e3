//! The interface through which parsers report text and descend into nested files.

use std::hash::BuildHasher;
use std::io::Read;
use std::panic::{AssertUnwindSafe, catch_unwind};

use foldhash::HashSet;

use super::error::{ExtractError, Result};
use super::event::{Event, Field, Image, ImageRole};
use super::format::{Format, OfficeFormat};
use super::limits::{
    MAX_DECOMPRESSED_BYTES, MAX_EVENT_TEXT_BYTES, MAX_MEMBER_BYTES, MAX_NESTING_DEPTH,
    MIN_PICTURE_PIXELS,
};
use super::plain_text::{decode_alternative, decode_labeled, is_guessed, is_misdecoded};
use super::readings::{Readings, find_new_passages};
use super::scan;
use super::timestamp::{WrittenDate, parse_timestamp};
use sealdex_text::limits::MAX_TEXT_BYTES;
use sealdex_text::{FileDate, PART_SEPARATOR, STRUCK_TEXT_WARNING};

pub(super) const GUESSED_ENCODING_WARNING: &str = "the encoding of the text was guessed, so letters outside ASCII may be misread; \
     UTF-8 needs no guess";

/// Dispatches to the parser of a format. It is passed in, so that parsers do not import each other.
type ParseFunction = fn(&[u8], Format, &mut Output) -> Result;

pub(super) struct Output<'a> {
    sink: &'a mut dyn FnMut(Event),
    parse: ParseFunction,
    /// For each level of nesting, what warnings call it. It may be empty.
    labels: Vec<String>,
    decompressed_bytes: u64,
    /// A logo recurs on every page and in every message, and is recognized once.
    small_picture_hashes: HashSet<u64>,
    /// The named MIME parts of the current mail file, which a second reading skips.
    attachment_hashes: HashSet<u64>,
    /// Whether [`Self::read_quoted`] is in progress.
    is_second_reading: bool,
    /// Whether a separator precedes the next text. Sending it later saves most of the events.
    is_part_ended: bool,
    /// While set, text is indexed but not displayed.
    pub is_alternative: bool,
    /// While set, the content is attached to or embedded in a document, and does not date it.
    pub is_attachment: bool,
    /// While set, the content adds no fields, and its alternative text adds no syntax warnings.
    pub is_quotation: bool,
    /// While set, the content is a message that was found after other lines of a text.
    pub is_guessed_message: bool,
    /// While set, the content is also read in a declared character set, so a guess gives no warning.
    pub has_declared_charset: bool,
    /// The alternative text of the innermost [`Self::read_guessed`].
    guessed_text: Option<String>,
    /// The text that the innermost [`Self::record_text`] has seen.
    recorded_text: Option<String>,
    /// Whether the receiver of the events can recognize images.
    pub has_ocr: bool,
}

impl<'a> Output<'a> {
    pub(super) fn new(sink: &'a mut dyn FnMut(Event), parse: ParseFunction, has_ocr: bool) -> Self {
        Self {
            sink,
            parse,
            labels: Vec::new(),
            decompressed_bytes: 0,
            small_picture_hashes: HashSet::default(),
            attachment_hashes: HashSet::default(),
            is_second_reading: false,
            is_part_ended: false,
            is_alternative: false,
            is_attachment: false,
            is_quotation: false,
            is_guessed_message: false,
            has_declared_charset: false,
            guessed_text: None,
            recorded_text: None,
            has_ocr,
        }
    }

    /// Continues the current part. No word spans two calls.
    pub(super) fn add_text(&mut self, text: &str) {
        if self.is_alternative {
            return self.add_alternative(text);
        }
        let separator = std::mem::take(&mut self.is_part_ended).then_some(PART_SEPARATOR);
        self.append_recorded_text(separator, text);
        let mut chunks = split_text(text);
        (self.sink)(Event::Text(String::from_iter(separator) + chunks.next().unwrap_or_default()));
        chunks.for_each(|chunk| (self.sink)(Event::Text(chunk.to_owned())));
    }

    /// Adds a part that is indexed but not displayed.
    pub(super) fn add_alternative(&mut self, text: &str) {
        self.append_recorded_text(Some(PART_SEPARATOR), text);
        if let Some(guessed_text) = &mut self.guessed_text {
            guessed_text.push(PART_SEPARATOR);
            return guessed_text.push_str(&text.replace('\n', " "));
        }
        split_text(text).for_each(|chunk| (self.sink)(Event::Alternative(chunk.to_owned())));
    }

    /// Like [`Self::read_nested`]. Returns the text that `read` added, up to [`MAX_TEXT_BYTES`].
    pub(super) fn record_text(&mut self, read: impl FnOnce(&mut Self) -> Result) -> String {
        let outer_text = self.recorded_text.replace(String::new());
        self.read_nested("", read);
        let text = std::mem::replace(&mut self.recorded_text, outer_text).unwrap_or_default();
        self.append_recorded_text(Some(PART_SEPARATOR), &text);
        text
    }

    fn append_recorded_text(&mut self, separator: Option<char>, text: &str) {
        if let Some(recorded) = &mut self.recorded_text
            && recorded.len() + text.len() < MAX_TEXT_BYTES
        {
            recorded.extend(separator);
            recorded.push_str(text);
        }
    }

    pub(super) fn add_part(&mut self, text: &str) {
        if !text.trim().is_empty() {
            self.add_text(&format!("{PART_SEPARATOR}{text}{PART_SEPARATOR}"));
        }
    }

    pub(super) fn add_readings(&mut self, readings: &Readings) {
        if readings.primary == readings.alternative {
            return self.add_text(&readings.primary);
        }
        // Both readings have the same order, so a difference can span a line end.
        let alternative = readings.alternative.replace('\n', " ");
        self.add_text_with_alternatives(&readings.primary, &[&alternative]);
    }

    /// Adds `text`, and the passages of `alternatives` that differ from it.
    pub(super) fn add_text_with_alternatives(&mut self, text: &str, alternatives: &[&str]) {
        self.add_text(text);
        self.add_new_passages(text, alternatives);
    }

    /// Adds the passages of `alternatives` that differ from `text`, which is already indexed.
    pub(super) fn add_new_passages(&mut self, text: &str, alternatives: &[&str]) {
        let mut known = vec![text];
        for &alternative in alternatives {
            if !alternative.is_empty() && !known.contains(&alternative) {
                for passage in find_new_passages(&known, alternative) {
                    self.add_alternative(&passage);
                }
                known.push(alternative);
            }
        }
    }

    /// Decodes `bytes` in the declared `charset`, with a warning if that fails.
    pub(super) fn decode_text(&mut self, bytes: &[u8], charset: Option<&str>) -> Result<String> {
        let text = decode_labeled(bytes, charset)?;
        self.check_charset(bytes, charset, &text);
        Ok(text)
    }

    /// Warns if `text`, which is `bytes` decoded in `charset`, may lack words.
    pub(super) fn check_charset(&mut self, bytes: &[u8], charset: Option<&str>, text: &str) {
        if is_misdecoded(bytes, charset, text) {
            let label = charset.unwrap_or_default();
            self.add_warning(format!("text in the character set {label:?} may be misread"));
        } else if !self.has_declared_charset && is_guessed(bytes, charset) {
            self.add_syntax_warning(GUESSED_ENCODING_WARNING);
        }
    }

    /// Adds the other decodings of `bytes`, if that of `text` is a guess.
    pub(super) fn add_other_decodings(&mut self, bytes: &[u8], text: &str) {
        let alternative = decode_alternative(bytes, text).unwrap_or_default();
        self.add_text_with_alternatives("", &[&alternative]);
    }

    /// Adds a name and an address as text, and as the value of a field if `create_field` is given.
    pub(super) fn add_mailbox(
        &mut self,
        name: &str,
        address: &str,
        create_field: Option<fn(String) -> Field>,
    ) {
        let mailbox = match (name, address) {
            ("", "") => return,
            ("", only) | (only, "") => only.to_owned(),
            _ => format!("{name} <{address}>"),
        };
        self.add_part(&mailbox);
        if let Some(create_field) = create_field.filter(|_| !self.is_quotation) {
            (self.sink)(Event::Field(create_field(mailbox)));
        }
        if let Some(converted) = convert_domain(address) {
            self.add_other_mailbox(&converted, create_field);
        }
    }

    /// Like [`Self::add_mailbox`], for a further spelling or role, which is not displayed.
    pub(super) fn add_other_mailbox(
        &mut self,
        mailbox: &str,
        create_field: Option<fn(String) -> Field>,
    ) {
        let was_alternative = std::mem::replace(&mut self.is_alternative, true);
        self.add_mailbox(mailbox, "", create_field);
        self.is_alternative = was_alternative;
    }

    /// Adds the subject of a message as text and as a field.
    pub(super) fn add_subject(&mut self, subject: &str) {
        self.add_part(subject);
        if !self.is_quotation && !subject.trim().is_empty() {
            (self.sink)(Event::Field(Field::Subject(subject.trim().to_owned())));
        }
    }

    /// Reports that some of the text is the result of another program's OCR.
    pub(super) fn mark_ocr_text(&mut self) {
        (self.sink)(Event::OcrText);
    }

    pub(super) fn set_duplicate_key(&mut self, key: sealdex_text::DuplicateKey) {
        (self.sink)(Event::DuplicateKey(key));
    }

    pub(super) fn set_version_key(&mut self, key: sealdex_text::DuplicateKey) {
        (self.sink)(Event::VersionKey(key));
    }

    pub(super) fn add_date(&mut self, date: Option<WrittenDate>) {
        if let Some(WrittenDate { time: date, zone }) =
            date.filter(|date| date.time.is_valid() && !self.is_quotation)
        {
            let unix_seconds = date.to_timestamp();
            let utc_offset_seconds = (date.to_timestamp_local() - unix_seconds) as i32;
            let date = FileDate { unix_seconds, utc_offset_seconds };
            (self.sink)(match self.is_attachment {
                true => Event::Field(Field::Date(date, zone)),
                false => Event::OwnDate(date, zone),
            });
        }
    }

    /// Adds the date that `text` states, or a warning. Text without a nonzero digit is ignored.
    pub(super) fn add_written_date(&mut self, text: &str) {
        let date = parse_timestamp(text);
        if date.is_none() && text.contains(|character| matches!(character, '1'..='9')) {
            self.add_syntax_warning(format!("the date {:?} is invalid or ambiguous", text.trim()));
        }
        self.add_date(date);
    }

    /// Reports malformed mail or markup, unless it is a quotation, whose source text is indexed.
    pub(super) fn add_syntax_warning(&mut self, warning: impl ToString) {
        if !(self.is_quotation && self.is_alternative) {
            self.add_warning(warning);
        }
    }

    pub(super) fn add_warning(&mut self, warning: impl ToString) {
        let warning = self.describe_location() + &warning.to_string();
        (self.sink)(Event::Warning(warning));
    }

    /// Has no effect inside a nested file.
    pub(super) fn set_format(&mut self, format: OfficeFormat) {
        if self.labels.len() == 1 {
            (self.sink)(Event::Format(format));
        }
    }

    /// Requests the OCR of each page of an image file.
    pub(super) fn add_image(&mut self, bytes: &[u8], role: ImageRole) -> Result {
        if !matches!(bytes, [b'I' | b'M', ..]) {
            self.request_ocr(bytes.to_vec(), role)?;
            let mut frames = scan::frames::list_later_frames(bytes);
            return frames.try_for_each(|frame| self.request_ocr(frame?, ImageRole::Picture));
        }
        for (index, page) in scan::tiff::split_pages(bytes).enumerate() {
            self.read_section(&format!("page {}", index + 1), |output| {
                output.request_ocr(page?, role)
            });
        }
        Ok(())
    }

    pub(super) fn request_ocr(&mut self, bytes: Vec<u8>, mut role: ImageRole) -> Result {
        match scan::get_dimensions(&bytes) {
            Some((width, height)) if !scan::is_legible(width, height) => return Ok(()),
            Some((width, height))
                if role == ImageRole::Picture
                    && u64::from(width) * u64::from(height) < MIN_PICTURE_PIXELS =>
            {
                role = ImageRole::SmallPicture;
            }
            _ => {}
        }
        let hashes = &mut self.small_picture_hashes;
        let is_small =
            matches!(role, ImageRole::SmallPicture | ImageRole::Outlines { is_long: false });
        if is_small && !hashes.insert(hashes.hasher().hash_one(&bytes)) {
            return Ok(());
        }
        if !self.has_ocr {
            return Err(ExtractError::OcrUnavailable);
        }
        let passes = scan::prepare_page(bytes, role);
        // OCR misreads struck letters, and an insertion is recognized only beside them.
        if passes.iter().any(|(_, role)| role.is_redline_version()) {
            (self.sink)(Event::Warning(STRUCK_TEXT_WARNING.to_owned()));
        }
        let mut passes = passes.into_iter().peekable();
        while let Some((bytes, role)) = passes.next() {
            if bytes.len() as u64 > MAX_MEMBER_BYTES {
                return Err(ExtractError::TooLarge { limit_bytes: MAX_MEMBER_BYTES });
            }
            self.add_text("");
            let is_last_pass = passes.peek().is_none_or(|(_, role)| role.is_redline_version());
            let image = Image { location: self.describe_location(), role, is_last_pass, bytes };
            (self.sink)(Event::Image(image));
        }
        Ok(())
    }

    /// Passes on the `lines` of a page with a text layer, which a scanned page may continue.
    pub(super) fn add_text_page(&mut self, lines: String) {
        if self.has_ocr {
            let lines = Some(lines).filter(|lines| lines.len() <= MAX_EVENT_TEXT_BYTES);
            (self.sink)(Event::TextPage(lines.unwrap_or_default()));
        }
    }

    /// Reads an illustration in a document or a message body.
    pub(super) fn add_picture(&mut self, bytes: &[u8]) {
        let format = Format::detect(bytes, "");
        self.read_nested("picture", |output| match format {
            Format::Image => output.add_image(bytes, ImageRole::Picture),
            Format::Text | Format::Xml | Format::Json => Ok(()),
            _ => output.parse_bytes(bytes, format),
        });
    }

    /// Reads a nested file and its `name`. `kind` is what warnings call it, such as `attachment`.
    pub(super) fn add_file(&mut self, kind: &str, name: &str, bytes: &[u8]) {
        self.add_part(name);
        self.read_nested(&format_label(kind, name), |output| output.parse_file(name, bytes));
    }

    pub(super) fn parse_file(&mut self, name: &str, bytes: &[u8]) -> Result {
        self.parse_bytes(bytes, Format::detect(bytes, name))
    }

    pub(super) fn parse_bytes(&mut self, bytes: &[u8], format: Format) -> Result {
        let was_attachment = std::mem::replace(&mut self.is_attachment, true);
        let result = (self.parse)(bytes, format, self);
        self.is_attachment = was_attachment;
        result
    }

    /// Like [`Self::parse_file`], for a file of an archive, which keeps its own date.
    pub(super) fn parse_member(&mut self, name: &str, bytes: &[u8]) -> Result {
        (self.parse)(bytes, Format::detect(bytes, name), self)
    }

    /// Starts the next message of a mailbox or file of an archive, unless that is an attachment.
    pub(super) fn begin_member(&mut self) {
        if !self.is_attachment {
            (self.sink)(Event::Member { depth: self.labels.len() });
        }
    }

    /// Reports that a mailbox or archive ended early, unless it is an attachment.
    pub(super) fn add_unread_members(&mut self) {
        if !self.is_attachment {
            (self.sink)(Event::UnreadMembers);
        }
    }

    /// Like [`Self::read_section`], for content that is a part of its own.
    pub(super) fn read_nested(&mut self, label: &str, read: impl FnOnce(&mut Self) -> Result) {
        self.is_part_ended = true;
        self.read_section(label, read);
        self.is_part_ended = true;
    }

    /// Calls `read` for another reading of `known`, which is already indexed, and adds only the
    /// passages that differ from it.
    pub(super) fn read_guessed(&mut self, known: &str, read: impl FnOnce(&mut Self) -> Result) {
        let outer_text = self.guessed_text.replace(String::new());
        let recorded_text = self.recorded_text.take();
        self.read_nested("", |output| {
            output.is_alternative = true;
            read(output)
        });
        let text = std::mem::replace(&mut self.guessed_text, outer_text).unwrap_or_default();
        self.recorded_text = recorded_text;
        self.add_new_passages(known, &[&text]);
    }

    /// Like [`Self::read_guessed`], for content that `known` only quotes.
    pub(super) fn read_quoted(&mut self, known: &str, read: impl FnOnce(&mut Self) -> Result) {
        let was_second_reading = std::mem::replace(&mut self.is_second_reading, true);
        self.read_guessed(known, |output| {
            (output.is_quotation, output.is_attachment) = (true, true);
            read(output)
        });
        self.is_second_reading = was_second_reading;
    }

    /// Forgets the attachments of earlier files, unless the file that begins is a part of one.
    pub(super) fn begin_mail_file(&mut self) {
        if !self.is_quotation && !self.is_alternative {
            self.attachment_hashes.clear();
        }
    }

    /// Records the MIME part `bytes`, and returns whether an earlier reading of the file has it.
    pub(super) fn is_repeated_attachment(&mut self, bytes: &[u8]) -> bool {
        let hash = self.attachment_hashes.hasher().hash_one(bytes.trim_ascii());
        !self.attachment_hashes.insert(hash) && self.is_second_reading
    }

    /// Calls `read` one level deeper, and turns its error or panic into a warning.
    pub(super) fn read_section(&mut self, label: &str, read: impl FnOnce(&mut Self) -> Result) {
        if self.labels.len() > MAX_NESTING_DEPTH {
            // The location would fill the whole warning.
            return (self.sink)(Event::Warning(ExtractError::TooDeep.to_string()));
        }
        self.labels.push(label.to_owned());
        let was_alternative = self.is_alternative;
        let was_attachment = self.is_attachment;
        let message_flags = (self.is_quotation, self.is_guessed_message, self.has_declared_charset);
        let result = catch_unwind(AssertUnwindSafe(|| read(self)))
            .unwrap_or_else(|_| Err(ExtractError::ParserFailed { reason: "panic".into() }));
        if let Err(error) = result {
            self.add_warning(error);
        }
        self.is_alternative = was_alternative;
        self.is_attachment = was_attachment;
        (self.is_quotation, self.is_guessed_message, self.has_declared_charset) = message_flags;
        self.labels.pop();
    }

    /// Appends the output of `decompressor` to `bytes`, within the limits on decompressed size.
    pub(super) fn decompress_member(
        &mut self,
        decompressor: impl Read,
        bytes: &mut Vec<u8>,
    ) -> Result {
        if self.decompressed_bytes > MAX_DECOMPRESSED_BYTES {
            return Err(ExtractError::TooLarge { limit_bytes: MAX_DECOMPRESSED_BYTES });
        }
        let result = read_limited(decompressor, MAX_MEMBER_BYTES, bytes);
        self.decompressed_bytes += bytes.len() as u64;
        result
    }

    fn describe_location(&self) -> String {
        let mut labels: Vec<_> = self.labels.iter().filter(|label| !label.is_empty()).collect();
        labels.dedup();
        labels.into_iter().flat_map(|label| [label, ": "]).collect()
    }
}

/// Splits `text` into chunks of at most [`MAX_EVENT_TEXT_BYTES`], between words where possible.
fn split_text(mut text: &str) -> impl Iterator<Item = &str> {
    std::iter::from_fn(move || {
        let mut end = text.floor_char_boundary(MAX_EVENT_TEXT_BYTES);
        if end < text.len() {
            let is_separator = |byte: u8| byte.is_ascii_whitespace() || byte.is_ascii_control();
            end = text[..end].bytes().rposition(is_separator).map_or(end, |index| index + 1);
        }
        let chunk;
        (chunk, text) = text.split_at(end);
        (!chunk.is_empty()).then_some(chunk)
    })
}

/// Returns `address` with an international domain in its other form: Unicode or Punycode.
fn convert_domain(address: &str) -> Option<String> {
    let (local_part, domain) = address.rsplit_once('@')?;
    let converted = match domain.is_ascii() {
        true if domain.to_ascii_lowercase().contains("xn--") => idna::domain_to_unicode(domain).0,
        true => return None,
        false => idna::domain_to_ascii(domain).ok()?,
    };
    Some(format!("{local_part}@{converted}"))
}

pub(super) fn format_label(kind: &str, name: &str) -> String {
    if name.is_empty() { kind.to_owned() } else { format!("{kind} {name:?}") }
}

pub(super) fn read_limited(input: impl Read, limit_bytes: u64, bytes: &mut Vec<u8>) -> Result {
    if input.take(limit_bytes + 1).read_to_end(bytes)? as u64 > limit_bytes {
        return Err(ExtractError::TooLarge { limit_bytes });
    }
    Ok(())
}
