//! What a client keeps between the attempts of a download. No I/O.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sealdex_protocol::chain::{Digest, LogState};
use tokio::time::Instant;

use crate::tasks::OPERATION_TIMEOUT;

pub(super) const DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Downloads {
    /// The first attempt since the last success.
    start_time: Mutex<Option<Instant>>,
    /// Lets the barriers that waited for the last download end.
    end_time: Mutex<Option<Instant>>,
    /// The last state and its hash, until the replica has it. A barrier may need a newer reply of the leader first.
    pub last_state: Mutex<Option<(Arc<LogState>, Digest)>>,
}

impl Downloads {
    pub fn record_attempt(&self) {
        self.start_time.lock().get_or_insert_with(Instant::now);
    }

    pub fn record_success(&self) {
        *self.end_time.lock() = Some(Instant::now());
        self.start_time.lock().take();
    }

    /// Whether a download explains why the leader's replies do not reach the replica.
    pub fn is_in_progress(&self) -> bool {
        self.start_time.lock().is_some_and(|time| time.elapsed() < DOWNLOAD_TIMEOUT)
            || self.end_time.lock().is_some_and(|time| time.elapsed() < 2 * OPERATION_TIMEOUT)
    }

    pub fn discard_state(&self) {
        self.last_state.lock().take();
    }
}
