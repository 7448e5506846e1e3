//! Reads the file entries of one snapshot. Servers see none of the lookups.

use std::sync::Arc;

use foldhash::HashSet;
use sealdex_api::{ContentDigest, Drive, EntryKey, FileEntry, UnseenDeletions};
use sealdex_scheme::keys::DocumentHash;
use sealdex_text::DuplicateKey;
use serde::{Deserialize, Serialize};

use super::adoption_state::Adoption;
use crate::cluster::{Cluster, run_concurrently};
use crate::file_entry::{
    EntryAttribute, RowKind, StoredEntry, decode_fingerprint, decode_value, digest_member_path,
    digest_message_path, encode_entry_key, encode_path_prefix, invert_digest,
};
use crate::record::Record;
use crate::snapshot::{CatalogView, RowView, Snapshot, TailRecords, TailRows};
use crate::{Error, Result};

/// An entry, with the ID of its document if a document has that ID. Backups store this.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RecordedFile {
    /// The entry.
    pub entry: FileEntry,
    /// Set if `entry.has_document`.
    pub document_id: Option<String>,
}

/// The parts of a snapshot from which [`FileEntries`] are loaded once it is unlocked.
#[derive(Clone)]
pub struct EntrySource {
    pub(super) cluster: Arc<Cluster>,
    pub(super) catalog: Arc<CatalogView>,
    pub(super) tail_records: TailRecords,
    tail_rows: TailRows,
}

impl EntrySource {
    pub(crate) fn capture(cluster: &Arc<Cluster>, snapshot: &Snapshot) -> Self {
        Self {
            cluster: cluster.clone(),
            catalog: snapshot.catalog.clone(),
            tail_records: snapshot.tail.capture_records(),
            tail_rows: snapshot.tail.rows.clone(),
        }
    }

    /// Loads the tables of the snapshot.
    pub async fn load_entries(self) -> Result<FileEntries> {
        let rows = self.tail_rows.load_view(&self.cluster, &self.catalog.row_runs).await?;
        let loads = self.catalog.runs.iter().map(|run| run.load_table(&self.cluster));
        run_concurrently(8, loads.collect()).await?;
        Ok(FileEntries { rows, source: self })
    }
}

/// All drives and file entries at one index. Its methods may read the gateway's disk.
#[derive(Clone)]
pub struct FileEntries {
    pub(super) rows: RowView,
    pub(super) source: EntrySource,
}

impl FileEntries {
    /// Returns the entry with `key`.
    pub fn get_file(&self, key: &EntryKey) -> Option<RecordedFile> {
        self.rows.get_entry(key).map(|entry| self.describe_entry(entry))
    }

