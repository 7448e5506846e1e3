//! Measures commit latency, barrier latency, CPU use and failover time. It asserts none of them.
//!
//! `VOTERS=40 cargo test --release -p sealdex-server --test log -- --ignored --nocapture`

use std::time::Duration;

use futures::StreamExt;
use sealdex_protocol::message::Request;
use sealdex_protocol::proposal::Proposal;
use sealdex_transport::process::get_cpu_seconds;
use tokio::time::{Instant, sleep, sleep_until};

use crate::cluster::{Cluster, create_update};

const SECONDS: u32 = 8;
const UPDATE_RATE: u32 = 800;
const UPDATE_BYTES: usize = 600;
const SYNC_RATE: u32 = 1000;

/// Sends `rate` requests a second, open loop, and describes their latencies.
async fn run_load(cluster: &Cluster, rate: u32, create_request: impl Fn() -> Request) -> String {
    let leader = cluster.find_leader().await;
    let start_time = Instant::now();
    let send_request = async |index| {
        sleep_until(start_time + Duration::from_secs(1) * index / rate).await;
        let send_time = Instant::now();
        cluster.call_server(leader, create_request()).await.map(|_| send_time.elapsed())
    };
    let calls = futures::stream::iter(0..SECONDS * rate).map(&send_request);
    let results: Vec<_> = calls.buffer_unordered(rate as usize).collect().await;
    let mut latencies: Vec<_> = results.iter().flatten().collect();
    latencies.sort();
    let [p50, p99] = [50, 99].map(|percent| latencies[latencies.len() * percent / 100]);
    format!("p50 {p50:.1?}, p99 {p99:.1?}, {} errors", results.len() - latencies.len())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "a measurement"]
async fn measure_log() {
    let voter_count = std::env::var("VOTERS").map_or(5, |text| text.parse().unwrap());
    let mut cluster = Cluster::start(voter_count).await;

    let idle_start = get_cpu_seconds();
    sleep(Duration::from_secs(2)).await;
    let load_start = get_cpu_seconds();
    let create_proposal =
        || Request::Propose(Proposal::new(create_update(&[7; UPDATE_BYTES]), 0).into());
    let (commits, syncs) = tokio::join!(
        run_load(&cluster, UPDATE_RATE, create_proposal),
        run_load(&cluster, SYNC_RATE, || Request::Sync { after_index: Some(u64::MAX) }),
    );
    let loaded_cores = (get_cpu_seconds() - load_start) / f64::from(SECONDS);
    println!("{voter_count} voters; commit: {commits}; sync: {syncs}");
    println!("cores: {:.2} idle, {loaded_cores:.2} loaded", (load_start - idle_start) / 2.0);

    let first_term = cluster.run_barrier(Some(u64::MAX)).await.leader.term;
    let mut failover_times = Vec::new();
    for _ in 0..7 {
        let leader = cluster.find_leader().await;
        let stop_time = Instant::now();
        cluster.servers.stop_server(leader).await;
        cluster.find_leader().await;
        failover_times.push(stop_time.elapsed());
        cluster.servers.start_server(leader).await;
        cluster.wait_for_catch_up(leader).await;
    }
    failover_times.sort();
    let last_term = cluster.run_barrier(Some(u64::MAX)).await.leader.term;
    println!("failover: {failover_times:.0?}, terms {first_term} to {last_term}");
}
