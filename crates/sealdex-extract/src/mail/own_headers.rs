//! The headers of a message itself, as a production states them. The search fields also have the
//! recipients that relays record, further spellings, and the headers of attached messages.

use std::io::Read;

use mail_parser::{Address, Header, HeaderName, HeaderValue, Message};
use serde::{Deserialize, Serialize};

use super::addresses::split_mailboxes;
use super::envelope::unescape_sender;
use super::headers::{decode_headers, parse_headers, split_headers};
use crate::mail_syntax::{find_headers, has_mail_headers};
use crate::plain_text::normalize_lines;

/// A longer header section is cut off.
const MAX_HEADER_BYTES: u64 = 16 << 20;

/// The decoded `From`, `To`, `Cc`, `Bcc` and `Subject` of one message.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MessageHeaders {
    /// The mailboxes of those four headers, each as `name <address>` or as one of the two.
    pub mailboxes: [Vec<String>; 4],
    /// Empty if the message has none.
    pub subject: String,
}

pub(super) fn format_mailbox(name: &str, address: &str) -> Option<String> {
    match (name, address) {
        ("", "") => None,
        ("", only) | (only, "") => Some(only.to_owned()),
        _ => Some(format!("{name} <{address}>")),
    }
}

/// Returns `None` if `input` does not start with a message.
pub(super) fn read_mime_headers(
    input: impl Read,
    strip_framing: fn(&[u8]) -> &[u8],
) -> Option<MessageHeaders> {
    let mut bytes = Vec::new();
    input.take(MAX_HEADER_BYTES).read_to_end(&mut bytes).ok()?;
    let bytes = normalize_lines(&bytes).ok()?;
    let bytes = unescape_sender(strip_framing(bytes.trim_ascii_start()));
    let start = if has_mail_headers(&bytes, 1) { None } else { find_headers(&bytes, 1) };
    let message = crate::mail_syntax::strip_envelope(&bytes[start.unwrap_or(0)..]).1;
    let text = decode_headers(split_headers(message).0, |_, _, _| {}).ok()?;
    Some(list_own_headers(&parse_headers(&text)?))
}

pub(super) fn list_own_headers(message: &Message) -> MessageHeaders {
    const NAMES: [HeaderName; 4] =
        [HeaderName::From, HeaderName::To, HeaderName::Cc, HeaderName::Bcc];
    let mut own = MessageHeaders::default();
    for header in message.headers().iter().rev() {
        if let (HeaderName::Subject, HeaderValue::Text(text)) = (&header.name, header.value()) {
            text.trim().clone_into(&mut own.subject);
        }
    }
    for header in message.headers() {
        if let Some(index) = NAMES.iter().position(|name| *name == header.name)
            && let HeaderValue::Address(address) = header.value()
        {
            own.mailboxes[index].extend(list_mailboxes(message, header, address));
        }
    }
    own
}

fn list_mailboxes(message: &Message, header: &Header, address: &Address) -> Vec<String> {
    let range = header.offset_start as usize..header.offset_end as usize;
    let value = String::from_utf8_lossy(message.raw_message.get(range).unwrap_or_default());
    let (segments, written_count) = split_mailboxes(&value);
    let parts = Vec::from_iter(
        address
            .iter()
            .map(|next| (next.name().unwrap_or_default(), next.address().unwrap_or_default())),
    );
    if parts.len() == written_count
        && written_count > 0
        && parts.iter().all(|(_, address)| !address.is_empty())
    {
        return parts
            .into_iter()
            .filter_map(|(name, address)| format_mailbox(name, address))
            .collect();
    }
    // Without a comma the library merges two mailboxes, and at an unquoted one it splits a name.
    let decode_segment = |segment| {
        let header = format!("Subject: {segment}\n\n");
        format_mailbox(parse_headers(&header)?.subject()?.trim(), "")
    };
    segments.into_iter().filter_map(decode_segment).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn headers_have_each_written_mailbox_and_no_other() {
        for (headers, expected) in [
            ("Delivered-To: z@a.example\nTo: b@a.example\nCc: b@a.example", "b@a.example"),
            ("To: Ray, Bob <b@a.example>,\n c@a.example", "Ray, Bob <b@a.example>|c@a.example"),
            ("To: Bob <b@a.example> Cy <c@a.example>", "Bob <b@a.example>|Cy <c@a.example>"),
            (
                "To: =?utf-8?q?Zo=C3=AB?= <z@a.example>\nto: b@a.example",
                "Zoë <z@a.example>|b@a.example",
            ),
            ("To: Bob Ray", "Bob Ray"),
            ("Resent-To: z@a.example", ""),
        ] {
            let message = format!(
                "From a@a.example Tue Mar  4 10:00:00 2031\nFrom: a@a.example\n{headers}\n\
                 Subject: 'Acme', -5%\n\nFrom: e@b.example\nTo: f@b.example\n"
            );
            let own = read_mime_headers(message.as_bytes(), |bytes| bytes).unwrap();
            assert_eq!(own.mailboxes[0], ["a@a.example"]);
            assert_eq!((&*own.mailboxes[1].join("|"), &*own.subject), (expected, "'Acme', -5%"));
        }
    }
}
