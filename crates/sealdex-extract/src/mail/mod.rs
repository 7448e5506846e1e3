//! Mail: headers, bodies and attachments of MIME messages, mailboxes and Outlook items.
//!
//! `mail-parser` parses the headers. Its MIME traversal is not used, because it accepts a boundary
//! in the middle of a line, and decodes a part by its label before the content can be examined.

mod addresses;
pub(super) mod body;
pub(super) mod calendar;
pub(super) mod envelope;
pub(super) mod headers;
pub(super) mod identity;
pub(super) mod mime;
pub(super) mod outlook;
pub(super) mod own_headers;
pub(super) mod plain_headers;
pub(super) mod series;

use std::borrow::Cow;
use std::io::Read;

use mail_parser::Message;

use self::envelope::{attach_envelope, unescape_sender};
use self::mime::{
    decode_body, find_parts, get_attachment_name, get_default_type, get_media_type, get_parameter,
    is_resource,
};
use self::own_headers::MessageHeaders;
use self::series::{classify_successor, end_typed_headers, find_second_message, split_messages};
use super::error::{ExtractError, Result};
use super::format::Format;
use super::html;
use super::limits::MAX_FILE_BYTES;
use super::mail_syntax::{
    Introduction, classify_cover, find_headers, find_separators, has_content, has_mail_headers,
    is_envelope, is_quoting_text, split_lines, strip_envelope,
};
use super::output::{Output, format_label};
use super::plain_text::{decode_file, normalize_lines, select_legacy_lines};
use super::text_file;

/// Returns `None` unless `input`, which has `format`, is one readable message.
pub(super) fn read_own_headers(input: impl Read, format: Format) -> Option<MessageHeaders> {
    match format {
        Format::Compound => {
            let mut bytes = Vec::new();
            input.take(MAX_FILE_BYTES).read_to_end(&mut bytes).ok()?;
            outlook::read_own_headers(&bytes)
        }
        _ if format.is_mime_message() => own_headers::read_mime_headers(input, strip_emlx_framing),
        _ => None,
    }
}

pub(super) fn extract_mbox(bytes: &[u8], output: &mut Output) -> Result {
    let bytes = &*normalize_lines(bytes)?;
    let mut start = 0;
    let mut messages = Vec::new();
    for end in find_separators(bytes).chain([bytes.len()]) {
        messages.push(&bytes[start..end]);
        start = end;
    }
    messages.retain(|message| has_content(message));
    for (index, message) in messages.into_iter().enumerate() {
        output.begin_member();
        output.read_nested(&format!("message {}", index + 1), |output| {
            extract_message(message, output)
        });
    }
    Ok(())
}

/// Reads a file that is declared to be one message. Messages after an envelope line are quotations.
pub(super) fn extract_message_file(bytes: &[u8], output: &mut Output) -> Result {
    output.begin_mail_file();
    let bytes = &*normalize_lines(bytes)?;
    if let Some((offset, _)) = find_second_message(bytes)? {
        let mut known = output.record_text(|output| extract_message(bytes, output));
        let (first, quoted) = bytes.split_at(offset);
        // A message without transport headers was pasted, so the first one's escapes apply to it.
        if memchr::memmem::find(&first.to_ascii_lowercase(), b"quoted-printable").is_some()
            && find_headers(quoted, usize::MAX).is_none()
        {
            known += &decode_file(quoted)?;
        }
        output.read_quoted(&known, |output| extract_mbox(quoted, output));
        return Ok(());
    }
    extract_message(bytes, output)
}

/// Reads a file that begins with a message. It may be a mailbox without its first envelope line.
pub(super) fn extract_mail_file(bytes: &[u8], output: &mut Output) -> Result {
    output.begin_mail_file();
    let bytes = &*normalize_lines(bytes)?;
    let Some((_, is_first_multipart)) = find_second_message(bytes)? else {
        return extract_message(bytes, output);
    };
    extract_mbox(bytes, output)?;
    if !is_first_multipart {
        // The first message may only quote the others, which are then in its encoding.
        output.read_quoted(&decode_file(bytes)?, |output| extract_message(bytes, output));
    }
    Ok(())
}

