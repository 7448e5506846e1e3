//! Places the lists in the heap, and writes the dictionary that locates them.

use rayon::prelude::*;
use sealdex_segment::format::blocks::PAYLOAD_BYTES;
use sealdex_segment::format::layout::Layout;
use sealdex_segment::format::list::{LIST_ALIGNMENT, ListShape, encode_dictionary_entry};
use sealdex_segment::format::modular::TAG_BYTES;

use super::dimensions::count_list_bytes;
use super::hash_table::{TableEntries, write_hash_table};
use super::inverted_index::InvertedIndex;
use super::lists::ListWriter;
use super::mapped_array::MappedArray;
use super::partition::{Rows, split_slice};
use crate::segment::ciphers::SegmentCiphers;
use crate::segment::random::{Domain, RandomStream};
use crate::segment::tags::TagSum;

const TASK_LISTS: usize = 1024;
const TASK_TAGS: usize = 4096;

#[derive(Clone, Copy)]
struct PlacedList {
    /// At first a random sort key, then the offset in the heap.
    offset: usize,
    rank: u32,
    length: u32,
}

/// Writes the heap and the dictionary. `lengths` has the padded length of each stored list, and
/// `classes` the classes that each document sets in the columns.
pub(super) fn write_lists(
    ciphers: &SegmentCiphers,
    index: &InvertedIndex,
    classes: &Rows<u16>,
    lengths: &[u32],
    column_count: u32,
    layout: &Layout,
    payload: &mut [u8],
) {
    let lists = place_lists(ciphers, index, lengths, column_count, layout);
    let mut entries = MappedArray::<u128>::zeroed(lists.len());
    let get_offset = |list_index| {
        lists.get(list_index).map_or(layout.heap.len(), |list: &PlacedList| list.offset)
    };
    let (leading_filler, heap) = payload[layout.heap.clone()].split_at_mut(get_offset(0));
    RandomStream::new(&ciphers.randomness, Domain::HeapFiller, 0).fill_bytes(leading_filler);
    let starts = (0..lists.len()).step_by(TASK_LISTS);
    let parts =
        split_slice(heap, starts.map(|start| get_offset(start + TASK_LISTS) - get_offset(start)));
    entries.par_chunks_mut(TASK_LISTS).zip(parts).enumerate().for_each(
        |(task, (entries, mut part))| {
            let mut writer = ListWriter::new(ciphers, index, classes, task);
            let mut filler = RandomStream::new(&ciphers.randomness, Domain::HeapFiller, 1 + task);
            for (list_index, entry) in (task * TASK_LISTS..).zip(entries) {
                let PlacedList { offset, rank, length } = lists[list_index];
                let shape = ListShape::new(length, column_count);
                let space = part
                    .split_off_mut(..get_offset(list_index + 1) - offset)
                    .expect("offsets ascend");
                let (output, gap) = space.split_at_mut(shape.locate_postings().end);
                *entry = encode_dictionary_entry(
                    writer.write_list(rank as usize, shape, output),
                    offset,
                );
                filler.fill_bytes(gap);
            }
        },
    );
    let generate =
        |start: usize, batch: &mut [u128]| batch.copy_from_slice(&entries[start..][..batch.len()]);
    write_hash_table(
        TableEntries { ciphers, count: lists.len(), generate },
        &layout.dictionary,
        payload,
    );
    write_absence_tags(ciphers, layout, payload);
}

/// Writes the tags of the dictionary's buckets and of the pages.
fn write_absence_tags(ciphers: &SegmentCiphers, layout: &Layout, payload: &mut [u8]) {
    let regions = [&layout.dictionary.buckets, &layout.pages, &layout.page_tags].map(Clone::clone);
    let [buckets, pages, page_tags] =
        payload.get_disjoint_mut(regions).expect("regions do not overlap");
    let create_sum = || TagSum::new(&ciphers.tag);
    let buckets = buckets.par_chunks_mut(PAYLOAD_BYTES).with_min_len(TASK_TAGS).enumerate();
    buckets.for_each_init(create_sum, |tags, (index, tagged)| {
        let (bucket, tag) = tagged.split_first_chunk_mut().expect("a bucket fits a block");
        tag.copy_from_slice(&tags.compute_bucket_tag(index, bucket).to_le_bytes());
    });
    let page_tags = page_tags.par_chunks_mut(TAG_BYTES).with_min_len(TASK_TAGS).enumerate();
    page_tags.for_each_init(create_sum, |tags, (index, tag)| {
        tag.copy_from_slice(
            &tags.compute_page_tag(index, &pages.as_chunks().0[index]).to_le_bytes(),
        );
    });
}

/// Shuffles the lists and spreads the unused bytes between them at random, so that the offsets that
/// searches reveal say nothing about a keyword's rank or about the used size of the heap.
fn place_lists(
    ciphers: &SegmentCiphers,
    index: &InvertedIndex,
    lengths: &[u32],
    column_count: u32,
    layout: &Layout,
) -> Vec<PlacedList> {
    let mut random = RandomStream::new(&ciphers.randomness, Domain::HeapOrder, 0);
    let mut lists = Vec::from_iter(index.get_stored_ranks().zip(lengths).map(|(rank, &length)| {
        PlacedList { offset: random.generate_word() as usize, rank: rank as u32, length }
    }));
    lists.par_sort_unstable_by_key(|list| list.offset);
    let count_bytes = |list: &PlacedList| count_list_bytes(list.length, column_count);
    let free_bytes = layout.heap.len() - lists.iter().map(count_bytes).sum::<usize>();
    let mut preceding_bytes = 0;
    for list in &mut lists {
        let preceding_free_bytes =
            ((list.offset as u128 * free_bytes as u128) >> usize::BITS) as usize;
        list.offset = preceding_bytes + preceding_free_bytes / LIST_ALIGNMENT * LIST_ALIGNMENT;
        preceding_bytes += count_bytes(list);
    }
    lists
}
