//! Reads tables as spreadsheets save them.

use std::io::Read;

use anyhow::{Context, Result, ensure};
use csv::{ReaderBuilder, StringRecord};
use encoding_rs_io::DecodeReaderBytesBuilder;
use sealdex_text::normalize_keyword;

pub(super) const DELIMITERS: &[u8] = b",;\t|";

pub(super) fn read_text(input: impl Read) -> Result<String> {
    let mut text = String::new();
    let mut decoder =
        DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(input);
    decoder
        .read_to_string(&mut text)
        .context("expected UTF-8 or UTF-16; save it as \"CSV UTF-8\", or as text in UTF-8")?;
    Ok(text)
}

/// The parser accepts a quote that is not closed, whose cell then includes the following rows, up to
/// the opening quote of another cell.
pub(super) fn check_quotes(source: &str, delimiter: u8) -> Result<()> {
    let ends_cell = |character| [char::from(delimiter), '\r', '\n'].contains(&character);
    let mut rest = source;
    while !rest.is_empty() {
        let is_quoted = rest.starts_with('"');
        // A doubled quote continues the cell.
        while let Some(quoted) = rest.strip_prefix('"') {
            rest = quoted.split_once('"').context("it has a quote that is not closed")?.1;
        }
        let (unquoted, next) = rest.split_once(ends_cell).unwrap_or((rest, ""));
        ensure!(
            !is_quoted || unquoted.trim().is_empty(),
            "it has a quote that is not closed before {unquoted:?}; write a quote inside a cell twice"
        );
        rest = next;
    }
    Ok(())
}

pub(super) fn iter_records(text: &str, delimiter: u8) -> impl Iterator<Item = StringRecord> {
    let mut builder = ReaderBuilder::new();
    let reader =
        builder.delimiter(delimiter).has_headers(false).flexible(true).from_reader(text.as_bytes());
    reader.into_records().map(|record| record.expect("a flexible reader accepts any UTF-8"))
}

pub(super) fn list_column_names(record: &StringRecord) -> Vec<String> {
    let join_words = |cell| {
        Vec::from_iter(normalize_keyword(cell).trim_end_matches(':').split_whitespace()).join("_")
    };
    record.iter().map(join_words).collect()
}
