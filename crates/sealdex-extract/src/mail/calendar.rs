//! The properties of iCalendar and vCard files.

use mail_parser::decoders::base64::base64_decode;

use super::body::decode_quoted_printable;
use crate::error::Result;
use crate::html;
use crate::mail_syntax::split_lines;
use crate::output::Output;
use crate::plain_text::{decode_labeled, normalize_lines, select_legacy_lines};

/// Properties that hold identifiers and settings.
const TECHNICAL_PROPERTIES: [&str; 8] =
    ["BEGIN", "END", "VERSION", "PRODID", "UID", "CALSCALE", "TRANSP", "METHOD"];
/// The prefix of a line in which its encoding is looked for while it is unfolded.
const MAX_HEADING_BYTES: usize = 512;

/// A line of the form `NAME;KEY=VALUE:value`.
#[derive(Default)]
struct Property<'a> {
    name: &'a str,
    parameters: Vec<&'a str>,
    value: &'a str,
}

impl<'a> Property<'a> {
    fn parse_line(line: &'a str) -> Self {
        // Each of several concatenated files can begin with a byte order mark.
        let line = line.trim_start_matches('\u{feff}');
        let colon = find_unquoted(line, ':').next().or_else(|| line.find(':'));
        let Some(colon) = colon else { return Self { value: line, ..Self::default() } };
        let mut start = 0;
        let ends = find_unquoted(&line[..colon], ';').chain([colon]);
        let mut fields = ends.map(|end| &line[std::mem::replace(&mut start, end + 1)..end]);
        let name = fields.next().unwrap_or_default().trim();
        Self { name, parameters: fields.collect(), value: &line[colon + 1..] }
    }

    fn get_parameter(&self, name: &str) -> Option<&'a str> {
        let mut pairs = self.parameters.iter().filter_map(|parameter| parameter.split_once('='));
        let (_, value) = pairs.find(|(key, _)| key.trim().eq_ignore_ascii_case(name))?;
        Some(value.trim_matches([' ', '"']))
    }

    /// vCard 2.1 can omit `ENCODING=`.
    fn has_encoding(&self, encoding: &str) -> bool {
        let mut values = self.parameters.iter().copied().chain(self.get_parameter("ENCODING"));
        values.any(|value| value.trim().eq_ignore_ascii_case(encoding))
    }
}

/// Returns the offsets of `delimiter` outside quotation marks.
fn find_unquoted(text: &str, delimiter: char) -> impl Iterator<Item = usize> {
    let mut is_quoted = false;
    text.char_indices().filter_map(move |(offset, character)| {
        is_quoted ^= character == '"';
        (character == delimiter && !is_quoted).then_some(offset)
    })
}

/// Joins the lines of each property. A line may be folded inside a character.
fn unfold_lines(bytes: &[u8], keeps_space: bool) -> Vec<u8> {
    let mut unfolded = Vec::new();
    let mut start = 0;
    for line in split_lines(bytes).map(|line| line.strip_suffix(b"\n").unwrap_or(line)) {
        let line = line.strip_suffix(b"\r").unwrap_or(line);
        let heading = &unfolded[start..unfolded.len().min(start + MAX_HEADING_BYTES)];
        if unfolded.ends_with(b"=")
            && Property::parse_line(&String::from_utf8_lossy(heading))
                .has_encoding("quoted-printable")
        {
            unfolded.pop();
            unfolded.extend(line);
        } else if let [b' ' | b'\t', continuation @ ..] = line {
            unfolded.extend(if keeps_space { line } else { continuation });
        } else {
            unfolded.extend((!unfolded.is_empty()).then_some(b'\n'));
            start = unfolded.len();
            unfolded.extend(line);
        }
    }
    unfolded
}

