//! Raft's log storage: the entries in memory, and a thread that mirrors them to the [`Wal`].
//!
//! openraft stops for good at the first storage error. This store reports none: after a failed
//! write it retries, and Raft sees only a slow fsync.

mod raft;

use std::collections::VecDeque;
use std::io::{self, Read};
use std::ops::{Bound, RangeBounds};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use openraft::LogIdOptionExt;
use openraft::storage::IOFlushed;
use openraft::type_config::TypeConfigExt;
use parking_lot::{Condvar, Mutex};
use sealdex_protocol::message::{LogSyncs, ServerError};
use sealdex_transport::panics::run_supervised;
use sealdex_transport::priority::{ThreadPriority, set_thread_priority};
use sealdex_transport::waits::{WaitReason, begin_wait};

use super::file::{CheckDepth, create_corruption_error, is_disk_full};
use super::frame::are_frames_intact;
use super::wal::{Metadata, Wal, WalRecord, count_entries_before};
use crate::log::types::{Entry, LogId, Types, Vote};

const RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// A disk whose write takes this long counts as failed.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(in crate::log) struct LogStore {
    memory: Mutex<Memory>,
    has_work: Condvar,
    /// Locked during a write. `None` once closed.
    pub(super) wal: Mutex<Option<Wal>>,
    writer: Mutex<Option<JoinHandle<()>>>,
    term: AtomicU64,
    write_count: AtomicU64,
    disk_bytes: AtomicU64,
}

#[derive(Default)]
struct Memory {
    vote: Option<Vote>,
    purged: Option<LogId>,
    entries: VecDeque<Entry>,
    pending: PendingWrite,
    is_closed: bool,
    failure: Option<ServerError>,
    flush_start: Option<Instant>,
    last_flush_duration: Duration,
    flush_count: u64,
    total_flush_duration: Duration,
}

/// What the next fsync must do, besides storing the metadata.
#[derive(Default)]
struct PendingWrite {
    callbacks: Vec<IOFlushed<Types>>,
    /// The lowest index of an appended entry.
    first_index: Option<u64>,
    must_rotate: bool,
    is_start: bool,
}

impl LogStore {
    /// Reads the log in the directory `path` and starts the writer thread. Blocks.
    pub fn open(path: PathBuf) -> io::Result<Arc<Self>> {
        let (wal, WalRecord { metadata: Metadata { vote, purged, .. }, entries }) =
            Wal::open(path)?;
        let store = Arc::new(Self::default());
        store.term.store(vote.map_or(0, |vote| vote.leader_id.term), Ordering::SeqCst);
        store.publish_counters(&wal);
        *store.memory.lock() = Memory { vote, purged, entries, ..Memory::default() };
        *store.wal.lock() = Some(wal);
        let writer = store.clone();
        let thread = thread::Builder::new().name("log-writer".into());
        *store.writer.lock() = Some(thread.spawn(move || {
            set_thread_priority(ThreadPriority::Interactive);
            run_supervised(|| writer.run_writer())
        })?);
        Ok(store)
    }

    /// Fails the pending writes and releases the files. Blocks.
    pub fn close(&self) {
        self.memory.lock().is_closed = true;
        self.has_work.notify_one();
        if let Some(writer) = self.writer.lock().take() {
            _ = writer.join();
        }
        *self.wal.lock() = None;
    }

    /// Returns a term that is at least that of every vote which this server has granted.
    pub fn get_term(&self) -> u64 {
        self.term.load(Ordering::SeqCst)
    }

    pub fn get_vote(&self) -> Option<Vote> {
        self.memory.lock().vote
    }

    pub fn get_last_log_id(&self) -> Option<LogId> {
        self.memory.lock().get_last_log_id()
    }

    /// Returns the ID of the stored entry, or of the last purged one, that has `index`.
    pub fn find_log_id(&self, index: u64) -> Option<LogId> {
        let memory = self.memory.lock();
        let stored = memory.iter_entries(index..=index).next().map(|entry| entry.log_id);
        stored.or(memory.purged.filter(|purged| purged.index == index))
    }

    /// Returns the durable write count. See [`evidence`](crate::log::evidence).
    pub fn get_write_count(&self) -> u64 {
        self.write_count.load(Ordering::SeqCst)
    }

