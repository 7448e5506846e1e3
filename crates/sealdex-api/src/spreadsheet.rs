//! Keeps users' text from becoming a formula in a CSV file.

/// Inserts an apostrophe wherever a formula could start. A spreadsheet with another separator
/// ignores the quotes around `cell`, so it also starts cells at separators and line breaks inside.
/// An apostrophe at such a position gets another, which keeps distinct cells distinct.
pub fn escape_formulas(cell: &str) -> String {
    let mut escaped = String::with_capacity(cell.len());
    let mut follows_separator = true;
    let mut follows_space = false;
    for (index, character) in cell.char_indices() {
        // With spaces as separators, the dash in `Acme - Lease` is a whole cell, and no formula.
        if "=+-@'".contains(character)
            && (follows_separator || follows_space && !cell[index + 1..].starts_with(' '))
        {
            escaped.push('\'');
        }
        escaped.push(character);
        if ",;|".contains(character) || character.is_control() {
            follows_separator = true;
        } else if character.is_whitespace() {
            follows_space = true;
        } else if character != '"' {
            follows_separator = false;
            follows_space = false;
        }
    }
    escaped
}
