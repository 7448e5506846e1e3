//! Gives each token of all documents a position, and finds the words at a position.

use std::ops::Range;

use rayon::prelude::*;
use sealdex_text::stream::{Symbol, iter_symbols};

use super::inversion::{FREQUENT_WORD_COUNT, Inversion, divide_documents, pack_record};
use crate::segment::build::mapped_array::MappedArray;
use crate::segment::build::partition::split_slice;
use crate::segment::build::source::SegmentSource;
use crate::segment::build::vocabulary::Vocabulary;
use crate::segment::text::directory::TextDirectory;
use crate::segment::text::partition::ListFormat;
use crate::segment::text::postings::WordShape;

const FOLLOWS_GAP: u32 = 1 << 31;
const STARTS_JOINED_WORD: u32 = 1 << 30;
const ENDS_JOINED_WORD: u32 = 1 << 29;
/// These bits of a token are its word's rank plus one, or 0 at a position between two parts.
const WORD_BITS: u32 = ENDS_JOINED_WORD - 1;
/// The short tokens from this one are *irregular*. It stands for a rare word without a flag.
pub(super) const RARE: u16 = FREQUENT_WORD_COUNT as u16;
/// The short token of a word with any flag, and of none.
pub(super) const SPECIAL: u16 = RARE + 1;
/// The irregular tokens before each group of this many positions are counted.
const GROUP_POSITIONS: usize = 64;

/// Several tokens that also read as one word.
#[derive(Clone, Copy)]
struct JoinedWord {
    start: u32,
    end: u32,
    word: u32,
}

/// The text of all documents, in little more than two bytes a token.
pub(super) struct Tokens {
    /// By position, the rank of a frequent word, [`RARE`] or [`SPECIAL`].
    short_tokens: MappedArray<u16>,
    /// The irregular tokens in their order.
    irregular_tokens: Vec<u32>,
    /// The index in those of each group's first.
    group_starts: Vec<u32>,
    joined_by_start: Vec<JoinedWord>,
    joined_by_end: Vec<JoinedWord>,
    /// The positions of each task, and the number of its short tokens by word.
    task_positions: Vec<Range<u32>>,
    task_counts: Vec<Vec<u32>>,
}

/// The parts and dates of a range of documents.
#[derive(Default)]
struct Outline {
    /// The length and the document of each part.
    parts: Vec<(u32, u32)>,
    dates: [Vec<(i32, u32)>; 2],
}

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

impl Outline {
    fn new(source: &impl SegmentSource, ordinals: Range<usize>) -> Self {
        let mut outline = Self::default();
        for ordinal in ordinals.start as u32..ordinals.end as u32 {
            let Some(text) = source.get_text(ordinal) else { continue };
            for (dates, days) in outline.dates.iter_mut().zip([text.own_days, text.file_days]) {
                dates.extend(days.into_iter().map(|day| (day, ordinal)));
            }
            let mut part_start = 0;
            visit_positions(text.stream, &mut 0, |symbol, end| {
                if symbol == Symbol::PartEnd {
                    outline.parts.push((end - std::mem::replace(&mut part_start, end), ordinal));
                }
            });
        }
        outline
    }

    fn count_positions(&self) -> usize {
        self.parts.iter().map(|&(length, _)| length as usize).sum()
    }
}

/// What a task finds besides its short tokens.
#[derive(Default)]
struct TaskOutput {
    counts: Vec<u32>,
    irregular_tokens: Vec<u32>,
    joined: Vec<JoinedWord>,
}

impl TaskOutput {
    /// Adds the text of `stream`, whose words have `ranks`, at the position `start`. `tokens` has
    /// a zero for each of its positions.
    fn decode_text(&mut self, stream: &[u8], ranks: &[u32], start: u32, tokens: &mut [u32]) {
        visit_positions(stream, &mut 0, |symbol, offset| match symbol {
            Symbol::Word(index) => tokens[offset as usize] |= ranks[index as usize] + 1,
            Symbol::JoinedWord { word_index, token_count } => {
                tokens[offset as usize] |= STARTS_JOINED_WORD;
                tokens[(offset + token_count) as usize - 1] |= ENDS_JOINED_WORD;
                let (start, word) = (start + offset, ranks[word_index as usize]);
                self.joined.push(JoinedWord { start, end: start + token_count, word });
            }
            Symbol::Gap => tokens[offset as usize] |= FOLLOWS_GAP,
            Symbol::PartEnd => {}
        });
    }

