//! Keeps a job from undoing the deletes that followed its start, and its retry also the puts.
//!
//! Omitting a document orders its import just before the write. That is linearizable only if the
//! write would also have replaced the imported version: no hold covered that version then, and it
//! satisfies the write's [`Precondition`].
//!
//! # What a retry keeps
//!
//! A retry repeats no step. For the remaining documents, it keeps what was written since the job
//! began:
//!
//! | Write | Retry of an import or a restore | Retry of a change by query |
//! |---|---|---|
//! | A put or a delete | omits the line, unless a hold covers the line's version | skips the document |
//! | A put by a writer who may not remove walled labels | the same, if the walls are unchanged and the line has no walled label or exactly those of the put. Otherwise the line replaces the document | skips the document |
//! | One that depended on the stored version: a label change, a condition, a query, or a caller with a wall or a rule | omits the line if that write saw the line's version. Otherwise the line replaces the document, as in a first attempt | changes the document if it still matches |
//! | A delete by a rule or a query that tests only labels | omits the line if it passes the [`LabelTest`](crate::restriction::LabelTest) of the deleted version | changes the document if it still matches |
//! | Another import | either may win | changes the document if it still matches |
//!
//! The line of a member is omitted after the deletion or the move of its container, and never
//! because a pending change has deleted that member. After the deletion of a member, the line of its
//! container is stored without the bytes.
//!
//! Each request of an import with a parent job keeps what was written since that began, like a retry.
//! Without a parent, an import with `?atomic=true` has one step, and applies like a batch.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use foldhash::{HashMap, HashSet};
use sealdex_replica::Backlog;
use sealdex_scheme::keys::DocumentHash;
use sealdex_transport::Lane;
use tokio::sync::Mutex;
use tokio_util::task::AbortOnDropHandle;

use super::sealed_writes::{EarlierWrite, EarlierWrites, WriteKind, list_last_writes};
use crate::attempt::spawn_periodically;
use crate::cluster::POLL_INTERVAL;
use crate::holds::{HoldCache, HoldTable};
use crate::record::{Record, VersionId};
use crate::snapshot::{Precondition, Snapshots, load_updates};
use crate::{Error, Result, WallLabels};

/// The versions in the input of those records to which the import has added labels.
pub(crate) type LineVersions = HashMap<DocumentHash, VersionId>;

/// What decides which versions of a document a write would have replaced.
#[derive(Clone)]
struct LoggedWrite {
    precondition: Precondition,
    /// The holds at its index, if this attempt has seen them.
    holds: Option<Arc<HoldTable>>,
    kind: WriteKind,
    /// See [`EarlierWrite::may_be_overwritten`].
    may_be_overwritten: bool,
}

impl LoggedWrite {
    fn replaces_record(
        &self,
        record: &Record,
        line_version: Option<&VersionId>,
        tracker: &ConcurrentWrites,
    ) -> bool {
        let (keys, walls) = (&tracker.snapshots.cluster.keys, &tracker.walls);
        let is_satisfied = match self.precondition {
            Precondition::None => true,
            Precondition::Version(version) => {
                Some(&version) == line_version || version == record.compute_version_id()
            }
            Precondition::Labels(test) => test.is_passed(keys, walls, record),
            Precondition::Walls(digest) => walls.allows_logged_put(digest, record),
        };
        let lacks_content = || record.get_role().get_deleted_content_hash().is_some();
        is_satisfied
            && !(self.kind == WriteKind::ContentDeletion && lacks_content())
            && self.holds.iter().all(|holds| holds.check_replacement(record, None).is_ok())
    }
}

pub(crate) struct ConcurrentWrites {
    snapshots: Arc<Snapshots>,
    backlog: Arc<parking_lot::Mutex<Backlog>>,
    /// The index at which this attempt began.
    start_index: u64,
    /// Set for a retry.
    earlier: Option<EarlierWrites>,
    /// For each document, the writes that no stored version of the job follows. An entry replaces
    /// those of `earlier`.
    writes: Mutex<HashMap<DocumentHash, Vec<LoggedWrite>>>,
    holds: HoldCache,
    walls: WallLabels,
    _reader: OnceLock<Arc<AbortOnDropHandle<()>>>,
}

