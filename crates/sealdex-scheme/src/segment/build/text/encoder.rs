//! Collects postings, and encodes them as lists without padding.

use sealdex_segment::format::wire::{take_varint, write_varint};

use super::inline_lists::{GROUP_COUNT, InlineLists, get_group_index};
use crate::segment::ciphers::Keyword;
use crate::segment::text::dictionary::{EntryKey, MAX_INLINE_BYTES, MAX_PHRASE_WORDS, TextCiphers};
use crate::segment::text::list::{locate_offsets, set_offset};
use crate::segment::text::partition::ListFormat;
use crate::segment::text::postings::Posting;

/// A list of at most about this padded size has one partition, and is read in one round.
const MAX_UNDIVIDED_BYTES: f64 = 4096.0;
/// The mean partition of a longer list has from this padded size to twice as much.
const MIN_PARTITION_BYTES: f64 = 192.0;

/// Ascending postings in about two bytes each.
#[derive(Clone, Default)]
pub(super) struct PostingBuffer {
    bytes: Vec<u8>,
    last_value: u32,
    pub count: u32,
}

impl PostingBuffer {
    #[inline]
    pub fn add_posting(&mut self, posting: Posting) {
        let difference = posting.value - std::mem::replace(&mut self.last_value, posting.value);
        write_varint(difference << 1 | u32::from(!posting.is_plain()), &mut self.bytes);
        if !posting.is_plain() {
            posting.write_shapes(MAX_PHRASE_WORDS, &mut self.bytes);
        }
        self.count += 1;
    }

    /// Adds `posting` unless it precedes the last, and returns whether it did.
    #[inline]
    pub fn try_add_posting(&mut self, posting: Posting) -> bool {
        let is_ascending = posting.value >= self.last_value;
        if is_ascending {
            self.add_posting(posting);
        }
        is_ascending
    }

    /// Adds `postings`, which are in any order. Encodes the whole list again.
    pub fn merge_postings(&mut self, mut postings: Vec<Posting>) {
        postings.sort_by_key(|posting| posting.value);
        let earlier = std::mem::take(self);
        let mut postings = postings.into_iter().peekable();
        for next in earlier.iter_postings() {
            while let Some(posting) = postings.next_if(|posting| posting.value < next.value) {
                self.add_posting(posting);
            }
            self.add_posting(next);
        }
        postings.for_each(|posting| self.add_posting(posting));
    }

    /// Adds `ordinal` unless it is the last value, and returns whether it did.
    #[inline]
    pub fn add_document(&mut self, ordinal: u32) -> bool {
        let is_new = self.count == 0 || self.last_value != ordinal;
        if is_new {
            self.add_posting(Posting::from_value(ordinal));
        }
        is_new
    }

    #[inline]
    pub fn iter_postings(&self) -> impl Iterator<Item = Posting> {
        let mut bytes = &self.bytes[..];
        let mut value = 0;
        std::iter::from_fn(move || {
            let code = take_varint(&mut bytes).ok()?;
            value += code >> 1;
            let mut posting = Posting::from_value(value);
            if code & 1 == 1 {
                posting.read_shapes(MAX_PHRASE_WORDS, &mut bytes);
            }
            Some(posting)
        })
    }
}

/// A list in the bytes of a [`ListEncoder`].
#[derive(Clone, Copy)]
pub(super) struct EncodedList {
    pub key: EntryKey,
    pub start: usize,
    pub length: u32,
    pub padding_factor: f32,
    pub partition_bits: u8,
    /// Set once all encoders are collected.
    pub encoder_index: u16,
}

impl EncodedList {
    pub fn count_padded_bytes(&self) -> usize {
        let padding_bytes = f64::from(self.length) * f64::from(self.padding_factor - 1.0);
        self.length as usize + padding_bytes as usize
    }
}