    fn shorten_tokens(&mut self, tokens: &[u32], short_tokens: &mut [u16]) {
        for (short_token, &token) in short_tokens.iter_mut().zip(tokens) {
            if (1..=RARE.into()).contains(&token) {
                *short_token = token as u16 - 1;
                self.counts[token as usize - 1] += 1;
            } else {
                *short_token = if (1..=WORD_BITS).contains(&token) { RARE } else { SPECIAL };
                self.irregular_tokens.push(token);
            }
        }
    }
}

impl Tokens {
    /// Reads `source`, and adds its parts and dates to `directory`.
    pub fn new(
        source: &impl SegmentSource,
        vocabulary: &Vocabulary,
        directory: &mut TextDirectory,
    ) -> Self {
        let tasks = divide_documents(source.document_count()).into_par_iter();
        let outlines: Vec<_> = tasks.map(|ordinals| Outline::new(source, ordinals)).collect();
        let position_count: usize = outlines.iter().map(Outline::count_positions).sum();
        assert!(
            position_count < 1 << ListFormat::MAX_PARTITION_BITS
                && vocabulary.digests.len() < WORD_BITS as usize,
            "{position_count} tokens exceed a segment"
        );
        let task_positions = Vec::from_iter(outlines.iter().map(|outline| {
            let start = directory.count_positions();
            add_outline(outline, directory);
            start..directory.count_positions()
        }));
        for dates in &mut directory.dates {
            dates.sort_unstable();
            dates.dedup();
        }

        let mut short_tokens = MappedArray::zeroed(position_count);
        let outputs = split_slice(&mut short_tokens, task_positions.iter().map(Range::len));
        let tasks = (outlines, &task_positions, outputs).into_par_iter();
        let outputs = tasks.map(|(outline, positions, short_tokens)| {
            let counts = vec![0; vocabulary.digests.len().min(FREQUENT_WORD_COUNT)];
            let mut output = TaskOutput { counts, ..TaskOutput::default() };
            let (mut tokens, mut offset) = (Vec::new(), 0);
            for parts in outline.parts.chunk_by(|left, right| left.1 == right.1) {
                let text = source.get_text(parts[0].1).expect("a document with parts has text");
                let ranks = vocabulary.documents.get_row(parts[0].1 as usize);
                tokens.clear();
                tokens.resize(parts.iter().map(|&(length, _)| length as usize).sum(), 0);
                output.decode_text(
                    text.stream,
                    ranks,
                    positions.start + offset as u32,
                    &mut tokens,
                );
                output.shorten_tokens(&tokens, &mut short_tokens[offset..]);
                offset += tokens.len();
            }
            output
        });
        let [mut joined_by_start, mut joined_by_end] = [Vec::new(), Vec::new()];
        let (mut irregular_tokens, mut task_counts) = (Vec::new(), Vec::new());
        for output in outputs.collect::<Vec<_>>() {
            joined_by_start.extend(output.joined);
            irregular_tokens.extend(output.irregular_tokens);
            task_counts.push(output.counts);
        }
        joined_by_end.clone_from(&joined_by_start);
        joined_by_end.sort_by_key(|joined| joined.end);
        let mut group_starts: Vec<_> =
            short_tokens.par_chunks(GROUP_POSITIONS).map(count_irregular_tokens).collect();
        group_starts.iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
        Self {
            short_tokens,
            irregular_tokens,
            group_starts,
            joined_by_start,
            joined_by_end,
            task_positions,
            task_counts,
        }
    }

    /// Returns the number of short tokens of `word`.
    pub fn count_short_tokens(&self, word: usize) -> u32 {
        self.task_counts.iter().map_while(|counts| counts.get(word)).sum()
    }

