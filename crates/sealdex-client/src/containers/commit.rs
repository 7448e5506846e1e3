//! Completes and checks the operations of a request that affect containers or members.
//!
//! This runs after the request has read its documents. It writes the record of each container that
//! it checks, so the guard of the update fails if the members have changed since.

use std::collections::BTreeMap;

use sealdex_protocol::job::JobId;
use sealdex_text::query::Query;

use super::queries::{build_member_query, select_members};
use super::replacement::{RelatedRecords, adapt_delete};
use crate::holds::HoldTable;
use crate::record::Record;
use crate::record::relation::{IS_UNREAD, Relation, Role};
use crate::snapshot::LoggedOperation;
use crate::update::LabelChange;
use crate::{Client, Error, Restriction, Result};

impl Client {
    /// Call this before any of `records` is stored.
    pub(crate) async fn prepare_related_puts(&self, records: Vec<&Record>) -> Result<()> {
        let is_related = |record: &Record| record.get_role() != Role::Single;
        let is_guarded = self.0.holds.load_table(&self.0.cluster)?.requires_guards();
        match !is_guarded && records.into_iter().any(is_related) {
            true => self.require_guards().await,
            false => Ok(()),
        }
    }

    /// Turns the deletes among `operations` into the records that they store, and adds the
    /// containers that lose their bytes. Returns whether it has added any. `own_job` is the job that
    /// the operations belong to.
    pub(crate) async fn complete_container_operations(
        &self,
        operations: &mut Vec<LoggedOperation>,
        related: &RelatedRecords,
        (is_user_deletion, own_job): (bool, Option<JobId>),
        rules: (&Restriction, &HoldTable),
    ) -> Result<bool> {
        let mut deleted_members = BTreeMap::<_, Vec<_>>::new();
        for (index, operation) in operations.iter_mut().enumerate() {
            let old = related.0.get(&operation.get_hash());
            if let Some(old) = old.filter(|_| operation.record.is_none()) {
                match old.get_container_id() {
                    Some(id) => deleted_members.entry(id).or_default().push((index, old)),
                    None => operation.record = adapt_delete(old, false, is_user_deletion),
                }
            }
        }
        related.link_moves(operations)?;
        let absent = operations.iter_mut().filter(|put| !related.0.contains_key(&put.get_hash()));
        self.add_later_labels(absent.flat_map(|put| &mut put.record).collect()).await?;
        for operation in operations.iter() {
            if let Some(new) = &operation.record {
                let old = related.0.get(&operation.get_hash());
                self.check_container_change(old, new, rules).await?;
                if old.is_some_and(|old| old.get_role().keeps_members())
                    && new.get_relation().is_some_and(|relation| relation.pending.is_some())
                {
                    self.check_no_pending_import(&new.get_id(), own_job).await?;
                }
            }
        }
        let operation_count = operations.len();
        for (id, members) in deleted_members {
            let hash = self.0.cluster.keys.hash_document_id(id.as_bytes());
            let index = operations.iter().rposition(|operation| operation.get_hash() == hash);
            let container = match index {
                Some(index) => operations[index].record.clone(),
                None => self.get_documents(&[id]).await?.pop().map(|document| document.record),
            };
            let pending = container.as_ref().and_then(|record| record.get_relation()?.pending);
            if pending.is_some_and(|pending| pending.is_move()) {
                return Err(Error::from_busy_container(id));
            }
            let container = container.filter(|record| record.get_role().keeps_members());
            if container.is_none() {
                self.check_no_pending_import(id, own_job).await?;
            }
            let mut deleted_ids = Vec::new();
            for (index, old) in members {
                operations[index].record = adapt_delete(old, container.is_some(), is_user_deletion);
                deleted_ids.extend((!old.get_role().is_deleted()).then(|| old.get_id()));
            }
            let Some(container) = container.filter(|_| !deleted_ids.is_empty()) else { continue };
            if index.is_some() {
                let reason = format!("cannot both change {id:?} and delete its members");
                return Err(Error::from_input("operations", reason));
            }
            let record = self.delete_container_bytes(&container, &deleted_ids, rules).await?;
            operations.push(LoggedOperation::new(hash, Some(record)));
        }
        Ok(operations.len() > operation_count)
    }

