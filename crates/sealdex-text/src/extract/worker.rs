//! Runs the parsers in a child process, where a stack overflow, an endless loop or a
//! decompression bomb costs one file and not the gateway.
//!
//! The child reads the file from standard input and writes one JSON [`WorkerEvent`] a line, so
//! the parent keeps the text that precedes a crash.

use std::borrow::Cow;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Write};
use std::path::Path;
use std::process::{ChildStdout, Command, Stdio};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde::{Deserialize, Serialize};

use super::{ExtractError, Field, Format, TextSink, parse_stream};

/// First argument of the worker process. The second is the request.
pub const WORKER_SUBCOMMAND: &str = "extract-text";

/// Detects a binary that was replaced while the gateway was running.
const PROTOCOL_VERSION: u8 = 1;
const MAX_MEMORY_BYTES: u64 = 4 << 30;

#[derive(Serialize, Deserialize)]
struct WorkerRequest {
    version: u8,
    format: Format,
    timeout: Duration,
}

#[derive(Serialize, Deserialize)]
enum WorkerEvent<'a> {
    Text(Cow<'a, str>),
    Field(Field),
    Warning(String),
    End,
}

/// The body of the worker process. `request` is the argument after [`WORKER_SUBCOMMAND`].
pub fn run_extraction_worker(request: &str) -> io::Result<()> {
    let request: WorkerRequest = serde_json::from_str(request)?;
    if request.version != PROTOCOL_VERSION {
        return Err(io::Error::other(format!("unsupported worker version {}", request.version)));
    }
    lower_limit(Resource::Data, MAX_MEMORY_BYTES);
    // A core dump would put plaintext on disk.
    lower_limit(Resource::Core, 0);
    // Ends an endless loop even if the parent is killed first.
    lower_limit(Resource::Cpu, request.timeout.as_secs().saturating_add(10));
    let mut writer = EventWriter;
    if let Err(error) = parse_stream(io::stdin().lock(), request.format, &mut writer) {
        writer.write_event(&WorkerEvent::Warning(error.to_string()))?;
    }
    writer.write_event(&WorkerEvent::End)
}

/// Best effort: not every system supports every limit, and the parent's timeout applies anyway.
fn lower_limit(resource: Resource, limit: u64) {
    let previous = getrlimit(resource);
    let current = Some(previous.current.map_or(limit, |current| current.min(limit)));
    let _ = setrlimit(resource, Rlimit { current, ..previous });
}

struct EventWriter;

impl EventWriter {
    fn write_event(&mut self, event: &WorkerEvent) -> io::Result<()> {
        writeln!(io::stdout(), "{}", serde_json::to_string(event)?)
    }
}

impl TextSink for EventWriter {
    fn add_text(&mut self, text: &str) -> Result<(), ExtractError> {
        Ok(self.write_event(&WorkerEvent::Text(text.into()))?)
    }

    fn add_field(&mut self, field: Field) -> Result<(), ExtractError> {
        Ok(self.write_event(&WorkerEvent::Field(field))?)
    }

    fn add_warning(&mut self, warning: String) -> Result<(), ExtractError> {
        Ok(self.write_event(&WorkerEvent::Warning(warning))?)
    }
}

/// Parses `file` in a new process of `program`, which is killed after `timeout`.
pub(super) fn extract_in_worker(
    program: &Path,
    timeout: Duration,
    file: File,
    format: Format,
    sink: &mut dyn TextSink,
) -> Result<(), ExtractError> {
    let request = WorkerRequest { version: PROTOCOL_VERSION, format, timeout };
    let mut child = Command::new(program)
        .arg(WORKER_SUBCOMMAND)
        .arg(serde_json::to_string(&request).map_err(io::Error::from)?)
        // The gateway's environment can hold the passphrase of the master key.
        .env_clear()
        .stdin(file)
        .stdout(Stdio::piped())
        .stderr(Stdio::null())
        .spawn()?;
    let output = child.stdout.take().expect("standard output is piped");
    let (finished_sender, finished_receiver) = mpsc::channel::<()>();
    let watchdog = thread::spawn(move || {
        let timed_out = finished_receiver.recv_timeout(timeout) == Err(RecvTimeoutError::Timeout);
        child.kill().and_then(|()| child.wait()).map(|status| (timed_out, status))
    });
    let is_complete = forward_events(output, sink);
    drop(finished_sender);
    let (timed_out, status) = watchdog.join().expect("the watchdog does not panic")?;
    match (is_complete?, timed_out) {
        (true, _) => Ok(()),
        (false, true) => Err(ExtractError::Timeout(timeout)),
        (false, false) => Err(ExtractError::ParserFailed(status.to_string())),
    }
}

/// Passes the worker's events to `sink`. Returns false if the output stops before `End`.
fn forward_events(output: ChildStdout, sink: &mut dyn TextSink) -> Result<bool, ExtractError> {
    for line in BufReader::new(output).split(b'\n') {
        match serde_json::from_slice(&line?) {
            Ok(WorkerEvent::Text(text)) => sink.add_text(&text)?,
            Ok(WorkerEvent::Warning(warning)) => sink.add_warning(warning)?,
            Ok(WorkerEvent::Field(field)) => sink.add_field(field)?,
            Ok(WorkerEvent::End) => return Ok(true),
            Err(_) => break,
        }
    }
    Ok(false)
}
