//! Round 2: tests candidates for a keyword, without showing the server the outcome.

use rand::seq::SliceRandom;
use sealdex_segment::format::cipher::BATCH_BLOCKS;
use sealdex_segment::format::cross_tags::{
    ADDRESS_BYTES, ADDRESS_CELLS, CELL_BYTES, decode_cell, locate_cells,
};
use sealdex_segment::format::modular::{CELL_PRIME, reduce_value};
use sealdex_segment::format::wire::{opcode, take_bytes, write_varint};
use smallvec::SmallVec;

use super::postings::Postings;
use super::state::SegmentReader;
use crate::keys::KeywordDigest;
use crate::ordinals::Ordinals;
use crate::segment::ciphers::Keyword;
use crate::segment::cross_tags::convert_to_summand;
use crate::segment::error::{FailedCheck, SchemeError};
use crate::segment::scratch::with_scratch_blocks;

/// An address needs an AES block for its target, and one for the MAC mask of each cell.
const ADDRESS_BLOCKS: usize = 1 + ADDRESS_CELLS;

type ExpectedSums = SmallVec<[ExpectedSum; 4]>;

/// A probe request that awaits its reply.
pub(super) struct Probe {
    /// In the order of the request.
    ordinals: Ordinals,
    expected: ExpectedSums,
}

#[derive(Clone, Copy, Default)]
struct ExpectedSum {
    /// What the values at a candidate's address add up to if it holds the keyword.
    target: u64,
    /// The sum of the masks of those cells' MACs.
    mac_mask: u64,
}

impl SegmentReader {
    /// Appends a request that tests which of `ordinals` hold `keyword`.
    ///
    /// Each request has its own random order. Otherwise a server could link a document's addresses
    /// for different keywords (`journal/keyword-recovery.md`).
    pub(super) fn begin_probe(
        &self,
        ordinals: impl IntoIterator<Item = u32>,
        keyword: KeywordDigest,
        request: &mut Vec<u8>,
    ) -> Probe {
        let keyword = Keyword::from(keyword);
        let mut ordinals = Ordinals::from_iter(ordinals);
        ordinals.shuffle(&mut rand::rng());
        request.push(opcode::PROBE);
        write_varint(ordinals.len() as u32, request);
        let mut expected = ExpectedSums::from_elem(ExpectedSum::default(), ordinals.len());
        with_scratch_blocks(BATCH_BLOCKS * (1 + ADDRESS_BLOCKS), |blocks| {
            for (ordinals, expected) in
                ordinals.chunks(BATCH_BLOCKS).zip(expected.chunks_mut(BATCH_BLOCKS))
            {
                let (seeds, blocks) = blocks.split_at_mut(ordinals.len());
                for (seed, &ordinal) in seeds.iter_mut().zip(ordinals) {
                    *seed = keyword.get_cross_tag_input(ordinal);
                }
                self.ciphers.cross_tag.encrypt_blocks(seeds);
                let blocks = &mut blocks.as_chunks_mut().0[..seeds.len()];
                self.write_addresses(seeds, blocks, request);
                self.ciphers.cell.encrypt_blocks(blocks.as_flattened_mut());
                for (sum, blocks) in expected.iter_mut().zip(blocks) {
                    let [target, first, second, third] = blocks.map(convert_to_summand);
                    sum.target = reduce_value::<CELL_PRIME>(target);
                    sum.mac_mask = reduce_value::<CELL_PRIME>(first + second + third);
                }
            }
        });
        Probe { ordinals, expected }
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
    pub(super) fn read_outcomes(
        &self,
        probe: &Probe,
        reply: &mut &[u8],
    ) -> Result<Postings, SchemeError> {
        let sums = take_bytes(reply, probe.ordinals.len() * CELL_BYTES)?.as_chunks().0;
        let factor = u128::from(self.ciphers.mac_factor);
        let mut hits = Ordinals::from_slice(&probe.ordinals);
        let (ordinals, mut hit_count) = (&mut hits[..], 0);
        let mut is_authentic = true;
        for (index, (sum, expected)) in sums.iter().zip(&probe.expected).enumerate() {
            let (value, mac) = decode_cell(sum);
            let expected_mac = factor * u128::from(value) + u128::from(expected.mac_mask);
            is_authentic &=
                (value < CELL_PRIME) & (mac == reduce_value::<CELL_PRIME>(expected_mac));
            ordinals[hit_count] = ordinals[index];
            hit_count += usize::from(value == expected.target);
        }
        if !is_authentic {
            return Err(FailedCheck::ProbeTag.into());
        }
        hits.truncate(hit_count);
        Ok(Postings::from_members(hits))
    }
}
