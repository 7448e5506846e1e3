//! Encodes, encrypts and tags the posting lists and the pair lists.

use bytemuck::{Pod, Zeroable};
use rayon::prelude::*;
use sealdex_segment::format::bits::{decode_integer, truncate_bits};
use sealdex_segment::format::list::{
    UNIT_POSTINGS, count_posting_bytes, count_units, expand_token, expand_tokens,
    get_header_length, mask_positions, write_header,
};
use sealdex_segment::format::matrix::{Matrix, MatrixKind};
use sealdex_segment::format::modular::TAG_BYTES;
use sealdex_segment::format::positions::PairListCodec;

use super::inverted_index::InvertedIndex;
use super::mapped_array::MappedArray;
use super::matrix::append_matrix;
use super::partition::{MAX_TASKS, split_slice};
use crate::segment::ciphers::{Keyword, SegmentCiphers};
use crate::segment::pair_rule::{PairRule, compute_score};
use crate::segment::random::{Domain, RandomStream};
use crate::segment::tags::{TagSum, encode_unit_statement};

/// Lists are buffered by *stripe*, a random consecutive part of the heap. A stripe's buffers are
/// freed once it is written, so only one stripe is in memory twice.
const PAIRS_PER_STRIPE: usize = 1 << 23;
const TASKS_PER_THREAD: usize = 32;

/// Encrypted lists that have no heap offset yet.
pub(super) struct EncodedLists {
    /// By stripe, then by task.
    pub buffers: Vec<Vec<MappedArray<u8>>>,
    pub lists: MappedArray<EncodedList>,
}

/// A list in `EncodedLists::buffers`. It is small because a segment has tens of millions.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(super) struct EncodedList {
    /// The 6 lowest and the 4 highest bytes of the label. The dictionary uses no others.
    label: [u8; 10],
    /// The stripe times [`MAX_TASKS`], plus the index of the buffer in its stripe.
    buffer_id: u16,
    pub start: u32,
    pub length: u32,
    /// At first the priority, for lists over the budget. Then the heap order, then the heap offset.
    pub sort_key: u32,
}

impl EncodedList {
    pub fn get_label(&self) -> u128 {
        decode_integer(self.label).rotate_right(32)
    }

    pub fn get_stripe(&self) -> u8 {
        (usize::from(self.buffer_id) / MAX_TASKS) as u8
    }

    pub fn get_buffer_index(&self) -> usize {
        usize::from(self.buffer_id) % MAX_TASKS
    }
}

pub(super) fn count_posting_list_bytes(index: &InvertedIndex, unit_bytes: usize) -> usize {
    let get_length =
        |&count: &u32| get_header_length(count) + count_posting_bytes(count, unit_bytes);
    index.counts.iter().map(get_length).sum()
}

pub(super) fn encode_lists(
    ciphers: &SegmentCiphers,
    index: &InvertedIndex,
    unit_bytes: usize,
    x_counts: &[u32],
    pair_rule: &PairRule,
) -> EncodedLists {
    let pair_list_counts: Vec<usize> = (0..index.counts.len())
        .into_par_iter()
        .with_min_len(1 << 16)
        .map(|rank| pair_rule.count_separate_lists(index.counts[rank], x_counts))
        .collect();
    let count_lists = |counts: &[usize]| counts.len() + counts.iter().sum::<usize>();
    let tasks = index.postings.divide_rows(TASKS_PER_THREAD);
    let mut lists = MappedArray::zeroed(count_lists(&pair_list_counts));
    let lengths = tasks.iter().map(|ranks| count_lists(&pair_list_counts[ranks.clone()]));
    let parts = split_slice(&mut lists, lengths);
    let tasks = tasks.into_par_iter().zip(parts).enumerate();
    let stripe_count = 1 + index.count_pairs() / PAIRS_PER_STRIPE;
    let buffers_by_task = tasks.map(|(task, (ranks, lists))| {
        let mut encoder = ListEncoder {
            ciphers,
            index,
            output: ListOutput {
                buffer_index: task,
                buffers: vec![Vec::new(); stripe_count],
                random: RandomStream::new(&ciphers.randomness, Domain::HeapStripe, task),
                lists,
            },
            blocks: Vec::new(),
            masks: Vec::new(),
            keystream: Vec::new(),
            positions: Vec::new(),
        };
        for rank in ranks {
            let matrix = pair_rule.get_matrix_kind(index.counts[rank]);
            encoder.encode_posting_list(rank, unit_bytes, matrix);
            if pair_list_counts[rank] > 0 {
                encoder.collect_positions(rank, pair_list_counts[rank]);
                encoder.encode_pair_lists(rank, pair_list_counts[rank]);
            }
        }
        encoder.output.buffers.iter().map(|buffer| MappedArray::from_slice(buffer)).collect()
    });
    let mut buffers = Vec::from_iter((0..stripe_count).map(|_| Vec::new()));
    for mappings in buffers_by_task.collect::<Vec<Vec<_>>>() {
        buffers.iter_mut().zip(mappings).for_each(|(stripe, mapping)| stripe.push(mapping));
    }
    EncodedLists { buffers, lists }
}

struct ListOutput<'a> {
    buffer_index: usize,
    /// By stripe.
    buffers: Vec<Vec<u8>>,
    random: RandomStream<'a>,
    /// The descriptors that are still to be filled.
    lists: &'a mut [EncodedList],
}

