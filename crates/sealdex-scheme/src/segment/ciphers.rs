//! The keys of one segment, and every PRF that the builder and the reader must agree on.
//!
//! A keyword enters a PRF as its digest, which is secret and uniformly random. So XORing a small
//! counter into it gives distinct inputs, except with negligible
//! probability, and every PRF costs one AES block.

use bytemuck::cast;
use sealdex_segment::format::cipher::{BATCH_BLOCKS, BlockCipher, PublicHash};
use wide::u32x4;

use crate::keys::{Keys, KeywordDigest, Purpose, SecretKey};

/// The bit of a posting, above its ordinal, that marks it as padding.
pub(super) const IS_PADDING: u32 = 1 << 23;

pub(super) struct SegmentCiphers {
    pub token: BlockCipher,
    pub posting: BlockCipher,
    pub cross_tag: BlockCipher,
    pub public_hash: PublicHash,
    /// The only cipher that all segments of a cluster share.
    pub column_choice: BlockCipher,
    /// The PRF of the statements of tags.
    pub tag: BlockCipher,
    /// Encrypts the buckets of the cross-tag table.
    pub bucket: BlockCipher,
    pub randomness: BlockCipher,
}

impl SegmentCiphers {
    pub fn new(keys: &Keys, segment_id: &[u8; 16]) -> Self {
        let create_cipher = |key: &SecretKey| {
            BlockCipher::new(key.as_bytes().first_chunk().expect("a key has 32 bytes"))
        };
        let derive_cipher = |purpose| create_cipher(&keys.derive_key(purpose, segment_id));
        Self {
            token: derive_cipher(Purpose::ListToken),
            posting: derive_cipher(Purpose::Posting),
            cross_tag: derive_cipher(Purpose::CrossTag),
            public_hash: PublicHash::new(segment_id),
            column_choice: create_cipher(keys.get_column_key()),
            tag: derive_cipher(Purpose::ListTag),
            bucket: derive_cipher(Purpose::CrossTagBucket),
            randomness: derive_cipher(Purpose::SegmentRandomness),
        }
    }
}

/// A keyword digest as an AES block. Its low alignment keeps the state of a search small.
#[repr(Rust, packed(4))]
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Keyword(pub u128);

impl From<KeywordDigest> for Keyword {
    #[inline]
    fn from(digest: KeywordDigest) -> Self {
        Self(digest.to_integer())
    }
}

impl From<Keyword> for KeywordDigest {
    fn from(Keyword(integer): Keyword) -> Self {
        Self(integer.to_le_bytes())
    }
}

impl Keyword {
    /// The input of `token` for this keyword's posting list.
    pub fn get_list_input(self) -> u128 {
        self.0
    }

    /// The input of `token` for the rotation of this s-term's columns.
    #[inline]
    pub fn get_rotation_input(self) -> u128 {
        self.xor_counter(1)
    }

    /// The input of `token` for this s-term's `column`, before the rotation.
    #[inline]
    pub fn get_column_input(self, column: u32) -> u128 {
        self.xor_counter(2 + column)
    }

    /// The input of `posting` for the pad of the posting at `position`.
    #[inline]
    pub fn get_pad_input(self, position: u32) -> u128 {
        self.xor_counter(position)
    }

    /// The input of `column_choice` for block `block_index` of this s-term's choices.
    #[inline]
    pub fn get_choice_input(self, block_index: usize) -> u128 {
        self.xor_counter(block_index as u32)
    }

    /// The input of `cross_tag` for the document `ordinal`, if no document has this keyword.
    #[inline]
    pub fn get_cross_tag_input(self, ordinal: u32) -> u128 {
        self.xor_counter(ordinal)
    }

    /// Returns `self.0 ^ counter`. In a vector register that takes one store instead of two, and AES
    /// can load it without a stall.
    #[inline(always)]
    fn xor_counter(self, counter: u32) -> u128 {
        cast(cast::<_, u32x4>(self.0) ^ u32x4::from([counter, 0, 0, 0]))
    }
}

/// Calls `visit` with the index and the encryption of each of `inputs`, which are many.
#[inline(always)]
pub(super) fn visit_encrypted(
    cipher: &BlockCipher,
    mut inputs: impl ExactSizeIterator<Item = u128>,
    mut visit: impl FnMut(usize, u128),
) {
    let mut buffer = [0; 4 * BATCH_BLOCKS];
    for start in (0..inputs.len()).step_by(buffer.len()) {
        let blocks = &mut buffer[..inputs.len().min(4 * BATCH_BLOCKS)];
        blocks.iter_mut().zip(&mut inputs).for_each(|(block, input)| *block = input);
        cipher.encrypt_blocks(blocks);
        (start..).zip(blocks).for_each(|(index, block)| visit(index, *block));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::keys::MasterKey;
    use crate::segment::text::names::TextCiphers;

    #[test]
    fn each_purpose_and_segment_has_its_own_key_except_the_column_choice() {
        let keys = &Keys::new(&MasterKey::from_bytes([5; 32]), [6; 16]);
        let mut blocks = BTreeSet::new();
        for segment_id in &[[1; 16], [2; 16]] {
            let SegmentCiphers {
                token,
                posting,
                cross_tag,
                public_hash: _,
                column_choice,
                tag,
                bucket,
                randomness,
            } = SegmentCiphers::new(keys, segment_id);
            let name = TextCiphers::new(keys, segment_id).name;
            let ciphers = [token, posting, cross_tag, column_choice, tag, bucket, randomness, name];
            blocks.extend(ciphers.map(|cipher| cipher.encrypt_block(0)));
        }
        assert_eq!(blocks.len(), 2 * 7 + 1);
    }
}
