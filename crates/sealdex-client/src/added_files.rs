//! The fingerprints of the files that were added, by which a later synchronization of their
//! directory tells a deleted document from a new file (`journal/decisions/drives/shared-drives.md`).

use std::collections::BTreeSet;

use sealdex_protocol::codec;
use sealdex_protocol::command::Command;
use sealdex_protocol::state::StoredSetting;
use sealdex_scheme::keys::Purpose;
use sealdex_transport::Lane;

use crate::cluster::{Payload, retry_operation};
use crate::error::check_limit;
use crate::limits::{MAX_ADDED_FILE_BUCKET_BYTES, MAX_INLINE_ADDED_FILE_BYTES};
use crate::{Attempt, Client, Result, SettingsSnapshot};

type Fingerprints = BTreeSet<[u8; 16]>;

/// What [`Client::update_added_files`] does with its fingerprints.
#[derive(Clone, Copy, Debug, serde::Serialize)]
pub enum SetChange {
    /// Adds them.
    Insert,
    /// Removes them.
    Remove,
}

impl Client {
    /// Returns the fingerprints in `bucket`.
    pub async fn get_added_files(&self, bucket: u8) -> Result<Fingerprints> {
        Ok(self.load_added_files(bucket).await?.1)
    }

    /// Returns the fingerprints that `bucket` has in the `settings` of a scan that is still open.
    pub async fn get_scanned_added_files(
        &self,
        settings: &SettingsSnapshot,
        bucket: u8,
    ) -> Result<Fingerprints> {
        let name = self.build_bucket_name(bucket);
        retry_operation(|| self.read_bucket(&name, settings.stored.get(&name))).await
    }

    /// Returns those of `idempotency_keys` whose requests have applied, as far as the log remembers.
    pub async fn find_applied_keys(&self, idempotency_keys: Vec<String>) -> Result<Vec<String>> {
        let checks = idempotency_keys.into_iter().map(async |key| {
            Ok(self.begin_attempt(Some(&key), None).is_applied().await?.then_some(key))
        });
        let keys: Result<Vec<_>> = futures::future::try_join_all(checks).await;
        Ok(keys?.into_iter().flatten().collect())
    }

    /// Applies `change` to `bucket` by compare-and-swap.
    pub async fn update_added_files(
        &self,
        bucket: u8,
        change: SetChange,
        fingerprints: &[[u8; 16]],
        attempt: &Attempt,
    ) -> Result<()> {
        let cluster = &self.0.cluster;
        let request = codec::encode(&("added files", bucket, change, fingerprints));
        loop {
            let (expected_version, mut set) = self.load_added_files(bucket).await?;
            let old_length = set.len();
            match change {
                SetChange::Insert => set.extend(fingerprints),
                SetChange::Remove => fingerprints.iter().for_each(|item| _ = set.remove(item)),
            }
            if set.len() == old_length {
                return self.record_completion(attempt, attempt.hash_request(&request)).await;
            }
            let bytes = codec::encode(&set);
            check_limit("the bucket of added files", bytes.len(), MAX_ADDED_FILE_BUCKET_BYTES)?;
            let (payload, uploads, _session) = if bytes.len() > MAX_INLINE_ADDED_FILE_BYTES {
                let (payload, uploads, session) = cluster.store_payload(&bytes).await?;
                (payload, uploads, Some(session))
            } else {
                (Payload::Inline(bytes.into()), Vec::new(), None)
            };
            let name = self.build_bucket_name(bucket);
            let associated = codec::encode(&(&name, expected_version + 1));
            let objects = uploads.iter().map(|upload| upload.object);
            let value = cluster.encrypt_envelope(Purpose::Setting, &associated, &payload, objects);
            let command = Command::PutLargeSetting { name, expected_version, value, uploads };
            if attempt.commit_setting(&request, command, true).await? {
                return Ok(());
            }
        }
    }

    /// Returns the latest version of `bucket`, and its fingerprints.
    async fn load_added_files(&self, bucket: u8) -> Result<(u64, Fingerprints)> {
        let cluster = &self.0.cluster;
        let name = self.build_bucket_name(bucket);
        retry_operation(|| async {
            self.synchronize().await?;
            let setting = cluster.read_state(|state| state.settings.get(&name).cloned());
            let version = setting.as_ref().map_or(0, |setting| setting.version);
            Ok((version, self.read_bucket(&name, setting.as_ref()).await?))
        })
        .await
    }

    async fn read_bucket(
        &self,
        name: &str,
        setting: Option<&StoredSetting>,
    ) -> Result<Fingerprints> {
        let Some(setting) = setting else { return Ok(Fingerprints::new()) };
        let associated = codec::encode(&(name, setting.version));
        self.0.cluster.load_payload(Purpose::Setting, &associated, &setting.value, Lane::Bulk).await
    }

    /// The hash is keyed, because `bucket` is derived from a directory's name without a key.
    fn build_bucket_name(&self, bucket: u8) -> String {
        format!("added-files/{:016x}", self.hash_setting_key(&[bucket]))
    }
}
