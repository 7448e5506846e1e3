//! The directories and buckets that a gateway's settings name. A request can choose only among them.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use object_store::aws::AmazonS3Builder;
use object_store::local::LocalFileSystem;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, RetryConfig};
use serde::Deserialize;

use super::s3_client::{DirectClient, IDLE_TIMEOUT};
use crate::error::{ApiError, ErrorCode};

/// The file that tells a directory store from the empty mount point below it. An operator creates
/// it, because a gateway cannot know whether the file system is mounted.
pub const STORE_MARKER_NAME: &str = ".sealdex-store";
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// A request is not retried after this long, because its signature expires after 15 minutes.
const RETRY_TIMEOUT: Duration = Duration::from_secs(600);
const MAX_RETRIES: usize = 5;

/// Where backups are stored. Every gateway must reach the same files under the store's name.
#[derive(Clone, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum BackupStoreConfig {
    /// An absolute path that exists. To be written, it must have the file [`STORE_MARKER_NAME`].
    Directory(PathBuf),
    /// A bucket of an S3-compatible service.
    S3(S3Config),
}

/// No other endpoint is contacted, and no other credential is looked for.
#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct S3Config {
    /// As in `https://s3.eu-central-1.amazonaws.com`.
    pub endpoint: String,
    pub region: String,
    pub bucket: String,
    /// Precedes the names of the backups.
    #[serde(default)]
    pub prefix: String,
    pub access_key_id: Credential,
    pub secret_access_key: Credential,
    /// PEM certificates that replace the system's.
    #[serde(default)]
    pub ca_file: Option<PathBuf>,
}

/// A secret, or the name of the gateway's environment variable that has it.
#[derive(Clone, Deserialize)]
#[serde(untagged, expecting = "a string, or an object with the name of a `variable`")]
pub enum Credential {
    Value(String),
    Variable { variable: String },
}

enum Store {
    /// It is opened for each task, because its file system may be mounted after the gateway's start.
    Directory(PathBuf),
    S3(Arc<dyn ObjectStore>),
}

pub(crate) struct BackupStores(BTreeMap<String, Store>);

impl BackupStores {
    /// Contacts no store. An error has the name of the store and the cause.
    pub fn new(configs: &BTreeMap<String, BackupStoreConfig>) -> Result<Self, (String, String)> {
        let stores = configs.iter().map(|(name, config)| {
            let store =
                config.build_store().map_err(|error| (name.clone(), format!("{error:#}")))?;
            Ok((name.clone(), store))
        });
        stores.collect::<Result<_, _>>().map(Self)
    }

    /// Returns the path of the marker, if `name` is a directory.
    pub fn get_marker_path(&self, name: &str) -> Option<PathBuf> {
        match self.0.get(name)? {
            Store::Directory(path) => Some(path.join(STORE_MARKER_NAME)),
            Store::S3(_) => None,
        }
    }

    pub fn open_store(&self, name: &str) -> Result<Arc<dyn ObjectStore>, ApiError> {
        match self.0.get(name) {
            Some(Store::S3(store)) => Ok(store.clone()),
            Some(Store::Directory(path)) => match LocalFileSystem::new_with_prefix(path) {
                Ok(store) => Ok(Arc::new(store.with_fsync(true))),
                Err(error) => {
                    let message = format!("the backup store {name:?} cannot be opened: {error}");
                    Err(ApiError::new(ErrorCode::Unavailable, message))
                }
            },
            None => Err(ApiError::invalid_input(format!(
                "backup_stores in this gateway's gateway.json lacks {name:?}; it has {:?}",
                Vec::from_iter(self.0.keys())
            ))),
        }
    }
}

impl BackupStoreConfig {
    fn build_store(&self) -> anyhow::Result<Store> {
        match self {
            Self::Directory(path) => {
                ensure!(path.is_absolute(), "the directory {} is not absolute", path.display());
                Ok(Store::Directory(path.clone()))
            }
            Self::S3(config) => config.build_client().map(Store::S3),
        }
    }
}

impl S3Config {
    fn build_client(&self) -> anyhow::Result<Arc<dyn ObjectStore>> {
        let endpoint = reqwest::Url::parse(&self.endpoint).ok();
        let scheme = endpoint.as_ref().map(reqwest::Url::scheme);
        let message = "must begin with https:// or http://";
        ensure!(matches!(scheme, Some("https" | "http")), "endpoint {:?} {message}", self.endpoint);
        let mut http = reqwest::Client::builder()
            .redirect(reqwest::redirect::Policy::none())
            .no_proxy()
            .connect_timeout(CONNECT_TIMEOUT);
        if let Some(path) = &self.ca_file {
            let pem =
                std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
            http = http.tls_certs_only(reqwest::Certificate::from_pem_bundle(&pem)?);
        } else if scheme == Some("http") {
            http = http.tls_certs_only([]);
        }
        // With both keys, the builder uses neither the environment nor an instance's metadata.
        let store = AmazonS3Builder::new()
            .with_access_key_id(self.access_key_id.read_value().context("access_key_id")?)
            .with_secret_access_key(
                self.secret_access_key.read_value().context("secret_access_key")?,
            )
            .with_endpoint(&self.endpoint)
            .with_allow_http(true)
            .with_region(&self.region)
            .with_bucket_name(&self.bucket)
            .with_retry(RetryConfig {
                max_retries: MAX_RETRIES,
                retry_timeout: RETRY_TIMEOUT,
                ..RetryConfig::default()
            })
            .with_http_connector(DirectClient { client: http.build()?, idle_timeout: IDLE_TIMEOUT })
            .build()?;
        Ok(Arc::new(PrefixStore::new(store, &*self.prefix)))
    }
}

impl Credential {
    fn read_value(&self) -> anyhow::Result<String> {
        let value = match self {
            Self::Value(value) => value.clone(),
            Self::Variable { variable } => std::env::var(variable)
                .ok()
                .with_context(|| format!("the variable {variable} is not set"))?,
        };
        ensure!(!value.trim().is_empty(), "it is empty");
        Ok(value.trim().to_owned())
    }
}
