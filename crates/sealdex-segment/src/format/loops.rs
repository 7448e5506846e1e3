//! Building blocks of the inner loops of both sides. `journal/decisions/index/kernel-loops.md` has their gains.

use super::blocks::BlockReader;

/// Moves the `values` that satisfy `is_kept` to the start, in order, and returns their number. It
/// does not branch on `is_kept`, which is often unpredictable.
#[inline(always)]
pub fn compact_values<T: Copy>(values: &mut [T], mut is_kept: impl FnMut(T) -> bool) -> usize {
    let mut kept_count = 0;
    for index in 0..values.len() {
        let value = values[index];
        values[kept_count] = value;
        kept_count += usize::from(is_kept(value));
    }
    kept_count
}

/// Yields `items`, and passes each to `prefetch_item` a fixed distance before it is yielded. Much of
/// a longer burst of prefetches has no effect on Zen 3 (`journal/measurements/older-processor.md`). A disk
/// has no such limit, so all items of a paged `file` are prefetched at once.
#[inline(always)]
pub(crate) fn prefetch_ahead<T: Copy>(
    file: &BlockReader,
    items: &[T],
    prefetch_item: impl Fn(T),
) -> impl Iterator<Item = T> {
    const DISTANCE: usize = 24;
    let (first, later) =
        items.split_at(if file.is_paged() { items.len() } else { items.len().min(DISTANCE) });
    for &item in first {
        prefetch_item(item);
    }
    items.iter().enumerate().map(
        #[inline(always)]
        move |(index, &item)| {
            if let Some(&later_item) = later.get(index) {
                prefetch_item(later_item);
            }
            item
        },
    )
}
