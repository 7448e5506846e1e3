//! Locks ranges of files in memory, and decides which tiers of which segments fit.

use std::fs::File;
use std::ops::Range;
use std::sync::atomic::{AtomicI64, Ordering};

use memmap2::{Advice, Mmap, MmapOptions};
use nix::sys::resource::{RLIM_INFINITY, Resource, getrlimit};
use sealdex_segment::MemoryTier;
use sysinfo::{MemoryRefreshKind, System};

const TIER_COUNT: usize = MemoryTier::ALL.len();

/// Bytes of the locks in progress, which the system does not count yet.
static PENDING_BYTES: AtomicI64 = AtomicI64::new(0);
/// Bytes of all [`LockedRange`]s.
static LOCKED_BYTES: AtomicI64 = AtomicI64::new(0);

/// Keeps a range of a file in the page cache until it is dropped.
pub(super) struct LockedRange(Mmap);

impl LockedRange {
    /// Returns `None` if `RLIMIT_MEMLOCK` is too low. With `preloads`, the range is read even then.
    pub fn new(file: &File, range: Range<usize>, preloads: bool) -> Option<Self> {
        let mut options = MmapOptions::new();
        // SAFETY: nothing reads the mapping.
        let mapping =
            unsafe { options.offset(range.start as u64).len(range.len()).map(file) }.ok()?;
        // This reads into huge pages. The mapping for searches would read one small page at a time.
        #[cfg(target_os = "linux")]
        const ADVICE: [Advice; 3] = [Advice::Sequential, Advice::HugePage, Advice::PopulateRead];
        #[cfg(not(target_os = "linux"))]
        const ADVICE: [Advice; 1] = [Advice::WillNeed];
        let length = range.len() as i64;
        PENDING_BYTES.fetch_add(length, Ordering::Relaxed);
        ADVICE.into_iter().filter(|_| preloads).for_each(|advice| _ = mapping.advise(advice));
        let result = mapping.lock();
        PENDING_BYTES.fetch_sub(length, Ordering::Relaxed);
        result.ok()?;
        LOCKED_BYTES.fetch_add(length, Ordering::Relaxed);
        Some(Self(mapping))
    }
}

impl Drop for LockedRange {
    fn drop(&mut self) {
        LOCKED_BYTES.fetch_sub(self.0.len() as i64, Ordering::Relaxed);
    }
}

/// What [`TierBudget::plan_tiers`] knows of a segment.
#[derive(Clone, Copy)]
pub(super) struct SegmentTiers {
    pub sizes: [i64; TIER_COUNT],
    /// This many of the first tiers are locked.
    pub locked_count: usize,
}

/// The memory that further tiers may take.
#[derive(Clone, Copy, Default)]
pub(super) struct TierBudget {
    /// Negative if too much is locked.
    free_bytes: i64,
    /// By this much, existing locks may exceed the budget.
    tolerance_bytes: i64,
    tier_count: usize,
}

/// They differ under a container's limit, where more locked pages could get the process killed.
#[derive(Default)]
pub(super) struct MemoryBudgets {
    pub cache: TierBudget,
    pub locks: TierBudget,
}

impl MemoryBudgets {
    /// Like [`Self::measure`] on a machine with unlimited memory.
    #[cfg(test)]
    pub fn from_limit(limit_bytes: i64) -> Self {
        let unlimited =
            TierBudget { free_bytes: i64::MAX, tolerance_bytes: 0, tier_count: TIER_COUNT };
        let budget = unlimited.limit_total(limit_bytes);
        Self { cache: budget, locks: budget }
    }

    /// Leaves a fifth of the memory available, and gives all segments at most `budget_bytes`.
    pub fn measure(budget_bytes: Option<u64>) -> Self {
        let Ok(mut system) = System::new() else {
            return Self::default();
        };
        system.refresh_memory_specifics(MemoryRefreshKind::nothing().with_ram());
        let limits = sysinfo::get_current_pid().ok().and_then(|pid| {
            let (processes, fields) =
                (sysinfo::ProcessesToUpdate::Some(&[pid]), sysinfo::ProcessRefreshKind::nothing());
            system.refresh_processes_specifics(processes, false, fields.without_tasks());
            system.process(pid)?.cgroup_limits()
        });
        let total_bytes = system.total_memory() as i64;
        let pending_bytes = PENDING_BYTES.load(Ordering::Relaxed);
        let free_bytes = system.available_memory() as i64 - total_bytes / 5 - pending_bytes;
        let mut cache =
            TierBudget { free_bytes, tolerance_bytes: total_bytes / 10, tier_count: TIER_COUNT };
        if let Some(limit) = budget_bytes.and_then(|bytes| i64::try_from(bytes).ok()) {
            cache = cache.limit_total(limit);
        }
        let budgets = match limits.map(|limits| limits.total_memory as i64) {
            Some(limit) if (0..total_bytes).contains(&limit) => Self {
                cache: cache.limit_total(limit - limit / 5),
                locks: TierBudget { tier_count: 1, ..cache.limit_total(limit / 5) },
            },
            _ => Self { cache, locks: cache },
        };
        let soft_limit = getrlimit(Resource::RLIMIT_AS).map_or(RLIM_INFINITY, |(soft, _)| soft);
        budgets.limit_address_space(soft_limit)
    }

