//! A label field, such as `client`: an array from each ordinal to its label, and its inverse.

use bytes::Bytes;
use fixedbitset::FixedBitSet;
use sealdex_segment::format::bits::decode_integer;
use smallvec::SmallVec;

use crate::keys::KeywordDigest;
use crate::ordinals::OrdinalSet;

const DIGEST_BYTES: usize = size_of::<KeywordDigest>();
const UNUSED_SLOT: [u8; DIGEST_BYTES] = [0; _];
/// With more ordinals for each label of a test, it first builds a bit set of the labels' slots.
const MAX_DIRECT_TESTS_PER_LABEL: usize = 2;

/// A keyword of a run with its documents.
#[derive(Clone, Copy)]
pub struct KeywordList<'a> {
    /// The text of the keyword.
    pub keyword: &'a [u8],
    /// Its digest.
    pub digest: KeywordDigest,
    /// Ascending, and not empty.
    pub ordinals: &'a [u32],
}

pub(crate) type FieldName = SmallVec<[u8; 16]>;

/// Returns what precedes the first colon of `keyword`.
pub(crate) fn get_field_name(keyword: &[u8]) -> Option<&[u8]> {
    keyword.iter().position(|&byte| byte == b':').map(|length| &keyword[..length])
}

/// The labels of one field in all documents of a run.
pub(crate) struct LabelField {
    /// A hash table of the labels' digests, with linear probing.
    slots: Bytes,
    /// For each ordinal: 0 without a label, 1 with several, or else its label's slot plus 2.
    entries: Bytes,
    entry_bytes: usize,
    /// The ascending ordinal and entry of each label of the documents that have several.
    side_list: Bytes,
    /// The index in `members` of each slot's first ordinal, then their number.
    member_starts: Bytes,
    /// The ascending ordinals of each label that has no resident list.
    members: Bytes,
}

/// The number of byte strings in the encoding of a field.
pub(super) const SECTION_COUNT: usize = 5;
const ORDINAL_BYTES: usize = 3;

const SEVERAL_LABELS: usize = 1;
const FIRST_SLOT_ENTRY: usize = 2;

fn count_slots(label_count: usize) -> usize {
    label_count + label_count / 2 + 1
}

fn count_entry_bytes(slot_count: usize) -> usize {
    (slot_count + FIRST_SLOT_ENTRY - 1).ilog2() as usize / 8 + 1
}

/// Returns the slot of `digest`, or as the error the unused slot that it would take.
#[inline]
fn find_slot(slots: &[[u8; DIGEST_BYTES]], digest: KeywordDigest) -> Result<usize, usize> {
    let mut slot = digest.select_index(slots.len());
    while slots[slot] != digest.0 {
        if slots[slot] == UNUSED_SLOT {
            return Err(slot);
        }
        slot = if slot + 1 < slots.len() { slot + 1 } else { 0 };
    }
    Ok(slot)
}

impl LabelField {
    /// Returns a lower bound on the size of a field with `label_count` distinct labels.
    pub fn count_min_bytes(label_count: usize, document_count: u32) -> usize {
        let slot_count = count_slots(label_count);
        slot_count * DIGEST_BYTES + count_entry_bytes(slot_count) * document_count as usize
    }

    /// Returns the sections that [`Self::open`] takes. The first `resident_count` of `labels` have
    /// resident lists.
    pub fn encode(
        labels: &[KeywordList],
        resident_count: usize,
        document_count: u32,
    ) -> [Vec<u8>; SECTION_COUNT] {
        let mut slots = vec![UNUSED_SLOT; count_slots(labels.len())];
        let mut entries = vec![0; document_count as usize];
        let mut side_list = Vec::new();
        let mut members_by_slot = vec![&[][..]; slots.len()];
        for (rank, label) in labels.iter().enumerate() {
            let (Ok(slot) | Err(slot)) = find_slot(&slots, label.digest);
            if rank >= resident_count {
                members_by_slot[slot] = label.ordinals;
            }
            slots[slot] = label.digest.0;
            let new_entry = (slot + FIRST_SLOT_ENTRY) as u32;
            for &ordinal in label.ordinals {
                let entry = &mut entries[ordinal as usize];
                match std::mem::replace(entry, SEVERAL_LABELS as u32) as usize {
                    0 => *entry = new_entry,
                    SEVERAL_LABELS => side_list.push([ordinal, new_entry]),
                    first => side_list.extend([[ordinal, first as u32], [ordinal, new_entry]]),
                }
            }
        }
        side_list.sort_unstable();
        let entry_bytes = count_entry_bytes(slots.len());
        let mut members = Vec::new();
        let mut member_starts = vec![0; size_of::<u32>()];
        for ordinals in members_by_slot {
            members.extend(
                ordinals
                    .iter()
                    .flat_map(|ordinal| ordinal.to_le_bytes().into_iter().take(ORDINAL_BYTES)),
            );
            member_starts.extend(((members.len() / ORDINAL_BYTES) as u32).to_le_bytes());
        }
        [
            slots.into_flattened(),
            entries
                .iter()
                .flat_map(|entry| entry.to_le_bytes().into_iter().take(entry_bytes))
                .collect(),
            side_list.into_iter().flatten().flat_map(u32::to_le_bytes).collect(),
            member_starts,
            members,
        ]
    }