fn extract_message(bytes: &[u8], output: &mut Output) -> Result {
    let bytes = normalize_lines(bytes)?;
    let bytes = &*unescape_sender(strip_emlx_framing(bytes.trim_ascii_start()));
    let header_offset = if has_mail_headers(bytes, 1) { None } else { find_headers(bytes, 1) };
    let (leading, message) = bytes.split_at(header_offset.unwrap_or(0));
    let leading = Vec::from_iter(split_lines(leading).filter(|line| !is_envelope(line))).concat();
    if !leading.trim_ascii().is_empty() {
        output.read_nested("", |output| {
            // A lone line of this form is most likely an envelope.
            output.is_alternative |=
                leading.starts_with(b"From ") && split_lines(&leading).count() == 1;
            extract_undeclared_text(&leading, output)
        });
    }
    if !message.is_empty() && headers::split_headers(message).0.is_empty() {
        output.add_syntax_warning(
            "the message has no headers, so its sender, date and encoding are unknown",
        );
    }
    extract_entity(&attach_envelope(strip_envelope(bytes).0, message), "text/plain", output)
}

/// Reads text that may be a message, and also indexes every word of its headers.
pub(super) fn extract_text_with_headers(bytes: &[u8], output: &mut Output) -> Result {
    let decoded = decode_file(&normalize_lines(bytes)?)?;
    let text = decoded.trim_start().as_bytes();
    let header_offset = find_headers(text, 1);
    let has_typed_headers = header_offset == Some(0) && !has_mail_headers(text, usize::MAX);
    let lines = normalize_lines(bytes)?;
    let lines = if has_typed_headers { end_typed_headers(lines) } else { lines };
    // The body of each message of a series would be a text with headers again.
    let messages = if output.is_guessed_message { Vec::new() } else { split_messages(&lines)? };
    if header_offset != Some(0) {
        let (leading, headers) = text.split_at(header_offset.unwrap_or(0));
        let is_quotation = output.is_alternative
            || is_quoting_text(leading)
            || messages.len() == 1 && decide_quotation(classify_cover(leading, headers), output);
        output.read_nested("", |output| {
            if messages.len() > 1 && !is_quotation {
                output.begin_member();
            }
            extract_undeclared_text(bytes, output)
        });
        output.read_guessed(&decoded, |output| {
            output.is_quotation |= is_quotation;
            extract_series(&messages, 0, output);
            Ok(())
        });
        return Ok(());
    }
    let is_series =
        messages.len() > 1 && !output.is_alternative && find_second_message(&lines)?.is_none();
    if has_typed_headers && !output.is_alternative {
        // Where such headers end is a guess, so the reading as mail only adds to the plain one.
        output.begin_mail_file();
        output.read_nested("", |output| {
            if is_series {
                output.begin_member();
            }
            text_file::extract_text(bytes, output)
        });
        output.read_guessed(&decoded, |output| {
            if !is_series {
                return extract_mail_file(&lines, output);
            }
            extract_series(&messages, 0, output);
            Ok(())
        });
        return Ok(());
    }
    if is_series {
        let indexed = output.record_text(|output| {
            output.is_guessed_message = true;
            output.begin_member();
            extract_message(&lines, output)
        });
        output.read_guessed(&indexed, |output| {
            extract_series(&messages, 1, output);
            Ok(())
        });
    } else {
        extract_mail_file(bytes, output)?;
    }
    output.is_alternative = true;
    output.add_part(&String::from_utf8_lossy(headers::split_headers(text).0));
    Ok(())
}

