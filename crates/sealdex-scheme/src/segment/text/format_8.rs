//! Reads the dictionary of a segment of format 8, until a merge rewrites it.
//!
//! Its entries ascend by their hash, in blocks of their own that precede the heap. The padding of a
//! list is part of its bytes.
//!
//! ```text
//! entry = length:u8 fingerprint:u64 list[length]
//!       | 0xff      fingerprint:u64 varint(offset) varint(length) partition_bits:u8
//! ```

use std::ops::Range;

use sealdex_segment::format::text_blocks::FORMAT_8_BLOCK_BYTES;

use super::dictionary::{EntryKey, EntryValue, StoredList};
use super::directory::TextDirectory;
use super::names::{TextCiphers, WELL_FORMED};
use crate::envelope::TAG_BYTES;
use crate::segment::ciphers::Keyword;

const IS_STORED: u8 = 0xff;
const FINGERPRINT_BYTES: usize = 8;

pub(super) struct SortedDictionary {
    /// For each block of the dictionary, a value from its last hash to the next block's first.
    hash_bounds: Vec<u32>,
}

impl SortedDictionary {
    pub const BLOCK_CAPACITY: usize = FORMAT_8_BLOCK_BYTES - TAG_BYTES;

    pub fn decode_section(section: &[u8]) -> (TextDirectory, Self) {
        let (document_count, hash_bounds, common_phrases, part_ends, part_ordinals, dates) =
            postcard::from_bytes(section).expect(WELL_FORMED);
        let directory =
            TextDirectory { document_count, common_phrases, part_ends, part_ordinals, dates };
        (directory, Self { hash_bounds })
    }

    pub fn derive_key(ciphers: &TextCiphers, digest: Keyword) -> EntryKey {
        let bits = ciphers.name.encrypt_block(digest.0);
        EntryKey::from_identity((bits >> 64) as u32, &bits.to_le_bytes()[..FINGERPRINT_BYTES])
    }

    /// Returns the blocks that may have the entry with `hash`. Nearly always it is one.
    pub fn locate_entry(&self, hash: u32) -> Range<u32> {
        let bounds = &self.hash_bounds;
        let start = bounds.partition_point(|&bound| bound < hash);
        let tie_count = bounds[start..].iter().take_while(|&&bound| bound == hash).count();
        start as u32..bounds.len().min(start + tie_count + 1) as u32
    }

    pub fn find_entry<'a>(
        &self,
        mut blocks: impl Iterator<Item = &'a [u8]>,
        key: &EntryKey,
    ) -> Option<EntryValue<'a>> {
        blocks.find_map(|block| self.search_block(block, key))
    }

    /// Searches one `block`, which ends with zeros.
    fn search_block<'a>(&self, mut block: &'a [u8], key: &EntryKey) -> Option<EntryValue<'a>> {
        loop {
            let tag = *block.split_off_first().filter(|&&tag| tag != 0)?;
            let fingerprint = block.split_off(..FINGERPRINT_BYTES).expect(WELL_FORMED);
            let value = if tag == IS_STORED {
                let (offset, length, partition_bits): (usize, usize, u8);
                ((offset, length, partition_bits), block) =
                    postcard::take_from_bytes(block).expect(WELL_FORMED);
                EntryValue::Stored(StoredList {
                    heap_offset: self.hash_bounds.len() * Self::BLOCK_CAPACITY + offset,
                    first_piece_offset: offset % Self::BLOCK_CAPACITY,
                    length,
                    padded_length: length,
                    partition_bits,
                })
            } else {
                EntryValue::Inline(block.split_off(..usize::from(tag)).expect(WELL_FORMED))
            };
            if fingerprint == key.get_identity() {
                return Some(value);
            }
        }
    }
}
