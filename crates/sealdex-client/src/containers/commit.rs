//! Completes and checks the operations of a request that affect containers or members.
//!
//! This runs after the request has read its documents. It writes the record and the guards of each
//! container that it checks, so readers refuse the update if the members have changed since.

use std::collections::BTreeMap;

use foldhash::HashMap;
use sealdex_protocol::job::JobId;

use super::copying::CopyContext;
use super::replacement::{RelatedRecords, adapt_delete};
use super::request::ContainerRequest;
use crate::cluster::run_concurrently;
use crate::holds::HoldTable;
use crate::record::Record;
use crate::record::relation::Role;
use crate::snapshot::LoggedOperation;
use crate::{Client, Error, Restriction, Result};

/// Concurrent searches share their messages.
const MAX_CONCURRENT_CHECKS: usize = 32;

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
        (related, request): (&RelatedRecords, &ContainerRequest),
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
        let context = own_job
            .zip(operations.iter().find(|put| put.is_imported))
            .map(|(id, line)| CopyContext::for_batch(line, (id, self.get_import_start_index(id))));
        let puts = operations.iter_mut().filter_map(|put| {
            let old = related.0.get(&put.get_hash());
            Some((put.record.as_mut()?, old))
        });
        self.follow_containers(puts.collect(), context).await?;
        let puts = operations.iter().filter_map(|put| Some((put.get_hash(), put.record.as_ref()?)));
        let checks = puts
            .filter(|(_, new)| new.get_relation().is_some() && new.get_container_id().is_none());
        let checks = checks.map(|(hash, new)| {
            self.check_put(related.0.get(&hash), new, (request, own_job), rules)
        });
        run_concurrently(MAX_CONCURRENT_CHECKS, checks.collect()).await?;
        if deleted_members.is_empty() {
            return Ok(false);
        }

        let stored = self.get_documents(&Vec::from_iter(deleted_members.keys())).await?;
        let mut stored = HashMap::from_iter(stored.into_iter().map(|own| (own.id, own.record)));
        let indexes = HashMap::from_iter(operations.iter().map(LoggedOperation::get_hash).zip(0..));
        let mut deletions = Vec::new();
        for (id, members) in deleted_members {
            let hash = self.0.cluster.keys.hash_document_id(id.as_bytes());
            let index: Option<usize> = indexes.get(&hash).copied();
            let container =
                index.map_or_else(|| stored.remove(id), |index| operations[index].record.clone());
            let container = container.filter(|record| record.get_role().keeps_members());
            if container.is_none() {
                self.check_no_pending_import(id, own_job).await?;
            }
            let mut deleted_ids = Vec::new();
            for (index, old) in members {
                operations[index].record = adapt_delete(old, container.is_some(), is_user_deletion);
                deleted_ids.extend((!old.get_role().is_deleted()).then(|| old.get_id()));
            }
            let Some(mut container) = container.filter(|_| !deleted_ids.is_empty()) else {
                continue;
            };
            if index.is_some() {
                let reason = format!("cannot both change {id:?} and delete its members");
                return Err(Error::from_input("operations", reason));
            }
            request.remove_lock(&mut container);
            deletions.push(async move {
                let check = self.check_member_deletion(&container, &deleted_ids, rules);
                request.check_members(id, &[id], check).await?;
                Ok(LoggedOperation::new(hash, Some(container.delete_container_content())))
            });
        }
        let containers = run_concurrently(MAX_CONCURRENT_CHECKS, deletions).await?;
        let has_containers = !containers.is_empty();
        operations.extend(containers);
        Ok(has_containers)
    }

    /// Checks the put of `new`, which is no member, against the members that it affects.
    async fn check_put(
        &self,
        old: Option<&Record>,
        new: &Record,
        (request, own_job): (&ContainerRequest, Option<JobId>),
        rules: (&Restriction, &HoldTable),
    ) -> Result<()> {
        let (id, pending) =
            (new.get_id(), new.get_relation().and_then(|relation| relation.pending));
        let has_members = old.is_some_and(|old| old.get_role().keeps_members());
        let origin = pending.as_ref().and_then(|pending| pending.moved_from.clone());
        let may_have_members =
            pending.as_ref().is_some_and(|own| old.is_some() || own.deletes_members);
        let own_id = (has_members || may_have_members).then_some(&*id);
        let container_ids = Vec::from_iter(own_id.into_iter().chain(origin.as_deref()));
        if pending.is_some() && !container_ids.is_empty() {
            request.add_changed_id(id.clone());
        }
        request
            .check_members(&id, &container_ids, self.check_container_change(old, new, rules))
            .await?;
        match has_members && pending.is_some() {
            true => self.check_no_pending_import(&id, own_job).await,
            false => Ok(()),
        }
    }

    /// Fails unless the caller may delete the members `deleted_ids`, and the bytes of `container` with them.
    async fn check_member_deletion(
        &self,
        container: &Record,
        deleted_ids: &[String],
        rules @ (restriction, _): (&Restriction, &HoldTable),
    ) -> Result<()> {
        let id = container.get_id();
        let Role::Container { deleted_content_hash, .. } = container.get_role() else {
            return Err(Error::from_busy_container(&id));
        };
        if deleted_content_hash.is_none() && !restriction.is_empty() {
            if !restriction.decide_access(container)? {
                return Err(Error::HiddenMembers { id });
            }
            self.count_allowed_members(&id, restriction).await?;
        }
        self.find_reason_to_keep_bytes(container, deleted_ids, rules).await?.map_or(Ok(()), Err)
    }
}
