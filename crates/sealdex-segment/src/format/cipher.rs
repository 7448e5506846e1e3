//! AES-128 on batches of blocks: a keyed PRF for clients, and a fixed-key hash for both sides.

use aes::Aes128Enc;
use aes::cipher::inout::InOutBuf;
use aes::cipher::{BlockCipherEncrypt, KeyInit};
use bytemuck::cast;
use wide::u32x4;

/// The number of blocks in one call that keeps the AES units busy.
pub const BATCH_BLOCKS: usize = 64;

/// AES-128 with an expanded key, which is wiped on drop.
pub struct BlockCipher(Aes128Enc);

impl BlockCipher {
    /// Expands `key`.
    pub fn new(key: &[u8; 16]) -> Self {
        Self(Aes128Enc::new(key.into()))
    }

    /// Encrypts each block in place.
    ///
    /// The library's vector code is fast only when it is compiled in one codegen unit. So it must
    /// stay in this crate, which the release profile gives a single unit (`journal/measurements/search-cpu.md`).
    #[inline(never)]
    pub fn encrypt_blocks(&self, blocks: &mut [u128]) {
        let bytes: &mut [u8] = bytemuck::cast_slice_mut(blocks);
        self.0.encrypt_blocks_inout(InOutBuf::from(bytes).into_chunks().0);
    }

    /// Encrypts one block.
    #[inline]
    pub fn encrypt_block(&self, mut block: u128) -> u128 {
        self.encrypt_blocks(std::slice::from_mut(&mut block));
        block
    }
}

/// The hash `H(x) = AES(x) ^ x` under a public key, the segment ID.
///
/// It lets a server expand a secret token into masks without a key schedule for each token.
pub struct PublicHash(BlockCipher);

impl PublicHash {
    /// Creates the hash of the segment `segment_id`.
    pub fn new(segment_id: &[u8; 16]) -> Self {
        Self(BlockCipher::new(segment_id))
    }

    /// Sets `outputs[index]` to the hash of `get_input(index)`.
    #[inline]
    pub fn hash_blocks(&self, outputs: &mut [u128], get_input: impl Fn(usize) -> u128) {
        outputs.iter_mut().enumerate().for_each(|(index, output)| *output = get_input(index));
        self.0.encrypt_blocks(outputs);
        outputs.iter_mut().enumerate().for_each(|(index, output)| *output ^= get_input(index));
    }

    /// Sets `outputs` to the hashes of `inputs`.
    #[inline]
    pub fn hash_inputs(&self, inputs: &[u128], outputs: &mut Vec<u128>) {
        outputs.clear();
        outputs.extend_from_slice(inputs);
        self.0.encrypt_blocks(outputs);
        outputs
            .iter_mut()
            .zip(inputs)
            .for_each(|(output, &input)| *output = xor_blocks(*output, input));
    }
}

/// Returns `left ^ right`, computed in one vector register instead of two general ones.
#[inline(always)]
pub fn xor_blocks(left: u128, right: u128) -> u128 {
    cast(cast::<_, u32x4>(left) ^ cast::<_, u32x4>(right))
}

/// XORs the start of `keystream` into `bytes`.
#[inline]
pub fn xor_keystream(bytes: &mut [u8], keystream: &[u8]) {
    bytes.iter_mut().zip(keystream).for_each(|(byte, mask)| *byte ^= mask);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_batch_size_reproduces_the_example_of_fips_197() {
        let cipher = BlockCipher::new(&std::array::from_fn(|index| index as u8));
        for block_count in 1..=2 * BATCH_BLOCKS + 1 {
            let mut blocks = vec![0x00112233_44556677_8899aabb_ccddeeff_u128.to_be(); block_count];
            cipher.encrypt_blocks(&mut blocks);
            assert_eq!(
                blocks,
                vec![0x69c4e0d8_6a7b0430_d8cdb780_70b4c55a_u128.to_be(); block_count]
            );
        }
    }
}
