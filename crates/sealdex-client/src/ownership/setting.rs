//! Reads and writes the setting that holds the [`OwnerTable`].

use std::sync::Arc;

use sealdex_protocol::codec;
use sealdex_protocol::command::Rejection;
use sealdex_replica::MaintenanceSetting;

use super::table::OwnerTable;
use crate::Result;
use crate::cluster::Cluster;
use crate::settings::{get_setting, record_setting};

/// The setting in the replica. It is absent until the indexes first exceed a gateway's memory.
#[derive(Default)]
pub(super) struct OwnerSetting {
    version: u64,
    pub table: Option<Arc<OwnerTable>>,
}

impl OwnerSetting {
    /// Decrypts the setting if it has changed.
    pub fn refresh_value(&mut self, cluster: &Cluster) -> Result<()> {
        if cluster
            .read_state(|state| state.get_setting_version(&MaintenanceSetting::Owners.get_name()))
            != self.version
            && let Some(setting) = get_setting(cluster, &MaintenanceSetting::Owners.get_name())?
        {
            let table = Some(Arc::new(codec::decode(&setting.value)?));
            *self = Self { version: setting.version, table };
        }
        Ok(())
    }

    /// Returns the task that stores `table`, unless another gateway writes first.
    pub fn replace_value(
        &self,
        cluster: Arc<Cluster>,
        table: &OwnerTable,
    ) -> impl Future<Output = Result<()>> + use<> {
        let expected_version = self.version;
        let bytes = codec::encode(table);
        async move {
            match record_setting(&cluster, MaintenanceSetting::Owners, expected_version, &bytes)
                .await?
            {
                Ok(_) | Err(Rejection::Conflict) => cluster.run_barrier().await,
                Err(rejection) => Err(rejection.into()),
            }
        }
    }
}
