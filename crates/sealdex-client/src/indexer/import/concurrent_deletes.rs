//! Keeps an import from storing a document that was deleted after the import began.
//!
//! Omitting a document orders its import just before the delete. That is linearizable only if the
//! delete would also have removed the imported version: no hold covers that version, and a delete
//! that depended on the stored version found an equal one.

use std::collections::BTreeSet;
use std::sync::Arc;

use foldhash::HashSet;
use sealdex_scheme::keys::DocumentHash;
use sealdex_transport::Lane;
use tokio::sync::Mutex;

use crate::holds::HoldTable;
use crate::log::Backlog;
use crate::record::{Record, VersionId};
use crate::snapshot::{OwnUpdates, Snapshots, load_updates};
use crate::{Error, Result};

pub(super) struct ConcurrentDeletes {
    snapshots: Arc<Snapshots>,
    backlog: Arc<parking_lot::Mutex<Backlog>>,
    /// The index at which the import began.
    start_index: u64,
    /// Each with its [`deleted_version`](crate::snapshot::LoggedOperation::deleted_version).
    deletes: Mutex<BTreeSet<(DocumentHash, Option<VersionId>)>>,
}

impl ConcurrentDeletes {
    /// `backlog` must have been subscribed before `start_index`.
    pub fn new(
        snapshots: Arc<Snapshots>,
        backlog: Arc<parking_lot::Mutex<Backlog>>,
        start_index: u64,
    ) -> Self {
        Self { snapshots, backlog, start_index, deletes: Mutex::default() }
    }

    /// Reads the updates up to the replica's index. Call it often, because servers remove the object
    /// of a large update soon after its seal.
    pub async fn read_backlog(&self) -> Result<()> {
        let mut deletes = self.deletes.lock().await;
        let (mut entries, gap_index) = {
            let backlog = self.backlog.lock();
            (backlog.entries.clone(), backlog.gap_index)
        };
        if gap_index > self.start_index {
            return Err(Error::Unavailable {
                reason: "the gateway missed updates that may delete documents of the import".into(),
            });
        }
        let entry_count = entries.len();
        entries.retain(|entry| entry.index > self.start_index);
        let cluster = &self.snapshots.cluster;
        let updates = load_updates(cluster, &entries, &OwnUpdates::default(), Lane::Bulk).await?;
        for (index, mut update) in updates {
            // A batch that puts a document after its delete has only replaced it.
            let mut hashes = HashSet::default();
            update.operations.reverse();
            update
                .operations
                .retain(|last| hashes.insert(last.get_hash()) && last.record.is_none());
            if update.guard.is_some()
                && !update.operations.is_empty()
                && self.snapshots.lock_snapshot().await?.is_update_refused(cluster, index)?
            {
                continue;
            }
            let operations = update.operations.iter();
            deletes.extend(operations.map(|delete| (delete.get_hash(), delete.deleted_version)));
        }
        self.backlog.lock().entries.drain(..entry_count);
        Ok(())
    }

    /// Returns the ascending hashes of those `records` that a delete in the replica has removed.
    pub async fn list_deleted<'a>(
        &self,
        records: impl Iterator<Item = (DocumentHash, &'a Record)>,
        holds: &HoldTable,
    ) -> Result<Vec<DocumentHash>> {
        self.snapshots.retry_read(|| self.read_backlog()).await?;
        let deletes = self.deletes.lock().await;
        let deleted = records.filter(|&(hash, record)| {
            let mut matching = deletes.range((hash, None)..).take_while(|entry| entry.0 == hash);
            matching.any(|(_, version)| version.is_none_or(|id| id == record.compute_version_id()))
                && holds.check_replacement(record, None).is_ok()
        });
        Ok(Vec::from_iter(BTreeSet::from_iter(deleted.map(|(hash, _)| hash))))
    }
}
