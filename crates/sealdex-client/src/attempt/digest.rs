//! Identifies a request by its content, in a way that only gateways can compare.

use sealdex_protocol::ids::RequestId;

/// A keyed hash of what a request asks for. It is equal in all attempts, and servers never see it.
#[derive(Clone, Copy)]
pub struct RequestDigest(pub(super) [u8; 32]);

/// Whether readers may refuse a command after the servers have accepted it.
///
/// The two kinds have different fingerprints. Otherwise a retry without a guard, as after the
/// release of the last hold, would take a refused update for its own success.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Guard {
    Absent,
    Present,
}

impl RequestDigest {
    /// Returns the hash, which may be stored only encrypted.
    pub(crate) fn into_bytes(self) -> [u8; 32] {
        self.0
    }

    /// Returns the fingerprint of each [`Guard`]. They depend on `request_id`, so servers cannot
    /// tell that two requests are equal.
    pub(super) fn compute_fingerprints(&self, request_id: RequestId) -> [u64; 2] {
        let hash = blake3::keyed_hash(&self.0, &request_id.0);
        std::array::from_fn(|index| u64::from_le_bytes(hash.as_bytes().as_chunks().0[index]))
    }
}
