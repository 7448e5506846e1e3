//! The cells of an XLS or XLSX whose text has several formats. `office_oxide` concatenates their runs.

use std::iter;

use foldhash::HashMap;
use indexmap::IndexSet;
use quick_xml::events::Event;

use super::element::resolve_reference;
use super::records::read_workbook_records;
use super::run_styles::RunStyles;
use crate::appearance::Appearance;
use crate::binary::{read_u16, read_u32};
use crate::readings::Readings;

const FILE_PASSWORD_RECORD: usize = 0x2f;
const FONT_RECORD: usize = 0x31;
const CONTINUE_RECORD: usize = 0x3c;
/// A string of Excel 95 with its runs.
const RICH_STRING_RECORD: usize = 0xd6;
const STYLE_RECORD: usize = 0xe0;
const SHARED_STRINGS_RECORD: usize = 0xfc;
const SHARED_STRING_CELL_RECORD: usize = 0xfd;

/// Returns the other readings of each shared or inline string in `xml`, up to any damage.
pub(super) fn list_xlsx_readings(xml: &[u8]) -> IndexSet<String> {
    let mut readings = IndexSet::new();
    if memchr::memmem::find(xml, b"rPr").is_none() {
        return readings;
    }
    let mut reader = quick_xml::Reader::from_reader(xml);
    reader.config_mut().expand_empty_elements = true;
    let styles = RunStyles::default();
    let (mut text, mut appearance) = (Readings::default(), Appearance::default());
    let (mut is_text, mut is_phonetic) = (false, false);
    loop {
        match reader.read_event() {
            Ok(Event::Start(element)) => match element.local_name().into_inner() {
                "si" | "is" | "r" => (appearance, is_phonetic) = (Appearance::default(), false),
                "rPh" => is_phonetic = true,
                "t" => is_text = !is_phonetic,
                _ => styles.read_property(&element, &mut appearance),
            },
            Ok(Event::End(element)) => {
                is_text = false;
                if matches!(element.local_name().into_inner(), "si" | "is") {
                    readings.extend(list_cell_readings(&std::mem::take(&mut text)));
                }
            }
            Ok(Event::Text(run)) if is_text => text.push_formatted(&run, appearance),
            Ok(Event::CData(run)) if is_text => text.push_formatted(&run, appearance),
            Ok(Event::GeneralRef(reference)) if is_text => {
                text.push_formatted(&resolve_reference(&reference).unwrap_or_default(), appearance)
            }
            Ok(Event::Eof) | Err(_) => return readings,
            _ => {}
        }
    }
}

fn list_cell_readings(text: &Readings) -> impl Iterator<Item = String> + use<> {
    text.list_format_readings().into_iter().map(|reading| reading.replace('\n', " "))
}

/// Returns the other readings of each string in the workbook `stream` of an XLS, up to any damage.
pub(crate) fn list_xls_readings(stream: &[u8]) -> IndexSet<String> {
    let mut fonts = Vec::new();
    let mut style_fonts = Vec::new();
    // The characters before the first run have the font of the cell.
    let mut cell_styles = HashMap::default();
    let mut shared_strings = Vec::new();
    let mut old_strings = Vec::new();
    let mut records = read_workbook_records(stream).peekable();
    while let Some((kind, record)) = records.next() {
        match kind {
            FILE_PASSWORD_RECORD => break,
            FONT_RECORD => fonts.push(read_font(record).unwrap_or_default()),
            STYLE_RECORD => style_fonts.push(read_u16(record, 0).unwrap_or(0)),
            SHARED_STRINGS_RECORD => {
                let continuations =
                    iter::from_fn(|| records.next_if(|record| record.0 == CONTINUE_RECORD));
                let mut table = StringTable {
                    current: record.get(8..).unwrap_or_default(),
                    continuations: continuations.map(|record| record.1),
                };
                let strings = iter::from_fn(|| table.take_string()).enumerate();
                shared_strings.extend(strings.filter(|(_, string)| !string.runs.is_empty()));
            }
            SHARED_STRING_CELL_RECORD if !shared_strings.is_empty() => {
                cell_styles.extend(read_u32(record, 6).zip(read_u16(record, 4)))
            }
            RICH_STRING_RECORD => {
                old_strings.extend(read_old_string(record).map(|text| (read_u16(record, 4), text)))
            }
            _ => {}
        }
    }
    // No font has the index 4.
    let get_font = |index: usize| fonts.get(index - usize::from(index > 4)).copied();
    let strings = shared_strings.into_iter();
    let strings = strings.map(|(index, string)| (cell_styles.get(&index).copied(), string));
    let mut readings = IndexSet::new();
    for (style, RichString { units, runs }) in strings.chain(old_strings) {
        let mut font = style.and_then(|style| style_fonts.get(style)).copied().unwrap_or(0);
        let (mut text, mut start) = (Readings::default(), 0);
        for (end, next_font) in runs.into_iter().chain([(units.len(), 0)]) {
            let end = end.clamp(start, units.len());
            let run = String::from_utf16_lossy(&units[start..end]);
            text.push_formatted(&run, get_font(font).unwrap_or_default());
            (start, font) = (end, next_font);
        }
        readings.extend(list_cell_readings(&text));
    }
    readings
}

