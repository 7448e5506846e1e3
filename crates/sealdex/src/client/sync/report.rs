//! The progress, the problems and the summary of `sealdex add`.

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use indicatif::{HumanBytes, ProgressBar};

use crate::client::output::{
    escape_text, format_count, format_value, start_progress, write_output,
};

/// Time between progress lines when standard error is not a terminal.
const LOG_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub(super) enum Outcome {
    Added {
        length: u64,
        warning: Option<String>,
        labels: Vec<String>,
    },
    Unchanged,
    Relabeled {
        labels: Vec<String>,
    },
    Moved {
        old_id: String,
        labels: Vec<String>,
    },
    /// Someone has deleted the document of the file or of its bytes, or has passed `--skip`.
    PreviouslyDeleted,
    Vanished {
        reason: &'static str,
    },
    Deleted,
}

pub(super) struct Report {
    pub progress: ProgressBar,
    last_log_time: Instant,
    counts: Counts,
    failed_paths: HashSet<PathBuf>,
    /// Whether the files are listed a second time, so that only changes are reported.
    pub is_second_listing: bool,
    is_dry_run: bool,
}

#[derive(Default)]
struct Counts {
    added: u64,
    added_bytes: u64,
    warnings: u64,
    unchanged: u64,
    relabeled: u64,
    moved: u64,
    previously_deleted: u64,
    vanished: u64,
    deleted: u64,
}

impl Report {
    pub fn new(is_dry_run: bool) -> Self {
        Self {
            progress: start_progress(Some(0)),
            last_log_time: Instant::now(),
            counts: Counts::default(),
            failed_paths: HashSet::new(),
            is_second_listing: false,
            is_dry_run,
        }
    }

    pub fn record_outcome(&mut self, path: &Path, outcome: Outcome) {
        match outcome {
            Outcome::Unchanged | Outcome::PreviouslyDeleted if self.is_second_listing => {}
            Outcome::Added { length, warning, labels } => {
                self.print_planned_change("add", path, &labels);
                self.counts.added += 1;
                self.counts.added_bytes += length;
                self.counts.warnings += u64::from(warning.is_some());
                warning.inspect(|warning| self.print_problem("warning", path, warning));
            }
            Outcome::Unchanged => self.counts.unchanged += 1,
            Outcome::Relabeled { labels } => {
                self.print_planned_change("relabel", path, &labels);
                self.counts.relabeled += 1;
            }
            Outcome::Moved { old_id, labels } => {
                let action = format!("move {} to", escape_text(&old_id));
                self.print_planned_change(&action, path, &labels);
                self.counts.moved += 1;
            }
            Outcome::PreviouslyDeleted => {
                self.counts.previously_deleted += 1;
                let reason = "its document was deleted; `add` without --sync stores it again";
                self.print_problem("skipped", path, reason);
            }
            Outcome::Vanished { reason } => {
                self.counts.vanished += 1;
                self.print_problem("vanished", path, &format!("its document stays; {reason}"));
            }
            Outcome::Deleted if self.is_dry_run => {
                self.counts.deleted += 1;
                self.print_planned_change("delete", path, &[]);
            }
            Outcome::Deleted => {
                self.counts.deleted += 1;
                self.print_problem("deleted", path, "its file has vanished");
            }
        }
        self.progress.set_message(format!("{} added", format_count(self.counts.added, "file")));
        if self.progress.is_hidden() && self.last_log_time.elapsed() >= LOG_INTERVAL {
            self.last_log_time = Instant::now();
            eprintln!("{:.0?}: {}", self.progress.elapsed(), self.progress.message());
        }
    }

    pub fn record_failure(&mut self, path: &Path, reason: &dyn std::fmt::Display) {
        if self.failed_paths.insert(path.to_owned()) {
            self.print_problem("failed", path, &format!("{reason:#}"));
        }
    }

    pub fn has_failed(&self, path: &Path) -> bool {
        self.failed_paths.contains(path)
    }

    pub fn get_added_count(&self) -> u64 {
        self.counts.added
    }

    pub fn get_moved_count(&self) -> usize {
        self.counts.moved as usize
    }

    fn print_planned_change(&self, action: &str, path: &Path, labels: &[String]) {
        if self.is_dry_run {
            let mut line = format!("would {action}: {}", escape_text(&path.to_string_lossy()));
            if !labels.is_empty() {
                line += &format!(" ({})", format_value(&labels.into()));
            }
            self.progress.suspend(|| println!("{line}"));
        }
    }

    pub fn print_problem(&self, severity: &str, path: &Path, reason: &str) {
        let path = path.to_string_lossy();
        self.progress
            .suspend(|| eprintln!("{severity}: {}: {}", escape_text(&path), escape_text(reason)));
    }

    pub fn print_summary(&self) -> Result<()> {
        self.progress.finish_and_clear();
        let [added, relabeled, deleted] = match self.is_dry_run {
            true => ["Dry run: would add", "Would change only the labels of ", "Would delete "],
            false => ["Added", "Changed only the labels of ", "Deleted "],
        };
        let moved = if self.is_dry_run { "Would move " } else { "Moved " };
        let mut summary = format!(
            "{added} {} ({}) in {:.1?}.",
            format_count(self.counts.added, "file"),
            HumanBytes(self.counts.added_bytes),
            self.progress.elapsed()
        );
        for (count, start, noun, end) in [
            (
                self.counts.warnings,
                "The text of ",
                "file",
                " is missing or incomplete in the index",
            ),
            (self.counts.unchanged, "Skipped ", "unchanged file", ""),
            (self.counts.relabeled, relabeled, "file", ""),
            (self.counts.moved, moved, "document", ""),
            (self.counts.previously_deleted, "Skipped ", "file", " whose document was deleted"),
            (self.counts.vanished, "", "file", " vanished"),
            (self.counts.deleted, deleted, "vanished file", ""),
        ] {
            if count > 0 {
                summary += &format!(" {start}{}{end}.", format_count(count, noun));
            }
        }
        let output_result = write_output(summary + "\n");
        ensure!(
            self.failed_paths.is_empty(),
            "{} could not be added\nhint: see the lines above; `add --sync` repeats only what is missing",
            format_count(self.failed_paths.len() as u64, "file")
        );
        output_result
    }
}
