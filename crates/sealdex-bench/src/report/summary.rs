//! The text summary of a run.

use std::fmt::Debug;

use super::file::{read_json_file, write_json_file};
use super::{Load, RequestKind, RunReport, RunSettings, StepReport};
use crate::BenchError;
use crate::arguments::MergeArguments;
use crate::status::ClusterUsage;

/// `sealdex bench merge`.
pub(crate) fn merge_report_files(arguments: &MergeArguments) -> Result<(), BenchError> {
    let mut merged: RunReport = read_json_file(&arguments.inputs[0])?;
    for path in &arguments.inputs[1..] {
        merged.merge_from(read_json_file(path)?).map_err(BenchError::for_file(path))?;
    }
    merged.publish_results(arguments.report.as_deref())
}

impl RunReport {
    /// Prints the summary and writes the report to `path`. Fails if an answer was wrong.
    pub fn publish_results(&self, path: Option<&std::path::Path>) -> Result<(), BenchError> {
        print_summary(self);
        if let Some(path) = path {
            write_json_file(path, self)?;
        }
        self.check.report_result()
    }
}

fn print_summary(report: &RunReport) {
    let RunReport { settings, partitions, steps, .. } = report;
    if partitions.len() < settings.partition_count as usize {
        println!("partitions {partitions:?} of {}", settings.partition_count);
    }
    if settings.searches_per_request > 1 {
        println!("each request has {} searches", settings.searches_per_request);
    }
    for step in steps {
        print_step(settings, step);
    }
    if settings.check_fraction < 1.0 {
        println!("the check covers a random fraction of {}", settings.check_fraction);
    }
}

/// Prints the CPU use over `seconds` and the size of the cluster.
pub(crate) fn print_usage(usage: &ClusterUsage, seconds: f64) {
    println!(
        "  cores: {:.2} in {} gateways (largest {} MiB), {:.2} in {} servers; {} segments, {} pending merges",
        usage.sum_gateway_cpu_seconds() / seconds,
        usage.gateway_cpu_seconds.len(),
        usage.largest_gateway_memory_bytes >> 20,
        usage.sum_server_cpu_seconds() / seconds,
        usage.servers.len(),
        usage.size.segment_count,
        usage.size.pending_merges,
    );
}

fn print_step(settings: &RunSettings, step: &StepReport) {
    let measurements = &step.measurements;
    let load = match step.load {
        Load::Rate(rate) => format!("{rate}/s"),
        Load::Concurrency(concurrency) => format!("concurrency {concurrency}"),
    };
    let efficiency = step.searches_per_cpu_second.map(|rate| format!(", {rate:.0} per CPU-second"));
    println!(
        "{} at {load}: {:.1} searches/s{}, {:.0} IDs each, start delay p99 {:.2} ms",
        format_name(settings.mix),
        step.searches_per_second,
        efficiency.unwrap_or_default(),
        measurements.returned_ids as f64 / step.count_searches().max(1) as f64,
        measurements.start_delays.compute_percentiles()[1],
    );
    for (kind, latencies) in &measurements.latencies {
        let [p50, p99, p999, max] = latencies.compute_percentiles();
        println!(
            "  {:<9} p50 {p50:.2}  p99 {p99:.2}  p99.9 {p999:.2}  max {max:.2} ms; {} ok, {} errors",
            match kind {
                RequestKind::Text(form) => format_name(form),
                RequestKind::Archive(class) => format_name(class),
                _ => format_name(kind),
            },
            latencies.count_successes(),
            latencies.error_count,
        );
    }
    for (category, group) in &measurements.errors {
        println!("  {} {category} errors, such as: {}", group.count, group.example);
    }
    if let Some(cost) = &step.search_cost {
        println!("  each search: {cost}");
    }
    if let Some(usage) = &step.usage {
        print_usage(usage, step.seconds);
        println!(
            "  busiest server: {:.2}x the mean CPU time, {:.2}x the mean reply bytes",
            usage.compute_imbalance(|server| server.cpu_seconds),
            usage.compute_imbalance(|server| server.search_reply_bytes as f64),
        );
    }
}

fn format_name(variant: impl Debug) -> String {
    format!("{variant:?}").to_lowercase()
}
