//! Compounds: words joined by single connectors, such as `non-compete` or `bob@acme.com`.
//!
//! Each is an index term, so that a keyword of a search or of an access rule finds it in one list.

use crate::byte_search::{
    iter_offsets, match_alphanumeric, match_byte, match_non_ascii, match_range,
};
use crate::fold::{
    Rules, SOFT_HYPHEN, is_digit, is_letter, is_letter_or_digit, is_mark, is_unspaced,
};
use crate::limits::MAX_TERM_BYTES;
use crate::tokenizer::is_hyphenated_line_end;

/// Connectors in the order in which compounds are split.
const CONNECTOR_LEVELS: [&[char]; 3] =
    [&['/', '@'], &['-'], &['\'', '.', ',', '_', '&', '\u{200c}']];

/// Calls `on_compound` for each compound of `folded`, and for the compounds that it consists of.
pub(crate) fn visit_compounds(folded: &str, mut on_compound: impl FnMut(&str)) {
    let mut on_indexed_compound = |compound: &str| {
        if compound.len() <= MAX_TERM_BYTES && !compound.contains(is_unspaced) {
            on_compound(compound);
        }
    };
    for mut chunk in iter_connected_chunks(folded) {
        while let Some(start) = chunk.find(is_letter_or_digit) {
            let (compound, rest) = split_compound(&chunk[start..]);
            visit_parts(compound, &mut on_indexed_compound);
            if rest.starts_with('.') && is_abbreviation(compound) {
                on_indexed_compound(&chunk[start..=start + compound.len()]);
            }
            chunk = rest;
        }
    }
}

/// Returns those parts of `folded` between ASCII white space that may have a connector.
fn iter_connected_chunks(folded: &str) -> impl Iterator<Item = &str> {
    let bytes = folded.as_bytes();
    let offsets = iter_offsets(bytes, 0, |[previous, byte, next]| {
        let match_word = |bytes| match_alphanumeric(bytes) | match_non_ascii(bytes);
        let punctuation = match_range(byte, b'!', b'~') & !match_alphanumeric(byte);
        // The only connector outside ASCII is U+200C, which is E2 80 8C in UTF-8.
        punctuation & match_word(previous) & match_word(next)
            | match_byte(byte, 0x80) & match_byte(next, 0x8c)
    });
    let mut end = 0;
    offsets.filter_map(move |offset| {
        if offset < end {
            return None;
        }
        let preceding_space = bytes[..offset].iter().rposition(u8::is_ascii_whitespace);
        end =
            offset + bytes[offset..].iter().take_while(|byte| !byte.is_ascii_whitespace()).count();
        Some(&folded[preceding_space.map_or(0, |index| index + 1)..end])
    })
}

/// Like [`visit_compounds`], for those with a soft hyphen or a hyphenated line end. Either may be a
/// hyphen, as in `attorney-client`, or inside a word, as in the second one of `non-com-pete`.
pub(crate) fn visit_broken_compounds(folded: &str, mut on_compound: impl FnMut(&str)) {
    let is_space = |next: char| next.is_whitespace();
    let mut visited_end = 0;
    // A soft hyphen is C2 AD in UTF-8.
    let possible_breaks = iter_offsets(folded.as_bytes(), 0, |[_, byte, next]| {
        match_byte(byte, b'-') & !match_alphanumeric(next)
            | match_byte(byte, 0xc2) & match_byte(next, 0xad)
    });
    for index in possible_breaks {
        if index < visited_end || measure_break(&folded[index..]).is_none() {
            continue;
        }
        let start = folded[..index].trim_end_matches(|last| !is_space(last)).len();
        // The last hyphen of the page number `-4-` continues on no line.
        if folded[start..index].strip_prefix('-').is_some_and(|page| page.chars().all(is_digit)) {
            continue;
        }
        let mut rest = &folded[start..];
        let [mut hyphenated, mut joined] = [String::new(), String::new()];
        while let Some(next) = rest.chars().next().filter(|&next| !is_space(next)) {
            let length = measure_break(rest);
            let is_inside_word = length.is_some_and(|length| {
                rest[..length].chars().all(|next| next == SOFT_HYPHEN)
                    || joined.ends_with(is_letter) && rest[length..].starts_with(is_letter)
            });
            let visible = if length.is_some() { '-' } else { next };
            hyphenated.push(visible);
            joined.extend((!is_inside_word).then_some(visible));
            rest = &rest[length.unwrap_or(next.len_utf8())..];
        }
        visited_end = folded.len() - rest.len();
        visit_compounds(&hyphenated, &mut on_compound);
        visit_compounds(&joined, &mut on_compound);
    }
}

/// Returns the length of the soft hyphen or the hyphenated line end that starts `text`.
fn measure_break(text: &str) -> Option<usize> {
    let rest = text.strip_prefix(['-', SOFT_HYPHEN])?;
    let length = text.len() - rest.trim_start().len();
    if is_hyphenated_line_end(&text[..length], Rules::Current) {
        return Some(length);
    }
    text.starts_with(SOFT_HYPHEN).then_some(SOFT_HYPHEN.len_utf8())
}

/// Whether all of `folded` is one word or one compound.
pub(crate) fn is_word_or_compound(folded: &str) -> bool {
    let (compound, rest) = split_compound(folded);
    folded.starts_with(is_letter_or_digit)
        && (rest.is_empty() || rest == "." && is_abbreviation(compound))
}

/// Each recursive call removes one level of connectors.
fn visit_parts(compound: &str, on_compound: &mut impl FnMut(&str)) {
    for spelling in [Some(compound), compound.strip_suffix("'s")].into_iter().flatten() {
        if let Some(level) = CONNECTOR_LEVELS.into_iter().find(|&level| spelling.contains(level)) {
            on_compound(spelling);
            spelling.split(level).for_each(|part| visit_parts(part, on_compound));
        }
    }
}

/// Splits `text` after its first word or compound.
fn split_compound(text: &str) -> (&str, &str) {
    let end = text.char_indices().find(|&(index, character)| {
        if is_letter_or_digit(character) || is_mark(character) {
            return false;
        }
        let following = &text[index + character.len_utf8()..];
        let is_connector = if character == ',' {
            text[..index].ends_with(is_digit) && following.starts_with(is_digit)
        } else {
            following.starts_with(is_letter_or_digit)
                && CONNECTOR_LEVELS.iter().any(|level| level.contains(&character))
        };
        !is_connector
    });
    text.split_at(end.map_or(text.len(), |(index, _)| index))
}

/// Whether `compound` is like `u.s` or `ph.d`, which people type with a final period.
pub(crate) fn is_abbreviation(compound: &str) -> bool {
    compound.contains('.')
        && compound.split('.').all(|part| part.len() <= 2 && part.chars().all(is_letter))
}