    pub fn get_disk_bytes(&self) -> u64 {
        self.disk_bytes.load(Ordering::Relaxed)
    }

    /// Fails while the disk refuses writes.
    pub fn check_writable(&self) -> Result<(), ServerError> {
        self.memory.lock().failure.clone().map_or(Ok(()), Err)
    }

    pub fn is_flushing(&self) -> bool {
        self.memory.lock().flush_start.is_some()
    }

    /// Blocks every write until the result is dropped.
    #[cfg(test)]
    pub fn block_writes(&self) -> impl Sized {
        self.wal.lock()
    }

    pub fn is_stalled(&self) -> bool {
        self.memory.lock().flush_start.is_some_and(|start| start.elapsed() >= STALL_TIMEOUT)
    }

    /// Returns the duration of the last fsync, or of the running one if that is longer.
    pub fn get_flush_latency(&self) -> Duration {
        let memory = self.memory.lock();
        let running = memory.flush_start.map_or(Duration::ZERO, |start| start.elapsed());
        running.max(memory.last_flush_duration)
    }

    pub fn get_sync_counters(&self) -> LogSyncs {
        let last_micros = self.get_flush_latency().as_micros() as u64;
        let memory = self.memory.lock();
        let total_micros = memory.total_flush_duration.as_micros() as u64;
        LogSyncs { count: memory.flush_count, total_micros, last_micros }
    }

    pub fn visit_entries(&self, visit: impl FnMut(&Entry)) {
        self.memory.lock().entries.iter().for_each(visit);
    }

    /// Raises the write count, so that peers recognize any copy of the disk from before this start.
    /// Requires a verified log: otherwise repeated starts could make up for lost writes.
    pub fn count_start(&self) {
        self.update_memory(IOFlushed::noop(), |memory| memory.pending.is_start = true);
    }

    /// Makes later entries go to a new file, so that a purge can delete all earlier ones.
    pub async fn rotate_chunk(&self) -> io::Result<()> {
        // An entry can be applied before it is written, and must not go into the new chunk.
        self.wait_for_writes().await?;
        self.update_durably(|memory| memory.pending.must_rotate = true).await
    }

    /// Writes all entries to a new file and deletes the earlier ones.
    pub async fn rewrite_chunks(&self) -> io::Result<()> {
        self.update_durably(|memory| {
            memory.pending.must_rotate = true;
            memory.pending.include_index(Some(0));
        })
        .await
    }

    /// Fails if a file has lost what was written to it. Blocks.
    pub fn check_chunks(&self, depth: CheckDepth) -> io::Result<()> {
        let chunks = self.wal.lock().as_ref().ok_or_else(create_closed_error)?.open_chunks()?;
        for mut chunk in chunks {
            let is_complete = chunk.get_ref().metadata()?.len() >= chunk.limit();
            let mut bytes = Vec::new();
            if depth == CheckDepth::Checksums {
                chunk.read_to_end(&mut bytes)?;
            }
            if !is_complete || !are_frames_intact(&bytes) {
                return Err(create_corruption_error("a chunk differs from what was written"));
            }
        }
        Ok(())
    }

    /// Discards the entries unless they continue the snapshot that ends at `last_log_id`.
    ///
    /// A snapshot can become durable before the truncation or the entries that precede it. openraft
    /// 0.10.2 does not check that at its start, and would keep conflicting entries or leave a hole.
    pub fn align_with_snapshot(&self, last_log_id: Option<LogId>) {
        self.update_memory(IOFlushed::noop(), |memory| {
            let is_last = |entry: &Entry| Some(entry.log_id) == last_log_id;
            if memory.purged.next_index() < last_log_id.next_index()
                && !memory.entries.iter().any(is_last)
            {
                memory.entries.clear();
                memory.purged = last_log_id;
            }
        });
    }

    /// Waits until the files reflect every earlier change.
    pub async fn wait_for_writes(&self) -> io::Result<()> {
        self.update_durably(|_| ()).await
    }

    fn update_memory(&self, callback: IOFlushed<Types>, update: impl FnOnce(&mut Memory)) {
        let mut memory = self.memory.lock();
        if memory.is_closed {
            return callback.io_completed(Err(create_closed_error()));
        }
        update(&mut memory);
        memory.pending.callbacks.push(callback);
        self.has_work.notify_one();
    }

