//! The text of an XLS or XLSX workbook.
//!
//! `office_oxide` writes every date as `2031-03-04`. People search for what the cell shows, so
//! numbers are also indexed in their own format, such as `March 4, 2031`.

use std::collections::HashMap;
use std::io::Cursor;

use indexmap::IndexSet;
use office_oxide::cfb::CfbReader;
use office_oxide::{Document, xls, xlsx};
use pure_rust_locales::locale_match;
use ssfmt::{DateSystem, FormatOptions, Locale, NumberFormat};

use super::records::{decode_flagged, read_workbook_records};
use crate::PART_SEPARATOR;
use crate::extract::binary::read_u16;
use crate::extract::escapes::decode_cell_escapes;
use crate::extract::output::Output;

const DATE_SYSTEM_RECORD: usize = 0x22;
const STYLE_RECORD: usize = 0xe0;
const FORMAT_RECORD: usize = 0x41e;
const END_RECORD: usize = 0x0a;
/// The library writes a tab for each empty cell, which counts against the limits on text.
const MAX_EMPTY_CELLS: usize = 1 << 20;
/// Part of what the library appends to text that it has truncated.
const TRUNCATION_NOTICE: &str = "limits::set_max_text_chars";

pub(super) fn extract_workbook(
    bytes: &[u8],
    document: &Document,
    other_readings: &[&str],
    output: &mut Output,
) {
    let mut formatted_numbers = String::new();
    let mut creation_date = None;
    if let Some(workbook) = document.as_xlsx() {
        creation_date =
            workbook.core_properties.as_ref().and_then(|properties| properties.created.as_deref());
        formatted_numbers = format_xlsx_numbers(workbook);
    } else if let Some(workbook) = document.as_xls() {
        creation_date =
            workbook.summary_properties().and_then(|summary| summary.created.as_deref());
        formatted_numbers = format_xls_numbers(bytes, workbook).unwrap_or_default();
    }
    output.add_written_date(creation_date.unwrap_or_default());
    // An empty line follows each sheet.
    let compacted = document.as_xlsx().and_then(remove_empty_cells);
    let text = compacted.map_or_else(|| document.plain_text(), |workbook| workbook.plain_text());
    let text = text.replace("\n\n", &format!("\n{PART_SEPARATOR}"));
    if text.contains(TRUNCATION_NOTICE) {
        output.add_warning("the end of the workbook exceeds the limit on text and is not indexed");
    }
    let other_text = other_readings.join(&PART_SEPARATOR.to_string());
    output.add_text_with_alternatives(
        &decode_cell_escapes(&text),
        &[&decode_cell_escapes(&other_text), &formatted_numbers],
    );
    for image in document.as_xls().into_iter().flat_map(|workbook| workbook.images()) {
        output.add_picture(&image.data);
    }
}

/// Returns a copy with the cells of each row adjacent, if `workbook` has too many empty cells.
fn remove_empty_cells(workbook: &xlsx::XlsxDocument) -> Option<xlsx::XlsxDocument> {
    let is_empty = |cell: &xlsx::Cell| {
        matches!(cell.value, xlsx::CellValue::Empty) && cell.formula().is_none()
    };
    let empty_counts = workbook.worksheets.iter().flat_map(|sheet| &sheet.rows).map(|row| {
        let width = row.cells.iter().map(|cell| cell.reference.col as usize + 1).max().unwrap_or(0);
        width.saturating_sub(row.cells.iter().filter(|cell| !is_empty(cell)).count())
    });
    let mut copy = (empty_counts.sum::<usize>() > MAX_EMPTY_CELLS).then(|| workbook.clone())?;
    for row in copy.worksheets.iter_mut().flat_map(|sheet| &mut sheet.rows) {
        // A row without cells would be an empty line, which ends a sheet.
        let mut is_first = true;
        row.cells.retain(|cell| std::mem::take(&mut is_first) || !is_empty(cell));
        // The offset keeps a tab in every row.
        row.cells.iter_mut().zip(1..).for_each(|(cell, column)| cell.reference.col = column);
    }
    Some(copy)
}

fn format_xlsx_numbers(workbook: &xlsx::XlsxDocument) -> String {
    let cells = workbook.worksheets.iter().flat_map(|sheet| &sheet.rows).flat_map(|row| &row.cells);
    let numbers = cells.filter_map(|cell| match cell.value {
        xlsx::CellValue::Number(value) => Some((value, cell.style_index.unwrap_or(0))),
        _ => None,
    });
    format_numbers(numbers, workbook.workbook.date1904, |style| {
        let styles = workbook.styles.as_ref()?;
        styles
            .number_format_override_for(style)
            .or_else(|| get_built_in_code(styles.number_format_id_for(style)?))
    })
}

