//! Encrypted values that all clients of a cluster share.

use sealdex_protocol::codec;
use sealdex_protocol::command::{Command, Rejection};
use sealdex_scheme::keys::Purpose;

use crate::cluster::Cluster;
use crate::{Client, Error, Result};

/// The first client writes this setting, and the others prove their master key by decrypting it.
const KEY_CHECK_SETTING: &str = "master-key-check";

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

pub(crate) async fn check_master_key(cluster: &Cluster) -> Result<()> {
    cluster.run_barrier().await?;
    loop {
        match get_setting(cluster, KEY_CHECK_SETTING) {
            Ok(Some(_)) => return Ok(()),
            Ok(None) => _ = put_setting(cluster, KEY_CHECK_SETTING, 0, &[]).await?,
            Err(Error::Corrupt(_)) => return Err(Error::WrongMasterKey),
            Err(error) => return Err(error),
        }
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
    // The outcome is known even if the replica cannot be refreshed now.
    _ = cluster.run_barrier().await;
    Ok(is_written)
}
