//! The fingerprints that earlier releases kept in 256 settings. They become rows, and those that no
//! document explains still record deletions and labels.

use std::time::{SystemTime, UNIX_EPOCH};

use sealdex_protocol::codec;
use sealdex_protocol::state::StoredSetting;
use sealdex_scheme::keys::Purpose;
use sealdex_transport::Lane;

use super::adoption_state::Adoption;
use crate::cluster::retry_operation;
use crate::file_entry::build_fingerprint_row;
use crate::snapshot::{Row, RowView};
use crate::update::RecordCache;
use crate::{Client, Result};

/// The number of fingerprints that one update writes.
pub(super) const MAX_WRITTEN_FINGERPRINTS: usize = 20_000;

impl Client {
    /// Copies the settings into rows. No release writes them any more.
    pub(super) async fn convert_fingerprint_settings(&self) -> Result<()> {
        let mut pending = Vec::new();
        for bucket in 0..=u8::MAX {
            let name = self.build_fingerprint_setting_name(bucket);
            let read_bucket = || async {
                let setting = self.0.cluster.read_state(|state| state.settings.get(&name).cloned());
                self.read_fingerprint_setting(&name, setting.as_ref()).await
            };
            pending.extend(retry_operation(read_bucket).await?);
            while pending.len() > MAX_WRITTEN_FINGERPRINTS {
                let chunk = pending.split_off(pending.len() - MAX_WRITTEN_FINGERPRINTS);
                self.write_converted_fingerprints(chunk, false).await?;
            }
        }
        self.write_converted_fingerprints(pending, true).await
    }

    /// Writes nothing once another gateway has finished, which may have removed some since.
    async fn write_converted_fingerprints(
        &self,
        chunk: Vec<[u8; 16]>,
        is_last: bool,
    ) -> Result<()> {
        self.write_background_rows(&[], &RecordCache::default(), move |view, _| {
            match Adoption::from_view(view).has_fingerprint_rows {
                true => Vec::new(),
                false => list_fingerprint_rows(view, &chunk, is_last),
            }
        })
        .await
    }

    pub(super) async fn read_fingerprint_setting(
        &self,
        name: &str,
        setting: Option<&StoredSetting>,
    ) -> Result<Vec<[u8; 16]>> {
        let Some(setting) = setting else { return Ok(Vec::new()) };
        let associated = codec::encode(&(name, setting.version));
        Ok(self
            .0
            .cluster
            .servers
            .load_payload(Purpose::Setting, &associated, &setting.value, Lane::Bulk)
            .await?)
    }

    pub(crate) fn build_fingerprint_setting_name(&self, bucket: u8) -> String {
        format!("added-files/{:016x}", self.hash_setting_key(&[bucket]))
    }
}

/// Returns the rows of `fingerprints`, and the one that makes all documents explain theirs again.
pub(super) fn list_fingerprint_rows(
    view: &RowView,
    fingerprints: &[[u8; 16]],
    ends_conversion: bool,
) -> Vec<Row> {
    let Adoption { has_fingerprint_rows, generation, fingerprint_time, .. } =
        Adoption::from_view(view);
    let now =
        || SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64;
    let adoption = Adoption {
        has_fingerprint_rows: has_fingerprint_rows || ends_conversion,
        catalog_version: None,
        generation: generation + 1,
        fingerprint_time: if fingerprints.is_empty() { fingerprint_time } else { now() },
    };
    let halves = fingerprints.iter().map(|&bytes| u128::from_be_bytes(bytes));
    let rows = halves.map(|bits| build_fingerprint_row([(bits >> 64) as u64, bits as u64]));
    rows.chain([adoption.to_row()]).collect()
}
