//! The primitives of requests and replies. `docs/scheme.md` gives the grammar.
//!
//! Each request starts with an [`opcode`]. Requests and replies are self-delimiting, so any number
//! of them can be concatenated. Their version is that of the segment that they address.

/// The first byte of a request.
pub mod opcode {
    /// Returns the encrypted summary.
    pub const SUMMARY: u8 = 1;
    /// Filters a posting list through pair lists.
    pub const SCAN: u8 = 2;
    /// Adds up cells of the cross-tag table.
    pub const PROBE: u8 = 3;
}

/// An x-term of a scan.
#[derive(Clone, Copy)]
pub struct PairTerm {
    /// The pair token.
    pub token: u128,
    /// Below [`MAX_SCAN_CLAUSES`]. Consecutive terms of one clause are alternatives.
    pub clause: u8,
    /// Whether a position must not satisfy the clause.
    pub is_excluded: bool,
    /// A masked 9-bit column selector, which is ignored unless the s-term has a pair matrix.
    pub selector: u16,
}

impl PairTerm {
    pub(crate) const ENCODED_BYTES: usize = 18;
    const IS_EXCLUDED: u16 = 1 << 5;
    const SELECTOR_SHIFT: u32 = 7;

    /// Returns a `u16` of the clause, the flags and the selector, then the token.
    #[inline]
    pub fn encode(self) -> [u8; Self::ENCODED_BYTES] {
        let fields = u16::from(self.clause)
            | if self.is_excluded { Self::IS_EXCLUDED } else { 0 }
            | self.selector << Self::SELECTOR_SHIFT;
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
            clause: low % MAX_SCAN_CLAUSES as u8,
            is_excluded: fields & Self::IS_EXCLUDED != 0,
            selector: fields >> Self::SELECTOR_SHIFT,
        }
    }
}

/// The most clauses in one scan: its reply reports the applied clauses in a `u32` mask.
pub const MAX_SCAN_CLAUSES: usize = 32;
/// Replaces the list length in the reply to a scan that exceeds its limit, and ends that reply.
pub const REPLY_TOO_LARGE: u32 = u32::MAX;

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

/// Removes an array of `length` bytes from `input`, and returns it with all that follows it. So even
/// its last elements can usually be loaded as whole words.
#[inline]
pub fn take_packed<'a>(input: &mut &'a [u8], length: usize) -> Result<&'a [u8], MalformedMessage> {
    let packed = *input;
    take_bytes(input, length).map(|_| packed)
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
