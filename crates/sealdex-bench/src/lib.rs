//! Seeded workloads and an answer-checking load generator for Sealdex.
//!
//! [`run_bench`] implements `sealdex bench`. `docs/internals/benchmarking.md` describes the method.

#![forbid(unsafe_code)]

// Unlike the standard macros, these do not panic on a closed pipe.
#[macro_use(eprintln, println)]
extern crate anstream;

mod arguments;
mod check;
mod connections;
mod counters;
mod error;
mod http;
mod load;
mod operations;
mod report;
mod requests;
mod run;
mod state;
mod status;
pub mod workload;

use std::path::Path;

pub use arguments::BenchArguments;
use arguments::BenchCommand;
pub use error::{BenchError, RequestError};
pub use http::GatewaySettings;
use sealdex_client::ClientConfig;

/// Runs one `sealdex bench` subcommand. `resolve_settings` is called only if it needs a gateway,
/// and `read_client_config` only for the bundle of `operations --bundle`.
///
/// A wrong answer from the cluster is [`BenchError::WrongAnswers`].
pub async fn run_bench<E: From<BenchError>>(
    arguments: BenchArguments,
    resolve_settings: impl FnOnce() -> Result<GatewaySettings, E>,
    read_client_config: impl FnOnce(&Path) -> Result<ClientConfig, E>,
) -> Result<(), E> {
    let result = match arguments.command {
        BenchCommand::Load(load) => load::load_corpus(&load, &resolve_settings()?).await,
        BenchCommand::Generate(generate) => load::write_archive(&generate),
        BenchCommand::Run(run) => run::run_workload(*run, &resolve_settings()?).await,
        BenchCommand::Operations(arguments) => {
            let settings = resolve_settings()?;
            return operations::time_operations(&arguments, &settings, read_client_config).await;
        }
        BenchCommand::Merge(merge) => report::merge_report_files(&merge),
    };
    Ok(result?)
}
