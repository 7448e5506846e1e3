//! Streams the messages of a mailbox, and turns each into a named EML file.

use std::io::Read;

use mail_parser::DateTime;
use serde::{Deserialize, Serialize};

use super::content_length::SectionJoiner;
use crate::error::{ExtractError, Result};
use crate::limits::MAX_FILE_BYTES;
use crate::mail::envelope::{attach_envelope, unescape_sender};
use crate::mail::headers::{decode_headers, find_header_date, parse_headers, split_headers};
use crate::mail::identity::{hash_delivery, strip_quoting};
use crate::mail_syntax::{
    find_headers, find_separators, get_header_name, has_content, split_lines,
    starts_with_separator, strip_envelope,
};
use crate::plain_text::transcode_utf16;

const READ_BYTES: u64 = 1 << 20;
/// What follows a `From ` line within this distance decides whether it begins a message.
const LOOKAHEAD_BYTES: usize = 64 << 10;
const SEPARATOR_PREFIX: &[u8] = b"From ";
/// Each part of a concatenated file may begin with it.
const BYTE_ORDER_MARK: &[u8] = b"\xef\xbb\xbf";
const HASH_DIGITS: usize = 16;

/// The folder of a message, or its labels in Gmail.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Folders {
    /// An outsider may have chosen them.
    pub names: Vec<String>,
    /// Whether they come from a header that the sender may have written.
    pub is_unverified: bool,
}

/// Passes each message of `input` to `consume_message`, with its envelope line. One that has further
/// such lines in its body comes with the pieces that they begin.
pub(super) fn read_messages(
    input: impl Read,
    consume_message: impl FnMut(&[u8], &[&[u8]]) -> Result,
) -> Result {
    let mut joiner = SectionJoiner::new(consume_message);
    let result = read_sections(input, |section| joiner.add_section(section));
    joiner.finish().and(result)
}

/// Passes `input` to `consume_message`, cut before each line that may begin a message.
fn read_sections(input: impl Read, mut consume_message: impl FnMut(&[u8]) -> Result) -> Result {
    let mut input = transcode_utf16(input)?;
    let mut consume_section = |section: &[u8]| -> Result {
        let converted = convert_carriage_returns(section);
        let (section, mut start) = (converted.as_deref().unwrap_or(section), 0);
        let offsets = converted.iter().flat_map(|bytes| find_separators(bytes));
        for end in offsets.chain([section.len()]) {
            if has_content(&section[start..end]) {
                consume_message(&section[start..end])?;
            }
            start = end;
        }
        Ok(())
    };
    let (mut buffer, mut scanned_bytes, mut has_bare_carriage_returns) = (Vec::new(), 0, None);
    loop {
        let old_length = buffer.len();
        let result = input.by_ref().take(READ_BYTES).read_to_end(&mut buffer);
        if *has_bare_carriage_returns.get_or_insert_with(|| !buffer.contains(&b'\n')) {
            let line_ends = buffer[old_length..].iter_mut().filter(|byte| **byte == b'\r');
            line_ends.for_each(|byte| *byte = b'\n');
        }
        let is_end = !result.as_ref().is_ok_and(|&count| count as u64 == READ_BYTES);
        let scan_end = if is_end { buffer.len() } else { buffer.len() - LOOKAHEAD_BYTES };
        let mut start = 0;
        for distance in memchr::memmem::find_iter(&buffer[scanned_bytes..], SEPARATOR_PREFIX) {
            let offset = scanned_bytes + distance;
            let preceding = &buffer[start..offset];
            let preceding = preceding.strip_suffix(BYTE_ORDER_MARK).unwrap_or(preceding);
            let lookahead = &buffer[offset..buffer.len().min(offset + LOOKAHEAD_BYTES)];
            if offset <= scan_end && preceding.ends_with(b"\n") && starts_with_separator(lookahead)
            {
                consume_section(preceding)?;
                start = offset;
            }
        }
        if is_end {
            consume_section(&buffer[start..])?;
            return result.map(drop).map_err(|error| ExtractError::damaged("mailbox", error));
        }
        buffer.drain(..start);
        scanned_bytes = scan_end - start;
        if buffer.len() as u64 > MAX_FILE_BYTES {
            return Err(ExtractError::TooLarge { limit_bytes: MAX_FILE_BYTES });
        }
    }
}

