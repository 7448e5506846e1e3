//! The table of API keys: one encrypted cluster setting, which every gateway follows.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::RwLock;
use sealdex_client::Client;

use super::api_key::{SecretHash, hash_secret};
use super::{AccessRule, ApiKey, Scope};
use crate::error::{ApiError, ErrorCode};
use crate::limits::MAX_API_KEYS;
use crate::shared_barrier::SharedBarrier;

const SETTING_NAME: &str = "api-keys";
/// The first byte of the setting. A postcard list of [`ApiKey`] follows.
const FORMAT_VERSION: u8 = 1;
const BUILT_IN_KEY_NAME: &str = "admin";

pub(crate) struct KeyStore {
    client: Client,
    barrier: SharedBarrier,
    built_in_key: Arc<ApiKey>,
    cached_table: RwLock<Arc<KeyTable>>,
}

#[derive(Default, Clone)]
struct KeyTable {
    setting_version: u64,
    keys: HashMap<SecretHash, Arc<ApiKey>>,
}

impl KeyStore {
    pub fn new(client: Client, admin_secret: &str) -> Self {
        let built_in_key = Arc::new(ApiKey {
            name: BUILT_IN_KEY_NAME.to_owned(),
            scope: Scope::Admin,
            rule: AccessRule::default(),
            secret_hash: hash_secret(admin_secret.as_bytes()),
        });
        Self {
            client,
            barrier: SharedBarrier::default(),
            built_in_key,
            cached_table: RwLock::default(),
        }
    }

    /// Returns the key that the `Authorization` header names.
    pub async fn authenticate(
        &self,
        authorization: Option<&[u8]>,
    ) -> Result<Arc<ApiKey>, ApiError> {
        let secret_hash =
            hash_secret(authorization.and_then(parse_bearer_token).ok_or_else(|| {
                ApiError::new(
                    ErrorCode::Unauthorized,
                    "send the header `Authorization: Bearer KEY`",
                )
            })?);
        if secret_hash == self.built_in_key.secret_hash {
            return Ok(self.built_in_key.clone());
        }
        if let Ok(key) = self.find_key(&secret_hash) {
            return Ok(key);
        }
        // The key may have just been created through another gateway.
        Box::pin(self.barrier.synchronize(&self.client)).await?;
        self.find_key(&secret_hash)
    }

    pub fn is_built_in(&self, key: &Arc<ApiKey>) -> bool {
        Arc::ptr_eq(key, &self.built_in_key)
    }

    /// Checks `key` against this gateway's replica, which is as recent as its last read barrier.
    pub fn check_not_revoked(&self, key: &Arc<ApiKey>) -> Result<(), ApiError> {
        if !self.is_built_in(key) {
            self.find_key(&key.secret_hash)?;
        }
        Ok(())
    }

    /// Returns all keys but the built-in one, sorted by name.
    pub async fn list_keys(&self) -> Result<Vec<Arc<ApiKey>>, ApiError> {
        self.client.synchronize().await?;
        let mut keys: Vec<_> = self.load_table()?.keys.values().cloned().collect();
        keys.sort_by(|left, right| left.name.cmp(&right.name));
        Ok(keys)
    }

    /// Adds those of `new_keys` whose names are free, and returns their names.
    pub async fn add_keys(&self, new_keys: &[Arc<ApiKey>]) -> Result<Vec<String>, ApiError> {
        self.update_table(|table| {
            let mut added_names = Vec::new();
            for key in new_keys {
                if key.name != BUILT_IN_KEY_NAME && table.find_by_name(&key.name).is_none() {
                    table.keys.insert(key.secret_hash, key.clone());
                    added_names.push(key.name.clone());
                }
            }
            if table.keys.len() > MAX_API_KEYS {
                let message = format!("the cluster is at its limit of {MAX_API_KEYS} API keys");
                return Err(ApiError::new(ErrorCode::TooLarge, message));
            }
            Ok(added_names)
        })
        .await
    }

    pub async fn revoke_key(&self, name: &str) -> Result<(), ApiError> {
        if name == BUILT_IN_KEY_NAME {
            let message = "the API key \"admin\" is built in; replace it in the gateways' bundles";
            return Err(ApiError::invalid_input(message));
        }
        self.update_table(|table| {
            let secret_hash = table.find_by_name(name).ok_or_else(|| {
                ApiError::new(ErrorCode::NotFound, format!("no API key has the name {name:?}"))
            })?;
            table.keys.remove(&secret_hash);
            Ok(())
        })
        .await
    }

    /// Applies `update` by compare-and-swap. A retry means that another update succeeded.
    async fn update_table<T>(
        &self,
        update: impl Fn(&mut KeyTable) -> Result<T, ApiError>,
    ) -> Result<T, ApiError> {
        loop {
            self.client.synchronize().await?;
            let mut table = KeyTable::clone(&*self.load_table()?);
            let output = update(&mut table)?;
            if self.client.put_setting(SETTING_NAME, table.setting_version, &table.encode()).await?
            {
                return Ok(output);
            }
        }
    }

    fn find_key(&self, secret_hash: &SecretHash) -> Result<Arc<ApiKey>, ApiError> {
        let key = self.load_table()?.keys.get(secret_hash).cloned();
        key.ok_or_else(|| ApiError::new(ErrorCode::Unauthorized, "unknown or revoked API key"))
    }

    fn load_table(&self) -> Result<Arc<KeyTable>, ApiError> {
        let setting_version = self.client.get_setting_version(SETTING_NAME);
        let table = self.cached_table.read().clone();
        if table.setting_version == setting_version {
            return Ok(table);
        }
        let mut table = self.cached_table.write();
        if table.setting_version != setting_version
            && let Some(setting) = self.client.get_setting(SETTING_NAME)?
        {
            *table = Arc::new(KeyTable::decode(setting.version, &setting.value)?);
        }
        Ok(table.clone())
    }
}

impl KeyTable {
    fn find_by_name(&self, name: &str) -> Option<SecretHash> {
        self.keys.values().find(|key| key.name == name).map(|key| key.secret_hash)
    }

    fn encode(&self) -> Vec<u8> {
        let keys: Vec<_> = self.keys.values().collect();
        postcard::to_extend(&keys, vec![FORMAT_VERSION]).expect("API keys serialize")
    }

    fn decode(setting_version: u64, value: &[u8]) -> Result<Self, ApiError> {
        let encoded_keys = value.strip_prefix(&[FORMAT_VERSION]);
        let keys: Vec<Arc<ApiKey>> =
            encoded_keys.and_then(|bytes| postcard::from_bytes(bytes).ok()).ok_or_else(|| {
                let message = format!("the API key table is not in format {FORMAT_VERSION}");
                ApiError::new(ErrorCode::Corrupt, message)
            })?;
        let keys = keys.into_iter().map(|key| (key.secret_hash, key)).collect();
        Ok(Self { setting_version, keys })
    }
}

fn parse_bearer_token(authorization: &[u8]) -> Option<&[u8]> {
    let (scheme, token) = authorization.split_at_checked("Bearer ".len())?;
    scheme.eq_ignore_ascii_case(b"Bearer ").then(|| token.trim_ascii())
}
