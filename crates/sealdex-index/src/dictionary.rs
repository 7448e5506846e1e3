//! Finds the lists of a batch of tokens in the heap.

use crate::IndexError;
use crate::format::blocks::PAYLOAD_BYTES;
use crate::format::list::{
    MATRIX_SALT_BYTES, MatrixKind, decode_dictionary_cell, decode_header, expand_tokens,
    get_header_length,
};
use crate::format::table::{CellSet, select_bucket};
use crate::segment::SegmentView;

/// A posting list or a pair list in the heap.
#[derive(Clone, Copy)]
pub(crate) struct List {
    pub entry_count: u32,
    pub matrix: MatrixKind,
    /// The payload offset of the first byte after the header and any salt.
    pub offset: usize,
}

/// The fields are buffers that are reused between batches.
#[derive(Default)]
pub(crate) struct DictionaryReader {
    tokens: Vec<u128>,
    /// The label and the header mask of each token.
    masks: Vec<[u128; 2]>,
    /// The dictionary cells that may belong to each token.
    cells: Vec<CellSet>,
    /// The token index and the payload offset of each list header that may belong to the token.
    headers: Vec<(usize, usize)>,
    lists: Vec<Option<List>>,
}

impl DictionaryReader {
    /// Returns the list of each of `new_tokens`, where it exists. The lookups run in lockstep, so
    /// that their cache misses overlap.
    pub fn find_lists(
        &mut self,
        view: &SegmentView,
        new_tokens: impl Iterator<Item = u128>,
    ) -> Result<&[Option<List>], IndexError> {
        let Self { tokens, masks, cells, headers, lists } = self;
        let (file, dictionary, heap) = (&view.file, &view.layout.dictionary, &view.layout.heap);
        tokens.clear();
        new_tokens.for_each(|token| tokens.push(token));
        expand_tokens(view.hash, tokens.len(), |index| tokens[index], masks);
        let get_bucket = |label| select_bucket(label, dictionary.bucket_count);
        masks.iter().for_each(|&[label, _]| dictionary.prefetch_bucket(file, get_bucket(label)));
        cells.clear();
        for &[label, _] in masks.iter() {
            cells.push(dictionary.find_cells(file, get_bucket(label), label as u8)?);
        }
        cells.iter().for_each(|&found| dictionary.prefetch_cells(file, found));
        headers.clear();
        for (index, (&found, &[label, _])) in cells.iter().zip(&*masks).enumerate() {
            for offset in dictionary.list_offsets(found) {
                let offset = decode_dictionary_cell(label, file.read_array(offset)?);
                // Another list's cell can have the same fingerprint. It unmasks to a random offset.
                if offset < heap.len() {
                    headers.push((index, heap.start + offset));
                }
            }
        }
        headers.iter().for_each(|&(_, offset)| file.prefetch_bytes(offset, PAYLOAD_BYTES));
        lists.clear();
        lists.resize(tokens.len(), None);
        for &(index, offset) in headers.iter() {
            let [_, header_mask] = masks[index];
            let header = decode_header(file.read_array(offset)?, header_mask);
            if let Some((entry_count, matrix)) = header {
                let salt_bytes = if matrix == MatrixKind::Absent { 0 } else { MATRIX_SALT_BYTES };
                let offset = offset + get_header_length(entry_count) + salt_bytes;
                lists[index] = Some(List { entry_count, matrix, offset });
            }
        }
        Ok(lists)
    }
}
