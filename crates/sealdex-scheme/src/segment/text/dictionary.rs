//! The dictionary of the text lists, whose entries fill the room that the heap's padding leaves.
//!
//! A pseudorandom hash of a list's name selects two blocks. The builder puts the entry into one that
//! has room, and a lookup reads both. So the reads do not depend on where the room is.
//!
//! ```text
//! block = pieces zeros entry* entry_bytes:u16
//! entry = tag:u8 identity (list[1..=80] | value:u32 | length:u8 stored_list[length])
//! ```

use sealdex_segment::format::text_blocks::TEXT_BLOCK_BYTES;
use serde::{Deserialize, Serialize};

use super::names::{ListKind, WELL_FORMED};
use crate::envelope::TAG_BYTES;
use crate::segment::ciphers::Keyword;

/// The bytes of a block that hold pieces and entries.
pub const HEAP_BYTES_PER_BLOCK: usize = TEXT_BLOCK_BYTES - TAG_BYTES - size_of::<u16>();
/// A list of at most this padded size is part of its entry.
pub const MAX_INLINE_BYTES: usize = 80;
/// A lookup compares fewer than 2^7 fingerprints, so it finds a wrong entry with probability 2^-65.
const FINGERPRINT_BYTES: usize = 9;
/// The sizes of the numbers of two or three words, and of a fingerprint.
const IDENTITY_LENGTHS: [usize; 3] = [4, 6, FINGERPRINT_BYTES];
/// A tag has one of these forms, or else the length of an inline list, for each size of an identity.
const STORED_FORM: usize = 0;
const SINGLE_FORM: usize = MAX_INLINE_BYTES + 1;
const FORM_COUNT: usize = SINGLE_FORM + 1;
/// A block after the heap has about this many times the room of one in it, so more hashes select it.
const EMPTY_BLOCK_WEIGHT: u64 = 3;

/// Identifies a list in one segment.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct EntryKey {
    /// Selects the blocks of the entry, and orders the heap. It is not stored.
    pub hash: u32,
    identity: [u8; FINGERPRINT_BYTES],
    identity_length: u8,
}

impl EntryKey {
    /// Returns the key of a list of `kind`, given the pseudorandom `bits` of its name.
    ///
    /// Most entries are those of rare phrases of common words. If the two or three words all have
    /// `numbers`, those identify the phrase exactly, in fewer bytes than a fingerprint.
    #[inline]
    pub fn new(
        bits: u128,
        kind: ListKind,
        numbers: impl ExactSizeIterator<Item = Option<u16>>,
    ) -> Self {
        let (hash, word_count) = ((bits >> 96) as u32, numbers.len());
        let numbers = (kind == ListKind::Positions && (2..=3).contains(&word_count))
            .then_some(numbers)
            .and_then(|mut numbers| {
                numbers.try_fold(0, |sum, next| Some(sum << 16 | u128::from(next?)))
            });
        let identity =
            *numbers.unwrap_or(bits).to_le_bytes().first_chunk().expect("it has 16 bytes");
        let identity_length = numbers.map_or(FINGERPRINT_BYTES, |_| 2 * word_count) as u8;
        Self { hash, identity, identity_length }
    }

    pub(super) fn from_identity(hash: u32, bytes: &[u8]) -> Self {
        let mut identity = [0; FINGERPRINT_BYTES];
        identity[..bytes.len()].copy_from_slice(bytes);
        Self { hash, identity, identity_length: bytes.len() as u8 }
    }

    #[inline]
    pub(super) fn get_identity(&self) -> &[u8] {
        &self.identity[..self.identity_length.into()]
    }
}

/// The fields of a list's [`Extent`](super::extent::Extent) and format that its name does not give.
#[derive(Serialize, Deserialize)]
pub struct StoredList {
    pub heap_offset: usize,
    pub first_piece_offset: usize,
    pub length: usize,
    pub padded_length: usize,
    pub partition_bits: u8,
}

pub enum EntryValue<'a> {
    /// The value of the only posting, which is plain.
    Single(u32),
    /// The list, which is not empty, without padding.
    Inline(&'a [u8]),
    Stored(StoredList),
}

