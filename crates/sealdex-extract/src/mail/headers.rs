//! The subject, addresses and date of a message.

use std::sync::LazyLock;

use base64::prelude::{BASE64_STANDARD, Engine};
use mail_parser::decoders::base64::base64_decode;
use mail_parser::{Addr, Address, HeaderName, HeaderValue, Message, MessageParser, MimeHeaders};
use regex::Regex;

use super::addresses::{list_obscured_addresses, split_mailboxes};
use super::body::decode_quoted_printable;
use crate::error::Result;
use crate::event::Field;
use crate::mail_syntax::{
    ENVELOPE_HEADER, get_envelope_date, get_header_name, has_mail_headers, is_envelope,
};
use crate::output::Output;
use crate::plain_text::decode_labeled;
use crate::timestamp::{WrittenDate, parse_timestamp};
use sealdex_text::PART_SEPARATOR;

const INDEXED_HEADERS: [&str; 7] = ["subject", "comments", "from", "sender", "to", "cc", "bcc"];
/// The headers without a hyphen in their name that programs write.
const TECHNICAL_HEADERS: [&str; 14] = [
    "acceptlanguage",
    "autocrypt",
    "date",
    "face",
    "importance",
    "lines",
    "msip_labels",
    "path",
    "precedence",
    "priority",
    "received",
    "references",
    "status",
    "xref",
];

/// Recipients that a relay records, who may be in no other header.
const DELIVERY_HEADERS: [&str; 8] = [
    "Apparently-To",
    "Delivered-To",
    "Envelope-To",
    "X-Apparently-To",
    "X-Delivered-To",
    "X-Envelope-To",
    "X-Original-To",
    "X-Rcpt-To",
];
/// Where archives and Exchange keep the recipients of blind copies.
const BLIND_COPY_HEADERS: [&str; 2] = ["X-Bcc", "X-MS-Exchange-Organization-BCC"];
/// The labels that a person gave the message, with commas between them.
const LABEL_HEADERS: [&str; 5] =
    ["Keywords", "X-Gmail-Labels", "X-Keywords", "X-Label", "X-Mozilla-Keys"];

static ENCODED_WORD: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"=\?([!->@-~]+)\?([bBqQ])\?([^?\r\n]*)\?=").expect("the pattern is valid")
});

/// Splits an entity into its headers and its body. Either may be empty.
pub(crate) fn split_headers(bytes: &[u8]) -> (&[u8], &[u8]) {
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
/// inside a character. `check_run` gets the bytes, character set and text of each merged run.
pub(crate) fn decode_headers(
    bytes: &[u8],
    mut check_run: impl FnMut(&[u8], Option<&str>, &str),
) -> Result<String> {
    let is_iso_2022 = bytes.is_ascii() && memchr::memmem::find(bytes, b"\x1b$").is_some();
    let charset = is_iso_2022.then_some("iso-2022-jp");
    let text = decode_labeled(bytes, charset)?;
    if is_iso_2022 {
        check_run(bytes, charset, &text);
    }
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
    // The library would put a space between an encoded word and the letters around it.
    let is_letter = |next: char| next.is_alphanumeric() || "'-".contains(next);
    let next_literals = Vec::from_iter(runs.iter().skip(1).map(|run| run.0).chain([&text[end..]]));
    let (mut merged, mut word, mut suffix_bytes) = (String::new(), String::new(), 0);
    let run_count = runs.len();
    for (index, (literal, charset, bytes)) in runs.into_iter().enumerate() {
        let charset = charset.split('*').next();
        let decoded = decode_labeled(&bytes, charset)?;
        check_run(&bytes, charset, &decoded);
        let (literal, next_literal) = (&literal[suffix_bytes..], next_literals[index]);
        let (outside, prefix) = literal.split_at(literal.trim_end_matches(is_letter).len());
        suffix_bytes = next_literal.len() - next_literal.trim_start_matches(is_letter).len();
        merged += outside;
        word.extend([prefix, &decoded, &next_literal[..suffix_bytes]]);
        if suffix_bytes < next_literal.len() || index + 1 == run_count {
            merged += &format!("=?utf-8?b?{}?=", BASE64_STANDARD.encode(std::mem::take(&mut word)));
        }
    }
    Ok(merged + text[end + suffix_bytes..].trim_end() + "\n\n")
}

/// Leaves dates unparsed: the library's date parser can consume the next header.
pub(crate) fn parse_headers(text: &str) -> Option<Message<'_>> {
    static PARSER: LazyLock<MessageParser> = LazyLock::new(|| {
        let parser = MessageParser::new().with_mime_headers().with_address_headers();
        let list_headers = ["Archive", "Help", "Id", "Owner", "Post", "Subscribe", "Unsubscribe"];
        let parser = (list_headers.iter())
            .fold(parser, |parser, name| parser.header_address(format!("List-{name}")));
        let parser = (DELIVERY_HEADERS.iter().chain(&BLIND_COPY_HEADERS))
            .fold(parser, |parser, &name| parser.header_address(name));
        let parser = LABEL_HEADERS.iter().fold(parser, |parser, &name| parser.header_text(name));
        parser
            .header_text(HeaderName::Subject)
            .header_text(HeaderName::Comments)
            .default_header_raw()
    });
    PARSER.parse_headers(text)
}

