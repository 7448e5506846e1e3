//! Builds a segment file from plaintext documents.

mod cross_tag_table;
mod fuse;
mod hash_table;
mod heap;
mod inverted_index;
mod lists;
mod mapped_array;
mod matrix;
mod partition;
mod source;
mod threshold;
mod vocabulary;

use rayon::prelude::*;
use sealdex_segment::format::bits::count_bits;
use sealdex_segment::format::blocks::{BLOCK_BYTES, PAYLOAD_BYTES, insert_checksums};
use sealdex_segment::format::layout::{Layout, PAGE_BYTES};
use sealdex_segment::format::list::{UNIT_POSTINGS, count_posting_bytes, get_header_length};

use self::cross_tag_table::write_cross_tags;
use self::inverted_index::InvertedIndex;
pub use self::source::{MAX_DOCUMENT_COUNT, MAX_PAIR_COUNT, SegmentSource};
use super::ciphers::SegmentCiphers;
use super::counts::KeywordCounts;
use super::cross_tags::TableShape;
use super::summary::{Dimensions, Summary};
use crate::keys::Keys;

/// The budget for pair lists grows by one byte for every so many keywords of the mean document.
const KEYWORDS_PER_EXTRA_BYTE: u32 = 128;
/// The budget does not grow past this total, so that the largest builds need no more memory.
const MAX_ENLARGED_BUDGET_BYTES: u32 = 768 << 20;

/// Settings of [`build_segment`]. A reader needs none of them.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct BuildOptions {
    /// The budget for pair lists, in bytes for each keyword-document pair. 0 disables them. Values
    /// above 15 enlarge the file, and long documents get up to 1/6 more. `journal/pair-list-budget.md`
    /// has the trade-off.
    pub pair_list_bytes_per_pair: u8,
}

impl Default for BuildOptions {
    fn default() -> Self {
        Self { pair_list_bytes_per_pair: 19 }
    }
}

impl BuildOptions {
    /// Returns the budget in bytes a pair. The file's size shows it, so both counts are padded ones.
    ///
    /// The pairs of a document's keywords grow with the square of their number, so a fixed budget
    /// covers few of them in long documents.
    fn choose_budget(&self, pair_count: u32, document_count: u32) -> usize {
        let base = u32::from(self.pair_list_bytes_per_pair);
        let enlarged = base + (pair_count / document_count / KEYWORDS_PER_EXTRA_BYTE).min(base / 6);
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
    let index = InvertedIndex::new(keys, ciphers, source);

    let padded_document_count = pad_count(document_count, 16);
    let pair_count = pad_count(index.count_pairs() as u32, 256);
    let unit_bytes = (UNIT_POSTINGS * count_bits(padded_document_count - 1)).div_ceil(8);
    let budget_bytes =
        pair_count as usize * options.choose_budget(pair_count, padded_document_count);
    let heap_bytes = count_heap_bytes(pair_count, unit_bytes as usize, budget_bytes);
    let dimensions =
        Dimensions { pair_count, heap_bytes, unit_bytes, table: TableShape::new(pair_count) };
    let header = dimensions.create_header(segment_id);
    let layout = Layout::new(&header);
    let posting_bytes = lists::count_posting_list_bytes(&index, layout.unit_bytes);
    let pair_list_bytes = budget_bytes.min(heap_bytes as usize - posting_bytes);

    let count_allowance = dimensions.get_count_allowance();
    let counts =
        KeywordCounts::new(&index.keywords, &index.counts, document_count, count_allowance);
    let x_counts = &index.counts[..counts.count_x_terms()];
    let mut pair_rule = threshold::choose_pair_rule(&index, x_counts, pair_list_bytes);
    let lists = lists::encode_lists(ciphers, &index, layout.unit_bytes, x_counts, &pair_rule);
    let InvertedIndex { keywords, postings, documents, .. } = index;
    drop(documents);

    // The pages of `file` take memory only once written. The regions that need the most temporary
    // memory come first, which keeps the peak near the size of the file.
    let mut file = vec![0; layout.get_file_length()];
    let list_bytes = posting_bytes + pair_list_bytes;
    heap::write_lists(ciphers, lists, list_bytes, &mut pair_rule, &layout, &mut file);
    let table = &mut file[layout.cross_tags.cells];
    let salts = write_cross_tags(ciphers, &keywords, postings, dimensions.table, table);
    let summary = Summary { document_count, dimensions, pair_rule, salts, counts };
    file[..layout.summary.start].copy_from_slice(&header.encode());
    file[layout.summary].copy_from_slice(&summary.encrypt(keys, &segment_id));
    convert_to_blocks(&mut file);
    file
}

/// Rounds `count` up to one of 16 values in each power of two, and to a multiple of `min_step`.
fn pad_count(count: u32, min_step: u32) -> u32 {
    count.max(1).next_multiple_of((count.next_power_of_two() / 32).max(min_step))
}

/// Returns the size of a heap for the postings and `budget_bytes` more. It also holds the worst
/// case, where each posting has a list of its own.
fn count_heap_bytes(pair_count: u32, unit_bytes: usize, budget_bytes: usize) -> u32 {
    let worst_case =
        pair_count as usize * (get_header_length(1) + count_posting_bytes(1, unit_bytes));
    let budgeted = count_posting_bytes(pair_count, unit_bytes) + budget_bytes;
    budgeted.max(worst_case).min(u32::MAX as usize - PAGE_BYTES) as u32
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
