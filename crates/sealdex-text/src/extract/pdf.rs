//! The text layer of a PDF.

use std::panic::{AssertUnwindSafe, catch_unwind};

use pdf_extract::{Document, PlainTextOutput, output_doc_page};

use super::{ExtractError, TextSink};

const HYPHENS: [char; 3] = ['-', '‐', '\u{ad}'];

pub(super) fn extract_text(bytes: &[u8], sink: &mut dyn TextSink) -> Result<(), ExtractError> {
    let mut document =
        Document::load_mem(bytes).map_err(|error| ExtractError::damaged("PDF", error))?;
    if document.is_encrypted() {
        // A PDF that only restricts printing or copying has an empty password.
        document.decrypt("").map_err(|_| ExtractError::PasswordProtected)?;
    }
    let pages = document.get_pages();
    let (mut failed_count, mut textless_count) = (0, 0);
    for &page_number in pages.keys() {
        let mut text = String::new();
        // The library panics on fonts that it does not support. Other pages may still be readable.
        let result = catch_unwind(AssertUnwindSafe(|| {
            output_doc_page(&document, &mut PlainTextOutput::new(&mut text), page_number)
        }));
        if !matches!(result, Ok(Ok(()))) {
            failed_count += 1;
        } else if !text.contains(char::is_alphanumeric) {
            textless_count += 1;
        }
        sink.add_text(&text)?;
        sink.add_text(&join_hyphenated_words(&text))?;
    }
    for (count, problem) in [
        (failed_count, "could not be read"),
        (textless_count, "have no text layer (scans need OCR)"),
    ] {
        if count > 0 {
            sink.add_warning(format!("{count} of {} pages {problem}", pages.len()))?;
        }
    }
    Ok(())
}

/// Returns the words of `text` that are hyphenated at a line end, with and without the hyphen.
fn join_hyphenated_words(text: &str) -> String {
    let lines: Vec<&str> = text.lines().map(str::trim).filter(|line| !line.is_empty()).collect();
    let join_pair = |pair: &[&str]| {
        let head = pair[0].strip_suffix(HYPHENS)?.rsplit(' ').next()?;
        let tail = pair[1].split(' ').next()?;
        Some(format!("{head}{tail} {head}-{tail} "))
    };
    lines.windows(2).filter_map(join_pair).collect()
}
