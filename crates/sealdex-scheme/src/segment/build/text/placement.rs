//! Assigns each entry of the dictionary to one of its two blocks, or to the stash.

use crate::segment::build::mapped_array::MappedArray;
use crate::segment::text::dictionary::{
    DictionaryShape, EntryKey, EntryValue, HEAP_BYTES_PER_BLOCK, count_entry_bytes,
};

/// Only the written pages of a chunk are resident.
const CHUNK_BYTES: usize = 1 << 20;
const HASH_BYTES: usize = size_of::<u32>();
/// The times that each entry chooses its block. An early choice does not know the later entries.
const PASS_COUNT: usize = 6;

/// The entries of some adjacent stripes, each after its hash.
#[derive(Default)]
pub(super) struct EntryGroup {
    /// Each with its used length. No growth copies them, and the allocator would keep smaller ones
    /// that other threads have filled.
    chunks: Vec<(MappedArray<u8>, usize)>,
    /// Excludes the hashes.
    pub entry_bytes: usize,
}

/// The entries of a group, in the order of their blocks.
pub(super) struct PlacedGroup {
    /// The start in `entries` of each of the group's blocks, then their length.
    offsets: Vec<u32>,
    entries: MappedArray<u8>,
    /// The hash and the bytes of each entry that fits neither of its blocks.
    pub stash: Vec<(u32, Vec<u8>)>,
}

/// Numbers the blocks of each group of stripes.
#[derive(Clone, Copy)]
pub(super) struct GroupLayout {
    pub shape: DictionaryShape,
    /// A group has 2 to this power of stripes.
    pub width_bits: u32,
}

impl GroupLayout {
    /// Returns the group of the block at `block_index`, and its number in that.
    #[inline]
    pub fn locate_block(self, block_index: usize) -> (usize, usize) {
        let (row, stripe) =
            (block_index >> self.shape.stripe_bits, block_index % (1 << self.shape.stripe_bits));
        (stripe >> self.width_bits, self.number_block(row as u32, stripe as u32) as usize)
    }

    #[inline]
    fn number_block(self, row: u32, stripe: u32) -> u32 {
        (stripe % (1 << self.width_bits)) * self.shape.row_count + row
    }

    /// Returns the room in each block of the group at `group_index`, given the bytes of the pieces
    /// in each block of the heap.
    fn list_room(self, group_index: usize, piece_bytes: &[u16]) -> Vec<i32> {
        let stripes = group_index << self.width_bits..(group_index + 1) << self.width_bits;
        let rows = 0..self.shape.row_count as usize;
        let indexes = stripes
            .flat_map(|stripe| rows.clone().map(move |row| row << self.shape.stripe_bits | stripe));
        let get_used = |index: usize| piece_bytes.get(index).copied().map_or(0, i32::from);
        indexes.map(|index| HEAP_BYTES_PER_BLOCK as i32 - get_used(index)).collect()
    }
}

/// An entry during the placement.
struct Item {
    /// It is in the first of these blocks.
    blocks: [u32; 2],
    length: i32,
}

impl EntryGroup {
    /// Appends an entry to `output`, for [`Self::add_entries`].
    #[inline]
    pub fn encode_entry(key: &EntryKey, value: &EntryValue, output: &mut Vec<u8>) {
        output.extend_from_slice(&key.hash.to_le_bytes());
        value.append_entry(key, output);
    }

    pub fn add_entries(&mut self, entries: &[u8]) {
        self.entry_bytes += iter_entries(entries).map(|(_, entry)| entry.len()).sum::<usize>();
        if self.chunks.last().is_none_or(|(_, length)| length + entries.len() > CHUNK_BYTES) {
            self.chunks.push((MappedArray::zeroed(CHUNK_BYTES), 0));
        }
        let (chunk, length) = self.chunks.last_mut().expect("a chunk has room");
        chunk[*length..][..entries.len()].copy_from_slice(entries);
        *length += entries.len();
    }

    /// Places the entries of this group, which is at `group_index`, beside the heap's `piece_bytes`.
    pub fn place_entries(
        &self,
        layout: GroupLayout,
        group_index: usize,
        piece_bytes: &[u16],
    ) -> PlacedGroup {
        let entries =
            || self.chunks.iter().flat_map(|(chunk, length)| iter_entries(&chunk[..*length]));
        let mut items = Vec::from_iter(entries().map(|(hash, entry)| {
            let (rows, stripe) = (layout.shape.select_rows(hash), layout.shape.get_stripe(hash));
            Item {
                blocks: rows.map(|row| layout.number_block(row, stripe)),
                length: entry.len() as i32,
            }
        }));
        let capacities = layout.list_room(group_index, piece_bytes);
        let mut room = capacities.clone();
        balance_items(&mut items, &mut room);

        // The stash takes entries of each overfull block until the others fit.
        let is_stashed = Vec::from_iter(items.iter().map(|item| {
            let room = &mut room[item.blocks[0] as usize];
            let is_stashed = *room < 0;
            *room += i32::from(is_stashed) * item.length;
            is_stashed
        }));
        let mut offsets = vec![0];
        offsets.extend(capacities.iter().zip(&room).scan(0, |end, (capacity, room)| {
            *end += (capacity - room) as u32;
            Some(*end)
        }));
        let mut cursors = offsets.clone();
        let mut placed = PlacedGroup {
            entries: MappedArray::zeroed(offsets[capacities.len()] as usize),
            offsets,
            stash: Vec::new(),
        };
        for (((hash, entry), item), is_stashed) in entries().zip(items).zip(is_stashed) {
            if is_stashed {
                placed.stash.push((hash, entry.to_vec()));
            } else {
                let cursor = &mut cursors[item.blocks[0] as usize];
                placed.entries[*cursor as usize..][..entry.len()].copy_from_slice(entry);
                *cursor += entry.len() as u32;
            }
        }
        placed
    }
}

impl PlacedGroup {
    /// Returns the entries of the group's block `number`.
    #[inline]
    pub fn get_entries(&self, number: usize) -> &[u8] {
        &self.entries[self.offsets[number] as usize..self.offsets[number + 1] as usize]
    }
}

/// Moves each of `items` to the block with more `room`, repeatedly. That room may become negative.
fn balance_items(items: &mut [Item], room: &mut [i32]) {
    for pass in 0..PASS_COUNT {
        for item in &mut *items {
            let [first, second] = item.blocks;
            room[first as usize] += i32::from(pass > 0) * item.length;
            let is_moved = room[second as usize] >= room[first as usize];
            item.blocks = std::hint::select_unpredictable(is_moved, [second, first], item.blocks);
            room[item.blocks[0] as usize] -= item.length;
        }
    }
}

fn iter_entries(mut bytes: &[u8]) -> impl Iterator<Item = (u32, &[u8])> {
    std::iter::from_fn(move || {
        let (&hash, rest) = bytes.split_first_chunk::<HASH_BYTES>()?;
        let entry;
        (entry, bytes) = rest.split_at(count_entry_bytes(rest));
        Some((u32::from_le_bytes(hash), entry))
    })
}
