//! Counts the calls that this process has made, and their bytes.

use std::sync::atomic::{AtomicU64, Ordering};

/// The totals of some lanes. Bytes are those of frames, without the overhead of TLS and TCP.
pub struct Traffic {
    /// Requests that were passed to a connection.
    pub calls: AtomicU64,
    /// Bytes of those requests.
    pub sent_bytes: AtomicU64,
    /// Bytes of responses and heartbeats.
    pub received_bytes: AtomicU64,
}

/// The traffic of the lane for fragments and segments.
pub static BULK_TRAFFIC: Traffic = Traffic::new();
/// The traffic of all other lanes.
pub static FOREGROUND_TRAFFIC: Traffic = Traffic::new();

impl Traffic {
    const fn new() -> Self {
        Self {
            calls: AtomicU64::new(0),
            sent_bytes: AtomicU64::new(0),
            received_bytes: AtomicU64::new(0),
        }
    }

    pub(crate) fn record_request(&self, frame_bytes: usize) {
        self.calls.fetch_add(1, Ordering::Relaxed);
        self.sent_bytes.fetch_add(frame_bytes as u64, Ordering::Relaxed);
    }

    pub(crate) fn record_response(&self, frame_bytes: usize) {
        self.received_bytes.fetch_add(frame_bytes as u64, Ordering::Relaxed);
    }
}
