//! Encrypted values that all clients of a cluster share.

use sealdex_protocol::codec;
use sealdex_protocol::command::{Command, Rejection};
use sealdex_scheme::keys::Purpose;

use crate::cluster::Cluster;
use crate::{Client, Result};

/// A shared value.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Setting {
    /// The number of writes so far.
    pub version: u64,
    /// The plaintext.
    pub value: Vec<u8>,
}

impl Client {
    /// Reads a setting from this client's replica of the log, which follows the servers within
    /// about 100 ms. Call [`Client::synchronize`] first for the latest value.
    pub fn get_setting(&self, name: &str) -> Result<Option<Setting>> {
        get_setting(&self.0.cluster, name)
    }

    /// Returns the version that [`Client::get_setting`] would return, or 0 for an absent setting.
    pub fn get_setting_version(&self, name: &str) -> u64 {
        self.0.cluster.read_state(|state| state.get_setting_version(name))
    }

    /// Returns a number that increases with every write to any setting.
    pub fn count_setting_writes(&self) -> u64 {
        self.0.cluster.read_state(|state| state.setting_write_count)
    }

    /// Returns a keyed hash of `key`, for dividing a table among settings whose names servers see.
    pub fn hash_setting_key(&self, key: &[u8]) -> u64 {
        // No document ID starts with this byte, because it is not UTF-8.
        self.0.cluster.keys.hash_document_id(&[&[0xff], key].concat()).0 as u64
    }

    /// Writes a setting, and returns `false` instead if its version is not `expected_version`.
    /// Servers see `name`, but not `value`.
    pub async fn put_setting(
        &self,
        name: &str,
        expected_version: u64,
        value: &[u8],
    ) -> Result<bool> {
        put_setting(&self.0.cluster, name, expected_version, value).await
    }
}

pub(crate) fn get_setting(cluster: &Cluster, name: &str) -> Result<Option<Setting>> {
    let Some(stored) = cluster.read_state(|state| state.settings.get(name).cloned()) else {
        return Ok(None);
    };
    let associated = codec::encode(&(name, stored.version));
    let value = cluster.decrypt_envelope(Purpose::Setting, &associated, &stored.value)?;
    Ok(Some(Setting { version: stored.version, value }))
}

pub(crate) async fn put_setting(
    cluster: &Cluster,
    name: &str,
    expected_version: u64,
    value: &[u8],
) -> Result<bool> {
    let associated = codec::encode(&(name, expected_version + 1));
    let value = cluster.encrypt_envelope(Purpose::Setting, &associated, &value, []);
    let command = Command::PutSetting { name: name.to_owned(), expected_version, value };
    let is_written = match cluster.propose_command(command).await? {
        Err(Rejection::Conflict) => false,
        result => result.map(|_| true)?,
    };
    if !is_written {
        // The outcome is known even if the replica cannot be refreshed now.
        _ = cluster.run_barrier().await;
    }
    Ok(is_written)
}
