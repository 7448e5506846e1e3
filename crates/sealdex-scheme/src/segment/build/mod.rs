//! Builds a segment file from plaintext documents.

mod hash_table;
mod heap;
mod inverted_index;
mod lists;
mod partition;
mod threshold;
mod vocabulary;

use rayon::prelude::*;
use sealdex_index::format::bits::count_bits;
use sealdex_index::format::blocks::{BLOCK_BYTES, PAYLOAD_BYTES, insert_checksums};
use sealdex_index::format::layout::{CROSS_TAG_CELL_BYTES, Header, Layout};

use self::hash_table::{TableEntries, write_hash_table};
use self::inverted_index::InvertedIndex;
use self::partition::Rows;
use super::ciphers::{Keyword, SegmentCiphers};
use super::lookup_table::{LOOKUP_CELL_BYTES, LookupPlacement, count_lookup_cells};
use super::random::{Domain, generate_slots};
use super::summary::{Metadata, encrypt_summary, get_long_id_allowance};
use super::{FENCE_INTERVAL, RecordLocation, id_table};
use crate::keys::{DocumentHash, Keys};

/// The most documents in a segment.
pub const MAX_DOCUMENT_COUNT: u32 = 1 << 23;
/// The most keyword-document pairs in a segment.
pub const MAX_PAIR_COUNT: usize = 1 << 28;

/// Bounds the size of a posting.
const MAX_POSTING_BYTES: usize = 3;
/// The heap space of a pair in the worst case, where each posting has a list header of its own.
const MIN_HEAP_BYTES_PER_PAIR: usize = 8 + MAX_POSTING_BYTES;

/// The documents of a segment, addressed by ordinal.
pub trait SegmentSource: Sync {
    /// Returns the number of documents.
    fn document_count(&self) -> u32;
    /// Returns the keyed hash of a document's ID. Hashes ascend strictly with the ordinal.
    fn get_hash(&self, ordinal: u32) -> DocumentHash;
    /// Returns a document's ID.
    fn get_id(&self, ordinal: u32) -> &[u8];
    /// Returns the location of a document's record.
    fn get_location(&self, ordinal: u32) -> RecordLocation;
    /// Returns a document's keywords, of which there may be none.
    fn get_keywords(&self, ordinal: u32) -> impl Iterator<Item = &[u8]>;
}

/// Settings of [`build_segment`]. A reader needs none of them.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct BuildOptions {
    /// The budget for pair lists, in bytes for each keyword-document pair. 0 disables them. Values
    /// above 8 enlarge the file. `journal/pair-list-budget.md` has the trade-off.
    pub pair_list_bytes_per_pair: u8,
}

impl Default for BuildOptions {
    fn default() -> Self {
        Self { pair_list_bytes_per_pair: 14 }
    }
}