/// Returns the date of sending, or else the one that the first relay or the mailbox recorded.
pub(super) fn find_date(message: &Message) -> Option<WrittenDate> {
    let stated = ["Date", "Sent"].into_iter().flat_map(|name| list_values(message, name));
    let received = list_values(message, "Received").rev();
    let relayed = received.filter_map(|value| Some(value.rsplit_once(';')?.1));
    let mut values = stated
        .chain(relayed)
        .chain(list_values(message, ENVELOPE_HEADER).filter_map(get_envelope_date));
    values.find_map(|value| parse_timestamp(value).filter(|date| date.time.is_valid()))
}

/// Like [`find_date`], for unparsed headers.
pub(crate) fn find_header_date(header_bytes: &[u8]) -> Option<WrittenDate> {
    find_date(&parse_headers(&decode_headers(header_bytes, |_, _, _| {}).ok()?)?)
}

pub(super) fn extract_date(message: &Message, output: &mut Output) {
    // Only a message that dates its document needs a warning for Outlook's `Sent`.
    let sent = list_values(message, "Sent").filter(|_| !output.is_attachment);
    let written = list_values(message, "Date").chain(sent).next();
    match (find_date(message), written) {
        (None, Some(text)) => output.add_written_date(text),
        (date, _) => output.add_date(date),
    }
    if output.is_attachment || output.is_quotation {
        return;
    }
    let mut dates = Vec::from_iter(list_values(message, "Date").filter_map(parse_timestamp));
    dates.dedup_by_key(|date| (date.time.year, date.time.month, date.time.day));
    if dates.len() > 1 && output.is_guessed_message {
        // The first date is that of a cover sheet directly above the message.
        for date in dates {
            output.begin_member();
            output.add_date(Some(date));
        }
    } else if dates.len() > 1 {
        output.add_warning("the headers state several dates, of which only the first is indexed");
    }
}

/// Whether a MIME part only stands for content that a mail program keeps elsewhere or has deleted.
pub(crate) fn is_content_removed(part: &Message, media_type: &str, body: &[u8]) -> bool {
    let stated_size = list_values(part, "X-Apple-Content-Length").next();
    let stated_size = stated_size.or_else(|| part.content_disposition()?.attribute("size"));
    ["message/external-body", "text/x-moz-deleted"].contains(&media_type)
        || list_values(part, "X-Mozilla-Altered").next().is_some()
        || body.trim_ascii().is_empty()
            && stated_size.is_some_and(|size| size.trim().parse().is_ok_and(|size: u64| size > 2))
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
            (HeaderName::Subject, HeaderValue::Text(text)) => output.add_subject(text),
            (HeaderName::Comments, HeaderValue::Text(text)) => output.add_part(text),
            (name, HeaderValue::Text(labels)) if is_among(name, &LABEL_HEADERS) => {
                labels.split(',').for_each(|label| output.add_alternative(label))
            }
            (name, HeaderValue::Address(address)) if is_among(name, &DELIVERY_HEADERS) => {
                let addresses = address.iter().filter_map(Addr::address);
                for address in addresses.filter(|address| !is_recipient(message, address)) {
                    output.add_other_mailbox(address, Some(Field::To));
                }
            }
            (name, HeaderValue::Address(address)) => {
                let range = header.offset_start as usize..header.offset_end as usize;
                let value = message.raw_message.get(range).unwrap_or_default();
                extract_addresses(name, address, &String::from_utf8_lossy(value), output)
            }
            _ => {}
        }
    }
    if message.from().is_none() {
        let senders =
            list_values(message, ENVELOPE_HEADER).filter_map(|line| line.split(' ').nth(1));
        // Other envelopes have a placeholder, such as `MAILER-DAEMON` or `1794@xxx`.
        for sender in senders
            .filter(|sender| sender.split_once('@').is_some_and(|(_, domain)| domain.contains('.')))
        {
            output.add_other_mailbox(sender, Some(Field::From));
        }
    }
}

