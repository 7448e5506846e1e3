//! Builds a segment file from plaintext documents.

mod block_writer;
mod cross_tag_table;
mod dimensions;
mod hash_table;
mod heap;
mod interner;
mod inverted_index;
mod lists;
mod mapped_array;
mod partition;
mod ranking;
mod source;
mod text;
mod vocabulary;

use std::io::{self, Write};

use bytes::Bytes;
use sealdex_segment::format::layout::{FORMAT_VERSION, Layout};

use self::block_writer::BlockWriter;
use self::cross_tag_table::CrossTagTable;
use self::heap::Heap;
use self::inverted_index::{InvertedIndex, StoredLists};
pub use self::source::{LabelBound, MAX_DOCUMENT_COUNT, MAX_PAIR_COUNT, SegmentSource, SourceText};
pub use self::text::SpillOptions;
use self::text::TextStore;
pub use self::vocabulary::Vocabulary;
use super::attachment::{join_sections, write_parts};
use super::ciphers::SegmentCiphers;
use super::interim::is_interim_segment;
use super::summary::Summary;
use super::text::names::TextCiphers;
use crate::facets::encode_facet_section;
use crate::keys::Keys;
use crate::resident::{KeywordCounts, ResidentIndex, ResidentLimits, ResidentSet, replace_samples};

/// Settings of a build. A reader needs none of them.
#[derive(Debug, Clone)]
pub struct BuildOptions {
    /// At least this many of the commonest keywords have lists that clients hold, and servers never
    /// search. With 0, none has.
    pub resident_keyword_count: usize,
    /// A keyword with this many documents in the collection is resident too.
    pub max_stored_list_documents: u64,
    /// A phrase with this many occurrences has text lists for the words that extend it.
    pub min_common_phrase_count: u32,
    /// Without it, all text lists stay in memory.
    pub spill: Option<SpillOptions>,
}

impl Default for BuildOptions {
    fn default() -> Self {
        Self {
            resident_keyword_count: dimensions::DEFAULT_RESIDENT_COUNT,
            max_stored_list_documents: 1 << 15,
            min_common_phrase_count: 1 << 15,
            spill: None,
        }
    }
}

impl BuildOptions {
    /// Returns what the options ask of a [`ResidentSet`].
    pub fn get_resident_limits(&self) -> ResidentLimits {
        ResidentLimits {
            min_keyword_count: self.resident_keyword_count,
            max_stored_list_documents: self.max_stored_list_documents,
        }
    }
}

/// Returns the segment file of a collection that consists of `source`. See [`PreparedSegment::new`].
pub fn build_segment(
    keys: &Keys,
    segment_id: [u8; 16],
    source: &impl SegmentSource,
    options: &BuildOptions,
) -> Vec<u8> {
    let vocabulary = Vocabulary::new(keys, source);
    let mut counts = KeywordCounts::default();
    vocabulary.add_counts(0, &mut counts);
    let set = ResidentSet::default().add_common_keywords(&counts, options.get_resident_limits());
    drop(counts);
    PreparedSegment::new(keys, segment_id, source, vocabulary, &set.unwrap_or_default(), options)
        .into_bytes()
}

/// Returns the resident index followed by the overflow list, the size of that list, and the cross-tags.
fn build_resident_section(
    ciphers: &SegmentCiphers,
    index: &InvertedIndex,
) -> (Vec<u8>, usize, CrossTagTable) {
    let resident = Bytes::from(index.encode_resident_index());
    let table_shape = dimensions::choose_table_shape(index);
    let (cross_tags, overflow_list) =
        CrossTagTable::new(ciphers, index, &ResidentIndex::open(&resident), table_shape);
    let mut resident = replace_samples(&resident, &[]);
    resident.extend_from_slice(&overflow_list);
    (resident, overflow_list.len(), cross_tags)
}

/// The plaintext of a segment without its padding and columns, which is much smaller than its file.
pub struct PreparedSegment {
    keys: Keys,
    segment_id: [u8; 16],
    summary: Summary,
    layout: Layout,
    stored_lists: StoredLists,
    /// The padded length of each of `stored_lists`.
    list_lengths: Vec<u32>,
    cross_tags: CrossTagTable,
    attachment: Vec<u8>,
    text_lists: TextStore,
}

