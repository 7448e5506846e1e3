//! `sealdex gateway`: one gateway from its bundle.

use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Result, bail};
use sealdex_client::ClientConfig;
use sealdex_gateway::{GatewayConfig, GatewayError, HttpsConfig, KeyFiles};
use sealdex_process::ServiceArguments;
use sealdex_process::files::{read_json_file, read_text_file};
use sealdex_protocol::ClusterId;
use sealdex_text::ExtractOptions;

use crate::deployment::bundle::{self, API_KEY_FILE, GatewaySettings};
use crate::deployment::{KeySet, WRONG_KEY_HINT, read_api_key, read_api_key_time};

/// The files of a bundle that is copied or mounted as a whole are written within this time.
const MAX_COPY_DURATION: Duration = Duration::from_secs(1);

/// Whether the API key, which has `write_time`, was written after the other files of `bundle` were.
fn is_api_key_edited(bundle: &Path, data_directory: &Path, write_time: SystemTime) -> Result<bool> {
    let settings_time = bundle.join(bundle::GATEWAY_SETTINGS_FILE).metadata()?.modified()?;
    let get_birth_time = |path: &Path| path.metadata().and_then(|metadata| metadata.created()).ok();
    // No copy creates another file between the creation of one and its last write.
    let is_rewritten_after_start = get_birth_time(&bundle.join(API_KEY_FILE))
        .zip(get_birth_time(data_directory))
        .is_some_and(|(key_time, start_time)| {
            key_time.max(settings_time) < start_time && start_time < write_time
        });
    Ok(is_rewritten_after_start || write_time > settings_time + MAX_COPY_DURATION)
}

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
    let admin_api_key_time = read_api_key_time(bundle)?;
    let data_directory = arguments.create_data_directory()?;
    let is_admin_api_key_edited = is_api_key_edited(bundle, &data_directory, admin_api_key_time)?;
    let config = GatewayConfig {
        client,
        key_files,
        data_directory,
        listen_address: arguments.listen.unwrap_or(settings.listen_address).to_string(),
        public_address: settings.public_address.map(|address| address.to_string()),
        admin_api_key: read_api_key(bundle)?,
        admin_api_key_time,
        is_admin_api_key_edited,
        https: read_https_config(bundle)?,
        extract_options: ExtractOptions {
            worker_program: Some(std::env::current_exe()?),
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn key_counts_as_edited_if_it_is_rewritten_after_a_start_but_not_if_it_is_copied() {
        let [settings, key, data] = [bundle::GATEWAY_SETTINGS_FILE, API_KEY_FILE, "data"];
        for (names, expected) in [
            (&[settings, key, data, key][..], true),
            (&[settings, data, key], false),
            (&[settings, key, data, settings, key], false),
        ] {
            let directory = tempfile::tempdir().unwrap();
            let bundle = directory.path();
            for &name in names {
                // Longer than a tick of the file system's clock.
                std::thread::sleep(Duration::from_millis(20));
                match name == data {
                    true => std::fs::create_dir(bundle.join(name)).unwrap(),
                    false => std::fs::write(bundle.join(name), name).unwrap(),
                }
            }
            let write_time = read_api_key_time(bundle).unwrap();
            let settings_time = bundle.join(settings).metadata().unwrap().modified().unwrap();
            // A stall of this test must not pass for an edit.
            let write_time = write_time.min(settings_time + MAX_COPY_DURATION);
            let is_edited = is_api_key_edited(bundle, &bundle.join(data), write_time).unwrap();
            assert_eq!(is_edited, expected, "{names:?}");
        }
    }
}
