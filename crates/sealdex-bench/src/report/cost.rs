//! What the cluster consumed for each search of a step. That includes the step's updates.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::counters;
use crate::status::ClusterUsage;

/// Means over the successful searches. A field is `None` if a gateway lacks its counter.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct SearchCost {
    gateway_cpu_ms: f64,
    server_cpu_ms: f64,
    /// The servers' replies to scans and probes.
    search_reply_bytes: f64,
    /// Requests and replies between gateways and servers, except those of `bulk_bytes`.
    bytes: Option<f64>,
    calls: Option<f64>,
    /// Transfers of objects and segments.
    bulk_bytes: Option<f64>,
    percent_on_servers: Option<f64>,
}

impl SearchCost {
    pub fn new(usage: &ClusterUsage, search_count: f64) -> Self {
        let compute_mean = |names: &[&str]| {
            let gateways = usage.gateway_counters.values();
            let values = gateways.flat_map(|gateway| names.iter().map(|&name| gateway.0.get(name)));
            Some(values.sum::<Option<f64>>()? / search_count)
        };
        let reply_bytes: u64 = usage.servers.iter().map(|server| server.search_reply_bytes).sum();
        Self {
            gateway_cpu_ms: 1e3 * usage.sum_gateway_cpu_seconds() / search_count,
            server_cpu_ms: 1e3 * usage.sum_server_cpu_seconds() / search_count,
            search_reply_bytes: reply_bytes as f64 / search_count,
            bytes: compute_mean(&[counters::SENT_BYTES, counters::RECEIVED_BYTES]),
            calls: compute_mean(&[counters::CALLS]),
            bulk_bytes: compute_mean(&[counters::BULK_SENT_BYTES, counters::BULK_RECEIVED_BYTES]),
            percent_on_servers: compute_mean(&[counters::SEARCHES_ON_SERVERS])
                .map(|fraction| 100.0 * fraction),
        }
    }
}

impl fmt::Display for SearchCost {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { gateway_cpu_ms, server_cpu_ms, .. } = self;
        write!(formatter, "{gateway_cpu_ms:.3} ms in gateways, {server_cpu_ms:.3} ms in servers")?;
        for (value, precision, unit) in [
            (self.bytes, 0, " bytes"),
            (self.calls, 1, " calls"),
            (Some(self.search_reply_bytes), 0, " reply bytes"),
            (self.bulk_bytes, 0, " bulk bytes"),
            (self.percent_on_servers, 1, "% intersected by servers"),
        ] {
            if let Some(value) = value {
                write!(formatter, ", {value:.precision$}{unit}")?;
            }
        }
        Ok(())
    }
}
