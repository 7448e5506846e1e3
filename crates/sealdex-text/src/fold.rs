//! The form in which words are compared: without case, accents or typographic variants.
//!
//! Every character property comes from the pinned ICU data, and none from the compiler.

use icu_casemap::CaseMapper;
use icu_normalizer::{ComposingNormalizer, DecomposingNormalizer};
use icu_properties::props::{
    Alphabetic, BinaryProperty, DefaultIgnorableCodePoint, EnumeratedProperty, GeneralCategory,
    GeneralCategoryGroup, LineBreak, Script,
};

use crate::byte_search::{iter_offsets, match_byte, measure_ascii_prefix};

pub(crate) const SOFT_HYPHEN: char = '\u{ad}';
/// They are punctuation like `®`, although they decompose into letters.
pub(crate) const TRADEMARK_SIGNS: [char; 4] = ['™', '℠', '🅪', '🅫'];

/// The digits 0 to 9 as superscripts.
pub(crate) const SUPERSCRIPT_DIGITS: [char; 10] =
    ['⁰', '¹', '²', '³', '⁴', '⁵', '⁶', '⁷', '⁸', '⁹'];
/// In the text for the tokenizer, this white space precedes a digit that was a superscript.
pub(crate) const SUPERSCRIPT_MARK: char = '\u{1680}';

/// What folding keeps for the tokenizer.
#[derive(Clone, Copy, Default)]
struct Marks {
    keeps_soft_hyphens: bool,
    marks_superscripts: bool,
}

/// The rules by which a text is folded and split.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Rules {
    /// Those of analyzer versions up to 3, on whose terms stored holds depend.
    Previous,
    Current,
}

pub(crate) fn fold_words(text: &str) -> String {
    fold_by_rules(text, Rules::Current, Marks::default())
}

/// Like [`fold_words`], but keeps the soft hyphens of a `text` in which they may be visible, and each
/// initial `V.`, which only its case tells from the `v.` of a case name. Marks superscript digits.
pub(crate) fn fold_for_tokenizer(text: &str, rules: Rules) -> String {
    if rules == Rules::Previous {
        return fold_by_rules(text, rules, Marks::default());
    }
    fold_with_marks(text, has_visible_soft_hyphen(text))
}

/// Returns the ascending offsets in `folded` at which [`fold_for_tokenizer`] removed a soft hyphen of `text`.
pub(crate) fn locate_soft_hyphens(text: &str, folded: &str) -> Vec<usize> {
    let mut offsets = Vec::new();
    if !text.contains(SOFT_HYPHEN) {
        return offsets;
    }
    let mut start = 0;
    for (marked, plain) in fold_with_marks(text, true).split(' ').zip(folded.split(' ')) {
        // The characters around a soft hyphen may have been composed.
        if marked.len() > plain.len() && marked.replace(SOFT_HYPHEN, "") == plain {
            let indexes = marked.match_indices(SOFT_HYPHEN).enumerate();
            offsets.extend(
                indexes.map(|(count, (index, hyphen))| start + index - count * hyphen.len()),
            );
        }
        start += plain.len() + 1;
    }
    offsets.dedup();
    offsets
}

fn fold_with_marks(text: &str, keeps_soft_hyphens: bool) -> String {
    let (rules, marks) = (Rules::Current, Marks { keeps_soft_hyphens, marks_superscripts: true });
    let mut folded = String::new();
    let mut start = 0;
    let match_initial = |[_, byte, next]: [_; 3]| match_byte(byte, b'V') & match_byte(next, b'.');
    for index in iter_offsets(text.as_bytes(), 0, match_initial) {
        if index == 0 || text[..index].ends_with(|last: char| last.is_whitespace() || last == '(') {
            folded += &fold_by_rules(&text[start..index], rules, marks);
            folded.push('V');
            start = index + 1;
        }
    }
    let rest = fold_by_rules(&text[start..], rules, marks);
    if start == 0 { rest } else { folded + &rest }
}

/// Returns the words of `text` that have a soft hyphen, folded except for it.
pub(crate) fn fold_soft_hyphenated_words(text: &str) -> impl Iterator<Item = String> {
    let marks = Marks { keeps_soft_hyphens: true, ..Marks::default() };
    let words = text.contains(SOFT_HYPHEN).then(|| text.split_whitespace()).into_iter().flatten();
    words
        .filter(|word| word.contains(SOFT_HYPHEN))
        .map(move |word| fold_by_rules(word, Rules::Current, marks))
}

