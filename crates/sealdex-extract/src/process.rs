//! Starts a worker process and reads its output lines, within a timeout.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::os::fd::OwnedFd;
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::{Child, ExitStatus};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, Scope, ScopedJoinHandle};
use std::time::{Duration, Instant};

use rustix::process::Signal;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::error::{ExtractError, Result};
use super::fork_server::{ForkServerPool, ForkedWorker};
use super::format::Format;
use super::limits::{MAX_MEMBER_BYTES, MAX_WARNING_BYTES};
use super::split::event::WalkOptions;
use super::worker_command::build_worker_command;

/// Detects a binary that was replaced while the gateway was running.
pub(super) const PROTOCOL_VERSION: u8 = 6;
/// What a worker of another version writes to its standard error.
pub(super) const VERSION_ERROR: &str = "unsupported worker version";

const SAMPLING_INTERVAL: Duration = Duration::from_millis(50);
/// A longer wait means that this process was paused or starved, which is not the worker's time.
const MAX_CHARGED_WAIT: Duration = Duration::from_millis(200);
/// If a worker with more resident memory gets SIGKILL, its file has exhausted the machine's memory,
/// and would do so again.
const MAX_ORDINARY_RESIDENT_BYTES: u64 = 1 << 30;
/// The exit status of a program whose libraries could not be loaded.
const LOADER_FAILURE_STATUS: i32 = 127;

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
    /// Like `Parse`, with the events of the members of a container. Standard input must be a file.
    Split { format: Format, options: WalkOptions },
    /// Write the own headers of the message on standard input as one line of JSON, or `null`.
    ReadHeaders { format: Format },
    /// Become `program`, with access to `readable_paths` only.
    Execute { program: PathBuf, arguments: Vec<String>, readable_paths: Vec<PathBuf> },
}

/// The standard input of a worker.
pub(super) enum WorkerInput<'a> {
    Pipe(Box<dyn Read + Send + 'a>),
    /// A read-only file, in which the worker can seek.
    File(File),
}

/// How a worker is started.
#[derive(Clone, Copy)]
pub(super) struct WorkerLauncher<'a> {
    pub program: &'a Path,
    /// With `None`, the worker executes `program`.
    pub fork_servers: Option<&'a ForkServerPool>,
}

enum WorkerProcess<'a> {
    Executed(Child),
    Forked(ForkedWorker<'a>),
}

impl<'a> WorkerLauncher<'a> {
    /// `streams` become the worker's standard input, output and error.
    fn start_worker(self, request: &str, streams: [OwnedFd; 3]) -> io::Result<WorkerProcess<'a>> {
        if let Some(pool) = self.fork_servers {
            return pool.fork_worker(self.program, request, streams).map(WorkerProcess::Forked);
        }
        let [stdin, stdout, stderr] = streams;
        let mut command = build_worker_command(self.program);
        command.arg(request).stdin(stdin).stdout(stdout).stderr(stderr);
        command.spawn().map(WorkerProcess::Executed)
    }
}

impl WorkerProcess<'_> {
    fn get_process_id(&self) -> u32 {
        match self {
            Self::Executed(child) => child.id(),
            Self::Forked(worker) => worker.process_id,
        }
    }

    fn kill_and_wait(self) -> io::Result<ExitStatus> {
        match self {
            Self::Executed(mut child) => child.kill().and_then(|()| child.wait()),
            Self::Forked(worker) => worker.kill_and_wait(),
        }
    }
}

pub(super) fn parse_event<T: DeserializeOwned>(line: &[u8]) -> Result<T> {
    serde_json::from_slice(line)
        .map_err(|_| ExtractError::ParserFailed { reason: "incomplete output".into() })
}