impl ConcurrentWrites {
    /// `backlog` must have been subscribed before `start_index`.
    pub(super) fn start(
        snapshots: Arc<Snapshots>,
        backlog: Arc<parking_lot::Mutex<Backlog>>,
        start_index: u64,
        earlier: Option<EarlierWrites>,
        walls: WallLabels,
    ) -> Arc<Self> {
        let (writes, holds, _reader) = Default::default();
        let tracker = Arc::new(Self {
            snapshots,
            backlog,
            start_index,
            earlier,
            writes,
            holds,
            walls,
            _reader,
        });
        let polled = Arc::downgrade(&tracker);
        // Servers remove the object of a large update soon after its seal.
        _ = tracker._reader.set(spawn_periodically(POLL_INTERVAL, move || {
            let polled = polled.upgrade();
            async move {
                if let Some(tracker) = polled {
                    _ = tracker.read_backlog().await;
                }
            }
        }));
        tracker
    }

    /// Reads the updates up to the replica's index.
    async fn read_backlog(&self) -> Result<()> {
        let mut writes = self.writes.lock().await;
        let (mut entries, layouts, gap_index) = {
            let backlog = self.backlog.lock();
            (backlog.entries.clone(), backlog.layouts.clone(), backlog.gap_index)
        };
        if gap_index > self.start_index {
            self.backlog.lock().remove_entries(entries.len());
            return Err(Error::Unavailable {
                reason: "the gateway missed updates that may change documents of the job".into(),
            });
        }
        let entry_count = entries.len();
        entries.retain(|(entry, _)| entry.index > self.start_index);
        let (entries, hold_settings): (Vec<_>, Vec<_>) = entries.into_iter().unzip();
        let cluster = &self.snapshots.cluster;
        let updates = load_updates(cluster, &entries, |_| None, &layouts, Lane::Bulk).await?;
        for ((index, update), hold_setting) in updates.into_iter().zip(hold_settings) {
            let mut operations = list_last_writes(&update);
            operations.retain(|(_, kind)| kind.is_deletion() || self.earlier.is_some());
            if operations.is_empty()
                || update.guard.is_some()
                    && self.snapshots.lock_snapshot().await?.is_update_refused(cluster, index)?
            {
                continue;
            }
            let holds = hold_setting.map(|stored| self.holds.load_earlier_table(cluster, &stored));
            let holds = holds.transpose()?;
            for (operation, kind) in operations {
                let hash = operation.get_hash();
                let listed = writes.entry(hash).or_insert_with(|| self.list_earlier_writes(hash));
                listed.reserve_exact(usize::from(listed.is_empty()));
                listed.push(LoggedWrite {
                    precondition: operation.precondition,
                    holds: holds.clone(),
                    kind,
                    may_be_overwritten: false,
                });
            }
        }
        self.backlog.lock().remove_entries(entry_count);
        Ok(())
    }

    fn list_earlier_writes(&self, hash: DocumentHash) -> Vec<LoggedWrite> {
        let convert_write = |EarlierWrite { precondition, kind, may_be_overwritten }| LoggedWrite {
            precondition,
            holds: None,
            kind,
            may_be_overwritten,
        };
        self.earlier
            .iter()
            .flat_map(|earlier| earlier.iter_writes(hash))
            .map(convert_write)
            .collect()
    }

    /// Whether an earlier request of this import may have stored a line after a write of the
    /// document with `hash`.
    pub fn may_have_overwritten_write(&self, hash: DocumentHash) -> bool {
        let mut writes = self.earlier.iter().flat_map(|earlier| earlier.iter_writes(hash));
        writes.any(|write| write.may_be_overwritten)
    }

