//! An import stores a container and its members in any order, and may fail in between. A member that it
//! stores late follows what has happened to its container meanwhile: new labels, or a deletion.

use std::collections::BTreeMap;

use sealdex_protocol::limits::MAX_BATCH_OPERATIONS;
use sealdex_scheme::keys::DocumentHash;

use super::queries::select_members;
use super::replacement::create_deletion;
use crate::record::Record;
use crate::record::relation::{IS_CONTAINER, IS_DELETED, IS_MEMBER, Relation, Role};
use crate::snapshot::LoggedOperation;
use crate::update::{LabelChange, Records};
use crate::{Client, Result};

impl Client {
    /// Adds the [`Relation::later_labels`] of their containers to the members among `records`, which
    /// replace no member.
    pub(super) async fn add_later_labels(&self, records: Vec<&mut Record>) -> Result<()> {
        let mut members = BTreeMap::<_, Vec<_>>::new();
        for record in records {
            if let Some(id) = record.get_container_id() {
                let hash = self.0.cluster.keys.hash_document_id(id.as_bytes());
                members.entry(hash).or_default().push(record);
            }
        }
        for hashes in Vec::from_iter(members.keys().copied()).chunks(MAX_BATCH_OPERATIONS) {
            for container in self.read_marked_records(hashes, &[IS_CONTAINER]).await? {
                let labels = container.get_relation().unwrap_or_default().later_labels;
                if labels.is_empty() {
                    continue;
                }
                let change = LabelChange::new(&labels, &[])?;
                let hash = self.0.cluster.keys.hash_document_id(container.get_header().id);
                for member in members.remove(&hash).unwrap_or_default() {
                    if let Some(labeled) = change.apply_to_record(member)? {
                        *member = labeled;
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
            let pending = Some(create_deletion(true));
            let relation =
                Relation { role: Role::DeletedContainer, pending, ..Relation::default() };
            let deletion =
                LoggedOperation::new(hash, Some(Record::encode_deleted(id.clone(), relation)));
            let decide = move |records: &Records, _: &_| {
                Ok(Vec::from_iter(records.is_empty().then(|| deletion.clone())))
            };
            self.commit_derived_records(&[hash], &[], decide).await?;
            self.apply_pending_change(&id).await?;
        }
        Ok(())
    }
}
