//! Paces the reads of whole objects for `verify`, audits and rebalancing by the latency of this client's link.

use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rand::seq::IteratorRandom;
use sealdex_transport::pacing::LatencySample;
use sealdex_transport::priority::has_frequent_reads;
use tokio::time::Instant;

use super::Servers;

const PROBE_COUNT: usize = 3;

impl Servers {
    pub(super) async fn control_pacer(self: Arc<Self>) {
        self.pacer.run_control(|_| self.sample_latency()).await
    }

    /// Measures the shortest round trip to a few random servers, on the connections of searches.
    async fn sample_latency(&self) -> LatencySample {
        let (membership, start_time) = (self.log.get_membership(), Instant::now());
        let members = membership.members.iter().filter(|member| !member.is_down);
        let members = members.choose_multiple(&mut rand::rng(), PROBE_COUNT);
        let mut probes = FuturesUnordered::new();
        for member in members {
            probes.push(self.log.request_digest(&member.address, 0));
        }
        while let Some(None) = probes.next().await {}
        LatencySample { latency: start_time.elapsed(), has_frequent_reads: has_frequent_reads() }
    }
}
