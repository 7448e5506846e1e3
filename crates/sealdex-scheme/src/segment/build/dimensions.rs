//! Chooses the padded list lengths, the column count and the padded sizes of a file.
//!
//! Each size is a multiple of a fixed share of the padded pair count.

use sealdex_segment::format::layout::PAGE_BYTES;
use sealdex_segment::format::list::{
    COLUMN_COUNT_STEP, LIST_ALIGNMENT, ListShape, MAX_COLUMN_COUNT, MIN_FILTERED_LENGTH,
};

use super::inverted_index::InvertedIndex;
use crate::segment::ciphers::SegmentCiphers;
use crate::segment::cross_tags::{self, TableShape};
use crate::segment::random::{Domain, RandomStream};
use crate::segment::summary::Dimensions;

/// With this many columns for each keyword of a document, a column passes 22% of the mismatches.
const COLUMNS_PER_KEYWORD: usize = 4;
/// The columns hold resident x-terms only if that leaves this many for each keyword.
const MIN_COLUMNS_PER_KEYWORD: usize = 2;
/// The column count keeps the heap and the cross-tags within this many bytes for each pair.
const MAX_BYTES_PER_PAIR: usize = 49;
const MAX_BYTES_PER_LONG_DOCUMENT_PAIR: usize = 26;
/// The budget holds for this many resident keywords, which is the default.
pub(super) const DEFAULT_RESIDENT_COUNT: usize = 4096;
/// With fewer, each pair that is stored instead adds this to the budget. Otherwise the columns would
/// pass most postings, and their probes reveal which lists overlap.
const BYTES_PER_DEMOTED_PAIR: usize = 100;
/// The 30-bit indexes of page tags cover 12 GiB, which the heap shares with the dictionary.
const MAX_HEAP_BYTES: usize = 11 << 30;

/// Returns the padded length of the list of each keyword that is not resident, by rank.
pub(super) fn pad_list_lengths(ciphers: &SegmentCiphers, index: &InvertedIndex) -> Vec<u32> {
    let mut random = RandomStream::new(&ciphers.randomness, Domain::ListPadding, 0);
    let lengths = index.get_stored_ranks().map(|rank| {
        // Without the fraction, the gaps between a keyword's lengths would reveal its factor.
        let fraction = random.generate_below(1 << 16) as f64 / 65_536.0;
        let count = index.postings.get_row(rank).len() as f64;
        let length = ((count + fraction) * index.keywords[rank].get_padding_factor()) as u32;
        if length <= MIN_FILTERED_LENGTH / 2 { length } else { length.next_multiple_of(u8::BITS) }
    });
    lengths.collect()
}

/// Returns the space that a list of `length` postings takes in the heap.
pub(super) fn count_list_bytes(length: u32, column_count: u32) -> usize {
    ListShape::new(length, column_count).locate_postings().end.next_multiple_of(LIST_ALIGNMENT)
}

/// Returns the padded numbers of all pairs, and of those that are not resident.
fn pad_pair_counts(index: &InvertedIndex) -> (usize, usize) {
    let pair_count = pad_count(index.postings.values.len(), 256);
    (pair_count, index.get_stored_pairs().len().max(256).next_multiple_of(pair_count / 16))
}

pub(super) fn choose_table_shape(index: &InvertedIndex) -> TableShape {
    let (_, stored_pair_count) = pad_pair_counts(index);
    let keyword_count = index.get_stored_ranks().len() as u32;
    TableShape::new(stored_pair_count as u32, keyword_count, index.count_documents())
}

pub(super) fn choose_dimensions(
    index: &InvertedIndex,
    list_lengths: &[u32],
    resident_bytes: usize,
    text_block_count: usize,
) -> Dimensions {
    let (pair_count, stored_pair_count) = pad_pair_counts(index);
    let max_pair_bytes = if index.has_long_documents() {
        MAX_BYTES_PER_LONG_DOCUMENT_PAIR
    } else {
        MAX_BYTES_PER_PAIR
    };
    let step = pair_count / 16;
    let count_heap_bytes = |column_count: u32| {
        let sizes = list_lengths.iter().map(|&length| count_list_bytes(length, column_count));
        sizes.sum::<usize>().max(1).next_multiple_of(2 * pair_count)
    };
    let default_resident_pairs =
        index.postings.offsets[DEFAULT_RESIDENT_COUNT.min(index.keywords.len())];
    let demoted_pair_count =
        (default_resident_pairs as usize).saturating_sub(index.get_stored_pairs().start);
    let max_heap_bytes = max_pair_bytes * pair_count
        + BYTES_PER_DEMOTED_PAIR * demoted_pair_count.next_multiple_of(step)
        - cross_tags::BYTES_PER_PAIR * stored_pair_count;
    let column_counts = Vec::from_iter(
        (1..=MAX_COLUMN_COUNT / COLUMN_COUNT_STEP).map(|step| step * COLUMN_COUNT_STEP),
    );
    let fitting_count = column_counts
        .partition_point(|&count| count_heap_bytes(count) <= max_heap_bytes.min(MAX_HEAP_BYTES));
    let max_column_count = column_counts[fitting_count.saturating_sub(1)];

    // Columns grow with the square of a document's keywords, so long documents cannot have all.
    let keyword_count = pad_count(index.find_median_length(), 8);
    let has_resident_columns = MIN_COLUMNS_PER_KEYWORD * keyword_count <= max_column_count as usize;
    let covered_count = if has_resident_columns {
        keyword_count
    } else {
        (keyword_count * stored_pair_count).div_ceil(pair_count)
    };
    let column_count = ((COLUMNS_PER_KEYWORD * covered_count) as u32)
        .next_multiple_of(COLUMN_COUNT_STEP)
        .min(max_column_count);
    Dimensions {
        entry_count: (list_lengths.len().div_ceil(step).next_power_of_two() * step) as u32,
        heap_pages: count_heap_bytes(column_count).div_ceil(PAGE_BYTES) as u32,
        column_count,
        has_resident_columns,
        table: choose_table_shape(index),
        resident_bytes: resident_bytes.next_multiple_of(step.max(4096)) as u32,
        text_block_count: if text_block_count == 0 {
            0
        } else {
            pad_count(text_block_count, 64) as u32
        },
    }
}

/// Rounds `count` up to one of 16 values in each power of two, and to a multiple of `min_step`.
fn pad_count(count: usize, min_step: usize) -> usize {
    count.max(1).next_multiple_of((count.next_power_of_two() / 32).max(min_step))
}
