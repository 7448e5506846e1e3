//! The spellings within one edit of a word.
//!
//! The index has digests of whole words and no vocabulary, so they are enumerated over an alphabet.

use std::sync::LazyLock;

use indexmap::IndexSet;

use crate::fold::{fold_words, is_letter};
use crate::term::Term;

/// The spellings of a longer word would exceed [`MAX_QUERY_WORDS`](crate::limits::MAX_QUERY_WORDS).
const MAX_WORD_CHARACTERS: usize = 32;

/// The digits and the folded letters of the Latin, the Greek and the Cyrillic script. Stored holds
/// with `?` depend on them.
pub(crate) static ALPHABETS: LazyLock<[Vec<char>; 3]> = LazyLock::new(|| {
    let is_folded =
        |next: &char| is_letter(*next) && fold_words(&next.to_string()).chars().eq([*next]);
    let scripts = [vec!['a'..='z', 'ß'..='ž'], vec!['α'..='ω'], vec!['а'..='џ']];
    scripts
        .map(|ranges| ('0'..='9').chain(ranges.into_iter().flatten().filter(is_folded)).collect())
});

/// Those, with the further letters of Azerbaijani, Ukrainian and the languages of Central Asia.
static EDIT_ALPHABETS: LazyLock<[Vec<char>; 3]> = LazyLock::new(|| {
    let further = ["ə", "", "ґғҗқңүұҳҷһәө"];
    std::array::from_fn(|index| {
        ALPHABETS[index].iter().copied().chain(further[index].chars()).collect()
    })
});

/// Returns the first of `alphabets` that has all of the folded `characters`.
pub(crate) fn find_alphabet(
    alphabets: &[Vec<char>],
    characters: impl Iterator<Item = char> + Clone,
) -> Option<&[char]> {
    let mut alphabets = alphabets.iter().map(Vec::as_slice);
    alphabets.find(|alphabet| characters.clone().all(|next| alphabet.contains(&next)))
}

/// Returns the folded `word`, and then each spelling that differs from it by one insertion, deletion,
/// substitution or swap of adjacent characters. Returns `None` if `word` is empty, is too long or has
/// characters of no single alphabet.
pub fn list_close_spellings(word: &str) -> Option<Vec<Term>> {
    let characters = Vec::from_iter(word.chars().take(MAX_WORD_CHARACTERS + 1));
    let alphabet = find_alphabet(&*EDIT_ALPHABETS, characters.iter().copied())
        .filter(|_| (1..=MAX_WORD_CHARACTERS).contains(&characters.len()))?;
    let mut spellings = IndexSet::<_, foldhash::fast::RandomState>::from_iter([Term::from(word)]);
    // From the end, for the first test of `count_leading_spellings`.
    for index in (0..=characters.len()).rev() {
        let (start, rest) = characters.split_at(index);
        let mut add_spelling = |middle: &[char], end: &[char]| {
            spellings.insert(start.iter().chain(middle).chain(end).collect());
        };
        alphabet.iter().for_each(|&inserted| add_spelling(&[inserted], rest));
        if let [_, end @ ..] = rest {
            alphabet.iter().for_each(|&substitute| add_spelling(&[substitute], end));
            add_spelling(&[], end);
        }
        if let [first, second, end @ ..] = rest {
            add_spelling(&[*second, *first], end);
        }
    }
    Some(spellings.into_iter().filter(|spelling| !spelling.is_empty()).collect())
}

/// Returns the length of the result of [`list_close_spellings`] that `words` start with, or else 1.
pub fn count_leading_spellings<'a>(words: impl Iterator<Item = &'a str> + Clone) -> usize {
    let mut leading = words.clone();
    let first = leading.next().unwrap_or_default();
    let has_insertion = leading.next().and_then(|second| second.strip_prefix(first)) == Some("0");
    let spellings = has_insertion.then(|| list_close_spellings(first)).flatten();
    let spellings = spellings
        .filter(|spellings| words.take(spellings.len()).eq(spellings.iter().map(Term::as_str)));
    spellings.map_or(1, |spellings| spellings.len())
}
