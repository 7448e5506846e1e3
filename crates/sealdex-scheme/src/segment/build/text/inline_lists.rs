//! Holds the lists that are part of their dictionary entries, in little more than those entries.
//!
//! A word that occurs once has five to nine such lists (`journal/bugs/open/memory-budget-is-not-enforced.md`).

use crate::segment::text::dictionary::EntryKey;

const GROUP_BITS: u32 = 6;
/// The dictionary is sorted one group of keys at a time, and each group is then freed.
pub(super) const GROUP_COUNT: usize = 1 << GROUP_BITS;

/// Returns the group of `key`. Groups ascend with their keys.
pub(super) fn get_group_index(key: EntryKey) -> usize {
    (key.hash >> (u32::BITS - GROUP_BITS)) as usize
}

/// The lists of one group, each as `hash:u32 fingerprint:u64 length:u8 list[length]`.
#[derive(Default)]
pub(super) struct InlineLists(Vec<u8>);

impl InlineLists {
    pub fn add_list(&mut self, key: EntryKey, list: &[u8]) {
        self.0.extend_from_slice(&key.hash.to_le_bytes());
        self.0.extend_from_slice(&key.fingerprint);
        self.0.push(list.len().try_into().expect("an inline list is shorter than 256 bytes"));
        self.0.extend_from_slice(list);
    }

    /// Returns more than the bytes of the lists' dictionary entries.
    pub fn count_bytes(&self) -> usize {
        self.0.len()
    }

    pub fn iter_lists(&self) -> impl Iterator<Item = (EntryKey, &[u8])> {
        let mut bytes = &self.0[..];
        std::iter::from_fn(move || {
            let (&hash, rest) = bytes.split_first_chunk()?;
            let (&fingerprint, rest) = rest.split_first_chunk()?;
            let (&length, rest) = rest.split_first()?;
            let list;
            (list, bytes) = rest.split_at(length.into());
            Some((EntryKey { hash: u32::from_le_bytes(hash), fingerprint }, list))
        })
    }
}
