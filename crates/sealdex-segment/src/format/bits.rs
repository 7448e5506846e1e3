//! Little-endian integers in byte strings.

/// Zero-extends a little-endian integer of at most 16 bytes.
#[inline]
pub fn decode_integer<const N: usize>(bytes: [u8; N]) -> u128 {
    let mut extended = [0; 16];
    extended[..N].copy_from_slice(&bytes);
    u128::from_le_bytes(extended)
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
