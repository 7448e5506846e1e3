//! `sealdex gateway`: one gateway from its bundle.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, bail};
use sealdex_client::ClientConfig;
use sealdex_extract::{ExtractOptions, ForkServerPool};
use sealdex_gateway::{GatewayConfig, GatewayError, HttpsConfig, KeyFiles};
use sealdex_process::ServiceArguments;
use sealdex_process::files::{read_json_file, read_text_file};
use sealdex_protocol::ClusterId;

use crate::deployment::bundle::{self, GatewaySettings, KeyEdit};
use crate::deployment::{KeySet, WRONG_KEY_HINT, read_api_key, read_api_key_time};

const DEFAULT_SLOW_SEARCH_TIME: Duration = Duration::from_millis(500);

pub async fn run_gateway(
    arguments: ServiceArguments,
    key_directory: Option<PathBuf>,
) -> Result<()> {
    let bundle = &arguments.bundle;
    let settings: GatewaySettings = read_json_file(&bundle.join(bundle::GATEWAY_SETTINGS_FILE))?;
    let key_directory = key_directory.as_ref().unwrap_or(bundle);
    let key_names = [bundle::MASTER_KEY_FILE, bundle::NEXT_MASTER_KEY_FILE];
    let key_files = KeyFiles::record_files(key_names.map(|name| key_directory.join(name)));
    let client = read_client_config(bundle, key_directory)?;
    let budget = sealdex_client::MemoryBudget::from_config(client.memory_budget_bytes)?;
    sealdex_process::adapt_to_memory_budget(budget.get_total_bytes());
    let shutdown = arguments.watch_for_shutdown()?;
    let write_time = read_api_key_time(bundle)?;
    let data_directory = arguments.create_data_directory()?;
    let key_edit = KeyEdit::find_in_bundle(bundle, &data_directory)?;
    let config = GatewayConfig {
        client,
        key_files,
        data_directory,
        listen_address: arguments.listen.unwrap_or(settings.listen_address).to_string(),
        zone: settings.zone,
        public_address: settings.public_address.map(|address| address.to_string()),
        admin_api_key: read_api_key(bundle)?,
        admin_api_key_time: key_edit.as_ref().map_or(write_time, |edit| edit.time),
        is_admin_api_key_edited: key_edit.is_some(),
        backup_stores: settings.backup_stores,
        slow_search_time: settings
            .slow_search_milliseconds
            .map_or(DEFAULT_SLOW_SEARCH_TIME, Duration::from_millis),
        https: read_https_config(bundle)?,
        extract_options: ExtractOptions {
            worker_program: Some(std::env::current_exe()?),
            fork_servers: cfg!(target_os = "linux").then(ForkServerPool::default),
            ..ExtractOptions::default()
        },
    };
    match sealdex_gateway::run_gateway(config, shutdown).await {
        // One line, because `sealdex local` shows the last line of the log.
        Err(GatewayError::Client(error @ sealdex_client::Error::WrongMasterKey)) => {
            bail!("{error}. In {}, {WRONG_KEY_HINT}", key_directory.display())
        }
        result => Ok(result?),
    }
}

/// Reads the connection settings in a gateway's `bundle`, and the keys in `key_directory`.
pub fn read_client_config(bundle: &Path, key_directory: &Path) -> Result<ClientConfig> {
    let GatewaySettings { cluster_id, seeds, tls, indexer, memory_budget_bytes, .. } =
        read_json_file(&bundle.join(bundle::GATEWAY_SETTINGS_FILE))?;
    let keys = KeySet::read(key_directory)?;
    let master_key = keys.decrypt_keys(keys.request_passphrase()?.as_ref())?;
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
