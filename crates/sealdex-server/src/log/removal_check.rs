//! The leader's record of the objects that gateways have checked for a pending removal.
//!
//! The catalog lists a fragment until someone finds it damaged. A removal takes away the redundancy
//! that covered such damage, so it finishes only after gateways have read the remaining fragments.

use parking_lot::Mutex;
use sealdex_protocol::removal::{ObjectRanges, Removal};

/// A new leader starts empty, and gateways repeat their reports to it.
#[derive(Default)]
pub(super) struct RemovalCheck(Mutex<Option<((u64, Removal), ObjectRanges)>>);

impl RemovalCheck {
    /// Adds `ranges` to those that were checked for `removal` in `term`, and returns all of them.
    pub fn add_ranges(&self, term: u64, removal: Removal, ranges: ObjectRanges) -> ObjectRanges {
        let mut record = self.0.lock();
        let key = (term, removal);
        record.take_if(|(recorded_key, _)| *recorded_key != key);
        let (_, checked) = record.get_or_insert((key, ObjectRanges::NONE));
        *checked = checked.union(ranges);
        *checked
    }

    pub fn clear(&self) {
        *self.0.lock() = None;
    }
}
