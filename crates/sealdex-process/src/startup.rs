//! Setup that every command shares: logging, signals, resource limits and the async runtime.

use std::io::IsTerminal;
use std::path::Path;
use std::pin::pin;
use std::process::ExitCode;

use anyhow::Result;
use futures::future::select;
use sealdex_transport::panics::ExitOnPanic;
use sealdex_transport::priority::{ThreadPriority, set_thread_priority};
use tokio::signal::unix::{SignalKind, signal};
use tokio_util::sync::CancellationToken;
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::writer::BoxMakeWriter;

use crate::files::open_for_append;
use crate::threads::WorkerThreads;
use crate::worker_scaling::WorkerScaler;

const LOG_FILTER_VARIABLE: &str = "SEALDEX_LOG";
/// Dependencies stay silent: parsers can log document text, and Raft logs each failed message.
const DEFAULT_LOG_FILTER: &str = "sealdex=info";

/// Runs `main` and its tasks on `worker_threads`.
pub fn run_main(
    worker_threads: WorkerThreads,
    priority: Option<ThreadPriority>,
    log_file: Option<&Path>,
    main: impl Future<Output = Result<()>>,
) -> ExitCode {
    reserve_file_descriptors();
    report_result(run_on_runtime(worker_threads, priority, log_file, main))
}

/// Prints the error of `result`, and returns the exit status of the process.
pub fn report_result(result: Result<()>) -> ExitCode {
    match result {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            // `eprintln!` would panic on a full disk.
            let _ = std::io::Write::write_fmt(
                &mut anstream::stderr(),
                format_args!("error: {error:#}\n"),
            );
            ExitCode::FAILURE
        }
    }
}

fn run_on_runtime(
    worker_threads: WorkerThreads,
    priority: Option<ThreadPriority>,
    log_file: Option<&Path>,
    main: impl Future<Output = Result<()>>,
) -> Result<()> {
    initialize_logging(log_file)?;
    let mut builder = tokio::runtime::Builder::new_current_thread();
    if let WorkerThreads::Fixed(thread_count) | WorkerThreads::Scaled(thread_count) = worker_threads
    {
        builder = tokio::runtime::Builder::new_multi_thread();
        builder.worker_threads(thread_count.get());
    }
    if let Some(priority) = priority {
        builder.on_thread_start(move || set_thread_priority(priority));
    }
    builder.enable_all();
    let scaler = matches!(worker_threads, WorkerThreads::Scaled(count) if count.get() > 1)
        .then(|| WorkerScaler::new(&mut builder));
    let runtime = builder.build()?;
    scaler.as_ref().map(|scaler| scaler.start_scaling(runtime.handle().clone())).transpose()?;
    let panic_policy = ExitOnPanic::install();
    let result = runtime.block_on(main);
    drop((panic_policy, scaler));
    // A blocked read of standard input or a running segment build must not delay the exit.
    runtime.shutdown_background();
    result
}

/// Raises the limit on open files, and grows the descriptor table for many connections.
///
/// Call it before the first thread starts. After that, each doubling of the table blocks the thread
/// that opens a socket for tens of milliseconds (`journal/decisions/search/search-pauses.md`).
pub fn reserve_file_descriptors() {
    const TABLE_SIZE: u64 = 1 << 16;
    let result = rlimit::increase_nofile_limit(u64::MAX).and_then(|limit| {
        Ok(rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), limit.min(TABLE_SIZE) as i32 - 1)?)
    });
    if let Err(error) = result {
        eprintln!("warning: cannot reserve file descriptors: {error}");
    }
}

/// Returns a token that SIGINT, SIGTERM or SIGHUP cancels. A second SIGINT or SIGTERM ends the
/// process at once.
pub fn watch_termination_signals() -> Result<CancellationToken> {
    let mut interrupts = signal(SignalKind::interrupt())?;
    let mut terminations = signal(SignalKind::terminate())?;
    let shutdown = CancellationToken::new();
    if is_hangup_fatal() {
        let (mut hangups, cancel_guard) =
            (signal(SignalKind::hangup())?, shutdown.clone().drop_guard());
        tokio::spawn(async move {
            hangups.recv().await;
            drop(cancel_guard);
        });
    }
    let cancel_guard = shutdown.clone().drop_guard();
    tokio::spawn(async move {
        select(pin!(interrupts.recv()), pin!(terminations.recv())).await;
        drop(cancel_guard);
        select(pin!(interrupts.recv()), pin!(terminations.recv())).await;
        std::process::exit(1);
    });
    Ok(shutdown)
}

/// A handler of SIGHUP would undo `nohup`, which ignores that signal.
pub fn is_hangup_fatal() -> bool {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let mask = status.lines().find_map(|line| line.strip_prefix("SigIgn:"));
    let bit = 1 << (SignalKind::hangup().as_raw_value() - 1);
    mask.and_then(|mask| u128::from_str_radix(mask.trim(), 16).ok())
        .is_some_and(|mask| mask & bit == 0)
}

fn initialize_logging(log_file: Option<&Path>) -> Result<()> {
    let filter = std::env::var(LOG_FILTER_VARIABLE).unwrap_or_else(|_| DEFAULT_LOG_FILTER.into());
    let writer = match log_file {
        Some(path) => BoxMakeWriter::new(open_for_append(path)?),
        None => BoxMakeWriter::new(std::io::stderr),
    };
    tracing_subscriber::fmt()
        .with_env_filter(EnvFilter::new(filter))
        .with_writer(writer)
        .with_ansi(log_file.is_none() && std::io::stderr().is_terminal())
        // Reporting a failed write to standard error would panic on a full disk.
        .log_internal_errors(false)
        .init();
    Ok(())
}
