//! `sealdex server` and `sealdex gateway`: one process from its bundle.

use std::fs::{self, File};
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use sealdex_client::ClientConfig;
use sealdex_gateway::{GatewayConfig, HttpsConfig};
use sealdex_protocol::ClusterId;
use sealdex_server::ServerConfig;
use sealdex_text::ExtractOptions;
use tokio_util::sync::CancellationToken;

use crate::deployment::bundle::{self, GatewaySettings, ServerSettings};
use crate::deployment::files::{
    create_private_directory, read_json_file, read_text_file, remove_file_if_present,
};
use crate::deployment::{Address, KeyFile, read_api_key};
use crate::{local, process};

#[derive(clap::Args)]
pub struct ServiceArguments {
    /// The directory that `init` or `bundle` wrote for this process
    bundle: PathBuf,
    /// Listen here. Peers still connect to the address given to `init` or `node add`
    #[arg(long, value_name = "HOST:PORT")]
    listen: Option<Address>,
    /// Where the process stores its files [default: BUNDLE/data]
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    /// Threads that handle requests [default: chosen from the number of cores]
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
    fn create_data_directory(&self) -> Result<PathBuf> {
        let default = || self.bundle.join(bundle::DATA_DIRECTORY);
        let directory = self.data_dir.clone().unwrap_or_else(default);
        create_private_directory(&directory)?;
        Ok(directory)
    }

    fn watch_for_shutdown(&self) -> Result<CancellationToken> {
        let shutdown = process::watch_termination_signals()?;
        if let Some(path) = &self.supervisor_lock {
            local::watch_supervisor(path, shutdown.clone())?;
        }
        Ok(shutdown)
    }
}

pub async fn run_server(arguments: ServiceArguments) -> Result<()> {
    let settings: ServerSettings =
        read_json_file(&arguments.bundle.join(bundle::SERVER_SETTINGS_FILE))?;
    let shutdown = arguments.watch_for_shutdown()?;
    let config = ServerConfig {
        cluster_id: ClusterId(settings.cluster_id),
        number: settings.number,
        data_directory: arguments.create_data_directory()?,
        listen_address: arguments.listen.unwrap_or(settings.listen_address).to_string(),
        seeds: settings.seeds,
        tls: settings.tls,
        log: settings.log,
    };
    format_at_first_start(&arguments.bundle, &config)?;
    Ok(sealdex_server::run_server(config, shutdown).await?)
}

/// Formats the data directory of a founding server, once.
///
/// The founder file is durably removed before the server first votes. A data directory that is
/// emptied later therefore rejoins the cluster instead of founding a second one.
fn format_at_first_start(bundle: &Path, config: &ServerConfig) -> Result<()> {
    let founder_file = bundle.join(bundle::FOUNDER_FILE);
    if !founder_file.exists() {
        return Ok(());
    }
    let directory = &config.data_directory;
    let is_empty = fs::read_dir(directory)?
        .all(|entry| entry.is_ok_and(|entry| entry.file_name() == "lost+found"));
    if is_empty {
        sealdex_server::format_data_directory(
            directory,
            config.cluster_id,
            config.number,
            &config.seeds,
        )
        .with_context(|| format!("cannot format {}", directory.display()))?;
    }
    remove_file_if_present(&founder_file)?;
    Ok(File::open(bundle)?.sync_all()?)
}

pub async fn run_gateway(arguments: ServiceArguments) -> Result<()> {
    let bundle = &arguments.bundle;
    let settings: GatewaySettings = read_json_file(&bundle.join(bundle::GATEWAY_SETTINGS_FILE))?;
    let client = read_client_config(bundle)?;
    let shutdown = arguments.watch_for_shutdown()?;
    let config = GatewayConfig {
        client,
        data_directory: arguments.create_data_directory()?,
        listen_address: arguments.listen.unwrap_or(settings.listen_address).to_string(),
        admin_api_key: read_api_key(bundle)?,
        https: read_https_config(bundle)?,
        extract_options: ExtractOptions {
            worker_program: Some(std::env::current_exe()?),
            ..ExtractOptions::default()
        },
    };
    Ok(sealdex_gateway::run_gateway(config, shutdown).await?)
}

/// Reads the connection settings and the master key in a gateway's `bundle`.
pub fn read_client_config(bundle: &Path) -> Result<ClientConfig> {
    let GatewaySettings { cluster_id, seeds, tls, indexer, .. } =
        read_json_file(&bundle.join(bundle::GATEWAY_SETTINGS_FILE))?;
    let master_key = KeyFile::read(&bundle.join(bundle::MASTER_KEY_FILE))?.unlock_key()?;
    Ok(ClientConfig { cluster_id: ClusterId(cluster_id), seeds, tls, master_key, indexer })
}

fn read_https_config(bundle: &Path) -> Result<Option<HttpsConfig>> {
    let certificate_file = bundle.join(bundle::HTTPS_CERTIFICATE_FILE);
    if !certificate_file.exists() {
        return Ok(None);
    }
    Ok(Some(HttpsConfig {
        certificate_pem: read_text_file(&certificate_file)?,
        private_key_pem: read_text_file(&bundle.join(bundle::HTTPS_KEY_FILE))?,
    }))
}