/// Whether a soft hyphen stands where no syllable ends, as in `30-day`, `Sarbanes-Oxley` and
/// `out-of-pocket`. Some converters write it for every hyphen.
fn has_visible_soft_hyphen(text: &str) -> bool {
    let is_lowercase = |character: char| character.is_ascii_lowercase();
    text.match_indices(SOFT_HYPHEN).any(|(index, hyphen)| {
        let [before, after] = [&text[..index], &text[index + hyphen.len()..]];
        let has_ending = |count, predicate: &dyn Fn(char) -> bool| {
            before.chars().rev().take(count).filter(|&last| predicate(last)).count() == count
        };
        let has_word = after.chars().take(3).filter(|&next| is_letter(next)).count() == 3;
        let is_capitalized = after.starts_with(|first: char| first.is_ascii_uppercase());
        has_word && (has_ending(2, &is_digit) || is_capitalized && has_ending(3, &is_lowercase))
            || has_ending(3, &is_letter) && after.starts_with("of\u{ad}")
    })
}

/// Folds `text`, calling the Unicode algorithms only on the chunks that need them.
fn fold_by_rules(text: &str, rules: Rules, marks: Marks) -> String {
    if text.is_ascii() {
        return text.to_ascii_lowercase();
    }
    let mut folded = String::with_capacity(text.len());
    let is_chunk_end = |byte: u8| matches!(byte, b' ' | b'\n');
    let mut rest = text;
    while let ascii_length = measure_ascii_prefix(rest.as_bytes())
        && ascii_length < rest.len()
    {
        let start = rest[..ascii_length].bytes().rposition(is_chunk_end).map_or(0, |end| end + 1);
        let length = rest[start..].bytes().position(is_chunk_end).map(|end| end + 1);
        folded.push_str(&rest[..start]);
        let chunk;
        (chunk, rest) = rest[start..].split_at(length.unwrap_or(rest.len() - start));
        if chunk.ends_with('\n')
            && let Some(word_start) = chunk.trim_ascii_end().strip_suffix(SOFT_HYPHEN)
        {
            // A soft hyphen is visible at a line end.
            append_folded_chunk(word_start, rules, marks, &mut folded);
            folded.push_str("-\n");
        } else {
            append_folded_chunk(chunk, rules, marks, &mut folded);
        }
    }
    folded.push_str(rest);
    folded.make_ascii_lowercase();
    folded
}

fn append_folded_chunk(chunk: &str, rules: Rules, marks: Marks, output: &mut String) {
    // These are most of the characters outside ASCII in English text. None of them decomposes,
    // composes or has a case.
    let is_punctuation = |next| matches!(next, '§' | '¶' | '–' | '—' | '‘' | '’' | '“' | '”' | '•');
    if chunk.chars().all(|next| next.is_ascii() || is_punctuation(next)) {
        return append_replacements(chunk, rules, marks, output);
    }
    let isolated = isolate_symbols(chunk, rules, marks);
    // Decomposition exposes capitals (℡ is TEL) and accents.
    let decomposed = DecomposingNormalizer::new_nfkd().normalize(&isolated);
    let mut plain = String::with_capacity(decomposed.len());
    append_replacements(&CaseMapper::new().fold_string(&decomposed), rules, marks, &mut plain);
    output.push_str(&ComposingNormalizer::new_nfc().normalize(&plain));
}

fn append_replacements(text: &str, rules: Rules, marks: Marks, output: &mut String) {
    for character in text.chars() {
        match get_replacement(character, rules) {
            _ if marks.keeps_soft_hyphens && character == SOFT_HYPHEN => output.push(character),
            Some(replacement) => output.push_str(replacement),
            None => output.push(character),
        }
    }
}

/// Separates the symbols that decomposition would merge into the preceding word: `Acme℡` must not
/// become `acmetel`, nor `damages²` become `damages2`.
fn isolate_symbols(text: &str, rules: Rules, marks: Marks) -> String {
    let mut output = String::with_capacity(text.len());
    for character in text.chars() {
        match (character, GeneralCategory::for_char(character)) {
            ('´', _) => output.push('\''),
            _ if rules == Rules::Current && TRADEMARK_SIGNS.contains(&character) => {
                output.push('®');
            }
            (SUPERSCRIPT_MARK, _) if marks.marks_superscripts => output.push(' '),
            _ if marks.marks_superscripts && SUPERSCRIPT_DIGITS.contains(&character) => {
                output.extend([' ', SUPERSCRIPT_MARK, character, ' ']);
            }
            (_, GeneralCategory::OtherSymbol | GeneralCategory::OtherNumber) => {
                output.extend([' ', character, ' ']);
            }
            _ => output.push(character),
        }
    }
    output
}

