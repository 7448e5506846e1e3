//! An import stores a container and its members in any order, and may fail in between. A member that it
//! stores late follows what has happened to its container meanwhile: new labels, or a deletion.

use std::collections::BTreeMap;

use sealdex_protocol::limits::MAX_BATCH_OPERATIONS;
use sealdex_scheme::keys::DocumentHash;

use super::copying::CopyContext;
use super::queries::select_members;
use crate::record::Record;
use crate::record::relation::{IS_CONTAINER, IS_DELETED, IS_MEMBER};
use crate::snapshot::LoggedOperation;
use crate::update::Records;
use crate::{Client, Result};

impl Client {
    /// Gives the members among `records` the labels that they owe to their stored containers. Each
    /// record comes with the version that it replaces. Lines of an import have a `context`.
    pub(super) async fn follow_containers(
        &self,
        records: Vec<(&mut Record, Option<&Record>)>,
        context: Option<CopyContext<'_>>,
    ) -> Result<()> {
        let mut members = BTreeMap::<_, Vec<_>>::new();
        for (record, old) in records {
            if let Some(id) = record.get_container_id()
                && (old.is_none() || context.is_some())
            {
                let hash = self.0.cluster.keys.hash_document_id(id.as_bytes());
                members.entry(hash).or_default().push((record, old));
            }
        }
        let restore = context.filter(|context| context.protected.is_some());
        for hashes in Vec::from_iter(members.keys().copied()).chunks(MAX_BATCH_OPERATIONS) {
            for container in self.read_marked_records(hashes, &[IS_CONTAINER]).await? {
                let later_labels = container.get_relation().unwrap_or_default().later_labels;
                let recent_labels = container
                    .list_recent_labels(context.map_or(u64::MAX, |context| context.start_index));
                let hash = self.0.cluster.keys.hash_document_id(container.get_header().id);
                for (member, old) in members.remove(&hash).unwrap_or_default() {
                    if member.get_role().is_deleted() {
                        continue;
                    }
                    let mut labels = old.map_or(&later_labels, |_| &recent_labels).clone();
                    // A request may have removed one from this member since.
                    if let Some(old) = old.filter(|old| !old.get_role().is_deleted()) {
                        let old_labels = old.list_labels();
                        labels.retain(|label| old_labels.contains(&label.as_str()));
                    }
                    *member = member.add_stored_labels(&labels);
                    if let Some(restore) = restore {
                        let mut history = member.get_history();
                        history.local.restore_id = restore.job.id.0;
                        *member = member.clone().replace_history(history);
                    }
                    tokio::task::coop::consume_budget().await;
                }
            }
        }
        Ok(())
    }

    /// Returns the IDs of the containers among `records` that are absent and have stored members,
    /// although an import omits them. `omitted` is ascending.
    pub(crate) async fn list_omitted_containers<'a>(
        &self,
        records: impl Iterator<Item = (DocumentHash, &'a Record)>,
        omitted: &[DocumentHash],
    ) -> Result<Vec<String>> {
        let containers = records.filter(|(hash, record)| {
            omitted.binary_search(hash).is_ok() && record.get_role().keeps_members()
        });
        let mut ids = Vec::new();
        for id in Vec::from_iter(containers.map(|(_, record)| record.get_id())) {
            if self.get_documents(&[&id]).await?.is_empty()
                && !self
                    .list_matching_ids(select_members(&id, &[IS_MEMBER, IS_DELETED]))
                    .await?
                    .is_empty()
            {
                ids.push(id);
            }
        }
        Ok(ids)
    }

    /// Deletes the members of the containers `ids`, which a user deleted before an import stored them.
    pub(crate) async fn delete_orphaned_members(&self, ids: Vec<String>) -> Result<()> {
        for id in ids {
            let hash = self.0.cluster.keys.hash_document_id(id.as_bytes());
            let deletion =
                LoggedOperation::new(hash, Some(Record::encode_orphan_deletion(id.clone())));
            let decide = move |records: &Records, _: &_| {
                Ok(Vec::from_iter(records.is_empty().then(|| deletion.clone())))
            };
            self.commit_derived_records(&[hash], &[], decide).await?;
            self.apply_pending_change(&id).await?;
        }
        Ok(())
    }
}
