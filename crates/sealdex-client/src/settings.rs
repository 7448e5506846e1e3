//! Encrypted values that all clients of a cluster share.

use sealdex_protocol::codec;
use sealdex_protocol::command::{Command, Rejection};
use sealdex_scheme::keys::Purpose;

use crate::Result;
use crate::cluster::Cluster;

/// A shared value.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Setting {
    /// The number of writes so far.
    pub version: u64,
    /// The plaintext.
    pub value: Vec<u8>,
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
    let command = encode_put_setting(cluster, name, expected_version, value);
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

pub(crate) fn encode_put_setting(
    cluster: &Cluster,
    name: &str,
    expected_version: u64,
    value: &[u8],
) -> Command {
    let associated = codec::encode(&(name, expected_version + 1));
    let value = cluster.encrypt_envelope(Purpose::Setting, &associated, &value, []);
    Command::PutSetting { name: name.to_owned(), expected_version, value }
}
