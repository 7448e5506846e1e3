//! The form in which words are compared: without case, accents or typographic variants.
//!
//! Every character property comes from the pinned ICU data, and none from the compiler.

use icu_casemap::CaseMapper;
use icu_normalizer::{ComposingNormalizer, DecomposingNormalizer};
use icu_properties::props::{
    Alphabetic, BinaryProperty, DefaultIgnorableCodePoint, EnumeratedProperty, GeneralCategory,
    GeneralCategoryGroup, LineBreak, Script,
};

/// Folds `text`, calling the Unicode algorithms only on the chunks that need them.
pub(crate) fn fold_words(text: &str) -> String {
    if text.is_ascii() {
        return text.to_ascii_lowercase();
    }
    let mut folded = String::with_capacity(text.len());
    for chunk in text.split_inclusive([' ', '\n']) {
        if chunk.is_ascii() {
            folded.push_str(chunk);
        } else if chunk.ends_with('\n')
            && let Some(word_start) = chunk.trim_ascii_end().strip_suffix('\u{ad}')
        {
            // A soft hyphen is visible at a line end.
            append_folded_chunk(word_start, &mut folded);
            folded.push_str("-\n");
        } else {
            append_folded_chunk(chunk, &mut folded);
        }
    }
    folded.make_ascii_lowercase();
    folded
}

fn append_folded_chunk(chunk: &str, output: &mut String) {
    let isolated = isolate_symbols(chunk);
    // Decomposition exposes capitals (℡ is TEL) and accents.
    let decomposed = DecomposingNormalizer::new_nfkd().normalize(&isolated);
    let mut plain = String::with_capacity(decomposed.len());
    for character in CaseMapper::new().fold_string(&decomposed).chars() {
        match get_replacement(character) {
            Some(replacement) => plain.push_str(replacement),
            None => plain.push(character),
        }
    }
    output.push_str(&ComposingNormalizer::new_nfc().normalize(&plain));
}

/// Separates the symbols that decomposition would merge into the preceding word: `Acme™` must not
/// become `acmetm`, nor `damages²` become `damages2`.
fn isolate_symbols(text: &str) -> String {
    let mut output = String::with_capacity(text.len());
    for character in text.chars() {
        match (character, GeneralCategory::for_char(character)) {
            ('´', _) => output.push('\''),
            (_, GeneralCategory::OtherSymbol | GeneralCategory::OtherNumber) => {
                output.extend([' ', character, ' ']);
            }
            _ => output.push(character),
        }
    }
    output
}

/// Returns what people type for a decomposed, case-folded `character`, if that differs from it.
fn get_replacement(character: char) -> Option<&'static str> {
    Some(match character {
        _ if character.is_ascii() => return None,
        // The soft hyphen, the Arabic tatweel, and joiners of zero width.
        '\u{ad}' | '\u{640}' | '\u{200d}' | '\u{2060}' | '\u{feff}' => "",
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
