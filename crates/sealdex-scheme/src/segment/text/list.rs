//! Reads some partitions of one text list.
//!
//! A list with several partitions starts with the `u32` offset of each, and of its own end.

use std::ops::Range;
use std::sync::Arc;

use super::blocks::BlockCache;
use super::directory::count_leading;
use super::extent::Extent;
use super::partition::ListFormat;
use super::postings::Postings;

const OFFSET_BYTES: usize = size_of::<u32>();

/// Ascending, disjoint ranges of values, none of which is empty.
pub(super) type Ranges = [Range<u32>];

#[derive(Clone)]
pub(super) struct List {
    pub format: ListFormat,
    /// All decisions about reads use this size, because it is the one that servers may learn.
    pub padded_bytes: usize,
    pub source: ListSource,
}

#[derive(Clone)]
pub(super) enum ListSource {
    Loaded(Vec<u8>),
    Remote(Extent),
    Merged(Arc<MergedPostings>),
}

/// The postings of several lists, of which some may be equal.
#[derive(Default)]
pub(super) struct MergedPostings {
    pub postings: Postings,
    /// What the padding of those lists stands for, in any order.
    pub padding_positions: Vec<u32>,
}

impl List {
    /// Returns the whole list, or requests it.
    pub fn request_all(&mut self, cache: &mut BlockCache) -> Option<&[u8]> {
        if let ListSource::Remote(extent) = self.source
            && extent.request_range(cache, 0..extent.length)
        {
            let mut bytes = Vec::new();
            extent.copy_range(cache, 0..extent.length, &mut bytes);
            self.source = ListSource::Loaded(bytes);
        }
        if let ListSource::Loaded(bytes) = &self.source { Some(bytes) } else { None }
    }

    /// Returns whether the postings in `ranges` can be visited. Otherwise it requests the offsets
    /// of their partitions, or else those partitions.
    pub fn request_postings(&mut self, cache: &mut BlockCache, ranges: &Ranges) -> bool {
        let ListSource::Remote(extent) = self.source else { return true };
        let groups = self.select_partitions(ranges);
        // Reading the whole list saves the round for the offsets.
        if 2 * groups.iter().map(Range::len).sum::<usize>() > self.format.count_partitions() {
            return self.request_all(cache).is_some();
        }
        let mut is_complete = true;
        let mut buffer = Vec::new();
        for group in groups {
            let table = locate_offsets(&group);
            is_complete &= extent.request_range(cache, table.clone()) && {
                let table = self.read_range(cache, table, &mut buffer);
                let [start, end] = [0, group.len()].map(|index| get_offset(table, index));
                extent.request_range(cache, start..end)
            };
        }
        is_complete
    }

    /// Requests the offsets of the partitions of `ranges`, if all offsets are at most `max_bytes`.
    pub fn prefetch_offsets(&self, cache: &mut BlockCache, ranges: &Ranges, max_bytes: usize) {
        if let ListSource::Remote(extent) = self.source
            && locate_offsets(&(0..self.format.count_partitions())).end <= max_bytes
        {
            for table in self.select_partitions(ranges).iter().map(locate_offsets) {
                extent.request_range(cache, table);
            }
        }
    }

    /// Returns the postings in `ranges`, which must have been requested.
    pub fn decode_postings(&self, cache: &BlockCache, ranges: &Ranges) -> Postings {
        if let ListSource::Merged(merged) = &self.source {
            return merged.postings.copy_ranges(ranges);
        }
        let mut postings = Postings::default();
        let [mut table_buffer, mut buffer] = [Vec::new(), Vec::new()];
        for group in self.select_partitions(ranges) {
            if let (ListSource::Loaded(bytes), 1) = (&self.source, self.format.count_partitions()) {
                self.format.decode_partition(0, bytes, &mut postings);
                break;
            }
            let table = self.read_range(cache, locate_offsets(&group), &mut table_buffer);
            let [start, end] = [0, group.len()].map(|index| get_offset(table, index));
            let bytes = self.read_range(cache, start..end, &mut buffer);
            for (index, partition_index) in group.enumerate() {
                let bytes = &bytes[get_offset(table, index) - start..];
                self.format.decode_partition(partition_index, bytes, &mut postings);
            }
        }
        postings.retain_windows(ranges, Range::clone);
        postings
    }

    /// Returns the groups of adjacent partitions that cover `ranges`.
    fn select_partitions(&self, mut ranges: &Ranges) -> Vec<Range<usize>> {
        let get_partition = |value: u32| (value >> self.format.partition_bits) as usize;
        let mut groups = Vec::<Range<usize>>::new();
        while let Some(range) = ranges.first() {
            let group = get_partition(range.start)..get_partition(range.end - 1) + 1;
            let is_covered = |range: &Range<u32>| get_partition(range.end - 1) < group.end;
            ranges = &ranges[count_leading(ranges, is_covered)..];
            match groups.last_mut() {
                Some(last) if last.end >= group.start => last.end = group.end,
                _ => groups.push(group),
            }
        }
        groups
    }

    fn read_range<'a>(
        &'a self,
        cache: &BlockCache,
        range: Range<usize>,
        buffer: &'a mut Vec<u8>,
    ) -> &'a [u8] {
        match &self.source {
            ListSource::Loaded(bytes) => &bytes[range],
            ListSource::Remote(extent) => {
                extent.copy_range(cache, range, buffer);
                buffer
            }
            _ => unreachable!("the list has no bytes"),
        }
    }
}

/// Returns the bytes of a list that hold the starts and ends of `partitions`.
fn locate_offsets(partitions: &Range<usize>) -> Range<usize> {
    partitions.start * OFFSET_BYTES..(partitions.end + 1) * OFFSET_BYTES
}

/// Returns the size of the offsets with which a list of `partition_count` partitions starts.
pub fn count_offset_bytes(partition_count: usize) -> usize {
    if partition_count > 1 { locate_offsets(&(0..partition_count)).end } else { 0 }
}

fn get_offset(table: &[u8], index: usize) -> usize {
    u32::from_le_bytes(table.as_chunks().0[index]) as usize
}

pub fn set_offset(table: &mut [u8], index: usize, offset: usize) {
    table.as_chunks_mut().0[index] =
        u32::try_from(offset).expect("a text list is shorter than 4 GiB").to_le_bytes();
}
