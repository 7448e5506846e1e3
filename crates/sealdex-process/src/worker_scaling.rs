//! Makes the number of active worker threads follow the load.
//!
//! A tokio worker wakes an idle one whenever it has a second runnable task, and that one wakes a third.
//! For tasks of a few microseconds the wakeups cost more than the work. tokio wakes no worker that is
//! running a task, so a task that blocks suspends a worker, until the others are saturated.
//! `journal/decisions/resources/worker-scaling.md` has the measurements.

use std::sync::{Arc, Weak, mpsc};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use sealdex_transport::priority::{ThreadPriority, set_thread_priority};
use tokio::runtime::{Builder, Handle};
use tokio::task::JoinHandle;

/// Workers that were saturated for this long get help. It also bounds how long a task that blocks
/// delays the others.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(2);
/// The interval doubles while a single worker is idle for more than this share of the time.
const LIGHT_LOAD_IDLE_SHARE: f64 = 0.8;
/// The period over which wakeups are counted.
const RATE_INTERVAL: Duration = Duration::from_millis(100);
/// With fewer wakeups in that period, sampling would cost more than it saves, so all workers are active.
const MIN_WAKEUP_COUNT: u64 = 50;
/// One worker is saturated if it is idle for less than this share of a sample.
const MIN_IDLE_SHARE: f64 = 0.05;
/// What each further worker adds to that. Several workers wait for each other even at their peak.
const IDLE_SHARE_PER_WORKER: f64 = 0.25;
/// After this many samples without saturation, one more worker is suspended.
const SAMPLES_PER_SUSPENSION: u32 = 3;
/// The active workers exceed the mean number of busy ones by at least this. Otherwise a worker near its
/// capacity would be left alone again after each burst, and its queue would determine the p99.
const MIN_SPARE_WORKERS: f64 = 1.0 / 3.0;
/// The weight of one sample in that mean.
const SAMPLE_WEIGHT: f64 = 1.0 / 16.0;

/// Scales the workers of a multi-threaded runtime. Drop it before the runtime, which waits for them.
pub(crate) struct WorkerScaler(Arc<Mutex<WorkerActivity>>);

impl WorkerScaler {
    /// Observes the runtime that `builder` will build.
    pub fn new(builder: &mut Builder) -> Self {
        let activity = Arc::new(Mutex::new(WorkerActivity::new()));
        let create_hook = |is_parked| {
            let activity = Arc::downgrade(&activity);
            move || _ = activity.upgrade().map(|activity| activity.lock().record_change(is_parked))
        };
        builder.on_thread_park(create_hook(true)).on_thread_unpark(create_hook(false));
        Self(activity)
    }

    /// Starts the thread that scales that `runtime`.
    pub fn start_scaling(&self, runtime: Handle) -> std::io::Result<()> {
        let activity = Arc::downgrade(&self.0);
        let scale = move || {
            set_thread_priority(ThreadPriority::Interactive);
            scale_workers(&runtime, &activity)
        };
        std::thread::Builder::new().name("worker-scaler".into()).spawn(scale).map(drop)
    }
}

/// What the workers have done since the last sample.
struct WorkerActivity {
    parked_count: u32,
    change_time: Instant,
    start_time: Instant,
    /// The sum over all workers. A suspended worker is not idle.
    idle_time: Duration,
    wakeup_count: u64,
}

struct Sample {
    /// The mean number of idle workers.
    idle_workers: f64,
    wakeup_count: u64,
}

impl WorkerActivity {
    fn new() -> Self {
        let now = Instant::now();
        Self {
            parked_count: 0,
            change_time: now,
            start_time: now,
            idle_time: Duration::ZERO,
            wakeup_count: 0,
        }
    }

    fn add_idle_time(&mut self) {
        let now = Instant::now();
        self.idle_time += (now - std::mem::replace(&mut self.change_time, now)) * self.parked_count;
    }

    fn record_change(&mut self, is_parked: bool) {
        self.add_idle_time();
        if is_parked {
            self.parked_count += 1;
        } else {
            self.parked_count -= 1;
            self.wakeup_count += 1;
        }
    }

    fn take_sample(&mut self) -> Sample {
        self.add_idle_time();
        let duration = self.change_time - std::mem::replace(&mut self.start_time, self.change_time);
        Sample {
            idle_workers: std::mem::take(&mut self.idle_time).div_duration_f64(duration),
            wakeup_count: std::mem::take(&mut self.wakeup_count),
        }
    }
}