impl<'a> EntryValue<'a> {
    #[inline]
    pub fn append_entry(&self, key: &EntryKey, output: &mut Vec<u8>) {
        let identity = key.get_identity();
        let size_index = IDENTITY_LENGTHS.iter().filter(|&&other| other < identity.len()).count();
        let mut append_value = |form: usize, value: &[u8]| {
            output.push((size_index * FORM_COUNT + form) as u8);
            output.extend_from_slice(&key.identity);
            output.truncate(output.len() - key.identity.len() + identity.len());
            output.extend_from_slice(value);
        };
        match self {
            Self::Single(value) => append_value(SINGLE_FORM, &value.to_le_bytes()),
            Self::Inline(list) => append_value(list.len(), list),
            Self::Stored(list) => {
                let mut buffer = [0; MAX_INLINE_BYTES];
                let length = postcard::to_slice(list, &mut buffer[1..]).expect("it fits").len();
                buffer[0] = length as u8;
                append_value(STORED_FORM, &buffer[..=length]);
            }
        }
    }

    /// Returns the value of `key` among `entries`.
    fn find_value(mut entries: &'a [u8], key: &EntryKey) -> Option<Self> {
        while !entries.is_empty() {
            let entry = entries.split_off(..count_entry_bytes(entries)).expect(WELL_FORMED);
            let (identity_length, form) = decode_tag(entry[0]);
            let (identity, value) = entry[1..].split_at(identity_length);
            if identity == key.get_identity() {
                return Some(match form {
                    SINGLE_FORM => {
                        Self::Single(u32::from_le_bytes(value.try_into().expect(WELL_FORMED)))
                    }
                    STORED_FORM => {
                        Self::Stored(postcard::from_bytes(&value[1..]).expect(WELL_FORMED))
                    }
                    _ => Self::Inline(value),
                });
            }
        }
        None
    }
}

/// Returns the size of the identity, and the form.
#[inline]
fn decode_tag(tag: u8) -> (usize, usize) {
    (IDENTITY_LENGTHS[usize::from(tag) / FORM_COUNT], usize::from(tag) % FORM_COUNT)
}

/// Returns the size of the entry with which `entries` starts.
#[inline]
pub fn count_entry_bytes(entries: &[u8]) -> usize {
    let (identity_length, form) = decode_tag(entries[0]);
    let value_length = match form {
        STORED_FORM => 1 + usize::from(entries[1 + identity_length]),
        SINGLE_FORM => size_of::<u32>(),
        length => length,
    };
    1 + identity_length + value_length
}

/// Writes `entries` to the end of the plaintext `block`.
pub fn write_entries(entries: &[u8], block: &mut [u8]) {
    let (room, length) = block.split_at_mut(HEAP_BYTES_PER_BLOCK);
    room[HEAP_BYTES_PER_BLOCK - entries.len()..].copy_from_slice(entries);
    length.copy_from_slice(&(entries.len() as u16).to_le_bytes());
}

fn get_entries(block: &[u8]) -> &[u8] {
    let (room, &length) = block.split_last_chunk().expect(WELL_FORMED);
    &room[room.len() - usize::from(u16::from_le_bytes(length))..]
}

/// The blocks form rows of `2^stripe_bits`, and a *stripe* has one block of each row. Both blocks of
/// an entry are in one stripe, so that stripes can be filled, and searched, one at a time.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct DictionaryShape {
    pub stripe_bits: u32,
    pub row_count: u32,
    /// The rows that the heap reaches, which come first.
    pub heap_row_count: u32,
}

impl DictionaryShape {
    pub fn count_blocks(self) -> usize {
        (self.row_count as usize) << self.stripe_bits
    }

    #[inline]
    pub fn get_stripe(self, hash: u32) -> u32 {
        get_leading_bits(hash, self.stripe_bits)
    }