/// Builds the segment file of `source` on the current rayon thread pool.
///
/// `segment_id` must be random and must never be used for a second build.
///
/// # Panics
/// If `source` exceeds [`MAX_DOCUMENT_COUNT`] or [`MAX_PAIR_COUNT`].
pub fn build_segment(
    keys: &Keys,
    segment_id: [u8; 16],
    source: &impl SegmentSource,
    options: &BuildOptions,
) -> Vec<u8> {
    let document_count = source.document_count();
    assert!(document_count <= MAX_DOCUMENT_COUNT, "{document_count} documents exceed a segment");
    let ciphers = &SegmentCiphers::new(keys, &segment_id);
    let slot_count = pad_count(document_count, 16);
    let lookup_cell_count = count_lookup_cells(slot_count);
    let (index, placement) = rayon::join(
        || InvertedIndex::new(keys, ciphers, source),
        || LookupPlacement::new(ciphers, source, lookup_cell_count),
    );

    let pair_count = pad_count(index.count_pairs() as u32, 256);
    let slot_bits = count_bits(slot_count);
    let budget = usize::from(options.pair_list_bytes_per_pair);
    let heap_bytes_per_pair = MIN_HEAP_BYTES_PER_PAIR.max(MAX_POSTING_BYTES + budget);
    let heap_bytes = (pair_count as usize * heap_bytes_per_pair).min(u32::MAX as usize);
    let posting_bytes = lists::count_posting_list_bytes(&index, slot_bits);
    let pair_list_bytes = (pair_count as usize * budget).min(heap_bytes - posting_bytes);
    let pair_rule = threshold::choose_pair_rule(&index, pair_list_bytes);

    let (id_cell_bytes, long_ids) =
        id_table::choose_cell_size(source, get_long_id_allowance(pair_count));
    let fence_ordinals = (0..document_count).step_by(FENCE_INTERVAL as usize);
    let metadata = Metadata {
        document_count,
        slot_count,
        pair_count,
        id_cell_bytes,
        lookup_seed: placement.seed,
        pair_rule,
        fences: fence_ordinals.map(|ordinal| (source.get_hash(ordinal).0 >> 64) as u64).collect(),
        long_ids,
    };
    let keywords = index.keywords.iter().copied().zip(index.counts.iter().copied());
    let summary = encrypt_summary(keys, &segment_id, &metadata, keywords);
    let header = Header {
        segment_id,
        slot_count,
        pair_count,
        heap_bytes: heap_bytes as u32,
        id_cell_bytes: id_cell_bytes as u32,
        lookup_cell_count,
        lookup_cell_bytes: LOOKUP_CELL_BYTES as u32,
        summary_bytes: summary.len() as u32,
    };

    // The pages of `file` take memory only once written. The regions that need the most temporary
    // memory come first, which keeps the peak near the size of the file.
    let layout = Layout::new(&header);
    let mut file = vec![0; layout.get_file_length()];
    file[..layout.summary.start].copy_from_slice(&header.encode());
    file[layout.summary.clone()].copy_from_slice(&summary);
    let lists = lists::encode_lists(ciphers, &index, slot_bits, pair_rule);
    let InvertedIndex { keywords, postings, documents, .. } = index;
    drop(documents);
    heap::write_lists(ciphers, lists, posting_bytes + pair_list_bytes, &layout, &mut file);
    write_cross_tags(ciphers, &keywords, postings, &layout, &mut file);
    let slots = generate_slots(&ciphers.randomness, slot_count);
    id_table::write_id_table(&ciphers.cell, source, &slots, &mut file[layout.ids.range]);
    placement.write_table(ciphers, source, &mut file[layout.lookups.range]);
    convert_to_blocks(&mut file);
    file
}

/// Rounds `count` up to one of 16 values in each power of two, and to a multiple of `min_step`.
fn pad_count(count: u32, min_step: u32) -> u32 {
    count.max(1).next_multiple_of((count.next_power_of_two() / 32).max(min_step))
}

fn write_cross_tags(
    ciphers: &SegmentCiphers,
    keywords: &[Keyword],
    postings: Rows,
    layout: &Layout,
    payload: &mut [u8],
) {
    let generate = |start: usize, tags: &mut [u128]| {
        let mut rank = postings.find_row(start);
        for (pair, tag) in (start..).zip(&mut *tags) {
            rank += usize::from(pair == postings.offsets[rank + 1] as usize);
            *tag = keywords[rank].get_cross_tag_input(postings.values[pair]);
        }
        ciphers.cross_tag.encrypt_blocks(tags);
    };
    let count = postings.values.len();
    let entries = TableEntries { ciphers, count, generate, filler: Domain::CrossTagFiller };
    write_hash_table::<CROSS_TAG_CELL_BYTES>(&entries, &layout.cross_tags, payload);
}

/// Spreads the payload at the start of `file` over checksummed blocks, in place.
fn convert_to_blocks(file: &mut [u8]) {
    const CHUNK_BLOCKS: usize = 2048;
    let block_count = file.len() / BLOCK_BYTES;
    for first in (0..block_count).step_by(CHUNK_BLOCKS).rev() {
        let end = block_count.min(first + CHUNK_BLOCKS);
        file.copy_within(first * PAYLOAD_BYTES..end * PAYLOAD_BYTES, first * BLOCK_BYTES);
    }
    let chunks = file.par_chunks_mut(CHUNK_BLOCKS * BLOCK_BYTES).enumerate();
    chunks.for_each(|(index, chunk)| insert_checksums(chunk, index * CHUNK_BLOCKS));
}
