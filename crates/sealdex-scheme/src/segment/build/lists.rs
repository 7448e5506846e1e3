//! Encodes and encrypts the posting lists and the pair lists.

use memmap2::MmapMut;
use rayon::prelude::*;
use sealdex_index::format::bits::{BitWriter, decode_integer, get_packed_length};
use sealdex_index::format::blocks::prefetch_value;
use sealdex_index::format::list::{expand_tokens, get_header_length, mask_positions, write_header};
use sealdex_index::format::positions::PositionCodec;

use super::inverted_index::InvertedIndex;
use super::partition::split_slice;
use crate::segment::ciphers::{PADS_PER_BLOCK, SegmentCiphers};
use crate::segment::pair_rule::{PairRule, compute_score};

/// The number of documents that are prefetched ahead of the one being read.
const PREFETCH_DISTANCE: usize = 8;
const TASKS_PER_THREAD: usize = 32;

/// Encrypted lists that have no heap offset yet.
pub(super) struct EncodedLists {
    /// Anonymous mappings return their memory when dropped, whereas an allocator keeps it a while.
    pub buffers: Vec<MmapMut>,
    pub lists: Vec<EncodedList>,
}

/// A list in `EncodedLists::buffers`. It is small because a segment has tens of millions.
#[derive(Clone, Copy, Default)]
pub(super) struct EncodedList {
    /// The 6 lowest and the 4 highest bytes of the label. The dictionary uses no others.
    label: [u8; 10],
    pub buffer_index: u16,
    pub start: u32,
    pub length: u32,
    /// At first the priority, for lists over the budget. Then the heap order, then the heap offset.
    pub sort_key: u32,
}

impl EncodedList {
    pub fn get_label(&self) -> u128 {
        decode_integer(self.label).rotate_right(32)
    }
}

pub(super) fn count_posting_list_bytes(index: &InvertedIndex, posting_bits: u32) -> usize {
    let get_length =
        |&count: &u32| get_header_length(count) + get_packed_length(count as usize, posting_bits);
    index.counts.iter().map(get_length).sum()
}

pub(super) fn encode_lists(
    ciphers: &SegmentCiphers,
    index: &InvertedIndex,
    posting_bits: u32,
    pair_rule: PairRule,
) -> EncodedLists {
    let pair_list_counts: Vec<usize> = (0..index.counts.len())
        .into_par_iter()
        .with_min_len(1 << 16)
        .map(|rank| index.count_pair_lists(rank, pair_rule))
        .collect();
    let count_lists = |counts: &[usize]| counts.len() + counts.iter().sum::<usize>();
    let tasks = index.postings.divide_rows(TASKS_PER_THREAD);
    let mut lists = vec![EncodedList::default(); count_lists(&pair_list_counts)];
    let lengths = tasks.iter().map(|ranks| count_lists(&pair_list_counts[ranks.clone()]));
    let parts = split_slice(&mut lists, lengths);
    let tasks = tasks.into_par_iter().zip(parts).enumerate();
    let buffers = tasks.map(|(task, (ranks, lists))| {
        let mut encoder = ListEncoder {
            ciphers,
            index,
            output: ListOutput {
                buffer_index: task.try_into().expect("a pool has at most 2,048 threads"),
                buffer: Vec::new(),
                lists,
            },
            blocks: Vec::new(),
            masks: Vec::new(),
            keystream: Vec::new(),
            positions: Vec::new(),
        };
        for rank in ranks {
            encoder.encode_posting_list(rank, posting_bits);
            if pair_list_counts[rank] > 0 {
                encoder.collect_positions(rank, pair_list_counts[rank]);
                encoder.encode_pair_lists(rank, pair_list_counts[rank]);
            }
        }
        let encoded = encoder.output.buffer;
        let mut mapping =
            MmapMut::map_anon(encoded.len()).expect("memory is available for the lists");
        mapping.copy_from_slice(&encoded);
        mapping
    });
    EncodedLists { buffers: buffers.collect(), lists }
}

struct ListOutput<'a> {
    buffer_index: u16,
    buffer: Vec<u8>,
    /// The descriptors that are still to be filled.
    lists: &'a mut [EncodedList],
}

