//! The subject, addresses and date of a message.

use std::sync::LazyLock;

use base64::prelude::{BASE64_STANDARD, Engine};
use mail_parser::decoders::base64::base64_decode;
use mail_parser::{Address, DateTime, HeaderName, HeaderValue, Message, MessageParser};
use regex::Regex;

use super::body::decode_quoted_printable;
use crate::extract::error::Result;
use crate::extract::event::Field;
use crate::extract::output::Output;
use crate::extract::plain_text::{decode_file, decode_labeled};
use crate::extract::timestamp::parse_timestamp;

static ENCODED_WORD: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"=\?([!->@-~]+)\?([bBqQ])\?([^?\r\n]*)\?=").expect("the pattern is valid")
});

/// Splits an entity into its headers and its body. Either may be empty.
pub(super) fn split_headers(bytes: &[u8]) -> (&[u8], &[u8]) {
    let mut offset = 0;
    let mut end = 0;
    for line in bytes.split_inclusive(|&byte| byte == b'\n') {
        let name =
            line.iter().position(|&byte| byte == b':').map(|colon| line[..colon].trim_ascii_end());
        let is_header = name.is_some_and(|name| name.iter().all(u8::is_ascii_graphic));
        let is_continuation = offset > 0 && offset == end && matches!(line[0], b' ' | b'\t');
        if matches!(line, b"\n" | b"\r\n") {
            // Lines after the last header belong to a body that lacks its blank line.
            return (&bytes[..end], &bytes[if offset == end { end + line.len() } else { end }..]);
        }
        if offset == 0 && !is_header && !line.starts_with(b"From ") {
            break;
        }
        offset += line.len();
        if is_header || is_continuation {
            end = offset;
        }
    }
    bytes.split_at(end)
}

/// Converts raw 8-bit headers to UTF-8, and merges adjacent encoded words, which senders split even
/// inside a character.
pub(super) fn decode_headers(bytes: &[u8]) -> Result<String> {
    let text = decode_file(bytes)?;
    // Each run has its preceding literal text, its character set and its bytes.
    let mut runs: Vec<(&str, &str, Vec<u8>)> = Vec::new();
    let mut end = 0;
    for captures in ENCODED_WORD.captures_iter(&text) {
        let (_, [charset, encoding, payload]) = captures.extract();
        let decoded = match encoding {
            "b" | "B" => base64_decode(format!("{payload}=").as_bytes()),
            _ => Some(decode_quoted_printable(payload.replace(['_', ' '], "=20").as_bytes())),
        };
        let Some(decoded) = decoded else { continue };
        let literal = &text[end..captures.get_match().start()];
        end = captures.get_match().end();
        match runs.last_mut() {
            // Each word of a stateful encoding ends with its own escape sequence.
            Some(run)
                if literal.trim().is_empty()
                    && run.1.eq_ignore_ascii_case(charset)
                    && !run.2.ends_with(b"\x1b(B") =>
            {
                run.2.extend(decoded);
            }
            _ => runs.push((literal, charset, decoded)),
        }
    }
    let mut merged = String::new();
    for (literal, charset, bytes) in runs {
        let decoded = decode_labeled(&bytes, charset.split('*').next())?;
        merged += &format!("{literal}=?utf-8?b?{}?=", BASE64_STANDARD.encode(decoded));
    }
    Ok(merged + text[end..].trim_end() + "\n\n")
}

/// Leaves dates unparsed: the library's date parser can consume the next header.
pub(super) fn parse_headers(text: &str) -> Option<Message<'_>> {
    static PARSER: LazyLock<MessageParser> = LazyLock::new(|| {
        let parser = MessageParser::new().with_mime_headers().with_address_headers();
        let list_headers = ["Archive", "Help", "Id", "Owner", "Post", "Subscribe", "Unsubscribe"];
        let parser = (list_headers.iter())
            .fold(parser, |parser, name| parser.header_address(format!("List-{name}")));
        parser
            .header_text(HeaderName::Subject)
            .header_text(HeaderName::Comments)
            .default_header_raw()
    });
    PARSER.parse_headers(text)
}

/// Returns the date of sending, or else the one that the first relay recorded.
pub(super) fn find_date(message: &Message) -> Option<DateTime> {
    let stated = ["Date", "Sent"].into_iter().flat_map(|name| list_values(message, name));
    let received = list_values(message, "Received").rev();
    let mut values = stated.chain(received.filter_map(|value| Some(value.rsplit_once(';')?.1)));
    values.find_map(|value| parse_timestamp(value).filter(DateTime::is_valid))
}

pub(super) fn extract_date(message: &Message, output: &mut Output) {
    match (find_date(message), list_values(message, "Date").next()) {
        (None, Some(text)) => output.add_written_date(text),
        (date, _) => output.add_date(date),
    }
}

fn list_values<'a>(
    message: &'a Message,
    name: &'a str,
) -> impl DoubleEndedIterator<Item = &'a str> {
    let headers =
        message.headers().iter().filter(|header| header.name().eq_ignore_ascii_case(name));
    headers.filter_map(|header| header.value().as_text())
}

pub(super) fn extract_headers(message: &Message, output: &mut Output) {
    for header in message.headers() {
        match (&header.name, header.value()) {
            (HeaderName::Subject | HeaderName::Comments, HeaderValue::Text(text)) => {
                output.add_part(text)
            }
            (name, HeaderValue::Address(address)) => extract_addresses(name, address, output),
            _ => {}
        }
    }
}

fn extract_addresses(header: &HeaderName, address: &Address, output: &mut Output) {
    let create_field: Option<fn(String) -> Field> = match header {
        HeaderName::From | HeaderName::Sender | HeaderName::ResentFrom => Some(Field::From),
        HeaderName::To | HeaderName::Cc | HeaderName::Bcc => Some(Field::To),
        HeaderName::ResentTo | HeaderName::ResentCc | HeaderName::ResentBcc => Some(Field::To),
        _ => None,
    };
    for group in address.as_group().unwrap_or_default() {
        output.add_mailbox(group.name.as_deref().unwrap_or_default(), "", create_field);
    }
    for mailbox in address.iter() {
        let name = mailbox.name().unwrap_or_default();
        output.add_mailbox(name, mailbox.address().unwrap_or_default(), create_field);
    }
}
