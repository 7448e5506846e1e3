//! The primitives of requests and replies. The parent module gives the grammar.
//!
//! Each request starts with an [`opcode`]. Requests and replies are self-delimiting, so any number
//! of them can be concatenated. Their version is that of the segment that they address.

/// The first byte of a request.
pub mod opcode {
    /// Returns the encrypted summary.
    pub const SUMMARY: u8 = 1;
    /// Filters a posting list by its columns.
    pub const SCAN: u8 = 2;
    /// Returns buckets of the cross-tag table.
    pub const PROBE: u8 = 3;
    /// Returns a range of the attachment.
    pub const READ: u8 = 4;
    /// Returns adjacent blocks of the text lists.
    pub const READ_TEXT: u8 = 5;
}

/// Names and unmasks the column of an x-term in a scan.
#[derive(Clone, Copy)]
pub struct Selector {
    /// The token of the column.
    pub token: u128,
    /// The index of the column.
    pub column: u16,
    /// Whether it continues the clause of the preceding selector. A position satisfies a clause if
    /// it is in any of its columns.
    pub is_alternative: bool,
}

impl Selector {
    /// The size of a selector in a request.
    pub const ENCODED_BYTES: usize = 18;
    const IS_ALTERNATIVE: u16 = 1 << 15;

    /// Returns a `u16` of the column and the flag, then the token.
    #[inline]
    pub fn encode(self) -> [u8; Self::ENCODED_BYTES] {
        let fields = self.column | if self.is_alternative { Self::IS_ALTERNATIVE } else { 0 };
        let mut bytes = [0; Self::ENCODED_BYTES];
        bytes[..2].copy_from_slice(&fields.to_le_bytes());
        bytes[2..].copy_from_slice(&self.token.to_le_bytes());
        bytes
    }

    /// Reverses [`Self::encode`].
    #[inline]
    pub fn decode(&[low, high, token @ ..]: &[u8; Self::ENCODED_BYTES]) -> Self {
        let fields = u16::from_le_bytes([low, high]);
        Self {
            token: u128::from_le_bytes(token),
            column: fields & !Self::IS_ALTERNATIVE,
            is_alternative: fields & Self::IS_ALTERNATIVE != 0,
        }
    }
}

/// The most bytes in one read of the attachment or of the text lists.
pub const MAX_READ_BYTES: usize = 16 << 20;
/// A scan gives the limit on its reply in units of this many bytes.
pub const REPLY_LIMIT_UNIT: u32 = 1024;

/// Returns the bytes of chunks and postings that the reply to a scan with `limit` may have.
#[inline]
pub fn decode_reply_limit(limit: u32) -> usize {
    if limit == 0 { usize::MAX } else { limit as usize * REPLY_LIMIT_UNIT as usize }
}

/// A request or reply that violates the grammar. The payload names the violation.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct MalformedMessage(pub &'static str);

const TRUNCATED: MalformedMessage = MalformedMessage("the message is truncated");

/// Removes and returns the first `length` bytes of `input`.
#[inline]
pub fn take_bytes<'a>(input: &mut &'a [u8], length: usize) -> Result<&'a [u8], MalformedMessage> {
    input.split_off(..length).ok_or(TRUNCATED)
}

/// Removes and returns the first `N` bytes of `input`.
#[inline]
pub fn take_array<const N: usize>(input: &mut &[u8]) -> Result<[u8; N], MalformedMessage> {
    let (array, rest) = input.split_first_chunk().ok_or(TRUNCATED)?;
    *input = rest;
    Ok(*array)
}

pub(crate) fn take_u32(input: &mut &[u8]) -> Result<u32, MalformedMessage> {
    take_array(input).map(u32::from_le_bytes)
}

/// Removes and returns the LEB128 integer at the start of `input`.
#[inline]
pub fn take_varint(input: &mut &[u8]) -> Result<u32, MalformedMessage> {
    const OVERFLOW: MalformedMessage = MalformedMessage("a varint exceeds 32 bits");
    let mut value = 0;
    for shift in [0, 7, 14, 21, 28] {
        let [byte] = take_array(input)?;
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return u32::try_from(value).map_err(|_| OVERFLOW);
        }
    }
    Err(OVERFLOW)
}

/// Appends `value` as a LEB128 integer.
#[inline]
pub fn write_varint(mut value: u32, output: &mut Vec<u8>) {
    while value >= 0x80 {
        output.push(value as u8 | 0x80);
        value >>= 7;
    }
    output.push(value as u8);
}
