//! Whether updates arrive so fast that eager merges would cost more than the runs that they save.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use super::policy::MergeRatios;

/// Merges stay lazy for this long, which is three times the longest interval between seals.
const LAZY_PERIOD: Duration = Duration::from_secs(30);

/// When the tail last reached the size of a seal. All clients see that at about the same time.
#[derive(Default)]
pub(super) struct WriteLoad(Mutex<Option<Instant>>);

impl WriteLoad {
    pub fn record_large_tail(&self) {
        *self.0.lock() = Some(Instant::now());
    }

    pub fn is_high(&self) -> bool {
        self.0.lock().is_some_and(|time| time.elapsed() < LAZY_PERIOD)
    }

    pub fn get_merge_ratios(&self) -> MergeRatios {
        match self.is_high() {
            true => MergeRatios::LAZY,
            false => MergeRatios::EAGER,
        }
    }
}
