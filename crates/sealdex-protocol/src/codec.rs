//! The binary encoding of messages and stored structures. Each container adds its own version.

use postcard::de_flavors::{Flavor, Slice};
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

/// Like [`decode`], for bytes from an untrusted process. Fails if more than `max_field_bytes` of them
/// are outside strings and byte strings.
///
/// Such a byte can be a whole element of a list, which takes dozens of bytes in memory.
pub fn decode_untrusted<'a, T: Deserialize<'a>>(
    bytes: &'a [u8],
    max_field_bytes: usize,
) -> Result<T, DecodeError> {
    let input = BoundedInput { slice: Slice::new(bytes), remaining_field_bytes: max_field_bytes };
    Ok(T::deserialize(&mut postcard::Deserializer::from_flavor(input))?)
}

struct BoundedInput<'a> {
    slice: Slice<'a>,
    remaining_field_bytes: usize,
}

impl<'a> Flavor<'a> for BoundedInput<'a> {
    type Remainder = &'a [u8];
    type Source = &'a [u8];

    #[inline]
    fn pop(&mut self) -> postcard::Result<u8> {
        let remaining = self.remaining_field_bytes.checked_sub(1);
        self.remaining_field_bytes = remaining.ok_or(postcard::Error::DeserializeBadEncoding)?;
        self.slice.pop()
    }

    fn size_hint(&self) -> Option<usize> {
        self.slice.size_hint()
    }

    #[inline]
    fn try_take_n(&mut self, length: usize) -> postcard::Result<&'a [u8]> {
        self.slice.try_take_n(length)
    }

    fn finalize(self) -> postcard::Result<&'a [u8]> {
        self.slice.finalize()
    }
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
