//! Tells which stored documents a backup in a store has unchanged.

use std::collections::HashSet;
use std::sync::Arc;

use sealdex_client::MasterKey;

use super::format::VersionHash;
use super::index::BackupIndex;
use super::stored_files::StoreAccess;
use crate::error::ApiError;

pub(crate) struct BackupManifests {
    pub access: Arc<StoreAccess>,
    pub index: Arc<BackupIndex>,
    pub key: MasterKey,
}

impl BackupManifests {
    /// Removes from `bodies` those that the newest snapshot has.
    pub async fn remove_bodies(&self, bodies: &mut HashSet<VersionHash>) -> Result<(), ApiError> {
        let newest = self.index.get_newest();
        for part in &newest.parts {
            for location in newest.read_manifest(&self.access, part, &self.key).await? {
                bodies.remove(&location.body);
            }
        }
        Ok(())
    }
}
