//! Finds the later messages of a file that is not declared to be a mailbox.
//!
//! Text that only resembles mail, JSON or markup is indexed in both ways. A message that a text or
//! an `.eml` file only quotes supplies words, but no `from:`, `to:` or `date:`. Each message of a
//! text export supplies them, and so does a cover sheet with such headers. An older message after a
//! sentence with a colon, one on the page of a memo, and one in Outlook's layout below a sentence
//! or a later message may be either, and is read as a quotation, with a warning.

use std::borrow::Cow;

use mail_parser::MimeHeaders;
use memchr::memmem;

use super::headers;
use crate::error::Result;
use crate::mail_syntax::{
    Introduction, classify_introduction, classify_leading_lines, find_headers, find_separators,
    get_header_name, has_mail_headers, has_outlook_headers, has_party, has_sender, is_envelope,
    is_quoting_text, split_lines, split_page_lines,
};

/// Returns the offset of the first envelope line, if it follows an empty line outside every MIME
/// part, and whether the message before it has such parts.
pub(crate) fn find_second_message(bytes: &[u8]) -> Result<Option<(usize, bool)>> {
    let has_envelope =
        |&offset: &usize| split_lines(&bytes[offset..]).next().is_some_and(is_envelope);
    let Some(offset) = find_separators(bytes).find(has_envelope) else { return Ok(None) };
    let header_offset = find_headers(&bytes[..offset], 1).unwrap_or(0);
    let (header_bytes, body) = headers::split_headers(&bytes[header_offset..offset]);
    let delimiter = find_closing_delimiter(header_bytes)?;
    let is_closed =
        delimiter.as_ref().is_none_or(|delimiter| memmem::find(body, delimiter).is_some());
    let is_complete = is_closed && (body.ends_with(b"\n\n") || body.ends_with(b"\n\r\n"));
    Ok(is_complete.then_some((offset, delimiter.is_some())))
}

/// Splits a digest or an export before each later block of stored headers with a sender, and of
/// Outlook's at the top of a page, except inside MIME parts. The lines before the first block belong to the first message, unless they are
/// a memo or a cover sheet with headers of its own.
pub(super) fn split_messages(bytes: &[u8]) -> Result<Vec<&[u8]>> {
    let mut messages = Vec::new();
    let (mut start, mut offset, mut has_message) = (0, 0, false);
    while let Some(line) = split_page_lines(&bytes[offset..]).next() {
        if get_header_name(line).is_none() {
            offset += line.len();
            continue;
        }
        let length: usize = iter_header_lines(&bytes[offset..]).map(<[u8]>::len).sum();
        let block = &bytes[offset..offset + length];
        let is_printed = ends_page(&bytes[..offset]) && has_outlook_headers(block);
        if is_printed || has_sender(block) && has_mail_headers(block, usize::MAX) {
            if std::mem::replace(&mut has_message, true) || is_memo(&bytes[..offset]) {
                messages.push(&bytes[start..offset]);
                start = offset;
            }
            if let Some(delimiter) = find_closing_delimiter(block)? {
                let Some(distance) = memmem::find(&bytes[offset + length..], &delimiter) else {
                    break;
                };
                offset += distance;
            }
        }
        offset += length;
    }
    messages.push(&bytes[start..]);
    Ok(messages)
}

/// Whether `line` begins or continues a header.
fn is_header(line: &[u8]) -> bool {
    get_header_name(line).is_some() || is_folded(line)
}

fn is_folded(line: &[u8]) -> bool {
    matches!(line.first(), Some(b' ' | b'\t'))
}

fn iter_header_lines(bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    split_lines(bytes).take_while(|line| is_header(line))
}