    /// Orders this job's lines of the documents with `hashes` after such writes, so that the last wins.
    pub async fn forget_overwritten_writes(&self, hashes: HashSet<DocumentHash>) {
        let mut writes = self.writes.lock().await;
        for hash in hashes {
            let listed = writes.entry(hash).or_insert_with(|| self.list_earlier_writes(hash));
            listed.retain(|write| !write.may_be_overwritten);
        }
    }

    /// Whether a write that preceded this attempt had a precondition on the document with `hash`.
    pub fn has_earlier_conditional_write(&self, hash: DocumentHash) -> bool {
        self.list_earlier_writes(hash).iter().any(|write| write.precondition != Precondition::None)
    }

    /// Returns the hashes of those containers among `records` whose bytes a write in the replica has
    /// deleted with a member.
    pub async fn list_deleted_contents<'a>(
        &self,
        records: impl Iterator<Item = (DocumentHash, &'a Record)>,
        holds: &HoldTable,
    ) -> Result<HashSet<DocumentHash>> {
        self.snapshots.retry_read(|| self.read_backlog()).await?;
        let writes = self.writes.lock().await;
        let deleted = records.filter(|&(hash, record)| {
            let listed =
                writes.get(&hash).cloned().unwrap_or_else(|| self.list_earlier_writes(hash));
            listed.iter().any(|write| {
                write.kind == WriteKind::ContentDeletion
                    && write.replaces_record(record, None, self)
            }) && holds.check_replacement(record, None).is_ok()
        });
        Ok(deleted.map(|(hash, _)| hash).collect())
    }

    /// Returns the ascending hashes of those documents whose last one of `records` a write in the
    /// replica has replaced. The caller must store the others, unless another attempt has.
    pub async fn list_replaced<'a>(
        &self,
        records: impl Iterator<Item = (DocumentHash, &'a Record)>,
        line_versions: &LineVersions,
        holds: &HoldTable,
    ) -> Result<Vec<DocumentHash>> {
        self.snapshots.retry_read(|| self.read_backlog()).await?;
        let mut writes = self.writes.lock().await;
        let list_writes =
            |hash| writes.get(&hash).cloned().unwrap_or_else(|| self.list_earlier_writes(hash));
        let written = records.map(|(hash, record)| {
            let mut listed = list_writes(hash);
            // A write that removes a container, whatever its version, removes its members too.
            if let Some(id) = record.get_container_id() {
                let hash = self.snapshots.cluster.keys.hash_document_id(id.as_bytes());
                let container_writes = list_writes(hash).into_iter();
                listed.extend(container_writes.filter(|write| {
                    write.precondition == Precondition::None && write.kind.removes_members()
                }));
            }
            (hash, (record, listed))
        });
        let last_records =
            BTreeMap::from_iter(written.filter(|(_, (_, listed))| !listed.is_empty()));
        let mut replaced = Vec::new();
        for (hash, (record, listed)) in last_records {
            if listed
                .iter()
                .any(|write| write.replaces_record(record, line_versions.get(&hash), self))
                && holds.check_replacement(record, None).is_ok()
            {
                replaced.push(hash);
            } else {
                // `record` is ordered after these writes, and so is each later version in the input.
                // A rebuilt part must lose the bytes again.
                let is_kept = |write: &LoggedWrite| write.kind == WriteKind::ContentDeletion;
                writes.insert(hash, listed.into_iter().filter(is_kept).collect());
            }
        }
        Ok(replaced)
    }

    /// Removes from `hashes` the documents with a write that did not depend on their stored version.
    pub async fn retain_unwritten(&self, hashes: &mut Vec<DocumentHash>) -> Result<()> {
        self.snapshots.retry_read(|| self.read_backlog()).await?;
        let writes = self.writes.lock().await;
        hashes.retain(|hash| match writes.get(hash) {
            Some(listed) => listed.iter().all(|write| write.precondition.is_version()),
            None => !self.earlier.iter().any(|earlier| earlier.has_unconditional_write(*hash)),
        });
        Ok(())
    }
}