/// Returns what people type for a decomposed, case-folded `character`, if that differs from it.
fn get_replacement(character: char, rules: Rules) -> Option<&'static str> {
    Some(match character {
        _ if character.is_ascii() => return None,
        // The modifier letters of `Hawaiʻi` and `Qurʾan`.
        'ʹ' | 'ʻ' | 'ʽ' | 'ʾ' | 'ʿ' if rules == Rules::Current => "'",
        // The soft hyphen, the Arabic tatweel, and joiners of zero width.
        SOFT_HYPHEN | '\u{640}' | '\u{200d}' | '\u{2060}' | '\u{feff}' => "",
        'ʼ' | '‘' | '’' => "'",
        '‐' | '–' => "-",
        'æ' => "ae",
        'đ' | 'ð' => "d",
        'ħ' => "h",
        'ı' => "i",
        'ł' => "l",
        'ø' => "o",
        'œ' => "oe",
        'þ' => "th",
        'ٱ' => "ا",
        _ if is_optional_mark(character) => "",
        _ => return None,
    })
}

/// Whether writers commonly omit the mark. Indic and Thai vowels and kana voicing are not optional.
fn is_optional_mark(character: char) -> bool {
    const SCRIPTS: [Script; 4] =
        [Script::Inherited, Script::Arabic, Script::Hebrew, Script::Syriac];
    is_mark(character)
        && !matches!(character, '\u{3099}' | '\u{309a}')
        && SCRIPTS.contains(&Script::for_char(character))
}

pub(crate) fn is_in_category(character: char, group: GeneralCategoryGroup) -> bool {
    group.contains(GeneralCategory::for_char(character))
}

pub(crate) fn is_mark(character: char) -> bool {
    !character.is_ascii() && is_in_category(character, GeneralCategoryGroup::Mark)
}

/// Whether `character` is a mark of the script of `base`.
pub(crate) fn is_mark_of(base: char, character: char) -> bool {
    is_mark(character) && Script::for_char(character) == Script::for_char(base)
}

pub(crate) fn is_letter(character: char) -> bool {
    character.is_ascii_alphabetic() || !character.is_ascii() && Alphabetic::for_char(character)
}

pub(crate) fn is_digit(character: char) -> bool {
    character.is_ascii_digit()
        || !character.is_ascii() && is_in_category(character, GeneralCategoryGroup::Number)
}

pub(crate) fn is_letter_or_digit(character: char) -> bool {
    is_letter(character) || is_digit(character)
}

pub(crate) fn is_invisible(character: char) -> bool {
    !character.is_ascii() && DefaultIgnorableCodePoint::for_char(character)
}

pub(crate) fn is_line_end(character: char) -> bool {
    matches!(character, '\n'..='\r' | '\u{85}' | '\u{2028}' | '\u{2029}')
}

/// Splits `text` at its only line end. Returns `None` if it has none or several.
pub(crate) fn split_at_line_end(text: &str) -> Option<(&str, &str)> {
    let (first, second) = text.split_once("\r\n").or_else(|| text.split_once(is_line_end))?;
    (!first.contains(is_line_end) && !second.contains(is_line_end)).then_some((first, second))
}

pub(crate) fn is_hangul(character: char) -> bool {
    Script::for_char(character) == Script::Hangul
}

/// Whether `character` is of a script in which spaces do not delimit words, such as Han or Thai.
/// Korean is one, because it attaches particles to nouns.
pub(crate) fn is_unspaced(character: char) -> bool {
    const CLASSES: [LineBreak; 3] =
        [LineBreak::Ideographic, LineBreak::ComplexContext, LineBreak::ConditionalJapaneseStarter];
    const SCRIPTS: [Script; 4] = [Script::Han, Script::Hiragana, Script::Katakana, Script::Hangul];
    character >= '\u{e00}'
        && (CLASSES.contains(&LineBreak::for_char(character))
            || SCRIPTS.contains(&Script::for_char(character)))
}
