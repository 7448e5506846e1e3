//! The command line of the fault harness. It exits with status 1 if a promise was broken.

#![forbid(unsafe_code)]

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Result, bail};
use clap::{Args, Parser};
use sealdex_faults::campaign::{CampaignOptions, run_campaign, run_heavy_campaign};
use sealdex_faults::cluster::{ClusterOptions, Setting};
use sealdex_faults::containers::{ContainerOptions, run_container_test, run_copy_test};
use sealdex_faults::gateway_client::GatewayClient;
use sealdex_faults::heavy::HeavyOptions;
use sealdex_faults::history::{read_history, write_history};
use sealdex_faults::report::Report;
use sealdex_faults::workload::{Workload, WorkloadOptions};
use tokio::signal::unix::{SignalKind, signal};

/// Checks that a Sealdex cluster keeps its promises while it is failing
#[derive(Parser)]
enum Command {
    /// Start a cluster on loopback, inject faults under load, and check the history
    Run(RunArguments),
    /// Like `run`, with large imports, files, results, backups and restores
    Heavy {
        #[command(flatten)]
        arguments: RunArguments,
        #[command(flatten)]
        heavy: HeavyOptions,
    },
    /// Start a cluster on loopback, and compare overlapping changes of containers with a model
    Containers {
        /// The sealdex executable [default: the one beside this program]
        #[arg(long)]
        binary: Option<PathBuf>,
        /// Test imports and restores, with one matter
        #[arg(long)]
        copies: bool,
        #[command(flatten)]
        options: ContainerOptions,
    },
    /// Run clients and the checker against running gateways; inject no faults
    Clients(ClientsArguments),
    /// Check a saved history
    Check { history_file: PathBuf },
}

#[derive(Args)]
struct RunArguments {
    /// The sealdex executable [default: the one beside this program]
    #[arg(long)]
    binary: Option<PathBuf>,
    /// Founding servers
    #[arg(long = "servers", default_value_t = 5)]
    server_count: u16,
    /// Gateways
    #[arg(long = "gateways", default_value_t = 3)]
    gateway_count: u16,
    /// Make the gateways divide the indexes, as they do beyond their memory
    #[arg(long = "partitioned")]
    is_partitioned: bool,
    /// Mark a server as down after this many milliseconds. A low value makes more faults start repairs
    #[arg(long = "liveness-timeout")]
    liveness_timeout_millis: Option<u64>,
    /// Changes a default of the servers, as in log.snapshot_interval_bytes=1048576; may be repeated
    #[arg(long = "server-setting", value_name = "PATH=JSON")]
    server_settings: Vec<Setting>,
    /// Changes a default of the gateways, as in indexer.min_segment_pairs=0; may be repeated
    #[arg(long = "gateway-setting", value_name = "PATH=JSON")]
    gateway_settings: Vec<Setting>,
    #[command(flatten)]
    campaign: CampaignOptions,
}

#[derive(Args)]
struct ClientsArguments {
    /// Gateway URLs, comma-separated
    #[arg(long = "url", env = "SEALDEX_URL", value_delimiter = ',', required = true)]
    urls: Vec<String>,
    /// An API key with admin scope
    #[arg(long, env = "SEALDEX_API_KEY", hide_env_values = true)]
    api_key: String,
    /// PEM certificate of the authority that signed the gateways' HTTPS certificates
    #[arg(long, env = "SEALDEX_CA_FILE")]
    ca_file: Option<PathBuf>,
    /// Seconds of load. Afterwards every gateway must serve, and every document is read back
    #[arg(long = "duration", default_value_t = 60)]
    duration_seconds: u64,
    /// Where to save the history
    #[arg(long)]
    history_file: Option<PathBuf>,
    #[command(flatten)]
    workload: WorkloadOptions,
}

async fn run_local_campaign(
    arguments: RunArguments,
    heavy: Option<HeavyOptions>,
) -> Result<Report> {
    let RunArguments {
        binary,
        server_count,
        gateway_count,
        is_partitioned,
        liveness_timeout_millis,
        server_settings,
        gateway_settings,
        campaign,
    } = arguments;
    let binary = binary.unwrap_or(std::env::current_exe()?.with_file_name("sealdex"));
    let options = ClusterOptions {
        gateway_count,
        is_partitioned,
        liveness_timeout_millis,
        server_settings,
        gateway_settings,
        ..ClusterOptions::new(binary, server_count)
    };
    let run = async {
        match &heavy {
            Some(heavy) => run_heavy_campaign(options, &campaign, heavy).await,
            None => run_campaign(options, &campaign).await,
        }
    };
    run_until_signal(run).await
}

/// Dropping `run` kills its processes and unmounts their disks.
async fn run_until_signal<T>(run: impl Future<Output = Result<T>>) -> Result<T> {
    let mut terminations = signal(SignalKind::terminate())?;
    tokio::select! {
        result = run => result,
        _ = tokio::signal::ctrl_c() => bail!("interrupted"),
        _ = terminations.recv() => bail!("terminated"),
    }
}

async fn run_clients(arguments: ClientsArguments) -> Result<Report> {
    let gateways = arguments
        .urls
        .iter()
        .map(|url| GatewayClient::new(url, &arguments.api_key, arguments.ca_file.as_deref()));
    let workload = Workload::start(gateways.collect::<Result<_>>()?, &arguments.workload).await?;
    eprintln!("documents imported; clients run for {} s", arguments.duration_seconds);
    tokio::time::sleep(Duration::from_secs(arguments.duration_seconds)).await;
    let (history, liveness) = workload.finish().await;
    if let Some(path) = &arguments.history_file {
        write_history(path, &history)?;
    }
    Ok(Report::new(&history, liveness))
}

#[tokio::main]
async fn main() -> Result<ExitCode> {
    let report = match Command::parse() {
        Command::Run(arguments) => run_local_campaign(arguments, None).await?,
        Command::Heavy { arguments, heavy } => run_local_campaign(arguments, Some(heavy)).await?,
        Command::Containers { binary, copies, options } => {
            let binary = binary.unwrap_or(std::env::current_exe()?.with_file_name("sealdex"));
            let test = async {
                match copies {
                    true => run_copy_test(ClusterOptions::new(binary, 3), &options).await,
                    false => run_container_test(ClusterOptions::new(binary, 3), &options).await,
                }
            };
            run_until_signal(test)
                .await?
                .iter()
                .for_each(|(event, count)| println!("{count:>8} {event}"));
            return Ok(ExitCode::SUCCESS);
        }
        Command::Clients(arguments) => run_clients(arguments).await?,
        Command::Check { history_file } => Report::new(&read_history(&history_file)?, Ok(())),
    };
    println!("{report}");
    Ok(if report.violations.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
