//! Measures what happens while a request waits: how far the log advances, and whether this process
//! is paused.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use sealdex_protocol::limits::{DEDUPLICATION_WINDOW, SESSION_TIMEOUT};
use tokio::sync::watch;

pub(crate) const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// A longer time between two samples counts as a pause.
const MIN_PAUSE: Duration = Duration::from_millis(500);
/// The index advances in such steps, because each change wakes every idle connection.
const INDEX_STEP: u64 = DEDUPLICATION_WINDOW / 16;

/// A moment before a request arrived.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Arrival {
    /// An index that the log had reached. No retry of the request applied at or before it.
    pub(crate) index: u64,
    pub(crate) pause_count: u32,
    /// Pauses that lasted for at least [`SESSION_TIMEOUT`].
    pub(crate) long_pause_count: u32,
}

pub(crate) struct ArrivalClock {
    last_sample: Mutex<Instant>,
    current: watch::Sender<Arrival>,
}

impl ArrivalClock {
    pub fn new(index: u64) -> Self {
        let current = watch::Sender::new(Arrival { index, ..Arrival::default() });
        Self { last_sample: Instant::now().into(), current }
    }

    /// Returns the present moment, at which the log has reached `index`.
    pub fn take_sample(&self, index: u64) -> Arrival {
        let mut last_sample = self.last_sample.lock();
        let now = Instant::now();
        let gap = now - std::mem::replace(&mut *last_sample, now);
        self.current.send_if_modified(|arrival| {
            let is_modified = gap >= MIN_PAUSE || index >= arrival.index + INDEX_STEP;
            if is_modified {
                arrival.index = arrival.index.max(index);
                arrival.pause_count += u32::from(gap >= MIN_PAUSE);
                arrival.long_pause_count += u32::from(gap >= SESSION_TIMEOUT);
            }
            is_modified
        });
        Arrival { index, ..*self.current.borrow() }
    }

    pub fn subscribe(&self) -> watch::Receiver<Arrival> {
        self.current.subscribe()
    }

    #[cfg(test)]
    pub fn simulate_pause(&self, duration: Duration) {
        *self.last_sample.lock() -= duration;
    }
}
