//! When the leader's periodic duties run.

use std::time::Duration;

pub(super) const DUTY_INTERVAL: Duration = Duration::from_millis(100);
