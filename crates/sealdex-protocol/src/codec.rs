//! The binary encoding of messages and stored structures. Each container adds its own version.

use serde::{Deserialize, Serialize};

/// Bytes that are not a valid encoding of the expected type.
#[derive(Clone, Debug, thiserror::Error)]
#[error("malformed encoding: {0}")]
pub struct DecodeError(#[from] postcard::Error);

/// Encodes `value`.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut buffer = Vec::new();
    encode_into(value, &mut buffer);
    buffer
}

/// Appends the encoding of `value` to `buffer`.
pub fn encode_into<T: Serialize + ?Sized>(value: &T, buffer: &mut Vec<u8>) {
    postcard::to_io(value, buffer).expect("encoding into memory cannot fail");
}

/// Decodes a value from the start of `bytes`.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    Ok(postcard::from_bytes(bytes)?)
}

/// Decodes a value from the start of `bytes` and advances `bytes` past it.
pub fn decode_next<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Result<T, DecodeError> {
    let (value, rest) = postcard::take_from_bytes(bytes)?;
    *bytes = rest;
    Ok(value)
}
