//! The file name in the `Content-Disposition` of an upload's part.

use axum::http::header;
use multer::Field;
use percent_encoding::percent_decode;

use crate::error::ApiError;

/// How browsers, curl and httpx write these characters in a form's file name.
const FILE_NAME_ESCAPES: [(char, &str); 3] = [('"', "%22"), ('\r', "%0D"), ('\n', "%0A")];

/// Returns the name of the file that becomes the document `id`, which is empty if it has none.
/// A name that cannot be read is an error, because a hold on that name would miss the document.
pub(crate) fn read_file_name(field: &Field, id: &str) -> Result<String, ApiError> {
    let disposition = field.headers().get(header::CONTENT_DISPOSITION);
    let disposition = disposition.map_or(&[][..], |value| value.as_bytes());
    let name = match find_parameter(disposition, "filename*") {
        Some(value) => decode_extended_value(value),
        None => {
            let raw_name =
                || str::from_utf8(find_parameter(disposition, "filename").unwrap_or(b"")).ok();
            let is_encoded_word = |name: &str| name.starts_with("=?") && name.ends_with("?=");
            let name = field.file_name().or_else(raw_name).map(|name| decode_file_name(name, id));
            // A client that encodes the name does not encode the ID.
            name.filter(|name| !is_encoded_word(name) || id.ends_with(name))
        }
    };
    name.ok_or_else(|| {
        ApiError::invalid_input(
            "the name of `file` cannot be decoded; send it as UTF-8 in `filename`, in \
             `filename*=UTF-8''NAME` or in the field `file_name`",
        )
    })
}

/// Returns the value of the parameter `name` without its quotes. A quoted value can contain `;`.
fn find_parameter<'a>(disposition: &'a [u8], name: &str) -> Option<&'a [u8]> {
    let (mut is_quoted, mut is_escaped) = (false, false);
    let is_separator = |&byte: &u8| {
        is_quoted ^= byte == b'"' && !is_escaped;
        is_escaped = byte == b'\\' && !is_escaped;
        byte == b';' && !is_quoted
    };
    disposition.split(is_separator).find_map(|parameter| {
        let (key, value) = parameter.split_at(parameter.iter().position(|&byte| byte == b'=')?);
        let value = value[1..].trim_ascii();
        let unquoted = value.strip_prefix(b"\"").and_then(|rest| rest.strip_suffix(b"\""));
        key.trim_ascii().eq_ignore_ascii_case(name.as_bytes()).then_some(unquoted.unwrap_or(value))
    })
}

/// Decodes `CHARSET'LANGUAGE'NAME` of RFC 5987.
fn decode_extended_value(value: &[u8]) -> Option<String> {
    let mut parts = value.splitn(3, |&byte| byte == b'\'');
    let (charset, bytes) = (parts.next()?, percent_decode(parts.nth(1)?));
    match &*charset.to_ascii_lowercase() {
        b"utf-8" => String::from_utf8(bytes.collect()).ok(),
        b"iso-8859-1" => Some(bytes.map(char::from).collect()),
        _ => None,
    }
}

/// Clients do not escape `%`, so the end of the document's `id` decides if it spells the same name.
/// Otherwise only `%22` is decoded, unless `name` has another escape, as one from a URL does.
fn decode_file_name<'a>(name: &'a str, id: &str) -> String {
    // Returns the rest of `text`, if it ends with `character` as a client writes it.
    let strip_character = |text: &'a str, character: char| match FILE_NAME_ESCAPES
        .iter()
        .find(|(escaped, _)| *escaped == character)
    {
        Some((_, escape)) => text.strip_suffix(escape),
        None => text.strip_suffix(character),
    };
    let mut rest = name;
    for (index, character) in id.char_indices().rev() {
        match strip_character(rest, character) {
            Some("") => return id[index..].to_owned(),
            Some(shorter) => rest = shorter,
            None => break,
        }
    }
    let decoded = name.replace("%22", "\"");
    let is_escape = |bytes: &[u8]| bytes[0] == b'%' && bytes[1..].iter().all(u8::is_ascii_hexdigit);
    if decoded.as_bytes().windows(3).any(is_escape) { name.to_owned() } else { decoded }
}