impl ListOutput<'_> {
    fn append_list(
        &mut self,
        [label, header_mask]: [u128; 2],
        entry_count: usize,
        priority: f32,
        write_body: impl FnOnce(&mut Vec<u8>),
    ) {
        let start = self.buffer.len();
        write_header(header_mask, entry_count as u32, &mut self.buffer);
        write_body(&mut self.buffer);
        let label = label.rotate_left(32).to_le_bytes();
        *self.lists.split_off_first_mut().expect("each list has a descriptor") = EncodedList {
            label: *label.first_chunk().expect("a label has 16 bytes"),
            buffer_index: self.buffer_index,
            start: start as u32,
            length: (self.buffer.len() - start) as u32,
            // The bit patterns of positive floating-point numbers have the order of their values.
            sort_key: priority.to_bits(),
        };
    }
}

struct ListEncoder<'a> {
    ciphers: &'a SegmentCiphers,
    index: &'a InvertedIndex,
    output: ListOutput<'a>,
    blocks: Vec<u128>,
    masks: Vec<[u128; 2]>,
    keystream: Vec<u128>,
    /// The positions of the current s-term that hold each x-term, by rank.
    positions: Vec<Vec<u32>>,
}

impl ListEncoder<'_> {
    fn encode_posting_list(&mut self, rank: usize, posting_bits: u32) {
        let (keyword, ordinals) = (self.index.keywords[rank], self.index.postings.get_row(rank));
        let token = self.ciphers.token.encrypt_block(keyword.get_list_input());
        let positions = (0..=ordinals.len() as u32).step_by(PADS_PER_BLOCK as usize);
        self.blocks.clear();
        self.blocks.extend(positions.map(|position| keyword.get_pad_input(position)));
        self.ciphers.posting.encrypt_blocks(&mut self.blocks);
        expand_tokens(&self.ciphers.public_hash, 1, |_| token, &mut self.masks);
        self.output.append_list(self.masks[0], ordinals.len(), f32::INFINITY, |buffer| {
            let mut writer = BitWriter::new(buffer);
            let pads: &[u32] = bytemuck::cast_slice(&self.blocks);
            for (ordinal, pad) in ordinals.iter().zip(pads) {
                writer.write_bits((ordinal ^ pad).into(), posting_bits);
            }
            // Zeros in the rest of the last byte would reveal the number of lists.
            let unused_bits = (ordinals.len() as u32 * posting_bits).wrapping_neg() % 8;
            writer.write_bits(pads[ordinals.len()].into(), unused_bits);
        });
    }

    fn collect_positions(&mut self, rank: usize, list_count: usize) {
        self.positions.resize_with(self.positions.len().max(list_count), Vec::new);
        let positions = &mut self.positions[..list_count];
        positions.iter_mut().for_each(Vec::clear);
        let InvertedIndex { postings, documents, counts, .. } = self.index;
        // Prefetching runs on into the next list, which is read next.
        let ordinals = &postings.values[postings.offsets[rank] as usize..];
        for position in 0..counts[rank] as usize {
            if let Some(&ordinal) = ordinals.get(position + 2 * PREFETCH_DISTANCE) {
                prefetch_value(&documents.offsets[ordinal as usize]);
                let row = documents.get_row(ordinals[position + PREFETCH_DISTANCE] as usize);
                row.iter().step_by(16).take(3).for_each(prefetch_value);
            }
            for &x_term in documents.get_row(ordinals[position] as usize) {
                let Some(list) = positions.get_mut(x_term as usize) else { break };
                list.push(position as u32);
            }
        }
    }

    fn encode_pair_lists(&mut self, rank: usize, list_count: usize) {
        let InvertedIndex { keywords, counts, .. } = self.index;
        let (hash, tokens) = (&self.ciphers.public_hash, &mut self.blocks);
        tokens.clear();
        let x_terms = keywords[..list_count].iter();
        tokens.extend(x_terms.map(|&x_term| keywords[rank].get_pair_input(x_term)));
        self.ciphers.token.encrypt_blocks(tokens);
        expand_tokens(hash, list_count, |index| tokens[index], &mut self.masks);
        for (x_term, positions) in self.positions[..list_count].iter().enumerate() {
            let codec = PositionCodec::new(positions.len() as u32, counts[rank])
                .expect("a document holds a keyword at most once");
            let priority = compute_score(counts[rank], counts[x_term]);
            self.output.append_list(self.masks[x_term], positions.len(), priority, |buffer| {
                let start = buffer.len();
                codec.encode_positions(positions, buffer);
                mask_positions(hash, tokens[x_term], &mut buffer[start..], &mut self.keystream);
            });
        }
    }
}
