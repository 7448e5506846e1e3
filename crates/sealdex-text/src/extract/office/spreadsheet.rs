//! The text of an XLS or XLSX workbook.
//!
//! `office_oxide` writes every date as `2031-03-04`. People search for what the cell shows, so
//! numbers are also indexed in their own format, such as `March 4, 2031`.

use std::collections::HashMap;
use std::io::Cursor;

use indexmap::IndexSet;
use mail_parser::DateTime;
use office_oxide::cfb::CfbReader;
use office_oxide::{Document, xls, xlsx};
use ssfmt::{DateSystem, FormatOptions, NumberFormat};

use crate::PART_SEPARATOR;
use crate::extract::binary::{read_slice, read_u16};
use crate::extract::output::Output;
use crate::extract::plain_text::decode_utf16;

const DATE_SYSTEM_RECORD: usize = 0x22;
const STYLE_RECORD: usize = 0xe0;
const FORMAT_RECORD: usize = 0x41e;
const END_RECORD: usize = 0x0a;
/// Excel shows this built-in format in the short date format of the system.
const SHORT_DATE_FORMAT_ID: u32 = 14;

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
    output.add_date(creation_date.and_then(DateTime::parse_rfc3339));
    // An empty line follows each sheet.
    let text = document.plain_text().replace("\n\n", &format!("\n{PART_SEPARATOR}"));
    output.add_text_with_alternatives(&text, &[other_readings, &[&formatted_numbers]].concat());
    for image in document.as_xls().into_iter().flat_map(|workbook| workbook.images()) {
        output.add_picture(&image.data);
    }
}

fn format_xlsx_numbers(workbook: &xlsx::XlsxDocument) -> String {
    let cells = workbook.worksheets.iter().flat_map(|sheet| &sheet.rows).flat_map(|row| &row.cells);
    let numbers = cells.filter_map(|cell| match cell.value {
        xlsx::CellValue::Number(value) => Some((value, cell.style_index?)),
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
    let mut offset = 0;
    loop {
        let record = read_slice(&stream, offset + 4, read_u16(&stream, offset + 2)?)?;
        match (read_u16(&stream, offset)?, record) {
            (END_RECORD, _) => break,
            (DATE_SYSTEM_RECORD, [1, ..]) => is_1904 = true,
            (STYLE_RECORD, _) => format_ids.push(read_u16(record, 2)?),
            (FORMAT_RECORD, [_, _, _, _, is_wide, code @ ..]) => {
                let code = if *is_wide == 1 {
                    decode_utf16(code)
                } else {
                    encoding_rs::mem::decode_latin1(code).into_owned()
                };
                codes.insert(read_u16(record, 0)?, code);
            }
            _ => {}
        }
        offset += 4 + record.len();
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

fn get_built_in_code(format_id: u32) -> Option<&'static str> {
    match format_id {
        0 => None,
        SHORT_DATE_FORMAT_ID => Some("m/d/yyyy"),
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
    let options = FormatOptions { date_system, ..FormatOptions::default() };
    let distinct: IndexSet<_> = numbers.map(|(value, style)| (value.to_bits(), style)).collect();
    let mut formats = HashMap::new();
    let mut text = String::new();
    for (bits, style) in distinct {
        if let Some(format) =
            formats.entry(style).or_insert_with(|| NumberFormat::parse(get_code(style)?).ok())
        {
            text += &format.format(f64::from_bits(bits), &options);
            text.push(PART_SEPARATOR);
        }
    }
    text
}