    /// Fails unless the caller may do to all members what replacing `old` with `new` implies.
    pub(super) async fn check_container_change(
        &self,
        old: Option<&Record>,
        new: &Record,
        rules @ (restriction, _): (&Restriction, &HoldTable),
    ) -> Result<()> {
        let Some(relation) = new.get_relation() else { return Ok(()) };
        let has_members = old.is_some_and(|old| old.get_role().keeps_members());
        if relation.pending.is_none() && !has_members {
            return Ok(());
        }
        let id = new.get_id();
        if !restriction.is_empty() {
            self.count_allowed_members(&id, restriction).await?;
        }
        let pending = relation.pending.unwrap_or_default();
        let known_hashes = [new.get_content_hash(), pending.split_options.compared_hash];
        let has_unknown_bytes =
            old.is_some_and(|old| !known_hashes.contains(&old.get_content_hash()));
        // A held member keeps its ID, too.
        if pending.deletes_members
            || has_members && has_unknown_bytes
            || pending.moved_to.is_some()
            || old.is_some_and(|old| new.conceals_content(old))
        {
            self.check_member_replacements(&id, rules, |_| Ok(None)).await?;
        }
        let Some(change) = LabelChange::from_pending(&pending) else { return Ok(()) };
        let id = pending.moved_from.unwrap_or(id);
        let relabel = |old: &Record| Ok(change.apply_to_record(old)?.or_else(|| Some(old.clone())));
        // The container itself may lack a protected label that its members would lose.
        for label in pending.removed_labels.iter().filter(|label| restriction.protects_label(label))
        {
            let holders = Query::all([build_member_query(&id), Query::from_label(label)]);
            if let Some(id) = self.list_matching_ids(holders).await?.pop() {
                return Err(Error::ProtectedLabel { id, label: label.clone() });
            }
        }
        self.check_member_replacements(&id, rules, relabel).await
    }

    /// Returns `container` without its bytes, which have the members `deleted_ids`.
    async fn delete_container_bytes(
        &self,
        container: &Record,
        deleted_ids: &[String],
        rules: (&Restriction, &HoldTable),
    ) -> Result<Record> {
        let id = container.get_id();
        let Some(relation @ Relation { role: Role::Container { .. }, pending: None, .. }) =
            container.get_relation()
        else {
            return Err(Error::from_busy_container(&id));
        };
        let has_bytes = relation.role.get_deleted_content_hash().is_none();
        if has_bytes && !rules.0.is_empty() {
            if !rules.0.decide_access(container)? {
                return Err(Error::HiddenMembers { id });
            }
            self.count_allowed_members(&id, rules.0).await?;
        }
        self.check_member_replacements(&id, rules, |_| Ok(None)).await?;
        if !has_bytes {
            return Ok(container.clone());
        } else if let Err(Error::OnHold { hold, .. }) = rules.1.check_replacement(container, None) {
            let member = hold.filter(|_| rules.0.is_empty()).map(|hold| (id.clone(), hold));
            return Err(Error::HeldMember { id, member });
        }
        let unread_ids = self.list_matching_ids(select_members(&id, &[IS_UNREAD])).await?;
        if !unread_ids.iter().all(|id| deleted_ids.contains(id)) {
            let reason = format!(
                "of {id:?} cannot be deleted, because that deletes the container's bytes, which are \
                 the only copy of its unreadable members; delete those in the same batch (the search \
                 has:warning lists them), or delete the container"
            );
            return Err(Error::from_input("a member", reason));
        }
        let deleted_content_hash = Some(container.get_content_hash().unwrap_or_default());
        let role = Role::Container { member_count: 0, deleted_content_hash };
        Ok(container.replace_relation(Some(Relation { role, ..relation })))
    }
}
