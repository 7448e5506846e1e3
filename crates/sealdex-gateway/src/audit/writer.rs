//! Makes audit records durable.
//!
//! A request appends to a batch, and its reply waits until a thread has written and synced that
//! batch. On a slow disk several batches sync at once, so that a record waits for about one fsync
//! and not two (`journal/decisions/access/audit-log.md`).

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, SystemTime};

use parking_lot::{Condvar, Mutex};
use sealdex_transport::panics::run_supervised;
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

use super::chain::{ChainEnd, ChainEnds, ChainId, Day};
use super::files::{Append, AuditFiles};
use super::record::{AuditRecord, RecordPosition, append_field, begin_line};
use crate::error::{ApiError, ErrorCode};
use crate::limits::MAX_AUDIT_BUFFER_BYTES;

/// The delay after a failed write, and how long the thread may outlive the log.
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// After a record has waited this long, its request fails and new ones are refused.
const WRITE_TIMEOUT: Duration = Duration::from_secs(10);
/// After a record has waited this long, the gateway reports itself as unhealthy.
const STALL_TIME: Duration = Duration::from_secs(2);
/// The least time between the starts of two fsyncs. A search takes longer.
const MIN_SYNC_SPACING: Duration = Duration::from_millis(1);
const MAX_CONCURRENT_SYNCS: u32 = 4;
/// After an fsync of this duration, the next one gets a thread of its own.
const SLOW_SYNC_TIME: Duration = Duration::from_millis(2);

pub(crate) struct AuditLog {
    pub(super) files: AuditFiles,
    state: Mutex<WriterState>,
    has_work: Condvar,
}

#[derive(Default)]
struct WriterState {
    /// The position of the last record.
    chain: ChainId,
    sequence: u64,
    /// The batches that the thread has not taken. Each is of one chain.
    pending: VecDeque<Batch>,
    /// The start times of the batches that are taken and not durable, oldest first.
    taken_start_times: VecDeque<Instant>,
    /// Those of them whose write has failed, oldest first.
    failed: Vec<Batch>,
    is_failing: bool,
    /// The bytes of all those batches.
    buffered_bytes: usize,
    refused_count: u64,
    last_sync_duration: Duration,
    /// The number and the hash of the durable lines of each chain.
    durable: BTreeMap<ChainId, (u64, blake3::Hasher)>,
    /// The ends that earlier processes did not store.
    recovered: ChainEnds,
}

struct Batch {
    lines: Vec<u8>,
    first: RecordPosition,
    record_count: u64,
    start_time: Instant,
    /// Receives whether the first write has succeeded.
    outcome: watch::Sender<Option<bool>>,
    append: Option<Append>,
}

/// A record that is appended, and perhaps not durable yet.
pub(crate) struct PendingWrite {
    position: RecordPosition,
    deadline: Instant,
    outcome: watch::Receiver<Option<bool>>,
}

impl PendingWrite {
    /// After an error, the request's reply must not be sent.
    pub async fn wait_until_durable(mut self) -> Result<(), ApiError> {
        match timeout_at(self.deadline, self.outcome.wait_for(Option::is_some)).await {
            Ok(Ok(outcome)) if *outcome == Some(true) => Ok(()),
            _ => Err(build_write_error()),
        }
    }
}

impl WriterState {
    /// Appends a line, whose fields after the position come from `finish_line`.
    fn append_line(&mut self, finish_line: impl FnOnce(&mut Vec<u8>)) -> PendingWrite {
        let time = SystemTime::now();
        if self.sequence == 0 || self.chain.day != Day::from(time) {
            (self.chain, self.sequence) = (ChainId { day: time.into(), number: rand::random() }, 0);
        }
        self.sequence += 1;
        let position = RecordPosition { chain: self.chain, sequence: self.sequence };
        if self.pending.back().is_none_or(|batch| batch.first.chain != self.chain) {
            self.pending.push_back(Batch {
                lines: Vec::with_capacity(2048),
                first: position,
                record_count: 0,
                start_time: Instant::now(),
                outcome: watch::Sender::new(None),
                append: None,
            });
        }
        let batch = self.pending.back_mut().expect("the chain has a pending batch");
        let previous_length = batch.lines.len();
        begin_line(&mut batch.lines, time, position);
        finish_line(&mut batch.lines);
        batch.record_count += 1;
        self.buffered_bytes += batch.lines.len() - previous_length;
        let deadline = batch.start_time + WRITE_TIMEOUT;
        PendingWrite { position, deadline, outcome: batch.outcome.subscribe() }
    }

