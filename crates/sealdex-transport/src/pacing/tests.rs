//! A [`Pacer`] in front of a simulated disk, in simulated time.

use futures::future::join_all;

use super::*;

const CHUNK_BYTES: u64 = 1 << 20;
const TEST_TIME: Duration = Duration::from_secs(60);

/// Serves writes in the order of their arrival.
struct Disk {
    bytes_per_second: f64,
    /// The latency with an empty queue.
    base_latency: Duration,
    idle_time: Mutex<Instant>,
}

impl Disk {
    fn new(bytes_per_second: f64, base_millis: u64) -> Self {
        let base_latency = Duration::from_millis(base_millis);
        Self { bytes_per_second, base_latency, idle_time: Instant::now().into() }
    }

    fn get_latency(&self) -> Duration {
        self.base_latency + self.idle_time.lock().saturating_duration_since(Instant::now())
    }

    async fn write_chunk(&self) {
        let duration = Duration::from_secs_f64(CHUNK_BYTES as f64 / self.bytes_per_second);
        let end_time = Instant::now().max(*self.idle_time.lock()) + duration;
        *self.idle_time.lock() = end_time;
        sleep_until(end_time).await;
    }
}

/// Runs 100 writers, and returns their bytes a second and the median latency of `disk`.
async fn run_writers(disk: &Disk, has_frequent_reads: bool) -> (f64, Duration) {
    let (pacer, byte_count) = (Pacer::default(), Mutex::new(0));
    let writers = join_all((0..100).map(async |_| {
        loop {
            pacer.wait_for_turn(CHUNK_BYTES).await;
            disk.write_chunk().await;
            *byte_count.lock() += CHUNK_BYTES;
        }
    }));
    let take_sample = async |_| LatencySample { latency: disk.get_latency(), has_frequent_reads };
    let mut latencies = Vec::new();
    let requests = async {
        loop {
            sleep(Duration::from_millis(7)).await;
            latencies.push(disk.get_latency());
        }
    };
    let tasks = async { tokio::join!(writers, pacer.run_control(&take_sample), requests) };
    _ = timeout(TEST_TIME, tasks).await;
    latencies.sort_unstable();
    (*byte_count.lock() as f64 / TEST_TIME.as_secs_f64(), latencies[latencies.len() / 2])
}

#[tokio::test(start_paused = true)]
async fn work_takes_much_of_any_disk_but_builds_no_queue() {
    for (bytes_per_second, base_millis) in [(100e6, 10), (300e6, 2), (1e9, 2), (300e6, 100)] {
        let disk = Disk::new(bytes_per_second, base_millis);
        let (rate, latency) = run_writers(&disk, true).await;
        assert!(rate > bytes_per_second / 3.0, "{rate} of {bytes_per_second}");
        assert!(latency < 2 * disk.base_latency + BUSY_MARGIN, "{latency:?} at {bytes_per_second}");
    }
}

#[tokio::test(start_paused = true)]
async fn work_takes_more_without_reads_but_leaves_a_leader_healthy() {
    let (busy_rate, _) = run_writers(&Disk::new(300e6, 1), true).await;
    let (rate, latency) = run_writers(&Disk::new(300e6, 1), false).await;
    assert!(rate > busy_rate && latency < IDLE_MARGIN, "{busy_rate}, {rate}, {latency:?}");
}

#[tokio::test(start_paused = true)]
async fn work_continues_while_the_latency_only_grows_and_requests_wait_at_most_a_second() {
    let (pacer, mut latency) = (Pacer::default(), Duration::from_secs(1));
    let control = pacer.run_control(|_| {
        latency = latency.mul_f64(1.2);
        std::future::ready(LatencySample { latency, has_frequent_reads: true })
    });
    let work = async {
        pacer.wait_for_turn(150_000_000).await;
        pacer.wait_for_turn(1_000_000).await;
        let start_time = Instant::now();
        for _ in 0..84 {
            pacer.wait_for_turn(1_000_000).await;
        }
        assert_eq!(start_time.elapsed().as_secs(), 5, "{:?}", start_time.elapsed());
        pacer.wait_for_turn(1 << 30).await;
        let start_time = Instant::now();
        pacer.delay_request(1).await;
        assert_eq!(start_time.elapsed(), MAX_REQUEST_DELAY);
    };
    tokio::select! { () = control => (), () = work => () }
}

#[tokio::test(start_paused = true)]
async fn idle_process_takes_no_samples_and_has_nothing_to_throttle() {
    let (pacer, mut sample_count) = (Pacer::default(), 0);
    pacer.wait_for_turn(1).await;
    assert!(pacer.throttle_work());
    let control = pacer.run_control(|_| {
        sample_count += 1;
        std::future::ready(LatencySample { latency: Duration::ZERO, has_frequent_reads: false })
    });
    _ = timeout(TEST_TIME, control).await;
    assert_eq!(sample_count, 5);
    assert!(!pacer.throttle_work());
}
