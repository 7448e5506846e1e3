//! Starts a rotation of the master key, and reports on it. The indexer does the rest.

use sealdex_protocol::chain::Digest;
use sealdex_protocol::command::Rejection;
use sealdex_replica::Maintenance;
use serde::Serialize;

use crate::{Client, Error, MasterKey, Result};

/// Which master key the cluster uses.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct KeyStatus {
    /// The number of rotations that have begun.
    pub epoch: u32,
    /// Identifies the key in use, in 16 hexadecimal digits.
    pub key_id: String,
    /// Identifies the next key, if this client has one that the cluster has never used.
    pub next_key_id: Option<String>,
    /// Whether data may still need the previous key.
    pub is_rotating: bool,
    /// The runs that were published under the previous key.
    pub remaining_run_count: usize,
}

impl Client {
    /// Switches the cluster to the key that was passed to [`MasterKey::with_next`], unless that
    /// has replaced the configured key already. Indexers then encrypt all data again, while
    /// searches and updates go on.
    ///
    /// A client without that key fails from then on with [`Error::WrongMasterKey`]. Only a gateway
    /// checks first that the other gateways have it.
    pub async fn start_key_rotation(&self) -> Result<()> {
        let cluster = &self.0.cluster;
        let create_error = |reason: String| Error::from_input("the next master key", reason);
        let next = cluster.keys.installed.get(1);
        let next = next.ok_or_else(|| create_error("is not installed".into()))?;
        loop {
            cluster.run_barrier().await?;
            let epoch = cluster.keys.create_epoch(&cluster.log.lock_replica(), next);
            let find_age = |key_id| epoch.earlier_key_ids.iter().rev().position(|&id| id == key_id);
            match find_age(epoch.key_id) {
                Some(0) if find_age(cluster.keys.installed[0].log_key.id) == Some(1) => {
                    return Ok(());
                }
                // A success would make the operator destroy the key in use.
                Some(0) => {
                    let reason = "is the key in use, so the keys are swapped or equal";
                    return Err(create_error(reason.into()));
                }
                Some(_) => return Err(create_error("was replaced in an earlier rotation".into())),
                None => {}
            }
            if let Some(url) = cluster.log.find_gateway_without_key(next).await {
                return Err(create_error(format!("is not installed on the gateway {url}")));
            }
            match cluster.propose_command(Maintenance::RotateKey(epoch)).await? {
                // Another client has started it.
                Err(Rejection::Conflict) => {}
                result => return Ok(result.map(drop)?),
            }
        }
    }

    /// Describes the keys of this client's replica of the log.
    pub fn get_key_status(&self) -> KeyStatus {
        let keys = &self.0.cluster.keys;
        let state = self.0.cluster.log.lock_replica();
        let rotation = state.get_key_rotation();
        let key_id = keys.select_log_key(&state).id;
        let is_unused = |id: &Digest| {
            *id != key_id && rotation.iter().all(|last| !last.epoch.earlier_key_ids.contains(id))
        };
        let format_id = |id: Digest| hex::encode(&id.0[..8]);
        let next_key_id = keys.installed.get(1).map(|key| key.log_key.id).filter(is_unused);
        let remaining_runs = state.catalog.runs.iter().filter(|run| {
            rotation.as_ref().is_some_and(|rotation| rotation.is_outdated(&run.descriptor))
        });
        KeyStatus {
            epoch: state.get_key_epoch(),
            key_id: format_id(key_id),
            next_key_id: next_key_id.map(format_id),
            is_rotating: state.is_rotating_key(),
            remaining_run_count: remaining_runs.count(),
        }
    }

    /// Returns the installed master keys, from the one in use.
    pub fn list_master_keys(&self) -> Vec<MasterKey> {
        let keys = &self.0.cluster.keys;
        let key_id = keys.get_current_key().log_key.id;
        let mut installed = Vec::from_iter(&keys.installed);
        installed.sort_by_key(|key| key.log_key.id != key_id);
        installed.into_iter().map(|key| key.master_key.clone()).collect()
    }
}
