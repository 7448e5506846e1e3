//! The `sealdex` command: servers, gateways, local clusters and the HTTP client.

pub mod client;
mod process;

use std::process::ExitCode;

use anyhow::Result;
use clap::{CommandFactory, Parser};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Multi-keyword search over encrypted documents on untrusted, sharded servers.
#[derive(Parser)]
#[command(name = "sealdex", version)]
enum Command {
    #[command(flatten)]
    Client(client::ClientCommand),
    /// Print a completion script for a shell
    Completions { shell: clap_complete::Shell },
}

fn main() -> ExitCode {
    let command = Command::parse();
    match process::run_main(None, run_command(command)) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

async fn run_command(command: Command) -> Result<()> {
    match command {
        Command::Client(command) => client::run_client_command(command).await,
        Command::Completions { shell } => print_completions(shell),
    }
}

fn print_completions(shell: clap_complete::Shell) -> Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut Command::command(), "sealdex", &mut script);
    Ok(std::io::Write::write_all(&mut std::io::stdout(), &script)?)
}
