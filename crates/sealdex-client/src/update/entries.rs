//! Derives the rows that an update writes in the same command as its documents.

use std::sync::Arc;

use sealdex_api::{CLAIMED_LISTING_DEPTH, EntryKind};
use sealdex_protocol::version::Version;
use sealdex_scheme::keys::LookupKeys;

use super::member_entries::{MemberEntryWriter, describe_container, iter_changed_members};
use super::request::{Dependency, Records, RowWriter, UpdateRequest};
use crate::cluster::run_blocking;
use crate::file_entry::{EntryAttribute, RowKind, StoredEntry, build_removal, encode_entry_key};
use crate::record::Record;
use crate::snapshot::{LoggedOperation, Row, RowView};
use crate::{Client, Result};

impl Client {
    /// Returns the rows that accompany `operations`, which replace `records`. The rows that it reads
    /// are at least as recent as those, so the update's guard covers each one that it writes.
    pub(super) async fn derive_rows(
        &self,
        &UpdateRequest { dependency, restriction, .. }: &UpdateRequest<'_>,
        records: &Records,
        operations: &[LoggedOperation],
    ) -> Result<Vec<LoggedOperation>> {
        let keys = self.0.cluster.keys.clone();
        let has_source =
            |record: &Record| record.get_details().is_some_and(|details| details.source.is_some());
        let mut puts = operations.iter().flat_map(|operation| &operation.record);
        let mut rows = match dependency {
            Dependency::Analysis => Vec::new(),
            Dependency::Rows(writer) => self.run_row_writer(writer, records, operations).await?,
            _ if !puts.any(has_source) => Vec::new(),
            // A put that has read no record writes its entry in the default state.
            Dependency::Request(_) => follow_puts(&keys, None, records, operations),
            Dependency::Records => {
                let keys = keys.clone();
                let writer: RowWriter = Arc::new(move |view, records, operations| {
                    Ok(follow_puts(&keys, Some(view), records, operations))
                });
                self.run_row_writer(&writer, records, operations).await?
            }
        };
        if !rows.is_empty() && restriction.iter_required().next().is_some() {
            let keys = keys.clone();
            let writer: RowWriter = Arc::new(move |view, records, _| {
                Ok(rows.iter().map(|row| mark_claim(&keys, view, records, row)).collect())
            });
            rows = self.run_row_writer(&writer, records, operations).await?;
        }
        for operation in operations {
            let (old, new) = (records.get(&operation.get_hash()), operation.record.as_ref());
            rows.extend(new.into_iter().flat_map(|new| list_fingerprint_rows(&keys, old, new)));
            tokio::task::coop::consume_budget().await;
        }
        // A user who deletes a container deletes each of its members.
        let follow_container = matches!(dependency, Dependency::Analysis)
            && !records.values().any(Record::is_deleted_by_user);
        if iter_changed_members(records, operations).next().is_some() {
            // An import stores members without their history.
            let changes = iter_changed_members(records, operations);
            let imported = changes.filter(|(old, _)| old.is_none() && !follow_container);
            let mut containers =
                self.load_container_labels(imported.flat_map(|(_, new)| new).collect()).await?;
            let written = operations.iter().flat_map(|operation| &operation.record);
            let written = written.filter(|record| record.get_role().keeps_members());
            containers.extend(written.map(describe_container));
            let has_version_11 = self.has_cluster_version(Version::V11);
            let writer: RowWriter = Arc::new(move |view, records, operations| {
                let mut entries = MemberEntryWriter::new(view, has_version_11);
                let changes = Vec::from_iter(iter_changed_members(records, operations));
                entries.add_changes(&changes, follow_container, &containers);
                Ok(entries.into_rows())
            });
            rows.extend(self.run_row_writer(&writer, records, operations).await?);
        }
        Ok(rows.into_iter().map(|row| LoggedOperation::from_row(&keys, row)).collect())
    }

