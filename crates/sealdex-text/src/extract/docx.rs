//! The text of a Word document: body, tables, headers, footers, notes and comments.

use std::io::{BufRead, BufReader, Cursor, Read};

use quick_xml::escape::resolve_predefined_entity;
use quick_xml::events::Event;
use zip::ZipArchive;

use super::{ExtractError, MAX_PARSED_BYTES, TextSink};

const TEXT_PARTS: [&str; 6] = ["document", "header", "footer", "footnotes", "endnotes", "comments"];

pub(super) fn extract_text(bytes: &[u8], sink: &mut dyn TextSink) -> Result<(), ExtractError> {
    let mut archive = ZipArchive::new(Cursor::new(bytes)).map_err(describe_damage)?;
    let mut remaining_bytes = MAX_PARSED_BYTES;
    for index in 0..archive.len() {
        let part = archive.by_index(index).map_err(describe_damage)?;
        if !is_text_part(&String::from_utf8_lossy(part.name_raw())) {
            continue;
        }
        // The declared size can be false, so it also caps what is decompressed.
        let declared_bytes = part.size();
        remaining_bytes =
            remaining_bytes.checked_sub(declared_bytes).ok_or(ExtractError::TooLarge)?;
        let mut text = String::new();
        let mut xml = BufReader::new(part.take(declared_bytes + 1));
        let result = read_part(&mut xml, &mut text);
        sink.add_text(&text)?;
        sink.end_part()?;
        result.map_err(describe_damage)?;
        if xml.get_ref().limit() == 0 {
            return Err(describe_damage("a part is larger than its declared size"));
        }
    }
    Ok(())
}

fn describe_damage(reason: impl ToString) -> ExtractError {
    ExtractError::damaged("DOCX", reason)
}

fn is_text_part(path: &str) -> bool {
    path.strip_prefix("word/").is_some_and(|name| {
        name.ends_with(".xml") && TEXT_PARTS.iter().any(|prefix| name.starts_with(prefix))
    })
}

/// Appends the `w:t` elements of `xml`. Word splits words across them, so they are concatenated.
fn read_part(xml: impl BufRead, text: &mut String) -> quick_xml::Result<()> {
    let mut reader = quick_xml::Reader::from_reader(xml);
    reader.config_mut().expand_empty_elements = true;
    let mut buffer = Vec::new();
    let mut is_in_text = false;
    loop {
        match reader.read_event_into(&mut buffer)? {
            Event::Start(element) => match element.local_name().into_inner() {
                "t" => is_in_text = true,
                "p" | "tab" | "ptab" | "br" | "cr" | "sym" => text.push(' '),
                "noBreakHyphen" => text.push('-'),
                _ => {}
            },
            Event::End(element) if element.local_name().into_inner() == "p" => text.push(' '),
            Event::End(_) => is_in_text = false,
            Event::Text(content) if is_in_text => text.push_str(&content),
            Event::CData(content) if is_in_text => text.push_str(&content),
            Event::GeneralRef(reference) if is_in_text => match reference.resolve_char_ref()? {
                Some(character) => text.push(character),
                None => text.push_str(resolve_predefined_entity(&reference).unwrap_or(" ")),
            },
            Event::Eof => return Ok(()),
            _ => {}
        }
        buffer.clear();
    }
}
