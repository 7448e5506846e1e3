//! Reduction modulo two primes. In a sum modulo a prime, a repeated term cannot cancel itself.

/// The width of each half of a cross-tag cell.
pub const CELL_VALUE_BITS: u32 = 60;
/// The modulus of the cross-tag table: the largest prime of [`CELL_VALUE_BITS`] bits.
pub const CELL_PRIME: u64 = (1 << CELL_VALUE_BITS) - 93;
/// The modulus of tags: the largest prime of 64 bits.
pub const TAG_PRIME: u64 = 59_u64.wrapping_neg();
/// The size of an authentication tag, and of a sum of tags.
pub const TAG_BYTES: usize = size_of::<u64>();

/// Returns `value % PRIME`, without a division. `PRIME` is [`CELL_PRIME`] or [`TAG_PRIME`].
#[inline(always)]
pub fn reduce_value<const PRIME: u64>(value: u128) -> u64 {
    // This is 2^64 modulo `PRIME`, which is below 2^11.
    let factor = PRIME.wrapping_neg() % PRIME;
    let (low, high) = ((value >> 64) as u64).carrying_mul(factor, value as u64);
    let (sum, has_carry) = low.overflowing_add(high * factor);
    (sum + u64::from(has_carry) * factor) % PRIME
}

#[cfg(test)]
mod tests {
    use super::*;

    fn check_reduction<const PRIME: u64>() {
        let prime = u128::from(PRIME);
        let powers = (0..128).flat_map(|shift| [1 << shift, prime << shift]);
        let scattered = (0..500).map(|exponent| 0x9e37_79b9_u128.wrapping_pow(exponent));
        for base in powers.chain(scattered).chain([0, prime * prime]) {
            for value in (-100..100).map(|offset| base.wrapping_add_signed(offset)) {
                assert_eq!(u128::from(reduce_value::<PRIME>(value)), value % prime, "{value}");
            }
        }
    }

    #[test]
    fn reduction_equals_the_remainder() {
        check_reduction::<CELL_PRIME>();
        check_reduction::<TAG_PRIME>();
    }
}
