//! A bundle is the directory with the configuration and the credentials of one process.

use std::path::{Path, PathBuf};
use std::time::SystemTime;

use sealdex_client::IndexerConfig;
pub use sealdex_process::DATA_DIRECTORY;
use sealdex_protocol::ServerAddress;
use sealdex_protocol::zone::Zone;
pub use sealdex_server::bundle::{FOUNDER_FILE, SERVER_SETTINGS_FILE, ServerSettings};
use sealdex_transport::tls::TlsIdentity;
use serde::{Deserialize, Serialize};

use super::Address;

/// Holds [`GatewaySettings`].
pub const GATEWAY_SETTINGS_FILE: &str = "gateway.json";
/// Holds the [`KeyFile`](super::KeyFile). It is never in a server's bundle.
pub const MASTER_KEY_FILE: &str = "master.key";
/// Holds a second [`KeyFile`](super::KeyFile): that of a rotation, or of an old backup.
pub const NEXT_MASTER_KEY_FILE: &str = "next-master.key";
/// Holds the built-in admin API key. It is never in a server's bundle.
pub const API_KEY_FILE: &str = "api.key";
/// A gateway serves HTTPS if its bundle has this certificate chain.
pub const HTTPS_CERTIFICATE_FILE: &str = "https.crt";
/// The private key of [`HTTPS_CERTIFICATE_FILE`].
pub const HTTPS_KEY_FILE: &str = "https.key";

pub fn get_gateway_bundle(deployment_directory: &Path, number: usize) -> PathBuf {
    deployment_directory.join(format!("gateway-{number}"))
}

/// One edit of an `api.key`. In `gateway.json`, it survives copies that lose the files' times.
#[derive(Serialize, Deserialize)]
pub struct KeyEdit {
    #[serde(with = "hex")]
    pub(super) key_hash: Vec<u8>,
    pub time: SystemTime,
}

#[derive(Serialize, Deserialize)]
pub struct GatewaySettings {
    #[serde(with = "hex")]
    pub cluster_id: [u8; 16],
    pub listen_address: Address,
    /// Where other gateways reach this one. By default it is derived from the route to the servers.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub public_address: Option<Address>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub zone: Option<Zone>,
    /// Written only by an operator, so that a bundle does not pin the defaults of one release.
    #[serde(default, skip_serializing)]
    pub indexer: IndexerConfig,
    #[serde(default, skip_serializing)]
    pub memory_budget_bytes: Option<usize>,
    #[serde(default, skip_serializing)]
    pub backup_stores: std::collections::BTreeMap<String, sealdex_gateway::BackupStoreConfig>,
    #[serde(default, skip_serializing)]
    pub slow_search_milliseconds: Option<u64>,
    /// The edit that produced the admin key. It is ignored if `api.key` holds another key.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub admin_key_edit: Option<KeyEdit>,
    /// Servers to contact first.
    pub seeds: Vec<ServerAddress>,
    pub tls: TlsIdentity,
}
