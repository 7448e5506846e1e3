//! The `sealdex` command: servers, gateways, local clusters and the HTTP client.

#![forbid(unsafe_code)]

#[macro_use]
mod printing;

mod client;
mod demo;
mod deployment;
mod local;
mod node;
mod services;

use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Result;
use clap::{CommandFactory, Parser};
use sealdex_process::threads::{
    MAX_GATEWAY_THREADS, MAX_MANAGEMENT_THREADS, MAX_SERVER_THREADS, WorkerThreads,
    choose_thread_count,
};
use sealdex_process::{Allocator, ServiceArguments, fork_process, report_result, run_main};
use sealdex_server::bundle::run_server_from_bundle;
use sealdex_transport::priority::ThreadPriority;

use crate::deployment::authority::run_replace_authority;
use crate::deployment::commands::{run_bundle, run_create_key, run_init, run_protect_key};

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

/// Multi-keyword search over encrypted documents on untrusted, sharded servers.
#[derive(Parser)]
#[command(name = "sealdex", version)]
enum Command {
    /// Start a temporary cluster with sample case files and run example searches
    Demo(demo::DemoArguments),
    /// Create or reopen a cluster on this machine and run it in the foreground
    Local(local::LocalArguments),
    #[command(flatten)]
    Client(client::ClientCommand),
    /// Create the keys of a cluster and one configuration bundle for each process
    Init(deployment::commands::InitArguments),
    /// Create the bundle of an additional server or gateway
    Bundle(deployment::commands::BundleArguments),
    /// Replace the certificate authority and all certificates in three steps, without a stop
    ReplaceAuthority(deployment::authority::ReplaceArguments),
    /// Create a master key file for `rotate-key`
    CreateKey(deployment::commands::CreateKeyArguments),
    /// Encrypt existing master key files under a passphrase or through a KMS
    ProtectKey(deployment::commands::ProtectKeyArguments),
    /// Run a server, which stores and searches encrypted data without the master key
    Server(ServiceArguments),
    /// Run a gateway, which holds the master key and serves the HTTP API
    Gateway {
        #[command(flatten)]
        service: ServiceArguments,
        /// Read the key files from this directory instead of the bundle
        #[arg(long, hide = true)]
        key_dir: Option<PathBuf>,
    },
    /// Add a server to a running cluster, or remove one
    #[command(subcommand)]
    Node(node::NodeCommand),
    /// Load a generated corpus and measure searches and updates, checking every answer
    Bench {
        #[command(flatten)]
        connection: client::ConnectionArguments,
        #[command(flatten)]
        arguments: sealdex_bench::BenchArguments,
    },
    /// Print a completion script for a shell
    Completions { shell: clap_complete::Shell },
    /// Parse one file for a gateway. Without a request, fork a process for each file
    #[command(name = sealdex_extract::WORKER_SUBCOMMAND, hide = true)]
    ExtractText { request: Option<String> },
}

fn main() -> ExitCode {
    let exit_code = run_command(Command::parse());
    if printing::has_lost_output() { ExitCode::FAILURE } else { exit_code }
}

fn run_command(command: Command) -> ExitCode {
    match command {
        Command::Server(arguments) => {
            arguments.run_service(MAX_SERVER_THREADS, run_server_from_bundle)
        }
        Command::Gateway { service, key_dir } => service
            .run_service(MAX_GATEWAY_THREADS, |service| services::run_gateway(service, key_dir)),
        // Starting worker threads would take a client command longer than its request.
        Command::Client(command) => {
            run_main(WorkerThreads::CallingThread, None, None, client::run_client_command(command))
        }
        Command::Bench { connection, arguments } => {
            let threads = WorkerThreads::Fixed(choose_thread_count(None, NonZeroUsize::MAX));
            // A load generator that waits for a core would report that time as the cluster's latency.
            let priority = ThreadPriority::Interactive;
            run_main(threads, Some(priority), None, run_bench(connection, arguments))
        }
        Command::Demo(arguments) => run_management(demo::run_demo(arguments)),
        Command::Local(arguments) => run_management(local::run_local(arguments)),
        Command::Init(arguments) => run_management(async { run_init(arguments) }),
        Command::Bundle(arguments) => run_management(async { run_bundle(arguments) }),
        Command::ReplaceAuthority(arguments) => {
            run_management(async { run_replace_authority(arguments) })
        }
        Command::CreateKey(arguments) => run_management(async { run_create_key(arguments) }),
        Command::ProtectKey(arguments) => run_management(async { run_protect_key(arguments) }),
        Command::Node(command) => run_management(node::run_node_command(command)),
        Command::Completions { shell } => run_management(async { print_completions(shell) }),
        Command::ExtractText { request } => run_parser_process(request.as_deref()),
    }
}

/// Starts no runtime, since a fork server must have a single thread.
fn run_parser_process(request: Option<&str>) -> ExitCode {
    report_result(
        match request {
            Some(request) => sealdex_extract::run_extraction_worker(request),
            None => sealdex_extract::run_fork_server(fork_process),
        }
        .map_err(Into::into),
    )
}

fn run_management(command: impl Future<Output = Result<()>>) -> ExitCode {
    let threads = WorkerThreads::Fixed(choose_thread_count(None, MAX_MANAGEMENT_THREADS));
    run_main(threads, None, None, command)
}

async fn run_bench(
    connection: client::ConnectionArguments,
    arguments: sealdex_bench::BenchArguments,
) -> Result<()> {
    let resolve_settings = || {
        let client::ConnectionSettings { urls, api_key, ca_file } = connection.resolve()?;
        Ok(sealdex_bench::GatewaySettings { urls, api_key, ca_file })
    };
    let read_config = |bundle: &Path| services::read_client_config(bundle, bundle);
    sealdex_bench::run_bench(arguments, resolve_settings, read_config).await
}

fn print_completions(shell: clap_complete::Shell) -> Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut Command::command(), "sealdex", &mut script);
    println!("{}", str::from_utf8(&script)?.trim_end());
    Ok(())
}
