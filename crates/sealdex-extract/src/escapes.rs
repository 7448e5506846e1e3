//! Decodes the escape sequences of JSON, XML and spreadsheet strings.

use std::borrow::Cow;
use std::sync::LazyLock;

use html5gum::{Token, Tokenizer};
use regex::{Captures, Regex};
use serde::de::IgnoredAny;

use super::embedded_files::extract_embedded_files;
use super::error::Result;
use super::html::{self, decode_page};
use super::json_runs::join_runs;
use super::output::Output;
use super::plain_text::{decode_alternative, decode_file, decode_stream};

/// Levels of JSON inside the strings of JSON.
const MAX_JSON_DEPTH: usize = 8;

static JSON_ESCAPES: LazyLock<Regex> =
    LazyLock::new(|| compile_pattern(r#"(?:\\u[0-9a-fA-F]{4})+|\\["\\/bfnrt]"#));
/// A string that may hold JSON, or an escape outside one.
static JSON_TOKEN: LazyLock<Regex> = LazyLock::new(|| {
    compile_pattern(&format!(r#""[\[{{](?:[^"\\]|\\.)*"|{}"#, JSON_ESCAPES.as_str()))
});
/// A string, or what lenient parsers ignore: a comment, or a comma before a closing bracket.
static JSON_EXTENSION: LazyLock<Regex> =
    LazyLock::new(|| compile_pattern(r#"("(?:[^"\\]|\\.)*"?)|//.*|/\*(?s:.*?)\*/|,\s*([\]}])"#));
/// References that may be UTF-16 surrogates, or else one entity.
static ENTITY: LazyLock<Regex> = LazyLock::new(|| {
    compile_pattern(
        "(?:&#(?:5[5-7][0-9]{3}|[xX][dD][89a-fA-F][0-9a-fA-F]{2});)+|(&#?[0-9a-zA-Z]{1,32};)",
    )
});
static ESCAPED_UTF8: LazyLock<Regex> =
    LazyLock::new(|| compile_pattern(r"(?:[\u{c2}-\u{f4}][\u{80}-\u{bf}]{1,3})+"));
/// Unlike `<ann@firm.example>` or `a <b and c> d`, a tag has only attributes with values.
static HTML_TAG: LazyLock<Regex> = LazyLock::new(|| {
    compile_pattern(
        r#"(?-u)</?([a-zA-Z][a-zA-Z0-9:]*)(?:\s+[\w:-]+=(?:"+(?u:[^"<>])*"+|'(?u:[^'<>])*'|[\w\#%.-]+))*\s*/?>"#,
    )
});
static TAG: LazyLock<Regex> = LazyLock::new(|| compile_pattern(r"<!\[CDATA\[|\]\]>|<[^<>]*>"));
static CELL_ESCAPE: LazyLock<Regex> = LazyLock::new(|| compile_pattern("_x([0-9a-fA-F]{4})_"));

fn compile_pattern(pattern: &str) -> Regex {
    Regex::new(pattern).expect("the pattern is valid")
}

/// Adds all of a JSON file, which need not be valid. Chat exports also use entities and HTML in its
/// strings, and split a text into runs.
pub(super) fn extract_json(bytes: &[u8], output: &mut Output) -> Result {
    let source = decode_file(bytes)?;
    output.check_charset(bytes, None, &source);
    let (strict_source, is_json) = convert_lenient_json(&source, output);
    decode_stream(bytes, |text, bytes| {
        let alternative = decode_alternative(bytes, text).unwrap_or_default();
        let [literal, decoded_alternative] = [text, &alternative]
            .map(|text| decode_entities(&decode_json_text(text, MAX_JSON_DEPTH)).into_owned());
        let decoded = decode_escaped_utf8(&literal);
        let untagged = remove_html_tags(&decoded);
        let readings = [&*decoded, &literal, &untagged, &decoded_alternative, &alternative];
        match is_json {
            true => output.add_text_with_alternatives(&decoded, &readings[1..4]),
            // In other text, `\t` can be the start of a directory's name.
            false => output.add_text_with_alternatives(text, &readings),
        }
    })?;
    // The parser refuses a lone surrogate.
    let valid_source = JSON_ESCAPES.replace_all(&strict_source, |escape: &Captures| {
        let string = serde_json::Value::from(decode_json_escapes(&escape[0])).to_string();
        string[1..string.len() - 1].to_owned()
    });
    output.add_alternative(&decode_entities(&decode_escaped_utf8(&join_runs(&valid_source))));
    extract_embedded_files(&source, output);
    Ok(())
}

/// Decodes the UTF-8 whose bytes a program has escaped as if each were a character.
fn decode_escaped_utf8(text: &str) -> Cow<'_, str> {
    ESCAPED_UTF8.replace_all(text, |run: &Captures| {
        let bytes = Vec::from_iter(run[0].chars().map(|character| character as u8));
        String::from_utf8(bytes).unwrap_or_else(|_| run[0].to_owned())
    })
}

/// Removes the HTML in the values of another format, in which it may be escaped or only a fragment.
pub(super) fn remove_html_tags(text: &str) -> Cow<'_, str> {
    let untagged = HTML_TAG.replace_all(text, |tag: &Captures| {
        let name = tag[1].to_ascii_lowercase();
        let is_inline = html::INLINE_ELEMENTS.contains(&&*name);
        if is_inline { "" } else { " " }
    });
    match untagged {
        Cow::Owned(untagged) => decode_entities(&untagged).into_owned().into(),
        unchanged => unchanged,
    }
}

/// Returns `text` without comments and trailing commas, and whether that is JSON. If so, adds each
/// comment with a backslash as it is written, since it has no escapes.
fn convert_lenient_json<'a>(text: &'a str, output: &mut Output) -> (Cow<'a, str>, bool) {
    if is_json_prefix(text) {
        return (text.into(), true);
    }
    let mut comments = Vec::new();
    let uncommented = JSON_EXTENSION.replace_all(text, |token: &Captures| {
        let written = &text[token.get_match().range()];
        if written.starts_with('/') {
            comments.extend(Some(written).filter(|comment| comment.contains('\\')));
            return " ";
        }
        written
    });
    let strict = JSON_EXTENSION.replace_all(&uncommented, "$1$2").into_owned();
    let is_json = is_json_prefix(&strict);
    comments.iter().filter(|_| is_json).for_each(|comment| output.add_alternative(comment));
    (strict.into(), is_json)
}

fn decode_json_escapes(text: &str) -> Cow<'_, str> {
    JSON_ESCAPES.replace_all(text, |escape: &Captures| {
        serde_json::from_str(&format!("\"{}\"", &escape[0])).unwrap_or_else(|_| {
            let units =
                escape[0].split("\\u").filter_map(|unit| u16::from_str_radix(unit, 16).ok());
            decode_utf16_units(units)
        })
    })
}

/// A lone surrogate becomes a space.
fn decode_utf16_units(units: impl Iterator<Item = u16>) -> String {
    char::decode_utf16(units).map(|character| character.unwrap_or(' ')).collect()
}

/// Decodes the escapes of `text`, and those of the JSON in its strings, `remaining_depth` levels deep.
fn decode_json_text(text: &str, remaining_depth: usize) -> Cow<'_, str> {
    JSON_TOKEN.replace_all(text, |token: &Captures| {
        let decoded = decode_json_escapes(&token[0]);
        let content = decoded.strip_prefix('"').and_then(|content| content.strip_suffix('"'));
        match content.filter(|content| remaining_depth > 0 && is_json_prefix(content)) {
            Some(content) => format!("\"{}\"", decode_json_text(content, remaining_depth - 1)),
            None => decoded.into_owned(),
        }
    })
}

/// Whether `text` is a sequence of JSON values, of which the last may be truncated.
fn is_json_prefix(text: &str) -> bool {
    let mut values = serde_json::Deserializer::from_str(text).into_iter::<IgnoredAny>();
    values.find_map(|value| value.err()).is_none_or(|error| error.is_eof())
}

/// Adds all of an XML file, and the words and phrases that its tags interrupt.
pub(super) fn extract_xml(bytes: &[u8], output: &mut Output) -> Result {
    let page = decode_page(bytes, output)?;
    add_xml_text(&page, output)?;
    if page.contains("<html") || page.contains("<HTML") {
        output.read_quoted(&TAG.replace_all(&page, " "), |output| {
            html::extract_text(&page, output);
            Ok(())
        });
    }
    extract_embedded_files(&page, output);
    let Some(alternative) = decode_alternative(bytes, &page) else { return Ok(()) };
    output.is_alternative = true;
    add_xml_text(&alternative, output)
}

fn add_xml_text(xml: &str, output: &mut Output) -> Result {
    Ok(decode_stream(xml.as_bytes(), |text, _| {
        let [separated, joined] =
            [" ", ""].map(|gap| decode_entities(&TAG.replace_all(text, gap)).into_owned());
        let decoded = decode_entities(text);
        let untagged = if text.contains("&lt;") { remove_html_tags(&decoded) } else { "".into() };
        output.add_text_with_alternatives(&decoded, &[&separated, &joined, &untagged]);
    })?)
}

pub(super) fn decode_entities(text: &str) -> Cow<'_, str> {
    ENTITY.replace_all(text, |entity: &Captures| {
        if entity.get(1).is_none() {
            let numbers = entity[0].split_terminator(';').map(|reference| &reference["&#".len()..]);
            return decode_utf16_units(numbers.filter_map(|number| {
                let digits = number.strip_prefix(['x', 'X']);
                digits.map_or(number.parse(), |digits| u16::from_str_radix(digits, 16)).ok()
            }));
        }
        // A reference such as `&#146;` is an error, but has a defined meaning.
        let token_count = if entity[0].starts_with("&#") { usize::MAX } else { 1 };
        let decoded = Tokenizer::new(&entity[0]).take(token_count).find_map(|token| match token {
            Ok(Token::String(decoded)) => Some(String::from_utf8_lossy(&decoded).into_owned()),
            _ => None,
        });
        decoded.unwrap_or_else(|| entity[0].to_owned())
    })
}

/// Decodes `_x000D_` and the like (`ST_Xstring` in ECMA-376).
pub(super) fn decode_cell_escapes(text: &str) -> Cow<'_, str> {
    CELL_ESCAPE.replace_all(text, |escape: &Captures| {
        let character = u32::from_str_radix(&escape[1], 16).ok().and_then(char::from_u32);
        character.filter(|character| !character.is_control()).unwrap_or(' ').to_string()
    })
}
