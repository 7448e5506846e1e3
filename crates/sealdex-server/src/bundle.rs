//! Starts a server from its bundle, the directory with its configuration and credentials.

use std::fs::File;
use std::path::Path;

use anyhow::{Context, Result};
use sealdex_process::files::{read_json_file, remove_file_if_present};
use sealdex_process::{Address, ServiceArguments};
use sealdex_protocol::state::ClusterState;
use sealdex_protocol::zone::Zone;
use sealdex_protocol::{ClusterId, ServerAddress};
use sealdex_transport::tls::TlsIdentity;
use serde::{Deserialize, Serialize};

use crate::config::{LogOptions, ServerConfig};

/// Holds [`ServerSettings`].
pub const SERVER_SETTINGS_FILE: &str = "server.json";
/// Lets a founding server format its data directory. The server removes it at its first start.
pub const FOUNDER_FILE: &str = "founder";

#[derive(Serialize, Deserialize)]
pub struct ServerSettings {
    #[serde(with = "hex")]
    pub cluster_id: [u8; 16],
    pub number: u16,
    pub listen_address: Address,
    /// Written only by an operator, so that a bundle does not pin the defaults of one release.
    #[serde(default, skip_serializing)]
    pub log: LogOptions,
    /// See [`ServerConfig::memory_budget_bytes`].
    #[serde(default, skip_serializing)]
    pub memory_budget_bytes: Option<u64>,
    /// Servers to contact first. In a founding server's bundle these are the founders.
    pub seeds: Vec<ServerAddress>,
    /// The zone of each founder, by server number. It is read only at the first start.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub founder_zones: Vec<(u16, Zone)>,
    pub tls: TlsIdentity,
}

/// Runs the server of `arguments.bundle` until it is told to stop.
pub async fn run_server_from_bundle(arguments: ServiceArguments) -> Result<()> {
    let settings: ServerSettings = read_json_file(&arguments.bundle.join(SERVER_SETTINGS_FILE))?;
    let shutdown = arguments.watch_for_shutdown()?;
    let config = ServerConfig {
        cluster_id: ClusterId(settings.cluster_id),
        number: settings.number,
        data_directory: arguments.create_data_directory()?,
        listen_address: arguments.listen.unwrap_or(settings.listen_address).to_string(),
        seeds: settings.seeds,
        tls: settings.tls,
        log: settings.log,
        memory_budget_bytes: settings.memory_budget_bytes,
    };
    format_at_first_start(&arguments.bundle, &config, settings.founder_zones)?;
    Ok(crate::run_server(config, shutdown).await?)
}

/// Formats the data directory of a founding server, once.
///
/// The founder file is durably removed before the server first votes. A data directory that is
/// emptied later therefore rejoins the cluster instead of founding a second one.
fn format_at_first_start(
    bundle: &Path,
    config: &ServerConfig,
    zones: Vec<(u16, Zone)>,
) -> Result<()> {
    let founder_file = bundle.join(FOUNDER_FILE);
    if !founder_file.exists() {
        return Ok(());
    }
    let directory = &config.data_directory;
    if ["log/identity", "files", "heads"].iter().any(|name| directory.join(name).exists()) {
        crate::log::check_owner(config)?;
    } else {
        // An interrupted start can have written the snapshot.
        remove_file_if_present(&directory.join("log/snapshot"))?;
        let state = ClusterState::with_zones(&config.seeds, &zones.into_iter().collect());
        crate::format_data_directory(directory, config.cluster_id, config.number, state)
            .with_context(|| format!("cannot format {}", directory.display()))?;
    }
    remove_file_if_present(&founder_file)?;
    Ok(File::open(bundle)?.sync_all()?)
}
