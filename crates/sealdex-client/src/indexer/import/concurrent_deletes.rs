//! Keeps an import from storing a document that was deleted after the import began.
//!
//! Omitting a document orders its import just before the delete. That is linearizable only if the
//! delete would also have removed the imported version: no hold covered that version then, and a
//! delete that depended on the stored version found an equal one.

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use sealdex_scheme::keys::DocumentHash;
use sealdex_transport::Lane;
use tokio::sync::Mutex;

use crate::holds::{HoldCache, HoldTable};
use crate::log::Backlog;
use crate::record::{Record, VersionId};
use crate::snapshot::{OwnUpdates, Snapshots, load_updates};
use crate::{Error, Result};

/// What decides which versions of a document a delete would have removed.
struct LoggedDelete {
    /// See [`deleted_version`](crate::snapshot::LoggedOperation::deleted_version).
    version: Option<VersionId>,
    /// The holds at its index.
    holds: Option<Arc<HoldTable>>,
}

impl LoggedDelete {
    fn removes_record(&self, record: &Record) -> bool {
        self.version.is_none_or(|version| version == record.compute_version_id())
            && self.holds.iter().all(|holds| holds.check_replacement(record, None).is_ok())
    }
}

pub(super) struct ConcurrentDeletes {
    snapshots: Arc<Snapshots>,
    backlog: Arc<parking_lot::Mutex<Backlog>>,
    /// The index at which the import began.
    start_index: u64,
    /// For each document, the deletes that no stored version of the import follows.
    deletes: Mutex<HashMap<DocumentHash, Vec<LoggedDelete>>>,
    holds: HoldCache,
}

impl ConcurrentDeletes {
    /// `backlog` must have been subscribed before `start_index`.
    pub fn new(
        snapshots: Arc<Snapshots>,
        backlog: Arc<parking_lot::Mutex<Backlog>>,
        start_index: u64,
    ) -> Self {
        Self {
            snapshots,
            backlog,
            start_index,
            deletes: Mutex::default(),
            holds: HoldCache::default(),
        }
    }

    /// Reads the updates up to the replica's index. Call it often, because servers remove the object
    /// of a large update soon after its seal.
    pub async fn read_backlog(&self) -> Result<()> {
        let mut deletes = self.deletes.lock().await;
        let (mut entries, layouts, gap_index) = {
            let backlog = self.backlog.lock();
            (backlog.entries.clone(), backlog.layouts.clone(), backlog.gap_index)
        };
        if gap_index > self.start_index {
            self.backlog.lock().remove_entries(entries.len());
            return Err(Error::Unavailable {
                reason: "the gateway missed updates that may delete documents of the import".into(),
            });
        }
        let entry_count = entries.len();
        entries.retain(|(entry, _)| entry.index > self.start_index);
        let (entries, hold_settings): (Vec<_>, Vec<_>) = entries.into_iter().unzip();
        let cluster = &self.snapshots.cluster;
        let updates =
            load_updates(cluster, &entries, &OwnUpdates::default(), &layouts, Lane::Bulk).await?;
        for ((index, mut update), hold_setting) in updates.into_iter().zip(hold_settings) {
            // A batch that puts a document after its delete has only replaced it.
            let mut hashes = HashSet::default();
            update.operations.reverse();
            update.operations.retain(|last| {
                last.row.is_none() && hashes.insert(last.get_hash()) && last.record.is_none()
            });
            if update.operations.is_empty()
                || update.guard.is_some()
                    && self.snapshots.lock_snapshot().await?.is_update_refused(cluster, index)?
            {
                continue;
            }
            let holds = hold_setting.map(|stored| self.holds.load_earlier_table(cluster, &stored));
            let holds = holds.transpose()?;
            for delete in update.operations {
                let logged = LoggedDelete { version: delete.deleted_version, holds: holds.clone() };
                let earlier = deletes.entry(delete.get_hash());
                earlier.or_insert_with(|| Vec::with_capacity(1)).push(logged);
            }
        }
        self.backlog.lock().remove_entries(entry_count);
        Ok(())
    }

    /// Returns the ascending hashes of those documents whose last one of `records` a delete in the
    /// replica has removed. The caller must store the others.
    pub async fn list_deleted<'a>(
        &self,
        records: impl Iterator<Item = (DocumentHash, &'a Record)>,
        holds: &HoldTable,
    ) -> Result<Vec<DocumentHash>> {
        self.snapshots.retry_read(|| self.read_backlog()).await?;
        let mut deletes = self.deletes.lock().await;
        let last_records =
            BTreeMap::from_iter(records.filter(|(hash, _)| deletes.contains_key(hash)));
        let mut deleted = Vec::new();
        for (hash, record) in last_records {
            if deletes[&hash].iter().any(|delete| delete.removes_record(record))
                && holds.check_replacement(record, None).is_ok()
            {
                deleted.push(hash);
            } else {
                // `record` is ordered after these deletes, and so is each later version in the input.
                deletes.remove(&hash);
            }
        }
        Ok(deleted)
    }
}
