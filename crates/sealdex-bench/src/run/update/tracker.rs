//! What this process knows about when each update applied.

use std::time::Instant;

use parking_lot::Mutex;

use super::STATE_INTERVAL;
use crate::BenchError;
use crate::check::{UpdateLog, UpdateWindow};
use crate::http::GatewayPool;
use crate::state::ModelState;
use crate::workload::Corpus;

pub(crate) struct UpdateTracker {
    pub corpus: Corpus,
    progress: Mutex<Progress>,
}

struct Progress {
    log: UpdateLog,
    /// The number of leading windows that have ended.
    acknowledged_count: usize,
    last_acknowledged: Option<u64>,
}

impl UpdateTracker {
    /// Starts from `state`, which must have been read before the first search.
    pub fn new(state: &ModelState) -> Self {
        let log = UpdateLog { first_sequence: state.acknowledged, windows: Vec::new() };
        let progress = Mutex::new(Progress { log, acknowledged_count: 0, last_acknowledged: None });
        let tracker = Self { corpus: state.corpus, progress };
        tracker.open_windows(state.reserved, Instant::now());
        tracker
    }

    /// Notes that the updates below `end_sequence` that were not yet sent may apply from `start` on.
    pub fn open_windows(&self, end_sequence: u64, start: Instant) {
        let log = &mut self.progress.lock().log;
        let length = end_sequence.saturating_sub(log.first_sequence) as usize;
        log.windows.resize(length.max(log.windows.len()), UpdateWindow { start, end: None });
    }

    /// Notes that update `sequence`, whose window is open, has applied.
    pub fn close_window(&self, sequence: u64) {
        let Progress { log, acknowledged_count, last_acknowledged } = &mut *self.progress.lock();
        log.windows[(sequence - log.first_sequence) as usize].end = Some(Instant::now());
        let later_windows = log.windows[*acknowledged_count..].iter();
        *acknowledged_count += later_windows.take_while(|window| window.end.is_some()).count();
        *last_acknowledged = Some(sequence);
    }

    /// The sequence number of the update whose window was closed last.
    pub fn get_last_acknowledged(&self) -> Option<u64> {
        self.progress.lock().last_acknowledged
    }

    pub fn get_state(&self) -> ModelState {
        let Progress { log, acknowledged_count, .. } = &*self.progress.lock();
        ModelState {
            corpus: self.corpus,
            acknowledged: log.first_sequence + *acknowledged_count as u64,
            reserved: log.first_sequence + log.windows.len() as u64,
        }
    }

    pub fn copy_log(&self) -> UpdateLog {
        self.progress.lock().log.clone()
    }

    /// Reads the progress of a writer in another process. One read must follow the last search.
    pub async fn observe_writer(
        &self,
        pool: &GatewayPool,
        previous_read: &mut Instant,
    ) -> Result<(), BenchError> {
        let read_start = Instant::now();
        let state = ModelState::fetch_required(pool).await?;
        // Sequence numbers that the previous read did not show were reserved after it started.
        self.open_windows(state.reserved, *previous_read);
        (self.get_state().acknowledged..state.acknowledged)
            .for_each(|sequence| self.close_window(sequence));
        *previous_read = read_start;
        Ok(())
    }

    /// Calls [`Self::observe_writer`] periodically. A failed read only widens the windows.
    pub async fn follow_writer(&self, pool: &GatewayPool, previous_read: &mut Instant) -> ! {
        loop {
            let _ = self.observe_writer(pool, previous_read).await;
            tokio::time::sleep(STATE_INTERVAL).await;
        }
    }
}
