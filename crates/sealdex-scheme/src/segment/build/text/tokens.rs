//! Numbers the words of all documents, and gives each token a position.

use std::ops::Range;

use foldhash::HashMap;
use rayon::prelude::*;
use sealdex_text::stream::{Symbol, iter_symbols};

use super::encoder::PostingBuffer;
use crate::segment::build::mapped_array::MappedArray;
use crate::segment::build::partition::{Rows, split_slice};
use crate::segment::build::source::SegmentSource;
use crate::segment::build::vocabulary::{divide_documents, pack_short_keyword};
use crate::segment::text::directory::TextDirectory;
use crate::segment::text::partition::ListFormat;
use crate::segment::text::postings::{Posting, WordShape};

const FOLLOWS_GAP: u32 = 1 << 31;
const STARTS_JOINED_WORD: u32 = 1 << 30;
const ENDS_JOINED_WORD: u32 = 1 << 29;
/// These bits of a token are its word's number plus one, or 0 at a position between two parts.
const WORD_BITS: u32 = ENDS_JOINED_WORD - 1;

/// Several tokens that also read as one word.
#[derive(Clone, Copy)]
struct JoinedWord {
    start: u32,
    end: u32,
    word: u32,
}

/// The text of all documents.
pub(super) struct Tokens<'a> {
    /// By number.
    pub words: Vec<&'a str>,
    /// By position.
    tokens: MappedArray<u32>,
    joined_by_start: Vec<JoinedWord>,
    joined_by_end: Vec<JoinedWord>,
}

/// The texts of a range of documents, whose words are numbered in order of first appearance.
#[derive(Default)]
struct LocalTexts<'a> {
    words: Vec<&'a [u8]>,
    /// The word numbers of all texts.
    numbers: Vec<u32>,
    /// The ordinal, the word count and the token stream of each text.
    texts: Vec<(u32, u32, &'a [u8])>,
    /// The length and the document of each part.
    parts: Vec<(u32, u32)>,
    dates: [Vec<(i32, u32)>; 2],
}

/// The ordinals of the documents with words, and the numbers of those words.
pub(super) type DocumentWords = (Vec<u32>, Rows<u32>);

/// Calls `visit` with each symbol of `stream` and its position, from `position`. A part ends with
/// a position that no word covers, and its [`Symbol::PartEnd`] has the position after that.
#[inline]
fn visit_positions(stream: &[u8], position: &mut u32, mut visit: impl FnMut(Symbol, u32)) {
    let mut covered_end = None;
    for symbol in iter_symbols(stream).chain([Symbol::PartEnd]) {
        let token_count = match symbol {
            Symbol::Word(_) | Symbol::Gap => 1,
            Symbol::JoinedWord { token_count, .. } => token_count,
            Symbol::PartEnd => {
                if let Some(end) = covered_end.take() {
                    *position = end + 1;
                    visit(symbol, *position);
                }
                continue;
            }
        };
        visit(symbol, *position);
        covered_end = covered_end.max(Some(*position + token_count));
        *position += u32::from(matches!(symbol, Symbol::Word(_)));
    }
}

impl<'a> LocalTexts<'a> {
    fn new(source: &'a impl SegmentSource, ordinals: Range<usize>) -> Self {
        let mut local = Self::default();
        let mut short_words = HashMap::default();
        let mut long_words = HashMap::default();
        for ordinal in ordinals.start as u32..ordinals.end as u32 {
            let Some(text) = source.get_text(ordinal) else { continue };
            for (dates, days) in local.dates.iter_mut().zip([text.own_days, text.file_days]) {
                dates.extend(days.into_iter().map(|day| (day, ordinal)));
            }
            for word in source.get_keywords(ordinal).take(text.word_count as usize) {
                let add_word = || {
                    local.words.push(word);
                    local.words.len() as u32 - 1
                };
                local.numbers.push(*match pack_short_keyword(word) {
                    Some(packed) => short_words.entry(packed).or_insert_with(add_word),
                    None => long_words.entry(word).or_insert_with(add_word),
                });
            }
            let mut part_start = 0;
            visit_positions(text.stream, &mut 0, |symbol, end| {
                if symbol == Symbol::PartEnd {
                    local.parts.push((end - std::mem::replace(&mut part_start, end), ordinal));
                }
            });
            if text.word_count > 0 {
                local.texts.push((ordinal, text.word_count, text.stream));
            }
        }
        local
    }

    fn count_positions(&self) -> usize {
        self.parts.iter().map(|&(length, _)| length as usize).sum()
    }

    /// Fills `tokens`, given the final word `numbers` of all texts. The positions of the returned
    /// words are indexes of `tokens`.
    fn write_tokens(&self, mut numbers: &[u32], tokens: &mut [u32]) -> Vec<JoinedWord> {
        let mut joined = Vec::new();
        let mut next_position = 0;
        for &(_, word_count, stream) in &self.texts {
            let words = numbers.split_off(..word_count as usize).expect("each word has a number");
            visit_positions(stream, &mut next_position, |symbol, start| match symbol {
                Symbol::Word(index) => tokens[start as usize] |= words[index as usize] + 1,
                Symbol::JoinedWord { word_index, token_count } => {
                    let end = start + token_count;
                    tokens[start as usize] |= STARTS_JOINED_WORD;
                    tokens[end as usize - 1] |= ENDS_JOINED_WORD;
                    joined.push(JoinedWord { start, end, word: words[word_index as usize] });
                }
                Symbol::Gap => tokens[start as usize] |= FOLLOWS_GAP,
                Symbol::PartEnd => {}
            });
        }
        joined
    }
}

