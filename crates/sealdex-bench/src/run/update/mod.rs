//! The updates of a run. Partition 0 sends them; the other partitions follow its progress.
//!
//! The writer reserves sequence numbers in the cluster's [`ModelState`](crate::state::ModelState)
//! before it uses them. So another machine can bound when each update applied without comparing
//! clocks, and the next run can complete the updates of one that was interrupted.

mod tracker;
mod writer;

use std::time::Duration;

pub(crate) use tracker::UpdateTracker;
pub(super) use writer::{UpdateWriter, complete_reserved_updates};

/// How often the model's state is written by the writer and read by the other partitions.
const STATE_INTERVAL: Duration = Duration::from_millis(500);
