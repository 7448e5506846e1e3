//! Locks ranges of files in memory, and decides which tiers of which segments fit.

use std::fs::File;
use std::ops::Range;
use std::sync::atomic::{AtomicI64, Ordering};

use memmap2::{Advice, Mmap, MmapOptions};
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

/// What [`LockBudget::plan_tiers`] knows of a segment.
#[derive(Clone, Copy)]
pub(super) struct SegmentTiers {
    pub sizes: [i64; TIER_COUNT],
    /// This many of the first tiers are locked.
    pub locked_count: usize,
}

/// The memory that further locks may take.
#[derive(Clone, Copy)]
pub(super) struct LockBudget {
    /// Negative if too much is locked.
    free_bytes: i64,
    /// By this much, existing locks may exceed the budget.
    tolerance_bytes: i64,
    tier_count: usize,
}

impl LockBudget {
    /// Leaves a fifth of the machine's memory available.
    pub fn measure() -> Self {
        let Ok(mut system) = System::new() else {
            return Self { free_bytes: 0, tolerance_bytes: 0, tier_count: 0 };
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
        let budget = Self { free_bytes, tolerance_bytes: total_bytes / 10, tier_count: TIER_COUNT };
        match limits.map(|limits| limits.total_memory as i64) {
            // Under a container's lower limit, more locked pages could get the process killed.
            Some(limit) if (0..total_bytes).contains(&limit) => {
                let locked_bytes = LOCKED_BYTES.load(Ordering::Relaxed) + pending_bytes;
                let free_bytes = free_bytes.min(limit / 5 - locked_bytes);
                Self { free_bytes, tolerance_bytes: 0, tier_count: 1 }
            }
            _ => budget,
        }
    }

    /// Returns how many tiers of each of `segments` should be locked.
    ///
    /// The last tier is locked in all or in none: if only a part fits, the page cache keeps its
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
        LockBudget { free_bytes, tolerance_bytes: 5, tier_count: TIER_COUNT }.plan_tiers(&segments)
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
}
