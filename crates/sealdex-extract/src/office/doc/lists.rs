//! The list definitions and paragraph styles of a DOC.

use std::collections::HashMap;

use super::file::{LIST_INDEX, LIST_LEVEL, OLD_LIST_LEVEL, WordFile};
use crate::binary::{read_u16, read_u32};
use crate::office::numbering::{LEVEL_COUNT, Level, ListReference, MAX_PATTERN_BYTES, Numbering};
use crate::office::numerals::convert_format_code;
use crate::plain_text::decode_utf16;

/// The index that Word 97 gives to a list of Word 95, which has no entry in the list tables.
const OLD_LIST_INDEX: u32 = 2047;
const PARAGRAPH_STYLE: usize = 1;

/// Reads the `properties` of a paragraph or a style into `reference`.
pub(super) fn read_reference(file: &WordFile, properties: &[u8], reference: &mut ListReference) {
    for (code, operand) in file.read_properties(properties) {
        match (code, operand) {
            (LIST_LEVEL, &[level]) => reference.level = Some(level.into()),
            // A negative index keeps the indentation of the paragraph.
            (LIST_INDEX, &[low, high]) => {
                let index = i16::from_le_bytes([low, high]);
                reference.list_id =
                    Some(if index == -2047 { 0 } else { index.unsigned_abs().into() })
            }
            // Level 11 is a bullet.
            (OLD_LIST_LEVEL, &[level]) if file.is_old => {
                reference.list_id = Some(if (1..=10).contains(&level) { OLD_LIST_INDEX } else { 0 })
            }
            _ => {}
        }
    }
}

pub(super) fn read_styles(file: &WordFile, numbering: &mut Numbering) -> Option<()> {
    for style in file.list_styles()?.iter().filter(|style| style.kind == PARAGRAPH_STYLE) {
        let parent = Some(style.parent_index.to_string());
        let mut reference = ListReference { style: parent, ..Default::default() };
        read_reference(file, style.properties.get(2..).unwrap_or_default(), &mut reference);
        numbering.define_style(style.index.to_string(), reference);
    }
    Some(())
}

/// Reads `PlfLst` and `PlfLfo`, up to any damage.
pub(super) fn read_lists(file: &WordFile, numbering: &mut Numbering) -> Option<()> {
    file.read_table(0x2e2).filter(|table| !table.is_empty() && !file.is_old)?;
    // The levels follow the table, outside its declared length.
    let mut bytes = file.table.get(read_u32(file.stream, 0x2e2)?..)?;
    let headers = &bytes.split_off(..2 + 28 * read_u16(bytes, 0)?)?[2..];
    let mut definitions = HashMap::new();
    for header in headers.chunks_exact(28) {
        let mut levels: [Level; LEVEL_COUNT] = Default::default();
        for level in &mut levels[..if header[26] & 1 == 1 { 1 } else { LEVEL_COUNT }] {
            *level = take_level(&mut bytes)?;
        }
        definitions.insert(read_u32(header, 0)?, levels);
    }
    let mut bytes = file.table.get(read_u32(file.stream, 0x2ea)?..)?;
    let headers = &bytes.split_off(..4 + 16 * read_u32(bytes, 0)?)?[4..];
    for (list_id, header) in (1..OLD_LIST_INDEX).zip(headers.chunks_exact(16)) {
        let definition_id = read_u32(header, 0)?;
        let mut levels = definitions.get(&definition_id).cloned();
        // Each list has a text position, and then its overrides of single levels.
        bytes = bytes.get(4..).unwrap_or_default();
        for _ in 0..header[12] {
            let entry = bytes.split_off(..8)?;
            let [has_start, has_format] = [0x10, 0x20].map(|flag| entry[4] & flag != 0);
            let replacement = if has_format { Some(take_level(&mut bytes)?) } else { None };
            let index = usize::from(entry[4] & 15);
            let Some(level) = levels.as_mut().and_then(|levels| levels.get_mut(index)) else {
                continue;
            };
            match replacement {
                Some(replacement) => *level = replacement,
                None if has_start => level.start = read_u32(entry, 0)? as u32,
                None => {}
            }
            level.is_restart_pending = has_start;
        }
        if let Some(levels) = levels {
            numbering.define_list(list_id, definition_id as u32, levels);
        }
    }
    Some(())
}

/// Consumes an `LVL`.
fn take_level(bytes: &mut &[u8]) -> Option<Level> {
    let header = bytes.split_off(..28)?;
    bytes.split_off(..usize::from(header[24]) + usize::from(header[25]))?;
    let text = &bytes.split_off(..2 + 2 * read_u16(bytes, 0)?)?[2..];
    let mut pattern = String::new();
    for character in decode_utf16(text).chars().take(MAX_PATTERN_BYTES) {
        match u32::from(character) {
            index @ 0..9 => pattern += &format!("%{}", index + 1),
            _ => pattern.push(character),
        }
    }
    let start = read_u32(header, 0).map(|start| start as u32);
    let mut level = Level::new(start, convert_format_code(header[4]), pattern);
    level.is_legal = header[5] & 4 != 0;
    level.restarting_level_count = (header[5] & 8 != 0).then_some(header[26].into());
    Some(level)
}
