//! The primitives of requests and replies. `docs/scheme.md` gives the grammar.
//!
//! Each request starts with an [`opcode`]. Requests and replies are self-delimiting, so any number
//! of them can be concatenated. Their version is that of the segment that they address.

use super::bits::{append_packed, count_bits};
use super::layout::{CELL_TAG_BYTES, CROSS_TAG_CELL_BYTES, CROSS_TAG_CELL_START};
use super::table::FINGERPRINT_BITS;

/// The first byte of a request.
pub mod opcode {
    /// Returns the encrypted summary.
    pub const SUMMARY: u8 = 1;
    /// Filters a posting list through pair lists.
    pub const SCAN: u8 = 2;
    /// Tests cross-tags, and returns the encrypted IDs of the candidates that have them all.
    pub const PROBE: u8 = 3;
    /// Returns cells of the ID table.
    pub const READ_IDS: u8 = 4;
    /// Returns cells of the lookup table.
    pub const READ_LOOKUPS: u8 = 5;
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

/// The bits of the flag byte of a probe.
pub mod probe_flag {
    /// Each candidate ends with a masked slot.
    pub const HAS_SLOTS: u8 = 1;
    /// An 8-byte nonce follows the counts. Without it the nonce is 0.
    pub const HAS_NONCE: u8 = 2;
}

/// The most clauses in one scan: its reply reports the applied clauses in a `u32` mask.
pub const MAX_SCAN_CLAUSES: usize = 32;
/// The reply to a cell request has the texts of this many cells, the sum of their tags, and so on.
pub const BATCH_CELLS: usize = 64;
/// The size of the sum of [`BATCH_CELLS`] tags. It never wraps, so repeated cells cannot cancel.
pub const TAG_SUM_BYTES: usize = CELL_TAG_BYTES + 1;

/// The fields of one candidate of a probe: the address of each cross-tag, then any masked slot. An
/// *address* is a tag's bucket above a *prefix*, its lowest bits. Each field fills whole bytes.
#[derive(Clone, Copy)]
pub struct CandidateFormat {
    /// The width of a prefix: from 11 to 16 bits.
    pub prefix_bits: u32,
    /// The size of an address: 4 or 5 bytes.
    pub address_bytes: usize,
    /// The offset of the masked slot.
    pub slot_offset: usize,
    /// The width of the masked slot, or 0 if the client asks for no IDs.
    pub slot_bits: u32,
    /// The size of all fields.
    pub candidate_bytes: usize,
}

impl CandidateFormat {
    /// Returns the format for `term_count` cross-tags of a table of `bucket_count` buckets.
    #[inline]
    pub fn new(bucket_count: u32, term_count: usize, slot_bits: u32) -> Self {
        // With many terms, ambiguous prefixes multiply the combinations that the server must try.
        let min_prefix_bits = if term_count <= 4 { FINGERPRINT_BITS } else { u16::BITS };
        let bucket_bits = count_bits(bucket_count);
        let address_bytes = (bucket_bits + min_prefix_bits).div_ceil(8).max(4);
        let slot_offset = term_count * address_bytes as usize;
        Self {
            prefix_bits: (8 * address_bytes - bucket_bits).min(u16::BITS),
            address_bytes: address_bytes as usize,
            slot_offset,
            slot_bits,
            candidate_bytes: slot_offset + slot_bits.div_ceil(8) as usize,
        }
    }
}

/// Adds the stored bits of `tag`, its fingerprint and its cell, to the `sum` of a candidate's tags.
#[inline]
pub fn add_cross_tag(sum: u128, tag: u128) -> u128 {
    sum + tag % (1 << (8 * (CROSS_TAG_CELL_START + CROSS_TAG_CELL_BYTES)))
}

/// Appends a request for the cell at `get_index` of each of `items`, in a table of `cell_count` cells.
#[inline]
pub fn write_cell_request(
    opcode: u8,
    cell_count: u32,
    items: &[u32],
    get_index: impl Fn(u32) -> u32,
    request: &mut Vec<u8>,
) {
    request.push(opcode);
    write_varint(items.len() as u32, request);
    append_packed(request, count_bits(cell_count), items, get_index);
}

/// Splits the hash of a candidate's cross-tags into the confirmation and the mask of its slot.
#[inline]
pub fn split_probe_hash(hash: u128) -> (u64, u64) {
    (hash as u64, (hash >> 64) as u64)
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