    /// Returns the positions of the short tokens of the frequent `words`.
    pub fn invert_short_tokens(&self, words: Range<usize>) -> Inversion {
        let (first_word, word_count) = (words.start as u16, words.len() as u16);
        Inversion::new(&self.task_counts, words, |task, cursors| {
            let Range { start, end } = self.task_positions[task];
            let groups = self.short_tokens[start as usize..end as usize].chunks(GROUP_POSITIONS);
            for (group_start, tokens) in (start..).step_by(GROUP_POSITIONS).zip(groups) {
                let mut mask = select_tokens(tokens, first_word, word_count);
                while mask != 0 {
                    let offset = mask.trailing_zeros();
                    let row = tokens[offset as usize] - first_word;
                    let position = group_start + offset;
                    let neighbors = [position.wrapping_sub(1), position + 1]
                        .map(|other| self.get_short_token(other));
                    cursors.write_position(row.into(), position, neighbors);
                    mask &= mask - 1;
                }
            }
        })
    }

    /// Returns the ascending records of each word that starts at an irregular token. The value is twice
    /// its position, plus one if the token has a flag.
    pub fn invert_irregular_tokens(&self) -> Vec<u64> {
        let groups = self.short_tokens.par_chunks(GROUP_POSITIONS).enumerate();
        let records = groups.fold(Vec::new, |mut records, (group, tokens)| {
            let mut mask = select_tokens(tokens, RARE, 2);
            let irregular_tokens = &self.irregular_tokens[self.group_starts[group] as usize..];
            for &token in &irregular_tokens[..mask.count_ones() as usize] {
                let position = (group * GROUP_POSITIONS) as u32 + mask.trailing_zeros();
                self.visit_words(position, token, Side::Right, |word, _| {
                    records.push(pack_record(word, position << 1 | u32::from(token > WORD_BITS)));
                });
                mask &= mask - 1;
            }
            records
        });
        let mut records = records.collect::<Vec<_>>().concat();
        records.par_sort_unstable();
        records.dedup();
        records
    }

    /// Returns [`SPECIAL`] if `position` is out of range.
    #[inline]
    pub fn get_short_token(&self, position: u32) -> u16 {
        self.short_tokens.get(position as usize).copied().unwrap_or(SPECIAL)
    }

    /// Returns the token at `position`, which has no word if it is out of range.
    #[inline]
    pub fn get_token(&self, position: u32) -> u32 {
        let (index, group) = (position as usize, position as usize / GROUP_POSITIONS);
        match self.short_tokens.get(index) {
            None => 0,
            Some(RARE..) => {
                let earlier = &self.short_tokens[group * GROUP_POSITIONS..index];
                let index = self.group_starts[group] + count_irregular_tokens(earlier);
                self.irregular_tokens[index as usize]
            }
            Some(&word) => u32::from(word) + 1,
        }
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

#[inline]
fn count_irregular_tokens(short_tokens: &[u16]) -> u32 {
    short_tokens.iter().map(|&token| u16::from(token >= RARE)).sum::<u16>().into()
}

/// Returns a bit for each of up to 64 `short_tokens`, which is set for `word_count` words from `first_word`.
#[inline]
fn select_tokens(short_tokens: &[u16], first_word: u16, word_count: u16) -> u64 {
    let mut flags = [0; GROUP_POSITIONS];
    for (flag, token) in flags.iter_mut().zip(short_tokens) {
        *flag = -i8::from(token.wrapping_sub(first_word) < word_count);
    }
    let vectors = flags.as_chunks().0.iter().rev();
    vectors
        .fold(0, |mask, &flags| mask << 16 | u64::from(wide::i8x16::from_array(flags).to_bitmask()))
}

fn add_outline(outline: &Outline, directory: &mut TextDirectory) {
    for &(length, ordinal) in &outline.parts {
        directory.part_ends.push(directory.count_positions() + length);
        directory.part_ordinals.push(ordinal);
    }
    directory.dates.iter_mut().zip(&outline.dates).for_each(|(all, dates)| all.extend(dates));
}