fn is_among(name: &HeaderName, names: &[&str]) -> bool {
    names.iter().any(|other| name.as_str().eq_ignore_ascii_case(other))
}

fn is_recipient(message: &Message, address: &str) -> bool {
    [message.to(), message.cc(), message.bcc()]
        .into_iter()
        .flatten()
        .any(|list| list.contains(address))
}

/// Returns the lines among `headers` that a person may have typed, and that are not indexed
/// otherwise: the heading of a memo, or a body that lacks its empty line.
pub(super) fn select_typed_lines(headers: &str) -> String {
    let is_stored = has_mail_headers(headers.as_bytes(), usize::MAX);
    let mut text = String::new();
    let mut is_selected = false;
    for line in headers.split_inclusive('\n') {
        if !line.starts_with([' ', '\t']) {
            let name = get_header_name(line.as_bytes()).unwrap_or_default().to_ascii_lowercase();
            let is_among = |names: &[&str]| names.iter().any(|other| other.as_bytes() == name);
            let is_technical = name.contains(&b'-') || is_among(&TECHNICAL_HEADERS);
            is_selected = !(is_among(&INDEXED_HEADERS)
                || is_among(&["content-disposition", "content-id", "x-from-line"])
                || is_stored && is_technical
                || is_envelope(line.as_bytes()));
        }
        match is_selected {
            true => text.push_str(line),
            false => text.push(PART_SEPARATOR),
        }
    }
    text.trim_matches(PART_SEPARATOR).to_owned()
}

fn extract_addresses(header: &HeaderName, address: &Address, value: &str, output: &mut Output) {
    let create_field: Option<fn(String) -> Field> = match header {
        HeaderName::From | HeaderName::Sender | HeaderName::ResentFrom => Some(Field::From),
        HeaderName::To | HeaderName::ResentTo => Some(Field::To),
        HeaderName::Cc | HeaderName::ResentCc => Some(Field::Cc),
        HeaderName::Bcc | HeaderName::ResentBcc => Some(Field::Bcc),
        _ if is_among(header, &BLIND_COPY_HEADERS) => Some(Field::Bcc),
        _ => None,
    };
    for group in address.as_group().unwrap_or_default() {
        output.add_mailbox(group.name.as_deref().unwrap_or_default(), "", create_field);
    }
    let mut has_bare_name = false;
    let mut address_count = 0;
    for mailbox in address.iter() {
        let address = mailbox.address().unwrap_or_default();
        has_bare_name |= address.is_empty();
        address_count += usize::from(!address.is_empty());
        output.add_mailbox(mailbox.name().unwrap_or_default(), address, create_field);
    }
    for address in list_obscured_addresses(value) {
        output.add_other_mailbox(&address, create_field);
    }
    // Without a comma the library merges two mailboxes, and at an unquoted one it splits a name.
    let (segments, written_count) = split_mailboxes(value);
    if create_field.is_some() && (has_bare_name || written_count != address_count) {
        for segment in segments {
            let header = format!("Subject: {segment}\n\n");
            let message = parse_headers(&header);
            let mailbox = message.as_ref().and_then(Message::subject).unwrap_or_default();
            output.add_other_mailbox(mailbox, create_field);
        }
    }
}
