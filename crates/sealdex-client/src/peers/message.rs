//! The messages between gateways, and their encryption.
//!
//! Mutual TLS shows which certificate is at the other end. The encryption shows that it has the
//! master key of the current epoch, and pads each message to a power of two.

use bytes::Bytes;
use sealdex_protocol::{KeyFingerprint, codec};
use sealdex_scheme::envelope::{decrypt_message, encrypt_with_padding, pad_length};
use sealdex_scheme::keys::{Keys, Purpose};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{Error, Result};

/// The length of the prefix of a ciphertext that has its random salt.
const SALTED_PREFIX_BYTES: usize = 17;
const MIN_PADDED_BYTES: usize = 1 << 10;
/// A longer message has one of eight sizes in each power of two.
const MAX_PADDED_BYTES: usize = 1 << 20;
/// Is added to the power of two, so that a header does not double a value that is padded already.
const HEADER_ALLOWANCE_BYTES: usize = 256;

/// A request that one gateway answers for another.
pub trait PeerRequest: Serialize + DeserializeOwned + Send + 'static {
    /// Selects the handler. A released name keeps its encodings.
    const METHOD: &'static str;
    /// What the handler returns.
    type Reply: Serialize + DeserializeOwned + Send;
}

/// Identifies a call among those of all gateways.
pub(super) type CallId = (KeyFingerprint, u64);

/// Precedes the encoded request.
#[derive(Serialize, Deserialize)]
pub(super) enum Header {
    Call { id: CallId, method: String, timeout_ms: u64 },
    Cancel(CallId),
}

/// Why a handler has no reply.
#[derive(Serialize, Deserialize)]
pub(super) struct Failure {
    is_overloaded: bool,
    reason: String,
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        match error {
            Error::Overloaded { reason } => Self { is_overloaded: true, reason },
            Error::Unavailable { reason } => Self { is_overloaded: false, reason },
            error => Self { is_overloaded: false, reason: error.to_string() },
        }
    }
}

impl From<Failure> for Error {
    fn from(Failure { is_overloaded, reason }: Failure) -> Self {
        if is_overloaded { Self::Overloaded { reason } } else { Self::Unavailable { reason } }
    }
}

fn pad_message_length(length: usize) -> usize {
    match length.saturating_sub(HEADER_ALLOWANCE_BYTES) {
        rest @ ..=MAX_PADDED_BYTES => {
            HEADER_ALLOWANCE_BYTES + rest.max(MIN_PADDED_BYTES).next_power_of_two()
        }
        _ => pad_length(length),
    }
}

fn encrypt_peer_message(keys: &Keys, associated: &[u8], plaintext: &[u8]) -> Bytes {
    encrypt_with_padding(keys, Purpose::PeerMessage, associated, plaintext, pad_message_length)
        .into()
}

/// Only `recipient` accepts the result.
pub(super) fn encrypt_request(
    keys: &Keys,
    recipient: KeyFingerprint,
    header: &Header,
    request: &impl Serialize,
) -> Bytes {
    let plaintext = codec::encode(&(header, request));
    encrypt_peer_message(keys, &recipient.0, &plaintext)
}

/// Returns the header and the encoded request.
pub(super) fn decrypt_request(
    keys: &Keys,
    recipient: KeyFingerprint,
    message: &[u8],
) -> Result<(Header, Bytes)> {
    let plaintext =
        Bytes::from(decrypt_message(keys, Purpose::PeerMessage, &recipient.0, message)?);
    let mut rest = &plaintext[..];
    let header = codec::decode_next(&mut rest)?;
    Ok((header, plaintext.slice_ref(rest)))
}

/// Binds `reply`, an encoded `Result<Reply, Failure>`, to the ciphertext `request`.
pub(super) fn encrypt_reply(keys: &Keys, request: &[u8], reply: &[u8]) -> Bytes {
    encrypt_peer_message(keys, &request[..SALTED_PREFIX_BYTES], reply)
}

pub(super) fn decrypt_reply<T: DeserializeOwned>(
    keys: &Keys,
    request: &[u8],
    reply: &[u8],
) -> Result<T> {
    let plaintext =
        decrypt_message(keys, Purpose::PeerMessage, &request[..SALTED_PREFIX_BYTES], reply)?;
    Ok(codec::decode::<Result<T, Failure>>(&plaintext)??)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::MasterKey;

    #[test]
    fn requests_and_replies_have_one_size_in_each_power_of_two() {
        let (keys, recipient) =
            (Keys::new(&MasterKey::from_bytes([7; 32]), [1; 16]), KeyFingerprint([2; 16]));
        let mut sizes = BTreeSet::new();
        for length in (0..=1 << 16).step_by(200) {
            let value = Bytes::from(vec![1; length]);
            let request =
                encrypt_request(&keys, recipient, &Header::Cancel((recipient, 0)), &value);
            let reply = encrypt_reply(&keys, &request, &codec::encode(&Ok::<_, Failure>(&value)));
            assert_eq!(decrypt_reply::<Bytes>(&keys, &request, &reply).unwrap(), value);
            sizes.extend([request.len(), reply.len()]);
        }
        assert_eq!(sizes.len(), (10..=16).count(), "{sizes:?}");
    }
}
