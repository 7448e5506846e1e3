//! The text of an XLS or XLSX workbook.

use std::collections::HashMap;
use std::io::Cursor;
use std::sync::LazyLock;

use office_oxide::cfb::CfbReader;
use office_oxide::{Document, xls, xlsx};
use regex::Regex;
use zip::ZipArchive;

use super::cell_formats::{CellFormats, get_built_in_code};
use super::cells;
use super::records::{decode_flagged, read_workbook_records};
use crate::binary::read_u16;
use crate::escapes::decode_cell_escapes;
use crate::limits::{MAX_MEMBER_BYTES, MAX_WORKBOOK_BYTES};
use crate::output::{Output, read_limited};
use sealdex_text::PART_SEPARATOR;

const DATE_SYSTEM_RECORD: usize = 0x22;
const STYLE_RECORD: usize = 0xe0;
const FORMAT_RECORD: usize = 0x41e;
const END_RECORD: usize = 0x0a;

/// What the library writes for a field of a page header, such as `&[Page]`.
static HEADER_FIELD: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"&\[[A-Za-z]+\]").expect("the pattern is valid"));

pub(super) const UNCALCULATED_FORMULA_WARNING: &str =
    "some formulas have no stored result; save the file in a spreadsheet program to index them";

pub(super) fn extract_workbook(
    bytes: &[u8],
    document: &Document,
    other_readings: &[&str],
    output: &mut Output,
) {
    let mut text = String::new();
    let mut formatted_numbers = String::new();
    let mut creation_date = None;
    if let Some(workbook) = document.as_xlsx() {
        creation_date =
            workbook.core_properties.as_ref().and_then(|properties| properties.created.as_deref());
        let mut formats =
            CellFormats::new(workbook.workbook.date1904, |style| get_xlsx_code(workbook, style));
        text = render_xlsx(workbook, &mut formats);
        formatted_numbers = formats.format_numbers();
        if has_uncalculated_formula(bytes, workbook) {
            output.add_warning(UNCALCULATED_FORMULA_WARNING);
        }
    } else if let Some(workbook) = document.as_xls() {
        creation_date =
            workbook.summary_properties().and_then(|summary| summary.created.as_deref());
        let styles = read_xls_styles(bytes).unwrap_or_default();
        let mut formats = CellFormats::new(styles.is_1904, |style| styles.get_code(style));
        text = render_xls(workbook, &mut formats);
        if !styles.format_ids.is_empty() {
            formatted_numbers = formats.format_numbers();
        }
    }
    output.add_written_date(creation_date.unwrap_or_default());
    if is_full(&text) {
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

/// A shared string can be in every cell, so the text can be far larger than the file.
fn is_full(text: &str) -> bool {
    text.len() as u64 > MAX_MEMBER_BYTES
}

fn push_cell(text: &mut String, value: &str) {
    if !value.is_empty() && !is_full(text) {
        text.extend([value, "\t"]);
    }
}

fn end_row(text: &mut String) {
    if text.ends_with('\t') {
        text.pop();
        text.push('\n');
    }
}

fn push_parts(text: &mut String, parts: impl IntoIterator<Item = impl AsRef<str>>) {
    for part in parts {
        text.push(PART_SEPARATOR);
        push_cell(text, part.as_ref());
        end_row(text);
    }
    text.push(PART_SEPARATOR);
}

fn render_xlsx(workbook: &xlsx::XlsxDocument, formats: &mut CellFormats) -> String {
    let mut text = String::new();
    let date_styles = workbook.date_style_indices();
    let mut value = String::new();
    for sheet in &workbook.worksheets {
        text.extend([&sheet.name, "\n"]);
        for row in &sheet.rows {
            for cell in &row.cells {
                let style = cell.style_index.unwrap_or(0);
                value.clear();
                // The library writes the formula of an empty cell.
                if !matches!(cell.value, xlsx::CellValue::Empty) && !is_full(&text) {
                    workbook.write_cell_value_fast(cell, &mut value, &date_styles);
                }
                let displayed = match cell.value {
                    xlsx::CellValue::Number(number) => formats.read_number(number, style),
                    _ => formats.format_text(&value, style),
                };
                push_cell(&mut text, displayed.as_ref().unwrap_or(&value));
            }
            end_row(&mut text);
        }
        let headers = sheet.header_footer.active(&sheet.name).into_iter().flatten();
        push_parts(
            &mut text,
            headers.map(|header| HEADER_FIELD.replace_all(&header, " ").into_owned()),
        );
        let comments = sheet.comments.iter();
        push_parts(
            &mut text,
            comments
                .flat_map(|comment| [comment.author.as_deref().unwrap_or_default(), &comment.text]),
        );
        push_parts(&mut text, sheet.text_shapes.iter().map(|shape| &shape.text));
        push_parts(&mut text, sheet.chart_text.iter().flat_map(|chart| remove_chart_labels(chart)));
        for cache in sheet.pivot_tables.iter().filter_map(|table| table.cache_data.as_deref()) {
            for row in std::iter::once(&cache.fields).chain(&cache.records) {
                row.iter().for_each(|value| push_cell(&mut text, value));
                end_row(&mut text);
            }
            text.push(PART_SEPARATOR);
        }
    }
    push_parts(&mut text, workbook.chart_text.iter().flat_map(|chart| remove_chart_labels(chart)));
    text
}

/// The library describes a chart in lines such as `Title: Rent`.
fn remove_chart_labels(chart: &str) -> impl Iterator<Item = &str> {
    static LABEL: LazyLock<Regex> = LazyLock::new(|| {
        Regex::new("^(?:Title: |Categories: |(?:Series: )?Series [0-9]+(?:: |$)|Series: )")
            .expect("the pattern is valid")
    });
    chart.lines().map(|line| &line[LABEL.find(line).map_or(0, |label| label.end())..])
}

fn render_xls(workbook: &xls::XlsDocument, formats: &mut CellFormats) -> String {
    let mut text = String::new();
    for sheet in &workbook.sheets {
        text.extend([&sheet.name, "\n"]);
        for (row_index, row) in sheet.rows.iter().enumerate() {
            for (column_index, cell) in row.iter().enumerate() {
                let styles = sheet.xf.get(row_index);
                let style = styles
                    .and_then(|styles| styles.get(column_index))
                    .map_or(0, |&style| style.into());
                let value = sheet.display_text(row_index, column_index).unwrap_or_default();
                let displayed = match cell {
                    xls::CellValue::Number(number) => formats.read_number(*number, style),
                    _ => formats.format_text(&value, style),
                };
                push_cell(&mut text, displayed.as_deref().unwrap_or(&value));
            }
            end_row(&mut text);
        }
        let comments = sheet.comments.iter();
        push_parts(
            &mut text,
            comments
                .flat_map(|comment| [comment.author.as_deref().unwrap_or_default(), &comment.text]),
        );
        push_parts(&mut text, &sheet.chart_text);
    }
    push_parts(&mut text, workbook.chart_text());
    text
}

/// Some libraries store no result for a formula. Others store 0, and request a calculation.
fn has_uncalculated_formula(bytes: &[u8], workbook: &xlsx::XlsxDocument) -> bool {
    let cells = workbook.worksheets.iter().flat_map(|sheet| &sheet.rows).flat_map(|row| &row.cells);
    let mut results = cells.filter(|cell| cell.formula().is_some()).map(|cell| &cell.value);
    let has_matching_part = |prefix: &str, is_match: fn(&[u8]) -> bool| {
        let Ok(mut archive) = ZipArchive::new(Cursor::new(bytes)) else { return false };
        (0..archive.len()).any(|index| {
            let Ok(member) = archive.by_index(index) else { return false };
            let mut xml = Vec::new();
            if member.name().is_ok_and(|name| name.to_ascii_lowercase().starts_with(prefix)) {
                // The library has reported any damage.
                let _ = read_limited(member, MAX_WORKBOOK_BYTES, &mut xml);
            }
            is_match(&xml)
        })
    };
    // The library does not tell an empty string from a missing result.
    let is_empty = |value: &xlsx::CellValue| match value {
        xlsx::CellValue::String(text) | xlsx::CellValue::Error(text) => text.is_empty(),
        other => matches!(other, xlsx::CellValue::Empty),
    };
    if results.clone().any(is_empty) {
        return has_matching_part("xl/worksheets/", cells::has_uncalculated_formula);
    }
    results.clone().next().is_some()
        && results.all(|value| matches!(value, xlsx::CellValue::Number(0.0)))
        && has_matching_part("xl/workbook", |xml| {
            memchr::memmem::find(xml, b"fullCalcOnLoad=\"1\"").is_some()
        })
}

fn get_xlsx_code(workbook: &xlsx::XlsxDocument, style: u32) -> Option<&str> {
    let styles = workbook.styles.as_ref()?;
    styles
        .number_format_override_for(style)
        .or_else(|| get_built_in_code(styles.number_format_id_for(style)?))
}

#[derive(Default)]
struct XlsStyles {
    codes: HashMap<usize, String>,
    format_ids: Vec<usize>,
    is_1904: bool,
}

impl XlsStyles {
    fn get_code(&self, style: u32) -> Option<&str> {
        let id = self.format_ids.get(style as usize)?;
        self.codes.get(id).map(String::as_str).or_else(|| get_built_in_code(*id as u32))
    }
}

/// Reads the formats from the workbook's BIFF records, because the library keeps them private.
fn read_xls_styles(bytes: &[u8]) -> Option<XlsStyles> {
    let stream = CfbReader::new(Cursor::new(bytes)).ok()?.open_stream("Workbook").ok()?;
    let mut styles = XlsStyles::default();
    for (kind, record) in read_workbook_records(&stream) {
        match (kind, record) {
            (END_RECORD, _) => break,
            (DATE_SYSTEM_RECORD, [1, ..]) => styles.is_1904 = true,
            (STYLE_RECORD, _) => styles.format_ids.push(read_u16(record, 2)?),
            (FORMAT_RECORD, [_, _, _, _, code @ ..]) => {
                styles.codes.insert(read_u16(record, 0)?, decode_flagged(code));
            }
            _ => {}
        }
    }
    Some(styles)
}