    async fn update_durably(&self, update: impl FnOnce(&mut Memory)) -> io::Result<()> {
        let (sender, receiver) = Types::oneshot();
        self.update_memory(IOFlushed::signal(sender), update);
        receiver.await.map_err(|_| create_closed_error())?
    }

    fn publish_counters(&self, wal: &Wal) {
        self.write_count.store(wal.get_write_count(), Ordering::SeqCst);
        self.disk_bytes.store(wal.get_disk_bytes(), Ordering::Relaxed);
    }

    fn write_record(&self, record: &WalRecord, write: &PendingWrite) -> io::Result<()> {
        let _wait = begin_wait(WaitReason::LogSync);
        let mut wal = self.wal.lock();
        let wal = wal.as_mut().ok_or_else(create_closed_error)?;
        wal.must_count |= write.is_start;
        wal.write_record(record, write.must_rotate)?;
        self.publish_counters(wal);
        Ok(())
    }

    fn run_writer(&self) {
        while let Some((record, write)) = self.wait_for_work() {
            match self.write_record(&record, &write) {
                Ok(()) => {
                    self.record_success();
                    write.callbacks.into_iter().for_each(|callback| callback.io_completed(Ok(())));
                }
                Err(error) => {
                    self.memory.lock().pending.prepend_write(write);
                    self.record_failure(&error);
                    thread::sleep(RETRY_INTERVAL);
                }
            }
        }
        let callbacks = std::mem::take(&mut self.memory.lock().pending.callbacks);
        for callback in callbacks {
            callback.io_completed(Err(create_closed_error()));
        }
    }

    /// Returns the record that makes the files equal to the memory, or `None` once the store is closed.
    fn wait_for_work(&self) -> Option<(WalRecord, PendingWrite)> {
        let mut memory = self.memory.lock();
        self.has_work.wait_while(&mut memory, |memory| {
            memory.pending.callbacks.is_empty() && !memory.is_closed
        });
        if memory.is_closed {
            return None;
        }
        memory.flush_start.get_or_insert_with(Instant::now);
        let write = std::mem::take(&mut memory.pending);
        let end_index = memory.get_last_log_id().next_index();
        let metadata = Metadata { vote: memory.vote, purged: memory.purged, end_index };
        let entries = memory.iter_entries(write.first_index.unwrap_or(end_index)..);
        Some((WalRecord { metadata, entries: entries.cloned().collect() }, write))
    }

    fn record_success(&self) {
        let mut memory = self.memory.lock();
        if let Some(start) = memory.flush_start.take() {
            let duration = start.elapsed();
            memory.last_flush_duration = duration;
            memory.flush_count += 1;
            memory.total_flush_duration += duration;
        }
        if memory.failure.take().is_some() {
            tracing::info!("the log is writable again");
        }
    }

    fn record_failure(&self, error: &io::Error) {
        let failure = if is_disk_full(error) {
            ServerError::DiskFull
        } else {
            ServerError::NotReady { reason: format!("cannot write the log: {error}") }
        };
        if self.memory.lock().failure.replace(failure).is_none() {
            tracing::error!(%error, "cannot write the log; retrying until the write succeeds");
        }
    }
}

impl PendingWrite {
    fn include_index(&mut self, index: Option<u64>) {
        self.first_index = self.first_index.into_iter().chain(index).min();
    }

    fn prepend_write(&mut self, earlier: Self) {
        self.callbacks.splice(..0, earlier.callbacks);
        self.include_index(earlier.first_index);
        self.must_rotate |= earlier.must_rotate;
    }
}

impl Memory {
    fn get_last_log_id(&self) -> Option<LogId> {
        self.entries.back().map(|entry| entry.log_id).or(self.purged)
    }

    fn iter_entries(&self, range: impl RangeBounds<u64>) -> impl Iterator<Item = &Entry> {
        let start = match range.start_bound() {
            Bound::Included(&index) => index,
            Bound::Excluded(&index) => index.saturating_add(1),
            Bound::Unbounded => 0,
        };
        let entries = self.entries.range(count_entries_before(&self.entries, start)..);
        entries.take_while(move |entry| range.contains(&entry.log_id.index))
    }
}

fn create_closed_error() -> io::Error {
    io::Error::other("the log store is closed")
}
