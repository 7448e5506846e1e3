//! Finds the text lists of one segment by their names.

use std::ops::RangeInclusive;
use std::task::{Poll, ready};

use sealdex_segment::format::layout::MIN_FORMAT_VERSION;
use sealdex_segment::format::text_blocks::{FORMAT_8_BLOCK_BYTES, TEXT_BLOCK_BYTES};
use sealdex_text::term::Term;
use smallvec::SmallVec;

use super::blocks::{BlockCache, BlockRequest, Blocks};
use super::dictionary::{Dictionary, EntryKey, EntryValue, HEAP_BYTES_PER_BLOCK};
use super::directory::{DateKind, TextDirectory};
use super::distances::VALUES_PER_DOCUMENT;
use super::expansions::Expansions;
use super::extent::Extent;
use super::format_8::SortedDictionary;
use super::list::{List, ListSource, count_offset_bytes};
use super::names::{
    ListKind, MAX_PHRASE_WORDS, STEM_LENGTHS, TextCiphers, WELL_FORMED, get_prefix,
};
use super::partition::ListFormat;
use crate::keys::Keys;
use crate::ordinals::OrdinalSet;
use crate::segment::ciphers::Keyword;
use crate::segment::error::SchemeError;
use crate::segment::interim::is_interim_segment;

/// The keys and the directory of one segment's text lists.
pub struct TextIndex {
    pub(super) ciphers: TextCiphers,
    pub(super) directory: TextDirectory,
    pub(super) block_bytes: usize,
    dictionary: AnyDictionary,
    /// Unset in an interim segment, in which no search ever finds its lists.
    pub has_lists: bool,
}

enum AnyDictionary {
    Hashed(Dictionary),
    Format8(SortedDictionary),
}

/// What a lookup needs of a list's name.
pub(super) struct ListName {
    kind: ListKind,
    word_count: usize,
    pub digest: Keyword,
    pub key: EntryKey,
}

impl TextIndex {
    /// Opens the directory `section` of a segment in the format `version`.
    pub(in crate::segment) fn open(
        keys: &Keys,
        segment_id: &[u8; 16],
        version: u32,
        section: &[u8],
    ) -> Self {
        let (directory, dictionary, block_bytes) = if version == MIN_FORMAT_VERSION {
            let (directory, dictionary) = SortedDictionary::decode_section(section);
            (directory, AnyDictionary::Format8(dictionary), FORMAT_8_BLOCK_BYTES)
        } else {
            let (directory, dictionary) = postcard::from_bytes(section).expect(WELL_FORMED);
            (directory, AnyDictionary::Hashed(dictionary), TEXT_BLOCK_BYTES)
        };
        let (ciphers, has_lists) =
            (TextCiphers::new(keys, segment_id), !is_interim_segment(segment_id));
        Self { ciphers, directory, block_bytes, dictionary, has_lists }
    }

    /// Consumes the reply to `request` from `reply`, and verifies it.
    pub fn read_blocks(
        &self,
        request: &BlockRequest,
        reply: &mut &[u8],
    ) -> Result<Blocks, SchemeError> {
        request.decrypt_reply(&self.ciphers.block, reply)
    }

    /// Returns the documents that have a date of `kind` among `days`.
    pub fn list_dated_documents(&self, kind: DateKind, days: &RangeInclusive<i32>) -> OrdinalSet {
        self.directory.list_dated_documents(kind, days)
    }

    pub(super) fn digest_name(&self, kind: ListKind, words: &[impl AsRef<str>]) -> Keyword {
        self.ciphers.digest_name(kind, words)
    }

    /// Whether the phrase of `words` has a list of documents, and lists for its extensions.
    pub(super) fn is_common_phrase(&self, words: &[Term]) -> bool {
        !self.directory.common_phrases.is_empty()
            && self.directory.is_common_phrase(self.digest_name(ListKind::Positions, words))
    }

    /// Whether `word` has a list of distances to each other such word that is ever near it.
    pub(super) fn has_distances(&self, word: &Term) -> bool {
        self.directory.is_common_phrase(self.digest_name(ListKind::Distances, &[word]))
    }

