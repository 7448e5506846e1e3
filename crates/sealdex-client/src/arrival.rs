//! Measures what happens while a request waits: how far the log advances, and whether this process
//! is paused.

use std::collections::VecDeque;
use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;
use sealdex_protocol::limits::{DEDUPLICATION_WINDOW, SESSION_TIMEOUT};
use sealdex_transport::waits::{WaitReason, record_wait};
use tokio::sync::watch;

pub(crate) const SAMPLE_INTERVAL: Duration = Duration::from_millis(15);
/// A longer time between two samples counts as a pause. Another gateway waits this long for this one
/// before it acknowledges an update.
pub(crate) const MIN_PAUSE: Duration = Duration::from_millis(50);
/// After a pause of this length, a caller may have given up and sent any other request instead.
pub(crate) const MIN_STALL: Duration = Duration::from_secs(1);
/// The index advances in such fractions of the deduplication window, because each change wakes every
/// idle connection.
const STEPS_PER_WINDOW: u64 = 32;
const MAX_RECORDED_PAUSES: usize = 256;
const MAX_RECORDED_INDEXES: usize = 8192;

/// A moment before a request arrived.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Arrival {
    /// An index that the log had reached. No retry of the request applied at or before it.
    pub(crate) index: u64,
    /// Set if the caller has named an index that is too old for `index`.
    stale_index: Option<u64>,
    /// The length of the deduplication window.
    window_length: u64,
    pause_count: u64,
    /// Pauses that lasted for at least [`MIN_STALL`].
    pub(crate) stall_count: u32,
    /// Pauses that lasted for at least [`SESSION_TIMEOUT`].
    pub(crate) long_pause_count: u32,
    pub(crate) reception_time: Option<Instant>,
}

impl Arrival {
    /// Records that the request has waited in this process or its sockets at most since `time`.
    pub fn with_reception_time(self, time: Instant) -> Self {
        Self { reception_time: Some(time), ..self }
    }

    /// Records that the request was sent after the log had reached `index`. Returns `None` if that is
    /// so long ago that the log may have forgotten a retry, or may do so while the request runs.
    pub fn with_sending_index(self, index: u64) -> Option<Self> {
        (self.index.saturating_sub(index) <= self.window_length / 2)
            .then_some(Self { index: self.index.min(index), ..self })
    }

    /// Like [`Self::with_sending_index`], for a request that changes nothing outside a
    /// [`Job`](crate::Job). The cluster remembers those for longer.
    pub fn with_job_sending_index(self, index: u64) -> Self {
        self.with_sending_index(index).unwrap_or(Self { stale_index: Some(index), ..self })
    }

    pub(crate) fn get_sending_index(&self) -> u64 {
        self.stale_index.unwrap_or(self.index)
    }
}

pub(crate) struct ArrivalClock {
    samples: Mutex<Samples>,
    current: watch::Sender<Arrival>,
}

struct Samples {
    last_instant: Instant,
    /// The monotonic clock omits the time for which the machine was suspended.
    last_system_time: SystemTime,
    last_index: u64,
    /// The `last_index` before each of the recent pauses, latest first.
    indexes_before_pauses: VecDeque<u64>,
    /// Indexes that the log had reached at those times, oldest first.
    recent_indexes: VecDeque<(Instant, u64)>,
}

impl ArrivalClock {
    pub fn new(index: u64) -> Self {
        let samples = Samples {
            last_instant: Instant::now(),
            last_system_time: SystemTime::now(),
            last_index: index,
            indexes_before_pauses: VecDeque::new(),
            recent_indexes: [(Instant::now(), index)].into(),
        };
        let current = watch::Sender::new(Arrival {
            index,
            window_length: DEDUPLICATION_WINDOW,
            ..Arrival::default()
        });
        Self { samples: samples.into(), current }
    }

    pub fn set_window_length(&self, length: u64) {
        self.current.send_if_modified(|arrival| {
            std::mem::replace(&mut arrival.window_length, length) != length
        });
    }

    /// Returns the present moment, at which the log has reached `index`.
    pub fn take_sample(&self, index: u64) -> Arrival {
        let samples = &mut *self.samples.lock();
        let instant = Instant::now();
        let system_time = SystemTime::now();
        let system_gap = system_time.duration_since(samples.last_system_time).unwrap_or_default();
        let gap = system_gap.max(instant - samples.last_instant);
        record_wait(WaitReason::Pause, gap);
        if gap >= MIN_PAUSE {
            samples.indexes_before_pauses.push_front(samples.last_index);
            samples.indexes_before_pauses.truncate(MAX_RECORDED_PAUSES);
        }
        let &(recorded_time, recorded_index) = samples.recent_indexes.back().expect("not empty");
        if index > recorded_index && instant - recorded_time >= SAMPLE_INTERVAL {
            if samples.recent_indexes.len() == MAX_RECORDED_INDEXES {
                samples.recent_indexes.pop_front();
            }
            samples.recent_indexes.push_back((instant, index));
        }
        samples.last_instant = instant;
        samples.last_system_time = system_time;
        samples.last_index = index;
        self.current.send_if_modified(|arrival| {
            let is_modified = gap >= MIN_PAUSE
                || index > arrival.index + arrival.window_length / STEPS_PER_WINDOW;
            if is_modified {
                arrival.index = arrival.index.max(index);
                arrival.pause_count += u64::from(gap >= MIN_PAUSE);
                arrival.stall_count += u32::from(gap >= MIN_STALL);
                arrival.long_pause_count += u32::from(gap >= SESSION_TIMEOUT);
            }
            is_modified
        });
        Arrival { index, ..*self.current.borrow() }
    }

    /// Returns an index that the log had reached before the first pause since `arrival`, if any.
    pub fn get_index_before_pause(&self, arrival: &Arrival) -> Option<u64> {
        let samples = self.samples.lock();
        let age = self.current.borrow().pause_count.checked_sub(arrival.pause_count + 1)?;
        Some(samples.indexes_before_pauses.get(age as usize).copied().unwrap_or(arrival.index))
    }

    /// Returns an index that the log had reached at `time`, or 0 if the samples are all later.
    pub fn get_index_at(&self, time: Instant) -> u64 {
        let indexes = &self.samples.lock().recent_indexes;
        let count = indexes.partition_point(|&(sample_time, _)| sample_time <= time);
        count.checked_sub(1).map_or(0, |offset| indexes[offset].1)
    }

    pub fn subscribe(&self) -> watch::Receiver<Arrival> {
        self.current.subscribe()
    }

    /// Acts as if the machine had been suspended, which stops the monotonic clock.
    #[cfg(test)]
    pub fn simulate_pause(&self, duration: Duration) {
        self.samples.lock().last_system_time -= duration;
    }
}
