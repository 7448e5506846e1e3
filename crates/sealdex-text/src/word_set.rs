//! The distinct words of a document, numbered in the order of their insertion.

use std::ops::Range;

use foldhash::HashMap;

/// A shorter word than this fits a [`ShortKey`].
const KEY_BYTES: usize = size_of::<u128>();

/// The bytes and the length of a word. It is hashed and compared without a branch on that length.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct ShortKey(u64, u64);

impl ShortKey {
    /// Returns the key of `text[range]`, if that is short enough.
    #[inline]
    fn new(text: &str, range: Range<usize>) -> Option<Self> {
        let (rest, length) = (&text.as_bytes()[range.start..], range.len());
        if length >= KEY_BYTES {
            return None;
        }
        let bytes = rest.first_chunk().copied().unwrap_or_else(|| {
            let mut padded = [0; KEY_BYTES];
            padded[..length].copy_from_slice(&rest[..length]);
            padded
        });
        let word = u128::from_le_bytes(bytes) & !(u128::MAX << (8 * length));
        Some(Self(word as u64, (word >> 64) as u64 | (length as u64) << 56))
    }
}

#[derive(Default)]
pub(crate) struct WordSet {
    /// The concatenated words.
    text: String,
    /// The end of each word in `text`.
    ends: Vec<usize>,
    short_indexes: HashMap<ShortKey, u32>,
    long_indexes: HashMap<Box<str>, u32>,
}

impl WordSet {
    pub fn reserve(&mut self, word_count: usize) {
        self.text.reserve(8 * word_count);
        self.ends.reserve(word_count);
        self.short_indexes.reserve(word_count);
    }

    pub fn count_words(&self) -> usize {
        self.ends.len()
    }

    /// Returns the index of the word `text[range]`. This is faster if `text` continues after it.
    #[inline(always)]
    pub fn find_index(&self, text: &str, range: Range<usize>) -> Option<u32> {
        match ShortKey::new(text, range.clone()) {
            Some(key) => self.short_indexes.get(&key).copied(),
            None => self.long_indexes.get(&text[range]).copied(),
        }
    }

    /// Appends the word `text[range]`, which must be absent, and returns its index.
    #[inline]
    pub fn push_word(&mut self, text: &str, range: Range<usize>) -> u32 {
        let (word, index) = (&text[range.clone()], self.ends.len() as u32);
        match ShortKey::new(text, range) {
            Some(key) => self.short_indexes.insert(key, index),
            None => self.long_indexes.insert(word.into(), index),
        };
        self.text.push_str(word);
        self.ends.push(self.text.len());
        index
    }

    pub fn contains_word(&self, word: &str) -> bool {
        self.find_index(word, 0..word.len()).is_some()
    }

    pub fn insert_word(&mut self, word: &str) {
        if !self.contains_word(word) {
            self.push_word(word, 0..word.len());
        }
    }

    pub fn iter_words(&self) -> impl ExactSizeIterator<Item = &str> {
        let mut start = 0;
        self.ends.iter().map(move |&end| &self.text[std::mem::replace(&mut start, end)..end])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn words_that_differ_only_in_trailing_zeros_are_distinct() {
        let text = "\0".repeat(40);
        let mut words = WordSet::default();
        (0..20).chain(0..20).for_each(|length| words.insert_word(&text[..length]));
        assert!(words.iter_words().map(str::len).eq(0..20));
        assert!(
            (0..20).all(|length| words.find_index(&text, 1..1 + length) == Some(length as u32))
        );
    }
}
