//! When each document got its date. Tables store that, so that a page in date order can leave out what
//! an earlier page may have listed under another date.

use itertools::Itertools;
use rpds::HashTrieMapSync;
use sealdex_scheme::keys::DocumentHash;
use sealdex_text::DocumentDate;

use super::updates::LoggedUpdate;

/// A document has existed with one date, or without any, since the update at a log `index` or the
/// import at a catalog `version`, whichever was first. No gateway knows the order of the two, so a
/// stamp keeps both.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct DateStamp {
    pub index: u64,
    pub version: u64,
}

impl DateStamp {
    /// The `index` without an update, and the `version` without an import.
    const ABSENT: u64 = u64::MAX;
    /// Stands for the version at which the run of the document is published.
    pub const PUBLICATION: Self = Self { index: Self::ABSENT, version: Self::ABSENT };

    pub const fn from_import(version: u64) -> Self {
        Self { index: Self::ABSENT, version }
    }

    /// Whether the snapshot at `index`, with the catalog `version`, precedes the stamp.
    pub fn follows_snapshot(self, index: u64, version: u64) -> bool {
        self.index > index && self.version > version
    }

    /// Returns the values of a table's two columns, in which 0 means absent.
    pub(super) fn to_columns(self) -> [u64; 2] {
        [self.index, self.version].map(|value| value.wrapping_add(1))
    }

    pub(super) fn from_columns(values: [u64; 2]) -> Self {
        let [index, version] = values.map(|value| value.wrapping_sub(1));
        Self { index, version }
    }
}

/// The date and the stamp of a document's live version in a run.
pub(crate) type StampedDate = (Option<DocumentDate>, DateStamp);

/// For each document of some updates, what they do to its date. A clone takes constant time.
#[derive(Clone, Default)]
pub(crate) struct UpdatedDates(HashTrieMapSync<DocumentHash, UpdatedDate>);

#[derive(Clone)]
struct UpdatedDate {
    /// `None` after a delete.
    date: Option<Option<DocumentDate>>,
    /// The update since which the document has `date`.
    index: u64,
    /// Whether that is its first one, so that it may have kept the date of a version in a run.
    is_first: bool,
}

impl UpdatedDates {
    /// `updates` ascend by index.
    pub fn new(updates: &[(u64, LoggedUpdate)]) -> Self {
        let mut dates = Self::default();
        updates.iter().for_each(|(index, update)| dates.apply_update(*index, update));
        dates
    }

    /// `index` is above that of each earlier update.
    pub(super) fn apply_update(&mut self, index: u64, update: &LoggedUpdate) {
        // No snapshot has the state between two operations of an update.
        for operation in update.operations.iter().rev().unique_by(|last| last.get_hash()) {
            let date = operation.record.as_ref().map(|record| record.upgrade().get_date());
            let previous = self.0.get(&operation.get_hash());
            if previous.is_none_or(|previous| previous.date != date) {
                let updated = UpdatedDate { date, index, is_first: previous.is_none() };
                self.0.insert_mut(operation.get_hash(), updated);
            }
        }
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
        let may_keep_date = updated.is_none_or(|updated| updated.is_first);
        let kept = former.filter(|&(former_date, _)| may_keep_date && former_date == date);
        let stamp = kept.map_or(DateStamp::PUBLICATION, |(_, stamp)| stamp);
        // The import of `former` may follow the update, which overrides it.
        let index = updated.map_or(stamp.index, |updated| updated.index.min(stamp.index));
        DateStamp { index, ..stamp }
    }
}
