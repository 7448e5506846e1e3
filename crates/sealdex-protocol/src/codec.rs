//! The binary encoding of messages and stored structures. Each container adds its own version.

use serde::de::{self, SeqAccess};
use serde::{Deserialize, Serialize};

use crate::version::Version;

/// Precedes a [`Version`], where the encodings without one have an index, which never has this value.
pub(crate) const VERSION_MARKER: u64 = u64::MAX - 3;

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

/// Returns the length of the encoding of `value`.
pub fn measure_bytes<T: Serialize + ?Sized>(value: &T) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default())
        .expect("counting bytes cannot fail")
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

/// Decodes the next of the `fields` of a tuple.
pub(crate) fn read_field<'de, T: Deserialize<'de>, A: SeqAccess<'de>>(
    fields: &mut A,
) -> Result<T, A::Error> {
    fields.next_element()?.ok_or_else(|| de::Error::custom("the value has too few fields"))
}

/// Decodes the version that follows [`VERSION_MARKER`], and fails unless this release can read it.
pub(crate) fn read_version<'de, A: SeqAccess<'de>>(fields: &mut A) -> Result<Version, A::Error> {
    let version: Version = read_field(fields)?;
    if version < Version::V10 || version.is_unknown() {
        return Err(de::Error::custom(format_args!("version {version} is not supported")));
    }
    Ok(version)
}