impl<'a> Tokens<'a> {
    /// Reads `source`, and adds its parts and dates to `directory`.
    pub fn new(
        source: &'a impl SegmentSource,
        directory: &mut TextDirectory,
    ) -> (Self, DocumentWords) {
        let tasks = divide_documents(source).into_par_iter();
        let locals: Vec<_> = tasks.map(|ordinals| LocalTexts::new(source, ordinals)).collect();
        let lengths = Vec::from_iter(locals.iter().map(LocalTexts::count_positions));
        let position_count: usize = lengths.iter().sum();
        let (words, numbers_by_task) = merge_words(&locals);
        assert!(
            position_count < 1 << ListFormat::MAX_PARTITION_BITS
                && words.len() < WORD_BITS as usize,
            "{position_count} tokens exceed a segment"
        );
        fill_directory(&locals, directory);

        let texts = locals.iter().flat_map(|local| &local.texts);
        let ordinals = texts.clone().map(|&(ordinal, ..)| ordinal).collect();
        let mut rows = Rows::new(texts.map(|&(_, word_count, _)| word_count));
        let mut tokens = MappedArray::zeroed(position_count);
        let numbers = split_slice(&mut rows.values, locals.iter().map(|local| local.numbers.len()));
        let outputs = split_slice(&mut tokens, lengths.iter().copied());
        let tasks = (locals, numbers_by_task, numbers, outputs).into_par_iter();
        let joined = tasks.map(|(local, final_numbers, numbers, tokens)| {
            for (number, &local_number) in numbers.iter_mut().zip(&local.numbers) {
                *number = final_numbers[local_number as usize];
            }
            local.write_tokens(numbers, tokens)
        });
        let mut joined_by_start = Vec::new();
        let mut offset = 0;
        for (joined, length) in joined.collect::<Vec<_>>().into_iter().zip(lengths) {
            joined_by_start.extend(joined.into_iter().map(|JoinedWord { start, end, word }| {
                JoinedWord { start: offset + start, end: offset + end, word }
            }));
            offset += length as u32;
        }
        let mut joined_by_end = joined_by_start.clone();
        joined_by_end.sort_by_key(|joined| joined.end);
        (Self { words, tokens, joined_by_start, joined_by_end }, (ordinals, rows))
    }

    /// Returns the positions of each word.
    pub fn invert_words(&self) -> Vec<PostingBuffer> {
        let mut lists = vec![PostingBuffer::default(); self.words.len()];
        for position in 0..self.tokens.len() as u32 {
            self.visit_words(position, self.get_token(position), Side::Right, |word, shape| {
                let mut posting = Posting::from_value(position);
                posting.shapes[0] = shape;
                lists[word as usize].add_posting(posting);
            });
        }
        lists
    }

    /// Returns the token at `position`, which has no word if it is out of range.
    #[inline]
    pub fn get_token(&self, position: u32) -> u32 {
        self.tokens.get(position as usize).copied().unwrap_or(0)
    }

    /// Calls `visit` with each word that begins with the `token` at `position` and extends to `side`.
    #[inline]
    pub fn visit_words(
        &self,
        position: u32,
        token: u32,
        side: Side,
        mut visit: impl FnMut(u32, WordShape),
    ) {
        if let Some(word) = (token & WORD_BITS).checked_sub(1) {
            visit(word, WordShape::new(1, token & FOLLOWS_GAP != 0));
        }
        let (joined, get_position): (_, fn(&JoinedWord) -> u32) = match side {
            Side::Right if token & STARTS_JOINED_WORD != 0 => {
                (&self.joined_by_start, |joined| joined.start)
            }
            Side::Left if token & ENDS_JOINED_WORD != 0 => {
                (&self.joined_by_end, |joined| joined.end - 1)
            }
            _ => return,
        };
        let later = &joined[joined.partition_point(|joined| get_position(joined) < position)..];
        for joined in later.iter().take_while(|joined| get_position(joined) == position) {
            let follows_gap = self.get_token(joined.start) & FOLLOWS_GAP != 0;
            visit(joined.word, WordShape::new(joined.end - joined.start, follows_gap));
        }
    }
}

/// A direction in the text.
#[derive(Clone, Copy)]
pub(super) enum Side {
    Left,
    Right,
}

/// Returns the distinct words, and the index in them of each word of each of `locals`.
fn merge_words<'a>(locals: &[LocalTexts<'a>]) -> (Vec<&'a str>, Vec<Vec<u32>>) {
    let mut words = Vec::new();
    let mut numbers = HashMap::default();
    let mut get_number = |&word: &&'a [u8]| {
        *numbers.entry(word).or_insert_with(|| {
            words.push(str::from_utf8(word).expect("a word is UTF-8"));
            words.len() as u32 - 1
        })
    };
    let by_task = locals.iter().map(|local| local.words.iter().map(&mut get_number).collect());
    let by_task = by_task.collect();
    (words, by_task)
}

fn fill_directory(locals: &[LocalTexts], directory: &mut TextDirectory) {
    for &(length, ordinal) in locals.iter().flat_map(|local| &local.parts) {
        directory.part_ends.push(directory.count_positions() + length);
        directory.part_ordinals.push(ordinal);
    }
    for (index, dates) in directory.dates.iter_mut().enumerate() {
        dates.extend(locals.iter().flat_map(|local| &local.dates[index]));
        dates.sort_unstable();
        dates.dedup();
    }
}
