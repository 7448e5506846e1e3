//! Fills, encrypts and tags the cross-tag table.

use std::io;

use rayon::prelude::*;
use sealdex_segment::format::blocks::{PAYLOAD_BYTES, prefetch_element};
use sealdex_segment::format::cross_tags::BUCKET_BYTES;

use super::block_writer::BlockWriter;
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
const BATCH_FILLER_BYTES: usize = 1 << 20;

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
        let mut pairs = index.get_stored_lists().flat_map(|list_index| {
            let number = resident.find_keyword_number(index.get_keyword(list_index).into());
            let number = number.expect("each stored keyword has a number");
            index.postings.get_row(list_index).iter().map(move |&ordinal| (number, ordinal))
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

    /// Writes the encrypted buckets with their tags, and then filler up to `region_bytes`.
    pub fn write_buckets(
        mut self,
        ciphers: &SegmentCiphers,
        region_bytes: usize,
        writer: &mut BlockWriter,
    ) -> io::Result<()> {
        let tasks = self.0.as_chunks_mut().0.par_chunks_mut(TASK_BUCKETS);
        tasks.enumerate().for_each(|(task, buckets)| {
            let bucket_indexes = (task * TASK_BUCKETS) as u32..;
            apply_bucket_pads(&ciphers.bucket, bucket_indexes.clone(), buckets);
            let mut tags = TagSum::new(&ciphers.tag);
            for (tagged, bucket_index) in buckets.iter_mut().zip(bucket_indexes) {
                let (bucket, tag) = tagged.split_at_mut(BUCKET_BYTES);
                tags.add_cross_tags(bucket_index, bucket);
                tag.copy_from_slice(&tags.take_tag().to_le_bytes());
            }
        });
        writer.write_payload(&self.0)?;
        let mut random = RandomStream::new(&ciphers.randomness, Domain::CrossTagFiller, 0);
        let mut filler = Vec::new();
        for start in (self.0.len()..region_bytes).step_by(BATCH_FILLER_BYTES) {
            filler.resize(BATCH_FILLER_BYTES.min(region_bytes - start), 0);
            random.fill_bytes(&mut filler);
            writer.write_payload(&filler)?;
        }
        Ok(())
    }
}
