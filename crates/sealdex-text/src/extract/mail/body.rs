//! Message bodies that are encoded text: uuencoded files, iCalendar and vCard.

use std::sync::LazyLock;

use mail_parser::decoders::base64::base64_decode;
use mail_parser::decoders::quoted_printable::quoted_printable_decode_char;
use regex::{Regex, bytes};

use crate::extract::error::{ExtractError, Result};
use crate::extract::html;
use crate::extract::output::Output;
use crate::extract::plain_text::{decode_labeled, normalize_lines, select_legacy_lines};

static UUENCODED_FILE: LazyLock<Regex> = LazyLock::new(|| {
    let classic = r"begin [0-7]{3,4} (.+)\r?\n((?:[ -`]*\r?\n)+)(?:end$)?";
    let base64 = r"begin-base64 [0-7]{3,4} (.+)\r?\n((?:[A-Za-z0-9+/]+=*\r?\n)+)====";
    Regex::new(&format!("(?mR)^(?:{classic}|{base64})")).expect("the pattern is valid")
});

static FOLDED_LINE_END: LazyLock<bytes::Regex> =
    LazyLock::new(|| bytes::Regex::new(r"\r?\n[ \t]").expect("the pattern is valid"));

/// Properties that hold identifiers and settings.
const TECHNICAL_PROPERTIES: [&str; 8] =
    ["BEGIN", "END", "VERSION", "PRODID", "UID", "CALSCALE", "TRANSP", "METHOD"];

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

/// Adds a plain text body, and the files that are uuencoded in it.
pub(super) fn extract_plain_text(text: &str, output: &mut Output) -> Result {
    let mut start = 0;
    // The test avoids compiling the pattern for most messages.
    let files = text.contains("begin").then(|| UUENCODED_FILE.captures_iter(text));
    for captures in files.into_iter().flatten() {
        let (block, [name, lines]) = captures.extract();
        let content = match block.starts_with("begin-base64") {
            true => base64_decode(lines.as_bytes()).unwrap_or_default(),
            false => lines.lines().flat_map(decode_uuencoded_line).collect(),
        };
        output.add_text(&text[start..captures.get_match().start()]);
        output.add_file("attachment", name.trim(), &content);
        start = captures.get_match().end();
    }
    output.add_text(&text[start..]);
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

/// Adds each property of an iCalendar or vCard file as a part.
pub(in crate::extract) fn extract_calendar(
    bytes: &[u8],
    charset: Option<&str>,
    output: &mut Output,
) -> Result {
    let bytes = normalize_lines(bytes)?;
    // A line may be folded inside a character.
    let bytes = FOLDED_LINE_END.replace_all(&bytes, b"");
    let text = output.decode_text(&bytes, charset)?;
    let legacy_lines = select_legacy_lines(&bytes);
    output.add_other_decodings(&legacy_lines, &decode_labeled(&legacy_lines, charset)?);
    let mut lines = text.lines();
    let mut depth = 0_usize;
    while let Some(line) = lines.next() {
        let (heading, value) = line.split_once(':').unwrap_or(("", line));
        // Each of several concatenated files can begin with a byte order mark, or lack its last line end.
        let heading = heading.trim_start_matches('\u{feff}');
        match heading.trim().to_ascii_uppercase().as_str() {
            "BEGIN" => depth += 1,
            "END" if depth > 0 && value.to_ascii_uppercase().contains("BEGIN:") => {}
            "END" if depth > 0 => depth -= 1,
            // Plain text can follow a pasted card or event.
            _ if depth == 0 => {
                output.add_text(&format!("{line}\n"));
                continue;
            }
            _ => {}
        }
        let get_parameter = |name: &str| {
            let mut parameters =
                heading.split(';').filter_map(|parameter| parameter.split_once('='));
            parameters.find(|(key, _)| key.eq_ignore_ascii_case(name)).map(|(_, value)| value)
        };
        output.add_part(get_parameter("CN").unwrap_or_default());
        let mut value = value.to_owned();
        match get_parameter("ENCODING").map(str::to_ascii_lowercase).as_deref() {
            _ if TECHNICAL_PROPERTIES.contains(&heading) => continue,
            Some("b" | "base64") => {
                let content = base64_decode(value.as_bytes()).unwrap_or_default();
                match heading.starts_with("ATTACH") {
                    true => output.add_file(
                        "attachment",
                        get_parameter("X-FILENAME").unwrap_or_default(),
                        &content,
                    ),
                    false => output.add_picture(&content),
                }
                continue;
            }
            Some("quoted-printable") => {
                while value.ends_with('=')
                    && let Some(continuation) = lines.next()
                {
                    value.extend(["\n", continuation]);
                }
                let bytes = decode_quoted_printable(value.as_bytes());
                value = output.decode_text(&bytes, get_parameter("CHARSET"))?;
                output.add_other_decodings(&bytes, &value);
            }
            _ => {}
        }
        let unescape = |section: &str| {
            section
                .replace("\\n", "\n")
                .replace("\\N", "\n")
                .replace("\\,", ",")
                .replace("\\;", ";")
        };
        let value = value.split("\\\\").map(unescape).collect::<Vec<_>>().join("\\");
        match get_parameter("FMTTYPE") {
            Some("text/html") => html::extract_text(&value, output),
            _ => output.add_part(&value),
        }
    }
    Ok(())
}
