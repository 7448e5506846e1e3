//! Unpaired UTF-16 surrogates in JSON, which JavaScript writes for a string that is cut inside an emoji.

use std::sync::LazyLock;

use regex::{Captures, Regex};

use crate::error::ApiError;

/// A field `text` with its string.
static TEXT_FIELD: LazyLock<Regex> =
    LazyLock::new(|| compile_regex(r#""text"\s*:\s*"(?:[^"\\]|\\.)*""#));
/// Any escape, so that matches do not start inside one. Group 1 is an unpaired surrogate.
static ESCAPE: LazyLock<Regex> = LazyLock::new(|| {
    compile_regex(
        r"\\u(?i:d[89ab][0-9a-f]{2}\\ud[c-f][0-9a-f]{2})|(\\u(?i:d[89a-f][0-9a-f]{2}))|\\.",
    )
});

fn compile_regex(pattern: &str) -> Regex {
    Regex::new(pattern).expect("the pattern is valid")
}

fn iter_unpaired_surrogates(json: &str) -> impl Iterator<Item = regex::Match<'_>> {
    ESCAPE.captures_iter(json).filter_map(|escape: Captures| escape.get(1))
}

/// Returns `json` with U+FFFD for each unpaired surrogate of a text, or `None` if it has none. One
/// in any other string is an error, because the replacement would make different IDs or labels equal.
pub(super) fn replace_unpaired_surrogates(json: &str) -> Result<Option<String>, ApiError> {
    let mut texts = TEXT_FIELD.find_iter(json).peekable();
    let mut replaced = None;
    for surrogate in iter_unpaired_surrogates(json) {
        while texts.next_if(|text| text.end() <= surrogate.start()).is_some() {}
        if texts.peek().is_none_or(|text| text.start() > surrogate.start()) {
            return Err(ApiError::invalid_input(format!(
                "the JSON has the unpaired UTF-16 surrogate {} at byte {}, which only a text may have",
                surrogate.as_str(),
                surrogate.start() + 1
            )));
        }
        replaced.get_or_insert_with(|| json.to_owned()).replace_range(surrogate.range(), r"\ufffd");
    }
    Ok(replaced)
}
