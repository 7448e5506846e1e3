//! Decoded postings, and the filters that precede the matcher.

use std::ops::Range;

use super::directory::count_leading;
use super::partition::Posting;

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
