//! Standard output, progress on standard error, and formatting.

use std::borrow::Cow;
use std::io::{self, Write};
use std::time::Duration;

use anyhow::{Context, Result};
use indicatif::{HumanCount, ProgressBar, ProgressFinish, ProgressStyle};
use serde_json::Value;

/// The reader of standard output has exited, as `head` does. This ends a command quietly.
#[derive(Debug, thiserror::Error)]
#[error("standard output is closed")]
pub(super) struct OutputClosed;

pub(super) fn write_output(bytes: impl AsRef<[u8]>) -> Result<()> {
    let mut output = io::stdout().lock();
    match output.write_all(bytes.as_ref()).and_then(|()| output.flush()) {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Err(OutputClosed.into()),
        result => result.context("cannot write to standard output"),
    }
}

pub(super) fn print_json(value: &Value) -> Result<()> {
    write_output(format!("{value:#}\n"))
}

/// Quotes `text` as a JSON string if it could break a line or control the terminal.
pub(super) fn escape_text(text: &str) -> Cow<'_, str> {
    // This test vectorizes, unlike the one that decodes characters.
    let is_printable_ascii = text.bytes().fold(true, |all, byte| all & matches!(byte, b' '..=b'~'));
    if is_printable_ascii || !text.contains(char::is_control) {
        return text.into();
    }
    escape_controls(&Value::from(text).to_string()).into()
}

/// Escapes DEL and the C1 controls in `json`. JSON allows them, but terminals obey them.
pub(super) fn escape_controls(json: &str) -> String {
    let mut escaped = String::with_capacity(json.len());
    for character in json.chars() {
        match character {
            '\u{7f}'..='\u{9f}' => escaped += &format!("\\u{:04x}", u32::from(character)),
            _ => escaped.push(character),
        }
    }
    escaped
}

/// Formats a count with its noun: `1 file`, `1,200 files`.
pub(super) fn format_count(count: u64, noun: &str) -> String {
    format!("{} {noun}{}", HumanCount(count), if count == 1 { "" } else { "s" })
}

/// Formats a field of a reply for people: no quotes, and lists separated by commas.
pub(super) fn format_value(value: &Value) -> String {
    match value {
        Value::String(text) => escape_text(text).into_owned(),
        Value::Array(items) if !items.is_empty() => {
            items.iter().map(format_value).collect::<Vec<_>>().join(", ")
        }
        Value::Null | Value::Array(_) => "none".to_owned(),
        _ => {
            value.as_u64().map_or_else(|| value.to_string(), |count| HumanCount(count).to_string())
        }
    }
}

pub(super) fn format_table<const COLUMNS: usize>(rows: &[[String; COLUMNS]]) -> String {
    let widths: [usize; COLUMNS] = std::array::from_fn(|column| {
        rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0)
    });
    let format_row = |row: &[String; COLUMNS]| {
        let cells = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  "));
        format!("{}\n", cells.collect::<String>().trim_end())
    };
    rows.iter().map(format_row).collect()
}

/// Shows progress in bytes while standard error is a terminal.
pub(super) fn start_progress(total_bytes: Option<u64>) -> ProgressBar {
    match total_bytes {
        Some(total) => style_progress(
            ProgressBar::new(total),
            "{bar:30} {bytes}/{total_bytes}, {bytes_per_sec}, {elapsed} {msg}",
        ),
        None => style_progress(
            ProgressBar::no_length(),
            "{spinner} {bytes}, {bytes_per_sec}, {elapsed} {msg}",
        ),
    }
}

/// Shows `message` and the elapsed time while standard error is a terminal.
pub(super) fn start_spinner(message: &'static str) -> ProgressBar {
    style_progress(ProgressBar::no_length().with_message(message), "{spinner} {msg}, {elapsed}")
}

fn style_progress(progress: ProgressBar, template: &str) -> ProgressBar {
    progress.set_style(ProgressStyle::with_template(template).expect("the template is valid"));
    progress.enable_steady_tick(Duration::from_millis(100));
    progress.with_finish(ProgressFinish::AndClear)
}
