//! The pieces of text of a DOC, and the properties of their characters and paragraphs ([MS-DOC]).

use std::iter;
use std::ops::Range;

use crate::binary::{read_counted, read_slice, read_u16, read_u32};

const PAGE_BYTES: usize = 512;
const IS_FAST_SAVED: usize = 1 << 2;
const IS_ENCRYPTED: usize = 1 << 8;
const USES_SECOND_TABLE: usize = 1 << 9;
const HAS_WIDE_TEXT: usize = 1 << 12;
const IS_COMPRESSED: usize = 1 << 30;

// The codes of properties (`sprm`) in Word 97.
pub(super) const DELETION: usize = 0x0800;
pub(super) const INSERTION: usize = 0x0801;
pub(super) const LIST_LEVEL: usize = 0x260a;
pub(super) const LIST_INDEX: usize = 0x460b;
/// `sprmPNLvlAnm`: the level in a list of Word 95.
pub(super) const OLD_LIST_LEVEL: usize = 0x260d;
pub(super) const DROP_CAP: usize = 0x442c;
pub(super) const CHARACTER_STYLE: usize = 0x4a30;
pub(super) const STRIKE: usize = 0x0837;
pub(super) const DOUBLE_STRIKE: usize = 0x2a53;
pub(super) const UNDERLINE: usize = 0x2a3e;
pub(super) const COLOR_INDEX: usize = 0x2a42;
pub(super) const COLOR: usize = 0x6870;
/// `sprmCHpsPos`: a raised or lowered baseline.
pub(super) const POSITION: usize = 0x4845;
/// `sprmCIss`: a superscript or subscript.
pub(super) const SCRIPT: usize = 0x2a48;
const TABLE_DEFINITION: usize = 0xd608;

/// The operand sizes of the properties 0 to 13 and 65 to 110 of Word 95. `*` is a counted operand.
const OLD_PARAGRAPH_OPERANDS: &[u8] = b"002*11111111*1";
const OLD_CHARACTER_OPERANDS: &[u8] = b"111*24123*100002**00111111112132212121*1**2*22";

pub(super) struct WordFile<'a> {
    pub stream: &'a [u8],
    pub table: &'a [u8],
    /// Word 6 or 95, which has no table stream.
    pub is_old: bool,
    flags: usize,
}

/// Consecutive characters that are stored together.
pub(super) struct Piece {
    /// Offsets in the main stream.
    pub range: Range<usize>,
    pub is_wide: bool,
    /// What a fast save changed.
    pub properties: Vec<u8>,
}

/// An entry of the style sheet.
pub(super) struct Style<'a> {
    pub index: usize,
    pub kind: usize,
    pub parent_index: usize,
    /// Those of the paragraph in a paragraph style, and of the characters in a character style.
    pub properties: &'a [u8],
}

/// The properties of ranges of the main stream, in order.
pub(super) struct PropertyRuns<'a>(Vec<(Range<usize>, &'a [u8])>);

impl<'a> PropertyRuns<'a> {
    /// Returns the properties at `offset`, and the offset at which they end.
    pub(super) fn find_run(&self, offset: usize) -> (&'a [u8], usize) {
        match self.0.get(self.0.partition_point(|(range, _)| range.end <= offset)) {
            Some((range, properties)) if range.contains(&offset) => (properties, range.end),
            next => (&[], next.map_or(usize::MAX, |(range, _)| range.start.max(offset + 1))),
        }
    }
}

