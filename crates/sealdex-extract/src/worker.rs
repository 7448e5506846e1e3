//! The body of the child process in which parsers and OCR run. There, an exploit, a stack overflow,
//! an endless loop or a decompression bomb costs one file and not the gateway.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsFd;
use std::os::unix::process::CommandExt;
use std::process::{self, Command};

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use super::dispatch::parse_stream;
use super::limits::MAX_MEMORY_BYTES;
use super::mail::read_own_headers;
use super::process::{PROTOCOL_VERSION, Task, VERSION_ERROR, WorkerRequest};
#[cfg(target_os = "linux")]
use super::sandbox;
use super::split::walk::walk_container;

/// Leaves the cores to searches.
const NICENESS: i32 = 10;

/// Runs the worker. `request` is the argument after [`super::WORKER_SUBCOMMAND`].
pub fn run_extraction_worker(request: &str) -> io::Result<()> {
    let request: WorkerRequest = serde_json::from_str(request)?;
    if request.version != PROTOCOL_VERSION {
        return Err(io::Error::other(format!("{VERSION_ERROR} {}", request.version)));
    }
    lower_limit(Resource::Data, MAX_MEMORY_BYTES);
    // A core dump would put plaintext on disk.
    lower_limit(Resource::Core, 0);
    // Ends an endless loop even if the parent is killed first. Rendering pages for OCR overlaps
    // with waiting for it and extends the timeout, so a worker can use more processor time than that.
    lower_limit(Resource::Cpu, request.timeout.as_secs().saturating_mul(10).saturating_add(10));
    let _ = rustix::process::nice(NICENESS);
    match request.task {
        Task::Parse { format, has_ocr } => {
            #[cfg(target_os = "linux")]
            sandbox::confine_parser().map_err(io::Error::other)?;
            parse_stream(io::stdin().lock(), format, has_ocr, &mut write_event);
            Ok(())
        }
        Task::Split { format, options } => {
            let file = File::from(io::stdin().as_fd().try_clone_to_owned()?);
            #[cfg(target_os = "linux")]
            sandbox::confine_parser().map_err(io::Error::other)?;
            let mut sink = |event| {
                write_event(event);
                Ok(())
            };
            walk_container(file, format, options, &mut sink).map_err(io::Error::other)
        }
        Task::ReadHeaders { format } => {
            #[cfg(target_os = "linux")]
            sandbox::confine_parser().map_err(io::Error::other)?;
            write_event(read_own_headers(io::stdin().lock(), format));
            Ok(())
        }
        Task::Execute { program, arguments, readable_paths } => {
            #[cfg(target_os = "linux")]
            sandbox::confine_program(&readable_paths).map_err(io::Error::other)?;
            // Pages are recognized in parallel, so OpenMP threads would only contend for cores.
            Err(Command::new(program).args(arguments).env("OMP_THREAD_LIMIT", "1").exec())
        }
    }
}

/// Writes `event` at once, so that the parent keeps the text that precedes a crash.
fn write_event(event: impl serde::Serialize) {
    let line = serde_json::to_string(&event).expect("an event is serializable") + "\n";
    if io::stdout().write_all(line.as_bytes()).is_err() {
        process::exit(1);
    }
}

/// Best effort: not every system supports every limit, and the parent's timeout applies anyway.
fn lower_limit(resource: Resource, limit: u64) {
    let previous = getrlimit(resource);
    let current = Some(previous.current.map_or(limit, |current| current.min(limit)));
    let _ = setrlimit(resource, Rlimit { current, ..previous });
}