/// Runs `task` on `input` in a new process. Returns the beginning of its standard error.
/// Subtracts its running time from `remaining`, without the time in `consume_line`, which may add to it.
pub(super) fn run_worker(
    launcher: WorkerLauncher,
    task: Task,
    remaining: &mut Duration,
    input: WorkerInput,
    mut consume_line: impl FnMut(&[u8], &mut Duration) -> Result,
) -> Result<String> {
    let timeout = *remaining;
    let request = WorkerRequest { version: PROTOCOL_VERSION, task, timeout };
    let request = serde_json::to_string(&request).map_err(io::Error::from)?;
    let start_worker = || {
        let (worker_stdin, pipe) = match input {
            WorkerInput::Pipe(reader) => {
                let (worker_stdin, stdin) = io::pipe()?;
                (worker_stdin.into(), Some((reader, stdin)))
            }
            WorkerInput::File(file) => (file.into(), None),
        };
        let ((stdout, worker_stdout), (stderr, worker_stderr)) = (io::pipe()?, io::pipe()?);
        let streams = [worker_stdin, worker_stdout.into(), worker_stderr.into()];
        io::Result::Ok((launcher.start_worker(&request, streams)?, pipe, stdout, stderr))
    };
    let (child, pipe, stdout, mut stderr) = start_worker().map_err(|error| {
        ExtractError::from_interruption(format!("cannot start a worker: {error}"))
    })?;
    let mut stdout = BufReader::new(stdout);
    thread::scope(|scope| {
        let (line_sender, line_receiver) = mpsc::sync_channel(1);
        let writer = spawn_thread(scope, move || {
            pipe.map_or(Ok(()), |(mut input, mut stdin)| {
                io::copy(&mut input, &mut stdin).and_then(|_| stdin.flush())
            })
        });
        // The channel stays connected until the process has closed both of its outputs.
        let exit_sender = line_sender.clone();
        let error_reader = spawn_thread(scope, move || {
            let mut message = Vec::new();
            let _ = stderr.by_ref().take(MAX_WARNING_BYTES as u64).read_to_end(&mut message);
            let _ = io::copy(&mut stderr, &mut io::sink());
            drop(exit_sender);
            message
        });
        // Returns the last line if it is unterminated, as it may be when the worker is killed.
        let line_reader = spawn_thread(scope, move || {
            loop {
                let mut line = Vec::new();
                let length = stdout.by_ref().take(MAX_LINE_BYTES).read_until(b'\n', &mut line);
                if !line.ends_with(b"\n") && (line.len() as u64) < MAX_LINE_BYTES {
                    return length.map(|_| line);
                } else if line_sender.send(line).is_err() {
                    return Ok(Vec::new());
                }
            }
        });
        let (Ok(writer), Ok(error_reader), Ok(line_reader)) = (writer, error_reader, line_reader)
        else {
            // The threads that did start end when the pipes and the channel close.
            drop(line_receiver);
            let _ = child.kill_and_wait();
            return Err(ExtractError::from_interruption("cannot start the threads of a worker"));
        };
        let mut last_sample = ProcessSample::default();
        let mut stopped_time = Duration::ZERO;
        let mut uncharged_time = Duration::ZERO;
        let mut forward_lines = || loop {
            let start = Instant::now();
            let line = line_receiver.recv_timeout(SAMPLING_INTERVAL);
            uncharged_time += start.elapsed().min(MAX_CHARGED_WAIT);
            // The short waits between lines are charged together.
            let is_due = line.is_err() || uncharged_time >= SAMPLING_INTERVAL;
            let mut elapsed =
                if is_due { std::mem::take(&mut uncharged_time) } else { Duration::ZERO };
            if is_due && let Some(sample) = read_process_sample(child.get_process_id()) {
                // A busy machine must not make a file unreadable, but a blocked process has to end.
                match sample.state {
                    'R' => {
                        elapsed = elapsed.min(sample.cpu_time.saturating_sub(last_sample.cpu_time))
                    }
                    'T' | 't' | 'D' => stopped_time += std::mem::take(&mut elapsed),
                    _ => {}
                }
                // A process that is exiting has no resident memory.
                let resident_bytes = sample.resident_bytes.max(last_sample.resident_bytes);
                last_sample = ProcessSample { resident_bytes, ..sample };
            }
            *remaining = remaining.saturating_sub(elapsed);
            match line {
                Err(RecvTimeoutError::Disconnected) => return Ok(()),
                _ if remaining.is_zero() => return Err(ExtractError::Timeout(timeout)),
                _ if stopped_time > timeout => {
                    let reason =
                        format!("the worker was stopped or waited for a disk for {timeout:?}");
                    return Err(ExtractError::from_interruption(reason));
                }
                Ok(line) => consume_line(&line, remaining)?,
                Err(RecvTimeoutError::Timeout) => {}
            }
        };
        let result = forward_lines();
        drop(line_receiver);
        // The signal does not change the status of a process that is already exiting.
        let status = child.kill_and_wait();
        result?;
        let message = check_status(
            status.map_err(ExtractError::from_interruption)?,
            &error_reader.join().expect("the reader does not panic"),
            last_sample.resident_bytes,
        )?;
        let last_line = line_reader.join().expect("the reader does not panic");
        let last_line = last_line.map_err(ExtractError::from_interruption)?;
        if !last_line.is_empty() {
            consume_line(&last_line, remaining)?;
        }
        match writer.join().expect("the writer does not panic") {
            Err(error) if error.kind() != io::ErrorKind::BrokenPipe => {
                Err(ExtractError::from_interruption(error))
            }
            _ => Ok(message),
        }
    })
}

