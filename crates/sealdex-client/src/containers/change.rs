//! Applies the pending change of a container to the members that exist, in batches.
//!
//! Any number of clients may do so at once, because each batch is idempotent. Each batch checks its
//! writes against the holds of its commit, and leaves a held member as it is. The request has checked
//! the holds too, so that one was placed later. A move cannot stop halfway, so such a hold waits for it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use futures::FutureExt;
use futures::future::BoxFuture;
use sealdex_protocol::codec;
use sealdex_protocol::limits::CONTENTION_TIMEOUT;
use sealdex_protocol::version::Version;
use sealdex_scheme::keys::DocumentHash;
use tokio::time::{Instant, sleep};

use super::refusals::is_refusal;
use crate::cluster::POLL_INTERVAL;
use crate::document::validate_id;
use crate::holds::HoldTable;
use crate::record::relation::{HAS_PENDING_CHANGE, PendingChange, Relation, Role};
use crate::record::{HoldId, Record};
use crate::snapshot::LoggedOperation;
use crate::update::{Dependency, Records, UpdateRequest, Uploaded};
use crate::{Attempt, Client, Error, Restriction, Result, StoredDocument};

const MAX_CONTAINERS_PER_READ: usize = 16;

/// The new record of each of some documents, or `None` to delete it.
pub(super) type Writes = Vec<(DocumentHash, Option<Record>)>;

/// A container with the pending change that this client applies.
pub(super) struct ContainerChange {
    pub client: Client,
    pub id: String,
    pub record: Record,
    pub pending: PendingChange,
    /// Whether a hold has kept a batch from deleting a member, or from changing its labels or bytes.
    pub has_skipped_member: Arc<AtomicBool>,
}

impl Client {
    /// Releases the members of the container `id` from the walls and holds that cover them only
    /// because they covered the whole file.
    pub async fn release_container(&self, id: &str, attempt: &Attempt) -> Result<()> {
        validate_id(id)?;
        let hash = self.0.cluster.keys.hash_document_id(id.as_bytes());
        let update = UpdateRequest {
            hashes: &[hash],
            attempt,
            // No batch starts with an empty ID.
            digest: attempt.hash_request(&codec::encode(&("", "release", id))),
            restriction: &Restriction::default(),
            streamed: &[],
            dependency: Dependency::Records,
            cache: &Default::default(),
        };
        let id = id.to_owned();
        let decide = move |records: &Records| {
            let record = records.get(&hash).filter(|record| !record.get_role().is_deleted());
            let record = record.ok_or_else(|| Error::NotFound { id: id.clone() })?;
            let mut relation = record.get_relation().unwrap_or_default();
            if relation.role == Role::Unexpanded || record.awaits_expansion() {
                return Err(Error::from_busy_container(&id));
            } else if !relation.role.keeps_members() {
                return Err(Error::from_input("id", format!("{id:?} is not that of a container")));
            }
            if relation.inherited_walls.is_empty() && record.list_kept_holds().is_empty() {
                return Ok((Vec::new(), ()));
            }
            relation.pending =
                Some(PendingChange { releases_inherited: true, ..PendingChange::generate() });
            Ok((
                vec![LoggedOperation::new(hash, Some(record.replace_relation(Some(relation))))],
                (),
            ))
        };
        self.modify_records(update, decide).await.map(drop)
    }

