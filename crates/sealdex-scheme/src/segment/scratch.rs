//! Temporary AES blocks that cost neither an allocation nor an initialization.

use std::cell::Cell;

thread_local! {
    static BLOCKS: Cell<Vec<u128>> = const { Cell::new(Vec::new()) };
}

/// Calls `use_blocks` with `block_count` blocks of arbitrary content.
#[inline(always)]
pub(super) fn with_scratch_blocks<T>(
    block_count: usize,
    use_blocks: impl FnOnce(&mut [u128]) -> T,
) -> T {
    let mut blocks = BLOCKS.take();
    if blocks.len() < block_count {
        blocks.resize(block_count, 0);
    }
    let result = use_blocks(&mut blocks[..block_count]);
    BLOCKS.set(blocks);
    result
}
