//! The `sealdex-server` command, for untrusted machines. It links no key code and no file parser.

#![forbid(unsafe_code)]

use std::process::ExitCode;

use clap::Parser;
use sealdex_process::threads::MAX_SERVER_THREADS;
use sealdex_process::{Allocator, ServiceArguments};
use sealdex_server::bundle::run_server_from_bundle;

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

/// Run a server, which stores and searches encrypted data without the master key
#[derive(Parser)]
#[command(name = "sealdex-server", version)]
struct Command {
    #[command(flatten)]
    arguments: ServiceArguments,
}

fn main() -> ExitCode {
    Command::parse().arguments.run_service(MAX_SERVER_THREADS, run_server_from_bundle)
}
