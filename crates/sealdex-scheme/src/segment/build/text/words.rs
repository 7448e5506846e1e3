//! Names the lists of a segment's words, which the builder knows by their ranks.

use smallvec::SmallVec;

use super::inversion::{FREQUENT_WORD_COUNT, unpack_record};
use super::tokens::Tokens;
use crate::segment::build::vocabulary::Vocabulary;
use crate::segment::ciphers::Keyword;
use crate::segment::text::dictionary::{EntryKey, NumberedWord};
use crate::segment::text::names::{ListKind, MAX_PHRASE_WORDS, TextCiphers};

/// A number takes 16 bytes of every client's memory, and saves 5 in each entry of the word's pairs.
const MIN_NUMBERED_TOKENS: u32 = 24;

pub(super) struct Words<'a> {
    ciphers: &'a TextCiphers,
    vocabulary: &'a Vocabulary,
    /// By rank, the number of positions at which the word starts.
    pub token_counts: Vec<u32>,
}

impl<'a> Words<'a> {
    /// `irregular_records` is the result of [`Tokens::invert_irregular_tokens`].
    pub fn new(
        ciphers: &'a TextCiphers,
        vocabulary: &'a Vocabulary,
        tokens: &Tokens,
        irregular_records: &[u64],
    ) -> Self {
        let ranks = 0..vocabulary.digests.len();
        let mut token_counts = Vec::from_iter(ranks.map(|word| tokens.count_short_tokens(word)));
        irregular_records
            .iter()
            .for_each(|&record| token_counts[unpack_record(record).0 as usize] += 1);
        Self { ciphers, vocabulary, token_counts }
    }

    pub fn count_frequent_words(&self) -> usize {
        self.token_counts.len().min(FREQUENT_WORD_COUNT)
    }

    pub fn get_text(&self, word: u32) -> &'a str {
        str::from_utf8(self.vocabulary.get_text(word as usize)).expect("a word is UTF-8")
    }

    pub fn digest_name(&self, kind: ListKind, phrase: &[u32]) -> Keyword {
        let texts = phrase.iter().map(|&word| self.get_text(word));
        self.ciphers.digest_name(kind, &SmallVec::<[_; MAX_PHRASE_WORDS]>::from_iter(texts))
    }

    pub fn digest_copy(&self, word: u32, copy_index: usize) -> Keyword {
        self.ciphers.digest_copy(self.get_text(word), copy_index)
    }

    #[inline]
    pub fn derive_key(&self, kind: ListKind, copy_index: usize, phrase: &[u32]) -> EntryKey {
        let digests = phrase.iter().map(|&word| self.vocabulary.digests[word as usize]);
        let bits = self.ciphers.encrypt_name(kind, copy_index, digests);
        EntryKey::new(bits, kind, phrase.iter().map(|&word| self.get_number(word)))
    }

    /// Returns the key and the digest of the list of `kind` and `text`, which need not be a word.
    pub fn name_text(&self, kind: ListKind, text: &'a str) -> (EntryKey, impl Fn() -> Keyword) {
        let digest = self.ciphers.keys.digest_keyword(text.as_bytes()).into();
        let bits = self.ciphers.encrypt_name(kind, 0, [digest].into_iter());
        (EntryKey::new(bits, kind, [None].into_iter()), move || {
            self.ciphers.digest_name(kind, &[text])
        })
    }

    pub fn list_numbered_words(&self) -> Vec<NumberedWord> {
        let numbers =
            (0..self.count_frequent_words() as u32).filter_map(|word| self.get_number(word));
        let digests = &self.vocabulary.digests;
        let mut words = Vec::from_iter(
            numbers.map(|number| NumberedWord::new(digests[number as usize], number)),
        );
        words.sort_unstable();
        words
    }

    #[inline]
    fn get_number(&self, word: u32) -> Option<u16> {
        let is_numbered = (word as usize) < FREQUENT_WORD_COUNT
            && self.token_counts[word as usize] >= MIN_NUMBERED_TOKENS;
        is_numbered.then_some(word as u16)
    }
}
