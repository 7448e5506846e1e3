//! When each document got its date. Tables store that, so that a page in date order can leave out what
//! an earlier page may have listed under another date.

use foldhash::HashMap;
use sealdex_scheme::keys::DocumentHash;
use sealdex_text::DocumentDate;

use super::updates::LoggedUpdate;

/// A document has existed with one date, or without any, at least since this update or import.
/// The lowest bit tells a catalog version from a log index.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct DateStamp(pub(super) u64);

impl DateStamp {
    /// Stands for the version at which the run of the document is published.
    pub const PUBLICATION: Self = Self::from_import(0);

    pub const fn from_update(index: u64) -> Self {
        Self(index << 1)
    }

    pub const fn from_import(version: u64) -> Self {
        Self(version << 1 | 1)
    }

    /// Whether the snapshot at `index`, with the catalog `version`, precedes the stamp.
    pub fn follows_snapshot(self, index: u64, version: u64) -> bool {
        self.0 >> 1 > if self.0 & 1 == 0 { index } else { version }
    }
}

/// The date and the stamp of a document's live version in a run.
pub(crate) type StampedDate = (Option<DocumentDate>, DateStamp);

/// For each document of some updates, what they do to its date.
#[derive(Default)]
pub(crate) struct UpdatedDates(HashMap<DocumentHash, UpdatedDate>);

struct UpdatedDate {
    /// `None` after a delete.
    date: Option<Option<DocumentDate>>,
    /// The update since which the document has `date`.
    index: u64,
    /// If that is its first one, the catalog version that its writer saw. It may then have kept the
    /// date of a version in a run.
    resolved_version: Option<u64>,
}

impl UpdatedDates {
    /// `updates` ascend by index.
    pub fn new(updates: &[(u64, LoggedUpdate)]) -> Self {
        let mut dates = HashMap::default();
        for &(index, ref update) in updates {
            for operation in &update.operations {
                let date = operation.record.as_ref().map(|record| record.get_date());
                let first =
                    UpdatedDate { date, index, resolved_version: Some(update.resolved_version) };
                let updated = dates.entry(operation.get_hash()).or_insert(first);
                if updated.date != date {
                    *updated = UpdatedDate { date, index, resolved_version: None };
                }
            }
        }
        Self(dates)
    }

    /// Returns the stamp of a version with `hash` and `date` that replaces the `former` one in a
    /// run. Without an update, it is imported or merged.
    pub fn get_stamp(
        &self,
        hash: DocumentHash,
        date: Option<DocumentDate>,
        former: Option<StampedDate>,
    ) -> DateStamp {
        let updated = self.0.get(&hash);
        // The update overrides the version of a later import, which therefore never was visible.
        // A writer that could not read the catalog has logged version 0.
        let was_visible = |stamp: DateStamp| {
            updated.is_none_or(|updated| {
                updated.resolved_version.is_some_and(|version| {
                    version == 0 || !stamp.follows_snapshot(u64::MAX, version)
                })
            })
        };
        let kept = former.filter(|&(former_date, stamp)| former_date == date && was_visible(stamp));
        match (kept, updated) {
            (Some((_, stamp)), _) => stamp,
            (None, Some(updated)) => DateStamp::from_update(updated.index),
            (None, None) => DateStamp::PUBLICATION,
        }
    }
}
