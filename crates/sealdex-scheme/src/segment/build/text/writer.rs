//! Collects the encoded lists of all tasks: short ones as entries of the dictionary, and the others
//! until the heap is laid out.

use std::borrow::Cow;
use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex};

use foldhash::HashSet;

use super::encoder::{Occurrences, encode_list};
use super::placement::EntryGroup;
use super::spill::Spill;
use crate::segment::ciphers::Keyword;
use crate::segment::text::dictionary::{EntryKey, EntryValue, MAX_INLINE_BYTES, get_leading_bits};
use crate::segment::text::list::count_offset_bytes;
use crate::segment::text::partition::ListFormat;

/// The entries are divided into a group for about this many tokens, which one task then places.
const GROUP_TOKENS: u32 = 1 << 20;
const MAX_GROUP_COUNT: u32 = 256;
/// Or for about this many distinct words, each of which has several entries. Up to
/// [`MAX_WORD_GROUP_COUNT`] groups leave the padding of the blocks unchanged.
const GROUP_WORDS: usize = 1 << 15;
const MAX_WORD_GROUP_COUNT: usize = 32;
/// A writer hands over the entries of a group when they reach this size.
const MAX_BUFFERED_BYTES: usize = 4 << 10;
const NOT_POISONED: &str = "no task of the build has panicked";

/// A list of the heap.
pub(super) struct HeapList {
    pub key: EntryKey,
    pub partition_bits: u8,
    pub length: u32,
    pub padded_length: u32,
    /// The size of the offsets of its partitions.
    pub offset_bytes: u32,
    /// The list, or else its offset in the [`Spill`]. The copies of a word share these.
    bytes: Arc<[u8]>,
}

impl HeapList {
    /// Returns `range` of the list.
    pub fn read_range(&self, spill: &Spill, range: Range<usize>) -> io::Result<Cow<'_, [u8]>> {
        let bytes = &self.bytes[..];
        match bytes.try_into() {
            // A list of that size is inline.
            Ok(offset) => spill
                .read_range(u64::from_le_bytes(offset), self.length as usize, range)
                .map(Cow::from),
            Err(_) => Ok(bytes[range].into()),
        }
    }
}

/// The output of all writers.
pub(super) struct ListCollector {
    /// By the leading bits of their hashes. Their number is a power of two.
    groups: Vec<Mutex<EntryGroup>>,
    heap_lists: Mutex<Vec<HeapList>>,
    common_phrases: Mutex<HashSet<Keyword>>,
    spill: Spill,
}

impl ListCollector {
    pub fn new(position_count: u32, word_count: usize, spill: Spill) -> Self {
        let word_group_count = (word_count / GROUP_WORDS).min(MAX_WORD_GROUP_COUNT) as u32;
        let group_count = (position_count / GROUP_TOKENS)
            .max(word_group_count)
            .next_power_of_two()
            .min(MAX_GROUP_COUNT);
        Self {
            groups: (0..group_count).map(|_| Mutex::default()).collect(),
            heap_lists: Mutex::default(),
            common_phrases: Mutex::default(),
            spill,
        }
    }

    pub fn create_writer(&self) -> ListWriter<'_> {
        ListWriter {
            collector: self,
            groups: vec![Vec::new(); self.groups.len()],
            heap_lists: Vec::new(),
            list: Vec::new(),
        }
    }

    /// Adds `digest` to the directory's common phrases, and returns whether it is new.
    pub fn add_common_phrase(&self, digest: Keyword) -> bool {
        self.common_phrases.lock().expect(NOT_POISONED).insert(digest)
    }

    /// Returns the ascending digests of the common phrases.
    pub fn list_common_phrases(&mut self) -> Vec<u128> {
        let digests = self.common_phrases.get_mut().expect(NOT_POISONED).iter();
        let mut digests = Vec::from_iter(digests.map(|digest| digest.0));
        digests.sort_unstable();
        digests
    }

    pub fn take_heap_lists(&mut self) -> Vec<HeapList> {
        std::mem::take(self.heap_lists.get_mut().expect(NOT_POISONED))
    }

    pub fn into_parts(self) -> (Vec<EntryGroup>, Spill) {
        let groups = self.groups.into_iter().map(|group| group.into_inner().expect(NOT_POISONED));
        (groups.collect(), self.spill)
    }
}

