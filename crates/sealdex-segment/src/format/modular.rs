//! Sums of tags. In a sum modulo a prime, a repeated term cannot cancel itself.

/// The modulus of tags: the largest prime of 64 bits.
const TAG_PRIME: u64 = 59_u64.wrapping_neg();
/// The size of an authentication tag, and of a sum of tags.
pub const TAG_BYTES: usize = size_of::<u64>();

/// Returns `sum` modulo the prime of tags, without a division.
#[inline(always)]
pub fn reduce_tag(sum: u128) -> u64 {
    // This is 2^64 modulo the prime.
    let factor = TAG_PRIME.wrapping_neg();
    let (low, high) = ((sum >> 64) as u64).carrying_mul(factor, sum as u64);
    let (sum, has_carry) = low.overflowing_add(high * factor);
    (sum + u64::from(has_carry) * factor) % TAG_PRIME
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reduction_equals_the_remainder() {
        let prime = u128::from(TAG_PRIME);
        let powers = (0..128).flat_map(|shift| [1 << shift, prime << shift]);
        let scattered = (0..500).map(|exponent| 0x9e37_79b9_u128.wrapping_pow(exponent));
        for base in powers.chain(scattered).chain([0, prime * prime]) {
            for value in (-100..100).map(|offset| base.wrapping_add_signed(offset)) {
                assert_eq!(u128::from(reduce_tag(value)), value % prime, "{value}");
            }
        }
    }
}
