//! Numbers the distinct keywords of a range of documents, and counts the documents of each.

use std::hash::BuildHasher;

use bytemuck::{Pod, Zeroable};
use foldhash::HashMap;
use foldhash::fast::RandomState;
use sealdex_segment::format::bits::{decode_integer, read_word};
use sealdex_segment::format::blocks::prefetch_element;

use super::mapped_array::MappedArray;

const MIN_SLOT_COUNT: usize = 1 << 10;
/// The slots of this many keywords are prefetched together.
const BATCH_KEYWORDS: usize = 64;

#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C)]
struct Slot {
    /// A [packed](pack_short_keyword) keyword.
    key: u128,
    number: u32,
    /// 0 in an unused slot.
    count: u32,
    last_ordinal: u32,
    /// The low bits of the hash of `key`.
    hash: u32,
}

/// A rare keyword misses the cache. The table has linear probing instead of a `HashMap`, so that the
/// misses of a batch overlap (`journal/decisions/index/large-segments.md`).
pub(super) struct Interner<'a> {
    /// By number.
    texts: Vec<&'a [u8]>,
    /// At most half are used. Their number is a power of two.
    slots: MappedArray<Slot>,
    long_keywords: HashMap<&'a [u8], Slot>,
    hasher: RandomState,
}

impl<'a> Interner<'a> {
    pub fn new() -> Self {
        Self {
            texts: Vec::new(),
            slots: MappedArray::zeroed(MIN_SLOT_COUNT),
            long_keywords: HashMap::default(),
            hasher: RandomState::default(),
        }
    }

    /// Sets `numbers` to those of the `keywords` of the document `ordinal`, which are as many.
    pub fn add_document(
        &mut self,
        ordinal: u32,
        mut keywords: impl Iterator<Item = &'a [u8]>,
        numbers: &mut [u32],
    ) {
        let mut batch = [(&[][..], 0, 0); BATCH_KEYWORDS];
        for numbers in numbers.chunks_mut(BATCH_KEYWORDS) {
            if 2 * (self.texts.len() + BATCH_KEYWORDS) > self.slots.len() {
                self.double_slots();
            }
            let slots = &mut self.slots[..];
            let mask = slots.len() - 1;
            for (entry, keyword) in batch[..numbers.len()].iter_mut().zip(&mut keywords) {
                let key = pack_short_keyword(keyword).unwrap_or(u128::MAX);
                let hash = self.hasher.hash_one(key) as u32;
                prefetch_element(slots, hash as usize & mask);
                *entry = (keyword, key, hash);
            }
            for (number, &(keyword, key, hash)) in numbers.iter_mut().zip(&batch) {
                let slot = match key {
                    u128::MAX => self.long_keywords.entry(keyword).or_default(),
                    _ => &mut slots[find_slot(slots, key, hash)],
                };
                if slot.count == 0 {
                    let number = self.texts.len() as u32;
                    *slot = Slot { key, number, count: 1, last_ordinal: ordinal, hash };
                    self.texts.push(keyword);
                }
                slot.count += u32::from(slot.last_ordinal != ordinal);
                slot.last_ordinal = ordinal;
                *number = slot.number;
            }
        }
    }

    /// Returns the text and the document count of each number.
    pub fn into_keywords(self) -> (Vec<&'a [u8]>, Vec<u32>) {
        let mut counts = vec![0; self.texts.len()];
        for slot in self.slots.iter().chain(self.long_keywords.values()) {
            if slot.count > 0 {
                counts[slot.number as usize] = slot.count;
            }
        }
        (self.texts, counts)
    }

    fn double_slots(&mut self) {
        let mut doubled = MappedArray::zeroed(2 * self.slots.len());
        let slots = &mut doubled[..];
        for slot in self.slots.iter().filter(|slot| slot.count > 0) {
            slots[find_slot(slots, slot.key, slot.hash)] = *slot;
        }
        self.slots = doubled;
    }
}

/// Returns the index of the slot that has `key`, or of the unused one that it would take.
#[inline]
fn find_slot(slots: &[Slot], key: u128, hash: u32) -> usize {
    let mask = slots.len() - 1;
    let mut index = hash as usize & mask;
    while slots[index].key != key && slots[index].count != 0 {
        index = (index + 1) & mask;
    }
    index
}

/// Encodes a keyword of at most 15 bytes as a distinct integer. Comparing such a key follows no
/// pointer, which saves a cache miss for each pair.
#[inline]
fn pack_short_keyword(keyword: &[u8]) -> Option<u128> {
    let length = keyword.len();
    // The two reads overlap, with equal bytes.
    let bytes = match length {
        0..4 => read_word(keyword, 0).into(),
        4..8 => {
            decode_integer::<4>(*keyword.first_chunk()?)
                | decode_integer::<4>(*keyword.last_chunk()?) << (8 * (length - 4))
        }
        8..16 => {
            decode_integer::<8>(*keyword.first_chunk()?)
                | decode_integer::<8>(*keyword.last_chunk()?) << (8 * (length - 8))
        }
        _ => return None,
    };
    Some(bytes | (length as u128) << 120)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn packed_keyword_holds_every_byte_and_the_length() {
        let text = b"abcdefghijklmnop";
        for length in 0..16 {
            let mut expected = [0; 16];
            expected[..length].copy_from_slice(&text[..length]);
            expected[15] = length as u8;
            assert_eq!(pack_short_keyword(&text[..length]), Some(u128::from_le_bytes(expected)));
        }
        assert_eq!(pack_short_keyword(text), None);
    }
}
