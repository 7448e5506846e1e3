//! Deletion deltas. The size of a delta does not depend on which or how many documents it deletes.

use bytes::Bytes;
use fixedbitset::FixedBitSet;
use sealdex_protocol::RunId;
use serde::{Deserialize, Serialize};

/// Bits that a sparse delta spends on each operation.
pub(crate) const SPARSE_ENTRY_BITS: u64 = 32;

#[derive(Serialize, Deserialize)]
pub(crate) enum DeletionDelta {
    /// One bit for each document of each run.
    Dense(Vec<(RunId, Bytes)>),
    /// The number of ordinals of each run, and the concatenated ordinals followed by padding.
    Sparse { counts: Vec<(RunId, [u8; 4])>, ordinals: Bytes },
}

impl DeletionDelta {
    pub fn from_sets<'a>(sets: impl IntoIterator<Item = (RunId, &'a FixedBitSet)>) -> Self {
        let bitmaps = sets.into_iter().map(|(run, set)| {
            let mut bitmap = vec![0_u8; set.len().div_ceil(8)];
            set.ones().for_each(|ordinal| bitmap[ordinal / 8] |= 1 << (ordinal % 8));
            (run, bitmap.into())
        });
        Self::Dense(bitmaps.collect())
    }

    /// Encodes `lists`, which have at most `capacity` ordinals in all.
    pub fn from_lists(lists: &[(RunId, Vec<u32>)], capacity: usize) -> Self {
        let counts = lists.iter().map(|(run, list)| (*run, (list.len() as u32).to_le_bytes()));
        let ordinals = lists.iter().flat_map(|(_, list)| list);
        let mut ordinals: Vec<u8> = ordinals.flat_map(|ordinal| ordinal.to_le_bytes()).collect();
        assert!(ordinals.len() <= capacity * 4, "a document is live in at most one run");
        ordinals.resize(capacity * 4, 0);
        Self::Sparse { counts: counts.collect(), ordinals: ordinals.into() }
    }

    /// Returns the deleted ordinals of each run.
    pub fn decode_lists(&self) -> Vec<(RunId, Vec<u32>)> {
        match self {
            Self::Dense(bitmaps) => {
                let list_bits = |bitmap: &Bytes| {
                    let bytes = (0..).zip(bitmap.iter()).filter(|(_, byte)| **byte != 0);
                    let ordinals = bytes.flat_map(|(index, &byte): (u32, _)| {
                        (0..8)
                            .filter(move |bit| byte >> bit & 1 == 1)
                            .map(move |bit| index * 8 + bit)
                    });
                    ordinals.collect()
                };
                bitmaps.iter().map(|(run, bitmap)| (*run, list_bits(bitmap))).collect()
            }
            Self::Sparse { counts, ordinals } => {
                let mut ordinals = ordinals.as_chunks().0.iter().copied().map(u32::from_le_bytes);
                let lists = counts.iter().map(|&(run, count)| {
                    (run, ordinals.by_ref().take(u32::from_le_bytes(count) as usize).collect())
                });
                lists.collect()
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use sealdex_protocol::codec::encode;

    use super::*;

    #[test]
    fn deltas_round_trip_and_their_size_hides_the_deletions() {
        let (first, second) = (RunId([1; 16]), RunId([2; 16]));
        let lists = vec![(first, (0..200).collect()), (second, vec![7, 999])];
        let sparse = DeletionDelta::from_lists(&lists, 300);
        assert_eq!(sparse.decode_lists(), lists);
        let empty = DeletionDelta::from_lists(&[(first, vec![]), (second, vec![])], 300);
        assert_eq!(encode(&sparse).len(), encode(&empty).len());

        let dense = DeletionDelta::from_sets([(second, &FixedBitSet::from_iter([7, 999]))]);
        assert_eq!(dense.decode_lists(), lists[1..]);
        let empty = DeletionDelta::from_sets([(second, &FixedBitSet::with_capacity(1000))]);
        assert_eq!(encode(&dense).len(), encode(&empty).len());
    }
}
