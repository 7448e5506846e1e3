//! Chooses a segment's resident keywords: if possible, those of the cluster's other segments.
//!
//! If each segment took its own commonest keywords, those near the last rank would be resident in
//! only some. That subset would identify a keyword in scans and in probes
//! (`journal/decisions/index/common-residents.md`).

use std::sync::{Arc, Mutex, PoisonError};

use foldhash::HashSet;

use crate::keys::KeywordDigest;
use crate::resident::ResidentIndex;

/// A keyword whose rank is below the count divided by this is always resident.
const CERTAIN_RANK_DIVISOR: usize = 2;
/// A keyword whose rank reaches the count times this is never resident.
const MAX_RANK_FACTOR: usize = 4;
/// A set is adopted if the result differs from the count by at most the count divided by this.
const TOLERANCE_DIVISOR: usize = 4;

/// The sets of resident keywords that a build tries to adopt.
#[derive(Debug, Clone, Default)]
pub struct CommonResidents {
    /// Those of a stored segment.
    stored: HashSet<u128>,
    /// Those of the last build that could adopt none. Clones share them, so that concurrent builds agree.
    latest: Arc<Mutex<HashSet<u128>>>,
}

impl CommonResidents {
    /// Returns a clone that prefers the resident keywords of `index`.
    pub fn follow_index(&self, index: &ResidentIndex) -> Self {
        Self { stored: index.iter_resident_digests().collect(), latest: self.latest.clone() }
    }

    /// Moves about `count` of `ranked`, which descend by frequency, to its start, and returns their
    /// number. Both parts keep their order.
    pub(super) fn choose_residents<T>(
        &self,
        ranked: &mut [T],
        get_digest: impl Fn(&T) -> KeywordDigest,
        count: usize,
    ) -> usize {
        if ranked.len() <= count {
            return ranked.len();
        }
        let eligible_count = ranked.len().min(count * MAX_RANK_FACTOR);
        let eligible = &mut ranked[..eligible_count];
        let get_key = |keyword: &T| get_digest(keyword).to_integer();
        let mut latest = self.latest.lock().unwrap_or_else(PoisonError::into_inner);
        for adopted in [&self.stored, &*latest] {
            let keys = eligible.iter().map(get_key).enumerate();
            let chosen = HashSet::from_iter(keys.filter_map(|(rank, key)| {
                (rank < count / CERTAIN_RANK_DIVISOR || adopted.contains(&key)).then_some(key)
            }));
            if chosen.len().abs_diff(count) <= count / TOLERANCE_DIVISOR {
                eligible.sort_by_key(|keyword| !chosen.contains(&get_key(keyword)));
                return chosen.len();
            }
        }
        *latest = eligible[..count].iter().map(get_key).collect();
        count
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn choose_numbers(common: &CommonResidents, ranked: impl Iterator<Item = u8>) -> Vec<u8> {
        let mut ranked = Vec::from_iter(ranked);
        let count = common.choose_residents(&mut ranked, |&number| KeywordDigest([number; _]), 8);
        ranked[..count].to_vec()
    }

    #[test]
    fn residents_change_only_with_large_changes_of_rank() {
        let common = &CommonResidents::default();
        assert_eq!(choose_numbers(common, 0..50), [0, 1, 2, 3, 4, 5, 6, 7]);
        let reordered = (0..4).chain(8..20).chain(4..8).chain(20..50);
        assert_eq!(choose_numbers(common, reordered), [0, 1, 2, 3, 4, 5, 6, 7]);
        assert_eq!(
            choose_numbers(common, [99].into_iter().chain(0..50)),
            [99, 0, 1, 2, 3, 4, 5, 6, 7]
        );
        assert_eq!(choose_numbers(common, (0..7).chain(8..50).chain([7])), [0, 1, 2, 3, 4, 5, 6]);
        assert_eq!(choose_numbers(common, 100..150), Vec::from_iter(100..108));
    }
}
