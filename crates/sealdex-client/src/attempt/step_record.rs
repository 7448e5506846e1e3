//! Encrypts what a step of a request did into its request ID and fingerprint, so that the
//! other attempts with the same idempotency key can read it from the log.

use sealdex_protocol::chain::AppliedRequest;
use sealdex_protocol::ids::RequestId;
use sealdex_protocol::limits::MAX_MATCH_BATCH_DOCUMENTS;
use sealdex_scheme::keys::DocumentHash;

use super::digest::RequestDigest;

const PREFIX_BITS: u32 = 52;
const COUNT_BITS: u32 = 11;
/// A fingerprint has 8 bits of the final command's ID, which spare a reader most decryptions, a
/// nonce, and a tag.
const NONCE_BITS: u32 = 12;
const TAG_BITS: u32 = 44;
const _: () = assert!(MAX_MATCH_BATCH_DOCUMENTS < 1 << COUNT_BITS);

/// What a step logs.
#[derive(Clone, Copy)]
pub(crate) enum StepPayload {
    Matches(StepRecord),
    /// Bits that only the step's caller interprets. They describe its whole command.
    Opaque(u128),
}

impl From<StepRecord> for StepPayload {
    fn from(record: StepRecord) -> Self {
        Self::Matches(record)
    }
}

impl From<u128> for StepPayload {
    fn from(bits: u128) -> Self {
        Self::Opaque(bits)
    }
}

impl From<StepPayload> for u128 {
    fn from(payload: StepPayload) -> Self {
        match payload {
            StepPayload::Matches(record) => record.into(),
            StepPayload::Opaque(bits) => bits,
        }
    }
}

/// The matches of one step of a change by query, which are consecutive in the order of their hashes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct StepRecord {
    /// See [`get_step_prefix`].
    pub first_prefix: u64,
    pub last_prefix: u64,
    pub match_count: u16,
    pub change_count: u16,
    /// Whether all matches before `first_prefix` were done before this step.
    pub follows_earlier_matches: bool,
}

impl From<StepRecord> for u128 {
    fn from(record: StepRecord) -> Self {
        let fields = [
            (record.first_prefix, PREFIX_BITS),
            (record.last_prefix, PREFIX_BITS),
            (record.match_count.into(), COUNT_BITS),
            (record.change_count.into(), COUNT_BITS),
            (record.follows_earlier_matches.into(), 1),
        ];
        fields.iter().rfold(0, |high, &(value, bits)| high << bits | u128::from(value))
    }
}

impl From<u128> for StepRecord {
    fn from(mut plaintext: u128) -> Self {
        let mut read_field = |bits: u32| {
            let value = plaintext % (1 << bits);
            plaintext >>= bits;
            value as u64
        };
        Self {
            first_prefix: read_field(PREFIX_BITS),
            last_prefix: read_field(PREFIX_BITS),
            match_count: read_field(COUNT_BITS) as u16,
            change_count: read_field(COUNT_BITS) as u16,
            follows_earlier_matches: read_field(1) == 1,
        }
    }
}

/// Returns the part of `hash` that a [`StepRecord`] holds.
pub(crate) fn get_step_prefix(hash: DocumentHash) -> u64 {
    (hash.0 >> (128 - PREFIX_BITS)) as u64
}

/// The key of the steps of the request with `digest` and the final command `final_id`.
#[derive(Clone, Copy)]
pub(super) struct StepCipher {
    pub digest: RequestDigest,
    pub final_id: RequestId,
}

impl StepCipher {
    /// Returns a request ID and a fingerprint. The fingerprint is a synthetic IV.
    pub fn encrypt_record(&self, plaintext: u128) -> (RequestId, u64) {
        let nonce = rand::random_range(0..1 << NONCE_BITS);
        let header = u64::from(self.final_id.0[0]) << NONCE_BITS | nonce;
        let fingerprint = self.compute_fingerprint(header, plaintext);
        (RequestId((plaintext ^ self.compute_mask(fingerprint)).to_le_bytes()), fingerprint)
    }

    /// Returns `None` if `request` is not a step of this request.
    pub fn decrypt_record(&self, request: &AppliedRequest) -> Option<u128> {
        let header = request.fingerprint >> TAG_BITS;
        if header >> NONCE_BITS != u64::from(self.final_id.0[0]) {
            return None;
        }
        let plaintext = u128::from_le_bytes(request.id.0) ^ self.compute_mask(request.fingerprint);
        (self.compute_fingerprint(header, plaintext) == request.fingerprint).then_some(plaintext)
    }

    fn compute_fingerprint(&self, header: u64, plaintext: u128) -> u64 {
        header << TAG_BITS | (self.hash_input(0, header, plaintext) % (1 << TAG_BITS)) as u64
    }

    fn compute_mask(&self, fingerprint: u64) -> u128 {
        self.hash_input(1, fingerprint, 0)
    }

    fn hash_input(&self, domain: u8, header: u64, body: u128) -> u128 {
        let mut hasher = blake3::Hasher::new_keyed(&self.digest.0);
        hasher.update(&[domain]).update(&self.final_id.0);
        hasher.update(&header.to_le_bytes()).update(&body.to_le_bytes());
        u128::from_le_bytes(*hasher.finalize().as_bytes().first_chunk().expect("32 bytes"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn record_is_readable_only_for_its_request() {
        let cipher = StepCipher { digest: RequestDigest([1; 32]), final_id: RequestId([2; 16]) };
        let record = StepRecord {
            first_prefix: 5,
            last_prefix: get_step_prefix(DocumentHash(u128::MAX)),
            match_count: MAX_MATCH_BATCH_DOCUMENTS as u16,
            change_count: 1999,
            follows_earlier_matches: true,
        };
        let (id, fingerprint) = cipher.encrypt_record(record.into());
        let request = AppliedRequest { id, fingerprint, index: 1 };
        assert_eq!(cipher.decrypt_record(&request).map(StepRecord::from), Some(record));
        let other_request = StepCipher { digest: RequestDigest([3; 32]), ..cipher };
        assert_eq!(other_request.decrypt_record(&request), None);
    }
}
