//! The text of an email: subject, addresses, bodies and attachments.

use mail_parser::{
    HeaderName, HeaderValue, Message, MessageParser, MessagePart, MimeHeaders, PartType,
};

use super::fields::{Field, FileDate, format_mailbox};
use super::{ExtractError, Format, MAX_NESTING_DEPTH, TextSink, html, parse_bytes};

pub(super) fn extract_text(
    bytes: &[u8],
    depth: usize,
    sink: &mut dyn TextSink,
) -> Result<(), ExtractError> {
    let bytes = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes).trim_ascii_start();
    let message = MessageParser::default().parse(bytes);
    let message = message.ok_or_else(|| ExtractError::damaged("EML", "it has no headers"))?;
    extract_message(&message, depth, sink)
}

fn extract_message(
    message: &Message,
    depth: usize,
    sink: &mut dyn TextSink,
) -> Result<(), ExtractError> {
    if depth > MAX_NESTING_DEPTH {
        return Err(ExtractError::TooDeep);
    }
    sink.add_text(message.subject().unwrap_or_default())?;
    for header in message.headers() {
        if let HeaderValue::Address(mailboxes) = header.value() {
            for mailbox in mailboxes.iter() {
                let mailbox = format_mailbox(
                    mailbox.name().unwrap_or_default(),
                    mailbox.address().unwrap_or_default(),
                );
                sink.end_part()?;
                sink.add_text(&mailbox)?;
                match header.name {
                    HeaderName::From | HeaderName::Sender => {
                        sink.add_field(Field::From(mailbox))?
                    }
                    HeaderName::To | HeaderName::Cc | HeaderName::Bcc => {
                        sink.add_field(Field::To(mailbox))?
                    }
                    _ => {}
                }
            }
        }
    }
    if let Some(date) = message.date() {
        let unix_seconds = date.to_timestamp();
        let utc_offset_seconds = (date.to_timestamp_local() - unix_seconds) as i32;
        sink.add_field(Field::Date(FileDate { unix_seconds, utc_offset_seconds }))?;
    }
    for part in &message.parts {
        sink.end_part()?;
        let mut sink = PartSink { parent: sink, file_name: part.attachment_name() };
        match extract_part(part, depth + 1, &mut sink) {
            Ok(()) => {}
            Err(error @ ExtractError::TooManyWords(_)) => return Err(error),
            Err(error) => sink.add_warning(error.to_string())?,
        }
    }
    Ok(())
}

fn extract_part(
    part: &MessagePart,
    depth: usize,
    sink: &mut dyn TextSink,
) -> Result<(), ExtractError> {
    let file_name = part.attachment_name().unwrap_or_default();
    sink.add_text(file_name)?;
    sink.end_part()?;
    if part.is_encoding_problem {
        sink.add_warning("a MIME part is truncated or wrongly encoded".to_owned())?;
    }
    match &part.body {
        PartType::Text(text) => sink.add_text(text),
        PartType::Html(text) => html::extract_text(text, sink),
        PartType::Message(message) => extract_message(message, depth, sink),
        PartType::Multipart(_) => Ok(()),
        _ if is_embedded_image(part) => Ok(()),
        PartType::Binary(bytes) | PartType::InlineBinary(bytes) => {
            parse_bytes(bytes, Format::detect(bytes, file_name), depth, sink)
        }
    }
}

/// Whether `part` is an image shown in the body, such as a logo, which merits no warning.
fn is_embedded_image(part: &MessagePart) -> bool {
    part.content_id().is_some()
        && part.content_type().is_some_and(|media_type| media_type.ctype() == "image")
        && !part.content_disposition().is_some_and(|disposition| disposition.is_attachment())
}

/// Prefixes warnings with the name of the attachment that they concern.
struct PartSink<'a> {
    parent: &'a mut dyn TextSink,
    file_name: Option<&'a str>,
}

impl TextSink for PartSink<'_> {
    fn add_text(&mut self, text: &str) -> Result<(), ExtractError> {
        self.parent.add_text(text)
    }

    fn add_field(&mut self, field: Field) -> Result<(), ExtractError> {
        self.parent.add_field(field)
    }

    fn add_warning(&mut self, warning: String) -> Result<(), ExtractError> {
        self.parent.add_warning(match self.file_name {
            Some(file_name) => format!("attachment {file_name:?}: {warning}"),
            None => warning,
        })
    }
}
