//! Derives the rows that an update writes in the same command as its documents.

use std::sync::Arc;

use sealdex_scheme::keys::LookupKeys;

use super::member_entries::{iter_changed_members, list_member_rows};
use super::request::{Dependency, Records, RowWriter};
use crate::cluster::run_blocking;
use crate::file_entry::{StoredEntry, build_removal, encode_entry_key};
use crate::record::Record;
use crate::snapshot::{LoggedOperation, Row, RowView};
use crate::{Client, Result};

impl Client {
    /// Returns the rows that accompany `operations`, which replace `records`. The rows that it reads
    /// are at least as recent as those, so the update's guard covers each one that it writes.
    pub(super) async fn derive_rows(
        &self,
        dependency: Dependency<'_>,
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
        // A user who deletes a container deletes each of its members.
        let follow_container = matches!(dependency, Dependency::Analysis)
            && !records.values().any(Record::is_deleted_by_user);
        if iter_changed_members(records, operations, follow_container).next().is_some() {
            let writer: RowWriter = Arc::new(move |view, records, operations| {
                Ok(list_member_rows(view, records, operations, follow_container))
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
