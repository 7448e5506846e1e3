//! Text in the binary records of DOC, XLS and PPT files that `office_oxide` omits.

use std::iter;
use std::sync::LazyLock;

use indexmap::IndexSet;
use memchr::memmem;
use regex::{Captures, Regex};

use super::code_page::{decode_code_page, get_font_code_page};
use crate::binary::{read_counted, read_slice, read_u16, read_u32};
use crate::output::Output;
use crate::plain_text::{decode_file, decode_utf16};
use sealdex_text::PART_SEPARATOR;

/// A font, size, color, section or field in the page header of a sheet.
static HEADER_CODE: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r#"&("[^"]*"|[0-9]+|K.{6}|.)"#).expect("the pattern is valid"));

/// A record of PowerPoint or of a drawing.
pub(crate) struct Record<'a> {
    pub instance: usize,
    pub kind: usize,
    pub content: &'a [u8],
}

pub(crate) fn read_records(mut stream: &[u8]) -> impl Iterator<Item = Record<'_>> {
    iter::from_fn(move || {
        let content = read_counted(stream, 4)?;
        let header = stream.split_off(..8 + content.len())?;
        Some(Record { instance: read_u16(header, 0)? >> 4, kind: read_u16(header, 2)?, content })
    })
}

/// Returns the type and content of each record of a workbook.
pub(super) fn read_workbook_records(mut stream: &[u8]) -> impl Iterator<Item = (usize, &[u8])> {
    iter::from_fn(move || {
        let record = stream.split_off(..4 + read_u16(stream, 2)?)?;
        Some((read_u16(record, 0)?, &record[4..]))
    })
}

/// Decodes characters that follow a byte which selects UTF-16 or Latin-1.
pub(super) fn decode_flagged(bytes: &[u8]) -> String {
    match bytes {
        [1, text @ ..] => decode_utf16(text),
        _ => encoding_rs::mem::decode_latin1(bytes.get(1..).unwrap_or_default()).into_owned(),
    }
}

/// Consumes UTF-16 text that follows its 16-bit length.
fn take_string(bytes: &mut &[u8]) -> Option<String> {
    Some(decode_utf16(&bytes.split_off(..2 + 2 * read_u16(bytes, 0)?)?[2..]))
}

/// Returns the page headers, page footers, text boxes and chart titles of an XLS.
pub(crate) fn find_sheet_text(stream: &[u8], output: &mut Output) -> Vec<String> {
    const HEADER: usize = 0x14;
    const FOOTER: usize = 0x15;
    const FILE_PASSWORD: usize = 0x2f;
    const CONTINUE: usize = 0x3c;
    const OBJECT: usize = 0x5d;
    const TEXT_OBJECT: usize = 0x1b6;
    const EVEN_AND_FIRST_HEADERS: usize = 0x89c;
    const SERIES_TEXT: usize = 0x100d;
    let is_excel_95 = read_u16(stream, 4) == Some(0x500);
    let mut headers = Vec::new();
    let mut parts: Vec<String> = Vec::new();
    let mut pending_length = 0;
    for (kind, record) in read_workbook_records(stream) {
        let skip_bytes = |count| record.get(count..).unwrap_or_default();
        let decode_legacy = |offset| decode_file(skip_bytes(offset)).unwrap_or_default();
        match kind {
            FILE_PASSWORD => {
                output
                    .add_warning("page headers and text boxes of a protected XLS are not indexed");
                break;
            }
            OBJECT if is_excel_95 && matches!(read_u16(record, 4), Some(6 | 7)) => {
                output.add_warning("text boxes of Excel 5 and 95 are not indexed");
            }
            HEADER | FOOTER if is_excel_95 => headers.push(decode_legacy(1)),
            SERIES_TEXT if is_excel_95 => parts.push(decode_legacy(3)),
            HEADER | FOOTER => headers.push(decode_flagged(skip_bytes(2))),
            SERIES_TEXT => parts.push(decode_flagged(skip_bytes(3))),
            EVEN_AND_FIRST_HEADERS => {
                let mut strings = skip_bytes(38);
                while let Some((length, flag)) = read_u16(strings, 0).zip(strings.get(2))
                    && let Some(string) = strings.split_off(..3 + (length << (flag & 1)))
                {
                    headers.push(decode_flagged(&string[2..]));
                }
            }
            TEXT_OBJECT => {
                pending_length = read_u16(record, 10).unwrap_or(0);
                parts.push(String::new());
            }
            CONTINUE if pending_length > 0 => {
                let text = decode_flagged(record);
                pending_length = pending_length.saturating_sub(text.encode_utf16().count());
                parts.last_mut().expect("a text object precedes").push_str(&text);
            }
            _ => {}
        }
    }
    parts.extend(headers.iter().map(|header| decode_header_codes(header)));
    parts
}

