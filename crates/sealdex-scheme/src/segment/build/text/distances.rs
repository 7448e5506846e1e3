//! Lists how near each two of the commonest words are in each document.

use std::cmp::Reverse;

use sealdex_text::term::WORD_BREAK;

use super::encoder::{ListEncoder, PostingBuffer};
use super::tokens::{Side, Tokens};
use crate::segment::text::dictionary::{ListKind, TextCiphers, digest_name};
use crate::segment::text::directory::TextDirectory;
use crate::segment::text::distances::{MAX_DISTANCE, VALUES_PER_DOCUMENT};
use crate::segment::text::partition::ListFormat;
use crate::segment::text::postings::Posting;

/// The lists grow with the square of this.
const MAX_WORD_COUNT: usize = 32;
/// A word needs this many times the occurrences of a common phrase.
const MIN_COUNT_FACTOR: u32 = 8;

/// For each selected word, the number of tokens that follow it. It saturates.
type TokenCounts = [u8; MAX_WORD_COUNT];
const FAR: TokenCounts = [u8::MAX; MAX_WORD_COUNT];

/// Returns the numbers of the words that get lists, in the order of their text.
pub(super) fn select_words(
    directory: &TextDirectory,
    words: &[&str],
    word_positions: &[PostingBuffer],
    min_common_phrase_count: u32,
) -> Vec<usize> {
    let max_document_count = (1 << ListFormat::MAX_PARTITION_BITS) / VALUES_PER_DOCUMENT;
    let min_count = min_common_phrase_count.saturating_mul(MIN_COUNT_FACTOR);
    let is_common = |&word: &usize| word_positions[word].count >= min_count;
    let mut selected = Vec::from_iter((0..words.len()).filter(is_common));
    selected.sort_by_key(|&word| Reverse(word_positions[word].count));
    selected.truncate(usize::from(directory.document_count < max_document_count) * MAX_WORD_COUNT);
    selected.sort_by_key(|&word| words[word]);
    selected
}

pub(super) fn encode_distances(
    ciphers: &TextCiphers,
    directory: &TextDirectory,
    tokens: &Tokens,
    selected: &[usize],
) -> ListEncoder {
    let mut encoder = ListEncoder::default();
    if selected.is_empty() {
        return encoder;
    }
    let mut indexes = vec![None; tokens.words.len()];
    (0..).zip(selected).for_each(|(index, &word)| indexes[word] = Some(index));
    let pairs =
        (0..selected.len()).flat_map(|second| (0..=second).map(move |first| [first, second]));
    let mut lists = Vec::from_iter(pairs.map(|pair| (pair, PostingBuffer::default())));
    let mut part_indexes = 0..;
    let word_break =
        tokens.words.iter().position(|&word| word == WORD_BREAK).map(|word| word as u32);
    for ordinals in directory.part_ordinals.chunk_by(|left, right| left == right) {
        let mut minima = [FAR; MAX_WORD_COUNT];
        for part_index in part_indexes.by_ref().take(ordinals.len()) {
            let part = directory.locate_part(part_index);
            lower_minima(tokens, &indexes, word_break, part, &mut minima);
        }
        for &mut ([first, second], ref mut postings) in &mut lists {
            let counts = [minima[second][first], minima[first][second]].map(u32::from);
            for (is_reversed, count) in (0..1 + u32::from(first != second)).zip(counts) {
                if count < MAX_DISTANCE {
                    let value = (2 * ordinals[0] + is_reversed) * MAX_DISTANCE + count;
                    postings.add_posting(Posting::from_value(value));
                }
            }
        }
    }
    let digest_words = |words: &[&str]| digest_name(&ciphers.keys, ListKind::Distances, words);
    let value_bound = directory.document_count * VALUES_PER_DOCUMENT;
    for (pair, postings) in lists.iter().filter(|(_, postings)| postings.count > 0) {
        let digest = digest_words(&pair.map(|index| tokens.words[selected[index]]));
        encoder.add_postings(ciphers, digest, postings, value_bound, 0);
    }
    encoder
        .common_phrases
        .extend(selected.iter().map(|&word| digest_words(&[tokens.words[word]]).0));
    encoder
}

/// Lowers `minima[later][earlier]` to the fewest words between those words in the `part`.
fn lower_minima(
    tokens: &Tokens,
    indexes: &[Option<u8>],
    word_break: Option<u32>,
    part: std::ops::Range<u32>,
    minima: &mut [TokenCounts; MAX_WORD_COUNT],
) {
    let mut counts = FAR;
    for position in part {
        let token = tokens.get_token(position);
        let mut continues_word = false;
        tokens.visit_words(position, token, Side::Right, |word, _| {
            continues_word |= Some(word) == word_break;
            if let Some(index) = indexes[word as usize] {
                let row = &mut minima[usize::from(index)];
                *row = std::array::from_fn(|other| row[other].min(counts[other]));
            }
        });
        counts = match continues_word {
            true => counts.map(|count| count.max(1)),
            false => counts.map(|count| count.saturating_add(1)),
        };
        tokens.visit_words(position, token, Side::Left, |word, _| {
            if let Some(index) = indexes[word as usize] {
                counts[usize::from(index)] = 0;
            }
        });
    }
}
