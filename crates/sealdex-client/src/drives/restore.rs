//! Reads the drives and their entries for a backup, and writes those of a backup.

use sealdex_api::{Drive, FileEntry};

use super::adoption::list_attachment_rows;
use super::adoption_state::Adoption;
use super::fingerprints::{MAX_WRITTEN_FINGERPRINTS, list_fingerprint_rows};
use super::registry::build_drive_row;
use super::view::{FileEntries, RecordedFile};
use crate::cluster::retry_operation;
use crate::file_entry::StoredEntry;
use crate::snapshot::{Row, RowView};
use crate::{Attempt, Client, Result, SettingsSnapshot};

impl Client {
    /// Returns the fingerprints in `bucket` that are not among `entries` yet. `settings` and `entries`
    /// are from one scan, which is still open.
    pub async fn list_unconverted_fingerprints(
        &self,
        settings: &SettingsSnapshot,
        entries: &FileEntries,
        bucket: u8,
    ) -> Result<Vec<[u8; 16]>> {
        if Adoption::from_view(&entries.rows).has_fingerprint_rows {
            return Ok(Vec::new());
        }
        let name = self.build_fingerprint_setting_name(bucket);
        retry_operation(|| self.read_fingerprint_setting(&name, settings.stored.get(&name))).await
    }

    /// Adds the `fingerprints` of a backup whose documents are stored.
    pub async fn restore_fingerprints(
        &self,
        fingerprints: &[[u8; 16]],
        step: &Attempt,
    ) -> Result<()> {
        for chunk in fingerprints.chunks(MAX_WRITTEN_FINGERPRINTS).map(<[_]>::to_vec) {
            self.write_restored_rows(step, move |view| list_fingerprint_rows(view, &chunk, false))
                .await?;
        }
        Ok(())
    }

    /// Adds the `files` of a backup whose documents are stored. An entry that had a document replaces
    /// the cluster's, as that document did.
    pub async fn restore_files(&self, files: Vec<RecordedFile>, step: &Attempt) -> Result<()> {
        if files.is_empty() {
            return Ok(());
        }
        let entries =
            Vec::from_iter(files.into_iter().map(|RecordedFile { entry, document_id }| {
                let FileEntry { key, state, label_hashes, .. } = entry;
                let document =
                    document_id.map(|id| self.0.cluster.keys.hash_document_id(id.as_bytes()));
                StoredEntry { key, document, state, label_hashes }
            }));
        self.write_restored_rows(step, move |view| {
            let list_rows = |entry: &StoredEntry| match entry.document {
                Some(_) => list_attachment_rows(view, entry),
                None => {
                    Vec::from_iter(view.get_entry(&entry.key).is_none().then(|| entry.to_row()))
                }
            };
            // The restore may have kept other labels, which the next adoption records.
            entries
                .iter()
                .flat_map(list_rows)
                .chain(list_fingerprint_rows(view, &[], false))
                .collect()
        })
        .await
    }

    /// Adds those `drives` of a backup whose names the cluster lacks.
    pub async fn restore_drives(&self, drives: &[Drive], step: &Attempt) -> Result<()> {
        let rows = Vec::from_iter(drives.iter().map(build_drive_row));
        self.write_restored_rows(step, move |view| {
            rows.iter().filter(|row| view.get_row(&row.key).is_none()).cloned().collect()
        })
        .await
    }

    async fn write_restored_rows(
        &self,
        step: &Attempt,
        list_rows: impl Fn(&RowView) -> Vec<Row> + Send + Sync + 'static,
    ) -> Result<()> {
        let step = step.begin_step(None);
        self.write_rows(&step, step.hash_request(&rand::random::<[u8; 16]>()), list_rows).await
    }
}
