//! An array of integers in which each has the bit width of the largest.

use bytes::{Buf, Bytes};
use sealdex_segment::format::bits::read_word;

pub(super) struct PackedArray {
    bytes: Bytes,
    width: usize,
    length: u32,
}

impl PackedArray {
    /// Appends the width, the length and the bits of `values` to `output`.
    pub fn encode(values: &[u32], output: &mut Vec<u8>) {
        let width = u32::BITS - values.iter().max().unwrap_or(&0).leading_zeros();
        output.push(width as u8);
        output.extend((values.len() as u32).to_le_bytes());
        let (mut pending, mut pending_bits) = (0u64, 0);
        for &value in values {
            pending |= u64::from(value) << pending_bits;
            pending_bits += width;
            if pending_bits >= u32::BITS {
                output.extend((pending as u32).to_le_bytes());
                (pending, pending_bits) = (pending >> u32::BITS, pending_bits - u32::BITS);
            }
        }
        output.extend(&pending.to_le_bytes()[..pending_bits.div_ceil(u8::BITS) as usize]);
    }

    /// Splits the output of [`Self::encode`] off the start of `bytes`.
    pub fn split_from(bytes: &mut Bytes) -> Self {
        let (width, length) = (usize::from(bytes.get_u8()), bytes.get_u32_le());
        Self { bytes: bytes.split_to((width * length as usize).div_ceil(8)), width, length }
    }

    pub fn len(&self) -> u32 {
        self.length
    }

    #[inline(always)]
    pub fn get_value(&self, index: u32) -> u32 {
        let bit = index as usize * self.width;
        (read_word(&self.bytes, bit / 8) >> (bit % 8) & ((1 << self.width) - 1)) as u32
    }

    /// Returns the values at `index` and after it.
    #[inline(always)]
    pub fn get_range(&self, index: u32) -> std::ops::Range<u32> {
        self.get_value(index)..self.get_value(index + 1)
    }
}
