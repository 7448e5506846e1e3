//! The messages between gateways, and their encryption.
//!
//! Mutual TLS shows which certificate is at the other end. The encryption shows that it has the
//! master key of the current epoch, and pads each message to one of eight sizes in a power of two.

use bytes::Bytes;
use sealdex_protocol::{KeyFingerprint, codec};
use sealdex_scheme::envelope::{decrypt_message, encrypt_message};
use sealdex_scheme::keys::{Keys, Purpose};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{Error, Result};

/// The length of the prefix of a ciphertext that has its random salt.
const SALTED_PREFIX_BYTES: usize = 17;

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

/// Only `recipient` accepts the result.
pub(super) fn encrypt_request(
    keys: &Keys,
    recipient: KeyFingerprint,
    header: &Header,
    request: &impl Serialize,
) -> Bytes {
    let plaintext = codec::encode(&(header, request));
    encrypt_message(keys, Purpose::PeerMessage, &recipient.0, &plaintext).into()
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
    encrypt_message(keys, Purpose::PeerMessage, &request[..SALTED_PREFIX_BYTES], reply).into()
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
