//! What a mailbox adds to a message: the envelope line, and the escapes of `From`.

use std::borrow::Cow;

use super::headers::{find_header_date, split_headers};
use crate::mail_syntax::{ENVELOPE_HEADER, has_mail_headers, has_sender, split_lines};

/// Returns `message` with its `envelope` line as a header, if it has no other date or no sender.
pub(crate) fn attach_envelope<'a>(envelope: &[u8], message: &'a [u8]) -> Cow<'a, [u8]> {
    let header_bytes = split_headers(message).0;
    if envelope.is_empty()
        || header_bytes.is_empty()
        || has_sender(message) && find_header_date(header_bytes).is_some()
    {
        return message.into();
    }
    [ENVELOPE_HEADER.as_bytes(), b": ", envelope, message].concat().into()
}

/// Restores the header `From:` that a program has escaped like a line of the body.
pub(crate) fn unescape_sender(message: &[u8]) -> Cow<'_, [u8]> {
    let (mut offset, mut escape, mut has_headers) = (0, None, false);
    for line in split_lines(message).take_while(|line| !line.trim_ascii().is_empty()) {
        match line {
            _ if has_sender(line) => return message.into(),
            [b'>', unescaped @ ..] if has_sender(unescaped) => escape = escape.or(Some(offset)),
            _ => has_headers |= has_mail_headers(line, 1),
        }
        offset += line.len();
    }
    match escape.filter(|_| has_headers) {
        Some(offset) => [&message[..offset], &message[offset + 1..]].concat().into(),
        None => message.into(),
    }
}
