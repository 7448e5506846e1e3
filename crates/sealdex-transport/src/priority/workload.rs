//! The kinds of work, and whether reads are frequent enough for cores of their own.

use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};

/// The kind of work that a thread does.
#[derive(Clone, Copy, Debug)]
pub enum ThreadPriority {
    /// Small searches, updates and consensus.
    Interactive,
    /// Expensive searches and streamed results.
    Large,
    /// File transfers and segment builds.
    Bulk,
}

/// The reads since the last sample.
pub(super) static READ_COUNT: AtomicU32 = AtomicU32::new(0);
pub(super) static IS_ALWAYS_SEPARATED: AtomicBool = AtomicBool::new(false);

/// Counts a batch of searches or a get. While they are frequent, they get cores of their own.
pub fn record_read() {
    READ_COUNT.fetch_add(1, Ordering::Relaxed);
}

/// Separates the cores as if reads were always frequent. A server needs this, because it cannot
/// count the reads of the other servers and gateways on its machine.
pub fn separate_cores_permanently() {
    IS_ALWAYS_SEPARATED.store(true, Ordering::Relaxed);
}
