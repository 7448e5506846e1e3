//! A gateway's traffic with the servers, from `GET /metrics`.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

pub(crate) const CALLS: &str = "sealdex_server_calls_total";
pub(crate) const SENT_BYTES: &str = "sealdex_server_sent_bytes_total";
pub(crate) const RECEIVED_BYTES: &str = "sealdex_server_received_bytes_total";
pub(crate) const BULK_SENT_BYTES: &str = "sealdex_bulk_sent_bytes_total";
pub(crate) const BULK_RECEIVED_BYTES: &str = "sealdex_bulk_received_bytes_total";
pub(crate) const SEARCHES_ON_SERVERS: &str = "sealdex_searches_on_servers_total";

/// The values of the counters without labels, by metric name.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Counters(pub BTreeMap<String, f64>);

impl Counters {
    pub fn parse_metrics(text: &str) -> Self {
        let counters = text.lines().filter_map(|line| {
            let (name, value) =
                line.split_once(' ').filter(|(name, _)| name.ends_with("_total"))?;
            Some((name.to_owned(), value.parse().ok()?))
        });
        Self(counters.collect())
    }

    /// Omits the counters that have decreased, as they do when the gateway restarts.
    pub fn compute_increase_since(&self, earlier: &Self) -> Self {
        let increases = self.0.iter().filter_map(|(name, value)| {
            let increase = value - earlier.0.get(name)?;
            (increase >= 0.0).then(|| (name.clone(), increase))
        });
        Self(increases.collect())
    }
}
