//! The admin key in a gateway's configuration. Once one gateway has replaced it, no gateway that
//! starts later accepts it, so an old bundle cannot bring it back.

use std::collections::{BTreeMap, BTreeSet};

use sealdex_client::{Client, Result};
use sealdex_protocol::codec;
use serde::{Deserialize, Serialize};

use super::api_key::{SecretHash, hash_secret};
use crate::config::GatewayConfig;

const SETTING_NAME: &str = "built-in-keys/1";

pub(crate) struct BuiltInKey {
    pub(super) secret: String,
    pub(super) hash: SecretHash,
    pub(super) is_replaced: bool,
}

#[derive(Default, Serialize, Deserialize)]
struct KeyHistory {
    /// By gateway ID.
    current: BTreeMap<String, SecretHash>,
    replaced: BTreeSet<SecretHash>,
}

impl BuiltInKey {
    /// Records that this gateway starts with the key in `config`.
    pub async fn register(client: &Client, config: &GatewayConfig) -> Result<Self> {
        let secret = config.admin_api_key.trim();
        let hash = hash_secret(secret.as_bytes());
        let gateway_id = config.client.tls.compute_fingerprint();
        let gateway_id = gateway_id.expect("the servers accepted the certificate").to_string();
        loop {
            let (version, mut history): (_, KeyHistory) = match client.get_setting(SETTING_NAME)? {
                Some(setting) => (setting.version, codec::decode(&setting.value)?),
                None => Default::default(),
            };
            let is_replaced = history.replaced.contains(&hash);
            let key = Self { secret: secret.to_owned(), hash, is_replaced };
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
