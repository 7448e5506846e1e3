//! The audit log: a JSON line for each request, in a file for each UTC day.
//!
//! A request appends to a buffer, and its reply waits until one thread has written and synced that
//! buffer. Concurrent requests share the fsync.

use std::cell::Cell;
use std::fs::{File, OpenOptions};
use std::io::{self, Write};
use std::net::IpAddr;
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use parking_lot::{Condvar, Mutex};
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

use crate::data_directory::recreate_directory;
use crate::error::{ApiError, ErrorCode};
use crate::limits::MAX_AUDIT_BUFFER_BYTES;
use crate::response::append_json;

const FORMAT_VERSION: u8 = 1;
const MAX_RETAINED_LINE_BYTES: usize = 4 << 10;
/// The delay after a failed write, and how long the thread may outlive the log.
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
const FLUSH_TIMEOUT: Duration = Duration::from_secs(30);

pub(crate) struct AuditRecord<'a> {
    /// The name of the API key, unless the person signed in or was not authenticated.
    pub api_key: Option<&'a str>,
    pub person: Option<&'a str>,
    pub peer: IpAddr,
    pub operation: &'static str,
    pub status: u16,
    /// A JSON value, or nothing.
    pub target_json: &'a [u8],
}

pub(crate) struct AuditLog {
    directory: PathBuf,
    pending: Mutex<PendingRecords>,
    has_pending_lines: Condvar,
    /// Lines that were taken from `pending`, and stay here until they are durable.
    unwritten_lines: Mutex<Vec<u8>>,
    /// Whether the last write failed, or `pending` has reached [`MAX_AUDIT_BUFFER_BYTES`].
    is_refusing: AtomicBool,
}

#[derive(Default)]
struct PendingRecords {
    lines: Vec<u8>,
    refused_count: u64,
    /// Becomes true once `lines` are durable, and is dropped if their first write fails.
    is_durable: watch::Sender<bool>,
    /// When the wait for the oldest of `lines` times out.
    deadline: Option<Instant>,
    /// The same for [`AuditLog::unwritten_lines`], whose lock a stalled write holds.
    unwritten_deadline: Option<Instant>,
}

impl AuditLog {
    /// Starts the thread that writes and syncs, which ends when the log is dropped.
    pub fn start(directory: PathBuf) -> Arc<Self> {
        let log = Arc::new(Self::new(directory));
        let weak_log = Arc::downgrade(&log);
        std::thread::spawn(move || {
            while let Some(log) = weak_log.upgrade() {
                let is_idle = |pending: &mut PendingRecords| pending.lines.is_empty();
                log.has_pending_lines.wait_while_for(
                    &mut log.pending.lock(),
                    is_idle,
                    RETRY_INTERVAL,
                );
                if !log.flush() {
                    std::thread::sleep(RETRY_INTERVAL);
                }
            }
        });
        log
    }

    fn new(directory: PathBuf) -> Self {
        let (pending, has_pending_lines, unwritten_lines, is_refusing) = Default::default();
        Self { directory, pending, has_pending_lines, unwritten_lines, is_refusing }
    }

    /// Fails while records cannot be written, or one has waited for [`FLUSH_TIMEOUT`].
    pub fn check_health(&self) -> Result<(), ApiError> {
        let pending = self.pending.lock();
        let deadline = pending.unwritten_deadline.or(pending.deadline);
        drop(pending);
        let is_stalled = deadline.is_some_and(|deadline| deadline <= Instant::now());
        if is_stalled || self.is_refusing.load(Relaxed) { Err(build_write_error()) } else { Ok(()) }
    }

    /// Refuses and counts a new request while records cannot be written, so that none runs unrecorded.
    pub fn check_capacity(&self) -> Result<(), ApiError> {
        self.check_health().inspect_err(|_| self.pending.lock().refused_count += 1)
    }

