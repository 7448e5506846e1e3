//! The names of text lists, and the dictionary entries that locate them.
//!
//! ```text
//! entry = length:u8 fingerprint:u64 list[length]
//!       | 0xff      fingerprint:u64 extent
//! ```

use sealdex_segment::format::cipher::BlockCipher;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::envelope::Cipher;
use crate::keys::{Keys, Purpose};
use crate::segment::ciphers::Keyword;

/// The most words of a phrase that has a list.
pub const MAX_PHRASE_WORDS: usize = 4;
/// The most characters of a prefix that has a list.
pub const MAX_PREFIX_CHARACTERS: usize = 6;
/// The lengths in characters of the prefixes whose words are listed.
pub const STEM_LENGTHS: [usize; 3] = [1, 3, MAX_PREFIX_CHARACTERS];
/// Ends each word of a name or a list. It is not UTF-8.
pub const WORD_END: u8 = 0xff;
/// A list of at most this padded size is part of its entry.
pub const MAX_INLINE_BYTES: usize = 80;
/// No keyword starts with this byte, because it is not UTF-8.
const NAME_START: u8 = 0xfe;
const HAS_EXTENT: u8 = 0xff;
pub const WELL_FORMED: &str = "a text list was encoded here or authenticated";

/// What a list holds. With some words, it names the list.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum ListKind {
    /// Where a phrase of one or more words starts.
    Positions,
    /// The ordinals of the documents with a common phrase, or with a long word.
    Documents,
    /// The ordinals of the documents with a word that has a prefix.
    PrefixDocuments,
    /// The words that start with a stem, without it.
    Expansions,
    /// How near two very common words are in each document.
    Distances,
    /// One of the copies of a word's positions. Only its name has this kind.
    WordCopy,
    /// No list: the name selects the copies that a query reads.
    QueryWords,
}

/// Returns the digest of a list's name, which is the same in every segment.
pub(in crate::segment) fn digest_name(
    keys: &Keys,
    kind: ListKind,
    words: &[impl AsRef<str>],
) -> Keyword {
    let mut name = SmallVec::<[u8; 64]>::from_slice(&[NAME_START, kind as u8]);
    for word in words {
        name.extend_from_slice(word.as_ref().as_bytes());
        name.push(WORD_END);
    }
    keys.digest_keyword(&name).into()
}

/// Returns the first `character_count` characters of `word`, if it has that many.
pub fn get_prefix(word: &str, character_count: usize) -> Option<&str> {
    let (offset, last) = word.char_indices().nth(character_count - 1)?;
    Some(&word[..offset + last.len_utf8()])
}

/// Identifies a list in one segment.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct EntryKey {
    /// Orders the entries. It is not stored.
    pub hash: u32,
    pub fingerprint: [u8; 8],
}

/// The keys of one segment's text lists.
pub(in crate::segment) struct TextCiphers {
    pub keys: Keys,
    pub name: BlockCipher,
    pub block: Cipher,
}

impl TextCiphers {
    pub fn new(keys: &Keys, segment_id: &[u8; 16]) -> Self {
        let name_key = keys.derive_key(Purpose::TextName, segment_id);
        Self {
            keys: keys.clone(),
            name: BlockCipher::new(name_key.as_bytes().first_chunk().expect("a key has 32 bytes")),
            block: Cipher::new(keys, Purpose::TextBlock, segment_id),
        }
    }

    pub fn derive_entry_key(&self, digest: Keyword) -> EntryKey {
        let bits = self.name.encrypt_block(digest.0);
        EntryKey { hash: (bits >> 64) as u32, fingerprint: (bits as u64).to_le_bytes() }
    }
}

/// Locates a list in the heap, which follows the dictionary.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Extent {
    pub offset: usize,
    /// Includes the padding.
    pub length: usize,
    /// Each partition of the list covers `2^partition_bits` values.
    pub partition_bits: u8,
}

pub enum EntryValue<'a> {
    /// The list, which is not empty, without padding.
    Inline(&'a [u8]),
    Stored(Extent),
}

impl EntryValue<'_> {
    pub fn append_entry(&self, key: EntryKey, output: &mut Vec<u8>) {
        let mut buffer = [0; 32];
        let (tag, value) = match self {
            Self::Inline(list) => (list.len() as u8, *list),
            Self::Stored(extent) => {
                (HAS_EXTENT, &*postcard::to_slice(extent, &mut buffer).expect("an extent fits"))
            }
        };
        output.push(tag);
        output.extend_from_slice(&key.fingerprint);
        output.extend_from_slice(value);
    }
}

/// Searches one `block` of the dictionary, which ends with zeros.
pub fn find_entry(mut block: &[u8], key: EntryKey) -> Option<EntryValue<'_>> {
    loop {
        let tag = *block.split_off_first().filter(|&&tag| tag != 0)?;
        let fingerprint = block.split_off(..key.fingerprint.len()).expect(WELL_FORMED);
        let value = if tag == HAS_EXTENT {
            let extent;
            (extent, block) = postcard::take_from_bytes(block).expect(WELL_FORMED);
            EntryValue::Stored(extent)
        } else {
            EntryValue::Inline(block.split_off(..usize::from(tag)).expect(WELL_FORMED))
        };
        if fingerprint == key.fingerprint {
            return Some(value);
        }
    }
}
