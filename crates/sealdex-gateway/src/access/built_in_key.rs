//! The admin key in a gateway's configuration. Once one gateway has replaced it, no gateway that
//! has read that from the log accepts it, so an old bundle cannot bring it back.
//!
//! If a gateway's first start has another key than the others, the key whose file was edited last
//! is valid. If the last file was copied with its whole bundle, both keys are refused until an
//! operator writes a new one. A bundle from `sealdex bundle gateway` remembers an edit in the
//! deployment directory, provided that each `api.key` with the new key is over a second newer than
//! the `ca.pem` or `gateway.json` beside it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use sealdex_client::{Client, Result};
use sealdex_protocol::codec;
use tokio_util::task::AbortOnDropHandle;

use super::api_key::{SecretHash, hash_secret};
use crate::config::GatewayConfig;

const SETTING_NAME: &str = "built-in-keys/1";
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct BuiltInKey {
    pub(super) secret: String,
    pub(super) hash: SecretHash,
    /// The count of setting writes at which the key was last found valid.
    valid_version: AtomicU64,
    /// Records the key if that failed at the start.
    _retry_task: Option<AbortOnDropHandle<()>>,
}

#[derive(Clone, Default, PartialEq)]
struct KeyHistory {
    /// By gateway ID.
    current: BTreeMap<String, SecretHash>,
    replaced: BTreeSet<SecretHash>,
    /// The earliest write time of each key that is not replaced, since the Unix epoch, and whether
    /// that is the time of an edit. The key of a copied file may be much older.
    write_times: BTreeMap<SecretHash, (Duration, bool)>,
}

/// The key with which one gateway has started.
struct Registration {
    gateway_id: String,
    hash: SecretHash,
    write_time: SystemTime,
    is_edited: bool,
}

fn load_history(client: &Client) -> Result<(u64, KeyHistory)> {
    let Some(setting) = client.get_setting(SETTING_NAME)? else { return Ok(Default::default()) };
    let rest = &mut &setting.value[..];
    let (current, replaced) = codec::decode_next(rest)?;
    // An earlier release stored no times.
    let write_times = if rest.is_empty() { BTreeMap::new() } else { codec::decode(rest)? };
    Ok((setting.version, KeyHistory { current, replaced, write_times }))
}

impl KeyHistory {
    /// Replaces the gateway's previous key. Another gateway may have a different key although
    /// neither has a previous one, as after an upgrade: then an edit replaces every earlier key.
    /// Without one the order of the keys is unknown, and all count as replaced.
    fn add_registration(&mut self, registration: &Registration) {
        let Registration { gateway_id, hash, write_time, is_edited } = registration;
        let previous = self.current.insert(gateway_id.clone(), *hash);
        self.replaced.extend(previous.filter(|previous| previous != hash));
        let write_time = write_time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        let write_time = (write_time, *is_edited);
        let earliest = self.write_times.entry(*hash).or_insert(write_time);
        *earliest = write_time.min(*earliest);
        self.write_times.retain(|hash, _| !self.replaced.contains(hash));
        let mut times = Vec::from_iter(self.write_times.values().copied());
        times.sort_unstable();
        let [.., (previous_time, _), _] = times[..] else { return };
        let earlier = self
            .write_times
            .extract_if(.., |_, (time, is_edited)| *time <= previous_time || !*is_edited);
        self.replaced.extend(earlier.map(|(hash, _)| hash));
    }
}

impl Registration {
    async fn record(&self, client: &Client) -> Result<()> {
        loop {
            let (version, stored) = load_history(client)?;
            let mut history = stored.clone();
            if !history.replaced.contains(&self.hash) {
                history.add_registration(self);
            }
            let value = codec::encode(&(&history.current, &history.replaced, &history.write_times));
            #[expect(clippy::disallowed_methods, reason = "the gateway's start is no request")]
            let attempt = client.begin_attempt(None, None);
            if history == stored || attempt.put_setting(&[], SETTING_NAME, version, &value).await? {
                if history.replaced.contains(&self.hash) {
                    tracing::error!(
                        "api.key holds an admin key that was replaced or conflicts with another \
                         gateway's; write the current key into it, or a new one if none works"
                    );
                }
                return Ok(());
            }
            client.synchronize().await?;
        }
    }

    async fn retry_until_recorded(self, client: Client) {
        while self.record(&client).await.is_err() {
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
        tracing::info!("the admin key is recorded");
    }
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
        let registration = Registration {
            gateway_id,
            hash,
            write_time: config.admin_api_key_time,
            is_edited: config.is_admin_api_key_edited,
        };
        // A cluster that accepts no writes can still answer searches.
        let retry_task = registration.record(client).await.err().map(|error| {
            tracing::warn!(%error, "other gateways accept the previous admin key until a write succeeds");
            AbortOnDropHandle::new(tokio::spawn(registration.retry_until_recorded(client.clone())))
        });
        Ok(Self {
            secret: secret.to_owned(),
            hash,
            valid_version: AtomicU64::new(0),
            _retry_task: retry_task,
        })
    }
}