pub(super) fn decode_header_codes(header: &str) -> String {
    let replace_code = |code: &Captures| match &code[1] {
        "&" => "&".to_owned(),
        "L" | "C" | "R" => PART_SEPARATOR.to_string(),
        "P" | "N" | "D" | "T" | "A" | "F" | "Z" | "G" => " ".to_owned(),
        _ => String::new(),
    };
    HEADER_CODE.replace_all(header, replace_code).into_owned()
}

/// Returns the outline text of all slides. The library misses it after an empty placeholder.
pub(crate) fn find_slide_text(stream: &[u8], output: &mut Output) -> Vec<String> {
    const DOCUMENT: usize = 1000;
    const WIDE_TEXT: usize = 4000;
    const NARROW_TEXT: usize = 4008;
    const SLIDE_LIST: usize = 4080;
    const MASTER_INSTANCE: usize = 1;
    const EXTENDED_STYLE_HEADER: &[u8] = b"\0\0\xac\x0f";
    if memmem::find_iter(stream, EXTENDED_STYLE_HEADER)
        .filter_map(|start| read_counted(stream, start + 4))
        .any(has_automatic_numbers)
    {
        output.add_warning("the automatic numbers of list items in a PPT are not indexed");
    }
    // Each incremental save appends a document record.
    let document = read_records(stream).filter(|record| record.kind == DOCUMENT).last();
    read_records(document.map_or(&[], |document| document.content))
        .filter(|list| list.kind == SLIDE_LIST && list.instance != MASTER_INSTANCE)
        .flat_map(|list| read_records(list.content))
        .filter_map(|record| match record.kind {
            WIDE_TEXT => Some(decode_utf16(record.content)),
            NARROW_TEXT => Some(encoding_rs::mem::decode_latin1(record.content).into_owned()),
            _ => None,
        })
        .collect()
}

/// Returns the author and the text of each `Comment10Container`, which is in a slide's tags.
pub(crate) fn find_slide_comments(stream: &[u8]) -> impl Iterator<Item = String> {
    const INITIALS_INSTANCE: usize = 2;
    let strings = find_strings(stream, b"\x0f\0\xe0\x2e");
    strings.filter(|(instance, _)| *instance != INITIALS_INSTANCE).map(|(_, text)| text)
}

/// Returns the date, header and footer of each `HeadersFootersContainer`, of any instance.
pub(crate) fn find_slide_footers(stream: &[u8]) -> IndexSet<String> {
    let headers: [&[u8]; 3] = [b"\x0f\0\xd9\x0f", b"\x3f\0\xd9\x0f", b"\x4f\0\xd9\x0f"];
    headers
        .into_iter()
        .flat_map(|header| find_strings(stream, header))
        .map(|(_, text)| text)
        .collect()
}

/// Returns the instance and the text of each string in the containers that begin with `header`.
fn find_strings(stream: &[u8], header: &'static [u8]) -> impl Iterator<Item = (usize, String)> {
    const STRING: usize = 4026;
    memmem::find_iter(stream, header)
        .filter_map(|start| read_counted(stream, start + 4))
        .flat_map(read_records)
        .filter(|record| record.kind == STRING)
        .map(|record| {
            (record.instance, decode_utf16(record.content).replace(['\r', '\n', '\x0b'], " "))
        })
}

/// Reads the entries of a `StyleTextProp9Atom`, in which a mask selects the optional fields.
fn has_automatic_numbers(entries: &[u8]) -> bool {
    let mut offset = 0;
    while let Some(mask) = read_u32(entries, offset) {
        let [has_picture, has_scheme, has_flag] = [23, 24, 25].map(|bit| mask >> bit & 1);
        if has_flag == 1 && read_u16(entries, offset + 4 + 2 * has_picture) == Some(1) {
            return true;
        }
        offset += 12 + 2 * has_picture + 2 * has_flag + 4 * has_scheme;
    }
    false
}

