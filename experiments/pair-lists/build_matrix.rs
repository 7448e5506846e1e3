//! Encodes, masks and tags pair matrices.

use sealdex_segment::format::list::get_mask_input;
use sealdex_segment::format::matrix::{MATRIX_COLUMNS, Matrix};

use super::inverted_index::InvertedIndex;
use crate::segment::ciphers::SegmentCiphers;
use crate::segment::column_order::ColumnOrder;
use crate::segment::tags::TagSum;

/// Appends the pair matrix of the s-term `rank` to `output`. `blocks` is scratch space.
pub(super) fn append_matrix(
    ciphers: &SegmentCiphers,
    index: &InvertedIndex,
    rank: usize,
    matrix: Matrix,
    blocks: &mut Vec<u128>,
    output: &mut Vec<u8>,
) {
    let s_term = index.keywords[rank];
    let mut tokens: [u128; MATRIX_COLUMNS] =
        std::array::from_fn(|x_rank| s_term.get_pair_input(index.keywords[x_rank]));
    ciphers.token.encrypt_blocks(&mut tokens);

    // Row `block_index` has that block of each x-term's bitmap, by rank.
    let column_bytes = matrix.column_bytes;
    blocks.clear();
    blocks.resize(column_bytes.div_ceil(16) * MATRIX_COLUMNS, 0);
    let rows = blocks.as_chunks_mut::<MATRIX_COLUMNS>().0;
    index.visit_pairs(rank, MATRIX_COLUMNS, |x_rank, position| {
        let bit = (position % (8 * column_bytes as u32)) as usize;
        bytemuck::bytes_of_mut(&mut rows[bit / 128][x_rank])[bit % 128 / 8] |= 1 << (bit % 8);
    });
    let masks = &mut [0; MATRIX_COLUMNS];
    for (block_index, row) in rows.iter_mut().enumerate() {
        ciphers
            .public_hash
            .hash_blocks(masks, |x_rank| get_mask_input(tokens[x_rank], block_index));
        row.iter_mut().zip(&*masks).for_each(|(block, mask)| *block ^= mask);
    }

    let mut tags = TagSum::new(&ciphers.tag);
    let ranks = ColumnOrder::new(&ciphers.column_order, s_term).list_ranks();
    for (column, x_rank) in (0..=u8::MAX).zip(ranks) {
        let end = output.len() + column_bytes;
        for row in &*rows {
            output.extend_from_slice(&row[usize::from(x_rank)].to_le_bytes());
        }
        output.truncate(end);
        let (chunk_index, range) = matrix.locate_column(column);
        if range.end == matrix.count_chunk_bytes() {
            tags.add_chunk(s_term, index.counts[rank], chunk_index, &output[end - range.end..]);
            output.extend(tags.take_tag().to_le_bytes());
        }
    }
}
