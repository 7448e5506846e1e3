//! The names of character sets in mail and markup.

use encoding_rs::{Encoding, ISO_2022_JP, REPLACEMENT, UTF_8};
use mail_parser::decoders::charsets::map::charset_decoder;

use super::office::code_page::decode_code_page;

/// Labels by which a program says that it does not know the character set.
const UNINFORMATIVE_LABELS: [&str; 5] = ["ascii", "unknown", "default", "ansi", "8bit"];
const CODE_PAGE_PREFIXES: [&str; 8] = ["windows", "win", "csibm", "cspc", "ibm", "cp", "dos", "ms"];

pub(super) enum Charset {
    /// Undeclared, ASCII or UTF-8. Bytes that are not UTF-8 are in a detected encoding.
    Detected,
    Web(&'static Encoding),
    /// UTF-7 and some others occur in mail, but not on the web.
    Mail(fn(&[u8]) -> String),
    CodePage(u16),
    Unsupported,
}

pub(super) fn parse_charset(label: Option<&str>) -> Charset {
    let label = label.unwrap_or_default().trim_matches([' ', '"', '\'']).to_ascii_lowercase();
    if label.is_empty() || UNINFORMATIVE_LABELS.iter().any(|word| label.contains(word)) {
        return Charset::Detected;
    }
    let letters = label.trim_start_matches("x-").replace(['-', '_', ' '], "");
    let encoding = Encoding::for_label(label.as_bytes())
        .or_else(|| Encoding::for_label(letters.as_bytes()))
        // Its extensions add character sets, whose text is then reported as invalid.
        .or_else(|| letters.contains("iso2022jp").then_some(ISO_2022_JP));
    match encoding {
        Some(encoding) if encoding == UTF_8 => return Charset::Detected,
        Some(encoding) if encoding == REPLACEMENT => return Charset::Unsupported,
        Some(encoding) => return Charset::Web(encoding),
        None => {}
    }
    let mail_label = if letters.ends_with("utf7") { "utf-7" } else { &label };
    if let Some(decode) = charset_decoder(mail_label.as_bytes()) {
        return Charset::Mail(decode);
    }
    let number = CODE_PAGE_PREFIXES.iter().find_map(|prefix| letters.strip_prefix(prefix));
    match number.unwrap_or(&letters).parse() {
        Ok(number) if codepage::to_encoding(number) == Some(REPLACEMENT) => Charset::Unsupported,
        Ok(number) if decode_code_page(&[], number).is_some() => Charset::CodePage(number),
        _ => Charset::Unsupported,
    }
}
