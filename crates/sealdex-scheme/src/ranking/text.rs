//! The codes of one text that is in no run yet.

use sealdex_text::term::strip_title_tag;
use smallvec::SmallVec;

use super::codes::{CodeAnalyzer, RankedTerm, combine_codes};

/// What a [`RankingIndex`](super::RankingIndex) would hold of one text. The default is for a document without one.
#[derive(Default)]
pub struct TextCodes {
    pub(super) length_code: u8,
    /// The prominent words, ascending.
    words: Vec<(SmallVec<[u8; 16]>, u8)>,
}

impl TextCodes {
    /// Analyzes the token `stream` over `words`.
    pub fn new<'a>(words: impl Iterator<Item = &'a [u8]>, stream: &[u8]) -> Self {
        let mut analyzer = CodeAnalyzer::default();
        let (length_code, prominent) =
            analyzer.analyze_text(&Vec::from_iter(words), stream, strip_title_tag);
        let mut words = Vec::from_iter(prominent.iter().map(|&(word, code)| (word.into(), code)));
        words.sort_unstable();
        Self { length_code, words }
    }

    /// Whether the stream has a token.
    pub fn has_tokens(&self) -> bool {
        self.length_code != 0
    }

    pub(super) fn find_code(&self, term: &RankedTerm) -> u8 {
        let matching = term.words.iter().map(|word| word.as_bytes()).flat_map(|start| {
            let later = &self.words[self.words.partition_point(|(word, _)| &word[..] < start)..];
            later.iter().take_while(|(word, _)| {
                word.starts_with(start) && (term.is_prefix || word.len() == start.len())
            })
        });
        matching.map(|&(_, code)| code).fold(0, combine_codes)
    }
}
