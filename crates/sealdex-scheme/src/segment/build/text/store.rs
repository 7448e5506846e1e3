//! Lays out the padded lists and the dictionary, and encrypts their blocks.

use std::io::{self, Write};

use rayon::prelude::*;
use sealdex_segment::format::text_blocks::{FILE_BLOCK_BYTES, TEXT_BLOCK_BYTES, write_checksum};

use super::placement::{EntryGroup, GroupLayout, PlacedGroup};
use super::spill::Spill;
use super::writer::{HeapList, ListCollector};
use crate::envelope::TAG_BYTES;
use crate::segment::build::dimensions::pad_count;
use crate::segment::text::dictionary::{
    DictionaryShape, EntryValue, HEAP_BYTES_PER_BLOCK, Stash, StoredList, write_entries,
};
use crate::segment::text::extent::Extent;
use crate::segment::text::names::TextCiphers;

/// The number of blocks is a multiple of this.
const MIN_BLOCK_STEP: usize = 32;
/// A stripe has from this many blocks to twice as many. A search for many words holds one at a time.
const MIN_STRIPE_BLOCKS: usize = 2048;
/// The stash has about one byte for this many of the blocks, at most.
const BYTES_PER_STASHED_BYTE: usize = 1024;
/// No placement leaves less of a block unused, on average.
const MIN_UNUSED_BYTES: usize = 6;
const TASK_BLOCKS: usize = 256;
const BATCH_BLOCKS: usize = 64 * TASK_BLOCKS;

/// The lists that are not inline.
struct Heap {
    /// In the pseudorandom order of their keys.
    lists: Vec<HeapList>,
    /// The offset of each list in the heap, and of its first piece in its block.
    offsets: Vec<(usize, u16)>,
    /// The size of the pieces in each block.
    piece_bytes: Vec<u16>,
}

impl Heap {
    fn new(mut lists: Vec<HeapList>) -> Self {
        lists.par_sort_unstable_by_key(|list| list.key);
        // A phrase may extend two common ones.
        lists.dedup_by_key(|list| list.key);
        let heap_bytes: usize = lists.iter().map(|list| list.padded_length as usize).sum();
        let piece_bytes = vec![0; heap_bytes.div_ceil(HEAP_BYTES_PER_BLOCK)];
        let mut heap = Self { offsets: Vec::with_capacity(lists.len()), lists, piece_bytes };
        let mut heap_offset = 0;
        for index in 0..heap.lists.len() {
            heap.offsets.push((heap_offset, heap.piece_bytes[heap_offset / HEAP_BYTES_PER_BLOCK]));
            let extent = heap.get_extent(index);
            for block_index in extent.locate_blocks(0..extent.length) {
                heap.piece_bytes[block_index as usize] +=
                    extent.locate_piece(block_index).0.len() as u16;
            }
            heap_offset += extent.padded_length;
        }
        heap
    }

    fn get_extent(&self, index: usize) -> Extent {
        let (list, (heap_offset, first_piece_offset)) = (&self.lists[index], self.offsets[index]);
        Extent {
            block_capacity: HEAP_BYTES_PER_BLOCK,
            heap_offset,
            first_piece_offset: first_piece_offset.into(),
            length: list.length as usize,
            padded_length: list.padded_length as usize,
            unpadded_prefix: list.offset_bytes as usize,
        }
    }

    fn add_entries(&self, collector: &ListCollector) {
        let indexes = (0..self.lists.len()).into_par_iter().with_min_len(4096);
        indexes.for_each_init(
            || collector.create_writer(),
            |writer, index| {
                let Extent { heap_offset, first_piece_offset, length, padded_length, .. } =
                    self.get_extent(index);
                let stored = StoredList {
                    heap_offset,
                    first_piece_offset,
                    length,
                    padded_length,
                    partition_bits: self.lists[index].partition_bits,
                };
                writer.add_entry(&self.lists[index].key, &EntryValue::Stored(stored));
            },
        );
    }

    /// Copies the pieces of `blocks`, of which the first is at `first_index`.
    fn write_pieces(
        &self,
        spill: &Spill,
        first_index: usize,
        blocks: &mut [[u8; FILE_BLOCK_BYTES]],
    ) -> io::Result<()> {
        let [start, end] = [first_index, first_index + blocks.len()];
        let [first_list, end_list] = [start, end].map(|index| {
            self.offsets.partition_point(|&(offset, _)| offset < index * HEAP_BYTES_PER_BLOCK)
        });
        for index in first_list.saturating_sub(1)..end_list {
            let extent = self.get_extent(index);
            let indexes = extent.locate_blocks(0..extent.length);
            let indexes = indexes.start.max(start as u32)..indexes.end.min(end as u32);
            let Some(last_index) = indexes.clone().next_back() else { continue };
            let range =
                extent.locate_piece(indexes.start).0.start..extent.locate_piece(last_index).0.end;
            let mut bytes = &*self.lists[index].read_range(spill, range)?;
            for block_index in indexes {
                let (piece, offset) = extent.locate_piece(block_index);
                let piece = bytes.split_off(..piece.len()).expect("the pieces are adjacent");
                blocks[block_index as usize - start][offset..][..piece.len()]
                    .copy_from_slice(piece);
            }
        }
        Ok(())
    }
}

