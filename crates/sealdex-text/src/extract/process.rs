//! Starts a worker process and reads its output lines, within a timeout.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus, Stdio};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use super::error::{ExtractError, Result};
use super::format::Format;
use super::limits::{MAX_MEMBER_BYTES, MAX_WARNING_BYTES};

/// First argument of the worker process. The second is the request.
pub const WORKER_SUBCOMMAND: &str = "extract-text";

/// Detects a binary that was replaced while the gateway was running.
pub(super) const PROTOCOL_VERSION: u8 = 4;

const SAMPLING_INTERVAL: Duration = Duration::from_millis(50);

/// The longest line holds an image in base64.
const MAX_LINE_BYTES: u64 = MAX_MEMBER_BYTES * 3 / 2;

#[derive(Serialize, Deserialize)]
pub(super) struct WorkerRequest {
    pub version: u8,
    pub task: Task,
    pub timeout: Duration,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Task {
    /// Parse standard input, and write one event a line as JSON.
    Parse { format: Format, has_ocr: bool },
    /// Become `program`, with access to `readable_paths` only.
    Execute { program: PathBuf, arguments: Vec<String>, readable_paths: Vec<PathBuf> },
}

/// Runs `task` on `input` in a new process of `program`. Returns the beginning of its standard error.
/// Subtracts its running time from `remaining`, without the time in `consume_line`.
pub(super) fn run_worker(
    program: &Path,
    task: Task,
    remaining: &mut Duration,
    mut input: impl Read + Send,
    mut consume_line: impl FnMut(&[u8]) -> Result,
) -> Result<String> {
    let timeout = *remaining;
    let request = WorkerRequest { version: PROTOCOL_VERSION, task, timeout };
    let mut child = Command::new(program)
        .arg(WORKER_SUBCOMMAND)
        .arg(serde_json::to_string(&request).map_err(io::Error::from)?)
        // The gateway's environment can hold the passphrase of the master key.
        .env_clear()
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()?;
    let mut stdin = child.stdin.take().expect("standard input is piped");
    let mut stdout = BufReader::new(child.stdout.take().expect("standard output is piped"));
    let mut stderr = child.stderr.take().expect("standard error is piped");
    thread::scope(|scope| {
        let (line_sender, line_receiver) = mpsc::sync_channel(1);
        let writer =
            scope.spawn(move || io::copy(&mut input, &mut stdin).and_then(|_| stdin.flush()));
        // The channel stays connected until the process has closed both of its outputs.
        let exit_sender = line_sender.clone();
        let error_reader = scope.spawn(move || {
            let mut message = Vec::new();
            let _ = stderr.by_ref().take(MAX_WARNING_BYTES as u64).read_to_end(&mut message);
            let _ = io::copy(&mut stderr, &mut io::sink());
            drop(exit_sender);
            message
        });
        scope.spawn(move || {
            loop {
                let mut line = Vec::new();
                let length = stdout.by_ref().take(MAX_LINE_BYTES).read_until(b'\n', &mut line);
                if !matches!(length, Ok(1..)) || line_sender.send(line).is_err() {
                    return;
                }
            }
        });
        let mut cpu_time = Duration::ZERO;
        let mut forward_lines = || loop {
            let start = Instant::now();
            let line = line_receiver.recv_timeout(SAMPLING_INTERVAL);
            let mut elapsed = start.elapsed();
            if line.is_err()
                && let Some((is_runnable, total)) = read_cpu_time(child.id())
            {
                let used = total.saturating_sub(std::mem::replace(&mut cpu_time, total));
                // A busy machine must not make a file unreadable, but a blocked process has to end.
                elapsed = if is_runnable { elapsed.min(used) } else { elapsed };
            }
            *remaining = remaining.saturating_sub(elapsed);
            match line {
                Err(RecvTimeoutError::Disconnected) => return Ok(()),
                _ if remaining.is_zero() => return Err(ExtractError::Timeout(timeout)),
                Ok(line) => consume_line(&line)?,
                Err(RecvTimeoutError::Timeout) => {}
            }
        };
        let result = forward_lines();
        drop(line_receiver);
        // The signal does not change the status of a process that is already exiting.
        let status = child.kill().and_then(|()| child.wait())?;
        result?;
        let message =
            check_status(status, &error_reader.join().expect("the reader does not panic"))?;
        match writer.join().expect("the writer does not panic") {
            Err(error) if error.kind() != io::ErrorKind::BrokenPipe => Err(error.into()),
            _ => Ok(message),
        }
    })
}

/// Returns whether a process is runnable, and its CPU time. Only Linux reports them.
fn read_cpu_time(process_id: u32) -> Option<(bool, Duration)> {
    const MILLIS_PER_TICK: u64 = 10;
    let status = std::fs::read_to_string(format!("/proc/{process_id}/stat")).ok()?;
    let mut fields = status.rsplit_once(") ")?.1.split(' ');
    let is_runnable = fields.next()? == "R";
    let ticks: u64 = fields.skip(10).take(2).filter_map(|field| field.parse::<u64>().ok()).sum();
    Some((is_runnable, Duration::from_millis(ticks * MILLIS_PER_TICK)))
}

fn check_status(status: ExitStatus, stderr: &[u8]) -> Result<String> {
    let message = String::from_utf8_lossy(stderr).replace('\n', " ");
    if status.success() {
        return Ok(message);
    }
    Err(ExtractError::ParserFailed { reason: format!("{status} {message}").trim().to_owned() })
}
