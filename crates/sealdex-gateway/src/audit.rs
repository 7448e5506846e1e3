//! The audit log: a JSON line for each request, in a file for each UTC day.
//!
//! A request only appends to a buffer. A thread writes the buffer out, so no request waits for
//! the disk.

use std::cell::Cell;
use std::fs::OpenOptions;
use std::io::{self, Write};
use std::net::IpAddr;
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;

use crate::limits::MAX_AUDIT_BUFFER_BYTES;
use crate::response::append_json;

const FORMAT_VERSION: u8 = 1;
const MAX_RETAINED_LINE_BYTES: usize = 4 << 10;
const FLUSH_INTERVAL: Duration = Duration::from_millis(200);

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
}

#[derive(Default)]
struct PendingRecords {
    lines: Vec<u8>,
    dropped_count: u64,
}

impl AuditLog {
    /// Starts the writer thread, which ends when the log is dropped.
    pub fn start(directory: PathBuf) -> Arc<Self> {
        let log = Arc::new(Self::new(directory));
        let weak_log = Arc::downgrade(&log);
        std::thread::spawn(move || {
            loop {
                std::thread::sleep(FLUSH_INTERVAL);
                let Some(log) = weak_log.upgrade() else { return };
                log.flush();
            }
        });
        log
    }

    fn new(directory: PathBuf) -> Self {
        Self { directory, pending: Mutex::default(), unwritten_lines: Mutex::default() }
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
        if pending.lines.len() + line.len() <= MAX_AUDIT_BUFFER_BYTES {
            pending.lines.extend_from_slice(&line);
        } else {
            pending.dropped_count += 1;
        }
        if line.capacity() <= MAX_RETAINED_LINE_BYTES {
            SPARE_LINE.set(line);
        }
    }

    /// Writes the buffered records. After an I/O error they are kept for the next call.
    pub fn flush(&self) {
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
        let dropped_count = std::mem::take(&mut pending.dropped_count);
        drop(pending);
        if dropped_count > 0 {
            begin_line(lines);
            append_field(lines, br#","dropped_records":"#, &dropped_count);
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
        let mut file = OpenOptions::new().append(true).create(true).mode(0o600).open(path)?;
        let complete_length = file.metadata()?.len();
        if let Err(error) = file.write_all(lines) {
            // Removes the partial write, which the retry would duplicate.
            file.set_len(complete_length)?;
            return Err(error);
        }
        lines.clear();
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
    fn records_survive_a_write_error_and_overflow_is_recorded() {
        let root = tempfile::tempdir().unwrap();
        let log = AuditLog::new(root.path().join("audit"));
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
        append(&vec![b'3'; MAX_AUDIT_BUFFER_BYTES]);
        std::fs::create_dir(&log.directory).unwrap();
        log.flush();

        let file = std::fs::read_dir(&log.directory).unwrap().next().unwrap().unwrap();
        let text = std::fs::read_to_string(file.path()).unwrap();
        let records: Vec<serde_json::Value> =
            text.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
        assert_eq!(records.len(), 3);
        assert_eq!(records[0]["api_key"], "a\"b");
        assert_eq!(records[0]["target"], 1);
        assert_eq!(records[1]["target"], 2);
        assert_eq!(records[2]["dropped_records"], 1);
    }
}
