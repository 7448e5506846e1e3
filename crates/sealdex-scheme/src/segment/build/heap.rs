//! Places the lists in the heap, and writes it after the dictionary that locates them.

use std::io;
use std::ops::Range;

use rayon::prelude::*;
use sealdex_segment::format::blocks::PAYLOAD_BYTES;
use sealdex_segment::format::layout::{Layout, PAGE_BYTES};
use sealdex_segment::format::list::{LIST_ALIGNMENT, ListShape, encode_dictionary_entry};
use sealdex_segment::format::modular::TAG_BYTES;

use super::block_writer::BlockWriter;
use super::dimensions::count_list_bytes;
use super::hash_table::{TableEntries, write_hash_table};
use super::inverted_index::StoredLists;
use super::lists::ListWriter;
use super::mapped_array::MappedArray;
use super::partition::split_slice;
use crate::segment::ciphers::SegmentCiphers;
use crate::segment::random::{Domain, RandomStream};
use crate::segment::tags::TagSum;

/// A task generates this much of the heap, and the rest of its last list.
const TASK_BYTES: usize = 128 << 10;
/// Only the output of this many tasks is in memory.
const BATCH_TASKS: usize = 128;
const TASK_TAGS: usize = 256;

#[derive(Clone, Copy)]
struct PlacedList {
    /// At first a random sort key, then the offset in the heap.
    offset: usize,
    /// In [`StoredLists`].
    index: u32,
    length: u32,
}

pub(super) struct Heap<'a> {
    ciphers: &'a SegmentCiphers,
    layout: &'a Layout,
    stored: StoredLists,
    column_count: u32,
    /// By offset.
    lists: Vec<PlacedList>,
}

/// A range of the heap, and the lists in it.
struct HeapTask<'a> {
    index: usize,
    range: Range<usize>,
    lists: &'a [PlacedList],
}

