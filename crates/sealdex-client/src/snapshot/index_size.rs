//! Bounds the size of all indexes from those that are loaded.
//!
//! An index grows with its segment's pair count, but less than linearly, so the bytes per pair of a
//! small segment overstate those of a large one.

/// The size of all tables and indexes. The bounds are equal once every index is loaded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct IndexSize {
    pub min_bytes: u64,
    pub max_bytes: u64,
}

impl IndexSize {
    /// `loaded` has the pair count and the bytes of each loaded index. Each other index is bounded
    /// by the next smaller and the next larger of those. Returns `None` if `loaded` is empty.
    pub(super) fn estimate(
        table_bytes: u64,
        mut loaded: Vec<(u64, u64)>,
        unloaded_pair_counts: &[u64],
    ) -> Option<Self> {
        loaded.sort_unstable();
        loaded.first()?;
        let known_bytes = table_bytes + loaded.iter().map(|&(_, bytes)| bytes).sum::<u64>();
        let mut size = Self { min_bytes: known_bytes, max_bytes: known_bytes };
        for &pair_count in unloaded_pair_counts {
            let scale_bytes = |(count, bytes): (u64, u64)| {
                (u128::from(bytes) * u128::from(pair_count) / u128::from(count.max(1))) as u64
            };
            let (smaller, larger) =
                loaded.split_at(loaded.partition_point(|&(count, _)| count < pair_count));
            let (mut min_bytes, mut max_bytes) = (0, u64::MAX);
            if let Some(&smaller) = smaller.last() {
                (min_bytes, max_bytes) = (smaller.1, scale_bytes(smaller));
            }
            if let Some(&larger) = larger.first() {
                min_bytes = min_bytes.max(scale_bytes(larger));
                max_bytes = max_bytes.min(larger.1);
            }
            // Neighbors with different kinds of documents can invert the bounds.
            size.min_bytes += min_bytes.min(max_bytes);
            size.max_bytes += min_bytes.max(max_bytes);
        }
        Some(size)
    }

    /// Returns whether the size is at most `limit_bytes`, or `None` if that lies between the bounds.
    pub fn decide_fit(self, limit_bytes: u64) -> Option<bool> {
        let fits = self.max_bytes <= limit_bytes;
        (fits || self.min_bytes > limit_bytes).then_some(fits)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unloaded_index_is_bounded_by_its_neighbors() {
        for (loaded, min_bytes, max_bytes) in [
            (vec![(10, 40)], 40, 4000),
            (vec![(4000, 2000)], 500, 2000),
            (vec![(10, 40), (1000, 900)], 900, 900),
            (vec![(1100, 1100), (10, 40), (900, 945)], 1000, 1050),
            (vec![(500, 3000), (2000, 1000)], 1000, 3000),
        ] {
            let known_bytes = 7 + loaded.iter().map(|(_, bytes)| bytes).sum::<u64>();
            let size = IndexSize::estimate(7, loaded, &[1000]).unwrap();
            assert_eq!(
                (size.min_bytes - known_bytes, size.max_bytes - known_bytes),
                (min_bytes, max_bytes)
            );
        }
        assert_eq!(IndexSize::estimate(7, Vec::new(), &[1000]), None);
    }
}
