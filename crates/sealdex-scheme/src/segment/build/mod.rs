//! Builds a segment file from plaintext documents.

mod cross_tag_table;
mod dimensions;
mod hash_table;
mod heap;
mod inverted_index;
mod lists;
mod mapped_array;
mod partition;
mod residents;
mod source;
mod text;
mod vocabulary;

use bytes::Bytes;
use rayon::prelude::*;
use sealdex_segment::format::blocks::{BLOCK_BYTES, PAYLOAD_BYTES, insert_checksums};
use sealdex_segment::format::layout::{FORMAT_VERSION, Layout};

use self::cross_tag_table::CrossTagTable;
use self::inverted_index::InvertedIndex;
pub use self::residents::CommonResidents;
pub use self::source::{
    MAX_DOCUMENT_COUNT, MAX_PAIR_COUNT, MIN_LONG_DOCUMENT_KEYWORDS, SegmentSource, SourceText,
};
use super::attachment::{encrypt_parts, join_sections};
use super::ciphers::SegmentCiphers;
use super::summary::Summary;
use super::text::dictionary::TextCiphers;
use crate::keys::Keys;
use crate::resident::ResidentIndex;

/// Settings of [`build_segment`]. A reader needs none of them.
#[derive(Debug, Clone)]
pub struct BuildOptions {
    /// About how many of the commonest keywords have lists that clients hold, and servers never search.
    pub resident_keyword_count: usize,
    /// Which those are, near the last rank.
    pub common_residents: CommonResidents,
    /// A phrase with this many occurrences has text lists for the words that extend it.
    pub min_common_phrase_count: u32,
}

impl Default for BuildOptions {
    fn default() -> Self {
        Self {
            resident_keyword_count: dimensions::DEFAULT_RESIDENT_COUNT,
            common_residents: CommonResidents::default(),
            min_common_phrase_count: 1 << 15,
        }
    }
}

impl BuildOptions {
    /// Bounds the size of a segment, as a multiple of its size with the default options.
    pub fn get_size_factor(&self) -> u64 {
        if self.resident_keyword_count < dimensions::DEFAULT_RESIDENT_COUNT { 3 } else { 1 }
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
    let text_ciphers = &TextCiphers::new(keys, &segment_id);
    let (text_directory, text_lists) =
        text::build_text_lists(text_ciphers, source, options.min_common_phrase_count);
    let mut index =
        InvertedIndex::new(keys, source, options.resident_keyword_count, &options.common_residents);
    let resident = Bytes::from(index.encode_resident_index());
    let table_shape = dimensions::choose_table_shape(&index);
    let (cross_tags, overflow_list) =
        CrossTagTable::new(ciphers, &index, &ResidentIndex::open(&resident), table_shape);
    let overflow_bytes = overflow_list.len();
    let mut resident = Vec::from(resident);
    resident.extend(overflow_list);
    let (mut resident, section_ends) =
        join_sections([resident, text_directory, Vec::new(), Vec::new()]);
    let list_lengths = dimensions::pad_list_lengths(ciphers, &index);
    let heap_bytes_per_pair = dimensions::get_heap_bytes_per_pair(options.resident_keyword_count);
    let mut dimensions = dimensions::choose_dimensions(
        &index,
        &list_lengths,
        heap_bytes_per_pair,
        resident.len(),
        text_lists.count_blocks(),
    );
    let word_counts = (0..document_count).filter_map(|ordinal| source.get_text(ordinal));
    let word_pair_count = word_counts.map(|text| text.word_count as usize).sum();
    dimensions::pad_for_distinct_labels(
        &mut dimensions,
        &index,
        word_pair_count,
        heap_bytes_per_pair,
    );
    let classes = index.take_classes(dimensions.has_resident_columns);
    let header = dimensions.create_header(FORMAT_VERSION, segment_id);
    let layout = Layout::new(&header);

    // The pages of `file` take memory only once written. The regions that need the most temporary
    // memory come first, which keeps the peak near the size of the file.
    let mut file = vec![0; layout.get_file_length()];
    text_lists.write_blocks(text_ciphers, &mut file[layout.text_blocks.clone()]);
    cross_tags.write_buckets(ciphers, &mut file[layout.cross_tags.clone()]);
    resident.reserve_exact(dimensions.resident_bytes as usize - resident.len());
    resident.resize(dimensions.resident_bytes as usize, 0);
    encrypt_parts(keys, &segment_id, &resident, &mut file[layout.attachment.clone()]);
    drop(resident);
    heap::write_lists(
        ciphers,
        &index,
        &classes,
        &list_lengths,
        dimensions.column_count,
        &layout,
        &mut file,
    );
    drop((classes, index));

    let summary = Summary {
        document_count,
        dimensions,
        overflow_bytes,
        section_ends,
        format_increment: FORMAT_VERSION - Summary::FIRST_FORMAT,
    };
    file[..layout.summary.start].copy_from_slice(&header.encode());
    file[layout.summary].copy_from_slice(&summary.encrypt(keys, &segment_id));
    convert_to_blocks(&mut file);
    file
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
