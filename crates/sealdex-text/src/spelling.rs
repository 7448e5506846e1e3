//! The spellings within one edit of a word.
//!
//! The index has digests of whole words and no vocabulary, so they are enumerated over an alphabet.

use std::collections::BTreeSet;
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
pub(crate) static EDIT_ALPHABETS: LazyLock<[Vec<char>; 3]> = LazyLock::new(|| {
    let further = ["ə", "", "ґғҗқңүұҳҷһәө"];
    std::array::from_fn(|index| {
        ALPHABETS[index].iter().copied().chain(further[index].chars()).collect()
    })
});

/// What a wildcard or an edit may add to a folded word.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Foldings {
    /// The folding of any letter. The index cannot tell `ß` from `ss`, so this adds two letters too.
    All,
    /// Only one character.
    Single,
}

/// Returns what each letter or digit of the script of the folded `characters` folds to, such as `ss` for `ß`.
fn list_foldings(
    characters: impl Iterator<Item = char> + Clone,
    allowed: Foldings,
) -> Option<Vec<String>> {
    static LONG_FOLDINGS: LazyLock<BTreeSet<String>> = LazyLock::new(|| {
        // As `th`, this letter would give many English words a second wildcard.
        let letters = ('ß'..='ž').filter(|&letter| letter != 'þ');
        let foldings = letters.map(|letter| fold_words(&letter.to_string()));
        foldings
            .filter(|own| own.len() > 1 && own.bytes().all(|byte| byte.is_ascii_lowercase()))
            .collect()
    });
    let alphabet = find_alphabet(&*EDIT_ALPHABETS, characters)?;
    let long_foldings = LONG_FOLDINGS
        .iter()
        .filter(|_| allowed == Foldings::All && alphabet.contains(&'a'))
        .cloned();
    Some(alphabet.iter().map(char::to_string).chain(long_foldings).collect())
}

/// Returns the words that have one letter or digit of their script between each two of the folded `parts`.
pub(crate) fn list_wildcard_spellings(parts: &[&str], allowed: Foldings) -> Option<Vec<Term>> {
    // A capital is the tag of a field.
    let letters = parts.iter().flat_map(|part| part.chars());
    let foldings = list_foldings(
        letters.filter(|&next| is_letter(next) && !next.is_ascii_uppercase()),
        allowed,
    )?;
    let (first, others) = parts.split_first()?;
    let spellings = others.iter().fold(vec![Term::from(*first)], |starts, part| {
        let extend = |start| foldings.iter().map(move |next| format!("{start}{next}{part}").into());
        starts.iter().flat_map(extend).collect()
    });
    Some(IndexSet::<_, foldhash::fast::RandomState>::from_iter(spellings).into_iter().collect())
}

/// Returns the length of the spellings of a word with wildcards that `words` start with, or else 1.
pub fn count_leading_wildcard_spellings<'a>(words: impl Iterator<Item = &'a str> + Clone) -> usize {
    let mut leading = words.clone();
    let Some((first, second)) = leading.next().zip(leading.next()) else { return 1 };
    // The first has 0 for each wildcard, and the second has 1 for the last.
    let last = first.bytes().zip(second.bytes()).position(|(left, right)| left != right);
    let Some(last) = last.filter(|&offset| first.as_bytes()[offset] == b'0') else { return 1 };
    let (start, end) = (&first[..last], &first[last + 1..]);
    if second.strip_prefix(start).and_then(|rest| rest.strip_prefix('1')) != Some(end) {
        return 1;
    }
    let is_followed = |spellings: &Vec<Term>| {
        words.clone().take(spellings.len()).eq(spellings.iter().map(Term::as_str))
    };
    let Some(single) = list_wildcard_spellings(&[start, end], Foldings::All).filter(is_followed)
    else {
        return 1;
    };
    let next = words.clone().nth(single.len()).unwrap_or_default();
    let earlier = start.bytes().zip(next.bytes()).position(|(left, right)| left != right);
    let double = earlier.filter(|&offset| start.as_bytes()[offset] == b'0').and_then(|offset| {
        list_wildcard_spellings(&[&start[..offset], &start[offset + 1..], end], Foldings::All)
            .filter(is_followed)
    });
    double.unwrap_or(single).len()
}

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
    list_edited_spellings(word, Foldings::All)
}

/// Like [`list_close_spellings`], with the `allowed` foldings.
pub(crate) fn list_edited_spellings(word: &str, allowed: Foldings) -> Option<Vec<Term>> {
    let characters = Vec::from_iter(word.chars().take(MAX_WORD_CHARACTERS + 1));
    let foldings = list_foldings(characters.iter().copied(), allowed)
        .filter(|_| (1..=MAX_WORD_CHARACTERS).contains(&characters.len()))?;
    let alphabet = Vec::from_iter(foldings.iter().map(|folding| Vec::from_iter(folding.chars())));
    let mut spellings = IndexSet::<_, foldhash::fast::RandomState>::from_iter([Term::from(word)]);
    // From the end, for the first test of `count_leading_spellings`.
    for index in (0..=characters.len()).rev() {
        let (start, rest) = characters.split_at(index);
        let mut add_spelling = |middle: &[char], end: &[char]| {
            spellings.insert(start.iter().chain(middle).chain(end).collect());
        };
        alphabet.iter().for_each(|inserted| add_spelling(inserted, rest));
        if let [_, end @ ..] = rest {
            alphabet.iter().for_each(|substitute| add_spelling(substitute, end));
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spellings_of_wildcards_are_recognized_as_one_word() {
        for word in ["sm?th", "sm??h", "?а?", "20?0?", "?"] {
            let spellings =
                list_wildcard_spellings(&Vec::from_iter(word.split('?')), Foldings::All).unwrap();
            let words = spellings.iter().map(Term::as_str).chain(["lease"]);
            assert_eq!(count_leading_wildcard_spellings(words), spellings.len(), "{word}");
        }
        assert_eq!(count_leading_wildcard_spellings(["a0", "a1", "a2"].into_iter()), 1);
    }
}
