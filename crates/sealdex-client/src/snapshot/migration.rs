//! What a snapshot still has of earlier releases.

use std::sync::atomic::{AtomicU64, Ordering};

use sealdex_text::ANALYZER_VERSION;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct MigrationState {
    /// No text or file has an earlier analysis. Those that have this one may have been replaced since.
    pub min_analyzer_version: u8,
    /// Whether the index of some run lacks terms that the current record format derives from labels.
    pub has_previous_runs: bool,
}

impl MigrationState {
    pub const COMPLETE: Self =
        Self { min_analyzer_version: ANALYZER_VERSION, has_previous_runs: false };
    /// What suffices under this state suffices under every other.
    pub const UNKNOWN: Self = Self { min_analyzer_version: 0, has_previous_runs: true };
}

impl Default for MigrationState {
    fn default() -> Self {
        Self::COMPLETE
    }
}

/// A [`MigrationState`] with the number of its changes. If two readings are equal, every snapshot
/// between them had that state.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct MigrationEpoch(u64);

impl MigrationEpoch {
    const COUNT_SHIFT: u32 = u8::BITS + 1;

    fn new(change_count: u64, state: MigrationState) -> Self {
        let flag = u64::from(state.has_previous_runs) << u8::BITS;
        Self(change_count << Self::COUNT_SHIFT | flag | u64::from(state.min_analyzer_version))
    }

    pub fn get_state(self) -> MigrationState {
        let has_previous_runs = self.0 >> u8::BITS & 1 == 1;
        MigrationState { min_analyzer_version: self.0 as u8, has_previous_runs }
    }
}

/// Lets every search read the epoch without a lock.
pub(super) struct MigrationTracker(AtomicU64);

impl Default for MigrationTracker {
    fn default() -> Self {
        Self(MigrationEpoch::new(0, MigrationState::COMPLETE).0.into())
    }
}

impl MigrationTracker {
    pub fn get_epoch(&self) -> MigrationEpoch {
        MigrationEpoch(self.0.load(Ordering::Acquire))
    }

    /// The caller holds the snapshot's write lock.
    pub fn record_state(&self, state: MigrationState) {
        let epoch = self.get_epoch();
        if epoch.get_state() != state {
            let change_count = (epoch.0 >> MigrationEpoch::COUNT_SHIFT) + 1;
            self.0.store(MigrationEpoch::new(change_count, state).0, Ordering::Release);
        }
    }
}
