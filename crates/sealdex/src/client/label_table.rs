//! Reads the table of `sealdex label --csv`.

use std::io::Read;

use anyhow::{Context, Result, bail, ensure};
use csv::{ReaderBuilder, StringRecord};
use encoding_rs_io::DecodeReaderBytesBuilder;
use sealdex_text::{DocumentDate, normalize_keyword};

use super::add::parse_keyword;

/// The names that the column of IDs may have, the preferred one first.
const ID_COLUMNS: [&str; 4] = ["id", "document_id", "path", "file"];
/// The cells of these columns are whole labels.
const LABEL_COLUMNS: [&str; 4] = ["keyword", "keywords", "label", "labels"];

#[derive(Debug)]
pub(super) struct LabelRow {
    pub id: String,
    pub labels: Vec<String>,
}

/// Returns the rows that have labels. Any invalid row is an error.
pub(super) fn read_label_table(input: impl Read) -> Result<Vec<LabelRow>> {
    let mut text = String::new();
    let mut decoder =
        DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(input);
    decoder
        .read_to_string(&mut text)
        .context("expected CSV in UTF-8 or UTF-16; save it as \"CSV UTF-8\"")?;
    let (delimiter, header_index, id_index, columns) = find_header(&text).context(
        "no row names the column `id` and another one\n\
         hint: start with a header such as `id,client,matter`",
    )?;
    // The parser accepts an open quote, whose cell then includes this further row.
    let last_record = iter_records(&format!("{text}\nend"), delimiter).enumerate().last();
    if let Some((index, record)) = last_record {
        ensure!(record == ["end"][..], "row {} has a quote that is not closed", index + 1);
    }
    let mut rows = Vec::new();
    for (index, record) in iter_records(&text, delimiter).enumerate().skip(header_index + 1) {
        let row = parse_row(&record, &columns, id_index);
        rows.extend(row.with_context(|| format!("row {}", index + 1))?);
    }
    Ok(rows)
}

fn iter_records(text: &str, delimiter: u8) -> impl Iterator<Item = StringRecord> {
    let mut builder = ReaderBuilder::new();
    let reader =
        builder.delimiter(delimiter).has_headers(false).flexible(true).from_reader(text.as_bytes());
    reader.into_records().map(|record| record.expect("a flexible reader accepts any UTF-8"))
}

fn list_column_names(record: &StringRecord) -> Vec<String> {
    let join_words = |cell| Vec::from_iter(normalize_keyword(cell).split_whitespace()).join("_");
    record.iter().map(join_words).collect()
}

/// Returns the delimiter, the indexes of the header and of its ID column, and the column names.
fn find_header(text: &str) -> Option<(u8, usize, usize, Vec<String>)> {
    let headers = b",;\t|".iter().filter_map(|&delimiter| {
        iter_records(text, delimiter).enumerate().find_map(|(header_index, record)| {
            let columns = list_column_names(&record);
            let id_index = ID_COLUMNS
                .iter()
                .find_map(|name| columns.iter().position(|other| other == name))?;
            let has_labels = columns.iter().filter(|name| !name.is_empty()).count() > 1;
            has_labels.then_some((delimiter, header_index, id_index, columns))
        })
    });
    headers.min_by_key(|&(_, header_index, ..)| header_index)
}

fn parse_row(
    record: &StringRecord,
    columns: &[String],
    id_index: usize,
) -> Result<Option<LabelRow>> {
    // Concatenated tables repeat their header.
    if list_column_names(record) == columns {
        return Ok(None);
    }
    let mut labels = Vec::new();
    for (index, cell) in record.iter().enumerate().filter(|&(index, _)| index != id_index) {
        for value in cell.split(['\r', '\n']).map(str::trim).filter(|value| !value.is_empty()) {
            let label = build_label(columns.get(index).map_or("", String::as_str), value);
            labels.push(label.with_context(|| format!("{value:?} in column {}", index + 1))?);
        }
    }
    let id = record.get(id_index).unwrap_or_default();
    ensure!(!id.is_empty() || labels.is_empty(), "it has labels, but no ID");
    Ok((!labels.is_empty()).then(|| LabelRow { id: id.to_owned(), labels }))
}

fn build_label(column: &str, value: &str) -> Result<String> {
    ensure!(
        !column.is_empty(),
        "the header has no name for it; put a value with a separator in quotes"
    );
    ensure!(!value.contains(char::is_control), "it has a control character");
    let label = match LABEL_COLUMNS.contains(&column) {
        true => parse_keyword(value)?,
        false if is_converted_value(value) => bail!(
            "a spreadsheet seems to have converted it; format the column as text, or write the \
             whole label in a column `labels`"
        ),
        false => parse_keyword(&format!("{column}:{value}"))?,
    };
    ensure!(
        column != "date" || DocumentDate::from_label(label.as_bytes()).is_some(),
        "write a date as year, month and day, such as 2019-03-31"
    );
    Ok(label)
}

/// Whether `value` is like `1.042E+03`, `1042.0`, `1,042` or `#N/A`, which a wall on `1042` misses.
fn is_converted_value(value: &str) -> bool {
    let is_number = value.replace(',', "").parse::<f64>().is_ok() && !value.starts_with('+');
    (is_number && (value.contains(['+', ',']) || value.ends_with(".0")))
        || (value.starts_with('#') && (value.ends_with(['!', '?']) || value == "#N/A"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tables_as_spreadsheets_save_them_give_the_same_labels() {
        let clean = "id,client,keywords\nA.pdf,\"Zoë, Inc.\",\"x\ny\"\nb.pdf,,\n";
        let utf16 =
            Vec::from_iter(format!("\u{feff}{clean}").encode_utf16().flat_map(u16::to_le_bytes));
        let untidy = "\u{feff}Matters, 2019;;\r\n\r\n Client ;ID;Labels;\r\n;;\r\n\
                      ZOË, Inc. ;A.pdf;\"x\r\ny\";\r\n";
        for table in [clean.as_bytes(), &utf16, untidy.as_bytes()] {
            let [row] = &read_label_table(table).unwrap()[..] else { panic!("expected one row") };
            assert_eq!(row.id, "A.pdf");
            assert_eq!(row.labels, ["client:zoë, inc.", "x", "y"]);
        }
    }

    #[test]
    fn ambiguous_table_is_refused_with_its_cause() {
        for (table, expected) in [
            (&b"a.pdf,acme"[..], "column `id`"),
            (b"id,client\na.pdf,Acme, Inc.", "row 2: \"Inc.\" in column 3"),
            (b"id,date\na.pdf,3/4/2019", "2019-03-31"),
            (b"id,matter\na.pdf,1.042E+03", "as text"),
            (b"id,client\n,acme", "no ID"),
            (b"id,client\na.pdf,\"acme\nb.pdf,beta\n", "not closed"),
            (b"id,client\na.pdf,Zo\xeb", "CSV UTF-8"),
        ] {
            let message = format!("{:#}", read_label_table(table).unwrap_err());
            assert!(message.contains(expected), "{message}");
        }
    }
}
