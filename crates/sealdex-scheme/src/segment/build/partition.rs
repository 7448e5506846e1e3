//! Functions that divide the builder's work between threads.

use std::ops::Range;

use super::mapped_array::MappedArray;

/// Smaller tasks cost more to schedule and to merge than they gain.
const MIN_TASK_ITEMS: usize = 8192;

/// Returns how many tasks `item_count` items merit, at most `tasks_per_thread` for each thread.
pub(super) fn count_tasks(item_count: usize, tasks_per_thread: usize) -> usize {
    (item_count / MIN_TASK_ITEMS).clamp(1, tasks_per_thread * rayon::current_num_threads())
}

/// Divides `0..item_count` into `task_count` nearly equal ranges.
pub(super) fn divide_range(item_count: usize, task_count: usize) -> Vec<Range<usize>> {
    let get_start = |task: usize| item_count * task / task_count;
    (0..task_count).map(|task| get_start(task)..get_start(task + 1)).collect()
}

/// Splits the start of `slice` into consecutive parts of the given `lengths`.
pub(super) fn split_slice<T>(
    mut slice: &mut [T],
    lengths: impl Iterator<Item = usize>,
) -> Vec<&mut [T]> {
    lengths.map(|length| slice.split_off_mut(..length).expect("the parts fit the slice")).collect()
}

/// Variable-length rows in one array (compressed sparse rows).
pub(super) struct Rows<T> {
    /// The index in `values` at which each row starts, then the length of `values`.
    pub offsets: Vec<u32>,
    pub values: MappedArray<T>,
}

impl<T: bytemuck::Pod> Rows<T> {
    /// Allocates zeroed rows of the given `lengths`.
    pub fn new(lengths: impl Iterator<Item = u32>) -> Self {
        let mut total = 0;
        let ends = lengths.map(|length| {
            total += length;
            total
        });
        let offsets = std::iter::once(0).chain(ends).collect();
        Self { offsets, values: MappedArray::zeroed(total as usize) }
    }

    #[inline]
    pub fn get_row(&self, row: usize) -> &[T] {
        &self.values[self.offsets[row] as usize..self.offsets[row + 1] as usize]
    }

    pub fn iter_lengths(&self) -> impl Iterator<Item = usize> {
        self.offsets.windows(2).map(|bounds| (bounds[1] - bounds[0]) as usize)
    }
}
