//! The verdict and statistics of one run.

use std::collections::BTreeMap;
use std::fmt;

use anyhow::Result;

use crate::checker::{Violation, ViolationKind, check_history};
use crate::cluster::Cluster;
use crate::history::{Operation, Outcome, RequestKind, write_history};
use crate::workload::Workload;

const PRINTED_VIOLATIONS_PER_KIND: usize = 10;
const PRINTED_ERROR_COUNT: usize = 40;

/// The result of checking one history.
#[derive(Debug, Default)]
pub struct Report {
    /// Every broken promise. Empty if the run passed.
    pub violations: Vec<Violation>,
    /// The number of injected faults, by name.
    pub fault_counts: BTreeMap<String, usize>,
    /// The number of complete rotations of the master key.
    pub rotation_count: u64,
    /// The number of faults that were injected during them.
    pub rotation_fault_count: usize,
    /// Each fault that this machine cannot inject, with the reason.
    pub skipped_faults: Vec<String>,
    /// Successful, refused and unknown requests of each kind.
    pub(crate) request_counts: BTreeMap<String, [usize; 3]>,
    /// Error messages without their digits, so that similar ones are counted together.
    error_counts: BTreeMap<String, usize>,
}

impl Report {
    /// Checks `history`. An error in `liveness` is one more violation.
    pub fn new(history: &[Operation], liveness: Result<()>) -> Self {
        let mut report = Self { violations: check_history(history), ..Self::default() };
        report.add_violations(
            ViolationKind::Liveness,
            liveness.err().map(|error| format!("{error:#}")),
        );
        for operation in
            history.iter().filter(|operation| operation.kind != RequestKind::PageSequence)
        {
            report.request_counts.entry(format!("{:?}", operation.kind)).or_default()
                [operation.outcome as usize] += 1;
            if let Some(error) = &operation.error {
                report.count_error(error);
            }
        }
        report
    }

    pub(crate) fn count_error(&mut self, error: &str) {
        let words =
            error.split_inclusive(|character: char| !character.is_alphanumeric()).enumerate();
        let pattern = words.filter(|(index, word)| *index == 0 || !word.contains(char::is_numeric));
        *self.error_counts.entry(pattern.map(|(_, word)| word).collect()).or_default() += 1;
    }

    /// Adds the report of a workload with other kinds of request.
    pub(crate) fn merge_report(&mut self, other: Self) {
        self.violations.extend(other.violations);
        self.request_counts.extend(other.request_counts);
        self.error_counts.extend(other.error_counts);
    }

    /// Returns the number of successful requests of `kind`, as the report names it.
    pub fn count_successes(&self, kind: &str) -> usize {
        self.request_counts.get(kind).map_or(0, |counts| counts[Outcome::Succeeded as usize])
    }

    /// Adds a violation of `kind` for each of `descriptions`.
    pub fn add_violations(
        &mut self,
        kind: ViolationKind,
        descriptions: impl IntoIterator<Item = String>,
    ) {
        self.violations
            .extend(descriptions.into_iter().map(|description| Violation { kind, description }));
    }
}

/// Stops `workload`, and checks its history and `cluster`. An error in `schedule_result` is a
/// liveness violation. After any violation, the cluster's files are kept with `history.json`.
pub async fn check_cluster(
    cluster: &mut Cluster,
    workload: Workload,
    schedule_result: Result<()>,
) -> Result<Report> {
    let (history, liveness) = match schedule_result {
        Ok(()) => workload.finish().await,
        Err(error) => (workload.into_history().await, Err(error)),
    };
    let mut report = Report::new(&history, liveness);
    report.add_violations(ViolationKind::Plaintext, cluster.find_leaks());
    report.add_violations(ViolationKind::Crash, cluster.find_crashes());
    if !report.violations.is_empty() {
        cluster.keep_files();
        write_history(&cluster.get_deployment_directory().join("history.json"), &history)?;
    }
    Ok(report)
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "{:<20}{:>10}{:>10}{:>10}",
            "request", "succeeded", "refused", "unknown"
        )?;
        for (kind, [succeeded, refused, unknown]) in &self.request_counts {
            writeln!(formatter, "{kind:<20}{succeeded:>10}{refused:>10}{unknown:>10}")?;
        }
        let mut errors =
            Vec::from_iter(self.error_counts.iter().map(|(message, count)| (count, message)));
        errors.sort();
        for (count, message) in errors.iter().rev().take(PRINTED_ERROR_COUNT) {
            writeln!(formatter, "error, {count} times: {message}")?;
        }
        for (name, count) in &self.fault_counts {
            writeln!(formatter, "fault {name}: {count}")?;
        }
        if self.rotation_count > 0 {
            let Self { rotation_count, rotation_fault_count, .. } = self;
            writeln!(
                formatter,
                "{rotation_count} key rotations, {rotation_fault_count} faults during them"
            )?;
        }
        for reason in &self.skipped_faults {
            writeln!(formatter, "SKIPPED {reason}")?;
        }
        let mut printed_counts = BTreeMap::<u8, usize>::new();
        for violation in self.violations.iter().rev() {
            let count = printed_counts.entry(violation.kind as u8).or_default();
            *count += 1;
            if *count <= PRINTED_VIOLATIONS_PER_KIND {
                writeln!(formatter, "VIOLATION {violation}")?;
            }
        }
        write!(
            formatter,
            "{} successful operations checked, {} faults injected, {} violations",
            self.request_counts
                .values()
                .map(|counts| counts[Outcome::Succeeded as usize])
                .sum::<usize>(),
            self.fault_counts.values().sum::<usize>(),
            self.violations.len(),
        )
    }
}
