//! Records what an admin has revoked or released, so that no restore brings it back.

use std::collections::{BTreeMap, BTreeSet};

use sealdex_protocol::codec;
use serde::{Deserialize, Serialize};

use crate::Result;
use crate::attempt::Attempt;
use crate::cluster::run_concurrently;
use crate::settings::{SettingsSnapshot, decode_setting, get_setting};

/// Tombstones are spread over this many settings, so that concurrent removals seldom conflict.
const BUCKET_COUNT: u128 = 1024;
const MAX_CONCURRENT_WRITES: usize = 64;

/// Identifies a removed API key, group, sign-on provider or hold, in any cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Tombstone([u8; 16]);

impl Tombstone {
    /// Hashes the `identity` of an entry of this `kind`. Backups store the result.
    pub fn new(kind: &str, identity: &impl Serialize) -> Self {
        let hash = blake3::hash(&codec::encode(&(kind, identity)));
        Self(*hash.as_bytes().first_chunk().expect("32 bytes"))
    }

    pub(crate) fn into_bytes(self) -> [u8; 16] {
        self.0
    }
}

impl SettingsSnapshot {
    /// Returns all tombstones.
    pub fn list_tombstones(&self) -> Result<Vec<Tombstone>> {
        let mut tombstones = Vec::new();
        for name in (0..BUCKET_COUNT).map(format_bucket_name) {
            tombstones.append(&mut decode_setting(self.get_setting(&name)?)?.1);
        }
        Ok(tombstones)
    }
}

impl Attempt {
    /// Stores `tombstones`. Call this before their entries are removed, so that a reader who finds an
    /// entry absent then finds its tombstone.
    pub async fn add_tombstones(&self, tombstones: &[Tombstone]) -> Result<()> {
        let mut buckets = BTreeMap::<_, Vec<_>>::new();
        for &tombstone in tombstones {
            buckets.entry(self.choose_bucket(tombstone)).or_default().push(tombstone);
        }
        let writes = buckets.into_iter().map(|(name, added)| self.extend_bucket(name, added));
        run_concurrently(MAX_CONCURRENT_WRITES, writes.collect()).await.map(drop)
    }

    /// Whether this client's replica of the log has `tombstone`.
    pub fn has_tombstone(&self, tombstone: Tombstone) -> Result<bool> {
        Ok(self.load_bucket(&self.choose_bucket(tombstone))?.1.contains(&tombstone))
    }

    async fn extend_bucket(&self, name: String, added: Vec<Tombstone>) -> Result<()> {
        let step = self.begin_step(None);
        loop {
            let (version, mut stored) = self.load_bucket(&name)?;
            let previous_count = stored.len();
            stored.extend(&added);
            if stored.len() == previous_count {
                return Ok(());
            }
            match step.put_setting(&[], &name, version, &codec::encode(&stored)).await {
                Ok(false) => {}
                // The request's final command reports the outcome of the other attempt.
                Ok(true) | Err(crate::Error::Superseded) => return Ok(()),
                Err(error) => return Err(error),
            }
        }
    }

    /// The hash is keyed, because servers see the name and could guess that of a group.
    fn choose_bucket(&self, tombstone: Tombstone) -> String {
        // No document ID starts with this byte, because it is not UTF-8.
        let hash = self.get_cluster().keys.hash_document_id(&[&[0xfe], &tombstone.0[..]].concat());
        format_bucket_name(hash.0 % BUCKET_COUNT)
    }

    fn load_bucket(&self, name: &str) -> Result<(u64, BTreeSet<Tombstone>)> {
        decode_setting(get_setting(self.get_cluster(), name)?)
    }
}

fn format_bucket_name(index: u128) -> String {
    format!("tombstones/{index}")
}
