//! Open-loop arrivals.

use std::ops::Range;
use std::time::{Duration, Instant};

use rand::Rng;
use rand_distr::Exp1;
use tokio_util::task::TaskTracker;

use crate::workload::WorkloadRng;

/// Spawns `create_request(scheduled_start)` on `tasks` at Poisson arrivals of `rate` a second.
///
/// Arrival times never depend on replies. They are kept by a thread of their own, because the
/// resolution of Tokio's timer is one millisecond.
pub(super) fn spawn_arrivals<F: Future<Output = ()> + Send + 'static>(
    tasks: &TaskTracker,
    period: Range<Instant>,
    rate: f64,
    mut rng: WorkloadRng,
    create_request: impl Fn(Instant, &mut WorkloadRng) -> F + Send + 'static,
) {
    let request_tasks = tasks.clone();
    tasks.spawn_blocking(move || {
        minimize_timer_slack();
        let mut scheduled = period.start;
        loop {
            scheduled += Duration::from_secs_f64(rng.sample::<f64, _>(Exp1) / rate);
            if scheduled >= period.end {
                return sleep_until(period.end);
            }
            let request = create_request(scheduled, &mut rng);
            sleep_until(scheduled);
            request_tasks.spawn(request);
        }
    });
}

fn sleep_until(deadline: Instant) {
    std::thread::sleep(deadline.saturating_duration_since(Instant::now()));
}

/// Linux extends each sleep by up to 50 microseconds by default. A failure shows as start delay.
fn minimize_timer_slack() {
    #[cfg(target_os = "linux")]
    let _ = rustix::thread::set_current_timer_slack(Some(std::num::NonZeroU64::MIN));
}