/// Returns once `activity` has been dropped, and leaves all workers active.
fn scale_workers(runtime: &Handle, activity: &Weak<Mutex<WorkerActivity>>) -> Option<()> {
    let take_sample_after = |delay| {
        std::thread::sleep(delay);
        Some(activity.upgrade()?.lock().take_sample())
    };
    let worker_count = runtime.metrics().num_workers();
    loop {
        let mut wakeup_count = take_sample_after(RATE_INTERVAL)?.wakeup_count;
        let mut policy = ScalingPolicy::new(worker_count);
        let mut suspensions: Vec<Suspension> = Vec::new();
        let mut interval = SAMPLE_INTERVAL;
        while std::mem::take(&mut wakeup_count) >= MIN_WAKEUP_COUNT {
            let end_time = Instant::now() + RATE_INTERVAL;
            while Instant::now() < end_time {
                let sample = take_sample_after(interval)?;
                wakeup_count += sample.wakeup_count;
                suspensions.retain(|suspension| !suspension.task.is_finished());
                let active_count = policy
                    .choose_active_count(worker_count - suspensions.len(), sample.idle_workers);
                suspensions.resize_with(worker_count - active_count, || Suspension::start(runtime));
                let is_light = active_count == 1 && sample.idle_workers > LIGHT_LOAD_IDLE_SHARE;
                interval = SAMPLE_INTERVAL * if is_light { 2 } else { 1 };
            }
        }
    }
}

/// Doubles the active workers when they are saturated, and otherwise removes one at a time while
/// the others have spare capacity.
struct ScalingPolicy {
    worker_count: usize,
    /// Samples since the last saturation or suspension.
    unsaturated_count: u32,
    mean_busy_workers: f64,
}

impl ScalingPolicy {
    fn new(worker_count: usize) -> Self {
        Self { worker_count, unsaturated_count: 0, mean_busy_workers: 0.0 }
    }

    fn choose_active_count(&mut self, active_count: usize, idle_workers: f64) -> usize {
        let busy_workers = (active_count as f64 - idle_workers).max(0.0);
        self.mean_busy_workers += SAMPLE_WEIGHT * (busy_workers - self.mean_busy_workers);
        if idle_workers < MIN_IDLE_SHARE + IDLE_SHARE_PER_WORKER * (active_count - 1) as f64 {
            self.unsaturated_count = 0;
            return self.worker_count.min(2 * active_count);
        }
        self.unsaturated_count = (self.unsaturated_count + 1) % SAMPLES_PER_SUSPENSION;
        let min_count = (self.mean_busy_workers + MIN_SPARE_WORKERS).ceil() as usize;
        let count = active_count - usize::from(self.unsaturated_count == 0);
        count.max(min_count).min(self.worker_count)
    }
}

/// Blocks one worker until it is dropped.
struct Suspension {
    resume_sender: mpsc::Sender<()>,
    /// Ends early if it did not get a worker.
    task: JoinHandle<()>,
}

impl Suspension {
    fn start(runtime: &Handle) -> Self {
        let (resume_sender, resume_receiver) = mpsc::channel();
        let failure_sender = resume_sender.clone();
        let task = runtime.spawn(async move {
            // Other workers cannot steal the task in this worker's LIFO slot, nor those that have
            // yielded. This moves both to its queue, and at times gives the worker to another thread.
            tokio::task::block_in_place(|| ());
            // The second task displaces the first from the slot, which wakes another worker to steal
            // the queue and to poll for I/O. It runs early only if this thread has lost the worker.
            tokio::spawn(async {});
            tokio::spawn(async move { failure_sender.send(()) });
            _ = resume_receiver.recv();
        });
        Self { resume_sender, task }
    }
}

