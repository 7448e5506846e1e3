//! Lays out the dictionary and the padded lists, and encrypts them.

use rayon::prelude::*;
use sealdex_segment::format::layout::TEXT_BLOCK_BYTES;

use super::encoder::{EncodedList, ListEncoder};
use super::inline_lists::{GROUP_COUNT, InlineLists, get_group_index};
use crate::segment::build::partition::split_slice;
use crate::segment::text::blocks::PLAINTEXT_BYTES;
use crate::segment::text::dictionary::{EntryKey, EntryValue, Extent, TextCiphers};
use crate::segment::text::directory::TextDirectory;
use crate::segment::text::list::{OFFSET_BYTES, get_offset, set_offset};
use crate::segment::text::partition::ListFormat;

/// The text lists of a segment, before their padding and encryption.
pub(in crate::segment::build) struct TextStore {
    dictionary: Vec<u8>,
    /// The lists that are not inline, in the pseudorandom order of their keys.
    heap: Vec<EncodedList>,
    heap_bytes: usize,
    /// The bytes of each encoder.
    buffers: Vec<Vec<u8>>,
}

impl EncodedList {
    fn get_bytes<'a>(&self, buffers: &'a [Vec<u8>]) -> &'a [u8] {
        &buffers[usize::from(self.encoder_index)][self.start..][..self.length as usize]
    }

    /// Each partition gets its share of the padding, so that reads of some partitions do not show
    /// where the postings end. The offsets get none: a gap after them would show `padding_factor`.
    fn write_padded(&self, bytes: &[u8], output: &mut [u8]) {
        if self.partition_bits == ListFormat::MAX_PARTITION_BITS {
            return output[..bytes.len()].copy_from_slice(bytes);
        }
        let table_bytes = get_offset(bytes, 0);
        let padding_bytes = output.len() - bytes.len();
        let partition_count = table_bytes / OFFSET_BYTES - 1;
        for index in 0..partition_count {
            let partition = get_offset(bytes, index)..get_offset(bytes, index + 1);
            let start = partition.start
                + padding_bytes * (partition.start - table_bytes) / (bytes.len() - table_bytes);
            set_offset(output, index, start);
            output[start..][..partition.len()].copy_from_slice(&bytes[partition]);
        }
        set_offset(output, partition_count, output.len());
    }
}

impl TextStore {
    /// Adds the bounds of the dictionary's blocks and the common phrases to `directory`.
    pub(super) fn new(encoders: Vec<ListEncoder>, directory: &mut TextDirectory) -> Self {
        let mut lists =
            Vec::with_capacity(encoders.iter().map(|encoder| encoder.lists.len()).sum());
        let mut buffers = Vec::new();
        let mut groups = Vec::from_iter((0..GROUP_COUNT).map(|_| Vec::new()));
        for (encoder_index, encoder) in (0..).zip(encoders) {
            lists.extend(encoder.lists.iter().map(|&list| EncodedList { encoder_index, ..list }));
            directory.common_phrases.extend(encoder.common_phrases);
            buffers.push(encoder.bytes);
            groups.iter_mut().zip(encoder.inline_groups).for_each(|(group, part)| group.push(part));
        }
        directory.common_phrases.sort_unstable();
        directory.common_phrases.dedup();
        lists.par_sort_unstable_by_key(|list| list.key);
        lists.dedup_by_key(|list| list.key);

        // Its pages take memory only once written, and no growth copies it.
        let inline_bytes: usize = groups.iter().flatten().map(InlineLists::count_bytes).sum();
        let mut dictionary = Vec::with_capacity(inline_bytes + inline_bytes / 8);
        let mut heap_bytes = 0;
        let mut entry = Vec::new();
        let mut previous_hash = 0;
        let mut append_entry = |key: EntryKey, value: &EntryValue| {
            value.append_entry(key, &mut entry);
            let block_end = (directory.hash_bounds.len() + 1) * PLAINTEXT_BYTES;
            if dictionary.len() + entry.len() > block_end {
                dictionary.resize(block_end, 0);
                directory.hash_bounds.push(key.hash.saturating_sub(1).max(previous_hash));
            }
            dictionary.append(&mut entry);
            previous_hash = key.hash;
        };
        let mut stored_lists = lists.iter().peekable();
        for (group_index, group) in groups.into_iter().enumerate() {
            let inline_lists = group.iter().flat_map(InlineLists::iter_lists);
            let mut entries =
                Vec::from_iter(inline_lists.map(|(key, list)| (key, EntryValue::Inline(list))));
            while let Some(list) =
                stored_lists.next_if(|list| get_group_index(list.key) == group_index)
            {
                let (length, partition_bits) = (list.count_padded_bytes(), list.partition_bits);
                let extent = Extent { offset: heap_bytes, length, partition_bits };
                entries.push((list.key, EntryValue::Stored(extent)));
                heap_bytes += length;
            }
            entries.par_sort_unstable_by_key(|&(key, _)| key);
            entries.dedup_by_key(|&mut (key, _)| key);
            entries.iter().for_each(|(key, value)| append_entry(*key, value));
        }
        directory.hash_bounds.extend((!dictionary.is_empty()).then_some(u32::MAX));
        dictionary.resize(directory.hash_bounds.len() * PLAINTEXT_BYTES, 0);
        Self { dictionary, heap: lists, heap_bytes, buffers }
    }

    pub fn count_blocks(&self) -> usize {
        (self.dictionary.len() + self.heap_bytes).div_ceil(PLAINTEXT_BYTES)
    }

    /// Fills the zeroed `region`, which has at least [`Self::count_blocks`] blocks.
    pub fn write_blocks(self, ciphers: &TextCiphers, region: &mut [u8]) {
        let (dictionary, heap) = region.split_at_mut(self.dictionary.len());
        dictionary.copy_from_slice(&self.dictionary);
        let outputs = split_slice(heap, self.heap.iter().map(EncodedList::count_padded_bytes));
        let lists = self.heap.par_iter().zip(outputs);
        lists.for_each(|(list, output)| list.write_padded(list.get_bytes(&self.buffers), output));
        drop(self);
        for index in (0..region.len() / TEXT_BLOCK_BYTES).rev() {
            let start = index * PLAINTEXT_BYTES;
            region.copy_within(start..start + PLAINTEXT_BYTES, index * TEXT_BLOCK_BYTES);
        }
        let blocks = region.par_chunks_mut(TEXT_BLOCK_BYTES).enumerate().with_min_len(1024);
        blocks.for_each(|(index, block)| ciphers.block.encrypt_in_place(index as u64, &[], block));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_partitions_are_padded_and_each_by_its_share() {
        let offsets = [16_u32, 116, 116, 416];
        let bytes = [offsets.map(u32::to_le_bytes).as_flattened(), &[7; 400]].concat();
        let list = EncodedList {
            key: EntryKey { hash: 0, fingerprint: [0; 8] },
            start: 0,
            length: 416,
            padding_factor: 1.5,
            partition_bits: 4,
            encoder_index: 0,
        };
        let mut output = vec![0; list.count_padded_bytes()];
        list.write_padded(&bytes, &mut output);
        assert_eq!([0, 1, 2, 3].map(|index| get_offset(&output, index)), [16, 168, 168, 624]);
        assert_eq!([&output[16..116], &output[168..468]].concat(), [7; 400]);
    }
}