    /// Fails while records cannot be written, or the oldest has waited for `max_wait`.
    fn check_progress(&self, max_wait: Duration) -> Result<(), ApiError> {
        let pending_time = self.pending.front().map(|batch| &batch.start_time);
        let oldest_time = self.taken_start_times.front().or(pending_time);
        let is_stalled = oldest_time.is_some_and(|time| time.elapsed() >= max_wait);
        match is_stalled || self.is_failing || self.buffered_bytes >= MAX_AUDIT_BUFFER_BYTES {
            true => Err(build_write_error()),
            false => Ok(()),
        }
    }

    fn take_batch(&mut self) -> Option<Batch> {
        if self.refused_count > 0 && !self.is_failing {
            let count = std::mem::take(&mut self.refused_count);
            self.append_line(|line| {
                append_field(line, "dropped_records", &count);
                line.extend_from_slice(b"}\n");
            });
        }
        if self.taken_start_times.len() >= MAX_CONCURRENT_SYNCS as usize {
            return None;
        }
        self.pending.pop_front().inspect(|batch| self.taken_start_times.push_back(batch.start_time))
    }
}

impl AuditLog {
    /// Starts the thread that writes and syncs, which ends when the log is dropped.
    pub fn start(directory: PathBuf) -> Arc<Self> {
        let log = Arc::new(Self::new(directory));
        let weak_log = Arc::downgrade(&log);
        thread::spawn(move || {
            let mut last_sync = None;
            while let Some(log) = weak_log.upgrade() {
                run_supervised(|| log.write_next_batch(&mut last_sync));
            }
        });
        log
    }

    fn new(directory: PathBuf) -> Self {
        Self { files: AuditFiles { directory }, state: Mutex::default(), has_work: Condvar::new() }
    }

    /// Fails while records cannot be written, or one has waited for [`STALL_TIME`].
    pub fn check_health(&self) -> Result<(), ApiError> {
        self.state.lock().check_progress(STALL_TIME)
    }

    /// Refuses and counts a new request while records cannot be written, so that none runs unrecorded.
    pub fn check_capacity(&self) -> Result<(), ApiError> {
        let mut state = self.state.lock();
        state.check_progress(WRITE_TIMEOUT).inspect_err(|_| state.refused_count += 1)
    }

    pub fn append_record(&self, record: &AuditRecord) -> PendingWrite {
        self.append_correction(record, None)
    }

    /// Appends `record`, which replaces the `earlier` one of its request, if there is one.
    pub fn append_correction(
        &self,
        record: &AuditRecord,
        earlier: Option<&PendingWrite>,
    ) -> PendingWrite {
        let corrected = earlier.map(|write| write.position);
        let write = self.state.lock().append_line(|line| record.finish_line(line, corrected));
        self.has_work.notify_one();
        write
    }

    /// Waits until the records so far are durable, or cannot be written.
    pub async fn flush(&self) {
        let start_time = Instant::now();
        while self.state.lock().check_progress(start_time.elapsed()).is_err()
            && self.check_health().is_ok()
        {
            tokio::time::sleep(MIN_SYNC_SPACING).await;
        }
    }

    pub(super) fn set_recovered_ends(&self, ends: ChainEnds) {
        self.state.lock().recovered = ends;
    }

    /// Returns the durable ends of this process's chains, and the recovered ones.
    pub(super) fn list_chain_ends(&self) -> ChainEnds {
        let state = self.state.lock();
        let chains = state.durable.iter();
        let mut ends = state.recovered.clone();
        ends.extend(chains.map(|(&chain, (count, hasher))| (chain, ChainEnd::new(*count, hasher))));
        ends
    }