/// Reads the `messages` of an export from `first_index`. One may quote the next.
fn extract_series(messages: &[&[u8]], first_index: usize, output: &mut Output) {
    output.is_guessed_message = true;
    for (index, message) in messages.iter().enumerate().skip(first_index) {
        let is_quotation = output.is_quotation
            || index > 0
                && decide_quotation(classify_successor(messages[index - 1], message), output);
        // The first member has the displayed text of all.
        if index > 0 && !is_quotation {
            output.begin_member();
        }
        output.read_nested("", |output| {
            output.is_quotation = is_quotation;
            extract_message(message, output)
        });
    }
}

/// Returns whether the message after `introduction` is read as a quotation, and warns of a guess.
fn decide_quotation(introduction: Introduction, output: &mut Output) -> bool {
    if introduction == Introduction::Possible {
        output.add_syntax_warning(
            "a message that a memo, a reply or a line that ends with a colon may quote is read as a \
             quotation, so its sender, recipients and date are indexed only as words",
        );
    }
    introduction != Introduction::Absent
}

/// Apple Mail stores the length of the message, the message and a property list.
fn strip_emlx_framing(bytes: &[u8]) -> &[u8] {
    let (first_line, message) =
        bytes.split_at(memchr::memchr(b'\n', bytes).map_or(0, |end| end + 1));
    if String::from_utf8_lossy(first_line).trim().parse::<usize>().is_err() {
        return bytes;
    }
    // The length is wrong once line ends were converted.
    let has_property_list = message.trim_ascii_end().ends_with(b"</plist>");
    let end = memchr::memmem::rfind(message, b"<?xml").filter(|_| has_property_list);
    &message[..end.unwrap_or(message.len())]
}

fn extract_undeclared_text(bytes: &[u8], output: &mut Output) -> Result {
    let text = output.decode_text(bytes, None)?;
    output.add_other_decodings(bytes, &text);
    body::extract_plain_text(&text, output)
}

/// Reads a message or a MIME part.
fn extract_entity(bytes: &[u8], default_type: &str, output: &mut Output) -> Result {
    let (header_bytes, body) = headers::split_headers(bytes);
    let header_text = headers::decode_headers(header_bytes, |bytes, charset, text| {
        output.check_charset(bytes, charset, text);
        output.add_other_decodings(bytes, text);
    })?;
    output.add_alternative(&headers::select_typed_lines(&decode_file(header_bytes)?));
    let Some(message) = headers::parse_headers(&header_text) else {
        return match default_type {
            "message/rfc822" => extract_message(body, output),
            _ => extract_undeclared_text(body, output),
        };
    };
    headers::extract_headers(&message, output);
    headers::extract_date(&message, output);
    let legacy_headers = select_legacy_lines(header_bytes);
    let legacy_text = output.decode_text(&legacy_headers, None)?;
    output.add_other_decodings(&legacy_headers, &legacy_text);
    output.is_attachment = true;
    let media_type = get_media_type(&message, default_type);
    let name = &*get_attachment_name(&message);
    if media_type.starts_with("multipart/") {
        let content = decode_transfer_encoding(&message, body, output);
        return extract_multipart(
            &content,
            &media_type,
            get_parameter(&message, "boundary"),
            output,
        );
    }
    if !name.is_empty() && output.is_repeated_attachment(bytes) {
        return Ok(());
    }
    output.add_part(name);
    let label = match name {
        "" if media_type.starts_with("text/") || media_type.starts_with("message/") => {
            String::new()
        }
        "" => format!("attachment of type {media_type}"),
        _ => format_label("attachment", name),
    };
    output.read_nested(&label, |output| {
        output.is_alternative &= name.is_empty();
        if headers::is_content_removed(&message, &media_type, body) {
            output.add_warning(
                "the message does not contain it, because it is stored elsewhere or was removed",
            );
        }
        let content = decode_transfer_encoding(&message, body, output);
        extract_content(&message, &media_type, &content, output)
    });
    Ok(())
}

