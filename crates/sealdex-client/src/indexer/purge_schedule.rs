//! When a run that may hold deleted documents must be rewritten.

/// The least part of a long deadline that is left for the seal, the merges and the servers' purge.
const MIN_SLACK_SECONDS: u64 = 3 * 3600;

/// Whether garbage from `garbage_seconds` must be removed from the shard at `shard_position` at
/// `now_seconds`. Both are Unix times.
pub(super) fn is_overdue(
    deadline_seconds: u64,
    shard_position: f64,
    garbage_seconds: u64,
    now_seconds: u64,
) -> bool {
    let slack_seconds = (deadline_seconds / 8).max(MIN_SLACK_SECONDS.min(deadline_seconds / 2));
    // Each shard has two due times in a period, and takes the last one that is early enough. So the
    // runs of one import are due over half a period, and then each once in a period.
    let step_seconds = ((deadline_seconds - slack_seconds) / 2).max(1);
    let phase_seconds = (step_seconds as f64 * shard_position) as u64;
    let count_steps = |seconds: u64| (seconds + phase_seconds) / step_seconds;
    // A time in the future comes from a wrong clock.
    count_steps(now_seconds).abs_diff(count_steps(garbage_seconds)) >= 2
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR_SECONDS: u64 = 3600;

    /// Returns the times of the first rewrites of a run that was built at `start_seconds`. Each
    /// begins `delay_seconds` after it is due.
    fn list_rewrites(
        deadline: u64,
        position: f64,
        start_seconds: u64,
        delay_seconds: u64,
    ) -> Vec<u64> {
        let find_next = |&last: &u64| {
            (last..)
                .find(|&now| is_overdue(deadline, position, last, now))
                .map(|due| due + delay_seconds)
        };
        std::iter::successors(Some(start_seconds), find_next).skip(1).take(4).collect()
    }

    #[test]
    fn runs_of_one_import_are_rewritten_at_different_times_and_then_every_21_hours() {
        let (start_seconds, mut first_times) = (1_800_000_000, Vec::new());
        for shard in 0..16 {
            let times =
                list_rewrites(24 * HOUR_SECONDS, f64::from(shard) / 16.0, start_seconds, 600);
            assert!(times[0] - 600 <= start_seconds + 21 * HOUR_SECONDS);
            assert!(times.windows(2).all(|pair| pair[1] - pair[0] == 21 * HOUR_SECONDS));
            first_times.push(times[0]);
        }
        first_times.sort_unstable();
        assert!(first_times.windows(2).all(|pair| pair[1] - pair[0] > HOUR_SECONDS / 2));
    }

    #[test]
    fn short_deadlines_leave_half_of_their_time() {
        for (deadline, start_seconds) in (4..200).zip(1_800_000_000..) {
            let due = list_rewrites(deadline, 0.7, start_seconds, 0)[0];
            assert!(due - start_seconds <= deadline.div_ceil(2), "deadline = {deadline}");
        }
    }
}
