//! The bytes of a content: frames that are compressed, padded and encrypted independently.

use std::ops::Range;

use bytes::Bytes;
use sealdex_protocol::pack::Address;
use sealdex_scheme::content_cipher::ContentKey;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::compression::{compress_bytes, decompress_bytes};
use crate::error::{Error, Result};

/// The bytes of a content in each frame but the last. An incompressible frame is padded to 4 MiB.
pub(crate) const FRAME_BYTES: usize = (4 << 20) - 1024;

/// What a record stores of a content that is in packs.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct PackedContent {
    pub address: Address,
    /// Before compression.
    pub length: u64,
    /// The stored bytes of each frame.
    pub frame_lengths: SmallVec<[u32; 2]>,
    pub key: ContentKey,
    /// The ID that a released format gave the content. Its version may depend on that.
    pub content_id: Option<u64>,
}

impl PackedContent {
    /// Returns an empty content at `address`, with a new key.
    pub fn new(address: Address) -> Self {
        let (frame_lengths, key) = (SmallVec::new(), ContentKey::generate());
        Self { address, length: 0, frame_lengths, key, content_id: None }
    }

    pub fn get_addresses(&self) -> Range<Address> {
        self.address..self.get_frame_start(self.frame_lengths.len())
    }

    pub fn get_frame_addresses(&self, index: usize) -> Range<Address> {
        self.get_frame_start(index)..self.get_frame_start(index + 1)
    }

    fn get_frame_start(&self, index: usize) -> Address {
        self.address.add_bytes(self.frame_lengths[..index].iter().copied().map(u64::from).sum())
    }

    /// Reverses [`encode_frame`].
    pub fn decode_frame(&self, index: usize, ciphertext: &[u8]) -> Result<Bytes> {
        let padded = self.key.decrypt_frame(index, ciphertext)?;
        let length = FRAME_BYTES.min(self.length as usize - index * FRAME_BYTES);
        let compressed_length = zstd::zstd_safe::find_frame_compressed_size(&padded).ok();
        let bytes = compressed_length.and_then(|end| decompress_bytes(&padded[..end], length).ok());
        bytes.filter(|bytes| bytes.len() == length).map(Bytes::from).ok_or_else(|| Error::Corrupt {
            reason: format!("frame {index} of a content does not have its {length} bytes"),
        })
    }
}

/// Compresses, pads and encrypts at most [`FRAME_BYTES`].
pub(super) fn encode_frame(key: &ContentKey, index: usize, bytes: &[u8]) -> Bytes {
    let mut frame = compress_bytes(bytes);
    key.encrypt_frame(index, &mut frame);
    frame.into()
}

/// A content that is ready to be stored, and has no address yet.
pub(crate) struct EncodedContent {
    pub(super) frames: SmallVec<[Bytes; 1]>,
    content: PackedContent,
}

impl EncodedContent {
    pub fn encode(bytes: &[u8]) -> Self {
        let mut content = PackedContent::new(Address::MIN);
        let chunks = bytes.chunks(FRAME_BYTES).enumerate();
        let frames: SmallVec<[Bytes; 1]> =
            chunks.map(|(index, chunk)| encode_frame(&content.key, index, chunk)).collect();
        content.length = bytes.len() as u64;
        content.frame_lengths = frames.iter().map(|frame| frame.len() as u32).collect();
        Self { frames, content }
    }

    /// Returns the content whose frames are stored from `address` on.
    pub(super) fn locate_at(&self, address: Address) -> PackedContent {
        PackedContent { address, ..self.content.clone() }
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngCore, SeedableRng};
    use sealdex_scheme::envelope::pad_length;

    use super::*;

    #[test]
    fn frames_are_compressed_padded_and_bound_to_their_key_and_index() {
        let mut bytes = vec![b'a'; 2 * FRAME_BYTES + 1000];
        rand::rngs::StdRng::seed_from_u64(1).fill_bytes(&mut bytes[..FRAME_BYTES]);
        let encoded = EncodedContent::encode(&bytes);
        let frames = encoded.frames.clone();
        let content = encoded.locate_at(Address::MIN);
        assert_eq!(content.frame_lengths[..], [4 << 20, 256, 256]);
        for (index, expected) in bytes.chunks(FRAME_BYTES).enumerate() {
            assert!(content.decode_frame(index, &frames[index]).unwrap() == expected);
        }
        assert!(content.decode_frame(1, &frames[2]).is_err());
        assert!(content.decode_frame(0, &EncodedContent::encode(&bytes).frames[0]).is_err());
        for length in [300, 5000, 70_000] {
            let stored_length = EncodedContent::encode(&bytes[..length]).frames[0].len();
            assert_eq!(pad_length(stored_length), stored_length);
        }
    }
}
