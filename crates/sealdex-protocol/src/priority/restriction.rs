//! Decides which cores each kind of thread may use.

use super::ThreadPriority;

/// Fewer reads than this in a sample, such as the polls of idle gateways, end the restriction.
const MIN_READS_PER_SAMPLE: u32 = 40;
/// Bulk threads keep a third of the cores, and at least this many.
const MIN_BULK_CORES: usize = 4;
/// Interactive threads keep at least this many cores: one for each request thread of a gateway.
const MIN_INTERACTIVE_CORES: usize = 8;
/// The bulk cores are busy if low-priority threads use this many 10 ms ticks of them in a sample.
const MIN_BUSY_TICKS: u64 = 10;
/// They count as busy for this many samples, which covers the idle periods within an import.
const BUSY_SAMPLE_COUNT: u32 = 8;

/// The threads that may use only some of the process's cores.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Restriction {
    None,
    Bulk,
    BulkAndInteractive,
}

impl Restriction {
    pub fn select_cores(self, allowed_cores: &[usize], priority: ThreadPriority) -> &[usize] {
        let (interactive_cores, bulk_cores) = split_cores(allowed_cores);
        match (priority, self) {
            (ThreadPriority::Bulk, Self::Bulk | Self::BulkAndInteractive) => bulk_cores,
            (ThreadPriority::Interactive, Self::BulkAndInteractive) => interactive_cores,
            _ => allowed_cores,
        }
    }
}

#[derive(Default)]
pub(super) struct RestrictionPolicy {
    previous_ticks: Option<u64>,
    remaining_busy_samples: u32,
}

impl RestrictionPolicy {
    /// Returns the restriction that follows a sample with `read_count` reads. `read_statistics`
    /// returns the text of `/proc/stat`, which also shows the builds of other processes.
    pub fn choose_restriction(
        &mut self,
        read_count: u32,
        allowed_cores: &[usize],
        read_statistics: impl FnOnce() -> String,
    ) -> Restriction {
        if read_count < MIN_READS_PER_SAMPLE {
            *self = Self::default();
            return Restriction::None;
        }
        let (interactive_cores, bulk_cores) = split_cores(allowed_cores);
        if interactive_cores.len() < MIN_INTERACTIVE_CORES {
            return Restriction::Bulk;
        }
        let ticks = sum_nice_ticks(&read_statistics(), bulk_cores);
        self.remaining_busy_samples = match self.previous_ticks.replace(ticks) {
            Some(previous) if ticks >= previous + MIN_BUSY_TICKS => BUSY_SAMPLE_COUNT,
            _ => self.remaining_busy_samples.saturating_sub(1),
        };
        match self.remaining_busy_samples {
            0 => Restriction::Bulk,
            _ => Restriction::BulkAndInteractive,
        }
    }
}

/// Returns the interactive cores and the bulk cores. All processes on a machine choose the same.
fn split_cores(allowed_cores: &[usize]) -> (&[usize], &[usize]) {
    let bulk_count = (allowed_cores.len() / 3).max(MIN_BULK_CORES);
    allowed_cores.split_at(allowed_cores.len().saturating_sub(bulk_count))
}

/// Returns the time that `cores` have spent in the user code of threads with a positive nice value.
fn sum_nice_ticks(statistics: &str, cores: &[usize]) -> u64 {
    let parse_line = |line: &str| {
        let mut fields = line.strip_prefix("cpu")?.split(' ');
        let core = fields.next()?.parse().ok()?;
        fields.nth(1)?.parse::<u64>().ok().filter(|_| cores.contains(&core))
    };
    statistics.lines().filter_map(parse_line).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Takes a sample in which core 0 and core 11 have the given nice ticks.
    fn take_sample(
        policy: &mut RestrictionPolicy,
        read_count: u32,
        core_count: usize,
        [first, last]: [u64; 2],
    ) -> Restriction {
        policy.choose_restriction(read_count, &Vec::from_iter(12 - core_count..12), || {
            format!("cpu  9 {} 9\ncpu0 5 {first} 5\ncpu11 4 {last} 4\nintr 7 7 7\n", first + last)
        })
    }

    #[test]
    fn bulk_cores_are_the_last_third_of_the_allowed_cores_or_the_last_four() {
        for (allowed, expected) in [(2..6, 2..6), (0..16, 8..16), (10..46, 34..46)] {
            let allowed = Vec::from_iter(allowed.step_by(2));
            let selected = Restriction::Bulk.select_cores(&allowed, ThreadPriority::Bulk);
            assert_eq!(selected, Vec::from_iter(expected.step_by(2)));
        }
    }

    #[test]
    fn interactive_threads_avoid_the_bulk_cores_only_while_those_are_busy() {
        let (mut policy, allowed) = (RestrictionPolicy::default(), Vec::from_iter(0..12));
        let mut select_cores = |ticks| {
            take_sample(&mut policy, 100, 12, ticks)
                .select_cores(&allowed, ThreadPriority::Interactive)
        };
        assert_eq!(select_cores([500, 500]), allowed);
        assert_eq!(select_cores([525, 501]), allowed);
        for _ in 0..BUSY_SAMPLE_COUNT {
            assert_eq!(select_cores([525, 526]), &allowed[..8]);
        }
        assert_eq!(select_cores([525, 526]), allowed);
    }

    #[test]
    fn few_reads_or_few_cores_leave_interactive_threads_unrestricted() {
        for (read_count, core_count, expected) in
            [(39, 12, Restriction::None), (40, 11, Restriction::Bulk)]
        {
            let mut policy = RestrictionPolicy::default();
            for ticks in [0, 25, 50] {
                assert_eq!(take_sample(&mut policy, read_count, core_count, [0, ticks]), expected);
            }
        }
    }
}