    /// Appends `record` at once, and returns the wait until it is durable. After an error of that
    /// wait, the request's reply must not be sent.
    pub fn append_record(
        &self,
        record: &AuditRecord,
    ) -> impl Future<Output = Result<(), ApiError>> + use<> {
        thread_local! {
            static SPARE_LINE: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
        }
        let mut line = SPARE_LINE.take();
        line.clear();
        begin_line(&mut line);
        append_field(&mut line, br#","api_key":"#, &record.api_key);
        if let Some(person) = record.person {
            append_field(&mut line, br#","person":"#, &person);
        }
        append_field(&mut line, br#","peer":"#, &record.peer);
        append_field(&mut line, br#","operation":"#, &record.operation);
        append_field(&mut line, br#","status":"#, &record.status);
        if !record.target_json.is_empty() {
            line.extend_from_slice(br#","target":"#);
            line.extend_from_slice(record.target_json);
        }
        line.extend_from_slice(b"}\n");

        let deadline = Instant::now() + FLUSH_TIMEOUT;
        let mut pending = self.pending.lock();
        pending.deadline.get_or_insert(deadline);
        pending.lines.extend_from_slice(&line);
        if pending.lines.len() >= MAX_AUDIT_BUFFER_BYTES {
            self.is_refusing.store(true, Relaxed);
        }
        let mut is_durable = pending.is_durable.subscribe();
        drop(pending);
        self.has_pending_lines.notify_one();
        if line.capacity() <= MAX_RETAINED_LINE_BYTES {
            SPARE_LINE.set(line);
        }
        async move {
            match timeout_at(deadline, is_durable.wait_for(|&value| value)).await {
                Ok(Ok(_)) => Ok(()),
                _ => Err(build_write_error()),
            }
        }
    }

    /// Makes the buffered records durable. After an I/O error, returns `false` and keeps them for
    /// the next call.
    pub fn flush(&self) -> bool {
        let mut lines = self.unwritten_lines.lock();
        let is_durable = self.take_pending_lines(&mut lines);
        let result = self.write_lines(&mut lines);
        let mut pending = self.pending.lock();
        if result.is_ok() {
            pending.unwritten_deadline = None;
        }
        let is_full = pending.lines.len() >= MAX_AUDIT_BUFFER_BYTES;
        self.is_refusing.store(result.is_err() || is_full, Relaxed);
        drop(pending);
        match &result {
            Ok(()) => _ = is_durable.send(true),
            Err(error) => {
                tracing::error!(%error, directory = ?self.directory, "cannot write the audit log");
            }
        }
        result.is_ok()
    }

    /// Appends the pending records to `lines`, and returns the sender for which they wait.
    fn take_pending_lines(&self, lines: &mut Vec<u8>) -> watch::Sender<bool> {
        let mut pending = self.pending.lock();
        let is_retry = !lines.is_empty();
        lines.append(&mut pending.lines);
        pending.unwritten_deadline = pending.unwritten_deadline.or(pending.deadline.take());
        // A line for each failed attempt would grow without bound.
        let refused_count = if is_retry { 0 } else { std::mem::take(&mut pending.refused_count) };
        if refused_count > 0 {
            begin_line(lines);
            append_field(lines, br#","dropped_records":"#, &refused_count);
            lines.extend_from_slice(b"}\n");
        }
        std::mem::take(&mut pending.is_durable)
    }

    fn write_lines(&self, lines: &mut Vec<u8>) -> io::Result<()> {
        if lines.is_empty() {
            return Ok(());
        }
        let time = humantime::format_rfc3339(SystemTime::now()).to_string();
        let date = &time[.."YYYY-MM-DD".len()];
        let path = self.directory.join(format!("{date}.v{FORMAT_VERSION}.jsonl"));
        recreate_directory(&self.directory);
        let mut file = OpenOptions::new().append(true).create(true).mode(0o600).open(&path)?;
        let complete_length = file.metadata()?.len();
        if complete_length == 0 {
            for directory in [&self.directory, &self.directory.join("..")] {
                File::open(directory)?.sync_all()?;
            }
        }
        if let Err(error) = file.write_all(lines).and_then(|()| file.sync_data()) {
            // Removes the partial write, which the retry would duplicate.
            file.set_len(complete_length)?;
            return Err(error);
        }
        lines.clear();
        Ok(())
    }
}

fn build_write_error() -> ApiError {
    let message = "the gateway cannot write its audit log; check the disk of its data directory";
    ApiError::new(ErrorCode::Unavailable, message)
}

fn begin_line(line: &mut Vec<u8>) {
    let time = humantime::format_rfc3339_millis(SystemTime::now());
    write!(line, r#"{{"time":"{time}""#).expect("a Vec accepts every write");
}

fn append_field(line: &mut Vec<u8>, prefix: &[u8], value: &impl serde::Serialize) {
    line.extend_from_slice(prefix);
    append_json(line, value);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn stalled_write_refuses_requests_even_if_no_request_waits_for_it() {
        let root = tempfile::tempdir().unwrap();
        let log = AuditLog::new(root.path().join("audit"));
        drop(log.append_record(&AuditRecord {
            api_key: None,
            person: None,
            peer: IpAddr::from([127, 0, 0, 1]),
            operation: "get_document",
            status: 200,
            target_json: b"",
        }));
        // The first step of a flush whose write does not return.
        log.take_pending_lines(&mut log.unwritten_lines.lock());
        tokio::time::advance(FLUSH_TIMEOUT / 2).await;
        assert!(log.check_health().is_ok());
        tokio::time::advance(FLUSH_TIMEOUT / 2).await;
        assert!(log.check_health().is_err() && log.check_capacity().is_err());
        assert!(log.flush() && log.check_capacity().is_ok());
    }

    #[tokio::test]
    async fn records_survive_a_write_error_and_a_full_buffer_refuses_requests() {
        let root = tempfile::tempdir().unwrap();
        let log = AuditLog::new(root.path().join("audit"));
        std::fs::write(&log.directory, "not a directory").unwrap();
        let append = |target_json: &[u8]| {
            let (api_key, peer) = (Some("a\"b"), IpAddr::from([127, 0, 0, 1]));
            let operation = "get_document";
            log.append_record(&AuditRecord {
                api_key,
                person: None,
                peer,
                operation,
                status: 200,
                target_json,
            })
        };
        let first_write = append(b"1");
        assert!(!log.flush() && first_write.await.is_err());
        assert!(log.check_capacity().is_err());
        let second_write = append(b"2");
        std::fs::remove_file(&log.directory).unwrap();
        assert!(log.flush() && second_write.await.is_ok());
        assert!(log.check_capacity().is_ok());
        let third_write = append(format!("\"{}\"", "3".repeat(MAX_AUDIT_BUFFER_BYTES)).as_bytes());
        assert!(log.check_capacity().is_err());
        assert!(log.flush() && third_write.await.is_ok());
        assert!(log.check_capacity().is_ok());

        let file = std::fs::read_dir(&log.directory).unwrap().next().unwrap().unwrap();
        let text = std::fs::read_to_string(file.path()).unwrap();
        let records: Vec<serde_json::Value> =
            text.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
        assert_eq!(records.len(), 4);
        assert_eq!(records[0]["api_key"], "a\"b");
        assert_eq!(records[0]["target"], 1);
        assert_eq!(records[1]["target"], 2);
        assert_eq!(records[2]["target"].as_str().map(str::len), Some(MAX_AUDIT_BUFFER_BYTES));
        assert_eq!(records[3]["dropped_records"], 2);
    }
}
