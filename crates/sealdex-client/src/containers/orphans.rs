//! An import can store members before their container, or without it. The delete of that ID still
//! takes them.
//!
//! A search for them would show servers each delete of an absent ID, so the runs' tables are read instead.

use foldhash::HashSet;
use sealdex_scheme::keys::DocumentHash;

use super::queries::select_any;
use super::replacement::{RelatedRecords, create_deletion};
use crate::cluster::run_blocking;
use crate::record::Record;
use crate::record::relation::{IS_DELETED, IS_MEMBER, Relation, Role, iter_container_ids};
use crate::snapshot::{CapturedSnapshot, LoggedOperation};
use crate::{Client, Result};

impl Record {
    /// Returns the record that deletes the members of the container `id`, which is not stored.
    pub(super) fn encode_orphan_deletion(id: String) -> Self {
        let pending = Some(create_deletion(true));
        Self::encode_deleted(
            id,
            Relation { role: Role::DeletedContainer, pending, ..Default::default() },
        )
    }
}

impl Client {
    /// Turns each delete among `operations` into that of a container, if no document `is_stored` at its ID
    /// or is among `related`, but members are.
    pub(crate) async fn complete_orphan_deletions(
        &self,
        operations: &mut [LoggedOperation],
        related: &RelatedRecords,
        is_stored: impl Fn(&DocumentHash) -> bool,
    ) -> Result<()> {
        let deletes = operations.iter().filter(|operation| operation.record.is_none());
        let mut hashes = HashSet::from_iter(deletes.map(LoggedOperation::get_hash));
        hashes.retain(|hash| !is_stored(hash) && !related.0.contains_key(hash));
        if hashes.is_empty() {
            return Ok(());
        }
        let list_ids = || self.list_container_ids(&hashes);
        for id in self.0.snapshots.retry_read(list_ids).await? {
            let hash = self.0.cluster.keys.hash_document_id(id.as_bytes());
            // An earlier operation on that ID has no effect.
            let last = operations.iter_mut().rfind(|operation| operation.get_hash() == hash);
            if let Some(last) = last {
                last.record.get_or_insert_with(|| Record::encode_orphan_deletion(id));
            }
        }
        Ok(())
    }

    /// Returns the IDs with `hashes` that may be those of the containers of stored members.
    async fn list_container_ids(&self, hashes: &HashSet<DocumentHash>) -> Result<HashSet<String>> {
        let (cluster, mut ids) = (&self.0.cluster, HashSet::default());
        let snapshot = CapturedSnapshot::new(&*self.0.snapshots.lock_snapshot().await?);
        let CapturedSnapshot { catalog, hidden, tail, .. } = snapshot;
        let mut tables = Vec::new();
        for run in &catalog.runs {
            tables.push(run.load_table(cluster).await?.clone());
        }
        let (keys, hashes) = (cluster.keys.clone(), hashes.clone());
        run_blocking(usize::MAX, move || {
            let is_selected = |id: &&str| hashes.contains(&keys.hash_document_id(id.as_bytes()));
            tail.visit_matches(&select_any(&[IS_MEMBER, IS_DELETED]), |_, member| {
                ids.extend(member.get_container_id().filter(is_selected).map(str::to_owned));
            });
            for (table, hidden) in tables.iter().zip(hidden.iter()) {
                if hashes.iter().any(|&hash| table.may_have_members(&keys, hash)) {
                    for id in hidden.zeroes().map(|ordinal| table.get_id(ordinal as u32)) {
                        ids.extend(iter_container_ids(&id).filter(is_selected).map(str::to_owned));
                    }
                }
            }
            ids
        })
        .await
    }
}
