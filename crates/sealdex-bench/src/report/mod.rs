//! The report of `sealdex bench run`, and the merge of the reports of several partitions.

mod cost;
mod file;
mod latency;
mod summary;

use std::collections::{BTreeMap, BTreeSet};

use cost::SearchCost;
pub(crate) use file::{read_json_file, write_json_file};
pub(crate) use latency::Latencies;
use serde::{Deserialize, Serialize};
pub(crate) use summary::{merge_report_files, print_usage};

use crate::arguments::{ArchiveOptions, Background, Mix};
use crate::check::CheckSummary;
use crate::status::ClusterUsage;
use crate::workload::TextForm;
use crate::workload::archive::ArchiveClass;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct RunReport {
    pub settings: RunSettings,
    /// The indexes of the partitions that this report covers.
    pub partitions: BTreeSet<u32>,
    pub steps: Vec<StepReport>,
    pub check: CheckSummary,
}

/// The parameters that all partitions of a run share.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct RunSettings {
    pub mix: Mix,
    #[serde(default)]
    pub archive: ArchiveOptions,
    pub seed: u64,
    pub searches_per_request: usize,
    pub update_rate: u32,
    pub content_bytes: usize,
    pub background: Vec<Background>,
    pub check_fraction: f64,
    pub partition_count: u32,
}

/// How searches are issued in one step.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Load {
    /// Open loop: searches a second over all partitions.
    Rate(f64),
    /// Closed loop: concurrent searches in each partition.
    Concurrency(usize),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum RequestKind {
    /// Every search of the mix. Each is also recorded under its own kind.
    Search,
    Firm,
    Common,
    Real,
    /// A `day` search with a client.
    Narrow,
    /// A `day` search without one.
    Broad,
    Commonest,
    /// An `archive` conjunction that is sorted by relevance.
    Ranked,
    Update,
    Compact,
    Import,
    Batch,
    /// Reported under the name of its form.
    #[serde(untagged)]
    Text(TextForm),
    /// Reported under the name of its class.
    #[serde(untagged)]
    Archive(ArchiveClass),
}

pub(crate) type LatenciesByKind = BTreeMap<RequestKind, Latencies>;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct StepReport {
    pub load: Load,
    /// From the end of the warm-up until the last search completed.
    pub seconds: f64,
    pub searches_per_second: f64,
    /// `None` unless the report covers every partition and the CPU time of every process.
    pub searches_per_cpu_second: Option<f64>,
    /// `None` in the same cases, and without searches.
    pub search_cost: Option<SearchCost>,
    pub measurements: Measurements,
    /// `None` if `GET /v1/status` failed.
    pub usage: Option<ClusterUsage>,
}

/// What the load generator observed in one step.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Measurements {
    pub latencies: LatenciesByKind,
    /// By the Unix second of the scheduled start.
    pub timeline: BTreeMap<u64, LatenciesByKind>,
    /// How late the load generator started searches. Their latencies include this.
    pub start_delays: Latencies,
    /// IDs returned by the searches of the mix.
    pub returned_ids: u64,
    /// By error category.
    pub errors: BTreeMap<String, ErrorGroup>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct ErrorGroup {
    pub count: u64,
    pub example: String,
}

impl RunReport {
    fn merge_from(&mut self, other: Self) -> Result<(), &'static str> {
        let list_loads =
            |report: &Self| report.steps.iter().map(|step| step.load).collect::<Vec<_>>();
        if self.settings != other.settings || list_loads(self) != list_loads(&other) {
            return Err("the settings or steps differ from those of the first report");
        }
        if !self.partitions.is_disjoint(&other.partitions) {
            return Err("an earlier report covers the same partition");
        }
        self.partitions.extend(other.partitions);
        self.check.merge_from(other.check);
        for (step, other_step) in self.steps.iter_mut().zip(other.steps) {
            step.merge_from(other_step);
            step.update_rates(self.partitions.len() == self.settings.partition_count as usize);
        }
        Ok(())
    }
}

impl StepReport {
    pub fn count_searches(&self) -> u64 {
        self.measurements.latencies.get(&RequestKind::Search).map_or(0, Latencies::count_successes)
    }

    /// Recomputes `searches_per_second`, `searches_per_cpu_second` and `search_cost`.
    pub fn update_rates(&mut self, has_every_partition: bool) {
        let search_count = self.count_searches() as f64;
        let cpu_seconds = self.usage.as_ref().and_then(ClusterUsage::sum_cpu_seconds);
        self.searches_per_second = search_count / self.seconds;
        self.searches_per_cpu_second =
            cpu_seconds.filter(|_| has_every_partition).map(|seconds| search_count / seconds);
        let is_complete = self.searches_per_cpu_second.is_some() && search_count > 0.0;
        let usage = self.usage.as_ref().filter(|_| is_complete);
        self.search_cost = usage.map(|usage| SearchCost::new(usage, search_count));
    }

    fn merge_from(&mut self, other: Self) {
        self.seconds = self.seconds.max(other.seconds);
        self.measurements.merge_from(other.measurements);
        // Partitions observe the same servers, but possibly different gateways.
        self.usage = self.usage.take().zip(other.usage).map(|(mut usage, other_usage)| {
            usage.gateway_cpu_seconds.extend(other_usage.gateway_cpu_seconds);
            usage.gateway_counters.extend(other_usage.gateway_counters);
            usage
        });
    }
}

impl Measurements {
    pub fn add_errors(&mut self, category: String, count: u64, example: String) {
        self.errors.entry(category).or_insert(ErrorGroup { count: 0, example }).count += count;
    }

    fn merge_from(&mut self, other: Self) {
        merge_latencies(&mut self.latencies, other.latencies);
        for (second, latencies) in other.timeline {
            merge_latencies(self.timeline.entry(second).or_default(), latencies);
        }
        self.start_delays.merge_from(&other.start_delays);
        self.returned_ids += other.returned_ids;
        for (category, group) in other.errors {
            self.add_errors(category, group.count, group.example);
        }
    }
}

fn merge_latencies(target: &mut LatenciesByKind, source: LatenciesByKind) {
    for (kind, latencies) in source {
        target.entry(kind).or_default().merge_from(&latencies);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_form_is_a_plain_key_in_a_report() {
        let counts =
            BTreeMap::from([(RequestKind::Firm, 1), (RequestKind::Text(TextForm::Rare), 2)]);
        let json = serde_json::to_string(&counts).unwrap();
        assert_eq!(json, r#"{"firm":1,"rare":2}"#);
        assert_eq!(serde_json::from_str::<BTreeMap<_, _>>(&json).unwrap(), counts);
    }
}
