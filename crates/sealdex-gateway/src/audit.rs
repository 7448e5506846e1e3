//! The audit log: a JSON line for each request, in a file for each UTC day.
//!
//! A request only appends to a buffer. One thread writes the buffer out and another syncs the
//! files, so no search waits for the disk.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::fs::{File, OpenOptions};
use std::io::{self, Write};
use std::net::IpAddr;
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;

use crate::data_directory::recreate_directory;
use crate::error::{ApiError, ErrorCode};
use crate::limits::MAX_AUDIT_BUFFER_BYTES;
use crate::response::append_json;

const FORMAT_VERSION: u8 = 1;
const MAX_RETAINED_LINE_BYTES: usize = 4 << 10;
const FLUSH_INTERVAL: Duration = Duration::from_millis(200);
const FLUSH_TIMEOUT: Duration = Duration::from_secs(5);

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
    /// Lines that were taken from `pending`, and stay here until a write succeeds.
    unwritten_lines: Mutex<Vec<u8>>,
    /// Whether `pending` has reached [`MAX_AUDIT_BUFFER_BYTES`].
    is_full: AtomicBool,
    /// The files, and the directory of a new one, that were written since their last fsync.
    unsynced_paths: Mutex<BTreeSet<PathBuf>>,
    /// Held while paths that were taken from `unsynced_paths` are synced.
    sync_lock: Mutex<()>,
}

#[derive(Default)]
struct PendingRecords {
    lines: Vec<u8>,
    refused_count: u64,
}

impl AuditLog {
    /// Starts the threads that write and sync, which end when the log is dropped.
    pub fn start(directory: PathBuf) -> Arc<Self> {
        let log = Arc::new(Self::new(directory));
        for run_step in [Self::write_records, Self::sync_files] {
            let weak_log = Arc::downgrade(&log);
            std::thread::spawn(move || {
                loop {
                    std::thread::sleep(FLUSH_INTERVAL);
                    let Some(log) = weak_log.upgrade() else { return };
                    run_step(&log);
                }
            });
        }
        log
    }

    fn new(directory: PathBuf) -> Self {
        let (pending, unwritten_lines, is_full, unsynced_paths, sync_lock) = Default::default();
        Self { directory, pending, unwritten_lines, is_full, unsynced_paths, sync_lock }
    }

    /// Refuses and counts a new request while the buffer is full, so that none is served unrecorded.
    pub fn check_capacity(&self) -> Result<(), ApiError> {
        if !self.is_full.load(Relaxed) {
            return Ok(());
        }
        self.pending.lock().refused_count += 1;
        let message =
            "the gateway cannot write its audit log; check the disk of its data directory";
        Err(ApiError::new(ErrorCode::Unavailable, message))
    }

    pub fn append_record(&self, record: &AuditRecord) {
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

        let mut pending = self.pending.lock();
        pending.lines.extend_from_slice(&line);
        if pending.lines.len() >= MAX_AUDIT_BUFFER_BYTES {
            self.is_full.store(true, Relaxed);
        }
        if line.capacity() <= MAX_RETAINED_LINE_BYTES {
            SPARE_LINE.set(line);
        }
    }

    /// Makes the buffered records durable.
    pub fn flush(&self) {
        self.write_records();
        self.sync_files();
    }

    /// Like [`Self::flush`], but leaves the records to the threads if the disk is stalled.
    pub async fn wait_for_flush(self: &Arc<Self>) {
        let log = self.clone();
        _ = tokio::time::timeout(FLUSH_TIMEOUT, tokio::task::spawn_blocking(move || log.flush()))
            .await;
    }

    fn sync_files(&self) {
        let _guard = self.sync_lock.lock();
        let paths = std::mem::take(&mut *self.unsynced_paths.lock());
        for path in paths {
            if let Err(error) = File::open(&path).and_then(|file| file.sync_all()) {
                tracing::error!(%error, ?path, "cannot sync the audit log");
            }
        }
    }

    /// Writes the buffered records. After an I/O error they are kept for the next call.
    fn write_records(&self) {
        let mut lines = self.unwritten_lines.lock();
        let result = self.write_lines(&mut lines).and_then(|()| {
            self.take_pending_lines(&mut lines);
            self.write_lines(&mut lines)
        });
        if let Err(error) = result {
            tracing::error!(%error, directory = ?self.directory, "cannot write the audit log");
        }
    }

    fn take_pending_lines(&self, lines: &mut Vec<u8>) {
        let mut pending = self.pending.lock();
        std::mem::swap(&mut pending.lines, lines);
        let refused_count = std::mem::take(&mut pending.refused_count);
        self.is_full.store(false, Relaxed);
        drop(pending);
        if refused_count > 0 {
            begin_line(lines);
            append_field(lines, br#","dropped_records":"#, &refused_count);
            lines.extend_from_slice(b"}\n");
        }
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
        if let Err(error) = file.write_all(lines) {
            // Removes the partial write, which the retry would duplicate.
            file.set_len(complete_length)?;
            return Err(error);
        }
        lines.clear();
        let directory = (complete_length == 0).then(|| self.directory.clone());
        self.unsynced_paths.lock().extend([path].into_iter().chain(directory));
        Ok(())
    }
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

    #[test]
    fn records_survive_a_write_error_and_a_full_buffer_refuses_requests() {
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
            });
        };
        append(b"1");
        log.flush();
        append(b"2");
        assert!(log.check_capacity().is_ok());
        append(format!("\"{}\"", "3".repeat(MAX_AUDIT_BUFFER_BYTES)).as_bytes());
        log.flush();
        assert!(log.check_capacity().is_err());
        std::fs::remove_file(&log.directory).unwrap();
        log.flush();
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
        assert_eq!(records[3]["dropped_records"], 1);
    }
}
