//! The files that JSON and XML hold in base64, as exports of messages and filing systems do.

use std::sync::LazyLock;

use mail_parser::decoders::base64::base64_decode;
use regex::Regex;

use super::error::ExtractError;
use super::format::Format;
use super::output::Output;

/// A shorter binary value is a hash or a key.
const MIN_BINARY_BYTES: usize = 200;
/// A shorter value of an unknown format is a signature or a certificate, and gives no warning.
const MIN_UNKNOWN_BYTES: usize = 8 << 10;

static LINE_END: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"(?:[\r\n]|\\[rn]|&#1[03];|&#x0?[aAdD];)[ \t]*").expect("the pattern is valid")
});

/// A whole string, attribute or element, or the data of a URL.
static ENCODED_VALUE: LazyLock<Regex> = LazyLock::new(|| {
    let pattern = r#"(?-u)(?:["'>]|CDATA\[|;base64,) *([A-Za-z0-9+/]{16,}={0,2}) *\\?["'<\]]"#;
    Regex::new(pattern).expect("the pattern is valid")
});

/// Reads each base64 value of `source` as an attachment.
pub(super) fn extract_embedded_files(source: &str, output: &mut Output) {
    let source = LINE_END.replace_all(source, "");
    let source = if source.contains("\\/") { source.replace("\\/", "/").into() } else { source };
    for value in ENCODED_VALUE.captures_iter(&source) {
        let bytes = base64_decode(format!("{}=", &value[1]).as_bytes()).unwrap_or_default();
        let is_unprintable = |next: char| next.is_control() && !next.is_ascii_whitespace();
        let is_text = str::from_utf8(&bytes).is_ok_and(|text| !text.contains(is_unprintable));
        if !is_text && bytes.len() < MIN_BINARY_BYTES {
            continue;
        }
        output.read_nested("base64 value", |output| match Format::detect(&bytes, "") {
            Format::Image => {
                output.add_picture(&bytes);
                Ok(())
            }
            // Only a guess of the encoding would make text of it.
            Format::Text | Format::Unsupported if !is_text && bytes.len() < MIN_UNKNOWN_BYTES => {
                Ok(())
            }
            Format::Unsupported => Err(ExtractError::Unsupported),
            format => output.parse_bytes(&bytes, format),
        });
    }
}