/// The output of one task.
pub(super) struct ListEncoder {
    pub bytes: Vec<u8>,
    /// The lists that are not inline.
    pub lists: Vec<EncodedList>,
    pub inline_groups: [InlineLists; GROUP_COUNT],
    pub common_phrases: Vec<u128>,
    partition: Vec<Posting>,
}

impl Default for ListEncoder {
    fn default() -> Self {
        Self {
            bytes: Vec::new(),
            lists: Vec::new(),
            inline_groups: std::array::from_fn(|_| InlineLists::default()),
            common_phrases: Vec::new(),
            partition: Vec::new(),
        }
    }
}

impl ListEncoder {
    /// Adds the list of `postings`, which are below `value_bound` and have `word_count` words.
    pub fn add_postings(
        &mut self,
        ciphers: &TextCiphers,
        digest: Keyword,
        postings: &PostingBuffer,
        value_bound: u32,
        word_count: usize,
    ) {
        self.add_copies(ciphers, digest, &[digest], postings, value_bound, word_count);
    }

    /// Like [`Self::add_postings`], but stores the list of `digest` under each of `copy_digests`.
    pub fn add_copies(
        &mut self,
        ciphers: &TextCiphers,
        digest: Keyword,
        copy_digests: &[Keyword],
        postings: &PostingBuffer,
        value_bound: u32,
        word_count: usize,
    ) {
        let posting_bits = (value_bound / postings.count).max(1).ilog2() + 2;
        let padded_bytes =
            f64::from(postings.count) * f64::from(posting_bits) / 8.0 * digest.get_padding_factor();
        let mut partition_bits = ListFormat::MAX_PARTITION_BITS;
        if padded_bytes > MAX_UNDIVIDED_BYTES {
            let min_width = f64::from(value_bound) * MIN_PARTITION_BYTES / padded_bytes;
            partition_bits = (min_width as u32).next_power_of_two().ilog2() as u8;
        }
        let format = ListFormat { value_bound, partition_bits, word_count };
        let partition_count = format.count_partitions();
        let start = self.bytes.len();
        if partition_count > 1 {
            self.bytes.resize(start + locate_offsets(&(0..partition_count)).end, 0);
        }
        let mut postings = postings.iter_postings().peekable();
        for index in 0..=partition_count {
            if partition_count > 1 {
                let list = &mut self.bytes[start..];
                set_offset(list, index, list.len());
            }
            if index < partition_count {
                let is_inside = |next: &Posting| (next.value >> partition_bits) as usize == index;
                self.partition.clear();
                self.partition.extend(std::iter::from_fn(|| postings.next_if(is_inside)));
                format.encode_partition(&self.partition, &mut self.bytes);
            }
        }
        self.finish_list(ciphers, copy_digests, start, partition_bits);
    }

    /// Adds a list that is always read whole.
    pub fn add_bytes(&mut self, ciphers: &TextCiphers, digest: Keyword, bytes: &[u8]) {
        let start = self.bytes.len();
        self.bytes.extend_from_slice(bytes);
        self.finish_list(ciphers, &[digest], start, ListFormat::MAX_PARTITION_BITS);
    }

    /// Stores the bytes from `start` under each of `digests`. Lists that are not inline share them.
    fn finish_list(
        &mut self,
        ciphers: &TextCiphers,
        digests: &[Keyword],
        start: usize,
        partition_bits: u8,
    ) {
        let bytes = &self.bytes[start..];
        let earlier_list_count = self.lists.len();
        for &digest in digests {
            let list = EncodedList {
                key: ciphers.derive_entry_key(digest),
                start,
                length: bytes.len().try_into().expect("a text list is shorter than 4 GiB"),
                padding_factor: digest.get_padding_factor() as f32,
                partition_bits,
                encoder_index: 0,
            };
            if list.count_padded_bytes() <= MAX_INLINE_BYTES {
                self.inline_groups[get_group_index(list.key)].add_list(list.key, bytes);
            } else {
                self.lists.push(list);
            }
        }
        if self.lists.len() == earlier_list_count {
            self.bytes.truncate(start);
        }
    }
}
