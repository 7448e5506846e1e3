//! Setup that every command shares: logging, resource limits and the async runtime.

use std::io::IsTerminal;
use std::num::NonZeroUsize;

use anyhow::Result;
use tracing_subscriber::EnvFilter;

const LOG_FILTER_VARIABLE: &str = "SEALDEX_LOG";
/// Dependencies stay silent: parsers can log document text, and Raft logs each failed message.
const DEFAULT_LOG_FILTER: &str = "sealdex=info";

/// Runs `main` on `worker_threads` threads, or on one for each core if `None`.
pub fn run_main(
    worker_threads: Option<NonZeroUsize>,
    main: impl Future<Output = Result<()>>,
) -> Result<()> {
    let filter = std::env::var(LOG_FILTER_VARIABLE).unwrap_or_else(|_| DEFAULT_LOG_FILTER.into());
    tracing_subscriber::fmt()
        .with_env_filter(EnvFilter::new(filter))
        .with_writer(std::io::stderr)
        .with_ansi(std::io::stderr().is_terminal())
        // Reporting a failed write to standard error would panic on a full disk.
        .log_internal_errors(false)
        .init();
    // A leader of 100 servers has more sockets than the usual soft limit of 1,024.
    if let Err(error) = rlimit::increase_nofile_limit(u64::MAX) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    if let Some(count) = worker_threads {
        builder.worker_threads(count.get());
    }
    let runtime = builder.enable_all().build()?;
    let result = runtime.block_on(main);
    // A blocked read of standard input or a running segment build must not delay the exit.
    runtime.shutdown_background();
    result
}
