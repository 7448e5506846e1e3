//! Bit-packed integers, least significant bit first.

use bitpacking::{BitPacker, BitPacker1x};

/// The widest integer that [`read_bits`] accepts.
pub const MAX_WIDTH: u32 = 56;
/// The library packs this many integers at a time, into whole bytes.
const GROUP_LENGTH: usize = BitPacker1x::BLOCK_LEN;
const MAX_GROUP_BYTES: usize = GROUP_LENGTH * size_of::<u32>();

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

/// Appends the lowest `width` bits of `get_value` of each of `items` to `output`, zero-padded to whole
/// bytes.
#[inline(always)]
pub fn append_packed<T: Copy>(
    output: &mut Vec<u8>,
    width: u32,
    items: &[T],
    mut get_value: impl FnMut(T) -> u32,
) {
    let mask = truncate_bits(u64::MAX, width) as u32;
    for items in items.chunks(GROUP_LENGTH) {
        let mut group = [0; GROUP_LENGTH];
        group.iter_mut().zip(items).for_each(|(value, &item)| *value = get_value(item) & mask);
        append_group(output, width, &group, items.len());
    }
}

fn append_group(output: &mut Vec<u8>, width: u32, group: &[u32; GROUP_LENGTH], count: usize) {
    let start = output.len();
    output.extend_from_slice(&[0; MAX_GROUP_BYTES]);
    BitPacker1x::new().compress(group, &mut output[start..], width as u8);
    output.truncate(start + get_packed_length(count, width));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn packed_values_are_contiguous_with_the_lowest_bit_first() {
        let values = Vec::from_iter((1..=70_u32).map(|index| index.wrapping_mul(0x9e37_79b9)));
        for (width, count) in
            (0..=32).flat_map(|width| [0, 1, 31, 32, 33, 70].map(|count| (width, count)))
        {
            let mut bytes = Vec::new();
            append_packed(&mut bytes, width, &values[..count], |value| value);
            assert_eq!(bytes.len(), get_packed_length(count, width));
            for (index, &value) in values[..count].iter().enumerate() {
                let unpacked = read_bits(&bytes, index * width as usize, width);
                assert_eq!(unpacked, truncate_bits(value.into(), width));
            }
        }
    }
}
