//! The kinds of work, and whether reads are frequent enough for cores of their own.

use std::fs::File;
use std::sync::OnceLock;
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
static READ_COUNT: AtomicU32 = AtomicU32::new(0);
static HAS_FREQUENT_READS: AtomicBool = AtomicBool::new(false);
static SHARED_LOCK: OnceLock<File> = OnceLock::new();

/// Counts a batch of searches, a get or a server's part in one. While they are frequent, they get
/// cores of their own.
pub fn record_read() {
    READ_COUNT.fetch_add(1, Ordering::Relaxed);
}

/// Separates the cores of all processes that pass the same `lock_file` while any of them has frequent
/// reads. Otherwise a server that no search uses would write segments on the others' cores.
pub fn share_read_activity(lock_file: File) {
    _ = SHARED_LOCK.set(lock_file);
}

/// Whether this process or another one had frequent reads at the last sample. Only Linux takes samples.
pub fn has_frequent_reads() -> bool {
    HAS_FREQUENT_READS.load(Ordering::Relaxed)
}

/// Returns whether this process or another one has had frequent reads since the last call.
#[cfg(target_os = "linux")]
pub(super) fn sample_read_activity() -> bool {
    HAS_FREQUENT_READS.store(detect_frequent_reads(), Ordering::Relaxed);
    has_frequent_reads()
}

#[cfg(target_os = "linux")]
fn detect_frequent_reads() -> bool {
    const MIN_READS_PER_SAMPLE: u32 = 40;
    let is_active = READ_COUNT.swap(0, Ordering::Relaxed) >= MIN_READS_PER_SAMPLE;
    let Some(file) = SHARED_LOCK.get() else { return is_active };
    // An active process holds a shared lock. Two idle ones that test it at once only cause one
    // needless restriction.
    if is_active {
        _ = file.try_lock_shared();
        return true;
    }
    let is_locked = matches!(file.try_lock(), Err(std::fs::TryLockError::WouldBlock));
    _ = file.unlock();
    is_locked
}