/// The text lists of a segment, before their padding and encryption.
pub(in crate::segment::build) struct TextStore {
    heap: Heap,
    layout: GroupLayout,
    groups: Vec<PlacedGroup>,
    spill: Spill,
}

impl TextStore {
    pub(super) fn new(mut collector: ListCollector) -> Self {
        let heap = Heap::new(collector.take_heap_lists());
        heap.add_entries(&collector);
        let (groups, spill) = collector.into_parts();
        let (layout, first_group) = choose_layout(&groups, &heap.piece_bytes);
        let others = groups.into_par_iter().enumerate().skip(1);
        let others =
            others.map(|(index, group)| group.place_entries(layout, index, &heap.piece_bytes));
        let mut groups = vec![first_group];
        groups.par_extend(others);
        Self { heap, layout, groups, spill }
    }

    pub(super) fn get_shape(&self) -> DictionaryShape {
        self.layout.shape
    }

    pub(super) fn create_stash(&self) -> Stash {
        let entries = self.groups.iter().flat_map(|group| &group.stash);
        Stash::new(entries.map(|(hash, entry)| (*hash, &entry[..])).collect())
    }

    /// Returns the number of blocks, which is padded.
    pub fn count_blocks(&self) -> usize {
        self.layout.shape.count_blocks()
    }

    /// Writes all blocks to `output`, a few MiB at a time.
    pub fn write_blocks(self, ciphers: &TextCiphers, output: &mut dyn Write) -> io::Result<()> {
        let mut batch = Vec::new();
        for start in (0..self.count_blocks()).step_by(BATCH_BLOCKS) {
            batch.resize(BATCH_BLOCKS.min(self.count_blocks() - start), [0; FILE_BLOCK_BYTES]);
            batch.par_chunks_mut(TASK_BLOCKS).enumerate().try_for_each(|(task, blocks)| {
                self.encrypt_blocks(ciphers, start + task * TASK_BLOCKS, blocks)
            })?;
            output.write_all(batch.as_flattened())?;
        }
        Ok(())
    }

    fn encrypt_blocks(
        &self,
        ciphers: &TextCiphers,
        first_index: usize,
        blocks: &mut [[u8; FILE_BLOCK_BYTES]],
    ) -> io::Result<()> {
        blocks.as_flattened_mut().fill(0);
        self.heap.write_pieces(&self.spill, first_index, blocks)?;
        for (index, block) in (first_index..).zip(&mut *blocks) {
            let (group_index, number) = self.layout.locate_block(index);
            let plaintext = &mut block[..TEXT_BLOCK_BYTES - TAG_BYTES];
            write_entries(self.groups[group_index].get_entries(number), plaintext);
        }
        for (index, block) in (first_index..).zip(blocks) {
            ciphers.block.encrypt_in_place(index as u64, &[], &mut block[..TEXT_BLOCK_BYTES]);
            write_checksum(block, index);
        }
        Ok(())
    }
}

/// Returns the layout with the fewest blocks that leaves a small stash. It tries each on the first of
/// `groups`, which is a random sample of the entries, and returns the placement of that too.
fn choose_layout(groups: &[EntryGroup], piece_bytes: &[u16]) -> (GroupLayout, PlacedGroup) {
    let entry_bytes: usize = groups.iter().map(|group| group.entry_bytes).sum();
    let used_bytes =
        entry_bytes + piece_bytes.iter().map(|&bytes| usize::from(bytes)).sum::<usize>();
    let mut block_count =
        used_bytes.div_ceil(HEAP_BYTES_PER_BLOCK - MIN_UNUSED_BYTES).max(piece_bytes.len());
    loop {
        if block_count > 0 {
            block_count = pad_count(block_count, MIN_BLOCK_STEP.max(groups.len()));
        }
        let stripe_bits = (block_count / MIN_STRIPE_BLOCKS).max(groups.len()).ilog2();
        let shape = DictionaryShape {
            stripe_bits,
            row_count: (block_count >> stripe_bits) as u32,
            heap_row_count: piece_bytes.len().div_ceil(1 << stripe_bits) as u32,
        };
        let layout = GroupLayout { shape, width_bits: stripe_bits - groups.len().ilog2() };
        let placed = groups[0].place_entries(layout, 0, piece_bytes);
        let stash_bytes: usize = placed.stash.iter().map(|(_, entry)| entry.len()).sum();
        if stash_bytes * groups.len() <= block_count * FILE_BLOCK_BYTES / BYTES_PER_STASHED_BYTE {
            return (layout, placed);
        }
        block_count += 1;
    }
}