/// Returns `section` with line feeds in its first line, if that is a series of lines that end in
/// carriage returns, as when an old Macintosh mailbox was appended to another. It is no envelope.
fn convert_carriage_returns(section: &[u8]) -> Option<Vec<u8>> {
    let line = split_lines(section).next()?;
    line.trim_ascii_end().contains(&b'\r').then(|| {
        let converted = line.iter().map(|&byte| if byte == b'\r' { b'\n' } else { byte });
        converted.chain(section[line.len()..].iter().copied()).collect()
    })
}

/// Returns the file name and the bytes of the message in `section`. They lack the envelope line,
/// the escapes of `From ` and the empty line at the end. If the headers have no date or no sender,
/// the envelope line becomes one of them.
pub(super) fn convert_message(section: &[u8]) -> (String, Vec<u8>) {
    let (envelope, message) = strip_envelope(section);
    let message = [&b"\r\n"[..], b"\n"]
        .into_iter()
        .find_map(|line_end| message.strip_suffix(line_end).filter(|rest| rest.ends_with(b"\n")))
        .unwrap_or(message);
    let message = &*unescape_sender(message);
    let (leading, entity) = message.split_at(find_headers(message, 1).unwrap_or(0));
    let (header_bytes, body) = split_headers(entity);
    let date = find_header_date(header_bytes);
    let mut bytes =
        [leading, &attach_envelope(envelope, &entity[..entity.len() - body.len()])].concat();
    for line in split_lines(body) {
        let is_escaped = line[0] == b'>' && strip_quoting(line).starts_with(b"From ");
        bytes.extend(&line[usize::from(is_escaped)..]);
    }
    (
        format_message_name(date.map(|date| date.time), hash_delivery(header_bytes, body), "eml"),
        bytes,
    )
}

/// Returns the file name of the message with `date` and the `hash` of its identity.
pub(super) fn format_message_name(
    date: Option<DateTime>,
    hash: blake3::Hash,
    extension: &str,
) -> String {
    let day = date.map_or("undated".to_owned(), |date| {
        format!("{:04}-{:02}-{:02}", date.year, date.month, date.day)
    });
    format!("{day}-{}.{extension}", &hash.to_hex()[..HASH_DIGITS])
}

/// Returns the labels that Google's export has recorded for `message`. Delivery puts `Received`
/// above all that the sender has written, and the export puts its headers above that. Without
/// `Received`, as in a draft, nothing tells the two apart.
pub(super) fn list_gmail_labels(message: &[u8]) -> Folders {
    let (header_bytes, _) = split_headers(message);
    let lines = &mut split_lines(header_bytes);
    let has_name = |line: &[u8], expected: &[u8]| {
        get_header_name(line).is_some_and(|name| name.eq_ignore_ascii_case(expected))
    };
    let mut local_lines = lines.take_while(|line| !has_name(line, b"received"));
    let Some(first) = local_lines.find(|line| has_name(line, b"x-gmail-labels")) else {
        return Folders::default();
    };
    let folded = lines.take_while(|line| matches!(line[0], b' ' | b'\t'));
    let value = first.splitn(2, |&byte| byte == b':').skip(1).chain(folded);
    let header = [&b"Subject:"[..], &Vec::from_iter(value).concat()].concat();
    let text = decode_headers(&header, |_, _, _| {}).unwrap_or_default();
    let list = parse_headers(&text)
        .and_then(|parsed| Some(parsed.subject()?.to_owned()))
        .unwrap_or_default();
    let mut is_quoted = false;
    let labels = list.split(|next| {
        is_quoted ^= next == '"';
        next == ',' && !is_quoted
    });
    Folders {
        names: labels.map(|label| label.trim().trim_matches('"').to_owned()).collect(),
        is_unverified: !split_lines(header_bytes).any(|line| has_name(line, b"received")),
    }
}
