//! The summary: what a client keeps in memory about a segment.

use serde::{Deserialize, Serialize};

use super::FENCE_INTERVAL;
use super::counts::KeywordCounts;
use super::id_table::LongIds;
use super::pair_rule::PairRule;
use crate::envelope::{AuthenticationError, decrypt_message, encrypt_message};
use crate::keys::{Keys, Purpose};

/// Bounds the encoded size of a long ID's ordinal and length.
pub(super) const LONG_ID_OVERHEAD_BYTES: usize = 8;
/// Bounds the encoded size of a fence.
const FENCE_BYTES: usize = 10;
/// Bounds the encoded size of the scalar fields and of the lengths of `fences` and `long_ids`.
const FIXED_BYTES: usize = 64;

#[derive(Serialize, Deserialize)]
pub(super) struct Summary {
    pub document_count: u32,
    pub slot_count: u32,
    /// The padded pair count.
    pub pair_count: u32,
    /// The size of an ID cell without its tag.
    pub id_text_bytes: usize,
    pub lookup_seed: u32,
    pub pair_rule: PairRule,
    pub fences: Vec<u64>,
    pub long_ids: LongIds,
    pub counts: KeywordCounts,
}

/// Returns the space that `long_ids` and `counts` share.
fn count_shared_bytes(pair_count: u32) -> usize {
    let pair_count = pair_count as usize;
    4096 + (pair_count / 2).min(65_536 + pair_count / 32)
}

/// Returns the space for long IDs in the summary of a segment of `pair_count` padded pairs.
pub(super) fn get_long_id_allowance(pair_count: u32) -> usize {
    count_shared_bytes(pair_count) / 2
}

/// Returns the space that `long_ids` leave for keyword counts.
pub(super) fn get_count_allowance(pair_count: u32, long_ids: &LongIds) -> usize {
    let lengths = long_ids.iter().map(|(_, id)| id.len() + LONG_ID_OVERHEAD_BYTES);
    count_shared_bytes(pair_count) - FIXED_BYTES - lengths.sum::<usize>()
}

impl Summary {
    /// Returns a ciphertext whose size depends on the padded counts only.
    pub fn encrypt(&self, keys: &Keys, segment_id: &[u8; 16]) -> Vec<u8> {
        let mut plaintext = postcard::to_stdvec(self).expect("a summary is serializable");
        let fence_count = self.slot_count.div_ceil(FENCE_INTERVAL) as usize;
        let padded_length = count_shared_bytes(self.pair_count) + fence_count * FENCE_BYTES;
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
