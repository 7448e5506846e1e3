//! The structure and the transfer encodings of MIME entities.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::LazyLock;

use mail_parser::decoders::base64::base64_decode;
use mail_parser::{Message, MimeHeaders};
use regex::Regex;

use super::body::decode_quoted_printable;
use crate::plain_text::decode_labeled;

pub(crate) fn get_media_type(entity: &Message, default_type: &str) -> String {
    match entity.content_type() {
        Some(value) => format!("{}/{}", value.ctype(), value.subtype().unwrap_or_default()),
        None => default_type.to_owned(),
    }
}

pub(crate) fn get_parameter<'a>(entity: &'a Message, name: &str) -> Option<&'a str> {
    entity.content_type()?.attribute(name)
}

/// Returns the file name of `entity`, or an empty one. The library decodes each section of a continued
/// name (RFC 2231) by itself, although a letter may span two and only the first names the charset.
pub(crate) fn get_attachment_name<'a>(entity: &'a Message) -> Cow<'a, str> {
    static SECTION: LazyLock<Regex> = LazyLock::new(|| {
        let pattern = r#"(?i-u);\s*(?:file)?name\*(\d+)(\*?)\s*=\s*(?u:("[^"]*"|[^;\s]*))"#;
        Regex::new(pattern).expect("the pattern is valid")
    });
    let join_sections = |header| {
        let value = entity.header_raw(header).filter(|value| value.contains("*1"))?;
        let sections = SECTION.captures_iter(value).filter_map(|captures| {
            let (_, [number, marker, text]) = captures.extract();
            Some((number.parse::<u32>().ok()?, (!marker.is_empty(), text.trim_matches('"'))))
        });
        let mut sections = BTreeMap::from_iter(sections).into_values();
        let (_, first) = sections.next().filter(|&(is_encoded, _)| is_encoded)?;
        let [charset, _, first] = Vec::from_iter(first.splitn(3, '\''))[..] else { return None };
        let mut bytes = Vec::new();
        for (is_encoded, text) in [(true, first)].into_iter().chain(sections) {
            match is_encoded {
                true => bytes.extend(percent_encoding::percent_decode_str(text)),
                false => bytes.extend(text.as_bytes()),
            }
        }
        decode_labeled(&bytes, Some(charset)).ok()
    };
    let has_file_name =
        entity.content_disposition().is_some_and(|next| next.has_attribute("filename"));
    let header = if has_file_name { "Content-Disposition" } else { "Content-Type" };
    join_sections(header).map_or(entity.attachment_name().unwrap_or_default().into(), Cow::Owned)
}

/// Returns the type of those parts of a multipart of `media_type` that declare none.
pub(crate) fn get_default_type(media_type: &str) -> &'static str {
    if media_type == "multipart/digest" { "message/rfc822" } else { "text/plain" }
}

/// Whether another part displays `entity`, as a page does its logo.
pub(crate) fn is_resource(entity: &Message) -> bool {
    !entity.content_disposition().is_some_and(|value| value.is_attachment())
        && entity.content_id().or(entity.content_location()).is_some()
}

/// Returns the bytes after each delimiter of a multipart's `body`, and whether the last delimiter closes
/// it. The last range is then the epilogue, to which relays append disclaimers.
pub(crate) fn find_parts(body: &[u8], boundary: Option<&str>) -> (Vec<Range<usize>>, bool) {
    let delimiter = format!("--{}", boundary.unwrap_or_default().trim_end());
    let (mut parts, mut start, mut offset, mut is_closed) = (Vec::new(), None, 0, false);
    for line in body.split_inclusive(|&byte| byte == b'\n') {
        if let Some(suffix @ (b"" | b"--")) = line.trim_ascii().strip_prefix(delimiter.as_bytes()) {
            parts.extend(start.replace(offset + line.len()).map(|start| {
                let part = &body[start..offset];
                let part = part.strip_suffix(b"\n").unwrap_or(part);
                start..start + part.strip_suffix(b"\r").unwrap_or(part).len()
            }));
            is_closed = !suffix.is_empty();
        }
        offset += line.len();
    }
    parts.extend(start.map(|start| start..body.len()));
    (parts, is_closed)
}

/// Returns the content of `entity`, and the end of `body` that is not in its encoding.
pub(crate) fn decode_body<'a>(entity: &Message, body: &'a [u8]) -> (Cow<'a, [u8]>, &'a [u8]) {
    let encoding = entity.content_transfer_encoding().unwrap_or_default().to_ascii_lowercase();
    if encoding.contains("quoted-printable") {
        return (decode_quoted_printable(body).into(), &[]);
    }
    if !encoding.contains("base64") {
        return (body.into(), &[]);
    }
    let is_base64 = |byte: &u8| byte.is_ascii_alphanumeric() || b"+/=".contains(byte);
    let lines = body.split_inclusive(|&byte| byte == b'\n');
    let length = lines
        .take_while(|line| line.trim_ascii().iter().all(is_base64))
        .map(<[u8]>::len)
        .sum::<usize>();
    // Other text can follow the padding on the last line.
    let padded_length = length + body[length..].iter().take_while(|byte| is_base64(byte)).count();
    let is_padded = body[..padded_length].ends_with(b"=");
    let (encoded, remainder) = body.split_at(if is_padded { padded_length } else { length });
    // The padding flushes an incomplete last group.
    (base64_decode(&[encoded, b"="].concat()).unwrap_or_default().into(), remainder)
}
