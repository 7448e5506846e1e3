//! Encrypted values that all clients of a cluster share.

use std::collections::BTreeMap;
use std::sync::Arc;

use sealdex_protocol::catalog::Envelope;
use sealdex_protocol::codec;
use sealdex_protocol::command::Rejection;
use sealdex_protocol::state::StoredSetting;
use sealdex_replica::{Maintenance, MaintenanceSetting};
use sealdex_scheme::keys::Purpose;

use crate::Result;
use crate::cluster::Cluster;

/// The setting that lists the legal holds.
pub(crate) const HOLDS_SETTING: &str = "holds";

/// A shared value.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Setting {
    /// The number of writes so far.
    pub version: u64,
    /// The plaintext.
    pub value: Vec<u8>,
}

/// All settings at one index of the log.
#[derive(Clone)]
pub struct SettingsSnapshot {
    cluster: Arc<Cluster>,
    pub(crate) stored: BTreeMap<String, StoredSetting>,
    write_count: u64,
}

impl SettingsSnapshot {
    /// Copies the settings of the log's replica.
    pub(crate) fn capture(cluster: &Arc<Cluster>) -> Self {
        cluster.read_state(|state| Self {
            cluster: cluster.clone(),
            stored: state.settings.clone(),
            write_count: state.setting_write_count,
        })
    }

    /// Whether the replica still has these settings.
    pub(crate) fn is_current(&self) -> bool {
        self.cluster.read_state(|state| state.setting_write_count) == self.write_count
    }

    /// Decrypts the setting `name`.
    pub fn get_setting(&self, name: &str) -> Result<Option<Setting>> {
        self.stored.get(name).map(|stored| decrypt_setting(&self.cluster, name, stored)).transpose()
    }
}

pub(crate) fn get_setting(cluster: &Cluster, name: &str) -> Result<Option<Setting>> {
    let stored = cluster.read_state(|state| state.settings.get(name).cloned());
    stored.map(|stored| decrypt_setting(cluster, name, &stored)).transpose()
}

/// Returns the version and the decoded value of `setting`, or the defaults if it is absent.
pub(crate) fn decode_setting<T: Default + serde::de::DeserializeOwned>(
    setting: Option<Setting>,
) -> Result<(u64, T)> {
    let Some(setting) = setting else { return Ok(Default::default()) };
    Ok((setting.version, codec::decode(&setting.value)?))
}

pub(crate) fn decrypt_setting(
    cluster: &Cluster,
    name: &str,
    stored: &StoredSetting,
) -> Result<Setting> {
    let associated = codec::encode(&(name, stored.version));
    let value = cluster.servers.decrypt_envelope(Purpose::Setting, &associated, &stored.value)?;
    Ok(Setting { version: stored.version, value })
}

pub(crate) fn encrypt_setting(
    cluster: &Cluster,
    name: &str,
    version: u64,
    value: &[u8],
) -> Envelope {
    cluster.servers.encrypt_envelope(Purpose::Setting, &codec::encode(&(name, version)), &value, [])
}

/// Writes `value`, unless `setting` no longer has `expected_version`.
pub(crate) async fn record_setting(
    cluster: &Cluster,
    setting: MaintenanceSetting,
    expected_version: u64,
    value: &[u8],
) -> Result<Result<u64, Rejection>> {
    let value = encrypt_setting(cluster, &setting.get_name(), expected_version + 1, value);
    cluster.propose_command(Maintenance::RecordSetting { setting, expected_version, value }).await
}
