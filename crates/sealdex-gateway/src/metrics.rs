//! Prometheus metrics: this gateway's requests, and the numbers of the cluster status, of each server and of each job.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use prometheus_client::encoding::EncodeLabelSet;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::{Registry, Unit};
use sealdex_client::{BackgroundJob, ClusterStatus, ServerSummary};
use sealdex_transport::traffic::{BULK_TRAFFIC, FOREGROUND_TRAFFIC, Traffic};
use sealdex_transport::waits::{WaitReason, list_long_waits};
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
        jobs: &[BackgroundJob],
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
        register_waits(&mut registry, status);
        register_jobs(&mut registry, jobs);
        if let Some(status) = status {
            let reachable_count = status.servers.iter().filter(|server| server.reachable).count();
            register_gauges(&mut registry, "server_count", &status.servers.len().into());
            register_gauges(&mut registry, "reachable_server_count", &reachable_count.into());
            register_servers(&mut registry, &status.servers);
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

/// Returns a metric's value for one server, or `None` if that is unknown.
type ServerValue<T> = fn(&ServerSummary) -> Option<T>;

fn register_servers(registry: &mut Registry, servers: &[ServerSummary]) {
    let registry = registry.sub_registry_with_prefix("server");
    let gauges: [(_, _, ServerValue<u64>); _] = [
        ("reachable", "Whether the server answers", |server| Some(server.reachable.into())),
        ("quarantined", "Whether this gateway avoids it", |server| Some(server.quarantined.into())),
        ("faulty", "Whether it counts as lost", |server| Some(server.fault.is_some().into())),
        ("segment_count", "Segments that it holds", |server| Some(server.segment_count as u64)),
        ("disk_bytes", "Bytes in its files", |server| {
            server.reachable.then_some(server.disk_bytes)
        }),
        ("free_disk_bytes", "Bytes that it can still write", |server| server.free_disk_bytes),
        ("total_disk_bytes", "The size of its file system", |server| server.total_disk_bytes),
        ("memory_bytes", "Resident memory", |server| {
            server.reachable.then_some(server.memory_bytes)
        }),
    ];
    for (name, help, get_value) in gauges {
        let family = Family::<_, Gauge<f64, AtomicU64>>::default();
        for server in servers {
            let labels = [("server", server.number)];
            get_value(server).map(|value| family.get_or_create(&labels).set(value as f64));
        }
        registry.register(name, help, family);
    }
    // A zero for a server that does not answer would look like a restart.
    let counters: [(_, _, ServerValue<f64>); _] = [
        ("cpu_seconds", "User and system time", |server| {
            server.reachable.then_some(server.cpu_seconds)
        }),
        ("log_syncs", "Fsyncs of its log", |server| {
            server.reachable.then_some(server.log_sync_count as f64)
        }),
        ("log_sync_seconds", "Their time", |server| {
            server.reachable.then_some(server.log_sync_seconds)
        }),
    ];
    for (name, help, get_value) in counters {
        let family = Family::<_, Counter<f64, AtomicU64>>::default();
        for server in servers {
            let labels = [("server", server.number)];
            get_value(server).map(|value| family.get_or_create(&labels).inc_by(value));
        }
        registry.register(name, help, family);
    }
    let failed_checks = Family::<_, Counter>::default();
    for server in servers {
        failed_checks.get_or_create(&[("server", server.number)]).inc_by(server.failed_checks);
    }
    registry.register("failed_checks", "Replies that failed a check", failed_checks);
}

/// Every reason has a series from the start, so that its first wait shows as an increase.
fn register_waits(registry: &mut Registry, status: Option<&ClusterStatus>) {
    let (own, of_servers) = (Family::<_, Counter>::default(), Family::<_, Counter>::default());
    let (server_reasons, gateway_reasons) = WaitReason::split_by_role();
    let own_waits = list_long_waits();
    for reason in gateway_reasons {
        let waits = own_waits.iter().find(|waits| waits.reason == *reason);
        let count = waits.map_or(0, |waits| waits.ended_count + waits.running_count);
        own.get_or_create(&[("reason", reason.get_name())]).inc_by(count);
    }
    let servers = status.iter().flat_map(|status| &status.servers);
    for server in servers.filter(|server| server.reachable) {
        for name in server_reasons.iter().map(|reason| reason.get_name()) {
            let waits = server.long_waits.iter().find(|waits| waits.reason == name);
            let count =
                waits.map_or(0, |waits| waits.ended_count.saturating_add(waits.running_count));
            let labels = [("server", server.number.to_string()), ("reason", name.to_owned())];
            of_servers.get_or_create(&labels).inc_by(count);
        }
    }
    registry.register("long_waits", "This gateway's waits of a second or more", own);
    registry.register("server_long_waits", "A server's waits of a second or more", of_servers);
}

fn register_jobs(registry: &mut Registry, jobs: &[BackgroundJob]) {
    let [parts, finished_parts, documents] = [(); 3].map(|()| Family::<_, Gauge>::default());
    for job in jobs {
        let labels = [("job_id", job.id.to_string()), ("kind", job.kind.get_name().to_owned())];
        parts.get_or_create(&labels).set(job.count_parts().unwrap_or(0).into());
        finished_parts.get_or_create(&labels).set(job.count_finished_parts().into());
        documents.get_or_create(&labels).set(job.document_count as i64);
    }
    registry.register("job_part_count", "Parts of an open job, or 0 before its plan", parts);
    registry.register("job_finished_part_count", "Those that are finished", finished_parts);
    registry.register("job_document_count", "Documents in the finished parts", documents);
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