    /// Applies the pending changes of those of `hashes` that are containers, up to their splits.
    /// The result is boxed, because every update calls this, and this commits updates.
    pub(crate) fn apply_pending_changes<'a>(
        &'a self,
        hashes: &'a [DocumentHash],
    ) -> BoxFuture<'a, Result<()>> {
        let apply_changes = async {
            if !self.0.holds.load_table(&self.0.cluster)?.requires_guards() {
                return Ok(());
            }
            for record in self.read_marked_records(hashes, &[HAS_PENDING_CHANGE]).await? {
                self.resume_change(&record.get_id(), |change| self.is_ready(change)).await?;
            }
            Ok(())
        };
        apply_changes.map(|result| result.map_err(Error::qualify_after_change)).boxed()
    }

    /// Applies the pending changes of the containers that `is_selected`, up to their splits.
    pub async fn finish_container_changes(
        &self,
        is_selected: impl Fn(&StoredDocument) -> bool,
    ) -> Result<()> {
        for ids in self.list_changing_containers().await?.chunks(MAX_CONTAINERS_PER_READ) {
            for container in self.get_documents(ids).await?.into_iter().filter(&is_selected) {
                self.resume_change(&container.id, |change| self.is_ready(change)).await?;
            }
        }
        Ok(())
    }

    /// Fails if a hold has kept the last change of one of the containers `ids` from a member.
    pub async fn check_complete_changes(&self, ids: &[String]) -> Result<()> {
        for ids in ids.chunks(MAX_CONTAINERS_PER_READ) {
            for StoredDocument { id, record, .. } in self.get_documents(ids).await? {
                let Relation { role, pending, .. } = record.get_relation().unwrap_or_default();
                if record.is_change_incomplete()
                    || role == Role::DeletedContainer && pending.is_none()
                {
                    return Err(Error::IncompleteChange { id });
                }
            }
        }
        Ok(())
    }

    /// Whether `change` waits neither for a job nor for the request that has locked its container.
    fn is_ready(&self, change: &PendingChange) -> bool {
        !change.is_lock() && self.find_owning_job(change).is_none()
    }

    /// Applies the pending change of `id`, and returns what remains if that is a split.
    pub(super) async fn apply_pending_change(&self, id: &str) -> Result<Option<ContainerChange>> {
        self.resume_change(id, |_| true).await
    }

    /// Like [`Self::apply_pending_change`], if the current step `is_selected`. Later ones must be ready.
    pub(super) async fn resume_change(
        &self,
        id: &str,
        is_selected: impl Fn(&PendingChange) -> bool,
    ) -> Result<Option<ContainerChange>> {
        let queue = self.0.change_queues.get_queue(id);
        let _turn = queue.lock().await;
        let mut next = self.load_change(id).await?.filter(|change| is_selected(&change.pending));
        while let Some(change) = next {
            let result = if change.pending.awaits_job() {
                change.release_from_job(None).await
            } else if change.pending.deletes_members {
                change.delete_all_members().await
            } else if change.pending.is_move() {
                change.advance_moves().await
            } else if change.pending.modifies_members() {
                change.modify_all_members().await
            } else if change.pending.stored_count.is_none() {
                change.end_empty_change().await
            } else {
                return Ok(Some(change));
            };
            match result {
                Ok(()) | Err(Error::Superseded) => {}
                Err(error) => return Err(error),
            }
            next = self.load_change(id).await?.filter(|change| self.is_ready(&change.pending));
        }
        Ok(None)
    }

    pub(super) async fn load_change(&self, id: &str) -> Result<Option<ContainerChange>> {
        self.synchronize().await?;
        let hash = self.0.cluster.keys.hash_document_id(id.as_bytes());
        let record = self.read_marked_records(&[hash], &[HAS_PENDING_CHANGE]).await?.pop();
        Ok(record.and_then(|record| {
            let pending = record.get_relation()?.pending?;
            let (client, id, has_skipped_member) = (self.clone(), id.to_owned(), Arc::default());
            Some(ContainerChange { client, id, record, pending, has_skipped_member })
        }))
    }

    /// Commits the result of `decide`, which has to obey the holds itself. Waits while the tail is full.
    pub(super) async fn commit_derived_records(
        &self,
        hashes: &[DocumentHash],
        streamed: &[Uploaded],
        decide: impl Fn(&Records, &HoldTable) -> Result<Vec<LoggedOperation>> + Send + Sync + 'static,
    ) -> Result<()> {
        self.require_guards().await?;
        let (decide, deadline) = (Arc::new(decide), Instant::now() + CONTENTION_TIMEOUT);
        loop {
            let attempt = self.begin_attempt(None, None);
            let update = UpdateRequest {
                hashes,
                attempt: &attempt,
                digest: attempt.hash_request(&[]),
                restriction: &Restriction::default(),
                streamed,
                dependency: Dependency::Analysis,
                cache: &Default::default(),
            };
            let (client, decide) = (self.clone(), decide.clone());
            // The update commits only under the holds of its read, so these are those or it fails.
            let decide = move |records: &Records| {
                Ok((decide(records, &*client.0.holds.load_table(&client.0.cluster)?)?, ()))
            };
            match self.modify_records(update, decide).await {
                Err(Error::Overloaded { .. }) if Instant::now() < deadline => {
                    sleep(5 * POLL_INTERVAL).await
                }
                result => return result.map(drop),
            }
        }
    }
}

impl ContainerChange {
    /// Atomically stores the writes that `decide` derives from the documents `hashes`, and applies
    /// `record_progress`. Fails with [`Error::Superseded`] if this change has ended.
    pub async fn commit_members(
        &self,
        hashes: Vec<DocumentHash>,
        streamed: &[Uploaded],
        decide: impl Fn(&Records, &HoldTable) -> Result<Writes> + Send + Sync + 'static,
        record_progress: impl Fn(&mut PendingChange) + Send + Sync + 'static,
    ) -> Result<()> {
        let replace_container = move |record: &Record, mut relation: Relation| {
            relation.pending.iter_mut().for_each(&record_progress);
            Some(record.replace_relation(Some(relation)))
        };
        self.commit_batch(hashes, streamed, decide, replace_container).await
    }