/// Ends the typed headers that begin `bytes` before those of another message, if no empty line does.
/// It inserts an empty line before a quotation, and a page break before a stored message.
pub(super) fn end_typed_headers(bytes: Cow<'_, [u8]>) -> Cow<'_, [u8]> {
    let text = bytes.trim_ascii_start();
    let has_name = |line: &[u8], name: &str| {
        get_header_name(line).is_some_and(|other| other.eq_ignore_ascii_case(name.as_bytes()))
    };
    let is_date = |line: &[u8]| has_name(line, "date") || has_name(line, "sent");
    let (mut offset, mut follows_sender, mut follows_date, mut follows_text) =
        (0, false, false, false);
    // A memo can have a line for each of its authors.
    let mut is_in_senders = false;
    for line in split_lines(headers::split_headers(text).0) {
        let (leading, remainder) = text.split_at(offset);
        let (is_named, is_sender) = (get_header_name(line).is_some(), has_name(line, "from"));
        if follows_sender && is_sender || follows_text && is_named && has_sender(remainder) {
            let is_stored = has_mail_headers(remainder, usize::MAX)
                && classify_introduction(leading) != Introduction::Certain;
            let mut block = iter_header_lines(remainder);
            // Without a repeated header, both blocks may be one with an irregular line.
            if follows_sender || is_stored && follows_date && block.any(is_date) {
                let separator: &[u8] = if is_stored { b"\x0c" } else { b"\n" };
                return [leading, separator, remainder].concat().into();
            }
        }
        let continues_senders = is_sender || is_in_senders && is_folded(line);
        follows_sender |= is_in_senders && !continues_senders;
        is_in_senders = continues_senders;
        follows_date |= is_date(line);
        follows_text = !is_header(line) || follows_text && !is_named;
        offset += line.len();
    }
    bytes
}

/// Whether `text` has typed headers that nothing introduces, and an empty line or a page break ends
/// them. Otherwise they belong to the stored headers that follow `text`.
fn is_memo(text: &[u8]) -> bool {
    let is_end = |line: &[u8]| line.trim_ascii().is_empty() || line.ends_with(b"\x0c");
    find_headers(text, 1).is_some_and(|start| {
        !split_page_lines(text).any(|line| has_mail_headers(line, usize::MAX))
            && split_page_lines(&text[start..]).any(is_end)
            && classify_leading_lines(&text[..start]) == Introduction::Absent
    })
}

/// Whether `memo` may quote the message after it on the same page. A mere cover sheet has no sender,
/// recipient or sentence.
fn may_quote_message(memo: &[u8]) -> bool {
    let ends_sentence = memo.trim_ascii_end().last().is_some_and(|last| b".?!".contains(last));
    !ends_page(memo) && (has_party(memo) || ends_sentence || is_quoting_text(memo))
}

fn ends_page(text: &[u8]) -> bool {
    text[text.trim_ascii_end().len()..].contains(&b'\x0c')
}

/// Returns how the `previous` message of a series introduces `message`. No message quotes a later one.
pub(super) fn classify_successor(previous: &[u8], message: &[u8]) -> Introduction {
    let is_later = || Some(find_timestamp(message)? >= find_timestamp(previous)?);
    match classify_introduction(previous) {
        introduction if is_memo(previous) && may_quote_message(previous) => {
            introduction.max(Introduction::Possible)
        }
        Introduction::Possible if is_later() == Some(true) => Introduction::Absent,
        // Outlook's quotation of an earlier message can also begin a page.
        Introduction::Absent
            if !has_mail_headers(message, usize::MAX)
                && has_party(previous)
                && is_later() != Some(true) =>
        {
            Introduction::Possible
        }
        introduction => introduction,
    }
}

fn find_timestamp(message: &[u8]) -> Option<i64> {
    let header_bytes = headers::split_headers(&message[find_headers(message, 2)?..]).0;
    Some(headers::find_header_date(header_bytes)?.time.to_timestamp())
}

fn find_closing_delimiter(header_bytes: &[u8]) -> Result<Option<Vec<u8>>> {
    let header_text = headers::decode_headers(header_bytes, |_, _, _| {})?;
    let message = headers::parse_headers(&header_text);
    let boundary =
        message.as_ref().and_then(|message| message.content_type()?.attribute("boundary"));
    Ok(boundary.map(|boundary| format!("--{}--", boundary.trim_end()).into_bytes()))
}