fn extract_multipart(
    body: &[u8],
    media_type: &str,
    boundary: Option<&str>,
    output: &mut Output,
) -> Result {
    let (parts, is_closed) = find_parts(body, boundary);
    if parts.is_empty() {
        extract_undeclared_text(body, output)?;
        let error = ExtractError::damaged("EML", "the MIME boundary does not occur in the body");
        output.add_syntax_warning(error);
        return Ok(());
    }
    for (index, part) in parts.into_iter().enumerate() {
        output.read_nested("", |output| {
            output.is_alternative |= index > 0 && media_type == "multipart/alternative";
            extract_entity(&body[part], get_default_type(media_type), output)
        });
    }
    if !is_closed && !body.ends_with(b"\n") {
        output.add_syntax_warning("the message may be truncated: it ends inside a MIME part");
    }
    Ok(())
}

fn decode_transfer_encoding<'a>(
    message: &Message,
    body: &'a [u8],
    output: &mut Output,
) -> Cow<'a, [u8]> {
    let (content, remainder) = decode_body(message, body);
    if !remainder.is_empty() {
        output.add_syntax_warning("a MIME part is truncated or wrongly encoded");
        output.add_part(&decode_file(remainder).unwrap_or_default());
    }
    content
}

/// Chooses a parser by the content, because senders mislabel parts.
fn extract_content(
    message: &Message,
    media_type: &str,
    content: &[u8],
    output: &mut Output,
) -> Result {
    let name = &*get_attachment_name(message);
    let charset = get_parameter(message, "charset");
    let is_resource = is_resource(message);
    let subtype = media_type.split_once('/').unwrap_or_default().1.trim_start_matches("x-");
    match (Format::detect(content, name), subtype) {
        (_, "pkcs7-signature" | "pgp-signature" | "applefile") => {}
        (_, "pkcs7-mime" | "pgp-encrypted") => {
            return Err(ExtractError::Encrypted { format: "message" });
        }
        (_, "css" | "javascript" | "woff" | "woff2" | "font-woff") if is_resource => {}
        (Format::Image, _) if is_resource => output.add_picture(content),
        (format, "html" | "xhtml+xml") if format.is_textual() && format != Format::Calendar => {
            html::extract_page(content, charset, output)?
        }
        (Format::Text | Format::Unsupported, "rfc822" | "global") => {
            extract_message(content, output)?
        }
        (Format::EmailOrMbox, "rfc822" | "global") => output.parse_bytes(content, Format::Email)?,
        (format, _) if format == Format::Text || is_body_text(format, media_type, name) => {
            let mut text = output.decode_text(content, charset)?;
            output.add_other_decodings(content, &text);
            if get_parameter(message, "delsp")
                .is_some_and(|value| value.eq_ignore_ascii_case("yes"))
            {
                text = body::join_flowed_lines(&text);
            }
            let result = body::extract_plain_text(&text, output);
            if format != Format::Text {
                output.read_guessed(&text, |output| {
                    extract_detected_format(content, format, charset, output)
                });
            }
            result?;
        }
        (format, _) => extract_detected_format(content, format, charset, output)?,
    }
    Ok(())
}

fn extract_detected_format(
    content: &[u8],
    format: Format,
    charset: Option<&str>,
    output: &mut Output,
) -> Result {
    match format {
        Format::Html => return html::extract_page(content, charset, output),
        Format::Calendar => return calendar::extract_calendar(content, charset, output),
        Format::Xml | Format::Json | Format::TextWithHeaders if charset.is_some() => {
            let text = output.decode_text(content, charset)?;
            output.has_declared_charset = true;
            if text != decode_file(content)? {
                output.read_nested("", |output| output.parse_bytes(text.as_bytes(), format));
                // The file's own declaration may be the right one.
                output.is_alternative = true;
            }
        }
        _ => {}
    }
    output.parse_bytes(content, format)
}

/// A plain text body is displayed as it is. A format that it resembles only adds a reading.
fn is_body_text(format: Format, media_type: &str, name: &str) -> bool {
    format.is_textual() && media_type == "text/plain" && name.is_empty()
}
