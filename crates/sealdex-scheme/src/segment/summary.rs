//! The summary: the dimensions that a client needs to address a segment.

use sealdex_segment::format::layout::Header;
use serde::{Deserialize, Serialize};

use super::attachment::count_encrypted_bytes;
use super::cross_tags::TableShape;
use crate::envelope::{AuthenticationError, decrypt_message, encrypt_message, get_message_length};
use crate::keys::{Keys, Purpose};

/// Bounds the size of an encoded summary, which is padded to it.
const SUMMARY_BYTES: usize = 248;

#[derive(Serialize, Deserialize)]
pub(super) struct Summary {
    pub document_count: u32,
    pub dimensions: Dimensions,
    /// The size of the overflow list of the cross-tags, which starts the resident index's appendix.
    pub overflow_bytes: usize,
    /// The offset of the text lists' directory in the resident index.
    pub text_directory_start: usize,
    /// The size of the resident index without its padding.
    pub unpadded_resident_bytes: usize,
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
    pub fn create_header(&self, segment_id: [u8; 16]) -> Header {
        Header {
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
