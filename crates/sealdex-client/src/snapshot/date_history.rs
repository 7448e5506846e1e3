//! The dates that recently replaced versions had. A page in date order leaves out a document that an
//! earlier page may have listed under such a date.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use fixedbitset::FixedBitSet;
use foldhash::HashMap;
use sealdex_protocol::RunId;
use sealdex_scheme::keys::{DocumentHash, LookupKeys};
use sealdex_text::DocumentDate;

use super::catalog::CatalogView;
use super::run_table::get_hash_prefix;
use super::updates::{LatestVersions, LoggedUpdate};

/// 8 MiB.
const MAX_ENTRIES: usize = 1 << 18;
const MAX_SKIPPED_RANGES: usize = 4096;

/// The document with `hash` had `date` at most until the update at `index`.
struct Entry {
    index: u64,
    hash: DocumentHash,
    date: DocumentDate,
}

#[derive(Default)]
pub(crate) struct DateHistory {
    /// `entries` has every change of a date that follows this index.
    start_index: u64,
    entries: VecDeque<Entry>,
    /// The indexes that snapshots have skipped. Their entries have the end of the range as `index`.
    skipped_ranges: VecDeque<Range<u64>>,
}

impl DateHistory {
    /// Returns each date that a document lost after `index`, and whether those are all.
    pub fn list_former_dates(&self, index: u64) -> (Vec<(DocumentHash, DocumentDate)>, bool) {
        let skipped = self.skipped_ranges.iter().find(|range| range.contains(&index));
        let last_index = skipped.map_or(index, |range| range.end);
        let start = self.entries.partition_point(|entry| entry.index <= last_index);
        let dates = self.entries.range(start..).map(|entry| (entry.hash, entry.date));
        (dates.collect(), index >= self.start_index && skipped.is_none())
    }

    /// Adds the versions that a seal or an import may have replaced at the `skipped` indexes, whose
    /// updates are unknown. `hidden` and `tail` are those of the snapshot with the `old` catalog.
    pub(super) fn add_skipped_changes(
        &mut self,
        keys: &LookupKeys,
        skipped: Range<u64>,
        [old, new]: [&CatalogView; 2],
        hidden: &[Arc<FixedBitSet>],
        tail: &LatestVersions,
    ) {
        let index = skipped.end;
        // A merge leaves no trace of the versions that were replaced before it.
        let added_count = new.runs.len().saturating_sub(old.runs.len()).max(1);
        if skipped.start <= 1 || new.source.version - old.source.version > added_count as u64 {
            return self.mark_gap(index);
        }
        for (run, hidden) in old.runs.iter().zip(hidden) {
            let Some(later) = new.get_run(run.run.id) else { return self.mark_gap(index) };
            let replaced_count = later.deleted.difference_count(hidden);
            if replaced_count > MAX_ENTRIES || replaced_count > 0 && !run.is_loaded() {
                return self.mark_gap(index);
            }
            for ordinal in later.deleted.difference(hidden) {
                let table = run.get_table();
                if let Some(date) = table.get_date(ordinal as u32) {
                    let hash = keys.hash_document_id(table.get_id(ordinal as u32));
                    self.push_entry(Entry { index, hash, date });
                }
            }
        }
        for (&hash, (_, record)) in &tail.0 {
            if let Some(date) = record.as_ref().and_then(|record| record.get_date()) {
                self.push_entry(Entry { index, hash, date });
            }
        }
        if self.skipped_ranges.len() == MAX_SKIPPED_RANGES
            && let Some(oldest) = self.skipped_ranges.pop_front()
        {
            self.mark_gap(oldest.end);
        }
        self.skipped_ranges.push_back(skipped);
    }

    /// Notes that some changes up to `index` are unknown.
    fn mark_gap(&mut self, index: u64) {
        self.start_index = self.start_index.max(index);
    }

    /// Adds `updates`. The versions that they replace are in `tail`, or else among the `superseded`
    /// ordinals of `catalog`.
    pub(super) fn add_updates(
        &mut self,
        updates: &[(u64, LoggedUpdate)],
        tail: &LatestVersions,
        catalog: &CatalogView,
        superseded: &[(RunId, u32)],
    ) {
        let Some(&(last_index, _)) = updates.last() else { return };
        let mut sealed_dates = HashMap::default();
        for &(run, ordinal) in superseded {
            match catalog.get_run(run) {
                Some(run) if run.is_loaded() => {
                    let table = run.get_table();
                    let date = table.get_date(ordinal);
                    sealed_dates.extend(date.map(|date| (table.get_hash_prefix(ordinal), date)));
                }
                Some(_) => self.mark_gap(last_index),
                None => {}
            }
        }
        let mut new_dates = HashMap::default();
        for &(index, ref update) in updates {
            for operation in &update.operations {
                let hash = operation.get_hash();
                let date = operation.record.as_ref().and_then(|record| record.get_date());
                let former =
                    new_dates.insert(hash, date).unwrap_or_else(|| match tail.0.get(&hash) {
                        Some((_, record)) => record.as_ref()?.get_date(),
                        None => sealed_dates.get(&get_hash_prefix(hash)).copied(),
                    });
                if let Some(former) = former.filter(|&former| Some(former) != date) {
                    self.push_entry(Entry { index, hash, date: former });
                }
            }
        }
    }

    fn push_entry(&mut self, entry: Entry) {
        if self.entries.len() == MAX_ENTRIES
            && let Some(oldest) = self.entries.pop_front()
        {
            self.mark_gap(oldest.index);
        }
        self.entries.push_back(entry);
    }
}
