//! The readings of a plain text file: as it is written, and as other programs display it.

use std::borrow::Cow;
use std::io::Read;
use std::sync::LazyLock;

use regex::{Captures, Regex, bytes};

use super::delimited::separate_fields;
use super::error::Result;
use super::escapes::{decode_entities, remove_html_tags};
use super::line_numbers::list_unnumbered_readings;
use super::load_file::remove_qualifiers;
use super::output::Output;
use super::pagination::{join_text_pages, join_wrapped_lines};
use super::plain_text::{decode_alternative, decode_stream, decode_utf16, is_truncated_utf8};
use sealdex_text::PART_SEPARATOR;

/// The end of a chunk that is repeated before the next, for the readings that span both.
const CARRIED_BYTES: usize = 2048;
/// Fewer undecodable characters can be stray ones in a short text.
const MIN_BINARY_REPLACEMENTS: usize = 32;

/// The control sequences of ECMA-48. Those that end in `m` or `K` do not move the cursor.
static TERMINAL_CODE: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"(?:\x1b\(B)?\x1b\[[0-?]*[ -/]*([@-~])").expect("the pattern is valid")
});

/// A backslash escape of Markdown, or Word's non-breaking or optional hyphen inside a word.
static ESCAPE: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"\\[!-/:-@\[\]-`{-~]|[\x1e\x1f]").expect("the pattern is valid"));

/// UTF-16LE in an alphabetic script, as PowerShell appends it to a file in another encoding.
static UTF16_RUN: LazyLock<bytes::Regex> = LazyLock::new(|| {
    bytes::Regex::new(r"(?s-u)(?:[^\x00]\x00|[^\x00][\x01-\x06]|[\x13-\x1e\xac]\x20){4,}")
        .expect("the pattern is valid")
});

pub(super) fn extract_text(input: impl Read, output: &mut Output) -> Result {
    let mut context = String::new();
    let mut is_truncated = false;
    let mut is_undecodable = false;
    decode_stream(input, |written, bytes| {
        is_truncated = is_truncated_utf8(bytes);
        is_undecodable |= has_many_replacements(written);
        output.check_charset(bytes, None, written);
        let displayed = remove_terminal_codes(written);
        let decodings = decode_alternative(bytes, written).unwrap_or_default();
        let [(text, ambiguous_lines), (decodings, _)] =
            [&*displayed, &decodings].map(separate_fields);
        output.add_text(&text);
        context.drain(..context.ceil_char_boundary(context.len().saturating_sub(CARRIED_BYTES)));
        context.drain(..context.find(char::is_whitespace).unwrap_or(context.len()));
        context.push_str(&text);
        let mut readings = list_readings(&context);
        readings.extend(decodings.split(PART_SEPARATOR).flat_map(list_readings));
        readings.push(remove_terminal_codes(&decodings).into_owned());
        readings.push(ambiguous_lines.join(&PART_SEPARATOR.to_string()));
        if let Cow::Owned(_) = displayed {
            readings.push(TERMINAL_CODE.replace_all(written, " ").into_owned());
        }
        if bytes.contains(&0) {
            let runs = UTF16_RUN.find_iter(bytes).map(|run| decode_utf16(run.as_bytes()));
            readings.push(Vec::from_iter(runs).join(&PART_SEPARATOR.to_string()));
        }
        output.add_new_passages(&context, &Vec::from_iter(readings.iter().map(String::as_str)));
    })?;
    if is_truncated {
        output.add_warning("the text ends inside a UTF-8 character, and may be truncated");
    }
    if is_undecodable {
        output.add_warning("over 2% of the characters cannot be decoded; the file may be binary");
    }
    Ok(())
}

/// Compressed data that starts like UTF-16 decodes to about 3% U+FFFD, and has no control characters.
fn has_many_replacements(text: &str) -> bool {
    let replacement_count = text.matches(char::REPLACEMENT_CHARACTER).count();
    replacement_count >= MIN_BINARY_REPLACEMENTS && replacement_count * 50 > text.chars().count()
}

/// Adds the other readings of `text`, a mail body or attachment that is already indexed.
pub(super) fn add_other_readings(text: &str, output: &mut Output) {
    let displayed = remove_terminal_codes(text);
    let readings = list_readings(&displayed);
    let readings = readings.iter().map(String::as_str).chain([&*displayed]);
    output.add_new_passages(text, &Vec::from_iter(readings));
}

fn remove_terminal_codes(text: &str) -> Cow<'_, str> {
    TERMINAL_CODE.replace_all(text, |code: &Captures| match &code[1] {
        "m" | "K" => "",
        _ => " ",
    })
}

/// Returns `text` with its escapes decoded, and without line numbers, footers and headers.
fn list_readings(text: &str) -> Vec<String> {
    let mut readings = Vec::new();
    let unescaped = ESCAPE.replace_all(text, |escape: &Captures| {
        let range = escape.get_match().range();
        let is_in_word = text[..range.start].ends_with(char::is_alphanumeric)
            && text[range.end..].starts_with(char::is_alphanumeric);
        match &escape[0] {
            "\x1e" if is_in_word => "-",
            "\x1f" if is_in_word => "",
            _ => text[range].trim_start_matches('\\'),
        }
    });
    let decoded = decode_entities(&unescaped);
    if decoded != text {
        readings.push(decoded.to_string());
    }
    if decoded.contains("</") {
        readings.push(remove_html_tags(&decoded).into_owned());
    }
    readings.extend(remove_qualifiers(&decoded));
    let unnumbered = list_unnumbered_readings(&decoded);
    readings.extend(unnumbered.iter().flat_map(|text| join_wrapped_lines(text)));
    let joins = decoded.split(PART_SEPARATOR).flat_map(join_text_pages);
    readings.push(Vec::from_iter(joins).join(&PART_SEPARATOR.to_string()));
    readings
}