    async fn run_row_writer(
        &self,
        writer: &RowWriter,
        records: &Records,
        operations: &[LoggedOperation],
    ) -> Result<Vec<Row>> {
        let view = self.0.snapshots.retry_read(|| self.load_rows()).await?;
        let (writer, records, operations) = (writer.clone(), records.clone(), operations.to_vec());
        run_blocking(usize::MAX, move || writer(&view, &records, &operations)).await?
    }

    /// Returns the rows as of the last read barrier.
    pub(crate) async fn load_rows(&self) -> Result<RowView> {
        let snapshot = self.0.snapshots.lock_snapshot().await?;
        let (rows, catalog) = (snapshot.tail.rows.clone(), snapshot.catalog.clone());
        drop(snapshot);
        rows.load_view(&self.0.cluster, &catalog.row_runs).await
    }
}

/// Returns the changes of [`StoredEntry::list_fingerprints`] for a put of `new`. `old` may be unknown.
fn list_fingerprint_rows(keys: &LookupKeys, old: Option<&Record>, new: &Record) -> Vec<Row> {
    let entries = StoredEntry::list_fingerprints(keys, new);
    let old_entries = old.map_or(Vec::new(), |old| StoredEntry::list_fingerprints(keys, old));
    // The labels of replaced bytes still count, but not those that the same bytes have lost.
    let is_obsolete = |entry: &&StoredEntry| {
        EntryKind::from_key(&entry.key) == EntryKind::Upload
            && old.and_then(Record::get_content_hash) == new.get_content_hash()
            && entries.iter().all(|next| next.key != entry.key)
    };
    let removals = old_entries
        .iter()
        .filter(is_obsolete)
        .map(|entry| build_removal(encode_entry_key(&entry.key)));
    let changed = entries.iter().filter(|entry| !old_entries.contains(entry));
    removals.chain(changed.map(StoredEntry::to_row)).collect()
}

/// Returns `row`, which a caller with a grant writes. If that is the entry of a document whose path no
/// unrestricted command has verified, it is marked as claimed.
fn mark_claim(keys: &LookupKeys, view: &RowView, records: &Records, row: &Row) -> Row {
    let is_entry = RowKind::FileEntry.contains_row(row) && row.value.is_some();
    let entry = is_entry.then(|| StoredEntry::from_row(row));
    let Some(mut entry @ StoredEntry { document: Some(hash), .. }) = entry else {
        return row.clone();
    };
    let earlier = view.iter_entries(EntryAttribute::Id(entry.key.id_hash));
    // A document that awaits its adoption has no entry yet.
    let mut earlier =
        earlier.chain(records.get(&hash).and_then(|old| StoredEntry::from_record(keys, old)));
    let same_path =
        earlier.find(|old| old.document == entry.document && old.key.path == entry.key.path);
    if same_path.is_none_or(|old| old.state.is_claimed()) {
        entry.state.listing_depth = CLAIMED_LISTING_DEPTH;
    }
    entry.to_row()
}

/// Gives each put with a source its entry, so that the entry has the labels at the time of any delete.
fn follow_puts(
    keys: &LookupKeys,
    view: Option<&RowView>,
    records: &Records,
    operations: &[LoggedOperation],
) -> Vec<Row> {
    let mut rows = Vec::new();
    for operation in operations {
        let describe = |record: Option<&Record>| StoredEntry::from_record(keys, record?);
        let Some(mut entry) = describe(operation.record.as_ref()) else { continue };
        match describe(records.get(&operation.get_hash())) {
            Some(old) if old.key == entry.key => {
                let stored = view.and_then(|view| view.get_entry(&entry.key));
                entry.state = stored.map(|stored| stored.state).unwrap_or_default();
            }
            Some(old) if old.key.path == entry.key.path => {
                rows.push(build_removal(encode_entry_key(&old.key)));
            }
            _ => {}
        }
        rows.push(entry.to_row());
    }
    rows
}
