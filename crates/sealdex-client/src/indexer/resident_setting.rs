//! Reads and writes the setting that holds the cluster's [`ResidentSet`].

use std::sync::Arc;

use parking_lot::Mutex;
use sealdex_protocol::codec;
use sealdex_protocol::command::Rejection;
use sealdex_replica::MaintenanceSetting;
use sealdex_scheme::resident::ResidentSet;
use serde::{Deserialize, Serialize};

use crate::Result;
use crate::cluster::{Cluster, run_blocking};
use crate::settings::{decode_setting, get_setting, record_setting};

/// Bounds the encoding of a [`StoredSet`] without its keywords.
const FIXED_BYTES: usize = 32;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct StoredSet {
    pub set: ResidentSet,
    /// No keyword is in the set only for documents that were deleted before this time.
    pub purged_unix_seconds: u64,
}

#[derive(Default)]
pub(super) struct ResidentSetting {
    /// The last decrypted value, with its version.
    latest: Mutex<(u64, Arc<StoredSet>)>,
    /// Keeps the concurrent builds of one client from proposing the same change.
    writing: tokio::sync::Mutex<()>,
}

impl ResidentSetting {
    /// Returns the version of the setting and its value.
    pub fn get_value(&self, cluster: &Cluster) -> Result<(u64, Arc<StoredSet>)> {
        let version = cluster.read_state(|state| {
            state.get_setting_version(&MaintenanceSetting::ResidentSet.get_name())
        });
        let mut latest = self.latest.lock();
        if latest.0 != version {
            let (version, stored) =
                decode_setting(get_setting(cluster, &MaintenanceSetting::ResidentSet.get_name())?)?;
            *latest = (version, Arc::new(stored));
        }
        Ok(latest.clone())
    }

    /// Replaces the value by the result of `update`, if that has one, and returns the final value.
    pub async fn update_value(
        &self,
        cluster: &Arc<Cluster>,
        update: impl Fn(&StoredSet) -> Option<StoredSet> + Send + Sync + 'static,
    ) -> Result<Arc<StoredSet>> {
        let update = Arc::new(update);
        let _writing = self.writing.lock().await;
        loop {
            let (expected_version, stored) = self.get_value(cluster)?;
            let (update, previous) = (update.clone(), stored.clone());
            let Some(next) = run_blocking(usize::MAX, move || update(&previous)).await? else {
                return Ok(stored);
            };
            let mut bytes = codec::encode(&next);
            bytes.resize(FIXED_BYTES + size_of::<u32>() * next.set.get_capacity(), 0);
            let outcome =
                record_setting(cluster, MaintenanceSetting::ResidentSet, expected_version, &bytes)
                    .await?;
            cluster.run_barrier().await?;
            match outcome {
                Ok(_) => return Ok(Arc::new(next)),
                Err(Rejection::Conflict) => {}
                Err(rejection) => return Err(rejection.into()),
            }
        }
    }
}
