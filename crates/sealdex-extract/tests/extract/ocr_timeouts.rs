//! The versions of a scanned redline do not use the time of later pages, nor lose their warning.

use std::time::Duration;

use sealdex_extract::{ExtractOptions, Extraction};
use sealdex_text::STRUCK_TEXT_WARNING;

use crate::helpers::{assert_warns, extract_with_options};

/// The bytes are `page` and `hang` in Base64.
const PAGE: &str =
    r#"echo '{"Image":{"location":"","role":"Scan","is_last_pass":true,"bytes":"cGFnZQ=="}}'"#;
const HANGING_VERSION: &str = r#"echo '{"Image":{"location":"","role":{"RedlineVersion":{"is_single_block":false}},"is_last_pass":true,"bytes":"aGFuZw=="}}'"#;

fn extract_with_command(command: &str, options: ExtractOptions) -> Extraction {
    let program = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/ocr-timeout-worker.sh");
    let options = ExtractOptions { worker_program: Some(program.into()), ..options };
    extract_with_options("a.pdf", format!("%PDF-1.4\n{command}\n").as_bytes(), &options)
}

#[test]
fn page_is_read_after_the_versions_of_a_redline_exceed_their_timeout() {
    // Four versions occupy all OCR processes, so the page starts after a timeout.
    let command = format!("for index in 1 2 3 4; do {HANGING_VERSION}; done; {PAGE}");
    let options = ExtractOptions { ocr_timeout: Duration::from_secs(3), ..Default::default() };
    let extraction = extract_with_command(&command, options.clone());
    assert_eq!(extraction.text.trim(), "lease");
    assert_warns(&extraction, "exceeded its timeout");
    let options = ExtractOptions { reads_redline_versions: false, ..options };
    let extraction = extract_with_command(&command, options);
    assert_eq!((extraction.text.trim(), extraction.warning), ("lease", None));
}

#[test]
fn each_image_extends_the_timeout_of_the_parser() {
    let command = format!("for index in $(seq 100); do {PAGE}; done; sleep 4; {PAGE}");
    let options = ExtractOptions { timeout: Duration::from_secs(2), ..Default::default() };
    let extraction = extract_with_command(&command, options);
    let page_count = extraction.text[..extraction.readable_bytes].matches("lease").count();
    assert_eq!((page_count, extraction.warning), (101, None));
}

#[test]
fn warning_of_struck_text_is_kept_beyond_the_limit_on_warnings() {
    let command = format!(
        r#"for text in $(seq 30) '{STRUCK_TEXT_WARNING}'; do echo '{{"Warning":"'$text'"}}'; done"#
    );
    assert_warns(&extract_with_command(&command, ExtractOptions::default()), STRUCK_TEXT_WARNING);
}
