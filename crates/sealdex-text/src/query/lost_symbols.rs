//! The symbols that end a word in a text, but that normalizing a keyword joins to it: `Falcon™`
//! becomes `falcontm`, and `CO₂` becomes `co2`.

use std::ops::Range;

use crate::fold::{fold_words, is_letter, is_letter_or_digit};
use crate::normalize::normalize_keyword;
use crate::word_forms::Language;

/// Separates two words without being an operator, and is not changed by normalizing.
const SEPARATOR: &str = "®";
const FRACTION_SLASH: char = '\u{2044}';
/// A longer number after a letter was not typed as subscripts or superscripts.
const MAX_SCRIPT_DIGITS: usize = 2;
/// With more candidates, only each by itself and all together are restored.
const MAX_COMBINED_SYMBOLS: usize = 4;

/// Returns a spelling of the typed `keyword` that has the same words after normalizing, unless
/// `keyword` is one.
pub(super) fn separate_symbols(keyword: &str) -> Option<String> {
    let separated = String::from_iter(keyword.split_inclusive(|_| true).map(|character| {
        let is_symbol = !character.contains(|next: char| is_letter(next) || next.is_whitespace());
        match is_symbol && normalize_keyword(character) != character {
            true => fold_words(character).replace(' ', SEPARATOR),
            false => character.to_owned(),
        }
    }));
    (separated != keyword).then_some(separated)
}

/// Returns the results of [`separate_symbols`] for the other keywords that may have been normalized
/// to `keyword`.
pub(super) fn list_symbol_spellings(keyword: &str) -> Vec<String> {
    let symbols = find_possible_symbols(keyword);
    let restore_symbols = |is_selected: &dyn Fn(usize) -> bool| {
        let mut spelling = keyword.to_owned();
        for (index, (range, replacement)) in symbols.iter().enumerate().rev() {
            if is_selected(index) {
                spelling.replace_range(range.clone(), replacement);
            }
        }
        spelling
    };
    if symbols.len() <= MAX_COMBINED_SYMBOLS {
        let masks = 1..1_usize << symbols.len();
        return masks.map(|mask| restore_symbols(&|index| mask >> index & 1 == 1)).collect();
    }
    let singles = (0..symbols.len()).map(|only| restore_symbols(&|index| index == only));
    singles.chain([restore_symbols(&|_| true)]).collect()
}

/// Returns the ascending ranges of `keyword` that may have been symbols, each with its replacement.
fn find_possible_symbols(keyword: &str) -> Vec<(Range<usize>, String)> {
    let mut symbols = Vec::new();
    let mut start = 0;
    for piece in keyword.split_inclusive(|next| !is_letter_or_digit(next)) {
        let word = piece.trim_end_matches(|last| !is_letter_or_digit(last));
        let end = start + word.len();
        if piece.ends_with(FRACTION_SLASH) {
            let numerator = word.char_indices().skip(1).last();
            symbols.extend(
                numerator
                    .map(|(index, _)| start + index)
                    .map(|offset| (offset..offset, SEPARATOR.to_owned())),
            );
        } else {
            symbols.extend(find_script_digits(word).map(|range| {
                let digits = word[range.clone()].chars().map(|digit| format!("{digit}{SEPARATOR}"));
                let replacement = SEPARATOR.to_owned() + &String::from_iter(digits);
                (start + range.start..start + range.end, replacement)
            }));
            // A wall on `atm` or `itsm` must not hide every text with `a` or `it`.
            let mark = word.strip_suffix("tm").or(word.strip_suffix("sm")).filter(|mark| {
                mark.chars().count() > 1 && !Language::default().is_function_word(mark)
            });
            symbols.extend(mark.map(|mark| (start + mark.len()..end, SEPARATOR.to_owned())));
        }
        start += piece.len();
    }
    symbols
}

/// Returns the short runs of digits that follow a letter in `word`.
fn find_script_digits(word: &str) -> impl Iterator<Item = Range<usize>> {
    let starts = word.match_indices(|next: char| next.is_ascii_digit()).map(|(index, _)| index);
    let starts = starts.filter(|&start| word[..start].ends_with(is_letter));
    let runs = starts
        .map(|start| start..start + word[start..].bytes().take_while(u8::is_ascii_digit).count());
    runs.filter(|run| run.len() <= MAX_SCRIPT_DIGITS)
}
