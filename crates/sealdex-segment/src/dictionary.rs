//! Finds the lists of a batch of tokens in the heap, or proves that a list is absent.

use crate::IndexError;
use crate::format::absence::{ProofSource, is_list_absent};
use crate::format::blocks::PAYLOAD_BYTES;
use crate::format::layout::PAGE_BYTES;
use crate::format::list::{
    DICTIONARY_CELL_BYTES, LIST_HEADER_BYTES, ListShape, decode_header, expand_tokens,
};
use crate::format::loops::compact_values;
use crate::format::modular::TAG_BYTES;
use crate::format::table::{CellSet, find_cells, select_bucket};
use crate::view::SegmentView;

/// A posting list in the heap.
#[derive(Clone, Copy)]
pub(crate) struct List {
    pub shape: ListShape,
    /// The payload offset of its header.
    pub offset: usize,
}

/// The fields are buffers that are reused between batches.
#[derive(Default)]
pub(crate) struct DictionaryReader {
    tokens: Vec<u128>,
    /// The locator and the header mask of each token.
    masks: Vec<[u128; 2]>,
    /// The index of a token, and the dictionary cells that may belong to it.
    cells: Vec<(usize, CellSet)>,
    /// The token index and the payload offset of each list header that may belong to the token.
    headers: Vec<(usize, usize)>,
    lists: Vec<Option<List>>,
}

impl DictionaryReader {
    /// Returns the list of each of `list_tokens`, where it exists. The lookups run in lockstep, so
    /// that their cache misses overlap.
    pub fn find_lists(
        &mut self,
        view: &SegmentView,
        list_tokens: impl Iterator<Item = u128>,
    ) -> Result<&[Option<List>], IndexError> {
        let Self { tokens, masks, cells, headers, lists } = self;
        tokens.clear();
        tokens.extend(list_tokens);
        lists.clear();
        lists.resize(tokens.len(), None);
        let file = &view.file;
        let dictionary = &view.layout.dictionary;
        expand_tokens(view.hash, tokens, masks);
        let get_bucket = |locator| select_bucket(locator, dictionary.bucket_count);
        dictionary.prefetch_buckets(file, masks.iter().map(|&[locator, _]| get_bucket(locator)));
        cells.clear();
        for (index, &[locator, _]) in masks.iter().enumerate() {
            let bucket = dictionary.read_bucket(file, get_bucket(locator))?;
            cells.push((index, find_cells(bucket, locator as u16)));
        }
        let found_count = compact_values(cells, |(_, found)| found.count > 0);
        let cells = &cells[..found_count];
        file.prefetch_short_ranges(cells.iter().map(|&(_, found)| dictionary.get_range(found)));
        headers.clear();
        for &(index, found) in cells {
            let [locator, _] = masks[index];
            for offset in dictionary.list_offsets(found) {
                let cell = file.read_integer(offset, DICTIONARY_CELL_BYTES)?;
                headers
                    .extend(view.layout.locate_header(locator, cell).map(|start| (index, start)));
            }
        }
        file.prefetch_short_ranges(headers.iter().map(|&(_, start)| start..start + PAYLOAD_BYTES));
        for &(index, offset) in headers.iter() {
            let [_, header_mask] = masks[index];
            let header = decode_header(file.read_integer(offset, LIST_HEADER_BYTES)?, header_mask);
            if let Some(shape) = header {
                if shape.length == 0 || offset + shape.locate_postings().end > view.layout.heap.end
                {
                    return Err(IndexError::Corrupt { reason: "a list length is invalid" });
                }
                lists[index] = Some(List { shape, offset });
            }
        }
        Ok(lists)
    }
}

/// Copies each unit that it reads from `view` to `reply`.
struct ProofWriter<'a, 'b> {
    view: &'a mut SegmentView<'b>,
    reply: &'a mut Vec<u8>,
}

impl ProofSource for ProofWriter<'_, '_> {
    type Error = IndexError;

    fn read_bucket(&mut self, index: usize) -> Result<[u8; PAYLOAD_BYTES], IndexError> {
        let bucket = self.view.layout.dictionary.read_bucket(&self.view.file, index)?;
        self.reply.extend_from_slice(bucket);
        Ok(*bucket)
    }

    fn read_page(&mut self, index: usize) -> Result<[u8; PAGE_BYTES], IndexError> {
        let SegmentView { file, layout, .. } = self.view;
        let mut page = [0; PAGE_BYTES];
        page.copy_from_slice(file.read_bytes(layout.pages.start + index * PAGE_BYTES, PAGE_BYTES)?);
        self.reply.extend_from_slice(&page);
        let tag = file.read_bytes(layout.page_tags.start + index * TAG_BYTES, TAG_BYTES)?;
        self.reply.extend_from_slice(tag);
        Ok(page)
    }
}

/// Appends the proof for a `token` that has no list.
pub(crate) fn write_absence_proof(
    view: &mut SegmentView,
    token: u128,
    reply: &mut Vec<u8>,
) -> Result<(), IndexError> {
    is_list_absent(view.layout, view.hash, token, &mut ProofWriter { view, reply }).map(drop)
}