    /// Iterates in key order over the entries at or below `path` whose keys follow `after`.
    pub fn iter_subtree<'a>(
        &'a self,
        path: &[u64],
        after: Option<&EntryKey>,
    ) -> impl Iterator<Item = RecordedFile> + use<'a> {
        let start = after.map(|key| [encode_entry_key(key), vec![0]].concat()).unwrap_or_default();
        let rows = self.rows.iter_range(encode_path_prefix(path), &start);
        rows.map(|row| self.describe_entry(StoredEntry::from_row(&row)))
    }

    /// Iterates over the entries that have exactly `path`.
    pub fn iter_path<'a>(&'a self, path: &[u64]) -> impl Iterator<Item = RecordedFile> + use<'a> {
        let length = path.len();
        self.iter_subtree(path, None).take_while(move |file| file.entry.key.path.len() == length)
    }

    /// Iterates over the entries of the members, in any container, that equal the one with `key` and
    /// the hexadecimal `sha256`.
    pub fn iter_member_entries<'a>(
        &'a self,
        key: &str,
        sha256: &str,
    ) -> impl Iterator<Item = RecordedFile> + use<'a> {
        self.iter_path(&digest_member_path(key, sha256))
    }

    /// Iterates over the bytes that were stored for the message with `key`, each with the ID under
    /// which that was last done, if a document still has it.
    pub fn iter_message_forms<'a>(
        &'a self,
        key: &DuplicateKey,
    ) -> impl Iterator<Item = (ContentDigest, Option<String>)> + use<'a> {
        let files = self.iter_path(&digest_message_path(key));
        files.map(|file| (invert_digest(file.entry.key.content), file.document_id))
    }

    /// Iterates in any order over the entries that have `attribute`.
    pub fn iter_matches(&self, attribute: EntryAttribute) -> impl Iterator<Item = RecordedFile> {
        self.rows.iter_entries(attribute).map(|entry| self.describe_entry(entry))
    }

    /// Returns the second half of each fingerprint of an earlier release whose first is `first`.
    pub fn list_fingerprint_values(&self, first: u64) -> Vec<u64> {
        self.rows.iter_fingerprint_rows(first).map(|row| decode_fingerprint(&row)[1]).collect()
    }

    /// Iterates over the first half of each fingerprint whose second is `second`.
    pub fn iter_fingerprint_keys(&self, second: u64) -> impl Iterator<Item = u64> {
        let rows = self.rows.iter_term_rows(EntryAttribute::Content(second).to_term());
        rows.filter(|row| RowKind::Fingerprint.contains_row(row))
            .map(|row| decode_fingerprint(&row)[0])
    }

    /// Iterates in ascending order over the fingerprints that follow `after`.
    pub fn iter_fingerprints(&self, after: Option<[u8; 16]>) -> impl Iterator<Item = [u8; 16]> {
        let kind = RowKind::Fingerprint;
        let start = after.map(|last| [kind.build_key(&last), vec![0]].concat()).unwrap_or_default();
        let rows = self.rows.iter_range(kind.build_key(&[]), &start);
        rows.map(|row| *row.key.last_chunk().expect("a fingerprint has 16 bytes"))
    }

    /// Returns the deletions of earlier releases whose bytes have no entry without a document.
    pub fn list_unseen_deletions(&self) -> UnseenDeletions {
        let iter_halves = || {
            let rows = self.rows.iter_range(RowKind::Fingerprint.build_key(&[]), &[]);
            rows.map(|row| decode_fingerprint(&row))
        };
        // Only the version of a deleted file has its source at the end of another fingerprint.
        let origins = HashSet::from_iter(iter_halves().map(|[_, origin]| origin as u32));
        let unseen = iter_halves().filter(|&[source, content]| {
            origins.contains(&(source as u32))
                && self
                    .iter_matches(EntryAttribute::Content(content))
                    .all(|file| file.entry.has_document)
        });
        UnseenDeletions {
            source_hashes: unseen.map(|[source, _]| source as u32).collect(),
            max_birth_time: Adoption::from_view(&self.rows).fingerprint_time,
        }
    }

    /// Iterates over the drives in the order of their names.
    pub fn iter_drives(&self) -> impl Iterator<Item = Drive> {
        self.rows.iter_range(RowKind::Drive.build_key(&[]), &[]).map(|row| decode_value(&row))
    }

    /// Fails unless `later` has the same entries with `keys`.
    pub(super) fn check_unchanged<'a>(
        &self,
        later: &RowView,
        mut keys: impl Iterator<Item = &'a EntryKey>,
    ) -> Result<()> {
        match keys.all(|key| self.rows.get_entry(key) == later.get_entry(key)) {
            true => Ok(()),
            false => {
                Err(Error::Unavailable { reason: "a file entry changed during the read".into() })
            }
        }
    }

    fn describe_entry(&self, entry: StoredEntry) -> RecordedFile {
        let StoredEntry { key, document, state, label_hashes } = entry;
        let document_id = document.and_then(|hash| self.find_document_id(hash));
        let entry = FileEntry { key, state, has_document: document_id.is_some(), label_hashes };
        RecordedFile { entry, document_id }
    }

    fn find_document_id(&self, hash: DocumentHash) -> Option<String> {
        let EntrySource { cluster, catalog, tail_records, .. } = &self.source;
        if let Some(record) = tail_records.get_version(hash) {
            return record.map(Record::get_id);
        }
        let mut runs = catalog.runs.iter().filter(|run| run.run.shard.contains_hash(hash.0));
        runs.find_map(|run| {
            let ordinal = run.get_table().find_ordinal(&cluster.keys, hash).ok()?;
            let id = (!run.deleted.contains(ordinal as usize))
                .then(|| run.get_table().get_id(ordinal))?;
            Some(String::from_utf8_lossy(&id).into_owned())
        })
    }
}
