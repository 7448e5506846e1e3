//! `sealdex local`: a cluster of real processes on loopback.

mod arguments;
mod child;
mod cluster;

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};

pub use self::arguments::{ClusterArguments, DEFAULT_PORT};
pub use self::cluster::LocalCluster;
use self::cluster::MANIFEST_FILE;
use crate::client::{ConnectionSettings, get_default_local_directory};
use crate::deployment::commands::print_custody_warning;
use crate::deployment::quote_path;
use crate::deployment::{Address, Deployment, Inventory, read_api_key};

#[derive(clap::Args)]
pub struct LocalArguments {
    /// Holds the cluster's keys, configuration and data [default: ~/.local/share/sealdex/local]
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    #[command(flatten)]
    cluster: ClusterArguments,
}

pub async fn run_local(arguments: LocalArguments) -> Result<()> {
    let is_default_directory = arguments.data_dir.is_none();
    let directory = resolve_directory(arguments.data_dir)?;
    let is_new = !Deployment::exists(&directory);
    let mut cluster = LocalCluster::start(&directory, &arguments.cluster).await?;
    let shutdown = cluster.shutdown.clone();
    let supervise = async {
        cluster.wait_until_ready().await?;
        if is_new {
            print_custody_warning(&cluster.directory);
        }
        let (server_count, directory) =
            (cluster.manifest.servers.len(), cluster.directory.display());
        println!("Sealdex is ready: {server_count} servers in {directory}. Ctrl-C stops it.");
        println!("Web page: {}", cluster.manifest.gateways[0].url);
        println!("API key file: {}", cluster.manifest.api_key_file.display());
        if !is_default_directory {
            print_client_environment(&cluster);
        }
        cluster.follow_inventory().await;
        Ok(())
    };
    let result = shutdown.run_until_cancelled(supervise).await.unwrap_or(Ok(()));
    result.and(cluster.stop().await)
}

/// Prints the shell command that points the client commands at `cluster`.
pub fn print_client_environment(cluster: &LocalCluster) {
    println!("To use it from another terminal:");
    println!("  export SEALDEX_CLUSTER_DIR={}", quote_path(&cluster.directory));
}

/// Returns `data_dir`, or the directory of the default local cluster.
pub fn resolve_directory(data_dir: Option<PathBuf>) -> Result<PathBuf> {
    data_dir.map_or_else(get_default_local_directory, Ok)
}

/// Returns how to reach the local cluster that is running in `directory`.
pub fn read_connection_settings(directory: &Path) -> Result<ConnectionSettings> {
    ensure!(
        directory.join(MANIFEST_FILE).exists(),
        "no local cluster is running in {}",
        directory.display()
    );
    let urls = Inventory::read(directory)?.gateways.iter().map(Address::to_gateway_url).collect();
    Ok(ConnectionSettings { urls, api_key: read_api_key(directory)?, ca_file: None })
}
