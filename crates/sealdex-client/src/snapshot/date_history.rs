//! The dates that recently replaced versions had. A page in date order leaves out a document that an
//! earlier page may have listed under such a date.

use std::collections::VecDeque;
use std::ops::Range;

use sealdex_scheme::keys::DocumentHash;
use sealdex_text::DocumentDate;

/// 8 MiB.
pub(super) const MAX_ENTRIES: usize = 1 << 18;
const MAX_IMPORT_RANGES: usize = 4096;

/// The document with `hash` had `date` at most until the update at `index`.
pub(super) struct Entry {
    pub index: u64,
    pub hash: DocumentHash,
    pub date: DocumentDate,
}

/// What one snapshot adds to the history.
#[derive(Default)]
pub(super) struct DateChanges {
    /// In ascending order of index.
    pub entries: Vec<Entry>,
    /// The indexes at which an import may have replaced a date.
    pub import_range: Option<Range<u64>>,
    /// Whether `entries` may lack a change.
    pub has_gap: bool,
}

#[derive(Default)]
pub(crate) struct DateHistory {
    /// `entries` has every change of a date that follows this index.
    start_index: u64,
    entries: VecDeque<Entry>,
    /// The indexes among which an import has replaced dates. Their entries have the end of the range as `index`.
    import_ranges: VecDeque<Range<u64>>,
}

impl DateHistory {
    /// Returns each date that a document lost after `index`, and whether those are all.
    pub fn list_former_dates(&self, index: u64) -> (Vec<(DocumentHash, DocumentDate)>, bool) {
        let skipped = self.import_ranges.iter().find(|range| range.contains(&index));
        let last_index = skipped.map_or(index, |range| range.end);
        let start = self.entries.partition_point(|entry| entry.index <= last_index);
        let dates = self.entries.range(start..).map(|entry| (entry.hash, entry.date));
        (dates.collect(), index >= self.start_index && skipped.is_none())
    }

    /// Adds the `changes` that lead to the snapshot at `index`.
    pub(super) fn add_changes(&mut self, index: u64, changes: DateChanges) {
        if changes.has_gap {
            self.mark_gap(index);
        }
        changes.entries.into_iter().for_each(|entry| self.push_entry(entry));
        self.import_ranges.extend(changes.import_range);
        if self.import_ranges.len() > MAX_IMPORT_RANGES
            && let Some(oldest) = self.import_ranges.pop_front()
        {
            self.mark_gap(oldest.end);
        }
    }

    /// Notes that some changes up to `index` are unknown.
    fn mark_gap(&mut self, index: u64) {
        self.start_index = self.start_index.max(index);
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