/// Adds each property of an iCalendar or vCard file as a part.
pub(crate) fn extract_calendar(bytes: &[u8], charset: Option<&str>, output: &mut Output) -> Result {
    let folded = normalize_lines(bytes)?;
    let bytes = unfold_lines(&folded, false);
    let text = decode_labeled(&bytes, charset)?;
    let legacy_lines = select_legacy_lines(&bytes);
    let has_charset =
        |line: &[u8]| memchr::memmem::find(&line.to_ascii_uppercase(), b";CHARSET=").is_some();
    if legacy_lines.is_empty() || !split_lines(&legacy_lines).all(has_charset) {
        output.check_charset(&bytes, charset, &text);
    }
    output.add_other_decodings(&legacy_lines, &decode_labeled(&legacy_lines, charset)?);
    // vCard 2.1 folds a line at an existing space, but many programs insert one regardless.
    let spaced_text = match text.contains("VERSION:2.1") {
        true => decode_labeled(&unfold_lines(&folded, true), charset)?,
        false => String::new(),
    };
    let (mut raw_lines, mut spaced_lines) = (split_lines(&bytes), spaced_text.lines());
    let mut depth = 0_usize;
    for line in text.lines() {
        let raw_line = raw_lines.next().unwrap_or_default();
        let spaced_line = spaced_lines.next().unwrap_or(line);
        let property = Property::parse_line(line);
        match property.name.to_ascii_uppercase().as_str() {
            "BEGIN" => depth += 1,
            // One of several concatenated files can lack its last line end.
            "END" if depth > 0 && property.value.to_ascii_uppercase().contains("BEGIN:") => {}
            "END" if depth > 0 => depth -= 1,
            // Plain text can follow a pasted card or event.
            _ if depth == 0 => output.add_text(&format!("{line}\n")),
            name if TECHNICAL_PROPERTIES.contains(&name) => {}
            _ if property.has_encoding("b") || property.has_encoding("base64") => {
                extract_binary_value(&property, output)
            }
            _ => {
                let declared = property.get_parameter("CHARSET").filter(|_| !raw_line.is_ascii());
                let recoded =
                    declared.map(|_| output.decode_text(raw_line, declared)).transpose()?;
                let lines = [recoded.as_deref().unwrap_or(line), line, spaced_line];
                for (index, line) in
                    indexmap::IndexSet::from(lines.map(str::trim_end)).iter().enumerate()
                {
                    output.read_nested("", |output| {
                        output.is_alternative |= index > 0;
                        extract_text_value(&Property::parse_line(line), output)
                    });
                }
            }
        }
    }
    Ok(())
}

fn extract_binary_value(property: &Property, output: &mut Output) {
    let content = base64_decode(property.value.as_bytes()).unwrap_or_default();
    let name = property.get_parameter("X-FILENAME").unwrap_or_default();
    match property.name.to_ascii_uppercase().as_str() {
        "ATTACH" | "NOTE" | "DESCRIPTION" | "SUMMARY" | "LABEL" | "FN" | "N" | "ORG" => {
            output.add_file("attachment", name, &content)
        }
        _ => output.add_picture(&content),
    }
}

fn extract_text_value(property: &Property, output: &mut Output) -> Result {
    for name in ["CN", "LABEL", "X-ADDRESS", "X-TITLE"] {
        let value = property.get_parameter(name).unwrap_or_default();
        // RFC 6868 defines `^n`.
        output.add_part(&decode_escapes(&value.replace("^n", "\n")));
    }
    let mut value = property.value.to_owned();
    if property.has_encoding("quoted-printable") {
        let bytes = decode_quoted_printable(value.as_bytes());
        value = output.decode_text(&bytes, property.get_parameter("CHARSET"))?;
        output.add_other_decodings(&bytes, &value);
    }
    match property.get_parameter("FMTTYPE") {
        Some("text/html") => html::extract_text(&decode_escapes(&value), output),
        _ => output.add_part(&decode_escapes(&value)),
    }
    Ok(())
}

fn decode_escapes(value: &str) -> String {
    let decode_section = |section: &str| {
        section.replace("\\n", "\n").replace("\\N", "\n").replace("\\,", ",").replace("\\;", ";")
    };
    value.split("\\\\").map(decode_section).collect::<Vec<_>>().join("\\")
}
