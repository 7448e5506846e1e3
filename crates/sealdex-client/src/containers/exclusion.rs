//! While a container has a pending change, only that change writes the container or its members.
//!
//! So the checks of walls and holds that the change has passed stay valid until it ends, and its
//! steps can be repeated. Every request tests this in its commit, and [`guards`](super::guards) keep
//! a change from beginning between that test and the commit.

use std::collections::BTreeSet;
use std::time::Duration;

use sealdex_protocol::job::JobId;
use sealdex_protocol::limits::MAX_BATCH_OPERATIONS;
use tokio::time::{Instant, sleep};

use super::guards::iter_all_guards;
use super::ownership::build_reserved_error;
use super::replacement::RelatedRecords;
use super::request::ContainerRequest;
use crate::cluster::POLL_INTERVAL;
use crate::holds::HoldTable;
use crate::record::Record;
use crate::record::relation::{HAS_PENDING_CHANGE, MEMBER_SEPARATOR, iter_container_ids};
use crate::snapshot::LoggedOperation;
use crate::{Attempt, Client, Error, Operation, Restriction, Result};

/// How long a request waits for one step of a change that another client applies.
const WAIT_TIMEOUT: Duration = Duration::from_secs(5);
/// A waiting request takes over a change that has had no batch for this long.
const STALL_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns the containers of the members that an update has read or writes.
fn list_member_containers<'a>(
    operations: &'a [LoggedOperation],
    related: &'a RelatedRecords,
) -> BTreeSet<&'a str> {
    let written = operations.iter().flat_map(|operation| &operation.record);
    related.0.values().chain(written).filter_map(Record::get_container_id).collect()
}

impl Client {
    /// Returns a container whose pending change excludes `operations`, which replace `related`.
    /// `is_import` says whether they are lines of an import.
    pub(crate) async fn find_busy_container(
        &self,
        (operations, related): (&[LoggedOperation], &RelatedRecords),
        (restriction, holds): (&Restriction, &HoldTable),
        is_import: bool,
        request: &ContainerRequest,
    ) -> Result<Option<String>> {
        let keys = &self.0.cluster.keys;
        let is_excluding = |container: &Record| {
            let pending = container.get_relation().and_then(|relation| relation.pending);
            pending.is_some_and(|pending| !request.has_lock(&pending))
                && !(is_import && container.admits_import_lines())
        };
        // Nothing can forbid the deletion of a member that the split has yet to store.
        let may_abort_split = |container: &Record| {
            let pending = container.get_relation().and_then(|relation| relation.pending);
            let hash = keys.hash_document_id(container.get_header().id);
            restriction.is_empty()
                && holds.is_empty()
                && pending.is_some_and(|pending| {
                    pending.stored_count.is_some()
                        && !pending.changes_stored_members()
                        && self.find_owning_job(&pending).is_none()
                })
                && operations.iter().all(|next| next.get_hash() != hash || next.record.is_none())
        };
        if let Some(busy) =
            related.0.values().find(|old| is_excluding(old) && !may_abort_split(old))
        {
            return Ok(Some(busy.get_id()));
        }
        let ids = list_member_containers(operations, related);
        if ids.is_empty() {
            return Ok(None);
        }
        let hashes = Vec::from_iter(ids.iter().map(|id| keys.hash_document_id(id.as_bytes())));
        let containers = self.read_marked_records(&hashes, &[HAS_PENDING_CHANGE]).await?;
        Ok(containers.into_iter().find(is_excluding).map(|busy| busy.get_id()))
    }

    /// Returns the guards that make readers refuse `operations` if the result of
    /// [`Self::find_busy_container`], or of a check of all members, is out of date.
    pub(crate) fn list_container_guards(
        &self,
        operations: &[LoggedOperation],
        related: &RelatedRecords,
        request: &ContainerRequest,
    ) -> Vec<LoggedOperation> {
        let (keys, checked_ids) = (&self.0.cluster.keys, request.list_checked_ids());
        let mut member_containers = list_member_containers(operations, related);
        checked_ids.iter().for_each(|id| _ = member_containers.remove(id.as_str()));
        let build_guard = |id| self.0.guard_counter.build_next_guard(keys, id);
        let guards = checked_ids.iter().flat_map(|id| iter_all_guards(keys, id));
        guards.chain(member_containers.into_iter().map(build_guard)).collect()
    }

    /// Returns when the current step of the pending change of `id` has ended. Applies the step if it
    /// has stalled and needs no parser.
    pub(crate) async fn wait_for_container(&self, id: &str) -> Result<()> {
        let (start_time, mut interval) = (Instant::now(), POLL_INTERVAL / 16);
        let Some(first) = self.load_change(id).await?.map(|change| change.pending) else {
            return Ok(());
        };
        let (mut batch_count, mut batch_time) = (first.batch_count, start_time);
        loop {
            sleep(interval).await;
            interval = (2 * interval).min(POLL_INTERVAL);
            let pending = self.load_change(id).await?.map(|change| change.pending);
            let Some(pending) = pending.filter(|pending| pending.id == first.id) else {
                return Ok(());
            };
            let job = self.find_owning_job(&pending);
            if pending.batch_count != batch_count {
                (batch_count, batch_time) = (pending.batch_count, Instant::now());
            } else if job.is_none() && batch_time.elapsed() > STALL_TIMEOUT {
                let split = self.resume_change(id, |change| *change == pending).await;
                let split = split.map_err(Error::into_unapplied)?;
                if split.is_none_or(|split| split.pending.id != first.id) {
                    return Ok(());
                }
                batch_time = Instant::now();
            }
            if start_time.elapsed() > WAIT_TIMEOUT {
                let build_error = |job| build_reserved_error(id, job);
                return Err(job.map_or_else(|| Error::from_busy_container(id), build_error));
            }
        }
    }

    /// Fails if `operations` delete an absent ID that a pending change or another import may still
    /// store as a member. The bytes of its container would then outlive that deletion.
    pub(crate) async fn check_absent_members(
        &self,
        operations: &[Operation],
        attempt: &Attempt,
    ) -> Result<()> {
        let deleted_ids =
            Vec::from_iter(operations.iter().filter_map(|operation| match operation {
                Operation::Delete(id) if id.contains(MEMBER_SEPARATOR) => Some(id.clone()),
                _ => None,
            }));
        match deleted_ids.is_empty() {
            true => Ok(()),
            false => Box::pin(self.check_absent_ids(&deleted_ids, attempt.get_job_id())).await,
        }
    }

    async fn check_absent_ids(&self, deleted_ids: &[String], own_job: Option<JobId>) -> Result<()> {
        let hash_id = |id: &str| self.0.cluster.keys.hash_document_id(id.as_bytes());
        let stored = self.measure_records(deleted_ids).await?;
        let absent_ids = deleted_ids.iter().filter(|id| !stored.contains_key(&hash_id(id)));
        let container_ids =
            BTreeSet::from_iter(absent_ids.flat_map(|id| iter_container_ids(id.as_bytes())));
        if let Some((id, job)) = container_ids.first().zip(self.find_other_import(own_job)) {
            return Err(build_reserved_error(id, job));
        }
        let hashes = Vec::from_iter(container_ids.into_iter().map(hash_id));
        for hashes in hashes.chunks(MAX_BATCH_OPERATIONS) {
            while let Some(busy) =
                self.read_marked_records(hashes, &[HAS_PENDING_CHANGE]).await?.pop()
            {
                self.wait_for_container(&busy.get_id()).await?;
            }
        }
        Ok(())
    }
}
