//! A restarted server may have forgotten its vote for a candidate that it cannot reach.

use std::time::{Duration, Instant};

use sealdex_server::LogOptions;

use crate::cluster::{Cluster, wait_until};

#[tokio::test]
async fn restarted_server_outwaits_the_campaign_of_an_absent_voter() {
    let mut cluster = Cluster::start(5).await;
    let leader = cluster.find_leader().await;
    let (absent, restarted) = ((leader + 1) % 5, (leader + 2) % 5);
    cluster.servers.stop_server(absent).await;
    cluster.servers.stop_server(restarted).await;

    let start_time = Instant::now();
    cluster.servers.start_server(restarted).await;
    wait_until(async || cluster.get_witness(restarted).await.is_some()).await;
    let election_timeout = LogOptions::default().election_timeout_milliseconds;
    assert!(start_time.elapsed() >= Duration::from_millis(4 * election_timeout));
}