/// The buffers of one task, which go to the collector when it is dropped.
pub(super) struct ListWriter<'a> {
    collector: &'a ListCollector,
    groups: Vec<Vec<u8>>,
    heap_lists: Vec<HeapList>,
    /// The list that was encoded last.
    list: Vec<u8>,
}

impl<'a> ListWriter<'a> {
    /// Encodes a list. `get_digest` returns the digest whose padding decides its partitions.
    #[inline]
    pub fn encode_postings(
        &mut self,
        mut format: ListFormat,
        occurrences: Occurrences,
        get_digest: impl Fn() -> Keyword,
    ) -> EncodedList<'_, 'a> {
        self.list.clear();
        let single_value = occurrences.get_single_value();
        if single_value.is_none() {
            encode_list(&mut format, occurrences, get_digest, &mut self.list);
        }
        EncodedList { writer: self, format, single_value, shared_bytes: None }
    }

    /// Adds the list of the ascending `values`, which are below `value_bound`, unless it is empty.
    pub fn add_values(
        &mut self,
        key: EntryKey,
        get_digest: impl Fn() -> Keyword,
        value_bound: u32,
        values: &[u32],
    ) {
        if !values.is_empty() {
            let occurrences = Occurrences { plain: values, ..Occurrences::default() };
            let format = ListFormat::new(value_bound, 0);
            self.encode_postings(format, occurrences, &get_digest).add_entry(key, get_digest);
        }
    }

    /// Adds a list that is always read whole.
    pub fn add_bytes(&mut self, key: EntryKey, get_digest: impl Fn() -> Keyword, bytes: Vec<u8>) {
        self.list = bytes;
        let format = ListFormat::new(1, 0);
        EncodedList { writer: self, format, single_value: None, shared_bytes: None }
            .add_entry(key, get_digest);
    }

    #[inline]
    pub fn add_entry(&mut self, key: &EntryKey, value: &EntryValue) {
        let index = get_leading_bits(key.hash, self.groups.len().ilog2()) as usize;
        EntryGroup::encode_entry(key, value, &mut self.groups[index]);
        if self.groups[index].len() >= MAX_BUFFERED_BYTES {
            self.flush_group(index);
        }
    }

    fn flush_group(&mut self, index: usize) {
        let entries = &mut self.groups[index];
        if !entries.is_empty() {
            self.collector.groups[index].lock().expect(NOT_POISONED).add_entries(entries);
            entries.clear();
        }
    }
}

impl Drop for ListWriter<'_> {
    fn drop(&mut self) {
        (0..self.groups.len()).for_each(|index| self.flush_group(index));
        self.collector.heap_lists.lock().expect(NOT_POISONED).append(&mut self.heap_lists);
    }
}

/// The list that a writer has encoded last.
pub(super) struct EncodedList<'a, 'b> {
    writer: &'a mut ListWriter<'b>,
    format: ListFormat,
    single_value: Option<u32>,
    /// The bytes of its first [`HeapList`].
    shared_bytes: Option<Arc<[u8]>>,
}

impl EncodedList<'_, '_> {
    /// Stores the list under `key`, with the padding of the result of `get_digest`.
    #[inline]
    pub fn add_entry(&mut self, key: EntryKey, get_digest: impl Fn() -> Keyword) {
        if let Some(value) = self.single_value {
            return self.writer.add_entry(&key, &EntryValue::Single(value));
        }
        let list = std::mem::take(&mut self.writer.list);
        // Most lists are inline with any factor, which saves their digest.
        let factor =
            if 2 * list.len() > MAX_INLINE_BYTES { get_digest().get_padding_factor() } else { 1.0 };
        let padded_length = (list.len() as f64 * factor) as usize;
        if padded_length <= MAX_INLINE_BYTES {
            self.writer.add_entry(&key, &EntryValue::Inline(&list));
        } else {
            let bytes = self.shared_bytes.get_or_insert_with(|| {
                let offset = self.writer.collector.spill.write_list(&list).map(u64::to_le_bytes);
                offset.as_ref().map_or(&list[..], |offset| offset).into()
            });
            self.writer.heap_lists.push(HeapList {
                key,
                partition_bits: self.format.partition_bits,
                length: list.len() as u32,
                padded_length: padded_length.try_into().expect("a text list is shorter than 4 GiB"),
                offset_bytes: count_offset_bytes(self.format.count_partitions()) as u32,
                bytes: bytes.clone(),
            });
        }
        self.writer.list = list;
    }
}
