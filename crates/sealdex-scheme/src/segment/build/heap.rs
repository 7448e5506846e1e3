//! Places the lists in the heap, and writes it after the dictionary that locates them.

use std::io;
use std::ops::Range;

use rayon::prelude::*;
use sealdex_segment::format::layout::Layout;
use sealdex_segment::format::list::{LIST_ALIGNMENT, ListShape, encode_dictionary_entry};

use super::block_writer::BlockWriter;
use super::dimensions::count_list_bytes;
use super::hash_table::{TableEntries, write_hash_table};
use super::inverted_index::StoredLists;
use super::lists::ListWriter;
use super::mapped_array::MappedArray;
use super::partition::split_slice;
use crate::segment::ciphers::SegmentCiphers;
use crate::segment::random::{Domain, RandomStream};

/// A task generates this much of the heap, and the rest of its last list.
const TASK_BYTES: usize = 128 << 10;
/// Only the output of this many tasks for each thread is in memory.
const BATCH_TASKS_PER_THREAD: usize = 16;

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

    /// Writes `prefix`, which is the payload up to the end of the summary, and then the dictionary
    /// and the heap.
    pub fn write_regions(self, prefix: &[u8], writer: &mut BlockWriter) -> io::Result<()> {
        let mut head = MappedArray::zeroed(self.layout.heap.start);
        head[..prefix.len()].copy_from_slice(prefix);
        self.write_dictionary(&mut head);
        writer.write_payload(&head)?;
        drop(head);
        let mut buffer = Vec::new();
        let batch_task_count = BATCH_TASKS_PER_THREAD * rayon::current_num_threads();
        for tasks in self.divide_heap().chunks(batch_task_count) {
            let lengths = tasks.iter().map(|task| task.range.len());
            buffer.resize(lengths.clone().sum(), 0);
            (tasks, split_slice(&mut buffer, lengths)).into_par_iter().for_each_init(
                || ListWriter::new(self.ciphers, &self.stored),
                |list_writer, (task, output)| self.write_lists(task, list_writer, output),
            );
            writer.write_payload(&buffer)?;
        }
        Ok(())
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
