//! The command line of workers and fork servers.

use std::path::Path;
use std::process::Command;

/// First argument of the worker process. The second is the request, which a fork server lacks.
pub const WORKER_SUBCOMMAND: &str = "extract-text";

pub(super) fn build_worker_command(program: &Path) -> Command {
    let mut command = Command::new(program);
    // The gateway's environment can hold the passphrase of the master key.
    command.arg(WORKER_SUBCOMMAND).env_clear();
    command
}
