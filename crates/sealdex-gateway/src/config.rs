//! The configuration of a gateway, and the reasons why one fails to start.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use sealdex_client::ClientConfig;
use sealdex_extract::ExtractOptions;
use sealdex_protocol::zone::Zone;
use serde::{Deserialize, Serialize};

use crate::backup::stores::BackupStoreConfig;
use crate::key_files::KeyFiles;
use crate::limits::MIN_API_KEY_BYTES;

/// Everything that a gateway needs to run.
#[derive(Clone)]
pub struct GatewayConfig {
    /// How to reach and decrypt the cluster.
    pub client: ClientConfig,
    /// Where the master keys of `client` came from. A rotation is refused once these files differ.
    pub key_files: KeyFiles,
    /// The `host:port` of the HTTP API. Any address but loopback requires `https`.
    pub listen_address: String,
    /// The `host:port` at which other machines reach the API. By default it is derived from
    /// `listen_address` and the route to the servers.
    pub public_address: Option<String>,
    /// See [`GatewayOptions::zone`](sealdex_client::GatewayOptions::zone).
    pub zone: Option<Zone>,
    /// Holds the audit log, the head file and uploads in progress. It may be empty.
    pub data_directory: PathBuf,
    /// The built-in API key, which has the name `admin` and the admin scope.
    pub admin_api_key: String,
    /// When `admin_api_key` was written. Of two gateways' keys, the later is valid if it was edited.
    pub admin_api_key_time: SystemTime,
    /// Whether that key was written by itself, and not copied or mounted with its bundle.
    pub is_admin_api_key_edited: bool,
    /// Serves HTTPS instead of HTTP.
    pub https: Option<HttpsConfig>,
    /// How text is extracted from uploaded files.
    pub extract_options: ExtractOptions,
    /// Where backup jobs may write and restore jobs may read, by name.
    pub backup_stores: BTreeMap<String, BackupStoreConfig>,
    /// A search that takes this long is logged with the time of each stage.
    pub slow_search_time: Duration,
}

/// The TLS identity of the HTTP API.
#[derive(Clone, Serialize, Deserialize)]
pub struct HttpsConfig {
    /// The certificate chain, leaf first.
    pub certificate_pem: String,
    /// The private key of the leaf certificate.
    pub private_key_pem: String,
}

/// Why a gateway did not start.
#[derive(Debug, thiserror::Error)]
pub enum GatewayError {
    /// `listen_address` cannot be resolved or bound.
    #[error("cannot listen on {0}: {1}")]
    Listen(String, io::Error),
    /// `listen_address` is reachable from other machines, and `https` is not set.
    #[error("{0} is not a loopback address, so the gateway needs an HTTPS certificate and key")]
    HttpsRequired(SocketAddr),
    /// `https` does not hold a usable certificate and key.
    #[error("invalid HTTPS certificate or private key: {0}")]
    InvalidHttpsConfig(Box<dyn std::error::Error + Send + Sync>),
    /// `admin_api_key` is short enough to guess.
    #[error("admin_api_key must have at least {MIN_API_KEY_BYTES} bytes")]
    AdminApiKeyTooShort,
    /// An entry of `backup_stores` is incomplete.
    #[error("the backup store {0:?} is invalid: {1}")]
    InvalidBackupStore(String, String),
    /// `data_directory` is not writable.
    #[error("cannot create the directory {0}: {1}")]
    DataDirectory(PathBuf, io::Error),
    /// The cluster refused the client, for example because of a wrong master key.
    #[error(transparent)]
    Client(#[from] sealdex_client::Error),
}
