//! Packs codes of any length into bytes.

use fearless_simd::{Level, dispatch};

/// Appends bits to some bytes, the first bit lowest.
pub struct BitWriter<'a> {
    output: &'a mut [u8],
    /// The offset in `output` of `pending`.
    offset: usize,
    pending: u64,
    pending_bits: u32,
}

/// Appends to `output` what `write_codes` writes, which is at most `code_count` codes.
#[inline(always)]
pub fn append_codes(
    output: &mut Vec<u8>,
    code_count: usize,
    write_codes: impl FnOnce(&mut BitWriter),
) {
    /// Rice codes are no longer on average.
    const MAX_CODE_BYTES: usize = 5;
    let offset = output.len();
    output.resize(offset + code_count * MAX_CODE_BYTES + size_of::<u64>(), 0);
    // Newer processors count leading zeros and shift in one cycle.
    let length = dispatch!(Level::new(), _simd => {
        let mut writer = BitWriter { output, offset, pending: 0, pending_bits: 0 };
        write_codes(&mut writer);
        writer.offset + usize::from(writer.pending_bits > 0)
    });
    output.truncate(length);
}

impl BitWriter<'_> {
    /// Appends `bit_count` bits, at most 56. It has no branch that depends on them.
    #[inline(always)]
    pub fn write_bits(&mut self, bits: u64, bit_count: u32) {
        self.pending |= bits << self.pending_bits;
        self.pending_bits += bit_count;
        self.output[self.offset..][..8].copy_from_slice(&self.pending.to_le_bytes());
        self.offset += self.pending_bits as usize / 8;
        self.pending >>= self.pending_bits & !7;
        self.pending_bits %= 8;
    }

    /// Appends `zero_count` zeros and a one.
    #[inline(always)]
    pub fn write_unary(&mut self, zero_count: u32) {
        (0..zero_count / 32).for_each(|_| self.write_bits(0, 32));
        self.write_bits(1 << (zero_count % 32), zero_count % 32 + 1);
    }
}