impl<'a> Heap<'a> {
    /// Shuffles the lists, which have the padded `lengths`, and spreads the unused bytes between them
    /// at random. So the offsets that searches reveal say nothing about a keyword's rank or about the
    /// used size of the heap.
    pub fn new(
        ciphers: &'a SegmentCiphers,
        layout: &'a Layout,
        stored: StoredLists,
        lengths: Vec<u32>,
        column_count: u32,
    ) -> Self {
        let mut random = RandomStream::new(&ciphers.randomness, Domain::HeapOrder, 0);
        let mut lists = Vec::from_iter((0..).zip(lengths).map(|(index, length)| PlacedList {
            offset: random.generate_word() as usize,
            index,
            length,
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
        Self { ciphers, layout, stored, column_count, lists }
    }

    /// Writes `prefix`, which is the payload up to the end of the summary, and then the dictionary,
    /// the heap and the page tags.
    pub fn write_regions(self, prefix: &[u8], writer: &mut BlockWriter) -> io::Result<()> {
        let Layout { dictionary, pages, page_tags, .. } = self.layout;
        let mut head = MappedArray::zeroed(dictionary.cells.end);
        head[..prefix.len()].copy_from_slice(prefix);
        self.write_dictionary(&mut head);
        let (head_pages, rest) = head[pages.start..].as_chunks::<PAGE_BYTES>();
        writer.write_payload(&head[..head.len() - rest.len()])?;
        let mut tags = Vec::with_capacity(page_tags.len() / TAG_BYTES);
        self.append_page_tags(head_pages, &mut tags);
        // It starts with the bytes of the last incomplete page.
        let mut buffer = rest.to_vec();
        let mut pending_bytes = buffer.len();
        drop(head);
        for tasks in self.divide_heap().chunks(BATCH_TASKS) {
            let lengths = tasks.iter().map(|task| task.range.len());
            let end = pending_bytes + lengths.clone().sum::<usize>();
            buffer.resize(buffer.len().max(end), 0);
            let outputs = split_slice(&mut buffer[pending_bytes..], lengths);
            (tasks, outputs).into_par_iter().for_each_init(
                || ListWriter::new(self.ciphers, &self.stored),
                |list_writer, (task, output)| self.write_lists(task, list_writer, output),
            );
            let whole_pages = buffer[..end].as_chunks::<PAGE_BYTES>().0;
            self.append_page_tags(whole_pages, &mut tags);
            writer.write_payload(whole_pages.as_flattened())?;
            pending_bytes = end % PAGE_BYTES;
            buffer.copy_within(end - pending_bytes..end, 0);
        }
        writer.write_payload(tags.as_flattened())
    }

    fn write_dictionary(&self, payload: &mut [u8]) {
        let Self { ciphers, layout, lists, .. } = self;
        let generate = |start: usize, entries: &mut [u128]| {
            let lists = &lists[start..][..entries.len()];
            let keywords = lists.iter().map(|list| self.stored.keywords[list.index as usize]);
            let mut tokens = Vec::from_iter(keywords.map(|keyword| keyword.get_list_input()));
            ciphers.token.encrypt_blocks(&mut tokens);
            // A locator is the first block of its token's expansion.
            ciphers.public_hash.hash_blocks(entries, |index| tokens[index]);
            for (entry, list) in entries.iter_mut().zip(lists) {
                *entry = encode_dictionary_entry(*entry, list.offset);
            }
        };
        let entries = TableEntries { ciphers, count: lists.len(), generate };
        write_hash_table(entries, &layout.dictionary, payload);
        let buckets = payload[layout.dictionary.buckets.clone()].par_chunks_mut(PAYLOAD_BYTES);
        let create_sum = || TagSum::new(&ciphers.tag);
        buckets.with_min_len(TASK_TAGS).enumerate().for_each_init(
            create_sum,
            |tags, (index, tagged)| {
                let (bucket, tag) = tagged.split_first_chunk_mut().expect("a bucket fits a block");
                tag.copy_from_slice(&tags.compute_bucket_tag(index, bucket).to_le_bytes());
            },
        );
    }

    /// `pages` follow those that `tags` covers.
    fn append_page_tags(&self, pages: &[[u8; PAGE_BYTES]], tags: &mut Vec<[u8; TAG_BYTES]>) {
        let first_index = tags.len();
        tags.par_extend(pages.par_iter().with_min_len(TASK_TAGS).enumerate().map_init(
            || TagSum::new(&self.ciphers.tag),
            |sum, (index, page)| sum.compute_page_tag(first_index + index, page).to_le_bytes(),
        ));
    }

    fn divide_heap(&self) -> Vec<HeapTask<'_>> {
        let mut tasks = Vec::new();
        let (mut start, mut later_lists) = (0, &self.lists[..]);
        while start < self.layout.heap.len() {
            let min_end = self.layout.heap.len().min(start + TASK_BYTES);
            let lists;
            (lists, later_lists) =
                later_lists.split_at(later_lists.partition_point(|list| list.offset < min_end));
            let get_end =
                |list: &PlacedList| list.offset + count_list_bytes(list.length, self.column_count);
            let end = lists.last().map_or(0, get_end).max(min_end);
            tasks.push(HeapTask { index: tasks.len(), range: start..end, lists });
            start = end;
        }
        tasks
    }

    fn write_lists(&self, task: &HeapTask, writer: &mut ListWriter, output: &mut [u8]) {
        writer.select_stream(task.index);
        let mut filler =
            RandomStream::new(&self.ciphers.randomness, Domain::HeapFiller, task.index);
        let mut end = 0;
        for (task_index, list) in task.lists.iter().enumerate() {
            writer.prefetch_lists(|distance| {
                Some(task.lists.get(task_index + distance)?.index as usize)
            });
            let start = list.offset - task.range.start;
            filler.fill_bytes(&mut output[end..start]);
            let shape = ListShape::new(list.length, self.column_count);
            end = start + shape.locate_postings().end;
            writer.write_list(list.index as usize, shape, &mut output[start..end]);
        }
        filler.fill_bytes(&mut output[end..]);
    }
}