    /// Names the list of `kind` and `words`, or its copy at `copy_index`.
    pub(super) fn name_list(
        &self,
        kind: ListKind,
        words: &[impl AsRef<str>],
        copy_index: Option<usize>,
    ) -> ListName {
        let digest = match copy_index {
            Some(copy_index) => self.ciphers.digest_copy(words[0].as_ref(), copy_index),
            None => self.digest_name(kind, words),
        };
        let key = match &self.dictionary {
            AnyDictionary::Hashed(dictionary) => {
                let digests =
                    SmallVec::<[_; MAX_PHRASE_WORDS]>::from_iter(words.iter().map(|word| {
                        Keyword::from(self.ciphers.keys.digest_keyword(word.as_ref().as_bytes()))
                    }));
                let digests = digests.iter().copied();
                let bits =
                    self.ciphers.encrypt_name(kind, copy_index.unwrap_or(0), digests.clone());
                EntryKey::new(bits, kind, digests.map(|word| dictionary.find_number(word)))
            }
            AnyDictionary::Format8(_) => SortedDictionary::derive_key(&self.ciphers, digest),
        };
        ListName { kind, word_count: words.len(), digest, key }
    }

    /// Returns the blocks that a lookup of the entry with `hash` reads.
    pub(super) fn locate_entry(&self, hash: u32) -> SmallVec<[u32; 2]> {
        match &self.dictionary {
            AnyDictionary::Hashed(dictionary) => dictionary.shape.locate_entry(hash).collect(),
            AnyDictionary::Format8(dictionary) => dictionary.locate_entry(hash).collect(),
        }
    }

    /// Returns a number that ascends with `hash`. Lookups with different ones seldom share a block.
    pub(super) fn get_stripe(&self, hash: u32) -> u32 {
        match &self.dictionary {
            AnyDictionary::Hashed(dictionary) => dictionary.shape.get_stripe(hash),
            AnyDictionary::Format8(dictionary) => dictionary.locate_entry(hash).start,
        }
    }

    /// Returns the list of `name`, if it exists.
    pub(super) fn find_list(&self, cache: &mut BlockCache, name: &ListName) -> Poll<Option<List>> {
        let indexes = self.locate_entry(name.key.hash);
        if !cache.request_blocks(indexes.iter().copied()) {
            return Poll::Pending;
        }
        let blocks = indexes.iter().map(|&index| cache.get_block(index));
        let (value, block_capacity) = match &self.dictionary {
            AnyDictionary::Hashed(dictionary) => {
                (dictionary.find_entry(blocks, &name.key), HEAP_BYTES_PER_BLOCK)
            }
            AnyDictionary::Format8(dictionary) => {
                (dictionary.find_entry(blocks, &name.key), SortedDictionary::BLOCK_CAPACITY)
            }
        };
        Poll::Ready(value.map(|value| self.open_list(name, value, block_capacity)))
    }

    fn open_list(&self, name: &ListName, value: EntryValue, block_capacity: usize) -> List {
        let value_bound = match name.kind {
            ListKind::Positions => self.directory.count_positions(),
            ListKind::Distances => self.directory.document_count * VALUES_PER_DOCUMENT,
            _ => self.directory.document_count,
        };
        let mut format = ListFormat::new(value_bound, name.word_count);
        let mut bytes = Vec::new();
        match value {
            EntryValue::Single(value) => {
                format.write_header(1, std::iter::empty(), &mut bytes);
                format.write_rice_codes(0, &[value], &mut bytes);
            }
            EntryValue::Inline(list) => bytes.extend_from_slice(list),
            EntryValue::Stored(list) => {
                format.partition_bits = list.partition_bits;
                let extent = Extent {
                    block_capacity,
                    heap_offset: list.heap_offset,
                    first_piece_offset: list.first_piece_offset,
                    length: list.length,
                    padded_length: list.padded_length,
                    unpadded_prefix: count_offset_bytes(format.count_partitions()),
                };
                let source = ListSource::Remote(extent);
                return List { format, padded_bytes: list.padded_length, source };
            }
        }
        let padded_bytes = (bytes.len() as f64 * name.digest.get_padding_factor()) as usize;
        List { format, padded_bytes, source: ListSource::Loaded(bytes) }
    }

    /// Returns the segment's words that start with `prefix`.
    pub(super) fn expand_prefix(&self, cache: &mut BlockCache, prefix: &str) -> Poll<Expansions> {
        let stem = STEM_LENGTHS.iter().rev().find_map(|&length| get_prefix(prefix, length));
        let stem = stem.expect("a prefix is not empty");
        let name = self.name_list(ListKind::Expansions, &[stem], None);
        let mut list = ready!(self.find_list(cache, &name));
        match list.as_mut().map_or(Some(&[][..]), |list| list.request_all(cache)) {
            Some(bytes) => Poll::Ready(Expansions::new(prefix, stem, bytes)),
            None => Poll::Pending,
        }
    }
}
