//! Message bodies that are encoded text: quoted-printable, flowed lines and uuencoded files.

use std::ops::Range;
use std::sync::LazyLock;

use mail_parser::decoders::base64::base64_decode;
use mail_parser::decoders::quoted_printable::quoted_printable_decode_char;
use regex::Regex;

use crate::error::{ExtractError, Result};
use crate::output::Output;
use crate::text_file::add_other_readings;

static UUENCODED_FILE: LazyLock<Regex> = LazyLock::new(|| {
    let classic = r"begin [0-7]{3,4} (.+)\r?\n((?:[ -`]*\r?\n)+)(?:end$)?";
    let base64 = r"begin-base64 [0-7]{3,4} (.+)\r?\n((?:[A-Za-z0-9+/]+=*\r?\n)+)====";
    Regex::new(&format!("(?mR)^(?:{classic}|{base64})")).expect("the pattern is valid")
});

/// Keeps an invalid escape as it is. The library's decoder rejects the whole input.
pub(super) fn decode_quoted_printable(bytes: &[u8]) -> Vec<u8> {
    let mut sections = bytes.split(|&byte| byte == b'=');
    let mut decoded = sections.next().unwrap_or_default().to_vec();
    for section in sections {
        let padding = section.iter().take_while(|byte| b" \t\r".contains(byte)).count();
        let escaped =
            section.first_chunk().and_then(|&[high, low]| quoted_printable_decode_char(high, low));
        let (byte, consumed) = match escaped {
            Some(byte) => (Some(byte), 2),
            None if section.get(padding) == Some(&b'\n') => (None, padding + 1),
            None => (Some(b'='), 0),
        };
        decoded.extend(byte);
        decoded.extend_from_slice(&section[consumed..]);
    }
    decoded
}

/// Returns the location, the name and the bytes of each file that is uuencoded in `text`.
pub(crate) fn list_uuencoded_files(text: &str) -> Vec<(Range<usize>, &str, Vec<u8>)> {
    // The test avoids compiling the pattern for most messages.
    let files = text.contains("begin").then(|| UUENCODED_FILE.captures_iter(text));
    let decoded = files.into_iter().flatten().map(|captures| {
        let (block, [name, lines]) = captures.extract();
        let content = match block.starts_with("begin-base64") {
            true => base64_decode(lines.as_bytes()).unwrap_or_default(),
            false => lines.lines().flat_map(decode_uuencoded_line).collect(),
        };
        (captures.get_match().range(), name.trim(), content)
    });
    decoded.collect()
}

/// Adds a plain text body, and the files that are uuencoded in it.
pub(super) fn extract_plain_text(text: &str, output: &mut Output) -> Result {
    let mut start = 0;
    for (location, name, content) in list_uuencoded_files(text) {
        output.add_text(&text[start..location.start]);
        output.add_file("attachment", name, &content);
        start = location.end;
    }
    output.add_text(&text[start..]);
    add_other_readings(&text[start..], output);
    if text.contains("-----BEGIN PGP MESSAGE-----") {
        return Err(ExtractError::Encrypted { format: "message" });
    }
    if text.contains("must be converted with BinHex") || text.contains("=ybegin line=") {
        output.add_warning("a file in BinHex or yEnc encoding was not decoded");
    }
    Ok(())
}

/// The first character is the number of bytes. Trailing spaces may have been stripped in transit.
fn decode_uuencoded_line(line: &str) -> impl Iterator<Item = u8> {
    let get_digit =
        |index| line.as_bytes().get(index).map_or(0, |byte: &u8| byte.wrapping_sub(b' ') & 63);
    (0..usize::from(get_digit(0))).map(move |index| {
        let first = 1 + index / 3 * 4 + index % 3;
        let shift = 2 + index % 3 * 2;
        get_digit(first) << shift | get_digit(first + 1) >> (6 - shift)
    })
}

/// Joins the lines of a body with `format=flowed; delsp=yes` (RFC 3676, section 4).
pub(super) fn join_flowed_lines(text: &str) -> String {
    let mut joined = String::new();
    let mut flowed_depth = None;
    for line in text.lines() {
        let content = line.trim_start_matches('>');
        let depth = line.len() - content.len();
        let content = content.strip_prefix(' ').unwrap_or(content);
        if flowed_depth == Some(depth) {
            joined.truncate(joined.len() - " \n".len());
            joined.push_str(content);
        } else {
            joined.push_str(line);
        }
        joined.push('\n');
        flowed_depth = (content.ends_with(' ') && content != "-- ").then_some(depth);
    }
    joined
}
