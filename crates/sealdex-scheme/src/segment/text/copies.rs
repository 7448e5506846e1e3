//! The copies of a word's positions, of which a query reads one.
//!
//! With one list for each word, servers would see exactly which proximity queries share a word.
//! That identifies most of a known set of queries (`journal/decisions/index/word-list-copies.md`).

use sealdex_text::query::Pattern;

use super::names::{ListKind, TextCiphers};
use crate::segment::ciphers::Keyword;

pub const COPY_COUNT: usize = 3;
/// The last word of each copy's name.
const COPY_NAMES: [&str; COPY_COUNT] = ["0", "1", "2"];

impl TextCiphers {
    /// Returns the digest of the copy at `copy_index` of the positions of `word`.
    ///
    /// Half of its padding depends on the segment. Otherwise the sizes of two copies would rise and
    /// fall together across segments, which would link them.
    pub fn digest_copy(&self, word: &str, copy_index: usize) -> Keyword {
        let digest = self.digest_name(ListKind::WordCopy, &[word, COPY_NAMES[copy_index]]);
        digest.blend_padding(self.name.encrypt_block(!digest.0) as u16)
    }

    /// Returns the index of the copy of `word` that the query with `query_digest` reads.
    pub fn select_copy(&self, word: &str, query_digest: Keyword) -> usize {
        let word_digest = self.digest_name(ListKind::Positions, &[word]);
        ((word_digest.0 ^ query_digest.0) % COPY_COUNT as u128) as usize
    }

    /// Returns a digest of the set of words of `pattern`. It is the same in every segment, and for
    /// every order and distance, so that variants of one query do not link two copies.
    pub fn digest_query(&self, pattern: &Pattern) -> Keyword {
        let mut words = Vec::new();
        let mut patterns = vec![pattern];
        while let Some(pattern) = patterns.pop() {
            words.extend(pattern.get_term().map(|term| term.as_str()));
            patterns.extend(pattern.get_parts());
        }
        words.sort_unstable();
        words.dedup();
        self.digest_name(ListKind::QueryWords, &words)
    }
}
