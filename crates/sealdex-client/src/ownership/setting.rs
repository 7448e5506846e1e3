//! Reads and writes the setting that holds the [`OwnerTable`].

use std::sync::Arc;

use sealdex_protocol::codec;
use sealdex_protocol::command::Rejection;
use sealdex_replica::{Maintenance, OWNERS_SETTING};

use super::table::OwnerTable;
use crate::Result;
use crate::cluster::Cluster;
use crate::settings::{encrypt_setting, get_setting};

/// The setting in the replica. It is absent until the indexes first exceed a gateway's memory.
#[derive(Default)]
pub(super) struct OwnerSetting {
    version: u64,
    pub table: Option<Arc<OwnerTable>>,
}

impl OwnerSetting {
    /// Decrypts the setting if it has changed.
    pub fn refresh_value(&mut self, cluster: &Cluster) -> Result<()> {
        if cluster.read_state(|state| state.get_setting_version(OWNERS_SETTING)) != self.version
            && let Some(setting) = get_setting(cluster, OWNERS_SETTING)?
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
            let value = encrypt_setting(&cluster, OWNERS_SETTING, expected_version + 1, &bytes);
            let command = Maintenance::RecordOwners { expected_version, value };
            match cluster.propose_command(command).await? {
                Ok(_) | Err(Rejection::Conflict) => cluster.run_barrier().await,
                Err(rejection) => Err(rejection.into()),
            }
        }
    }
}