    pub fn open(
        [slots, entries, side_list, member_starts, members]: [Bytes; SECTION_COUNT],
    ) -> Self {
        Self {
            entry_bytes: count_entry_bytes(slots.len() / DIGEST_BYTES),
            slots,
            entries,
            side_list,
            member_starts,
            members,
        }
    }

    /// Iterates over the documents with `label`, unless that has a resident list.
    #[inline]
    pub fn iter_members(&self, label: KeywordDigest) -> impl ExactSizeIterator<Item = u32> {
        let starts = self.member_starts.as_chunks().0;
        let get_start = |slot: usize| u32::from_le_bytes(starts[slot]) as usize;
        let slot = find_slot(self.slots.as_chunks().0, label);
        let range = slot.map_or(0..0, |slot| get_start(slot)..get_start(slot + 1));
        let members = &self.members.as_chunks::<ORDINAL_BYTES>().0[range];
        members.iter().map(|&ordinal| decode_integer(ordinal) as u32)
    }

    /// Keeps the ordinals of `set` for which having any of `labels` equals `is_labeled`. `labels`
    /// must ascend by [`KeywordDigest::to_integer`].
    pub fn retain_ordinals(
        &self,
        set: &mut OrdinalSet,
        labels: &[KeywordDigest],
        is_labeled: bool,
    ) {
        let slots = self.slots.as_chunks().0;
        if set.is_smaller_than(MAX_DIRECT_TESTS_PER_LABEL * labels.len()) {
            return self.retain_by_entry(set, is_labeled, |entry| {
                entry.checked_sub(FIRST_SLOT_ENTRY).is_some_and(|slot| {
                    let stored = KeywordDigest(slots[slot]).to_integer();
                    labels.binary_search_by_key(&stored, |label| label.to_integer()).is_ok()
                })
            });
        }
        let found = labels.iter().filter_map(|&label| find_slot(slots, label).ok());
        let mut entries = found.map(|slot| slot + FIRST_SLOT_ENTRY);
        if labels.len() == 1 {
            let only_entry = entries.next();
            return self.retain_by_entry(set, is_labeled, move |entry| Some(entry) == only_entry);
        }
        let mut selected = FixedBitSet::with_capacity(slots.len() + FIRST_SLOT_ENTRY);
        selected.extend(entries);
        let words = selected.as_slice();
        const WORD_BITS: usize = usize::BITS as usize;
        self.retain_by_entry(set, is_labeled, move |entry| {
            words[entry / WORD_BITS] >> (entry % WORD_BITS) & 1 == 1
        });
    }

    #[inline(always)]
    fn retain_by_entry(
        &self,
        set: &mut OrdinalSet,
        is_labeled: bool,
        is_selected: impl Fn(usize) -> bool + Copy,
    ) {
        match self.entry_bytes {
            1 => self.retain_by_width::<1>(set, is_labeled, is_selected),
            2 => self.retain_by_width::<2>(set, is_labeled, is_selected),
            3 => self.retain_by_width::<3>(set, is_labeled, is_selected),
            _ => self.retain_by_width::<4>(set, is_labeled, is_selected),
        }
    }

    /// A function of its own keeps the state of the loop in registers.
    #[inline(never)]
    fn retain_by_width<const ENTRY_BYTES: usize>(
        &self,
        set: &mut OrdinalSet,
        is_labeled: bool,
        is_selected: impl Fn(usize) -> bool + Copy,
    ) {
        let entries = self.entries.as_chunks::<ENTRY_BYTES>().0;
        set.retain_ordinals(
            #[inline(always)]
            move |ordinal| {
                is_labeled
                    == match decode_integer(entries[ordinal as usize]) as usize {
                        SEVERAL_LABELS => self.has_side_entry(ordinal, is_selected),
                        entry => is_selected(entry),
                    }
            },
        );
    }

    pub fn count_side_entries(&self) -> usize {
        self.get_side_pairs().len()
    }

    /// Returns the documents that have several labels.
    pub fn list_side_ordinals(&self) -> OrdinalSet {
        let documents = self.get_side_pairs().chunk_by(|[left, _], [right, _]| left == right);
        OrdinalSet::Sparse(documents.map(|pairs| u32::from_le_bytes(pairs[0][0])).collect())
    }

    fn get_side_pairs(&self) -> &[[[u8; 4]; 2]] {
        self.side_list.as_chunks().0.as_chunks().0
    }

    #[cold]
    fn has_side_entry(&self, ordinal: u32, is_selected: impl Fn(usize) -> bool) -> bool {
        let pairs = self.get_side_pairs();
        let start = pairs.partition_point(|&[other, _]| u32::from_le_bytes(other) < ordinal);
        let mut own_pairs =
            pairs[start..].iter().take_while(|[other, _]| *other == ordinal.to_le_bytes());
        own_pairs.any(|&[_, entry]| is_selected(u32::from_le_bytes(entry) as usize))
    }
}