/// Reads the formats from the workbook's BIFF records, because the library keeps them private.
fn format_xls_numbers(bytes: &[u8], workbook: &xls::XlsDocument) -> Option<String> {
    let stream = CfbReader::new(Cursor::new(bytes)).ok()?.open_stream("Workbook").ok()?;
    let mut codes = HashMap::new();
    let mut format_ids = Vec::new();
    let mut is_1904 = false;
    for (kind, record) in read_workbook_records(&stream) {
        match (kind, record) {
            (END_RECORD, _) => break,
            (DATE_SYSTEM_RECORD, [1, ..]) => is_1904 = true,
            (STYLE_RECORD, _) => format_ids.push(read_u16(record, 2)?),
            (FORMAT_RECORD, [_, _, _, _, code @ ..]) => {
                codes.insert(read_u16(record, 0)?, decode_flagged(code));
            }
            _ => {}
        }
    }
    let rows = workbook.sheets.iter().flat_map(|sheet| sheet.rows.iter().zip(&sheet.xf));
    let numbers =
        rows.flat_map(|(values, styles)| values.iter().zip(styles)).filter_map(|cell| match cell {
            (xls::CellValue::Number(value), &style) => Some((*value, style.into())),
            _ => None,
        });
    Some(format_numbers(numbers, is_1904, |style| {
        let id = format_ids.get(style as usize)?;
        codes.get(id).map(String::as_str).or_else(|| get_built_in_code(*id as u32))
    }))
}

/// Formats that depend on the system are those of the United States.
fn get_built_in_code(format_id: u32) -> Option<&'static str> {
    match format_id {
        5 | 6 | 42 => Some("$#,##0"),
        7 | 8 | 44 => Some("$#,##0.00"),
        14 => Some("m/d/yyyy"),
        22 => Some("m/d/yyyy h:mm"),
        41 => Some("#,##0"),
        43 => Some("#,##0.00"),
        _ => ssfmt::format_code_from_id(format_id),
    }
}

/// Formats each distinct pair of a value and a style index as a part of its own.
fn format_numbers<'a>(
    numbers: impl Iterator<Item = (f64, u32)>,
    is_1904: bool,
    get_code: impl Fn(u32) -> Option<&'a str>,
) -> String {
    let date_system = if is_1904 { DateSystem::Date1904 } else { DateSystem::Date1900 };
    let distinct: IndexSet<_> = numbers.map(|(value, style)| (value.to_bits(), style)).collect();
    let mut formats = HashMap::new();
    let mut text = String::new();
    for (bits, style) in distinct {
        let value = f64::from_bits(bits);
        // Excel keeps 15 significant digits, so 4349.999999999999 is 4350.
        let rounded = format!("{value:.14e}").parse().unwrap_or(value);
        if rounded != value {
            text += &format!("{rounded}{PART_SEPARATOR}");
        }
        let (format, locales) = formats.entry(style).or_insert_with(|| {
            let code = get_code(style).unwrap_or("General");
            let is_system_date = code.starts_with("[$-F800]") || code.starts_with("[$-x-sysdate]");
            let code = if is_system_date { "dddd, mmmm d, yyyy" } else { code };
            let format = NumberFormat::parse(code).ok();
            let is_date = format.as_ref().is_some_and(NumberFormat::is_date_format);
            (
                format,
                find_locales(code).filter(|_| is_date).unwrap_or_else(|| vec![Locale::default()]),
            )
        });
        let Some(format) = format else { continue };
        for locale in locales.iter().cloned() {
            text += &format.format(rounded, &FormatOptions { date_system, locale });
            text.push(PART_SEPARATOR);
        }
    }
    text
}

/// Returns the names of months and days for a `code` with a language, such as `[$-407]mmmm`.
/// Some languages have two sets, because they inflect a month after a day.
fn find_locales(code: &str) -> Option<Vec<Locale>> {
    let tag = code.split_once("[$-")?.1.split([']', ',']).next()?;
    let name = match u32::from_str_radix(tag, 16) {
        Ok(identifier) => <&lcid::LanguageId>::try_from(identifier & 0xffff).ok()?.name,
        Err(_) => tag.split("-x-").next()?,
    };
    let language = pure_rust_locales::Locale::try_from(name.replace('-', "_").as_str()).ok()?;
    let months = [
        Some(locale_match!(language => LC_TIME::MON)),
        locale_match!(language => LC_TIME::ALT_MON),
    ];
    let create_locale = |months: &[&'static str]| {
        Some(Locale {
            month_names_full: months.try_into().ok()?,
            month_names_short: locale_match!(language => LC_TIME::ABMON).try_into().ok()?,
            day_names_full: locale_match!(language => LC_TIME::DAY).try_into().ok()?,
            day_names_short: locale_match!(language => LC_TIME::ABDAY).try_into().ok()?,
            ..Locale::default()
        })
    };
    months.into_iter().flatten().map(create_locale).collect()
}
