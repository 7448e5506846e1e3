//! Where the contents of a record are.
//!
//! ```text
//! content_location = [TEXT_MARKER location] location
//! ```

use bytes::Bytes;
use sealdex_protocol::codec;
use serde::{Deserialize, Serialize};

use crate::cluster::Extents;
use crate::error::Result;
use crate::packs::PackedContent;

/// Contents up to this size stay in the record when it is stored in an object.
const MAX_INLINE_CONTENT_BYTES: usize = 256;
/// The first byte of an encoded [`ContentLocation::Inline`].
const INLINE_VARIANT: u8 = 0;
/// The first byte of no encoded [`ContentLocation`].
const TEXT_MARKER: u8 = 0x7f;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum ContentLocation {
    Inline(Bytes),
    /// Only released formats create this, and merges move it into packs. `content_id` is random.
    Stored {
        content_id: u64,
        extents: Extents,
    },
    Packed(PackedContent),
}

impl ContentLocation {
    /// Returns the size of the content before compression.
    pub fn get_length(&self) -> u64 {
        match self {
            Self::Inline(bytes) => bytes.len() as u64,
            Self::Stored { extents, .. } => extents.get_length(),
            Self::Packed(content) => content.length,
        }
    }

    /// Returns what identifies a content without a hash, wherever it has moved. An inline one has none.
    pub fn get_content_id(&self) -> Option<u64> {
        match self {
            Self::Inline(_) => None,
            Self::Stored { content_id, .. } => Some(*content_id),
            Self::Packed(content) => Some(content.content_id.unwrap_or_else(|| {
                let hash = blake3::hash(&codec::encode(&content.key));
                u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("32 bytes"))
            })),
        }
    }

    /// Returns the content if it is inline, but too large to stay so.
    pub fn get_oversized_bytes(&self) -> Option<&Bytes> {
        match self {
            Self::Inline(bytes) if bytes.len() > MAX_INLINE_CONTENT_BYTES => Some(bytes),
            _ => None,
        }
    }

    /// `rest` is a suffix of `buffer`, which an inline content then shares.
    fn decode_next(buffer: &Bytes, rest: &mut &[u8]) -> Result<Self> {
        if rest.first() != Some(&INLINE_VARIANT) {
            return Ok(codec::decode_next(rest)?);
        }
        let (_, bytes): (u8, &[u8]) = codec::decode_next(rest)?;
        Ok(Self::Inline(buffer.slice_ref(bytes)))
    }
}

#[derive(Clone)]
pub(crate) struct Contents {
    /// The document's text, or the bytes of its file.
    pub body: ContentLocation,
    /// The readable text that was extracted from the file.
    pub text: Option<ContentLocation>,
}

impl Contents {
    pub fn into_locations(self) -> impl Iterator<Item = ContentLocation> {
        std::iter::once(self.body).chain(self.text)
    }

    pub(super) fn encode_into(&self, bytes: &mut Vec<u8>) {
        if let Some(text) = &self.text {
            codec::encode_into(&(TEXT_MARKER, text), bytes);
        }
        codec::encode_into(&self.body, bytes);
    }

    /// Advances `rest`, which is a suffix of `buffer`, past the contents.
    pub(super) fn decode_next(buffer: &Bytes, rest: &mut &[u8]) -> Result<Self> {
        let mut text = None;
        if let [TEXT_MARKER, after_marker @ ..] = rest {
            *rest = after_marker;
            text = Some(ContentLocation::decode_next(buffer, rest)?);
        }
        Ok(Self { body: ContentLocation::decode_next(buffer, rest)?, text })
    }
}
