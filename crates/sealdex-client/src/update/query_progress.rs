//! Follows what the other attempts of a change by query have done, so that no document changes twice.

use std::ops::RangeInclusive;

use sealdex_scheme::keys::DocumentHash;

use crate::attempt::step_record::{StepRecord, get_step_prefix};
use crate::attempt::{Attempt, LoggedStep};
use crate::{Client, Result};

/// The steps that other attempts with the same idempotency key have applied.
pub(super) struct QueryProgress {
    client: Client,
    step: Attempt,
    steps: Vec<LoggedStep>,
    /// The log was read up to this index.
    read_index: Option<u64>,
}

impl QueryProgress {
    pub fn new(client: Client, step: Attempt) -> Self {
        Self { client, step, steps: Vec::new(), read_index: None }
    }

    /// Adds the steps that the replica has gained. An error changes nothing.
    pub async fn read_new_steps(&mut self) -> Result<()> {
        let (steps, read_index) = self.step.list_other_steps(self.read_index).await?;
        let mut applied = Vec::new();
        for step in steps {
            if !self.client.is_update_refused(step.index).await? {
                applied.push(step);
            }
        }
        self.steps.extend(applied);
        self.read_index = Some(read_index);
        Ok(())
    }

    fn iter_records(&self) -> impl Iterator<Item = &StepRecord> {
        self.steps.iter().map(|step| &step.record)
    }

    /// Returns those of the ascending `hashes` that no step has dealt with.
    pub fn list_remaining(&self, hashes: &[DocumentHash]) -> Vec<DocumentHash> {
        let get_range = |record: &StepRecord| match record.follows_earlier_matches {
            true => 0..=record.last_prefix,
            false => record.first_prefix..=record.last_prefix,
        };
        list_uncovered(hashes, self.iter_records().map(get_range))
    }

    /// Returns the matches of the steps, plus those of the ascending `hashes` that are in no step.
    pub fn count_matches(&self, hashes: &[DocumentHash]) -> u64 {
        let ranges = self.iter_records().map(|record| record.first_prefix..=record.last_prefix);
        let counts = self.iter_records().map(|record| u64::from(record.match_count));
        counts.sum::<u64>() + list_uncovered(hashes, ranges).len() as u64
    }

    /// Returns bounds on how many documents the steps had changed when this attempt searched.
    /// The upper one counts all their changes.
    pub fn count_changes(&self) -> RangeInclusive<u64> {
        let get_count = |step: &LoggedStep| u64::from(step.record.change_count);
        let earlier = self.steps.iter().filter(|step| !step.is_concurrent);
        earlier.map(get_count).sum()..=self.steps.iter().map(get_count).sum()
    }
}

/// Returns those of the ascending `hashes` whose prefix is in none of `ranges`.
fn list_uncovered(
    hashes: &[DocumentHash],
    ranges: impl Iterator<Item = RangeInclusive<u64>>,
) -> Vec<DocumentHash> {
    let mut is_covered = vec![false; hashes.len()];
    for range in ranges {
        let start = hashes.partition_point(|&hash| get_step_prefix(hash) < *range.start());
        let end = hashes.partition_point(|&hash| get_step_prefix(hash) <= *range.end());
        is_covered[start..end].fill(true);
    }
    hashes
        .iter()
        .zip(is_covered)
        .filter(|(_, is_covered)| !is_covered)
        .map(|(&hash, _)| hash)
        .collect()
}