fn read_font(record: &[u8]) -> Option<Appearance> {
    const BLACK: usize = 8;
    const AUTOMATIC_COLOR: usize = 0x7fff;
    let color = read_u16(record, 4).filter(|color| ![BLACK, AUTOMATIC_COLOR].contains(color));
    Some(Appearance {
        is_struck: record.get(2)? & 8 != 0,
        is_underlined: *record.get(10)? != 0,
        color: color.unwrap_or(0) as u32,
        // Superscript or subscript.
        variant: read_u16(record, 8)? as u32,
    })
}

struct RichString {
    units: Vec<u16>,
    /// The index of the first UTF-16 unit of each run, and that of its font.
    runs: Vec<(usize, usize)>,
}

/// Only the ASCII words of the string are read, because its code page is unknown here.
fn read_old_string(record: &[u8]) -> Option<RichString> {
    let (text, runs) = record.get(8..)?.split_at_checked(read_u16(record, 6)?)?;
    let runs = runs.get(1..)?.chunks_exact(2).map(|run| (run[0].into(), run[1].into()));
    let units = text.iter().map(|&byte| if byte.is_ascii() { byte } else { b' ' }.into());
    Some(RichString { units: units.collect(), runs: runs.collect() })
}

/// The content of an `SST` record and of its `Continue` records.
struct StringTable<'a, Records> {
    current: &'a [u8],
    continuations: Records,
}

impl<'a, Records: Iterator<Item = &'a [u8]>> StringTable<'a, Records> {
    fn take_number(&mut self, byte_count: usize) -> Option<usize> {
        (0..byte_count).try_fold(0, |number, index| {
            while self.current.is_empty() {
                self.current = self.continuations.next()?;
            }
            Some(number | usize::from(*self.current.split_off_first()?) << (8 * index))
        })
    }

    /// Consumes an `XLUnicodeRichExtendedString`.
    fn take_string(&mut self) -> Option<RichString> {
        let length = self.take_number(2)?;
        let mut flags = self.take_number(1)?;
        let run_count = self.take_number(if flags & 8 == 0 { 0 } else { 2 })?;
        let phonetic_bytes = self.take_number(if flags & 4 == 0 { 0 } else { 4 })?;
        let mut units = Vec::new();
        for _ in 0..length {
            // Characters that continue in the next record begin with their width.
            if self.current.is_empty() {
                flags = self.take_number(1)?;
            }
            units.push(self.take_number(1 + (flags & 1))? as u16);
        }
        let runs = (0..run_count).map(|_| self.take_number(2).zip(self.take_number(2)));
        let runs = runs.collect::<Option<_>>()?;
        (0..phonetic_bytes).try_for_each(|_| self.take_number(1).map(drop))?;
        Some(RichString { units, runs })
    }
}
