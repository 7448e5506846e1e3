//! Deletion deltas. The size of a delta does not depend on which or how many documents it deletes.

use std::sync::Arc;

use bytes::Bytes;
use fixedbitset::{Block, FixedBitSet};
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

    /// Adds the deleted ordinals of `run` to `deleted`, which is copied only if there are any.
    pub fn add_to_set(&self, run: RunId, deleted: &mut Arc<FixedBitSet>) {
        match self {
            Self::Dense(bitmaps) => {
                let Some((_, bitmap)) = bitmaps.iter().find(|(id, _)| *id == run) else { return };
                if bitmap.iter().all(|&byte| byte == 0) {
                    return;
                }
                let blocks = Arc::make_mut(deleted).as_mut_slice();
                for (block, bytes) in blocks.iter_mut().zip(bitmap.chunks(size_of::<Block>())) {
                    *block |= bytes.iter().rfold(0, |high, &byte| high << 8 | Block::from(byte));
                }
            }
            Self::Sparse { counts, ordinals } => {
                let mut rest = ordinals.as_chunks().0;
                for &(id, count) in counts {
                    let list;
                    (list, rest) = rest.split_at(u32::from_le_bytes(count) as usize);
                    if id == run && !list.is_empty() {
                        let ordinals = list.iter().map(|&bytes| u32::from_le_bytes(bytes) as usize);
                        Arc::make_mut(deleted).extend(ordinals);
                    }
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use sealdex_protocol::codec::encode;

    use super::*;

    fn list_ordinals(delta: &DeletionDelta, run: RunId) -> (RunId, Vec<u32>) {
        let mut deleted = Arc::new(FixedBitSet::with_capacity(1000));
        delta.add_to_set(run, &mut deleted);
        (run, deleted.ones().map(|ordinal| ordinal as u32).collect())
    }

    #[test]
    fn deltas_round_trip_and_their_size_hides_the_deletions() {
        let (first, second) = (RunId([1; 16]), RunId([2; 16]));
        let lists = vec![(first, (0..200).collect()), (second, vec![7, 999])];
        let sparse = DeletionDelta::from_lists(&lists, 300);
        assert_eq!(lists, [first, second].map(|run| list_ordinals(&sparse, run)));
        let empty = DeletionDelta::from_lists(&[(first, vec![]), (second, vec![])], 300);
        assert_eq!(encode(&sparse).len(), encode(&empty).len());

        let dense = DeletionDelta::from_sets([(second, &FixedBitSet::from_iter([7, 999]))]);
        assert_eq!(list_ordinals(&dense, first), (first, vec![]));
        assert_eq!(list_ordinals(&dense, second), lists[1]);
        let empty = DeletionDelta::from_sets([(second, &FixedBitSet::with_capacity(1000))]);
        assert_eq!(encode(&dense).len(), encode(&empty).len());
    }
}
