//! Finds the lists of a batch of tokens in the heap.

use crate::IndexError;
use crate::format::blocks::PAYLOAD_BYTES;
use crate::format::list::{
    DICTIONARY_CELL_BYTES, LIST_HEADER_BYTES, ListShape, decode_header, expand_tokens,
};
use crate::format::loops::compact_values;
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
