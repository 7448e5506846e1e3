//! Folds a text for the tokenizer, and maps offsets of the result back to the original.

use std::ops::Range;

use icu_normalizer::DecomposingNormalizer;

use crate::fold::{Rules, SOFT_HYPHEN, fold_for_tokenizer, is_mark};

/// A text in which each character is folded together with those that combine with it. ASCII and
/// soft hyphens are unchanged, because their folding depends on the context.
pub(crate) struct FoldedText {
    pub text: String,
    /// The sequences that folding has changed, in ascending order.
    replacements: Vec<Replacement>,
}

struct Replacement {
    folded: Range<usize>,
    original: Range<usize>,
}

impl FoldedText {
    pub fn new(original: &str) -> Self {
        let mut text = String::with_capacity(original.len());
        let mut replacements = Vec::new();
        let starts = original.char_indices().skip(1).filter(|&(_, next)| !is_combining(next));
        let mut start = 0;
        for end in starts.map(|(index, _)| index).chain([original.len()]) {
            let sequence = &original[start..end];
            if sequence.is_ascii() || sequence.starts_with(SOFT_HYPHEN) {
                text.push_str(sequence);
            } else {
                let folded_start = text.len();
                text.push_str(&fold_for_tokenizer(sequence, Rules::Current));
                if text[folded_start..] != *sequence {
                    let folded = folded_start..text.len();
                    replacements.push(Replacement { folded, original: start..end });
                }
            }
            start = end;
        }
        Self { text, replacements }
    }

    /// Returns the smallest range of the original whose folding covers the non-empty `range`.
    pub fn get_original_range(&self, range: Range<usize>) -> Range<usize> {
        self.find_original_bytes(range.start).start..self.find_original_bytes(range.end - 1).end
    }

    /// Returns the bytes of the original from which the byte at `offset` is derived.
    fn find_original_bytes(&self, offset: usize) -> Range<usize> {
        let count = self.replacements.partition_point(|item| item.folded.start <= offset);
        let start = match self.replacements[..count].last() {
            Some(last) if offset < last.folded.end => return last.original.clone(),
            Some(last) => last.original.end + (offset - last.folded.end),
            None => offset,
        };
        start..start + 1
    }
}

/// Whether `character` decomposes into a mark, or into the vowel or final of a Hangul syllable.
fn is_combining(character: char) -> bool {
    !character.is_ascii()
        && DecomposingNormalizer::new_nfkd()
            .normalize_iter(std::iter::once(character))
            .next()
            .is_some_and(|first| is_mark(first) || matches!(first, '\u{1160}'..='\u{11ff}'))
}