    /// A lock maps its range a second time, and must leave the addresses that new segments need.
    fn limit_address_space(self, limit_bytes: u64) -> Self {
        match limit_bytes {
            RLIM_INFINITY => self,
            _ => Self { locks: self.locks.limit_total((limit_bytes / 16) as i64), ..self },
        }
    }
}

/// Returns the size of the finished and the pending locks.
pub(super) fn count_locked_bytes() -> u64 {
    (LOCKED_BYTES.load(Ordering::Relaxed) + PENDING_BYTES.load(Ordering::Relaxed)) as u64
}

impl TierBudget {
    /// Makes the existing locks and the further tiers together take at most `limit_bytes`.
    fn limit_total(self, limit_bytes: i64) -> Self {
        let free_bytes = self.free_bytes.min(limit_bytes - count_locked_bytes() as i64);
        Self { free_bytes, tolerance_bytes: 0, ..self }
    }

    pub fn has_room(self, byte_count: u64) -> bool {
        u64::try_from(self.free_bytes).unwrap_or(0) >= byte_count
    }

    /// Returns how many tiers of each of `segments` fit.
    ///
    /// The last tier counts in all or in none: if only a part fits, the page cache keeps its
    /// most used pages instead.
    pub fn plan_tiers(self, segments: &[SegmentTiers]) -> Vec<usize> {
        let locked = segments.iter().flat_map(|segment| &segment.sizes[..segment.locked_count]);
        let mut free_bytes = self.free_bytes + locked.sum::<i64>();
        let mut counts = vec![0; segments.len()];
        for tier in 0..self.tier_count {
            for is_locked in [true, false] {
                let min_free_bytes = if is_locked { -self.tolerance_bytes } else { 0 };
                for (segment, count) in segments.iter().zip(&mut counts) {
                    if *count == tier
                        && (segment.locked_count > tier) == is_locked
                        && free_bytes - segment.sizes[tier] >= min_free_bytes
                    {
                        free_bytes -= segment.sizes[tier];
                        *count += 1;
                    }
                }
            }
        }
        if counts.iter().any(|&count| count < TIER_COUNT) {
            counts.iter_mut().for_each(|count| *count = (TIER_COUNT - 1).min(*count));
        }
        counts
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn plan_tiers(free_bytes: i64, locked_counts: [usize; 3]) -> Vec<usize> {
        let segments =
            locked_counts.map(|locked_count| SegmentTiers { sizes: [1, 10, 30], locked_count });
        TierBudget { free_bytes, tolerance_bytes: 5, tier_count: TIER_COUNT }.plan_tiers(&segments)
    }

    #[test]
    fn lookups_of_all_segments_precede_any_lists() {
        assert_eq!(plan_tiers(2, [0; 3]), [1, 1, 0]);
        assert_eq!(plan_tiers(25, [0; 3]), [2, 2, 1]);
        assert_eq!(plan_tiers(122, [0; 3]), [2, 2, 2]);
        assert_eq!(plan_tiers(123, [0; 3]), [3, 3, 3]);
    }

    #[test]
    fn new_segment_takes_the_memory_of_later_tiers() {
        assert_eq!(plan_tiers(0, [0, 3, 3]), [2, 2, 2]);
        assert_eq!(plan_tiers(0, [0, 2, 2]), [1, 2, 2]);
        assert_eq!(plan_tiers(-5, [0, 2, 2]), [1, 2, 1]);
    }

    #[test]
    fn locks_take_a_small_part_of_a_limited_address_space() {
        let limit_budgets = |limit| MemoryBudgets::from_limit(1 << 50).limit_address_space(limit);
        let budgets = limit_budgets(1 << 40);
        assert!(budgets.locks.has_room(1 << 35) && !budgets.locks.has_room(1 << 37));
        assert!(budgets.cache.has_room(1 << 39));
        assert!(limit_budgets(RLIM_INFINITY).locks.has_room(1 << 49));
    }
}
