//! The secret order of the columns of a pair matrix.
//!
//! Each s-term has an independent order, so a column's index says nothing about its x-term.

use sealdex_segment::format::cipher::BlockCipher;
use sealdex_segment::format::matrix::MATRIX_COLUMNS;

use super::ciphers::Keyword;

/// A pseudorandom 32-bit sort key for each x-term rank. Equal keys are ordered by rank.
pub(super) struct ColumnOrder([u128; MATRIX_COLUMNS / 4]);

impl ColumnOrder {
    #[inline]
    pub fn new(cipher: &BlockCipher, s_term: Keyword) -> Self {
        let mut blocks = std::array::from_fn(|index| s_term.get_column_order_input(index));
        cipher.encrypt_blocks(&mut blocks);
        Self(blocks)
    }

    /// Returns the column of the x-term `rank`.
    #[inline]
    pub fn find_column(&self, rank: u32) -> u8 {
        let (lower_ranks, other_ranks) = self.get_sort_keys().split_at(rank as usize);
        let own_key = other_ranks[0];
        let preceding = lower_ranks.iter().map(|&key| u32::from(key <= own_key)).sum::<u32>()
            + other_ranks.iter().map(|&key| u32::from(key < own_key)).sum::<u32>();
        preceding as u8
    }

    /// Returns the x-term rank of each column.
    pub fn list_ranks(&self) -> [u8; MATRIX_COLUMNS] {
        let keys = self.get_sort_keys();
        let mut entries = std::array::from_fn(|rank| i64::from(keys[rank]) << 8 | rank as i64);
        entries.sort_unstable();
        entries.map(|entry| entry as u8)
    }

    /// The keys are signed because SSE2 has no unsigned comparison.
    #[inline]
    fn get_sort_keys(&self) -> &[i32] {
        bytemuck::cast_slice(&self.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reader_and_builder_agree_on_the_order_of_equal_keys() {
        let mut order = ColumnOrder::new(&BlockCipher::new(&[1; 16]), Keyword(2));
        bytemuck::cast_slice_mut::<_, i32>(&mut order.0).iter_mut().for_each(|key| *key >>= 26);
        let columns = order.list_ranks().map(|rank| order.find_column(rank.into()));
        assert_eq!(columns, std::array::from_fn(|column| column as u8));
    }
}
