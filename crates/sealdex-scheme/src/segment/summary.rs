//! The summary: what a client keeps in memory about a segment.

use sealdex_segment::format::layout::Header;
use serde::{Deserialize, Serialize};

use super::counts::KeywordCounts;
use super::cross_tags::TableShape;
use super::pair_rule::PairRule;
use crate::envelope::{AuthenticationError, decrypt_message, encrypt_message, get_message_length};
use crate::keys::{Keys, Purpose};

/// Bounds the encoded size of every field but `counts`.
const FIXED_BYTES: usize = 512;

#[derive(Serialize, Deserialize)]
pub(super) struct Summary {
    pub document_count: u32,
    pub dimensions: Dimensions,
    pub pair_rule: PairRule,
    /// The salt of each partition of the cross-tag table.
    pub salts: Vec<u16>,
    pub counts: KeywordCounts,
}

/// The sizes that a file shows. [`Header`] describes them.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Dimensions {
    pub pair_count: u32,
    pub heap_bytes: u32,
    pub unit_bytes: u32,
    pub table: TableShape,
}

impl Dimensions {
    /// Returns the space in the summary for keyword counts.
    pub fn get_count_allowance(&self) -> usize {
        let pair_count = self.pair_count as usize;
        4096 + (pair_count / 2).min(65_536 + pair_count / 32)
    }

    pub fn create_header(&self, segment_id: [u8; 16]) -> Header {
        let Self { pair_count, heap_bytes, unit_bytes, table } = *self;
        Header {
            segment_id,
            summary_bytes: get_message_length(self.count_summary_bytes()) as u32,
            pair_count,
            heap_bytes,
            unit_bytes,
            cell_count: table.partition_count * table.partition_cells,
            window_bits: table.window_bits,
        }
    }

    fn count_summary_bytes(&self) -> usize {
        FIXED_BYTES + self.get_count_allowance()
    }
}

impl Summary {
    /// Returns a ciphertext whose size depends on the padded pair count only.
    pub fn encrypt(&self, keys: &Keys, segment_id: &[u8; 16]) -> Vec<u8> {
        let mut plaintext = postcard::to_stdvec(self).expect("a summary is serializable");
        let padded_length = self.dimensions.count_summary_bytes();
        assert!(plaintext.len() <= padded_length, "a summary exceeds {padded_length} bytes");
        plaintext.resize(padded_length, 0);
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
