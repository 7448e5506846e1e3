//! Finds the text lists of one segment by their names.

use std::ops::RangeInclusive;
use std::task::{Poll, ready};

use sealdex_text::term::Term;

use super::blocks::{BlockCache, BlockRequest, Blocks, PLAINTEXT_BYTES};
use super::dictionary::{
    EntryValue, ListKind, STEM_LENGTHS, TextCiphers, WELL_FORMED, digest_name, find_entry,
    get_prefix,
};
use super::directory::{DateKind, TextDirectory};
use super::distances::VALUES_PER_DOCUMENT;
use super::expansions::Expansions;
use super::list::{List, ListSource};
use super::partition::ListFormat;
use crate::keys::Keys;
use crate::ordinals::OrdinalSet;
use crate::segment::ciphers::Keyword;
use crate::segment::error::SchemeError;

/// The keys and the directory of one segment's text lists.
pub struct TextIndex {
    pub(super) ciphers: TextCiphers,
    pub(super) directory: TextDirectory,
}

impl TextIndex {
    pub(in crate::segment) fn open(keys: &Keys, segment_id: &[u8; 16], directory: &[u8]) -> Self {
        let directory = postcard::from_bytes(directory).expect(WELL_FORMED);
        Self { ciphers: TextCiphers::new(keys, segment_id), directory }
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
        digest_name(&self.ciphers.keys, kind, words)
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

    /// Returns the list of `kind` and `word_count` words whose name has `digest`, if it exists.
    pub(super) fn find_list(
        &self,
        cache: &mut BlockCache,
        kind: ListKind,
        word_count: usize,
        digest: Keyword,
    ) -> Poll<Option<List>> {
        let key = self.ciphers.derive_entry_key(digest);
        let value_bound = match kind {
            ListKind::Positions => self.directory.count_positions(),
            ListKind::Distances => self.directory.document_count * VALUES_PER_DOCUMENT,
            _ => self.directory.document_count,
        };
        for block_index in self.directory.locate_entry(key.hash) {
            let Some(block) = cache.request_block(block_index) else { return Poll::Pending };
            let (source, padded_bytes, partition_bits) = match find_entry(block, key) {
                None => continue,
                Some(EntryValue::Inline(bytes)) => (
                    ListSource::Loaded(bytes.to_vec()),
                    (bytes.len() as f64 * digest.get_padding_factor()) as usize,
                    ListFormat::MAX_PARTITION_BITS,
                ),
                Some(EntryValue::Stored(extent)) => {
                    let heap_start = self.directory.hash_bounds.len() * PLAINTEXT_BYTES;
                    let source = ListSource::Remote(heap_start + extent.offset);
                    (source, extent.length, extent.partition_bits)
                }
            };
            let format = ListFormat { value_bound, partition_bits, word_count };
            return Poll::Ready(Some(List { format, padded_bytes, source }));
        }
        Poll::Ready(None)
    }

    /// Returns the segment's words that start with `prefix`.
    pub(super) fn expand_prefix(&self, cache: &mut BlockCache, prefix: &str) -> Poll<Expansions> {
        let stem = STEM_LENGTHS.iter().rev().find_map(|&length| get_prefix(prefix, length));
        let stem = stem.expect("a prefix is not empty");
        let digest = self.digest_name(ListKind::Expansions, &[stem]);
        let mut list = ready!(self.find_list(cache, ListKind::Expansions, 1, digest));
        match list.as_mut().map_or(Some(&[][..]), |list| list.request_all(cache)) {
            Some(bytes) => Poll::Ready(Expansions::new(prefix, stem, bytes)),
            None => Poll::Pending,
        }
    }
}