/// Unlike [`Scope::spawn`], this does not panic if the process is out of threads or address space.
fn spawn_thread<'scope, T: Send + 'scope>(
    scope: &'scope Scope<'scope, '_>,
    run: impl FnOnce() -> T + Send + 'scope,
) -> io::Result<ScopedJoinHandle<'scope, T>> {
    thread::Builder::new().spawn_scoped(scope, run)
}

/// What only Linux reports of a process.
#[derive(Default)]
struct ProcessSample {
    /// The letter that `ps` shows.
    state: char,
    cpu_time: Duration,
    resident_bytes: u64,
}

fn read_process_sample(process_id: u32) -> Option<ProcessSample> {
    const MILLIS_PER_TICK: u64 = 10;
    let status = std::fs::read_to_string(format!("/proc/{process_id}/stat")).ok()?;
    let fields = Vec::from_iter(status.rsplit_once(") ")?.1.split(' '));
    // proc_pid_stat(5) numbers the fields from 1, and the state is the third.
    let read_number = |number: usize| fields.get(number - 3)?.parse::<u64>().ok();
    Some(ProcessSample {
        state: fields.first()?.chars().next()?,
        cpu_time: Duration::from_millis((read_number(14)? + read_number(15)?) * MILLIS_PER_TICK),
        resident_bytes: read_number(24)? * rustix::param::page_size() as u64,
    })
}

/// Whether a process ended by a signal that it cannot have caused.
pub(super) fn is_interrupted(status: ExitStatus) -> bool {
    const SIGNALS: [Signal; 7] = [
        Signal::KILL,
        Signal::TERM,
        Signal::INT,
        Signal::HUP,
        Signal::QUIT,
        Signal::USR1,
        Signal::USR2,
    ];
    SIGNALS.iter().any(|signal| status.signal() == Some(signal.as_raw()))
}

fn check_status(status: ExitStatus, stderr: &[u8], resident_bytes: u64) -> Result<String> {
    let message = String::from_utf8_lossy(stderr).replace('\n', " ");
    if status.success() {
        return Ok(message);
    }
    let is_out_of_memory = status.signal() == Some(Signal::KILL.as_raw())
        && resident_bytes > MAX_ORDINARY_RESIDENT_BYTES;
    let is_unloadable = status.code() == Some(LOADER_FAILURE_STATUS);
    Err(if is_unloadable || is_interrupted(status) && !is_out_of_memory {
        ExtractError::from_interruption(format!("the worker ended with {status}"))
    } else if message.contains(VERSION_ERROR) {
        ExtractError::from_interruption("the program was replaced, and the gateway needs a restart")
    } else {
        ExtractError::ParserFailed { reason: format!("{status} {message}").trim().to_owned() }
    })
}
