//! Bit-packed integers, least significant bit first.

/// The widest integer that [`read_bits`] and [`BitWriter`] accept.
pub const MAX_WIDTH: u32 = 56;

/// Returns the number of bits needed to store every value up to `maximum`.
#[inline]
pub const fn count_bits(maximum: u32) -> u32 {
    u32::BITS - maximum.leading_zeros()
}

/// Returns the number of bytes that `count` integers of `width` bits occupy.
#[inline]
pub const fn get_packed_length(count: usize, width: u32) -> usize {
    (count * width as usize).div_ceil(8)
}

/// Returns the lowest `width` bits of `value`.
#[inline]
pub const fn truncate_bits(value: u64, width: u32) -> u64 {
    value & ((1 << width) - 1)
}

/// Zero-extends a little-endian integer of at most 16 bytes.
#[inline]
pub fn decode_integer<const N: usize>(bytes: [u8; N]) -> u128 {
    let mut extended = [0; 16];
    extended[..N].copy_from_slice(&bytes);
    u128::from_le_bytes(extended)
}

/// Reads `width` bits at `bit_offset`. Bits past the end of `bytes` are zero.
#[inline]
pub fn read_bits(bytes: &[u8], bit_offset: usize, width: u32) -> u64 {
    truncate_bits(read_word(bytes, bit_offset / 8) >> (bit_offset % 8), width)
}

/// Reads 8 bytes at `offset`. Bytes past the end of `bytes` are zero.
#[inline]
pub fn read_word(bytes: &[u8], offset: usize) -> u64 {
    match bytes.get(offset..offset.wrapping_add(8)) {
        Some(word) => u64::from_le_bytes(word.try_into().expect("the range has 8 bytes")),
        None => read_partial_word(bytes, offset),
    }
}

#[cold]
fn read_partial_word(bytes: &[u8], offset: usize) -> u64 {
    let rest = bytes.get(offset..).unwrap_or_default();
    match bytes.last_chunk() {
        Some(last) => u64::from_le_bytes(*last).unbounded_shr(64 - 8 * rest.len() as u32),
        None => rest.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte)),
    }
}

/// Appends the `bit_count` bits that `write_fields` writes to `output`, zero-padded to whole bytes.
#[inline(always)]
pub fn append_bits<T>(
    output: &mut Vec<u8>,
    bit_count: usize,
    write_fields: impl FnOnce(&mut BitWriter) -> T,
) -> T {
    let (start, end) = (output.len(), output.len() + bit_count.div_ceil(8));
    output.resize(end + size_of::<u64>(), 0);
    let result = write_fields(&mut BitWriter {
        unwritten: &mut output[start..],
        pending: 0,
        pending_bits: 0,
    });
    output.truncate(end);
    result
}

/// Appends the lowest `width` bits of each of `values` to `output`, zero-padded to whole bytes.
#[inline(always)]
pub fn append_packed(output: &mut Vec<u8>, width: u32, values: impl ExactSizeIterator<Item = u32>) {
    append_bits(output, values.len() * width as usize, |writer| {
        values.for_each(|value| writer.write_bits(value.into(), width));
    });
}

/// Writes bit-packed integers. It stores a whole word for each, which needs no branch.
pub struct BitWriter<'a> {
    /// Starts with the byte that holds the `pending` bits.
    unwritten: &'a mut [u8],
    pending: u64,
    pending_bits: u32,
}

impl BitWriter<'_> {
    /// Appends the lowest `width` bits of `value`.
    #[inline(always)]
    pub fn write_bits(&mut self, value: u64, width: u32) {
        let word = self.pending | truncate_bits(value, width) << self.pending_bits;
        let bit_count = (self.pending_bits + width) % u64::BITS;
        self.unwritten[..8].copy_from_slice(&word.to_le_bytes());
        self.unwritten = &mut std::mem::take(&mut self.unwritten)[bit_count as usize / 8..];
        self.pending = word >> (bit_count / 8 * 8);
        self.pending_bits = bit_count % 8;
    }
}
