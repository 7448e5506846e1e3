//! Text that Word displays but does not store as such: field instructions and the Symbol font.

use std::sync::LazyLock;

use regex::Regex;

/// The characters of the Symbol font at the codes of `A` to `Z` and `a` to `z`.
const SYMBOL_LETTERS: &str = "ΑΒΧΔΕΦΓΗΙϑΚΛΜΝΟΠΘΡΣΤΥςΩΞΨΖαβχδεφγηιϕκλμνοπθρστυϖωξψζ";
/// Symbol fonts also have their characters at this offset, in the private use area.
const SYMBOL_OFFSET: u32 = 0xf000;

/// Returns the text that a field displays if it has no stored result.
pub(super) fn get_displayed_text(instruction: &str) -> Option<String> {
    static INSTRUCTION: LazyLock<Regex> = LazyLock::new(|| {
        let button = r"(?:MACRO|GOTO)BUTTON\s+\S+\s+(?<caption>.*\S)";
        let symbol = r#"SYMBOL\s+(?<code>[0-9]+)\s.*\\f\s*"?Symbol\b"#;
        Regex::new(&format!(r"(?is)^\s*(?:{button}|{symbol})")).expect("the pattern is valid")
    });
    let captures = INSTRUCTION.captures(instruction)?;
    match captures.name("code") {
        Some(code) => Some(decode_symbol(code.as_str().parse().ok()?).to_string()),
        None => Some(captures["caption"].to_owned()),
    }
}

pub(super) fn is_symbol_font(name: &str) -> bool {
    name.trim().eq_ignore_ascii_case("Symbol")
}

/// Decodes a character of the Symbol font. Signs other than those of ASCII become spaces.
pub(super) fn decode_symbol(code: u32) -> char {
    let character = match u8::try_from(code.checked_sub(SYMBOL_OFFSET).unwrap_or(code)) {
        Ok(byte @ b'A'..=b'Z') => SYMBOL_LETTERS.chars().nth((byte - b'A').into()),
        Ok(byte @ b'a'..=b'z') => SYMBOL_LETTERS.chars().nth((26 + byte - b'a').into()),
        Ok(b'"' | b'$' | b'\'' | b'@' | 0x80..) => None,
        Ok(byte) => Some(byte.into()),
        Err(_) => char::from_u32(code),
    };
    character.unwrap_or(' ')
}

pub(super) fn decode_symbols(text: &str) -> String {
    text.chars().map(|character| decode_symbol(character.into())).collect()
}

/// Decodes only the characters in the private use area.
pub(super) fn decode_private_symbols(text: &str) -> String {
    let is_private = |character| u32::from(character) & !0xff == SYMBOL_OFFSET;
    text.chars()
        .map(
            |character| {
                if is_private(character) { decode_symbol(character.into()) } else { character }
            },
        )
        .collect()
}
