//! Builds a segment file from plaintext documents.

mod hash_table;
mod heap;
mod inverted_index;
mod lists;
mod mapped_array;
mod matrix;
mod partition;
mod threshold;
mod vocabulary;

use rayon::prelude::*;
use sealdex_segment::format::bits::{count_bits, get_packed_length};
use sealdex_segment::format::blocks::{BLOCK_BYTES, PAYLOAD_BYTES, insert_checksums};
use sealdex_segment::format::layout::{
    CELL_TAG_BYTES, CROSS_TAG_CELL_BYTES, CROSS_TAG_CELL_START, Header, Layout,
};
use sealdex_segment::format::list::get_header_length;

use self::hash_table::{TableEntries, write_hash_table};
use self::inverted_index::InvertedIndex;
use self::partition::Rows;
use self::threshold::Estimates;
use super::ciphers::{Keyword, SegmentCiphers};
use super::counts::KeywordCounts;
use super::lookup_table::{LOOKUP_CELL_BYTES, LookupPlacement, count_lookup_cells};
use super::random::{Domain, generate_slots};
use super::summary::{Summary, get_count_allowance, get_long_id_allowance};
use super::{FENCE_INTERVAL, RecordLocation, id_table};
use crate::keys::{DocumentHash, Keys};

/// The most documents in a segment.
pub const MAX_DOCUMENT_COUNT: u32 = 1 << 23;
/// The most keyword-document pairs in a segment.
pub const MAX_PAIR_COUNT: usize = 1 << 28;

/// The budget for pair lists grows by one byte for every so many keywords of the mean document.
const KEYWORDS_PER_EXTRA_BYTE: u32 = 128;
/// The budget does not grow past this total, so that the largest builds need no more memory.
const MAX_ENLARGED_BUDGET_BYTES: u32 = 768 << 20;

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
    /// above 9 enlarge the file, and long documents get up to 3/8 more. `journal/pair-list-budget.md`
    /// has the trade-off.
    pub pair_list_bytes_per_pair: u8,
}

impl Default for BuildOptions {
    fn default() -> Self {
        Self { pair_list_bytes_per_pair: 17 }
    }
}

impl BuildOptions {
    /// Returns the budget in bytes a pair. The file's size shows it, so both counts are padded ones.
    ///
    /// The pairs of a document's keywords grow with the square of their number, so a fixed budget
    /// covers few of them in long documents.
    fn choose_budget(&self, pair_count: u32, slot_count: u32) -> usize {
        let base = u32::from(self.pair_list_bytes_per_pair);
        let enlarged = base + (pair_count / slot_count / KEYWORDS_PER_EXTRA_BYTE).min(base * 3 / 8);
        enlarged.min(MAX_ENLARGED_BUDGET_BYTES / pair_count).max(base) as usize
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
    let budget = options.choose_budget(pair_count, slot_count);
    let heap_bytes = count_heap_bytes(pair_count as usize, slot_bits, budget);
    let posting_bytes = lists::count_posting_list_bytes(&index, slot_bits);
    let pair_list_bytes = (pair_count as usize * budget).min(heap_bytes - posting_bytes);

    let (id_text_bytes, long_ids) =
        id_table::choose_text_size(source, get_long_id_allowance(pair_count));
    let count_allowance = get_count_allowance(pair_count, &long_ids);
    let counts =
        KeywordCounts::new(&index.keywords, &index.counts, document_count, count_allowance);
    let estimates = Estimates::new(&index, &counts);
    let pair_rule = threshold::choose_pair_rule(&index, &estimates, pair_list_bytes);
    let lists = lists::encode_lists(ciphers, &index, slot_bits, &estimates, &pair_rule);
    let InvertedIndex { keywords, postings, documents, .. } = index;
    drop((documents, estimates));

    let fence_ordinals = (0..document_count).step_by(FENCE_INTERVAL as usize);
    let summary = Summary {
        document_count,
        slot_count,
        pair_count,
        id_text_bytes,
        lookup_seed: placement.seed,
        pair_rule,
        fences: fence_ordinals.map(|ordinal| (source.get_hash(ordinal).0 >> 64) as u64).collect(),
        long_ids,
        counts,
    };
    let summary = summary.encrypt(keys, &segment_id);
    let header = Header {
        segment_id,
        slot_count,
        pair_count,
        heap_bytes: heap_bytes as u32,
        id_cell_bytes: (id_text_bytes + CELL_TAG_BYTES) as u32,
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
    heap::write_lists(ciphers, lists, posting_bytes + pair_list_bytes, &layout, &mut file);
    write_cross_tags(ciphers, &keywords, postings, &layout, &mut file);
    let slots = generate_slots(&ciphers.randomness, slot_count);
    id_table::write_id_table(ciphers, source, &slots, id_text_bytes, &mut file[layout.ids.range]);
    placement.write_table(ciphers, source, &mut file[layout.lookups.range]);
    convert_to_blocks(&mut file);
    file
}

/// Rounds `count` up to one of 16 values in each power of two, and to a multiple of `min_step`.
fn pad_count(count: u32, min_step: u32) -> u32 {
    count.max(1).next_multiple_of((count.next_power_of_two() / 32).max(min_step))
}

/// Returns the size of a heap for the postings and `budget` more bytes a pair. It also holds the
/// worst case, where each posting has a list header of its own.
fn count_heap_bytes(pair_count: usize, posting_bits: u32, budget: usize) -> usize {
    let worst_case = pair_count * (get_header_length(1) + get_packed_length(1, posting_bits));
    let budgeted = get_packed_length(pair_count, posting_bits) + pair_count * budget;
    budgeted.max(worst_case).min(u32::MAX as usize)
}

fn write_cross_tags(
    ciphers: &SegmentCiphers,
    keywords: &[Keyword],
    postings: Rows,
    layout: &Layout,
    payload: &mut [u8],
) {
    let count = postings.values.len();
    let generate = move |start: usize, tags: &mut [u128]| {
        let mut rank = postings.find_row(start);
        for (pair, tag) in (start..).zip(&mut *tags) {
            rank += usize::from(pair == postings.offsets[rank + 1] as usize);
            *tag = keywords[rank].get_cross_tag_input(postings.values[pair]);
        }
        ciphers.cross_tag.encrypt_blocks(tags);
    };
    let entries = TableEntries { ciphers, count, generate, filler: Domain::CrossTagFiller };
    write_hash_table::<CROSS_TAG_CELL_START, CROSS_TAG_CELL_BYTES>(
        entries,
        &layout.cross_tags,
        payload,
    );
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
