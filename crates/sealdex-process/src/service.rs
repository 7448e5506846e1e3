//! The arguments and the start of a server or a gateway.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use sealdex_transport::priority::{ThreadPriority, share_read_activity};
use tokio_util::sync::CancellationToken;

use crate::address::Address;
use crate::allocator::{adapt_to_address_space_limit, start_purge_thread};
use crate::files::{create_private_directory, open_for_append};
use crate::startup::{reserve_file_descriptors, run_main, watch_termination_signals};
use crate::supervisor_lock::watch_supervisor;
use crate::threads::{WorkerThreads, choose_thread_count};

/// The default data directory, inside the bundle.
pub const DATA_DIRECTORY: &str = "data";

#[derive(Clone, clap::Args)]
pub struct ServiceArguments {
    /// The directory that `init` or `bundle` wrote for this process
    pub bundle: PathBuf,
    /// Listen here. Peers still connect to the address given to `init` or `node add`
    #[arg(long, value_name = "HOST:PORT")]
    pub listen: Option<Address>,
    /// Where the process stores its files [default: BUNDLE/data]
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    /// The most threads that handle requests [default: chosen from the number of cores]
    #[arg(long, value_name = "COUNT")]
    pub threads: Option<NonZeroUsize>,
    /// Append the log to this file instead of standard error
    #[arg(long, value_name = "FILE")]
    pub log_file: Option<PathBuf>,
    /// Stop when the `sealdex local` that holds this lock exits
    #[arg(long, hide = true)]
    supervisor_lock: Option<PathBuf>,
}

impl ServiceArguments {
    /// Runs `main` as this process, by default on at most `max_threads` request threads.
    pub fn run_service(
        self,
        max_threads: NonZeroUsize,
        main: impl AsyncFnOnce(Self) -> Result<()>,
    ) -> ExitCode {
        reserve_file_descriptors();
        adapt_to_address_space_limit();
        start_purge_thread();
        let threads = WorkerThreads::Scaled(choose_thread_count(self.threads, max_threads));
        let priority = ThreadPriority::Interactive;
        run_main(threads, Some(priority), self.log_file.as_deref(), main(self.clone()))
    }

    /// Creates the data directory if it is missing, and returns its path.
    pub fn create_data_directory(&self) -> Result<PathBuf> {
        let default = || self.bundle.join(DATA_DIRECTORY);
        let directory = self.data_dir.clone().unwrap_or_else(default);
        create_private_directory(&directory)?;
        Ok(directory)
    }

    /// Returns a token that a termination signal or the supervisor's exit cancels.
    pub fn watch_for_shutdown(&self) -> Result<CancellationToken> {
        let shutdown = watch_termination_signals()?;
        if let Some(path) = &self.supervisor_lock {
            watch_supervisor(path, shutdown.clone())?;
            share_read_activity(open_for_append(&path.with_file_name("reads.lock"))?);
        }
        Ok(shutdown)
    }
}
