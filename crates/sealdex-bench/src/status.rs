//! CPU time and other counters from `GET /v1/status` and `GET /metrics`.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use hyper::Method;
use serde::{Deserialize, Serialize};

use crate::RequestError;
use crate::counters::Counters;
use crate::http::{GatewayPool, Request, parse_reply};

const STATUS_TIMEOUT: Duration = Duration::from_secs(15);

/// The fields of the status that describe the stored data.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ClusterSize {
    pub document_count: Option<u64>,
    pub pair_count: u64,
    pub segment_count: u64,
    pub index_bytes: u64,
    pub tail_operations: u64,
    pub pending_merges: u64,
}

#[derive(Deserialize)]
struct GatewayStatus {
    #[serde(flatten)]
    size: ClusterSize,
    gateway_cpu_seconds: f64,
    gateway_memory_bytes: u64,
    servers: Vec<ServerStatus>,
    #[serde(skip)]
    counters: Counters,
}

#[derive(Deserialize)]
struct ServerStatus {
    number: u16,
    reachable: bool,
    cpu_seconds: f64,
    disk_bytes: u64,
    search_reply_bytes: u64,
}

/// The status of every gateway at one time, by URL. It is never empty.
pub(crate) struct StatusSample(Vec<(String, GatewayStatus)>);

/// What the cluster consumed between two samples, and its size at the second.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ClusterUsage {
    #[serde(flatten)]
    pub size: ClusterSize,
    pub disk_bytes: u64,
    pub largest_gateway_memory_bytes: u64,
    /// By gateway URL.
    pub gateway_cpu_seconds: BTreeMap<String, f64>,
    /// By gateway URL.
    #[serde(default)]
    pub gateway_counters: BTreeMap<String, Counters>,
    /// The servers that answered both samples and did not restart between them.
    pub servers: Vec<ServerUsage>,
    pub server_count: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ServerUsage {
    pub number: u16,
    pub cpu_seconds: f64,
    pub search_reply_bytes: u64,
}

impl StatusSample {
    pub async fn fetch_from_gateways(pool: &GatewayPool) -> Result<Self, RequestError> {
        let request = &Request::new(Method::GET, "/v1/status", "");
        let metrics_request = &Request::new(Method::GET, "/metrics", "");
        let deadline = Instant::now() + STATUS_TIMEOUT;
        let statuses = pool.gateways.iter().map(|gateway| async move {
            let (status, metrics) = tokio::try_join!(
                gateway.send_request(request, deadline),
                gateway.send_request(metrics_request, deadline)
            )?;
            let counters = Counters::parse_metrics(&String::from_utf8_lossy(&metrics));
            Ok((gateway.url.clone(), GatewayStatus { counters, ..parse_reply(status)? }))
        });
        try_join_all(statuses).await.map(Self)
    }

    pub fn get_size(&self) -> &ClusterSize {
        &self.0[0].1.size
    }

    pub fn compute_usage_since(&self, earlier: &Self) -> ClusterUsage {
        let servers = self.get_servers().iter().filter_map(|after| {
            let before = earlier.get_servers().iter().find(|other| other.number == after.number)?;
            let usage = ServerUsage {
                number: after.number,
                cpu_seconds: after.cpu_seconds - before.cpu_seconds,
                search_reply_bytes: after
                    .search_reply_bytes
                    .checked_sub(before.search_reply_bytes)?,
            };
            (before.reachable && after.reachable && usage.cpu_seconds >= 0.0).then_some(usage)
        });
        let gateways = self.0.iter().zip(&earlier.0).map(|((url, after), (_, before))| {
            (url.clone(), after.gateway_cpu_seconds - before.gateway_cpu_seconds)
        });
        let counters = self.0.iter().zip(&earlier.0).map(|((url, after), (_, before))| {
            (url.clone(), after.counters.compute_increase_since(&before.counters))
        });
        let memory_bytes = self.0.iter().map(|(_, status)| status.gateway_memory_bytes);
        ClusterUsage {
            size: self.get_size().clone(),
            disk_bytes: self.get_servers().iter().map(|server| server.disk_bytes).sum(),
            largest_gateway_memory_bytes: memory_bytes.max().unwrap_or(0),
            gateway_cpu_seconds: gateways.collect(),
            gateway_counters: counters.collect(),
            servers: servers.collect(),
            server_count: self.get_servers().len(),
        }
    }

    fn get_servers(&self) -> &[ServerStatus] {
        &self.0[0].1.servers
    }
}

impl ClusterUsage {
    pub fn sum_gateway_cpu_seconds(&self) -> f64 {
        self.gateway_cpu_seconds.values().sum()
    }

    pub fn sum_server_cpu_seconds(&self) -> f64 {
        self.servers.iter().map(|server| server.cpu_seconds).sum()
    }

    /// The CPU time of the whole cluster, or `None` if that of some process is unknown.
    pub fn sum_cpu_seconds(&self) -> Option<f64> {
        let is_complete = self.servers.len() == self.server_count
            && self.gateway_cpu_seconds.values().all(|&seconds| seconds >= 0.0);
        is_complete.then(|| self.sum_gateway_cpu_seconds() + self.sum_server_cpu_seconds())
    }

    /// The busiest server's value of a metric divided by the mean over the servers.
    pub fn compute_imbalance(&self, get_metric: impl Fn(&ServerUsage) -> f64) -> f64 {
        let values = || self.servers.iter().map(&get_metric);
        values().fold(0.0, f64::max) * self.servers.len() as f64 / values().sum::<f64>()
    }
}
