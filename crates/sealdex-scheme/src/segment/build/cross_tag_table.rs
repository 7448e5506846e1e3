//! Fills, encrypts and tags the cross-tag table.

use rayon::prelude::*;
use sealdex_segment::format::blocks::{PAYLOAD_BYTES, prefetch_element};
use sealdex_segment::format::cross_tags::BUCKET_BYTES;

use super::inverted_index::InvertedIndex;
use super::mapped_array::MappedArray;
use crate::resident::ResidentIndex;
use crate::segment::ciphers::SegmentCiphers;
use crate::segment::cross_tags::{Bucket, CrossTag, TableShape, apply_bucket_pads};
use crate::segment::random::{Domain, RandomStream};
use crate::segment::tags::TagSum;

const BATCH_PAIRS: usize = 4096;
/// The number of buckets that are prefetched ahead of the one being written.
const PREFETCH_DISTANCE: usize = 24;
const TASK_BUCKETS: usize = 256;

/// The table before its encryption.
pub(super) struct CrossTagTable(MappedArray<u8>);

impl CrossTagTable {
    /// Returns the table of the pairs that are not resident, and its encoded overflow list.
    pub fn new(
        ciphers: &SegmentCiphers,
        index: &InvertedIndex,
        resident: &ResidentIndex,
        shape: TableShape,
    ) -> (Self, Vec<u8>) {
        let mut bytes = MappedArray::zeroed(shape.bucket_count as usize * PAYLOAD_BYTES);
        let buckets: &mut [Bucket] = bytes.as_chunks_mut().0;
        let mut entry_counts = vec![0_u16; buckets.len()];
        let mut overflow_list = Vec::new();
        let mut pairs = index.get_stored_ranks().flat_map(|rank| {
            let number = resident.find_keyword_number(index.keywords[rank].into());
            let number = number.expect("each stored keyword has a number");
            index.postings.get_row(rank).iter().map(move |&ordinal| (number, ordinal))
        });
        let mut buffer = vec![CrossTag::default(); BATCH_PAIRS];
        for ordinals in index.postings.values[index.get_stored_pairs()].chunks(BATCH_PAIRS) {
            let batch = &mut buffer[..ordinals.len()];
            shape.derive_cross_tags(&ciphers.cross_tag, &mut pairs, batch);
            for (batch_index, cross_tag) in batch.iter().enumerate() {
                if let Some(later) = batch.get(batch_index + PREFETCH_DISTANCE) {
                    prefetch_element(buckets, later.bucket_index as usize);
                    prefetch_element(buckets, later.bucket_index as usize + 1);
                    prefetch_element(&entry_counts, later.bucket_index as usize);
                }
                let bucket = &mut buckets[cross_tag.bucket_index as usize];
                let entry_count = &mut entry_counts[cross_tag.bucket_index as usize];
                match shape.store_entry(bucket, usize::from(*entry_count), cross_tag.entry) {
                    true => *entry_count += 1,
                    false => overflow_list.push(cross_tag.encode()),
                }
            }
        }
        overflow_list.sort_unstable();
        (Self(bytes), overflow_list.into_flattened())
    }

    /// Fills `output` with the encrypted buckets and their tags, and then with filler.
    pub fn write_buckets(self, ciphers: &SegmentCiphers, output: &mut [u8]) {
        let (output, filler) = output.split_at_mut(self.0.len());
        RandomStream::new(&ciphers.randomness, Domain::CrossTagFiller, 0).fill_bytes(filler);
        let outputs = output.as_chunks_mut().0.par_chunks_mut(TASK_BUCKETS);
        let tasks = outputs.zip(self.0.as_chunks().0.par_chunks(TASK_BUCKETS));
        tasks.enumerate().for_each(|(task, (buckets, plaintext))| {
            let bucket_indexes = (task * TASK_BUCKETS) as u32..;
            buckets.copy_from_slice(plaintext);
            apply_bucket_pads(&ciphers.bucket, bucket_indexes.clone(), buckets);
            let mut tags = TagSum::new(&ciphers.tag);
            for (tagged, bucket_index) in buckets.iter_mut().zip(bucket_indexes) {
                let (bucket, tag) = tagged.split_at_mut(BUCKET_BYTES);
                tags.add_cross_tags(bucket_index, bucket);
                tag.copy_from_slice(&tags.take_tag().to_le_bytes());
            }
        });
    }
}
