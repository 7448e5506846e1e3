//! Groups values by the word that they belong to, in parallel.

use std::ops::Range;
use std::slice::IterMut;

use rayon::prelude::*;

use crate::segment::build::partition::{Rows, divide_range};

/// The words of lower ranks are *frequent*. They have nearly all tokens, and tables by their rank
/// fit a cache. The values of the other words are sorted instead.
pub(super) const FREQUENT_WORD_COUNT: usize = u16::MAX as usize;
/// Each task has a count and a cursor for every frequent word.
const MIN_TASK_DOCUMENTS: usize = 256;

/// Returns the ordinals of each task.
pub(super) fn divide_documents(document_count: u32) -> Vec<Range<usize>> {
    let count = document_count as usize;
    divide_range(count, (count / MIN_TASK_DOCUMENTS).clamp(1, 2 * rayon::current_num_threads()))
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

/// Where one task writes the values of each word.
pub(super) struct Cursors<'a>(Vec<IterMut<'a, u32>>);

impl Cursors<'_> {
    #[inline]
    pub fn write_value(&mut self, row: usize, value: u32) {
        *self.0[row].next().expect("the task has counted this value") = value;
    }
}

/// Returns a row for each of the frequent `words`, with its values of all tasks in their order.
/// `task_counts` has each task's number of values by word, and `write_task` writes them.
pub(super) fn invert_values(
    task_counts: &[Vec<u32>],
    words: Range<usize>,
    write_task: impl Fn(usize, &mut Cursors) + Sync,
) -> Rows<u32> {
    let count_values = |word: usize| task_counts.iter().map(|counts| counts[word]).sum();
    let mut rows = Rows::new(words.clone().map(count_values));
    let mut cursors = Vec::from_iter(task_counts.iter().map(|_| Cursors(Vec::new())));
    let mut unassigned = &mut rows.values[..];
    for word in words {
        for (cursors, counts) in cursors.iter_mut().zip(task_counts) {
            let values = unassigned.split_off_mut(..counts[word] as usize);
            cursors.0.push(values.expect("the rows have room for all values").iter_mut());
        }
    }
    cursors
        .into_par_iter()
        .enumerate()
        .for_each(|(task, mut cursors)| write_task(task, &mut cursors));
    rows
}