impl Drop for Suspension {
    fn drop(&mut self) {
        _ = self.resume_sender.send(());
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;
    use std::sync::Barrier;
    use std::sync::atomic::{AtomicBool, Ordering};
    use std::thread::{ThreadId, sleep};

    use tokio::runtime::Runtime;

    use super::*;

    const WORKER_COUNT: usize = 4;
    const TIMEOUT: Duration = Duration::from_secs(30);

    fn create_builder() -> Builder {
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(WORKER_COUNT).enable_all();
        builder
    }

    /// Returns the threads that have run `task_count` tasks of `duration` each.
    fn run_tasks(runtime: &Runtime, task_count: usize, duration: Duration) -> HashSet<ThreadId> {
        let (sender, receiver) = mpsc::channel();
        for sender in std::iter::repeat_n(sender, task_count) {
            runtime.spawn(async move {
                sleep(duration);
                sender.send(std::thread::current().id())
            });
        }
        (0..task_count).map(|_| receiver.recv_timeout(TIMEOUT).unwrap()).collect()
    }

    #[test]
    fn light_load_runs_on_one_worker_and_blocked_workers_get_help() {
        let mut builder = create_builder();
        let scaler = WorkerScaler::new(&mut builder);
        let runtime = builder.build().unwrap();
        scaler.start_scaling(runtime.handle().clone()).unwrap();
        let deadline = Instant::now() + TIMEOUT;
        // Without suspensions, idle workers steal these tasks.
        let run_burst = |_| {
            sleep(Duration::from_millis(1));
            run_tasks(&runtime, WORKER_COUNT, Duration::from_micros(50))
        };
        while HashSet::<_>::from_iter((0..20).flat_map(run_burst)).len() > 1 {
            assert!(Instant::now() < deadline, "several workers stayed active");
        }

        let (barrier, (sender, receiver)) = (Arc::new(Barrier::new(WORKER_COUNT)), mpsc::channel());
        for (barrier, sender) in std::iter::repeat_n((barrier, sender), WORKER_COUNT) {
            // A task that another has fetched from the global queue could stay in that one's batch.
            let (start_sender, started) = mpsc::channel();
            runtime.spawn(async move {
                _ = start_sender.send(());
                sender.send(barrier.wait())
            });
            started.recv_timeout(TIMEOUT).unwrap();
        }
        (0..WORKER_COUNT).for_each(|_| _ = receiver.recv_timeout(TIMEOUT).unwrap());
        drop(scaler);
    }

    #[test]
    fn suspension_strands_no_task_and_no_timer() {
        let runtime = create_builder().build().unwrap();
        let is_stopped = Arc::new(AtomicBool::new(false));
        // Each task answers a request after it has passed the list of yielded tasks or the timer.
        let request_senders = [false, false, false, true].map(|uses_timer| {
            let (sender, requests) = mpsc::channel::<mpsc::Sender<()>>();
            let is_stopped = is_stopped.clone();
            runtime.spawn(async move {
                while !is_stopped.load(Ordering::Relaxed) {
                    match uses_timer {
                        true => tokio::time::sleep(Duration::from_micros(1)).await,
                        false => tokio::task::yield_now().await,
                    }
                    _ = requests.try_recv().map(|reply| reply.send(()));
                }
            });
            sender
        });
        for _ in 0..50 {
            let suspensions = [(); WORKER_COUNT - 1].map(|()| Suspension::start(runtime.handle()));
            sleep(Duration::from_millis(2));
            for sender in &request_senders {
                let (reply_sender, reply) = mpsc::channel();
                sender.send(reply_sender).unwrap();
                reply.recv_timeout(TIMEOUT).expect("a task is stranded on a suspended worker");
            }
            drop(suspensions);
        }
        is_stopped.store(true, Ordering::Relaxed);
    }

    #[test]
    fn active_workers_double_under_saturation_and_fall_one_at_a_time() {
        let mut policy = ScalingPolicy::new(6);
        let mut active_count = 1;
        let mut run_samples = |sample_count, idle_workers| {
            for _ in 0..sample_count {
                active_count = policy.choose_active_count(active_count, idle_workers);
            }
            active_count
        };
        assert_eq!([run_samples(9, 0.2), run_samples(1, 0.0), run_samples(1, 0.2)], [1, 2, 4]);
        assert_eq!([run_samples(5, 0.0), run_samples(SAMPLES_PER_SUSPENSION, 4.0)], [6, 5]);
        assert_eq!(run_samples(100, 2.0), 1);
    }

    #[test]
    fn worker_near_its_capacity_keeps_a_second_one() {
        let (mut policy, mut active_count) = (ScalingPolicy::new(8), 1);
        let mut list_settled_counts = |busy_workers: f64| {
            let counts = (0..200).map(|_| {
                let idle_workers = (active_count as f64 - busy_workers).max(0.0);
                active_count = policy.choose_active_count(active_count, idle_workers);
                active_count
            });
            HashSet::from_iter(counts.skip(100))
        };
        for (busy_workers, expected_count) in [(0.5, 1), (0.8, 2), (1.2, 2), (0.5, 1)] {
            assert_eq!(list_settled_counts(busy_workers), HashSet::from([expected_count]));
        }
    }
}
