//! Decoded postings, and the filters that precede the matcher.

use std::ops::Range;

use sealdex_segment::format::wire::{take_varint, write_varint};

use super::directory::count_leading;
use super::names::{MAX_PHRASE_WORDS, WELL_FORMED};

/// An ordinal, or the position at which a phrase starts.
#[derive(Clone, Copy, Default)]
pub struct Posting {
    pub value: u32,
    /// Of each word of the phrase.
    pub shapes: [WordShape; MAX_PHRASE_WORDS],
}

/// How a word occurs. The default is plain: it is one token, and follows no gap.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct WordShape(pub u32);

impl WordShape {
    pub fn new(token_count: u32, follows_gap: bool) -> Self {
        Self((token_count - 1) << 1 | u32::from(follows_gap))
    }

    pub fn count_tokens(self) -> u32 {
        (self.0 >> 1) + 1
    }

    pub fn follows_gap(self) -> bool {
        self.0 & 1 == 1
    }
}

impl Posting {
    pub fn from_value(value: u32) -> Self {
        Self { value, ..Self::default() }
    }

    #[inline]
    pub fn is_plain(&self) -> bool {
        self.shapes == [WordShape::default(); MAX_PHRASE_WORDS]
    }

    pub fn write_shapes(&self, word_count: usize, output: &mut Vec<u8>) {
        self.shapes[..word_count].iter().for_each(|shape| write_varint(shape.0, output));
    }

    pub fn read_shapes(&mut self, word_count: usize, input: &mut &[u8]) {
        self.shapes[..word_count].fill_with(|| WordShape(take_varint(input).expect(WELL_FORMED)));
    }
}

/// Some postings of one list. Both vectors ascend.
#[derive(Default)]
pub struct Postings {
    /// The values of the postings whose shapes are plain, as nearly all are.
    pub plain: Vec<u32>,
    pub shaped: Vec<Posting>,
}

impl Postings {
    pub fn iter_values(&self) -> impl Iterator<Item = u32> {
        self.plain.iter().copied().chain(self.shaped.iter().map(|posting| posting.value))
    }

    /// Returns the most tokens of one word.
    pub fn count_max_tokens(&self) -> u32 {
        let shapes = self.shaped.iter().flat_map(|posting| posting.shapes);
        shapes.map(|shape| shape.count_tokens()).max().unwrap_or(1)
    }

    /// Returns the postings in the ascending, disjoint `ranges`.
    pub fn copy_ranges(&self, ranges: &[Range<u32>]) -> Self {
        let mut copy = Self::default();
        for range in ranges {
            let bounds = [range.start, range.end];
            let [start, end] =
                bounds.map(|bound| self.plain.partition_point(|&value| value < bound));
            copy.plain.extend(&self.plain[start..end]);
            let [start, end] =
                bounds.map(|bound| self.shaped.partition_point(|posting| posting.value < bound));
            copy.shaped.extend(&self.shaped[start..end]);
        }
        copy
    }

    /// Keeps the postings in the range of some element of `windows`. The starts of those ranges
    /// must ascend, and so must their ends.
    pub fn retain_windows<T>(&mut self, windows: &[T], get_range: impl Fn(&T) -> Range<u32>) {
        retain_windows(&mut self.plain, |&value| value, windows, &get_range);
        retain_windows(&mut self.shaped, |posting| posting.value, windows, &get_range);
    }
}

/// Gallops through `items` and `windows` in turn, so the time depends mostly on the shorter one.
fn retain_windows<I: Copy, T>(
    items: &mut Vec<I>,
    get_value: impl Fn(&I) -> u32,
    mut windows: &[T],
    get_range: impl Fn(&T) -> Range<u32>,
) {
    let [mut read_index, mut write_index] = [0; 2];
    while let Some(value) = items.get(read_index).map(&get_value) {
        windows = &windows[count_leading(windows, |window| get_range(window).end <= value)..];
        let Some(range) = windows.first().map(&get_range) else { break };
        read_index += count_leading(&items[read_index..], |item| get_value(item) < range.start);
        let count = count_leading(&items[read_index..], |item| get_value(item) < range.end);
        if count > 0 && read_index > write_index {
            items.copy_within(read_index..read_index + count, write_index);
        }
        read_index += count;
        write_index += count;
    }
    items.truncate(write_index);
}