    /// Waits briefly for a batch, writes it, and starts its sync. `last_sync` is the thread of the
    /// previous one, if that had its own.
    fn write_next_batch(self: &Arc<Self>, last_sync: &mut Option<JoinHandle<()>>) {
        let mut state = self.state.lock();
        if state.is_failing {
            drop(state);
            last_sync.take().map(JoinHandle::join);
            thread::sleep(RETRY_INTERVAL);
            return self.retry_failed_batches();
        }
        let Some(mut batch) = state.take_batch() else {
            self.has_work.wait_for(&mut state, RETRY_INTERVAL);
            return;
        };
        let (sync_duration, start_time) = (state.last_sync_duration, std::time::Instant::now());
        drop(state);
        let written = self.write_batch(&mut batch);
        let (log, predecessor) = (self.clone(), last_sync.take());
        let finish_batch = move || {
            let result = written.and_then(|()| log.sync_batch(&batch));
            predecessor.map(JoinHandle::join);
            log.record_outcome(batch, result);
        };
        if sync_duration < SLOW_SYNC_TIME {
            finish_batch();
        } else {
            *last_sync = Some(thread::spawn(|| run_supervised(finish_batch)));
        }
        // One slow fsync must not delay the batches of a disk that has recovered.
        let spacing =
            (sync_duration / MAX_CONCURRENT_SYNCS).clamp(MIN_SYNC_SPACING, 5 * MIN_SYNC_SPACING);
        thread::sleep(spacing.saturating_sub(start_time.elapsed()));
    }

    fn write_batch(&self, batch: &mut Batch) -> io::Result<()> {
        let append = batch.append.insert(self.files.begin_append(batch.first.chain.day)?);
        if batch.first.sequence == 1 {
            append.end_torn_line()?;
        }
        append.write_lines(&batch.lines)
    }

    fn sync_batch(&self, batch: &Batch) -> io::Result<()> {
        let start_time = std::time::Instant::now();
        batch.append.as_ref().expect("the batch is written").sync_data()?;
        self.state.lock().last_sync_duration = start_time.elapsed();
        Ok(())
    }

    /// Is called for the batches in their order. One that follows a failed batch fails too, because
    /// the retry of that removes it from the file.
    fn record_outcome(&self, batch: Batch, result: io::Result<()>) {
        if let Err(error) = &result {
            let directory = &self.files.directory;
            tracing::error!(%error, ?directory, "cannot write the audit log");
        }
        let mut state = self.state.lock();
        if result.is_err() || !state.failed.is_empty() {
            state.is_failing = true;
            batch.outcome.send_modify(|outcome| *outcome = Some(false));
            state.failed.push(batch);
        } else {
            state.taken_start_times.pop_front();
            state.buffered_bytes -= batch.lines.len();
            let (record_count, hasher) = state.durable.entry(batch.first.chain).or_default();
            *record_count += batch.record_count;
            hasher.update(&batch.lines);
            drop(state);
            batch.outcome.send_modify(|outcome| _ = outcome.get_or_insert(true));
        }
        self.has_work.notify_one();
    }

    /// Requires that no sync is running.
    fn retry_failed_batches(&self) {
        let mut batches = std::mem::take(&mut self.state.lock().failed);
        for batch in batches.iter_mut().rev() {
            // If this fails, the file has lines twice.
            _ = batch.append.take().map(|append| append.roll_back());
        }
        for mut batch in batches {
            let result = self.write_batch(&mut batch).and_then(|()| self.sync_batch(&batch));
            self.record_outcome(batch, result);
        }
        let mut state = self.state.lock();
        state.is_failing = !state.failed.is_empty();
    }
}

fn build_write_error() -> ApiError {
    let message = "the gateway cannot write its audit log; check the disk of its data directory";
    ApiError::new(ErrorCode::Unavailable, message)
}

#[cfg(test)]
mod tests {
    use serde_json::Value;

    use super::*;

    fn append_target(log: &AuditLog, target_json: &[u8]) -> PendingWrite {
        let (api_key, person, peer) = (Some("a\"b"), None, [127, 0, 0, 1].into());
        let (operation, status) = ("get_document", 200);
        log.append_record(&AuditRecord { api_key, person, peer, operation, status, target_json })
    }

    fn read_lines(log: &AuditLog) -> Vec<String> {
        let files = log.files.list_files().unwrap().into_iter();
        let bytes =
            files.flat_map(|(day, length)| log.files.read_range(day, 0, length as _).unwrap());
        String::from_utf8(bytes.collect()).unwrap().lines().map(String::from).collect()
    }

