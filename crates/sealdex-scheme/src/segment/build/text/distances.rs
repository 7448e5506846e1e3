//! Lists how near each two of the commonest words are in each document.

use std::cmp::Reverse;
use std::ops::Range;

use rayon::prelude::*;
use sealdex_text::term::WORD_BREAK;
use wide::u8x32;

use super::inversion::divide_documents;
use super::tokens::{RARE, Side, Tokens};
use super::words::Words;
use super::writer::ListCollector;
use crate::segment::text::directory::TextDirectory;
use crate::segment::text::distances::{MAX_DISTANCE, VALUES_PER_DOCUMENT};
use crate::segment::text::names::ListKind;
use crate::segment::text::partition::ListFormat;

/// The lists grow with the square of this.
const MAX_WORD_COUNT: usize = 32;
/// A word needs this many times the occurrences of a common phrase.
const MIN_COUNT_FACTOR: u32 = 8;
/// These follow the indexes of the selected words.
const OTHER_WORD: u8 = MAX_WORD_COUNT as u8;
const BREAK_WORD: u8 = OTHER_WORD + 1;

/// For each selected word, the number of tokens that follow it. It saturates.
type TokenCounts = [u8; MAX_WORD_COUNT];
const FAR: TokenCounts = [u8::MAX; MAX_WORD_COUNT];
/// `minima[later][earlier]` is the fewest words between those words. The last row is ignored.
type Minima = [TokenCounts; MAX_WORD_COUNT + 1];

/// Returns the ranks of the words that get lists, in the order of their text.
pub(super) fn select_words(
    directory: &TextDirectory,
    words: &Words,
    min_common_phrase_count: u32,
) -> Vec<u32> {
    let max_document_count = (1 << ListFormat::MAX_PARTITION_BITS) / VALUES_PER_DOCUMENT;
    let min_count = min_common_phrase_count.saturating_mul(MIN_COUNT_FACTOR);
    let get_count = |word: u32| words.token_counts[word as usize];
    let is_common =
        |&word: &u32| get_count(word) >= min_count && words.get_text(word) != WORD_BREAK;
    let mut selected = Vec::from_iter((0..words.token_counts.len() as u32).filter(is_common));
    selected.sort_by_key(|&word| Reverse(get_count(word)));
    selected.truncate(usize::from(directory.document_count < max_document_count) * MAX_WORD_COUNT);
    selected.sort_by_key(|&word| words.get_text(word));
    selected
}

pub(super) fn encode_distances(
    collector: &ListCollector,
    directory: &TextDirectory,
    words: &Words,
    tokens: &Tokens,
    selected: &[u32],
) {
    if selected.is_empty() {
        return;
    }
    let mut indexes = Vec::from_iter((0..).zip(&words.token_counts).map(|(word, &count)| {
        if count > 0 && words.get_text(word) == WORD_BREAK { BREAK_WORD } else { OTHER_WORD }
    }));
    (0..).zip(selected).for_each(|(index, &word)| indexes[word as usize] = index);
    let pairs =
        (0..selected.len()).flat_map(|second| (0..=second).map(move |first| [first, second]));
    let pairs = Vec::from_iter(pairs);
    // For each task and pair, both orders' distances in each document.
    let tasks = divide_documents(directory.document_count).into_par_iter().map(|ordinals| {
        let mut columns = vec![[u8::MAX; 2]; pairs.len() * ordinals.len()];
        let mut part_index =
            directory.part_ordinals.partition_point(|&ordinal| (ordinal as usize) < ordinals.start);
        for (row, ordinal) in ordinals.clone().enumerate() {
            let mut minima = [FAR; MAX_WORD_COUNT + 1];
            while directory.part_ordinals.get(part_index) == Some(&(ordinal as u32)) {
                lower_minima(tokens, &indexes, directory.locate_part(part_index), &mut minima);
                part_index += 1;
            }
            for (column, &[first, second]) in columns.chunks_mut(ordinals.len()).zip(&pairs) {
                let reversed = if first == second { u8::MAX } else { minima[first][second] };
                column[row] = [minima[second][first], reversed];
            }
        }
        columns
    });
    let tasks: Vec<_> = tasks.collect();
    pairs.par_iter().enumerate().for_each(|(pair_index, pair)| {
        let columns = tasks.iter().map(|columns| {
            let row_count = columns.len() / pairs.len();
            columns[pair_index * row_count..][..row_count].as_flattened()
        });
        let mut values = vec![0; 2 * directory.document_count as usize];
        let mut count = 0;
        for (index, &distance) in (0..).zip(columns.flatten()) {
            values[count] = index * MAX_DISTANCE + u32::from(distance);
            count += usize::from(u32::from(distance) < MAX_DISTANCE);
        }
        let pair = pair.map(|index| selected[index]);
        collector.create_writer().add_values(
            words.derive_key(ListKind::Distances, 0, &pair),
            || words.digest_name(ListKind::Distances, &pair),
            directory.document_count * VALUES_PER_DOCUMENT,
            &values[..count],
        );
    });
    for &word in selected {
        collector.add_common_phrase(words.digest_name(ListKind::Distances, &[word]));
    }
}

/// Lowers `minima` to the distances in the `part`. `indexes` is by rank.
fn lower_minima(tokens: &Tokens, indexes: &[u8], part: Range<u32>, minima: &mut Minima) {
    /// For each index, the mask that resets its count.
    const RESET_MASKS: Minima = {
        let mut masks = [FAR; MAX_WORD_COUNT + 1];
        let mut index = 0;
        while index < MAX_WORD_COUNT {
            masks[index][index] = 0;
            index += 1;
        }
        masks
    };
    let lower_row =
        |row: &mut TokenCounts, counts: u8x32| *row = u8x32::from(*row).min(counts).into();
    let one = u8x32::splat(1);
    let mut counts = u8x32::from(FAR);
    for position in part {
        let word = tokens.get_short_token(position);
        // A branch on whether the word is selected would be mispredicted for most tokens.
        if word < RARE
            && let index @ ..=MAX_WORD_COUNT = usize::from(indexes[usize::from(word)])
        {
            lower_row(&mut minima[index], counts);
            counts = counts.saturating_add(one).min(RESET_MASKS[index].into());
            continue;
        }
        let token = tokens.get_token(position);
        let get_index = |word: u32| usize::from(indexes[word as usize].min(OTHER_WORD));
        let mut continues_word = false;
        tokens.visit_words(position, token, Side::Right, |word, _| {
            continues_word |= indexes[word as usize] == BREAK_WORD;
            lower_row(&mut minima[get_index(word)], counts);
        });
        counts = if continues_word { counts.max(one) } else { counts.saturating_add(one) };
        tokens.visit_words(position, token, Side::Left, |word, _| {
            counts = counts.min(RESET_MASKS[get_index(word)].into());
        });
    }
}
