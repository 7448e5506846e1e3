//! Encodes and masks pair matrices.

use sealdex_index::format::bits::get_packed_length;
use sealdex_index::format::list::{MATRIX_COLUMNS, get_mask_input};

use super::inverted_index::InvertedIndex;
use crate::segment::ciphers::SegmentCiphers;
use crate::segment::column_order::ColumnOrder;

/// Returns the size of the pair matrix of a list of `list_length` postings.
pub(super) fn count_matrix_bytes(list_length: u32) -> usize {
    MATRIX_COLUMNS * get_packed_length(list_length as usize, 1)
}

/// Appends the pair matrix of the s-term `rank` to `output`. `blocks` is scratch space.
pub(super) fn append_matrix(
    ciphers: &SegmentCiphers,
    index: &InvertedIndex,
    rank: usize,
    blocks: &mut Vec<u128>,
    output: &mut Vec<u8>,
) {
    let s_term = index.keywords[rank];
    let mut tokens: [u128; MATRIX_COLUMNS] =
        std::array::from_fn(|x_rank| s_term.get_pair_input(index.keywords[x_rank]));
    ciphers.token.encrypt_blocks(&mut tokens);

    // Row `block_index` has that block of each x-term's bitmap, by rank.
    let column_bytes = get_packed_length(index.counts[rank] as usize, 1);
    blocks.resize(column_bytes.div_ceil(16) * MATRIX_COLUMNS, 0);
    let rows = blocks.as_chunks_mut::<MATRIX_COLUMNS>().0;
    for (block_index, row) in rows.iter_mut().enumerate() {
        ciphers.public_hash.hash_blocks(row, |x_rank| get_mask_input(tokens[x_rank], block_index));
    }
    index.visit_pairs(rank, MATRIX_COLUMNS, |x_rank, position| {
        let bytes = bytemuck::bytes_of_mut(&mut rows[position as usize / 128][x_rank]);
        bytes[position as usize % 128 / 8] ^= 1 << (position % 8);
    });

    for x_rank in ColumnOrder::new(&ciphers.column_order, s_term).list_ranks() {
        let end = output.len() + column_bytes;
        for row in &*rows {
            output.extend_from_slice(&row[usize::from(x_rank)].to_le_bytes());
        }
        output.truncate(end);
    }
}
