//! The last bytes of a segment's file, which vouch for all the others.
//!
//! Anyone can recompute a block's checksum. With the trailer, a server checks that its file has the
//! hash, and a gateway checks that a gateway has tagged that hash.

pub use blake3::Hasher as SegmentHasher;

use crate::chain::Digest;

/// The size of a trailer, which is that of a segment's block.
pub const TRAILER_BYTES: usize = 64;
const MAGIC: &[u8; 8] = b"SDEXHASH";

/// The hash of a segment, and its tag.
#[derive(Clone, Copy)]
pub struct SegmentTrailer {
    /// Covers the bytes before the trailer.
    pub hash: Digest,
    /// Binds `hash` to the segment's ID.
    pub tag: [u8; TRAILER_BYTES - MAGIC.len() - blake3::OUT_LEN],
}

impl SegmentTrailer {
    /// Returns the [`TRAILER_BYTES`] of the trailer.
    pub fn to_bytes(self) -> Vec<u8> {
        [&MAGIC[..], &self.hash.0, &self.tag].concat()
    }

    /// Returns `None` for the last block of a segment that an earlier release wrote.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (hash, tag) = bytes.strip_prefix(MAGIC)?.split_first_chunk()?;
        Some(Self { hash: Digest(*hash), tag: tag.try_into().ok()? })
    }

    /// Whether the bytes that `hasher` has received have the trailer's hash.
    pub fn matches_hasher(&self, hasher: &SegmentHasher) -> bool {
        hasher.finalize() == self.hash.0
    }
}
