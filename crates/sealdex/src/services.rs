//! `sealdex gateway`: one gateway from its bundle.

use std::path::Path;

use anyhow::Result;
use sealdex_client::ClientConfig;
use sealdex_gateway::{GatewayConfig, HttpsConfig};
use sealdex_process::ServiceArguments;
use sealdex_process::files::{read_json_file, read_text_file};
use sealdex_protocol::ClusterId;
use sealdex_text::ExtractOptions;

use crate::deployment::bundle::{self, GatewaySettings};
use crate::deployment::{KeyFile, read_api_key};

pub async fn run_gateway(arguments: ServiceArguments) -> Result<()> {
    let bundle = &arguments.bundle;
    let settings: GatewaySettings = read_json_file(&bundle.join(bundle::GATEWAY_SETTINGS_FILE))?;
    let client = read_client_config(bundle)?;
    let shutdown = arguments.watch_for_shutdown()?;
    let config = GatewayConfig {
        client,
        data_directory: arguments.create_data_directory()?,
        listen_address: arguments.listen.unwrap_or(settings.listen_address).to_string(),
        public_address: settings.public_address.map(|address| address.to_string()),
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
    let GatewaySettings { cluster_id, seeds, tls, indexer, memory_budget_bytes, .. } =
        read_json_file(&bundle.join(bundle::GATEWAY_SETTINGS_FILE))?;
    let master_key = KeyFile::read(&bundle.join(bundle::MASTER_KEY_FILE))?.unlock_key()?;
    Ok(ClientConfig {
        cluster_id: ClusterId(cluster_id),
        seeds,
        tls,
        memory_budget_bytes,
        master_key,
        indexer,
    })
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
