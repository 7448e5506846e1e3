//! Prometheus metrics: this gateway's requests, and the numbers of the cluster status.

use std::sync::atomic::Ordering;
use std::time::Duration;

use prometheus_client::encoding::EncodeLabelSet;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::{Registry, Unit};
use sealdex_client::ClusterStatus;
use sealdex_transport::traffic::{BULK_TRAFFIC, FOREGROUND_TRAFFIC, Traffic};
use serde_json::Value;

pub(crate) const METRICS_MEDIA_TYPE: &str =
    "application/openmetrics-text; version=1.0.0; charset=utf-8";

#[derive(Debug, Clone, PartialEq, Eq, Hash, EncodeLabelSet)]
struct RequestLabels {
    operation: &'static str,
    status: u16,
}

pub(crate) struct Metrics {
    request_durations: Family<RequestLabels, Histogram>,
}

impl Metrics {
    pub fn new() -> Self {
        let create_histogram = || Histogram::new(exponential_buckets(0.000_25, 2.0, 18));
        Self { request_durations: Family::new_with_constructor(create_histogram) }
    }

    pub fn record_request(&self, operation: &'static str, status: u16, duration: Duration) {
        let labels = RequestLabels { operation, status };
        self.request_durations.get_or_create(&labels).observe(duration.as_secs_f64());
    }

    /// Encodes all metrics. `status` is `None` if the cluster is unavailable.
    pub fn encode_text(
        &self,
        status: Option<&ClusterStatus>,
        server_search_count: u64,
        is_rotating: bool,
    ) -> String {
        let mut registry = Registry::with_prefix("sealdex");
        let (help, durations) = ("Time until the response head", self.request_durations.clone());
        registry.register_with_unit("request_duration", help, Unit::Seconds, durations);
        register_traffic(&mut registry, "server", &FOREGROUND_TRAFFIC);
        register_traffic(&mut registry, "bulk", &BULK_TRAFFIC);
        registry.register(
            "searches_on_servers",
            "Searches that sent a scan or a probe",
            ConstCounter::new(server_search_count),
        );
        let has_leader = status.is_some_and(|status| status.leader.is_some());
        register_gauges(&mut registry, "has_leader", &has_leader.into());
        register_gauges(&mut registry, "master_key_rotating", &is_rotating.into());
        if let Some(status) = status {
            let reachable_count = status.servers.iter().filter(|server| server.reachable).count();
            register_gauges(&mut registry, "server_count", &status.servers.len().into());
            register_gauges(&mut registry, "reachable_server_count", &reachable_count.into());
            register_failed_checks(&mut registry, status);
            register_gauges(&mut registry, "", &serde_json::json!(status));
        }
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &registry)
            .expect("a String accepts every write");
        text
    }
}

fn register_traffic(registry: &mut Registry, prefix: &str, traffic: &Traffic) {
    for (name, help, counter) in [
        ("calls", "Requests to servers", &traffic.calls),
        ("sent_bytes", "Bytes of requests to servers", &traffic.sent_bytes),
        ("received_bytes", "Bytes of responses from servers", &traffic.received_bytes),
    ] {
        let counter = ConstCounter::new(counter.load(Ordering::Relaxed));
        registry.register(format!("{prefix}_{name}"), help, counter);
    }
}

fn register_failed_checks(registry: &mut Registry, status: &ClusterStatus) {
    let quarantined = Family::<_, Gauge>::default();
    let failed_checks = Family::<_, Counter>::default();
    for server in &status.servers {
        let labels = [("server", server.number)];
        quarantined.get_or_create(&labels).set(server.quarantined.into());
        failed_checks.get_or_create(&labels).inc_by(server.failed_checks);
    }
    registry.register("server_quarantined", "Whether this gateway avoids the server", quarantined);
    registry.register("server_failed_checks", "Replies that failed a check", failed_checks);
}

/// Registers each number and Boolean in `value` under its path, joined with underscores.
fn register_gauges(registry: &mut Registry, name: &str, value: &Value) {
    if let Some(number) = value.as_f64().or(value.as_bool().map(f64::from)) {
        registry.register(name, "From the cluster status", ConstGauge::new(number));
    }
    for (field, value) in value.as_object().into_iter().flatten() {
        register_gauges(registry, format!("{name}_{field}").trim_start_matches('_'), value);
    }
}
