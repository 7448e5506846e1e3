//! The admin key in a gateway's configuration. Once one gateway has replaced it, no gateway that
//! has read that from the log accepts it, so an old bundle cannot bring it back.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use sealdex_client::{Client, Result};
use sealdex_protocol::codec;
use serde::{Deserialize, Serialize};

use super::api_key::{SecretHash, hash_secret};
use crate::config::GatewayConfig;

const SETTING_NAME: &str = "built-in-keys/1";

pub(crate) struct BuiltInKey {
    pub(super) secret: String,
    pub(super) hash: SecretHash,
    /// The count of setting writes at which the key was last found valid.
    valid_version: AtomicU64,
}

#[derive(Default, Serialize, Deserialize)]
struct KeyHistory {
    /// By gateway ID.
    current: BTreeMap<String, SecretHash>,
    replaced: BTreeSet<SecretHash>,
}

fn load_history(client: &Client) -> Result<(u64, KeyHistory)> {
    Ok(match client.get_setting(SETTING_NAME)? {
        Some(setting) => (setting.version, codec::decode(&setting.value)?),
        None => Default::default(),
    })
}

impl BuiltInKey {
    /// Whether the replica of `client` shows that a gateway has replaced this key.
    pub(super) fn is_replaced(&self, client: &Client) -> Result<bool> {
        let version = client.count_setting_writes();
        if self.valid_version.load(Relaxed) != version {
            if load_history(client)?.1.replaced.contains(&self.hash) {
                return Ok(true);
            }
            self.valid_version.store(version, Relaxed);
        }
        Ok(false)
    }

    /// Records that this gateway starts with the key in `config`.
    pub async fn register(client: &Client, config: &GatewayConfig) -> Result<Self> {
        let secret = config.admin_api_key.trim();
        let hash = hash_secret(secret.as_bytes());
        let gateway_id = config.client.tls.compute_fingerprint();
        let gateway_id = gateway_id.expect("the servers accepted the certificate").to_string();
        loop {
            let (version, mut history) = load_history(client)?;
            let is_replaced = history.replaced.contains(&hash);
            let key = Self { secret: secret.to_owned(), hash, valid_version: AtomicU64::new(0) };
            if is_replaced {
                tracing::error!("api.key holds a replaced admin key, which this gateway refuses");
            }
            let previous = history.current.insert(gateway_id.clone(), hash);
            if is_replaced || previous == Some(hash) {
                return Ok(key);
            }
            history.replaced.extend(previous);
            #[expect(clippy::disallowed_methods, reason = "the gateway's start is no request")]
            let attempt = client.begin_attempt(None, None);
            match attempt.put_setting(&[], SETTING_NAME, version, &codec::encode(&history)).await {
                Ok(true) => return Ok(key),
                Ok(false) => _ = client.synchronize().await,
                // A cluster that accepts no writes can still answer searches.
                Err(error) => {
                    tracing::warn!(%error, "the admin key is not recorded until the next start");
                    return Ok(key);
                }
            }
        }
    }
}