impl<'a> WordFile<'a> {
    /// Returns `None` if the file is encrypted, or older than Word 6.
    pub(super) fn open(stream: &'a [u8], tables: [&'a [u8]; 2]) -> Option<Self> {
        let flags = read_u16(stream, 0x0a).filter(|flags| flags & IS_ENCRYPTED == 0)?;
        let is_old = read_u16(stream, 2).filter(|&version| version >= 101)? <= 105;
        let table =
            if is_old { stream } else { tables[usize::from(flags & USES_SECOND_TABLE != 0)] };
        Some(Self { stream, table, is_old, flags })
    }

    /// Selects the offset of a field of the header in Word 97 or in Word 95.
    pub(super) fn select_offset(&self, current: usize, old: usize) -> usize {
        if self.is_old { old } else { current }
    }

    /// Returns the structure whose offset and length are at `field` of the header.
    pub(super) fn read_table(&self, field: usize) -> Option<&'a [u8]> {
        read_slice(self.table, read_u32(self.stream, field)?, read_u32(self.stream, field + 4)?)
    }

    pub(super) fn read_pieces(&self) -> Option<Vec<Piece>> {
        let has_wide_text = self.flags & HAS_WIDE_TEXT != 0;
        if self.is_old && self.flags & IS_FAST_SAVED == 0 {
            let range = read_u32(self.stream, 0x18)?..read_u32(self.stream, 0x1c)?;
            return Some(vec![Piece { range, is_wide: has_wide_text, properties: Vec::new() }]);
        }
        let mut table = self.read_table(self.select_offset(0x1a2, 0x160))?;
        let mut property_lists = Vec::new();
        while table.first() == Some(&1) {
            property_lists.push(&table.split_off(..3 + read_u16(table, 1)?)?[3..]);
        }
        let table = read_counted(table, 1)?;
        let count = table.len().checked_sub(4)? / 12;
        let read_piece = |index: usize| {
            let length =
                read_u32(table, 4 * index + 4)?.checked_sub(read_u32(table, 4 * index)?)?;
            let descriptor = table.get(4 * (count + 1) + 8 * index..)?;
            let (start, is_wide) = match read_u32(descriptor, 2)? {
                start if self.is_old => (start, has_wide_text),
                start if start & IS_COMPRESSED != 0 => ((start ^ IS_COMPRESSED) / 2, false),
                start => (start, true),
            };
            let modifier = read_u16(descriptor, 6)?;
            let [code, operand] = [(modifier as u8) >> 1, (modifier >> 8) as u8];
            let encode_property = |code: usize| vec![code as u8, (code >> 8) as u8, operand];
            let properties = match code {
                _ if modifier & 1 == 1 => property_lists.get(modifier >> 1)?.to_vec(),
                _ if self.is_old => vec![code, operand],
                0x0c => encode_property(LIST_LEVEL),
                0x41 => encode_property(DELETION),
                0x42 => encode_property(INSERTION),
                _ => Vec::new(),
            };
            Some(Piece { range: start..start + (length << u8::from(is_wide)), is_wide, properties })
        };
        (0..count).map(read_piece).collect()
    }

    /// Reads the style sheet (`STSH`), up to any damage.
    pub(super) fn list_styles(&self) -> Option<Vec<Style<'a>>> {
        let mut sheet = self.read_table(self.select_offset(0xa2, 0x60))?;
        let mut take_entry = || Some(&sheet.split_off(..2 + read_u16(sheet, 0)?)?[2..]);
        let header = take_entry()?;
        let name_offset = read_u16(header, 2)?;
        let read_style = |(index, style): (usize, &'a [u8])| {
            let field = read_u16(style, 2)?;
            let name_bytes = match self.is_old {
                true => 2 + usize::from(*style.get(name_offset)?),
                false => 4 + 2 * read_u16(style, name_offset)?,
            };
            let offset = (name_offset + name_bytes).next_multiple_of(2);
            let properties = read_slice(style, offset + 2, read_u16(style, offset)?)?;
            Some(Style { index, kind: field & 15, parent_index: field >> 4, properties })
        };
        let entries = iter::from_fn(take_entry).take(read_u16(header, 0)?);
        Some(entries.enumerate().filter_map(read_style).collect())
    }

    pub(super) fn read_character_runs(&self) -> PropertyRuns<'a> {
        self.read_runs(self.select_offset(0xfa, 0xb8), 0x18a, 1, |entry| {
            read_slice(entry, 1, (*entry.first()?).into())
        })
    }

    /// The properties of each run begin with the index of its style.
    pub(super) fn read_paragraph_runs(&self) -> PropertyRuns<'a> {
        let field = self.select_offset(0x102, 0xc0);
        self.read_runs(field, 0x18c, self.select_offset(13, 7), |entry| match *entry {
            [word_count, ..] if self.is_old => read_slice(entry, 1, 2 * usize::from(word_count)),
            [0, word_count, ..] => read_slice(entry, 2, 2 * usize::from(word_count)),
            [word_count, ..] => read_slice(entry, 1, 2 * usize::from(word_count) - 1),
            [] => None,
        })
    }

    /// Reads the pages that are listed at `list_field`, up to any damage. Word 95 can instead
    /// store the first page's number at `first_page_field`, and then their count.
    fn read_runs(
        &self,
        list_field: usize,
        first_page_field: usize,
        entry_bytes: usize,
        read_entry: impl Fn(&'a [u8]) -> Option<&'a [u8]>,
    ) -> PropertyRuns<'a> {
        let list = self.read_table(list_field).unwrap_or_default();
        let number_bytes = self.select_offset(4, 2);
        let numbers = list.get((list.len() / (4 + number_bytes) + 1) * 4..).unwrap_or_default();
        let mut numbers = Vec::from_iter(numbers.chunks_exact(number_bytes).filter_map(|number| {
            read_u32(number, 0).map(|number| number & 0x3f_ffff).or(read_u16(number, 0))
        }));
        if self.is_old
            && let Some(first) = read_u16(self.stream, first_page_field)
            && let Some(count) = read_u16(self.stream, first_page_field + 4)
            && count > numbers.len()
        {
            numbers = (first..first + count).collect();
        }
        numbers.sort_unstable();
        numbers.dedup();
        let mut runs = Vec::new();
        for page in numbers
            .iter()
            .filter_map(|number| read_slice(self.stream, number * PAGE_BYTES, PAGE_BYTES))
        {
            let count = usize::from(page[PAGE_BYTES - 1]);
            runs.extend((0..count).filter_map(|index| {
                let range = read_u32(page, 4 * index)?..read_u32(page, 4 * index + 4)?;
                let offset = 2 * usize::from(*page.get(4 * (count + 1) + entry_bytes * index)?);
                Some((range, if offset == 0 { &[][..] } else { read_entry(&page[offset..])? }))
            }));
        }
        runs.sort_by_key(|(range, _)| range.start);
        PropertyRuns(runs)
    }

    /// Returns the code and operand of each property. In Word 95, it stops at an unknown one.
    pub(super) fn read_properties<'b>(
        &self,
        mut bytes: &'b [u8],
    ) -> impl Iterator<Item = (usize, &'b [u8])> + use<'b> {
        let is_old = self.is_old;
        iter::from_fn(move || {
            let (code, size) = if is_old {
                let code = usize::from(*bytes.split_off_first()?);
                let size = match code.checked_sub(65) {
                    Some(index) => OLD_CHARACTER_OPERANDS.get(index),
                    None => OLD_PARAGRAPH_OPERANDS.get(code),
                };
                let aliases = [
                    (13, OLD_LIST_LEVEL),
                    (65, DELETION),
                    (66, INSERTION),
                    (80, CHARACTER_STYLE),
                    (87, STRIKE),
                    (94, UNDERLINE),
                    (98, COLOR_INDEX),
                    (101, POSITION),
                    (104, SCRIPT),
                ];
                (aliases.iter().find(|alias| alias.0 == code).map_or(0, |alias| alias.1), *size?)
            } else {
                // The highest three bits select the size of the operand.
                let code = read_u16(bytes.split_off(..2)?, 0)?;
                (code, b"112422*3"[code >> 13])
            };
            let length = match size {
                _ if code == TABLE_DEFINITION => 1 + read_u16(bytes, 0)?,
                b'*' => 1 + usize::from(*bytes.first()?),
                digit => usize::from(digit - b'0'),
            };
            Some((code, bytes.split_off(..length)?))
        })
    }
}
