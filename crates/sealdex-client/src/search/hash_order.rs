//! Sorts IDs by their keyed hashes, and computes few of those hashes.
//!
//! Within a run, ordinals already give that order. Hashes are needed only to merge the runs, and
//! the large runs cover separate ranges of hashes.

use std::cell::OnceCell;

use sealdex_scheme::keys::{DocumentHash, Keys};

/// IDs from one run with their ordinals, or from the tail with equal ordinals. They are not sorted.
pub(super) type RunIds<'a> = Vec<(u32, &'a [u8])>;

/// An ID whose hash is computed at its first use.
pub(super) struct LazyHash<'a> {
    pub id: &'a [u8],
    ordinal: u32,
    keys: &'a Keys,
    hash: OnceCell<DocumentHash>,
}

impl<'a> LazyHash<'a> {
    pub fn wrap_ids(keys: &'a Keys, ids: &RunIds<'a>) -> Vec<Self> {
        ids.iter().map(|&(ordinal, id)| Self { id, ordinal, keys, hash: OnceCell::new() }).collect()
    }

    pub fn get_hash(&self) -> DocumentHash {
        *self.hash.get_or_init(|| self.keys.hash_document_id(self.id))
    }
}

/// Returns the entries of all `runs` by ascending hash.
pub(super) fn sort_by_hash<'a, 'b>(runs: &'b [Vec<LazyHash<'a>>]) -> Vec<&'b LazyHash<'a>> {
    let sorted_runs = runs.iter().map(|run| {
        let mut run = Vec::from_iter(run);
        run.sort_unstable_by_key(|entry| entry.ordinal);
        for tied in run.chunk_by_mut(|entry, next| entry.ordinal == next.ordinal) {
            tied.sort_unstable_by_key(|entry| entry.get_hash());
        }
        run
    });
    sorted_runs
        .reduce(|left, right| merge_sorted(&left, &right, |entry| entry.get_hash()))
        .unwrap_or_default()
}

/// Merges by binary search, so a long sequence from one side needs few calls of `get_key`.
fn merge_sorted<'a, T: Copy, K: Ord>(
    mut left: &'a [T],
    mut right: &'a [T],
    get_key: impl Fn(&T) -> K,
) -> Vec<T> {
    let mut merged = Vec::with_capacity(left.len() + right.len());
    while let Some(bound) = right.first().map(&get_key) {
        let (lower, upper) = left.split_at(left.partition_point(|item| get_key(item) <= bound));
        merged.extend_from_slice(lower);
        (left, right) = (right, upper);
    }
    merged.extend_from_slice(left);
    merged
}

#[cfg(test)]
mod tests {
    use super::*;

    const ID_COUNT: usize = 1000;
    const TAIL_INDEX: usize = 3;

    /// Sorts IDs that `choose_run` divides by their rank, checks the order, and counts the hashes.
    fn sort_and_count_hashes(choose_run: impl Fn(usize) -> usize) -> usize {
        let keys = Keys::new(&crate::MasterKey::from_bytes([1; 32]), [0; 16]);
        let ids = Vec::from_iter((0..ID_COUNT).map(|number| number.to_string().into_bytes()));
        let mut expected = ids.clone();
        expected.sort_by_cached_key(|id| keys.hash_document_id(id));
        let mut runs = vec![RunIds::new(); TAIL_INDEX + 1];
        for id in &ids {
            let rank = expected.iter().position(|other| other == id).unwrap();
            let run_index = choose_run(rank);
            runs[run_index].push((if run_index == TAIL_INDEX { 0 } else { rank as u32 }, id));
        }
        let entries = Vec::from_iter(runs.iter().map(|ids| LazyHash::wrap_ids(&keys, ids)));
        let sorted = sort_by_hash(&entries);
        assert_eq!(Vec::from_iter(sorted.iter().map(|entry| entry.id)), expected);
        sorted.iter().filter(|entry| entry.hash.get().is_some()).count()
    }

    #[test]
    fn interleaved_runs_and_the_tail_are_sorted() {
        assert_eq!(sort_and_count_hashes(|rank| rank % 4), ID_COUNT);
        assert_eq!(sort_and_count_hashes(|_| TAIL_INDEX), ID_COUNT);
    }

    #[test]
    fn separate_ranges_need_few_hashes() {
        let choose_run = |rank| if rank % 300 == 7 { TAIL_INDEX } else { 2 - rank / 400 };
        assert!(sort_and_count_hashes(choose_run) < ID_COUNT / 10);
    }
}
