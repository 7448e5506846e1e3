//! Concordance load files (`.dat`), whose fields are enclosed in the letter `þ`.

use std::sync::LazyLock;

use regex::Regex;

/// The end of a field and the start of the next. A guessed code page can decode `þ` as another letter.
static FIELD_BOUNDARY: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"[^\x00-\x7f]\x14[^\x00-\x7f]|þ[¶|,;\t]þ").expect("the pattern is valid")
});

/// Returns the number of field delimiters in `text` that are control characters.
pub(super) fn count_control_delimiters(text: &str) -> usize {
    FIELD_BOUNDARY.find_iter(text).filter(|found| found.as_str().contains('\x14')).count()
}

/// Returns `text` without the letters that enclose its fields, or `None` if it is no load file.
pub(super) fn remove_qualifiers(text: &str) -> Option<String> {
    let (qualifier, boundary) = FIELD_BOUNDARY.find_iter(text).find_map(|found| {
        let mut characters = found.as_str().chars();
        let qualifier = characters.next().filter(|&first| characters.next_back() == Some(first))?;
        Some((qualifier, found.as_str()))
    })?;
    let separated = text.replace(boundary, "\t");
    let records = separated.trim_start_matches('\u{feff}').split(['\n', '\r']).map(|line| {
        let line = line.strip_prefix(qualifier).unwrap_or(line);
        line.trim_end_matches([' ', '\x1a']).strip_suffix(qualifier).unwrap_or(line)
    });
    Some(Vec::from_iter(records).join("\n"))
}
