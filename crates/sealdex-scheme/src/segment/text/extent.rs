//! Maps the bytes of a list in the heap to the blocks that hold them.
//!
//! A list owns a range of the heap of its padded length, and its bytes are spread evenly over that
//! range. So a read of some of them shows neither the list's length nor where they end. Each block
//! holds the *pieces* of its lists without gaps, which leaves the room of their padding in one range.

use std::ops::Range;

use super::blocks::BlockCache;

#[derive(Clone, Copy)]
pub struct Extent {
    /// The bytes of the heap that each block stands for.
    pub block_capacity: usize,
    pub heap_offset: usize,
    /// The offset of the first piece in its block. Every other piece starts a block.
    pub first_piece_offset: usize,
    pub length: usize,
    pub padded_length: usize,
    /// The size of the offsets of the partitions. Servers can compute it, so padding it would show
    /// them the factor.
    pub unpadded_prefix: usize,
}

impl Extent {
    /// Returns the blocks that hold the bytes in `range`.
    pub fn locate_blocks(&self, range: Range<usize>) -> Range<u32> {
        let [start, end] = [range.start, range.end].map(|offset| {
            let prefix = offset.min(self.unpadded_prefix);
            let scaled = (offset - prefix) * (self.padded_length - self.unpadded_prefix);
            self.heap_offset + prefix + scaled.div_ceil(self.length - self.unpadded_prefix)
        });
        (start / self.block_capacity) as u32..end.div_ceil(self.block_capacity) as u32
    }

    /// Returns the bytes that the block at `block_index` holds, and their offset in it.
    pub fn locate_piece(&self, block_index: u32) -> (Range<usize>, usize) {
        let block_start = block_index as usize * self.block_capacity;
        let [start, end] = [block_start, block_start + self.block_capacity].map(|heap_offset| {
            let offset = heap_offset.saturating_sub(self.heap_offset).min(self.padded_length);
            let prefix = offset.min(self.unpadded_prefix);
            let scaled = (offset - prefix) * (self.length - self.unpadded_prefix);
            prefix + scaled / (self.padded_length - self.unpadded_prefix)
        });
        (start..end, if block_start <= self.heap_offset { self.first_piece_offset } else { 0 })
    }

    /// Returns whether all of `range` is present, and records the blocks that are not.
    pub(super) fn request_range(&self, cache: &mut BlockCache, range: Range<usize>) -> bool {
        cache.request_blocks(self.locate_blocks(range))
    }

    /// Replaces `output` by the bytes of `range`, which must be present.
    pub(super) fn copy_range(&self, cache: &BlockCache, range: Range<usize>, output: &mut Vec<u8>) {
        output.clear();
        output.reserve(range.len());
        for block_index in self.locate_blocks(range.clone()) {
            let (piece, offset) = self.locate_piece(block_index);
            let [start, end] = [range.start, range.end]
                .map(|bound| offset + bound.clamp(piece.start, piece.end) - piece.start);
            output.extend_from_slice(&cache.get_block(block_index)[start..end]);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_bytes_after_the_prefix_are_spread_over_the_padded_length() {
        let extent = Extent {
            block_capacity: 100,
            heap_offset: 150,
            first_piece_offset: 30,
            length: 450,
            padded_length: 750,
            unpadded_prefix: 150,
        };
        assert_eq!(extent.locate_blocks(0..150), 1..3);
        assert_eq!(extent.locate_blocks(300..350), 6..7);
        assert_eq!(extent.locate_blocks(0..450), 1..9);
        let pieces = [1, 2, 3, 8].map(|index| extent.locate_piece(index));
        assert_eq!(pieces, [(0..50, 30), (50..150, 0), (150..200, 0), (400..450, 0)]);
    }
}
