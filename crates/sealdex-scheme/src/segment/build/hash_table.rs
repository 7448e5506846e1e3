//! Writes the dictionary in place, by a parallel two-level radix sort.
//!
//! Entries are generated twice, to count and to scatter them, because that is cheaper than storing
//! them. The final order depends on the entries' pseudorandom bits only, never on the order in
//! which they were generated.

use std::ops::Range;

use rayon::prelude::*;
use sealdex_segment::format::bits::decode_integer;
use sealdex_segment::format::blocks::PAYLOAD_BYTES;
use sealdex_segment::format::list::{DICTIONARY_CELL_BYTES, DICTIONARY_CELL_START};
use sealdex_segment::format::table::{
    BUCKET_BYTES, FINGERPRINT_BITS, HashTable, encode_bucket, select_bucket,
};

use super::mapped_array::MappedArray;
use super::partition::{count_tasks, divide_range, split_slice};
use crate::segment::ciphers::SegmentCiphers;
use crate::segment::random::{Domain, get_stream_input};

const BATCH_ENTRIES: usize = 1024;
/// A partition has at most `2^MAX_LOCAL_BITS` buckets, so that it is sorted within the L2 cache.
const MAX_LOCAL_BITS: u32 = 10;
/// The radix sort orders a bucket's entries by this many bits of the fingerprint.
const RADIX_FINGERPRINT_BITS: u32 = 7;

/// An entry's fingerprint, then the index of its bucket within its partition.
type SortKey = [u8; 3];

/// The entries of a table. Cells past `count` get pseudorandom filler entries.
pub(super) struct TableEntries<'a, F> {
    pub ciphers: &'a SegmentCiphers,
    pub count: usize,
    /// Fills a non-empty slice with consecutive entries, given the index of the first.
    pub generate: F,
}

impl<F: Fn(usize, &mut [u128])> TableEntries<'_, F> {
    fn visit_entries(&self, indexes: &Range<usize>, mut visit: impl FnMut(u128)) {
        let mut buffer = [0; BATCH_ENTRIES];
        for start in indexes.clone().step_by(BATCH_ENTRIES) {
            let batch = &mut buffer[..BATCH_ENTRIES.min(indexes.end - start)];
            let (real, filler) =
                batch.split_at_mut(batch.len().min(self.count.saturating_sub(start)));
            if !real.is_empty() {
                (self.generate)(start, real);
            }
            for (counter, entry) in (0..).zip(&mut *filler) {
                *entry = get_stream_input(Domain::DictionaryFiller, start, counter);
            }
            self.ciphers.randomness.encrypt_blocks(filler);
            batch.iter().copied().for_each(&mut visit);
        }
    }
}