    /// Replaces the container with the result of `replace_container`.
    pub async fn commit_container(
        &self,
        replace_container: impl Fn(&Record, Relation) -> Option<Record> + Send + Sync + 'static,
    ) -> Result<()> {
        self.commit_batch(Vec::new(), &[], |_, _| Ok(Vec::new()), replace_container).await
    }

    /// Lets `clear_step` remove a finished step from the change, which then gets a new ID.
    pub async fn end_step(
        &self,
        clear_step: impl Fn(&mut PendingChange) + Send + Sync + 'static,
    ) -> Result<()> {
        // With this record, a repeat of the deletion finds the members that a hold has kept.
        let has_members = self.has_skipped_member.load(Relaxed);
        self.commit_container(move |record, mut relation| {
            let mut pending = PendingChange { id: rand::random(), ..relation.pending.take()? };
            let had_release = pending.releases_inherited;
            clear_step(&mut pending);
            let is_released = had_release && !pending.releases_inherited;
            relation.pending = Some(pending).filter(|pending| !pending.is_empty());
            match (relation.role, &relation.pending) {
                (Role::DeletedContainer, None) if !has_members => None,
                (Role::Single, None) if !record.replace_relation(None).awaits_expansion() => {
                    Some(record.replace_relation(None))
                }
                _ if is_released => Some(
                    record
                        .replace_relation(Some(relation))
                        .release_protection(&record.list_kept_holds()),
                ),
                _ => Some(record.replace_relation(Some(relation))),
            }
        })
        .await
    }

    /// Commits the writes of `decide_members` that the holds allow, and the container.
    pub async fn commit_batch(
        &self,
        mut hashes: Vec<DocumentHash>,
        streamed: &[Uploaded],
        decide_members: impl Fn(&Records, &HoldTable) -> Result<Writes> + Send + Sync + 'static,
        replace_container: impl Fn(&Record, Relation) -> Option<Record> + Send + Sync + 'static,
    ) -> Result<()> {
        let container_hash = self.client.0.cluster.keys.hash_document_id(self.id.as_bytes());
        hashes.push(container_hash);
        let (change_id, is_move) = (self.pending.id, self.pending.moved_to.is_some());
        let (released_holds, has_skipped) =
            (self.list_released_holds(), self.has_skipped_member.clone());
        let is_allowed = move |old: &Record, new: Option<&Record>, holds: &HoldTable| {
            let released = released_holds.as_ref().map(|ids| old.release_protection(ids));
            let is_allowed = is_move
                || holds.check_replacement(released.as_ref().unwrap_or(old), new).is_ok()
                || is_refusal(old);
            // A split may also offer another name or analysis for the same bytes, which no request needs.
            let is_required =
                new.is_none_or(|new| new.get_content_hash() != old.get_content_hash());
            has_skipped.fetch_or(!is_allowed && is_required, Relaxed);
            is_allowed
        };
        let (client, has_skipped) = (self.client.clone(), self.has_skipped_member.clone());
        let decide = move |records: &Records, holds: &HoldTable| {
            let container = records.get(&container_hash).ok_or(Error::Superseded)?;
            let mut relation = container.get_relation().unwrap_or_default();
            let pending = relation.pending.as_mut().filter(|pending| pending.id == change_id);
            pending.ok_or(Error::Superseded)?.batch_count += 1;
            let mut writes = decide_members(records, holds)?;
            writes.retain(|(hash, new)| {
                let (old, new) = (records.get(hash), new.as_ref());
                new.map(|new| &new.0) != old.map(|old| &old.0)
                    && old.is_none_or(|old| is_allowed(old, new, holds))
            });
            // Another client may finish the change, or answer the retry of its request.
            let is_incomplete = container.is_change_incomplete()
                || has_skipped.load(Relaxed) && client.has_cluster_version(Version::V11);
            let new = replace_container(container, relation)
                .map(|new| new.set_change_incomplete(is_incomplete));
            writes.push((container_hash, new));
            Ok(writes.into_iter().map(|(hash, new)| LoggedOperation::new(hash, new)).collect())
        };
        self.client.commit_derived_records(&hashes, streamed, decide).await
    }

    /// Returns the holds that the members leave, if this change releases them.
    pub fn list_released_holds(&self) -> Option<Vec<HoldId>> {
        self.pending.releases_inherited.then(|| self.record.list_kept_holds())
    }
}
