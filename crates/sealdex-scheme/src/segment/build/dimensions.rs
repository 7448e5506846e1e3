//! Chooses the padded list lengths, the column count and the padded sizes of a file.
//!
//! Each size is a multiple of a fixed share of the padded pair count. Without text, the sizes depend
//! only on the padded counts of pairs and documents (`journal/bugs/fixed/storage/segment-size-reveals-keyword-count.md`).

use sealdex_segment::format::layout::PAGE_BYTES;
use sealdex_segment::format::list::{
    COLUMN_COUNT_STEP, LIST_ALIGNMENT, ListShape, MAX_COLUMN_COUNT, MIN_FILTERED_LENGTH,
};

use super::inverted_index::InvertedIndex;
use super::source::{LabelBound, SegmentSource};
use crate::resident::get_max_field_bytes;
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
/// The heap's bytes for each pair of a label. The lists of distinct labels need 41.
const HEAP_BYTES_PER_PAIR: usize = 44;
/// The same with fewer than [`DEFAULT_RESIDENT_COUNT`] resident keywords.
const HEAP_BYTES_PER_DEMOTED_PAIR: usize = 112;
/// Bounds a resident index's bytes for 4 pairs without a bound on their names: each may have a sample, and its cross-tag may overflow.
const RESIDENT_BYTES_PER_FOUR_PAIRS: usize = 53;
/// Bounds the bytes of the resident index's directory without its lists.
const RESIDENT_DIRECTORY_BYTES: usize = 80 << 10;
/// The size of a resident list with one document, and of its entry in the directory.
const BYTES_PER_RESIDENT_LIST: usize = 26;
/// In a small segment, this bounds the bytes of the directory and the fields for each pair.
const MAX_DIRECTORY_BYTES_PER_PAIR: usize = 45;
/// The cells of the dictionary address 16 GiB, and the heap's size is rounded up.
const MAX_HEAP_BYTES: usize = 11 << 30;