/// Writes `table` to `payload`.
pub(super) fn write_hash_table(
    entries: TableEntries<impl Fn(usize, &mut [u128]) + Sync>,
    table: &HashTable,
    payload: &mut [u8],
) {
    let [buckets, cells] = payload
        .get_disjoint_mut([table.buckets.clone(), table.cells.clone()])
        .expect("regions do not overlap");
    let buckets = buckets.as_chunks_mut::<PAYLOAD_BYTES>().0;
    let cells = cells.as_chunks_mut::<DICTIONARY_CELL_BYTES>().0;
    let local_bits = buckets.len().ilog2().saturating_sub(4).min(MAX_LOCAL_BITS);
    let partition_count = buckets.len().div_ceil(1 << local_bits);
    let get_bucket = |entry| select_bucket(entry, table.bucket_count);

    let tasks = divide_range(cells.len(), count_tasks(cells.len(), 2));
    let count_entries = |indexes| {
        let mut counts = vec![0; partition_count];
        entries.visit_entries(indexes, |entry| counts[get_bucket(entry) >> local_bits] += 1);
        counts
    };
    let counts_by_task: Vec<Vec<usize>> = tasks.par_iter().map(count_entries).collect();
    let list_counts = |partition: usize| counts_by_task.iter().map(move |counts| counts[partition]);

    let mut sort_keys = MappedArray::<SortKey>::zeroed(cells.len());
    let lengths = (0..partition_count).flat_map(list_counts);
    let parts = split_slice(cells, lengths.clone()).into_iter();
    let mut outputs_by_task: Vec<Vec<_>> = tasks.iter().map(|_| Vec::new()).collect();
    for (index, (cells, keys)) in parts.zip(split_slice(&mut sort_keys, lengths)).enumerate() {
        outputs_by_task[index % tasks.len()].push(cells.iter_mut().zip(keys));
    }

    tasks.par_iter().zip(outputs_by_task).for_each(|(indexes, mut outputs)| {
        entries.visit_entries(indexes, |entry| {
            let output = &mut outputs[get_bucket(entry) >> local_bits];
            let (cell, sort_key) = output.next().expect("each entry was counted");
            cell.copy_from_slice(
                &entry.to_le_bytes()[DICTIONARY_CELL_START..][..DICTIONARY_CELL_BYTES],
            );
            let local_bucket = get_bucket(entry) % (1 << local_bits);
            let key = (local_bucket << FINGERPRINT_BITS) + entry as usize % (1 << FINGERPRINT_BITS);
            *sort_key = [key as u8, (key >> 8) as u8, (key >> 16) as u8];
        });
    });

    let lengths = (0..partition_count).map(|partition| list_counts(partition).sum());
    let mut end = 0;
    let partitions = split_slice(cells, lengths).into_iter().map(|cells| {
        end += cells.len();
        (end - cells.len()..end, cells)
    });
    let partitions = partitions.collect::<Vec<_>>().into_par_iter();
    partitions.zip(buckets.par_chunks_mut(1 << local_bits)).for_each_init(
        PartitionSorter::default,
        |sorter, ((range, cells), buckets)| {
            sorter.sort_partition(range.start as u32, &sort_keys[range], cells, buckets);
        },
    );
}

#[derive(Default)]
struct PartitionSorter {
    cursors: Vec<u32>,
    /// The sort key above the cell.
    entries: Vec<u128>,
}

impl PartitionSorter {
    fn sort_partition(
        &mut self,
        first_cell: u32,
        sort_keys: &[SortKey],
        cells: &mut [[u8; DICTIONARY_CELL_BYTES]],
        buckets: &mut [[u8; PAYLOAD_BYTES]],
    ) {
        let Self { cursors, entries } = self;
        let get_radix =
            |key| decode_integer(key) as usize >> (FINGERPRINT_BITS - RADIX_FINGERPRINT_BITS);
        cursors.clear();
        cursors.resize(buckets.len() << RADIX_FINGERPRINT_BITS, 0);
        sort_keys.iter().for_each(|&key| cursors[get_radix(key)] += 1);
        let mut total = 0;
        for cursor in cursors.iter_mut() {
            total += std::mem::replace(cursor, total);
        }

        entries.resize(cells.len(), 0);
        for (cell, &key) in cells.iter().zip(sort_keys) {
            let cursor = &mut cursors[get_radix(key)];
            entries[*cursor as usize] = decode_integer(*cell) | decode_integer(key) << 96;
            *cursor += 1;
        }
        // Only entries with the same radix are out of order, so an insertion sort is linear.
        for mut index in 1..entries.len() {
            while index > 0 && entries[index] < entries[index - 1] {
                entries.swap(index, index - 1);
                index -= 1;
            }
        }
        for (cell, entry) in cells.iter_mut().zip(&*entries) {
            cell.copy_from_slice(&entry.to_le_bytes()[..DICTIONARY_CELL_BYTES]);
        }
        let mut start = 0;
        for (index, bucket) in buckets.iter_mut().enumerate() {
            let end = cursors[((index + 1) << RADIX_FINGERPRINT_BITS) - 1];
            let entries = entries[start as usize..end as usize].iter();
            let fingerprints = entries.map(|entry| (entry >> 96) as u16);
            bucket[..BUCKET_BYTES]
                .copy_from_slice(&encode_bucket(first_cell + start, fingerprints));
            start = end;
        }
    }
}
