//! Groups positions by their word, in parallel.

use std::iter::Zip;
use std::ops::Range;
use std::slice::IterMut;

use rayon::prelude::*;

use crate::segment::build::mapped_array::MappedArray;
use crate::segment::build::partition::{Rows, divide_range, split_slice};

/// The words of lower ranks are *frequent*. They have nearly all tokens, and tables by their rank
/// fit a cache. The values of the other words are sorted instead.
pub(super) const FREQUENT_WORD_COUNT: usize = u16::MAX as usize - 1;
/// Each task has a count and a cursor for every frequent word.
const MIN_TASK_DOCUMENTS: usize = 256;

/// Returns the ordinals of each task.
pub(super) fn divide_documents(document_count: u32) -> Vec<Range<usize>> {
    let count = document_count as usize;
    divide_range(count, (count / MIN_TASK_DOCUMENTS).clamp(1, rayon::current_num_threads()))
}

/// Returns a record that sorts by `word`, and then by `value`.
#[inline]
pub(super) fn pack_record(word: u32, value: u32) -> u64 {
    u64::from(word) << u32::BITS | u64::from(value)
}

#[inline]
pub(super) fn unpack_record(record: u64) -> (u32, u32) {
    ((record >> u32::BITS) as u32, record as u32)
}

/// Returns those of the ascending `records` that are of `words`.
pub(super) fn select_records(records: &[u64], words: Range<usize>) -> &[u64] {
    let [start, end] = [words.start, words.end]
        .map(|word| records.partition_point(|&record| record < pack_record(word as u32, 0)));
    &records[start..end]
}

/// The positions of some frequent words, with a row for each.
pub(super) struct Inversion {
    positions: Rows<u32>,
    /// The short tokens before and after each position. Fetching them later would miss the cache.
    neighbors: MappedArray<[u16; 2]>,
}

/// Where one task writes the positions of each word.
pub(super) struct Cursors<'a>(Vec<Zip<IterMut<'a, u32>, IterMut<'a, [u16; 2]>>>);

impl Cursors<'_> {
    #[inline]
    pub fn write_position(&mut self, row: usize, position: u32, neighbors: [u16; 2]) {
        let outputs = self.0[row].next().expect("the task has counted this position");
        (*outputs.0, *outputs.1) = (position, neighbors);
    }
}

impl Inversion {
    /// Has the positions of the frequent `words` of all tasks in their order. `task_counts` has each
    /// task's number of positions by word, and `write_task` writes them.
    pub fn new(
        task_counts: &[Vec<u32>],
        words: Range<usize>,
        write_task: impl Fn(usize, &mut Cursors) + Sync,
    ) -> Self {
        let count_positions = |word: usize| task_counts.iter().map(|counts| counts[word]).sum();
        let mut positions = Rows::new(words.clone().map(count_positions));
        let mut neighbors = MappedArray::zeroed(positions.values.len());
        let lengths =
            words.flat_map(|word| task_counts.iter().map(move |counts| counts[word] as usize));
        let parts = split_slice(&mut positions.values, lengths.clone()).into_iter();
        let mut cursors = Vec::from_iter(task_counts.iter().map(|_| Cursors(Vec::new())));
        for (index, (positions, neighbors)) in
            parts.zip(split_slice(&mut neighbors, lengths)).enumerate()
        {
            cursors[index % task_counts.len()].0.push(positions.iter_mut().zip(neighbors));
        }
        let tasks = cursors.into_par_iter().enumerate();
        tasks.for_each(|(task, mut cursors)| write_task(task, &mut cursors));
        Self { positions, neighbors }
    }

    /// Returns the positions of the word in `row`, and their neighbors.
    pub fn get_row(&self, row: usize) -> (&[u32], &[[u16; 2]]) {
        let range = self.positions.offsets[row] as usize..self.positions.offsets[row + 1] as usize;
        (&self.positions.values[range.clone()], &self.neighbors[range])
    }
}
