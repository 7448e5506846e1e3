//! The `sealdex` command: servers, gateways, local clusters and the HTTP client.

mod allocator;
mod client;
mod demo;
mod deployment;
mod local;
mod node;
mod process;
mod services;
mod threads;

use std::num::NonZeroUsize;
use std::process::ExitCode;

use anyhow::Result;
use clap::{CommandFactory, Parser};
use sealdex_protocol::priority::{ThreadPriority, separate_cores_permanently};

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
    /// Run a server, which stores and searches encrypted data without the master key
    Server(services::ServiceArguments),
    /// Run a gateway, which holds the master key and serves the HTTP API
    Gateway(services::ServiceArguments),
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
}

fn main() -> ExitCode {
    let command = Command::parse();
    let (thread_limit, service) = match &command {
        Command::Server(service) => (threads::MAX_SERVER_THREADS, Some(service)),
        Command::Gateway(service) => (threads::MAX_GATEWAY_THREADS, Some(service)),
        Command::Bench { .. } => (NonZeroUsize::MAX, None),
        _ => (threads::MAX_MANAGEMENT_THREADS, None),
    };
    let requested_threads = service.and_then(|service| service.threads);
    // Starting worker threads would take a client command longer than its request.
    let worker_threads = (!matches!(command, Command::Client(_)))
        .then(|| threads::choose_thread_count(requested_threads, thread_limit));
    let log_file = service.and_then(|service| service.log_file.clone());
    if let Err(error) = process::reserve_file_descriptors() {
        eprintln!("warning: cannot reserve file descriptors: {error}");
    }
    if service.is_some() {
        allocator::start_purge_thread();
    }
    if matches!(command, Command::Server(_)) {
        separate_cores_permanently();
    }
    // A load generator that waits for a core would report that time as the cluster's latency.
    let is_latency_sensitive = service.is_some() || matches!(command, Command::Bench { .. });
    let priority = is_latency_sensitive.then_some(ThreadPriority::Interactive);
    match process::run_main(worker_threads, priority, log_file.as_deref(), run_command(command)) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

async fn run_command(command: Command) -> Result<()> {
    match command {
        Command::Demo(arguments) => demo::run_demo(arguments).await,
        Command::Local(arguments) => local::run_local(arguments).await,
        Command::Client(command) => client::run_client_command(command).await,
        Command::Init(arguments) => deployment::commands::run_init(arguments),
        Command::Bundle(arguments) => deployment::commands::run_bundle(arguments),
        Command::Server(arguments) => services::run_server(arguments).await,
        Command::Gateway(arguments) => services::run_gateway(arguments).await,
        Command::Node(command) => node::run_node_command(command).await,
        Command::Bench { connection, arguments } => {
            let resolve_settings = || {
                let client::ConnectionSettings { urls, api_key, ca_file } = connection.resolve()?;
                Ok(sealdex_bench::GatewaySettings { urls, api_key, ca_file })
            };
            sealdex_bench::run_bench(arguments, resolve_settings, services::read_client_config)
                .await
        }
        Command::Completions { shell } => print_completions(shell),
    }
}

fn print_completions(shell: clap_complete::Shell) -> Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut Command::command(), "sealdex", &mut script);
    Ok(std::io::Write::write_all(&mut std::io::stdout(), &script)?)
}
