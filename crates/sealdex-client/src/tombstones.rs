//! Records what an admin has revoked or released, so that no restore brings it back.

use std::collections::BTreeSet;

use sealdex_protocol::codec;
use serde::{Deserialize, Serialize};

use crate::Result;
use crate::attempt::Attempt;
use crate::settings::{SettingsSnapshot, decode_setting, get_setting};

const TOMBSTONES_SETTING: &str = "tombstones";

/// Identifies a removed API key, group, sign-on provider or hold, in any cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Tombstone([u8; 16]);

impl Tombstone {
    /// Hashes the `identity` of an entry of this `kind`. Backups store the result.
    pub fn new(kind: &str, identity: &impl Serialize) -> Self {
        let hash = blake3::hash(&codec::encode(&(kind, identity)));
        Self(*hash.as_bytes().first_chunk().expect("32 bytes"))
    }
}

impl SettingsSnapshot {
    /// Returns all tombstones.
    pub fn list_tombstones(&self) -> Result<Vec<Tombstone>> {
        Ok(decode_setting(self.get_setting(TOMBSTONES_SETTING)?)?.1)
    }
}

impl Attempt {
    /// Stores `tombstones`. Call this before their entries are removed, so that a reader who finds an
    /// entry absent then finds its tombstone.
    pub async fn add_tombstones(&self, tombstones: &[Tombstone]) -> Result<()> {
        let step = self.begin_step(None);
        loop {
            let (version, mut stored) = self.load_tombstones()?;
            let previous_count = stored.len();
            stored.extend(tombstones);
            if stored.len() == previous_count {
                return Ok(());
            }
            match step.put_setting(&[], TOMBSTONES_SETTING, version, &codec::encode(&stored)).await
            {
                Ok(false) => {}
                // The request's final command reports the outcome of the other attempt.
                Ok(true) | Err(crate::Error::Superseded) => return Ok(()),
                Err(error) => return Err(error),
            }
        }
    }

    /// Returns the tombstones in this client's replica of the log.
    pub fn list_tombstones(&self) -> Result<BTreeSet<Tombstone>> {
        Ok(self.load_tombstones()?.1)
    }

    fn load_tombstones(&self) -> Result<(u64, BTreeSet<Tombstone>)> {
        decode_setting(get_setting(self.get_cluster(), TOMBSTONES_SETTING)?)
    }
}
