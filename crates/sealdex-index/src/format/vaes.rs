//! AES-128 on the processor's 512-bit AES instructions, which handle four blocks each.
//!
//! The `aes` crate uses them only at a fixed cost that exceeds a typical call
//! (`journal/search-kernels.md`). A test in `cipher` compares this module with that crate.

use std::arch::x86_64::{
    __m128i, _mm_aeskeygenassist_si128, _mm_extract_epi32, _mm512_aesenc_epi128,
    _mm512_aesenclast_epi128, _mm512_broadcast_i32x4, _mm512_mask_storeu_epi64,
    _mm512_maskz_loadu_epi64, _mm512_setzero_si512, _mm512_xor_si512,
};
use std::sync::LazyLock;

use bytemuck::cast;
use zeroize::ZeroizeOnDrop;

const ROUND_CONSTANTS: [u32; 10] = [1, 2, 4, 8, 0x10, 0x20, 0x40, 0x80, 0x1b, 0x36];
/// The number of vectors that are encrypted in lockstep.
const CHUNK_VECTORS: usize = 4;
const VECTOR_BLOCKS: usize = 4;

/// The round keys. A value exists only on a processor with the required instructions.
#[derive(ZeroizeOnDrop)]
pub(super) struct VectorAes([u128; 11]);

impl VectorAes {
    /// Expands `key`, unless this module is unusable on this processor.
    pub fn new(key: &[u8; 16]) -> Option<Self> {
        static IS_USABLE: LazyLock<bool> = LazyLock::new(run_self_test);
        // SAFETY: the processor has the features.
        IS_USABLE.then(|| unsafe { expand_key(key) })
    }

    #[inline]
    pub fn encrypt_blocks(&self, blocks: &mut [u128]) {
        // SAFETY: `new` has detected the features.
        unsafe { encrypt_blocks(&self.0, blocks) }
    }
}

/// Returns whether the processor has the instructions. Panics if they do not reproduce the AES-128
/// example of FIPS 197, because a wrong cipher would cause empty results instead of errors.
fn run_self_test() -> bool {
    if !(is_x86_feature_detected!("aes")
        && is_x86_feature_detected!("vaes")
        && is_x86_feature_detected!("avx512f"))
    {
        return false;
    }
    // SAFETY: the processor has the features.
    let cipher = unsafe { expand_key(&std::array::from_fn(|index| index as u8)) };
    let mut blocks = [0x00112233_44556677_8899aabb_ccddeeff_u128.swap_bytes(); 31];
    cipher.encrypt_blocks(&mut blocks);
    assert_eq!(
        blocks,
        [0x69c4e0d8_6a7b0430_d8cdb780_70b4c55a_u128.swap_bytes(); 31],
        "the AES self-test failed"
    );
    true
}

/// The key expansion of FIPS 197.
#[target_feature(enable = "aes,avx512f")]
fn expand_key(key: &[u8; 16]) -> VectorAes {
    let mut keys = VectorAes([u128::from_le_bytes(*key); _]);
    for (round, constant) in ROUND_CONSTANTS.into_iter().enumerate() {
        let substituted = _mm_aeskeygenassist_si128::<0>(cast(keys.0[round]));
        let words =
            keys.0[round] ^ u128::from(_mm_extract_epi32::<3>(substituted) as u32 ^ constant);
        keys.0[round + 1] = words ^ words << 32 ^ words << 64 ^ words << 96;
    }
    keys
}

#[target_feature(enable = "vaes,avx512f")]
fn encrypt_blocks([first_key, middle_keys @ .., last_key]: &[u128; 11], blocks: &mut [u128]) {
    let broadcast_key = |key: &u128| _mm512_broadcast_i32x4(cast::<u128, __m128i>(*key));
    for chunk in blocks.chunks_mut(CHUNK_VECTORS * VECTOR_BLOCKS) {
        let (start, word_mask) = (chunk.as_mut_ptr(), (1_u64 << (2 * chunk.len())) - 1);
        let locate_vector = |index: usize| {
            (start.wrapping_add(index * VECTOR_BLOCKS).cast(), (word_mask >> (8 * index)) as u8)
        };
        let mut states = [_mm512_setzero_si512(); CHUNK_VECTORS];
        for (index, state) in states.iter_mut().enumerate() {
            let (pointer, mask) = locate_vector(index);
            // SAFETY: `mask` selects only 64-bit words of `chunk`.
            let input = unsafe { _mm512_maskz_loadu_epi64(mask, pointer) };
            *state = _mm512_xor_si512(input, broadcast_key(first_key));
        }
        for key in middle_keys {
            for state in &mut states {
                *state = _mm512_aesenc_epi128(*state, broadcast_key(key));
            }
        }
        for (index, &state) in states.iter().enumerate() {
            let (pointer, mask) = locate_vector(index);
            let output = _mm512_aesenclast_epi128(state, broadcast_key(last_key));
            // SAFETY: `mask` selects only 64-bit words of `chunk`.
            unsafe { _mm512_mask_storeu_epi64(pointer, mask, output) };
        }
    }
}