    fn read_records(log: &AuditLog) -> Vec<Value> {
        read_lines(log).iter().map(|line| serde_json::from_str(line).unwrap()).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn stalled_write_fails_the_health_check_and_later_refuses_requests() {
        let root = tempfile::tempdir().unwrap();
        let log = AuditLog::new(root.path().join("audit"));
        drop(append_target(&log, b""));
        let mut batch = log.state.lock().take_batch().unwrap();
        tokio::time::advance(STALL_TIME / 2).await;
        assert!(log.check_health().is_ok());
        tokio::time::advance(STALL_TIME / 2).await;
        assert!(log.check_health().is_err() && log.check_capacity().is_ok());
        tokio::time::advance(WRITE_TIMEOUT).await;
        assert!(log.check_capacity().is_err());
        let result = log.write_batch(&mut batch);
        log.record_outcome(batch, result);
        assert!(log.check_health().is_ok() && log.check_capacity().is_ok());
    }

    #[tokio::test]
    async fn records_survive_a_write_error_and_a_full_buffer_refuses_requests() {
        let root = tempfile::tempdir().unwrap();
        let log = Arc::new(AuditLog::new(root.path().join("audit")));
        let write_next_batch = || {
            let mut last_sync = None;
            log.write_next_batch(&mut last_sync);
            last_sync.map(JoinHandle::join);
        };
        std::fs::write(&log.files.directory, "not a directory").unwrap();
        let first_write = append_target(&log, b"1");
        write_next_batch();
        assert!(first_write.wait_until_durable().await.is_err() && log.check_capacity().is_err());
        let second_write = append_target(&log, b"2");
        std::fs::remove_file(&log.files.directory).unwrap();
        write_next_batch();
        assert!(log.check_capacity().is_ok());
        write_next_batch();
        assert!(second_write.wait_until_durable().await.is_ok());
        let large_target = format!("\"{}\"", "3".repeat(MAX_AUDIT_BUFFER_BYTES));
        let third_write = append_target(&log, large_target.as_bytes());
        assert!(log.check_capacity().is_err());
        write_next_batch();
        assert!(third_write.wait_until_durable().await.is_ok() && log.check_capacity().is_ok());

        let records = read_records(&log);
        assert_eq!(records.len(), 5);
        assert_eq!(records[0]["api_key"], "a\"b");
        assert_eq!([&records[0]["target"], &records[1]["target"]], [1, 2]);
        assert_eq!(records[3]["target"].as_str().map(str::len), Some(MAX_AUDIT_BUFFER_BYTES));
        assert_eq!([&records[2]["dropped_records"], &records[4]["dropped_records"]], [1, 1]);
    }

    #[tokio::test]
    async fn batch_that_follows_a_failed_sync_fails_and_both_are_written_once() {
        let root = tempfile::tempdir().unwrap();
        let log = AuditLog::new(root.path().join("audit"));
        let [(first_write, first_batch), (second_write, second_batch)] =
            [b"1", b"2"].map(|target| {
                let write = append_target(&log, target);
                let mut batch = log.state.lock().take_batch().unwrap();
                log.write_batch(&mut batch).unwrap();
                (write, batch)
            });
        log.record_outcome(first_batch, Err(io::ErrorKind::StorageFull.into()));
        log.record_outcome(second_batch, Ok(()));
        assert!(log.list_chain_ends().is_empty());
        log.retry_failed_batches();
        for write in [first_write, second_write] {
            assert!(write.wait_until_durable().await.is_err());
        }
        let records = read_records(&log);
        assert_eq!(Vec::from_iter(records.iter().map(|record| &record["target"])), [1, 2]);
        assert_eq!(log.list_chain_ends().values().map(|end| end.record_count).sum::<u64>(), 2);
    }

    #[tokio::test]
    async fn record_after_a_torn_line_is_whole() {
        let root = tempfile::tempdir().unwrap();
        let log = AuditLog::start(root.path().join("audit"));
        log.files.begin_append(SystemTime::now().into()).unwrap().write_lines(b"{\"ti").unwrap();
        append_target(&log, b"1").wait_until_durable().await.unwrap();
        assert_eq!(serde_json::from_str::<Value>(&read_lines(&log)[1]).unwrap()["target"], 1);
    }
}
