//! Round 2: tests candidates for keywords, without showing the server the outcome.

use sealdex_segment::format::cipher::BATCH_BLOCKS;
use sealdex_segment::format::cross_tags::{
    ADDRESS_BYTES, ADDRESS_CELLS, CELL_BYTES, decode_cell, locate_cells,
};
use sealdex_segment::format::modular::{CELL_PRIME, reduce_value};
use sealdex_segment::format::wire::{MAX_PROBE_TERMS, opcode, take_bytes, write_varint};
use smallvec::SmallVec;

use super::state::SegmentReader;
use crate::keys::KeywordDigest;
use crate::segment::ciphers::Keyword;
use crate::segment::cross_tags::convert_to_summand;
use crate::segment::error::{FailedCheck, SchemeError};
use crate::segment::scratch::with_scratch_blocks;

/// An address needs an AES block for its target, and one for the MAC mask of each cell.
const ADDRESS_BLOCKS: usize = 1 + ADDRESS_CELLS;

/// A probe request that awaits its reply.
pub struct Probe(SmallVec<[ExpectedSums; 4]>);

#[derive(Clone, Copy, Default)]
struct ExpectedSums {
    /// What a candidate's values add up to if it holds every keyword.
    target: u64,
    /// The sum of the masks of its cells' MACs.
    mac_mask: u64,
}

/// The verified result of a probe.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Outcomes(SmallVec<[bool; 24]>);

impl Outcomes {
    /// Returns, for each probed ordinal in order, whether its document holds every keyword.
    #[inline]
    pub fn as_slice(&self) -> &[bool] {
        &self.0
    }
}

impl SegmentReader {
    /// Appends a request that tests whether each of `ordinals` holds all of `keywords`.
    ///
    /// # Panics
    /// Unless there are between 1 and 65,536 `keywords`.
    pub fn begin_probe(
        &self,
        ordinals: &[u32],
        keywords: &[KeywordDigest],
        request: &mut Vec<u8>,
    ) -> Probe {
        let term_count = keywords.len();
        assert!((1..=MAX_PROBE_TERMS).contains(&term_count), "cannot probe {term_count} keywords");
        request.push(opcode::PROBE);
        write_varint(term_count as u32, request);
        write_varint(ordinals.len() as u32, request);
        let mut sums = SmallVec::from_elem(ExpectedSums::default(), ordinals.len());
        let batch_length = BATCH_BLOCKS.min((4 * BATCH_BLOCKS).div_ceil(term_count));
        with_scratch_blocks(batch_length * term_count * (1 + ADDRESS_BLOCKS), |blocks| {
            for (ordinals, sums) in ordinals.chunks(batch_length).zip(sums.chunks_mut(batch_length))
            {
                let (seeds, blocks) = blocks.split_at_mut(ordinals.len() * term_count);
                for (term_index, &keyword) in keywords.iter().enumerate() {
                    for (index, &ordinal) in ordinals.iter().enumerate() {
                        seeds[index * term_count + term_index] =
                            Keyword::from(keyword).get_cross_tag_input(ordinal);
                    }
                }
                self.ciphers.cross_tag.encrypt_blocks(seeds);
                let blocks = &mut blocks.as_chunks_mut().0[..seeds.len()];
                self.write_addresses(seeds, blocks, request);
                self.ciphers.cell.encrypt_blocks(blocks.as_flattened_mut());
                for (index, sums) in sums.iter_mut().enumerate() {
                    *sums = sum_blocks(&blocks[index * term_count..][..term_count]);
                }
            }
        });
        Probe(sums)
    }

    /// Appends the address of each of `seeds`, and sets its `inputs` to the seed and the cell indexes.
    #[inline(never)]
    fn write_addresses(
        &self,
        seeds: &[u128],
        inputs: &mut [[u128; ADDRESS_BLOCKS]],
        request: &mut Vec<u8>,
    ) {
        let (shape, salts) = (self.summary.dimensions.table, &self.summary.salts[..]);
        let start = request.len();
        request.resize(start + seeds.len() * ADDRESS_BYTES, 0);
        let fields = request[start..].as_chunks_mut::<ADDRESS_BYTES>().0;
        for ((&seed, inputs), field) in seeds.iter().zip(inputs).zip(fields) {
            let partition = shape.select_partition(seed);
            let address = shape.select_address(
                seed,
                salts[partition],
                partition as u32 * shape.partition_cells,
            );
            field.copy_from_slice(&address.to_le_bytes()[..ADDRESS_BYTES]);
            let [first, second, third] = locate_cells(address, shape.window_bits);
            *inputs = [seed, first.into(), second.into(), third.into()];
        }
    }

    /// Consumes the reply to `probe` from `reply`, and verifies it.
    pub fn read_outcomes(&self, probe: &Probe, reply: &mut &[u8]) -> Result<Outcomes, SchemeError> {
        let sums = take_bytes(reply, probe.0.len() * CELL_BYTES)?.as_chunks().0;
        let factor = u128::from(self.ciphers.mac_factor);
        let mut outcomes = SmallVec::from_elem(false, sums.len());
        let mut is_authentic = true;
        for ((sum, expected), outcome) in sums.iter().zip(&probe.0).zip(&mut outcomes) {
            let (value, mac) = decode_cell(sum);
            let expected_mac = factor * u128::from(value) + u128::from(expected.mac_mask);
            is_authentic &=
                (value < CELL_PRIME) & (mac == reduce_value::<CELL_PRIME>(expected_mac));
            *outcome = value == expected.target;
        }
        if !is_authentic {
            return Err(FailedCheck::ProbeTag.into());
        }
        Ok(Outcomes(outcomes))
    }
}

/// Adds up the encrypted blocks of one candidate's addresses.
#[inline(always)]
fn sum_blocks(addresses: &[[u128; ADDRESS_BLOCKS]]) -> ExpectedSums {
    let (mut target_sum, mut mask_sum) = (0, 0);
    for blocks in addresses {
        let [target, first, second, third] = blocks.map(convert_to_summand);
        target_sum += target;
        mask_sum += first + second + third;
    }
    let [target, mac_mask] = [target_sum, mask_sum].map(reduce_value::<CELL_PRIME>);
    ExpectedSums { target, mac_mask }
}