impl ListOutput<'_> {
    fn append_list(&mut self, label: u128, priority: f32, write_list: impl FnOnce(&mut Vec<u8>)) {
        let stripe = self.random.generate_below(self.buffers.len());
        let buffer = &mut self.buffers[stripe];
        let start = buffer.len();
        write_list(buffer);
        let label = label.rotate_left(32).to_le_bytes();
        *self.lists.split_off_first_mut().expect("each list has a descriptor") = EncodedList {
            label: *label.first_chunk().expect("a label has 16 bytes"),
            buffer_id: (stripe * MAX_TASKS + self.buffer_index)
                .try_into()
                .expect("a segment has at most 17 stripes"),
            start: start as u32,
            length: (buffer.len() - start) as u32,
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
    fn encode_posting_list(&mut self, rank: usize, unit_bytes: usize, kind: MatrixKind) {
        let Self { ciphers, index, blocks, keystream, .. } = self;
        let (keyword, ordinals) = (index.keywords[rank], index.postings.get_row(rank));
        let token = ciphers.token.encrypt_block(keyword.get_list_input());
        let [label, header_mask] = expand_token(&ciphers.public_hash, token);
        let matrix = Matrix::new(kind, index.counts[rank]);
        encrypt_units(ciphers, keyword, ordinals, unit_bytes, blocks, keystream);
        self.output.append_list(label, f32::INFINITY, |buffer| {
            write_header(header_mask, index.counts[rank], kind, buffer);
            if matrix.is_some() {
                buffer.extend(ciphers.token.encrypt_block(keyword.get_salt_input()).to_le_bytes());
            }
            for (unit, tag) in blocks.iter().zip(&*keystream) {
                let end = buffer.len() + unit_bytes + TAG_BYTES;
                buffer.extend_from_slice(&(unit | tag << (8 * unit_bytes)).to_le_bytes());
                buffer.truncate(end);
            }
            if let Some(matrix) = matrix {
                append_matrix(ciphers, index, rank, matrix, keystream, buffer);
            }
        });
    }

    fn collect_positions(&mut self, rank: usize, list_count: usize) {
        self.positions.resize_with(self.positions.len().max(list_count), Vec::new);
        let positions = &mut self.positions[..list_count];
        positions.iter_mut().for_each(Vec::clear);
        self.index
            .visit_pairs(rank, list_count, |x_rank, position| positions[x_rank].push(position));
    }

    fn encode_pair_lists(&mut self, rank: usize, list_count: usize) {
        let InvertedIndex { keywords, counts, .. } = self.index;
        let (hash, tokens) = (&self.ciphers.public_hash, &mut self.blocks);
        tokens.clear();
        let x_terms = keywords[..list_count].iter();
        tokens.extend(x_terms.map(|&x_term| keywords[rank].get_pair_input(x_term)));
        self.ciphers.token.encrypt_blocks(tokens);
        expand_tokens(hash, list_count, |index| tokens[index], &mut self.masks);
        let mut tags = TagSum::new(&self.ciphers.tag);
        for (x_term, positions) in self.positions[..list_count].iter_mut().enumerate() {
            let position_count = positions.len() as u32;
            let codec = PairListCodec::new(position_count, counts[rank])
                .expect("a document holds a keyword at most once");
            if codec.is_complement {
                *positions = list_missing_positions(positions, counts[rank]);
            }
            let priority = compute_score(counts[rank], counts[x_term]);
            let [label, header_mask] = self.masks[x_term];
            self.output.append_list(label, priority, |buffer| {
                write_header(header_mask, position_count, MatrixKind::Absent, buffer);
                let start = buffer.len();
                codec.positions.encode_positions(positions, buffer);
                let pair = (keywords[rank], keywords[x_term]);
                tags.add_pair_list(pair, counts[rank], position_count, &buffer[start..]);
                mask_positions(hash, tokens[x_term], &mut buffer[start..], &mut self.keystream);
                buffer.extend(tags.take_tag().to_le_bytes());
            });
        }
    }
}

/// Sets `units` to the encrypted units of the posting list `ordinals`, and `tags` to blocks that start
/// with their tags.
fn encrypt_units(
    ciphers: &SegmentCiphers,
    keyword: Keyword,
    ordinals: &[u32],
    unit_bytes: usize,
    units: &mut Vec<u128>,
    tags: &mut Vec<u128>,
) {
    let list_length = ordinals.len() as u32;
    let unit_bits = 8 * unit_bytes as u32;
    units.clear();
    units.extend((0..count_units(list_length) as u32).map(|index| keyword.get_pad_input(index)));
    ciphers.posting.encrypt_blocks(units);
    for (unit, ordinals) in units.iter_mut().zip(ordinals.chunks(UNIT_POSTINGS as usize)) {
        let postings = ordinals
            .iter()
            .rfold(0, |later, &ordinal| later << (unit_bits / UNIT_POSTINGS) | u64::from(ordinal));
        *unit = truncate_bits(*unit as u64 ^ postings, unit_bits).into();
    }
    tags.clear();
    tags.extend(
        (0..)
            .zip(&*units)
            .map(|(index, &unit)| encode_unit_statement(keyword, list_length, index, unit as u64)),
    );
    ciphers.tag.encrypt_blocks(tags);
}

/// Returns the positions below `list_length` that the ascending `positions` lack.
fn list_missing_positions(positions: &[u32], list_length: u32) -> Vec<u32> {
    let starts = std::iter::once(0).chain(positions.iter().map(|position| position + 1));
    starts
        .zip(positions.iter().chain([&list_length]))
        .flat_map(|(start, &end)| start..end)
        .collect()
}
