//! Places the lists in the heap, and writes the dictionary that locates them.

use std::cmp::Reverse;

use rayon::prelude::*;
use sealdex_segment::format::blocks::{PAYLOAD_BYTES, prefetch_value};
use sealdex_segment::format::layout::Layout;
use sealdex_segment::format::list::{DICTIONARY_CELL_BYTES, encode_dictionary_entry};
use sealdex_segment::format::modular::TAG_BYTES;

use super::hash_table::{TableEntries, write_hash_table};
use super::lists::{EncodedList, EncodedLists};
use super::mapped_array::MappedArray;
use crate::segment::ciphers::SegmentCiphers;
use crate::segment::pair_rule::PairRule;
use crate::segment::random::{Domain, RandomStream, fill_bytes};
use crate::segment::tags::TagSum;

const TASK_LISTS: usize = 8192;
const TASK_TAGS: usize = 4096;
/// The number of lists that are prefetched ahead of the one being copied.
const PREFETCH_DISTANCE: usize = 16;

/// Writes the heap and the dictionary, with as many lists as fit `budget_bytes`. Narrows
/// `pair_rule` to lists that it has written.
pub(super) fn write_lists(
    ciphers: &SegmentCiphers,
    EncodedLists { buffers, mut lists }: EncodedLists,
    budget_bytes: usize,
    pair_rule: &mut PairRule,
    layout: &Layout,
    payload: &mut [u8],
) {
    let max_lists = layout.dictionary.cells.len() / DICTIONARY_CELL_BYTES;
    let (lists, used_bytes) = enforce_budget(&mut lists, budget_bytes, max_lists, pair_rule);
    let heap = &mut payload[layout.heap.clone()];
    assign_offsets(ciphers, lists, buffers.len(), heap.len() - used_bytes);
    let (mut remaining_lists, mut start) = (&*lists, 0);
    for (stripe, buffers) in (0..).zip(buffers) {
        let list_count = remaining_lists.partition_point(|list| list.get_stripe() == stripe);
        let lists = remaining_lists.split_off(..list_count).expect("the count is in range");
        let end = remaining_lists.first().map_or(heap.len(), |list| list.sort_key as usize);
        fill_bytes(&ciphers.randomness, Domain::HeapFiller, stripe, &mut heap[start..end]);
        copy_lists(&buffers, lists, heap);
        start = end;
    }

    let generate = |start: usize, entries: &mut [u128]| {
        for (entry, list) in entries.iter_mut().zip(&lists[start..]) {
            *entry = encode_dictionary_entry(list.get_label(), list.sort_key);
        }
    };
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

/// Drops the pair lists of lowest priority where the sampled size estimate was too low, or where
/// the dictionary is full. Returns the remaining lists and their size.
fn enforce_budget<'a>(
    mut lists: &'a mut [EncodedList],
    budget_bytes: usize,
    max_lists: usize,
    pair_rule: &mut PairRule,
) -> (&'a mut [EncodedList], usize) {
    let mut used_bytes: usize = lists.iter().map(|list| list.length as usize).sum();
    while used_bytes > budget_bytes || lists.len() > max_lists {
        let kept_count = lists.len() - lists.len().div_ceil(32);
        lists.select_nth_unstable_by_key(kept_count, |list| Reverse(list.sort_key));
        lists[kept_count..].sort_unstable_by_key(|list| Reverse(list.sort_key));
        // Posting lists sort first and fit by themselves, so none is ever dropped.
        while lists.len() > kept_count && (used_bytes > budget_bytes || lists.len() > max_lists) {
            let list = lists.split_off_last_mut().expect("more than kept_count lists remain");
            used_bytes -= list.length as usize;
            pair_rule.exclude_score(f32::from_bits(list.sort_key));
        }
    }
    (lists, used_bytes)
}

/// Shuffles the lists and spreads `free_bytes` between them at random, so that the offsets that
/// searches reveal say nothing about a keyword's rank or about the used size of the heap.
fn assign_offsets(
    ciphers: &SegmentCiphers,
    lists: &mut [EncodedList],
    stripe_count: usize,
    free_bytes: usize,
) {
    let stripe_keys = (1 << 32) / stripe_count;
    lists.par_chunks_mut(TASK_LISTS).enumerate().for_each(|(task, lists)| {
        let mut random = RandomStream::new(&ciphers.randomness, Domain::HeapOrder, task);
        for list in lists {
            let first_key = usize::from(list.get_stripe()) * stripe_keys;
            list.sort_key = (first_key + random.generate_below(stripe_keys)) as u32;
        }
    });
    lists.par_sort_unstable_by_key(|list| list.sort_key);
    let mut preceding_bytes = 0;
    for list in lists {
        let preceding_free_bytes = (u64::from(list.sort_key) * free_bytes as u64) >> 32;
        list.sort_key = preceding_bytes + preceding_free_bytes as u32;
        preceding_bytes += list.length;
    }
}

fn copy_lists(buffers: &[MappedArray<u8>], lists: &[EncodedList], mut heap: &mut [u8]) {
    let tasks = lists.chunks(TASK_LISTS).rev().map(|lists| {
        (lists, heap.split_off_mut(lists[0].sort_key as usize..).expect("offsets ascend"))
    });
    tasks.collect::<Vec<_>>().into_par_iter().for_each(|(lists, part)| {
        let get_bytes = |list: &EncodedList| {
            &buffers[list.get_buffer_index()][list.start as usize..][..list.length as usize]
        };
        for (index, list) in lists.iter().enumerate() {
            if let Some(later) = lists.get(index + PREFETCH_DISTANCE) {
                get_bytes(later).iter().step_by(32).take(4).for_each(prefetch_value);
            }
            let (bytes, length) = (get_bytes(list), list.length as usize);
            part[(list.sort_key - lists[0].sort_key) as usize..][..length].copy_from_slice(bytes);
        }
    });
}
