//! Gives entries to the documents that did not pass through the log with them: those of earlier
//! releases, of imports and of restores.

use std::time::Duration;

use foldhash::HashMap;
use sealdex_api::{
    FileStatus, hash_label_identity, hash_text, hash_time_identity, iter_name_identities,
};
use sealdex_protocol::command::Task;
use sealdex_protocol::version::Version;
use sealdex_scheme::keys::{DocumentHash, LookupKeys};
use tokio::sync::oneshot;

use super::adoption_state::Adoption;
use super::view::{EntrySource, FileEntries, RecordedFile};
use crate::cluster::{retry_operation, run_blocking};
use crate::file_entry::{StoredEntry, build_removal, decode_fingerprint, encode_entry_key};
use crate::record::Record;
use crate::snapshot::{Row, RowView};
use crate::update::{ContainerLabels, MemberEntryWriter, RecordCache, has_member_entries};
use crate::{Client, Error, Result, StoredDocument};

/// How long a request waits for the adoption, which then continues without it.
const ADOPTION_TIMEOUT: Duration = Duration::from_secs(20);
const MAX_ADOPTED_DOCUMENTS: usize = 2000;

impl Adoption {
    /// Whether `entries` cover the documents that were imported up to the catalog's `import_version`.
    fn is_complete(entries: &FileEntries, import_version: u64) -> bool {
        let adoption = Self::from_view(&entries.rows);
        adoption.has_fingerprint_rows
            && adoption.catalog_version >= Some(import_version)
            && !Self::needs_restart(entries)
    }

    /// Whether the finished passes may be those of cluster version 10, which gave entries only to
    /// files with a source.
    fn needs_restart(entries: &FileEntries) -> bool {
        entries.source.cluster.has_version(Version::V11) && !Self::has_restarted(&entries.rows)
    }
}

impl Client {
    /// Returns the current entries. After an upgrade, an import or a restore, it first writes the
    /// missing ones, and fails with [`Error::Unavailable`] while that takes long.
    pub async fn load_file_entries(&self) -> Result<FileEntries> {
        let load = async {
            let mut entries = self.load_written_entries().await?;
            // Later imports do not count, so that a long one cannot starve the request.
            let import_version = entries.source.catalog.source.import_version;
            while !Adoption::is_complete(&entries, import_version) {
                let guard = self.0.snapshots.adoption.clone().lock_owned().await;
                let (client, (sender, receiver)) = (self.clone(), oneshot::channel());
                self.0.cluster.spawn_task(async move {
                    _ = sender.send(client.adopt_documents(import_version).await);
                    drop(guard);
                });
                receiver.await??;
                entries = self.load_written_entries().await?;
            }
            Ok(entries)
        };
        let reason = "the file entries are being loaded or written; retry later".into();
        tokio::time::timeout(ADOPTION_TIMEOUT, load)
            .await
            .unwrap_or(Err(Error::Unavailable { reason }))
    }

    /// Returns the documents with the IDs of `files`, which are from `entries`, and with `other_ids`.
    /// Fails with [`Error::Unavailable`] if one of `files` has changed since, because a document that
    /// has just moved would look deleted.
    pub async fn get_entry_documents(
        &self,
        entries: &FileEntries,
        files: &[RecordedFile],
        other_ids: &[String],
    ) -> Result<std::collections::HashMap<String, StoredDocument>> {
        let mut ids =
            Vec::from_iter(files.iter().flat_map(|file| &file.document_id).chain(other_ids));
        ids.sort_unstable();
        ids.dedup();
        let mut documents = self.get_documents(&ids).await?;
        documents.retain(|document| !document.record.get_role().is_deleted());
        let later = self.0.snapshots.retry_read(|| self.load_rows()).await?;
        entries.check_unchanged(&later, files.iter().map(|file| &file.entry.key))?;
        Ok(documents.into_iter().map(|document| (document.id.clone(), document)).collect())
    }

    pub(super) async fn load_written_entries(&self) -> Result<FileEntries> {
        let cluster = &self.0.cluster;
        let load = || async {
            cluster.log.run_read_barrier().await?;
            let source = EntrySource::capture(cluster, &*self.0.snapshots.lock_snapshot().await?);
            source.load_entries().await
        };
        self.0.snapshots.retry_read(load).await
    }

    /// Several gateways may do this at once, and each step can be repeated.
    async fn adopt_documents(&self, import_version: u64) -> Result<()> {
        let cluster = &self.0.cluster;
        let entries = self.load_written_entries().await?;
        if Adoption::is_complete(&entries, import_version) {
            return Ok(());
        } else if !Adoption::from_view(&entries.rows).has_fingerprint_rows {
            self.convert_fingerprint_settings().await?;
        }
        if Adoption::needs_restart(&entries) {
            let restart = |view: &RowView, _: &_| Adoption::list_restart_rows(view);
            self.write_background_rows(&[], &RecordCache::default(), restart).await?;
        }
        let session = cluster.open_session(Task::Scan).await?;
        retry_operation(|| cluster.run_barrier()).await?;
        // The session does not keep the objects of runs that were replaced before it.
        self.0.snapshots.finish_transition().await;
        let FileEntries { rows, source } = self.load_written_entries().await?;
        cluster.log.fix_scan(&session).await?;
        let start = Adoption::from_view(&rows);
        let tail = source.tail_records.iter_records();
        self.adopt_records(&rows, tail.map(|record| (record.clone(), None)).collect()).await?;
        let runs = source.catalog.runs.iter();
        for run in runs.filter(|run| Some(run.run.version) > start.catalog_version) {
            let records = retry_operation(|| run.read_records(cluster)).await?;
            let live =
                (0..).zip(records).filter(|(ordinal, _)| !run.deleted.contains(*ordinal as usize));
            let located =
                live.map(|(ordinal, (hashed, _))| (hashed.record, Some((run.run.id, ordinal))));
            self.adopt_records(&rows, located.collect()).await?;
        }
        let catalog_version = Some(source.catalog.source.version);
        self.write_background_rows(&[], &RecordCache::default(), move |view, _| {
            let current = Adoption::from_view(view);
            let is_due =
                current.generation == start.generation && current.catalog_version < catalog_version;
            Vec::from_iter(is_due.then(|| Adoption { catalog_version, ..current }.to_row()))
        })
        .await
    }

