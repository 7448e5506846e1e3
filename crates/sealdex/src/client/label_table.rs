//! Reads the table of `sealdex label --csv`.

use std::io::Read;

use anyhow::{Context, Result, bail, ensure};
use csv::StringRecord;
use sealdex_protocol::limits::MAX_ID_BYTES;
use sealdex_text::DocumentDate;

use super::sync::parse_keyword;
use super::table_input::{DELIMITERS, check_quotes, iter_records, list_column_names, read_text};

/// The names that the column of IDs may have, the preferred one first.
const ID_COLUMNS: [&str; 4] = ["id", "document_id", "path", "file"];
/// The cells of these columns are whole labels.
const LABEL_COLUMNS: [&str; 4] = ["keyword", "keywords", "label", "labels"];

#[derive(Debug)]
pub(super) struct LabelRow {
    /// As a spreadsheet shows it.
    pub number: usize,
    pub id: String,
    pub labels: Vec<String>,
}

/// Returns the rows that have labels, and those whose ID has a delimiter, because that may be a row
/// in one cell. Any invalid row is an error.
pub(super) fn read_label_table(input: impl Read) -> Result<Vec<LabelRow>> {
    let text = read_text(input)?;
    let (delimiter, header_index, id_index, columns) = find_header(&text).context(
        "no row names the column `id` and another one\n\
         hint: start with a header such as `id,client,matter`",
    )?;
    let records = Vec::from_iter(iter_records(&text, delimiter));
    let get_offset = |index: usize| {
        let position = records.get(index).and_then(StringRecord::position);
        position.map_or(text.len(), |position| position.byte() as usize)
    };
    let (mut rows, mut number) = (Vec::new(), 0);
    for (index, record) in records.iter().enumerate() {
        // The parser skips empty lines, which a spreadsheet shows as rows.
        let (start, end) = (get_offset(index), get_offset(index + 1));
        let source = text[start..end].trim_start_matches(['\r', '\n']);
        let line_ends = &text[start.saturating_sub(1)..end - source.len()];
        number += line_ends.replace("\r\n", "\n").len() + usize::from(start == 0);
        if index >= header_index {
            check_quotes(source, delimiter).with_context(|| format!("row {number}"))?;
        }
        // Concatenated tables repeat their header.
        if index > header_index && list_column_names(record) != columns {
            let row = parse_row(record, &columns, id_index, delimiter, number);
            rows.extend(row.with_context(|| format!("row {number}"))?);
        }
    }
    Ok(rows)
}

/// Returns the delimiter, the indexes of the header and of its ID column, and the column names.
fn find_header(text: &str) -> Option<(u8, usize, usize, Vec<String>)> {
    let headers = DELIMITERS.iter().filter_map(|&delimiter| {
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
    delimiter: u8,
    number: usize,
) -> Result<Option<LabelRow>> {
    ensure!(
        !is_header(record, columns, id_index),
        "it is a header that differs from the first, {:?}; give the table one header",
        columns.join(",")
    );
    let mut labels = Vec::new();
    for (index, cell) in record.iter().enumerate().filter(|&(index, _)| index != id_index) {
        for value in cell.split(['\r', '\n']).map(str::trim).filter(|value| !value.is_empty()) {
            let label =
                build_label(columns.get(index).map_or("", String::as_str), value, delimiter);
            labels.push(label.with_context(|| format!("{value:?} in column {}", index + 1))?);
        }
    }
    let id = record.get(id_index).unwrap_or_default();
    ensure!(!id.is_empty() || labels.is_empty(), "it has labels, but no ID");
    let is_used = !labels.is_empty() || id.bytes().any(|byte| DELIMITERS.contains(&byte));
    ensure!(id.len() <= MAX_ID_BYTES, "its ID exceeds the limit of {MAX_ID_BYTES} bytes");
    Ok(is_used.then(|| LabelRow { number, id: id.to_owned(), labels }))
}

/// Whether `record` has a name of the ID column as its ID, or beside the name of another column.
fn is_header(record: &StringRecord, columns: &[String], id_index: usize) -> bool {
    let names = list_column_names(record);
    let is_id_name = |name: &String| ID_COLUMNS.contains(&&**name);
    names.get(id_index).is_some_and(|name| {
        is_id_name(name)
            || !name.is_empty() && columns.contains(name) && names.iter().any(is_id_name)
    })
}

fn build_label(column: &str, value: &str, delimiter: u8) -> Result<String> {
    ensure!(
        !column.is_empty(),
        "the header has no name for it; put a value with a separator in quotes"
    );
    ensure!(!value.contains(char::is_control), "it has a control character");
    let label = match LABEL_COLUMNS.contains(&column) {
        true => parse_keyword(value)?,
        false if is_converted_value(value, delimiter) => bail!(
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

/// Whether `value` is like `1.042E+03`, `1042.0`, `1,042`, `="1042"` or `#N/A`, which a wall on `1042`
/// misses. Only the locales that save `;` as the `delimiter` write `1.042` or `1 042` for it.
fn is_converted_value(value: &str, delimiter: u8) -> bool {
    let is_group_separator = |character| {
        "'’\u{a0}\u{202f}".contains(character) || delimiter == b';' && ". ".contains(character)
    };
    let is_grouped = value.contains(is_group_separator)
        && !value.starts_with('0')
        && value.split(is_group_separator).enumerate().all(|(index, group)| {
            (group.len() == 3 || index == 0 && (1..3).contains(&group.len()))
                && group.bytes().all(|byte| byte.is_ascii_digit())
        });
    let has_zero_fraction = value.ends_with(".0") || value.ends_with(".00");
    let has_negative_exponent = value.contains('.') && value.contains("E-");
    let is_number = value.replace(',', "").parse::<f64>().is_ok() && !value.starts_with('+');
    (is_number && (value.contains(['+', ',']) || has_zero_fraction || has_negative_exponent))
        || is_grouped
        || value.starts_with("=\"")
        || value.starts_with("##") && value.bytes().all(|byte| byte == b'#')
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
    fn unusual_valid_cells_are_kept() {
        let table = "ID,Client:,matter,note\na,\"the \"\"A\"\" team\" ,123.001\nb,5\" disk,,file\n";
        let rows = read_label_table(table.as_bytes()).unwrap();
        assert_eq!(rows[0].labels, ["client:the \"a\" team", "matter:123.001"]);
        assert_eq!(rows[1].labels, ["client:5\" disk", "note:file"]);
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
            (
                b"id,client\na,\"acme\nb,beta\nc,\"gamma\n",
                "row 2: it has a quote that is not closed",
            ),
            (b"id,client,matter\na,acme,\nid,matter,client", "row 3: it is a header"),
            (b"id,client\na,acme\nclient,id", "row 3: it is a header"),
            (b"File,Matters of 2019\nid,client\na,acme", "row 2: it is a header"),
            (b"\n\nid,client\n\n\n,acme", "row 6"),
            (b"id,labels\r\n\r\na,\"x\r\ny\"\r\n\r\n\r\n,acme\r\n", "row 6"),
            (b"id,client\r\ra,acme\r,acme", "row 4"),
            (b"id,matter\na,1042.00", "as text"),
            (b"id,matter\na,1.042E-03", "as text"),
            (b"id,matter\na,####", "as text"),
            (b"id,matter\na,=\"0042\"", "as text"),
            (b"id;matter\na;1.042", "as text"),
            (b"id;matter\na;1 042", "as text"),
        ] {
            let message = format!("{:#}", read_label_table(table).unwrap_err());
            assert!(message.contains(expected), "{message}");
        }
    }
}