impl PreparedSegment {
    /// Indexes `source`, which has `vocabulary`, on the current rayon thread pool.
    ///
    /// `segment_id` must be random and must never be used for a second build.
    pub fn new(
        keys: &Keys,
        segment_id: [u8; 16],
        source: &impl SegmentSource,
        vocabulary: Vocabulary,
        resident_set: &ResidentSet,
        options: &BuildOptions,
    ) -> Self {
        let document_count = source.document_count();
        let ciphers = &SegmentCiphers::new(keys, &segment_id);
        let text_ciphers = &TextCiphers::new(keys, &segment_id);
        // Each of these sections is encoded by one thread, so they are built beside the text lists.
        let encode_facets = || {
            encode_facet_section(document_count, |ordinal, visit| {
                source.visit_field_labels(ordinal, visit);
            })
        };
        let build_index = || {
            let (index, ranking) = rayon::join(
                || InvertedIndex::new(&vocabulary, resident_set),
                || ranking::encode_section(source, &vocabulary),
            );
            let (min_count, spill) = (options.min_common_phrase_count, options.spill.clone());
            let (resident, text) = rayon::join(
                || build_resident_section(ciphers, &index),
                || match is_interim_segment(&segment_id) {
                    true => text::build_date_directory(text_ciphers, source),
                    false => text::build_text_lists(text_ciphers, source, &index, min_count, spill),
                },
            );
            (index, ranking, resident, text)
        };
        let ((index, ranking, resident, (text_directory, text_lists)), facets) =
            rayon::join(build_index, encode_facets);
        let (resident, overflow_bytes, cross_tags) = resident;
        let samples = index.encode_sample_section(&facets);
        let (attachment, section_ends) =
            join_sections([resident, text_directory, ranking, facets, samples]);

        let list_lengths = dimensions::pad_list_lengths(ciphers, &index);
        let heap_bytes_per_pair =
            dimensions::get_heap_bytes_per_pair(options.resident_keyword_count);
        let mut dimensions = dimensions::choose_dimensions(
            &index,
            &list_lengths,
            heap_bytes_per_pair,
            attachment.len(),
            text_lists.count_blocks(),
        );
        dimensions::pad_for_distinct_labels(
            &mut dimensions,
            &index,
            source,
            heap_bytes_per_pair,
            resident_set.get_capacity(),
        );
        Self {
            keys: keys.clone(),
            segment_id,
            summary: Summary {
                document_count,
                dimensions,
                overflow_bytes,
                section_ends,
                format_increment: FORMAT_VERSION - Summary::FIRST_FORMAT,
                resident_generation: resident_set.get_generation(),
            },
            layout: Layout::new(&dimensions.create_header(FORMAT_VERSION, segment_id)),
            stored_lists: index.into_stored_lists(dimensions.has_resident_columns),
            list_lengths,
            cross_tags,
            attachment,
            text_lists,
        }
    }

    /// Returns the number of bytes that [`Self::write_file`] writes.
    pub fn get_file_length(&self) -> usize {
        self.layout.get_file_length()
    }

    /// Returns the whole file.
    pub fn into_bytes(self) -> Vec<u8> {
        let mut file = Vec::with_capacity(self.get_file_length());
        self.write_file(&mut file).expect("the temporary file, if any, is intact");
        file
    }

    /// Pads and encrypts the segment on the current rayon thread pool, and writes it to `output`
    /// a few MiB at a time.
    pub fn write_file(self, output: &mut dyn Write) -> io::Result<()> {
        let Self { ref keys, ref segment_id, ref summary, ref layout, .. } = self;
        let ciphers = &SegmentCiphers::new(keys, segment_id);
        let dimensions = summary.dimensions;
        let mut prefix = dimensions.create_header(FORMAT_VERSION, *segment_id).encode();
        prefix.extend(summary.encrypt(keys, segment_id));

        let writer = &mut BlockWriter::new(output);
        Heap::new(ciphers, layout, self.stored_lists, self.list_lengths, dimensions.column_count)
            .write_regions(&prefix, writer)?;
        self.cross_tags.write_buckets(ciphers, layout.cross_tags.len(), writer)?;
        let padded_bytes = dimensions.resident_bytes as usize;
        write_parts(keys, segment_id, self.attachment, padded_bytes, |part| {
            writer.write_payload(part)
        })?;
        writer.write_payload(&vec![0; layout.get_payload_length() - layout.attachment.end])?;
        assert_eq!(
            writer.finish_block()?,
            layout.text_blocks.start,
            "the regions fill the payload"
        );
        self.text_lists.write_blocks(&TextCiphers::new(keys, segment_id), output)
    }
}
