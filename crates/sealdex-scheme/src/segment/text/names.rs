//! The names of text lists, and the keys that derive from them.

use sealdex_segment::format::cipher::BlockCipher;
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
/// No keyword starts with this byte, because it is not UTF-8.
const NAME_START: u8 = 0xfe;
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
    /// One of the copies of a word's positions. Only its digest has this kind.
    WordCopy,
    /// No list: the name selects the copies that a query reads.
    QueryWords,
}

/// Returns the first `character_count` characters of `word`, if it has that many.
pub fn get_prefix(word: &str, character_count: usize) -> Option<&str> {
    let (offset, last) = word.char_indices().nth(character_count - 1)?;
    Some(&word[..offset + last.len_utf8()])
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

    /// Returns the digest of a list's name, which gives its padding. It is the same in every segment
    /// of any format.
    pub fn digest_name(&self, kind: ListKind, words: &[impl AsRef<str>]) -> Keyword {
        let mut name = SmallVec::<[u8; 64]>::from_slice(&[NAME_START, kind as u8]);
        for word in words {
            name.extend_from_slice(word.as_ref().as_bytes());
            name.push(WORD_END);
        }
        self.keys.digest_keyword(&name).into()
    }

    /// Returns 128 pseudorandom bits for the list of `kind` whose words have `word_digests`.
    /// `copy_index` is 0 for a list without copies.
    ///
    /// A segment has a list for every few tokens, so this costs one AES block. The digests are secret
    /// and random, and distinct names give one of them coefficients that differ by 1 to 40. So two
    /// names have the same input with probability at most 2^-123.
    #[inline]
    pub fn encrypt_name(
        &self,
        kind: ListKind,
        copy_index: usize,
        word_digests: impl Iterator<Item = Keyword>,
    ) -> u128 {
        let sum =
            word_digests.fold(0_u128, |sum, digest| sum.wrapping_mul(3).wrapping_add(digest.0));
        self.name.encrypt_block(sum.wrapping_add((copy_index as u128) << 8 | kind as u128))
    }
}
