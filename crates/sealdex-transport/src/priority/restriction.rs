//! Decides which cores each kind of thread may use.

use std::cell::LazyCell;

use super::ThreadPriority;

/// Low-priority threads keep half of the cores, and at least this many.
const MIN_BACKGROUND_CORES: usize = 4;
/// Interactive threads keep at least this many cores: one for each request thread of a gateway.
const MIN_INTERACTIVE_CORES: usize = 8;
/// Cores are saturated if they are idle for less than this percentage of a sample.
const MIN_IDLE_PERCENT: u64 = 15;
/// They count as saturated for this many samples, because lifting a restriction unloads them.
const SATURATED_SAMPLE_COUNT: u32 = 4;

/// The kinds of threads that may use only their own cores.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Restriction {
    has_interactive: bool,
    has_large: bool,
    has_bulk: bool,
}

impl Restriction {
    pub const NONE: Self = Self { has_interactive: false, has_large: false, has_bulk: false };

    pub fn select_cores(self, allowed_cores: &[usize], priority: ThreadPriority) -> &[usize] {
        let [interactive_cores, background_cores] = split_cores(allowed_cores);
        match priority {
            ThreadPriority::Interactive if self.has_interactive => interactive_cores,
            ThreadPriority::Large if self.has_large => background_cores,
            ThreadPriority::Bulk if self.has_bulk => background_cores,
            _ => allowed_cores,
        }
    }
}

/// Has a detector for the interactive cores and one for the background cores.
#[derive(Default)]
pub(super) struct RestrictionPolicy([SaturationDetector; 2]);

impl RestrictionPolicy {
    /// Restricts bulk threads, and each kind of search thread whose cores are not saturated.
    /// `read_statistics` returns the text of `/proc/stat`, which includes other processes' load.
    pub fn choose_restriction(
        &mut self,
        allowed_cores: &[usize],
        read_statistics: impl FnOnce() -> String,
    ) -> Restriction {
        let (groups, statistics) = (split_cores(allowed_cores), LazyCell::new(read_statistics));
        let [has_interactive, has_large] = [0, 1].map(|index| {
            groups[0].len() >= MIN_INTERACTIVE_CORES
                && !self.0[index].detect_saturation(sum_ticks(&statistics, groups[index]))
        });
        Restriction { has_interactive, has_large, has_bulk: true }
    }
}

#[derive(Clone, Copy, Default)]
struct Ticks {
    idle: u64,
    total: u64,
}

#[derive(Default)]
struct SaturationDetector {
    previous_ticks: Option<Ticks>,
    remaining_samples: u32,
}

impl SaturationDetector {
    fn detect_saturation(&mut self, ticks: Ticks) -> bool {
        let previous = self.previous_ticks.replace(ticks).unwrap_or(ticks);
        let is_saturated = 100 * ticks.idle.saturating_sub(previous.idle)
            < MIN_IDLE_PERCENT * ticks.total.saturating_sub(previous.total);
        self.remaining_samples = match is_saturated {
            true => SATURATED_SAMPLE_COUNT,
            false => self.remaining_samples.saturating_sub(1),
        };
        self.remaining_samples > 0
    }
}

/// Returns the interactive and the background cores. All processes on a machine choose the same.
fn split_cores(allowed_cores: &[usize]) -> [&[usize]; 2] {
    let max_count = allowed_cores.len().saturating_sub(MIN_BACKGROUND_CORES);
    let interactive_count = (allowed_cores.len() / 2).max(MIN_INTERACTIVE_CORES).min(max_count);
    allowed_cores.split_at(interactive_count).into()
}

fn sum_ticks(statistics: &str, cores: &[usize]) -> Ticks {
    let parse_line = |line: &str| {
        let mut fields = line.strip_prefix("cpu")?.split(' ');
        fields.next()?.parse().ok().filter(|core| cores.contains(core))?;
        let counts: Vec<u64> = fields.map_while(|field| field.parse().ok()).collect();
        let [user, nice, system, idle, iowait, irq, softirq] = *counts.first_chunk()?;
        Some((idle + iowait, user + nice + system + irq + softirq))
    };
    statistics.lines().filter_map(parse_line).fold(Ticks::default(), |sum, (idle, busy)| Ticks {
        idle: sum.idle + idle,
        total: sum.total + idle + busy,
    })
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    /// Returns the cores of interactive, large and bulk threads after a sample of `statistics`.
    fn take_sample(
        policy: &mut RestrictionPolicy,
        allowed_cores: Range<usize>,
        statistics: &str,
    ) -> [Range<usize>; 3] {
        let allowed_cores = Vec::from_iter(allowed_cores);
        let restriction = policy.choose_restriction(&allowed_cores, || statistics.into());
        [ThreadPriority::Interactive, ThreadPriority::Large, ThreadPriority::Bulk].map(|priority| {
            let cores = restriction.select_cores(&allowed_cores, priority);
            cores[0]..cores[0] + cores.len()
        })
    }

    #[test]
    fn search_threads_are_restricted_only_with_twelve_or_more_cores() {
        for (allowed_cores, expected) in [
            (2..4, [2..4, 2..4, 2..4]),
            (0..11, [0..11, 0..11, 7..11]),
            (0..12, [0..8, 8..12, 8..12]),
            (10..46, [10..28, 28..46, 28..46]),
        ] {
            assert_eq!(take_sample(&mut RestrictionPolicy::default(), allowed_cores, ""), expected);
        }
    }

    #[test]
    fn statistics_are_not_read_below_twelve_cores() {
        let read_statistics = || panic!("the statistics were read for 11 cores");
        RestrictionPolicy::default().choose_restriction(&Vec::from_iter(0..11), read_statistics);
    }

    #[test]
    fn search_threads_use_all_cores_after_their_own_were_saturated() {
        let restricted = [0..8, 8..16, 8..16];
        for (busy_cores, expected) in [
            (0..8, [0..16, 8..16, 8..16]),
            (8..20, [0..8, 0..16, 8..16]),
            (2..14, restricted.clone()),
        ] {
            // `busy_cores` are busy for the first 25 ticks.
            let format_statistics = |total_ticks: u32| {
                let format_line = |core| {
                    let busy = if busy_cores.contains(&core) { total_ticks.min(25) } else { 0 };
                    format!("cpu{core} 0 0 {busy} {} 0 0 0 900 0 0\n", total_ticks - busy)
                };
                format!(
                    "cpu  1 2 3 4 5 6 7 8\n{}intr 7\n",
                    String::from_iter((0..20).map(format_line))
                )
            };
            let mut policy = RestrictionPolicy::default();
            for index in 0..SATURATED_SAMPLE_COUNT + 2 {
                let is_saturated = (1..=SATURATED_SAMPLE_COUNT).contains(&index);
                let actual = take_sample(&mut policy, 0..16, &format_statistics(25 * index));
                assert_eq!(&actual, if is_saturated { &expected } else { &restricted }, "{index}");
            }
        }
    }
}