/// Returns the text of WordArt and watermarks, which is a property of their shape.
pub(crate) fn find_word_art(stream: &[u8]) -> impl Iterator<Item = String> {
    const PROPERTY_TABLE: &[u8] = b"\x0b\xf0";
    const TEXT_PROPERTY: usize = 0xc0;
    memmem::find_iter(stream, PROPERTY_TABLE).filter_map(|start| {
        let table = read_records(&stream[start.checked_sub(2)?..]).next()?;
        let (properties, mut values) = table.content.split_at_checked(6 * table.instance)?;
        // The high bit marks a property whose value follows the table.
        for property in properties.chunks(6).filter(|property| property[1] & 0x80 != 0) {
            let value = values.split_off(..read_u32(property, 2)?)?;
            if read_u16(property, 0)? & 0x3fff == TEXT_PROPERTY {
                return Some(decode_utf16(value).replace('\0', ""));
            }
        }
        None
    })
}

/// Returns the selected entry of each drop-down field (`FFData`) in the `Data` stream of a DOC.
pub(crate) fn find_selected_entries(stream: &[u8]) -> impl Iterator<Item = String> {
    const FIELD_START: &[u8] = b"\0\xff\xff\xff\xff";
    memmem::find_iter(stream, FIELD_START).filter_map(|start| {
        let flags = read_u16(stream, start + 5).filter(|flags| flags & 3 == 2)?;
        let mut field = stream.get(start + 11..)?;
        take_string(&mut field)?;
        let default_index = read_u16(field.split_off(..4)?, 2)?;
        // The format, two help texts and two macro names, each with a terminator.
        for _ in 0..5 {
            take_string(&mut field)?;
            field.split_off(..2)?;
        }
        field = field.strip_prefix(b"\xff\xff")?.get(4..)?;
        let index = resolve_selection(flags >> 2 & 31, default_index);
        iter::from_fn(|| take_string(&mut field)).nth(index)
    })
}

/// Word stores 25 for a drop-down field that shows its default entry.
pub(super) fn resolve_selection(index: usize, default_index: usize) -> usize {
    if index == 25 { default_index } else { index }
}

/// Returns the non-ASCII paragraphs of a Word 6 or 95 file in the character set of each font. The
/// library chooses one by the document's language.
pub(crate) fn decode_with_font_charsets(stream: &[u8]) -> Option<Vec<String>> {
    read_u16(stream, 2).filter(|version| (101..=105).contains(version))?;
    let text = stream.get(read_u32(stream, 0x18)?..read_u32(stream, 0x1c)?)?;
    let mut fonts =
        read_slice(stream, read_u32(stream, 0xd0)?, read_u32(stream, 0xd4)?)?.get(2..)?;
    let code_pages: IndexSet<u16> =
        iter::from_fn(|| fonts.split_off(..=usize::from(*fonts.first()?)))
            .filter_map(|font| get_font_code_page((*font.get(4)?).into()))
            .collect();
    let paragraphs =
        text.split(|&byte| byte < b' ' && byte != b'\t').filter(|text| !text.is_ascii());
    let readings = paragraphs.flat_map(|paragraph| {
        code_pages.iter().filter_map(|&code_page| decode_code_page(paragraph, code_page))
    });
    Some(readings.collect())
}

/// Word stores text with a phonetic guide only in a field instruction:
/// `EQ \o\ad(\s\up 9(guide),base)`. Returns all bases, then all guides.
pub(crate) fn find_ruby_text(stream: &[u8]) -> String {
    const MAX_INSTRUCTION_BYTES: usize = 256;
    let mut bases = String::new();
    let mut guides = String::new();
    for start in memchr::memmem::find_iter(stream, b"\\\0s\0\\\0u\0p\0") {
        let instruction =
            decode_utf16(&stream[start..stream.len().min(start + MAX_INSTRUCTION_BYTES)]);
        let mut arguments = instruction.split(['(', ')']).skip(1);
        guides.extend(arguments.next());
        bases.extend(arguments.next().and_then(|base| base.get(1..)));
    }
    format!("{bases}\n{guides}").trim().to_owned()
}