/// Returns the padded length of the list of each keyword that is not resident.
pub(super) fn pad_list_lengths(ciphers: &SegmentCiphers, index: &InvertedIndex) -> Vec<u32> {
    let mut random = RandomStream::new(&ciphers.randomness, Domain::ListPadding, 0);
    let lengths = index.get_stored_lists().map(|list_index| {
        // Without the fraction, the gaps between a keyword's lengths would reveal its factor.
        let fraction = random.generate_below(1 << 16) as f64 / 65_536.0;
        let count = index.postings.get_row(list_index).len() as f64;
        let length =
            ((count + fraction) * index.get_keyword(list_index).get_padding_factor()) as u32;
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
    let keyword_count = index.get_stored_lists().len() as u32;
    TableShape::new(stored_pair_count as u32, keyword_count, index.count_documents())
}

pub(super) fn get_heap_bytes_per_pair(resident_keyword_count: usize) -> usize {
    match resident_keyword_count {
        ..DEFAULT_RESIDENT_COUNT => HEAP_BYTES_PER_DEMOTED_PAIR,
        _ => HEAP_BYTES_PER_PAIR,
    }
}

pub(super) fn choose_dimensions(
    index: &InvertedIndex,
    list_lengths: &[u32],
    heap_bytes_per_pair: usize,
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
        index.vocabulary.counts.iter().take(DEFAULT_RESIDENT_COUNT).sum::<u32>();
    let demoted_pair_count =
        (default_resident_pairs as usize).saturating_sub(index.get_stored_pairs().start);
    let max_heap_bytes = max_pair_bytes * pair_count
        + BYTES_PER_DEMOTED_PAIR * demoted_pair_count.next_multiple_of(step)
        - cross_tags::BYTES_PER_PAIR * stored_pair_count;
    let max_heap_bytes = max_heap_bytes.min(heap_bytes_per_pair * pair_count);
    let column_counts = Vec::from_iter(
        (1..=MAX_COLUMN_COUNT / COLUMN_COUNT_STEP).map(|step| step * COLUMN_COUNT_STEP),
    );
    let fitting_count = column_counts
        .partition_point(|&count| count_heap_bytes(count) <= max_heap_bytes.min(MAX_HEAP_BYTES));
    let max_column_count = column_counts[fitting_count.saturating_sub(1)];

    // Columns grow with the square of a document's keywords, so long documents cannot have all.
    let keyword_count = pad_count(index.find_median_length(), 8);
    let has_resident_columns = !index.has_long_documents()
        && MIN_COLUMNS_PER_KEYWORD * keyword_count <= max_column_count as usize;
    let covered_count = if has_resident_columns {
        keyword_count
    } else {
        (keyword_count * stored_pair_count).div_ceil(pair_count)
    };
    let column_count = ((COLUMNS_PER_KEYWORD * covered_count) as u32)
        .next_multiple_of(COLUMN_COUNT_STEP)
        .min(max_column_count);
    let table = choose_table_shape(index);
    Dimensions {
        entry_count: (list_lengths.len().div_ceil(step).next_power_of_two() * step) as u32,
        heap_pages: count_heap_bytes(column_count).div_ceil(PAGE_BYTES) as u32,
        column_count,
        has_resident_columns,
        table,
        bucket_count: table.bucket_count,
        resident_bytes: resident_bytes.next_multiple_of(step.max(4096)) as u32,
        text_block_count: text_block_count as u32,
    }
}

/// Grows each region to the most that the pairs which are not of words can need, so that its size
/// does not show how many labels are distinct. The text lists would show that of words regardless.
pub(super) fn pad_for_distinct_labels(
    dimensions: &mut Dimensions,
    index: &InvertedIndex,
    source: &impl SegmentSource,
    heap_bytes_per_pair: usize,
    max_resident_count: usize,
) {
    let (all_pair_count, _) = pad_pair_counts(index);
    let step = all_pair_count / 16;
    let (mut label_pair_count, mut unnamed_pair_count, mut name_bytes) = (0, 0, 0);
    for (ordinal, length) in (0..).zip(index.vocabulary.documents.iter_lengths()) {
        let label_count =
            length - source.get_text(ordinal).map_or(0, |text| text.word_count as usize);
        label_pair_count += label_count;
        let bound = source.get_label_bound(ordinal);
        let (LabelBound::Facets(byte_count) | LabelBound::Keywords(byte_count)) = bound;
        name_bytes += byte_count;
        if let LabelBound::Facets(_) = bound {
            unnamed_pair_count += label_count;
        }
    }
    let pad_pairs = |count: usize| count.next_multiple_of(step.max(256)).min(all_pair_count);
    // Without words, this is `all_pair_count`.
    let pair_count = pad_pairs(label_pair_count.max(1));
    let heap_bytes = (heap_bytes_per_pair * pair_count).next_multiple_of(2 * all_pair_count);
    let document_count = pad_count(index.count_documents() as usize, 256);
    let directory_bytes = RESIDENT_DIRECTORY_BYTES
        + BYTES_PER_RESIDENT_LIST * max_resident_count
        + get_max_field_bytes(document_count);
    let resident_bytes = RESIDENT_BYTES_PER_FOUR_PAIRS * pad_pairs(unnamed_pair_count) / 4
        + directory_bytes.min(MAX_DIRECTORY_BYTES_PER_PAIR * pair_count)
        + pad_count(name_bytes, 4096);
    for (size, min_size) in [
        (&mut dimensions.entry_count, pair_count.div_ceil(step).next_power_of_two() * step),
        (&mut dimensions.heap_pages, heap_bytes.min(MAX_HEAP_BYTES).div_ceil(PAGE_BYTES)),
        (&mut dimensions.bucket_count, pair_count.div_ceil(cross_tags::MEAN_BUCKET_PAIRS as usize)),
        (&mut dimensions.resident_bytes, resident_bytes.next_multiple_of(step.max(4096))),
    ] {
        *size = (*size).max(min_size as u32);
    }
}

/// Rounds `count` up to one of 16 values in each power of two, and to a multiple of `min_step`.
pub(super) fn pad_count(count: usize, min_step: usize) -> usize {
    count.max(1).next_multiple_of((count.next_power_of_two() / 32).max(min_step))
}