    /// Returns the rows of the two blocks of the entry with `hash`.
    #[inline]
    pub fn select_rows(self, hash: u32) -> [u32; 2] {
        let heap_rows = u64::from(self.heap_row_count);
        let slot_count = heap_rows + EMPTY_BLOCK_WEIGHT * (u64::from(self.row_count) - heap_rows);
        // Rounds of a multiplicative hash make the second row unrelated to the first.
        let mix_bits = |bits: u32| (bits ^ bits >> 16).wrapping_mul(0x9e37_79b9);
        [hash << self.stripe_bits, mix_bits(mix_bits(hash))].map(|bits| {
            let slot = (u64::from(bits) * slot_count) >> u32::BITS;
            (slot.min(heap_rows) + slot.saturating_sub(heap_rows) / EMPTY_BLOCK_WEIGHT) as u32
        })
    }

    /// Returns the two blocks of the entry with `hash`, or none if the segment has no list.
    pub fn locate_entry(self, hash: u32) -> impl Iterator<Item = u32> {
        let rows = self.select_rows(hash).into_iter().filter(move |&row| row < self.row_count);
        rows.map(move |row| row << self.stripe_bits | self.get_stripe(hash))
    }
}

/// Returns the first `bit_count` bits of `hash`, of which there may be none.
#[inline]
pub fn get_leading_bits(hash: u32, bit_count: u32) -> u32 {
    hash.unbounded_shr(u32::BITS - bit_count)
}

/// The few entries that fit neither of their blocks, in buckets by the leading bits of their hashes.
#[derive(Serialize, Deserialize)]
pub struct Stash {
    /// The start of each bucket in `entries`, then their length.
    offsets: Vec<u32>,
    entries: Vec<u8>,
}

impl Stash {
    const MEAN_BUCKET_ENTRIES: usize = 16;

    /// Holds each of `entries`, which come with their hashes.
    pub fn new(mut entries: Vec<(u32, &[u8])>) -> Self {
        entries.sort_unstable();
        let bucket_bits = (entries.len() / Self::MEAN_BUCKET_ENTRIES).next_power_of_two().ilog2();
        let mut stash = Self { offsets: vec![0], entries: Vec::new() };
        let mut entries = entries.into_iter().peekable();
        for bucket in 0..1 << bucket_bits {
            let is_inside = |&(hash, _): &(u32, _)| get_leading_bits(hash, bucket_bits) == bucket;
            while let Some((_, entry)) = entries.next_if(is_inside) {
                stash.entries.extend_from_slice(entry);
            }
            stash.offsets.push(stash.entries.len() as u32);
        }
        stash
    }

    fn get_bucket(&self, hash: u32) -> &[u8] {
        let bucket = get_leading_bits(hash, (self.offsets.len() - 1).ilog2()) as usize;
        &self.entries[self.offsets[bucket] as usize..self.offsets[bucket + 1] as usize]
    }
}

/// A word's digest without its last bytes, and its number.
#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct NumberedWord([u8; 14], u16);

impl NumberedWord {
    pub(in crate::segment) fn new(digest: Keyword, number: u16) -> Self {
        Self(*{ digest.0 }.to_le_bytes().first_chunk().expect("a digest has 16 bytes"), number)
    }
}

/// What a client holds of the dictionary.
#[derive(Serialize, Deserialize)]
pub struct Dictionary {
    pub shape: DictionaryShape,
    /// Ascending.
    pub numbered_words: Vec<NumberedWord>,
    pub stash: Stash,
}

impl Dictionary {
    pub(super) fn find_number(&self, word_digest: Keyword) -> Option<u16> {
        let NumberedWord(digest, _) = NumberedWord::new(word_digest, 0);
        let index = self.numbered_words.binary_search_by_key(&digest, |word| word.0).ok()?;
        Some(self.numbered_words[index].1)
    }

    /// Returns the value of `key`, given its `blocks`.
    pub(super) fn find_entry<'a>(
        &'a self,
        blocks: impl Iterator<Item = &'a [u8]>,
        key: &EntryKey,
    ) -> Option<EntryValue<'a>> {
        let mut buckets = blocks.map(get_entries).chain([self.stash.get_bucket(key.hash)]);
        buckets.find_map(|entries| EntryValue::find_value(entries, key))
    }
}
