//! The summary: the dimensions that a client needs to address a segment.

use sealdex_segment::format::layout::Header;
use serde::{Deserialize, Serialize};

use super::attachment::{SECTION_COUNT, count_encrypted_bytes};
use super::cross_tags::TableShape;
use crate::envelope::{AuthenticationError, decrypt_message, encrypt_message, get_message_length};
use crate::keys::{Keys, Purpose};

/// Bounds the size of an encoded summary, which is padded to it.
const SUMMARY_BYTES: usize = 248;

/// Format 8 ends after the second of `section_ends`, so its padding gives later fields the value 0.
#[derive(Serialize, Deserialize)]
pub(super) struct Summary {
    pub document_count: u32,
    pub dimensions: Dimensions,
    /// The size of the overflow list of the cross-tags, which starts the resident index's appendix.
    pub overflow_bytes: usize,
    /// The end of each section in the attachment's plaintext, or 0 if the format lacks it.
    pub section_ends: [usize; SECTION_COUNT],
    /// The number of formats since format 8.
    pub format_increment: u32,
    /// The generation of the resident set that the segment follows.
    pub resident_generation: u32,
}

/// The padded sizes of a file. [`Header`] shows all but the columns and `table`.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Dimensions {
    pub entry_count: u32,
    pub heap_pages: u32,
    pub column_count: u32,
    /// Whether the columns hold resident x-terms too.
    pub has_resident_columns: bool,
    pub table: TableShape,
    /// The buckets of `table`, and filler that no probe reads.
    pub bucket_count: u32,
    /// The size of the resident index before its encryption.
    pub resident_bytes: u32,
    pub text_block_count: u32,
}

impl Dimensions {
    pub fn create_header(&self, version: u32, segment_id: [u8; 16]) -> Header {
        Header {
            version,
            segment_id,
            summary_bytes: get_message_length(SUMMARY_BYTES) as u32,
            entry_count: self.entry_count,
            heap_pages: self.heap_pages,
            bucket_count: self.bucket_count,
            attachment_bytes: count_encrypted_bytes(self.resident_bytes as usize) as u32,
            text_block_count: self.text_block_count,
        }
    }
}

impl Summary {
    pub const FIRST_FORMAT: u32 = 8;

    pub fn get_format(&self) -> u32 {
        Self::FIRST_FORMAT + self.format_increment
    }

    /// Returns a ciphertext of a fixed size.
    pub fn encrypt(&self, keys: &Keys, segment_id: &[u8; 16]) -> Vec<u8> {
        let mut plaintext = [0; SUMMARY_BYTES];
        postcard::to_slice(self, &mut plaintext).expect("a summary fits SUMMARY_BYTES");
        encrypt_message(keys, Purpose::Summary, segment_id, &plaintext)
    }

    pub fn decrypt(
        keys: &Keys,
        segment_id: &[u8; 16],
        ciphertext: &[u8],
    ) -> Result<Self, AuthenticationError> {
        let plaintext = decrypt_message(keys, Purpose::Summary, segment_id, ciphertext)?;
        postcard::from_bytes(&plaintext).map_err(|_| AuthenticationError)
    }
}