    /// Adopts the current versions of those `records` that need it according to `earlier`. Each has
    /// its run and ordinal, so that it is not read again.
    async fn adopt_records(
        &self,
        earlier: &RowView,
        mut records: Vec<(Record, Option<(sealdex_protocol::RunId, u32)>)>,
    ) -> Result<()> {
        let (keys, earlier) = (self.0.cluster.keys.clone(), earlier.clone());
        let has_version_11 = self.has_cluster_version(Version::V11);
        let records = run_blocking(usize::MAX, move || {
            let unknown = ContainerLabels::default();
            records.retain(|(record, _)| {
                !list_missing_rows(&keys, &earlier, [record], (&unknown, has_version_11)).is_empty()
            });
            records
        });
        for chunk in records.await?.chunks(MAX_ADOPTED_DOCUMENTS) {
            let keys = self.0.cluster.keys.clone();
            let hash_record =
                |(record, _): &(Record, _)| keys.hash_document_id(record.get_header().id);
            let hashes: Vec<DocumentHash> = chunk.iter().map(hash_record).collect();
            let located =
                chunk.iter().filter_map(|(record, location)| Some(((*location)?, record.clone())));
            let cache = RecordCache::new(HashMap::from_iter(located));
            let members = chunk.iter().map(|(record, _)| record).collect();
            let containers = self.load_container_labels(members).await?;
            self.write_background_rows(&hashes, &cache, move |view, records| {
                list_missing_rows(&keys, view, records.values(), (&containers, has_version_11))
            })
            .await?;
        }
        Ok(())
    }
}

/// Returns the writes that give `records` all their entries.
fn list_missing_rows<'a>(
    keys: &LookupKeys,
    view: &RowView,
    records: impl IntoIterator<Item = &'a Record>,
    (containers, has_version_11): (&ContainerLabels, bool),
) -> Vec<Row> {
    let (mut rows, mut members) = (Vec::new(), MemberEntryWriter::new(view, has_version_11));
    for record in records {
        rows.extend(list_adoption_rows(keys, view, record));
        // An earlier release, or an import, may have removed the last label of an upload.
        let is_unlabeled = record.get_details().is_some_and(|details| details.labels.is_empty())
            && !record.get_role().is_deleted();
        let obsolete = StoredEntry::build_upload_key(record)
            .filter(|key| is_unlabeled && view.get_entry(key).is_some());
        rows.extend(obsolete.map(|key| build_removal(encode_entry_key(&key))));
        // Equal messages share an entry, which names any of them.
        let missing = StoredEntry::list_fingerprints(keys, record).into_iter().filter(|entry| {
            view.get_entry(&entry.key)
                .is_none_or(|stored| stored.label_hashes != entry.label_hashes)
        });
        rows.extend(missing.map(|entry| entry.to_row()));
        if has_member_entries(record) {
            members.add_copied_member(record, containers);
        }
    }
    rows.extend(members.into_rows());
    rows
}

/// Returns the writes that give `record` the entry of its source, and remove the fingerprints that it explains.
/// The remaining ones are those of deleted documents.
fn list_adoption_rows(keys: &LookupKeys, view: &RowView, record: &Record) -> Vec<Row> {
    let Some(mut entry) = StoredEntry::from_record(keys, record) else { return Vec::new() };
    let details = record.get_details().unwrap_or_default();
    let (source, sha256) =
        (details.source.unwrap_or_default(), hex::encode(details.content_hash.unwrap_or_default()));
    let explained = [hash_text(source), hash_label_identity(source), hash_label_identity(&sha256)];
    let explained = explained.into_iter().flat_map(|first| view.iter_fingerprint_rows(first));
    let mut rows = Vec::from_iter(explained.map(|row| build_removal(row.key)));
    let origins = iter_name_identities(source).map(|(first, _)| first);
    let shared = origins
        .chain([hash_time_identity(&sha256)])
        .flat_map(|first| view.iter_fingerprint_rows(first));
    let own = shared.filter(|row| decode_fingerprint(row)[1] as u32 == hash_text(source) as u32);
    rows.extend(own.map(|row| build_removal(row.key)));
    let stored = view.get_entry(&entry.key).filter(|stored| stored.document.is_some());
    entry.state = stored.as_ref().map(|stored| stored.state).unwrap_or_default();
    if stored.as_ref() != Some(&entry) {
        rows.extend(list_attachment_rows(view, &entry));
    }
    rows
}

/// Returns the writes that make `entry` the only one of a document that an import or a restore has
/// stored. Nobody has deleted the versions that it replaced, so their files may be stored again.
pub(super) fn list_attachment_rows(view: &RowView, entry: &StoredEntry) -> Vec<Row> {
    let retired = view.iter_former_entries(entry).map(|mut former| {
        (former.document, former.state.status) = (None, FileStatus::Retired);
        former.to_row()
    });
    retired.chain([entry.to_row()]).collect()
}
