//! Applies the pending change of a container to the members that exist, in batches.
//!
//! Any number of clients may do so at once, because each batch is idempotent. A member on hold is
//! left as it is: the request has checked the holds, so this one was placed later.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use sealdex_protocol::codec;
use sealdex_protocol::limits::{
    CONTENTION_TIMEOUT, MAX_MATCH_BATCH_BYTES, MAX_MATCH_BATCH_DOCUMENTS,
};
use sealdex_scheme::keys::DocumentHash;
use tokio::time::{Instant, sleep};

use super::queries::{build_member_query, select_members};
use super::refusals::is_refusal;
use crate::cluster::POLL_INTERVAL;
use crate::document::validate_id;
use crate::holds::HoldTable;
use crate::record::Record;
use crate::record::relation::{
    HAS_PENDING_CHANGE, IS_DELETED, IS_MEMBER, IS_UNREAD, PendingChange, Relation, Role,
};
use crate::snapshot::LoggedOperation;
use crate::update::{Dependency, LabelChange, Records, UpdateRequest, Uploaded};
use crate::{Attempt, Client, Error, Restriction, Result, StoredDocument};

/// The new record of each of some documents, or `None` to delete it.
pub(super) type Writes = Vec<(DocumentHash, Option<Record>)>;

/// A container with the pending change that this client applies.
pub(super) struct ContainerChange {
    pub client: Client,
    pub id: String,
    pub record: Record,
    pub pending: PendingChange,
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
            dependency: Dependency::Analysis,
            cache: &Default::default(),
        };
        let id = id.to_owned();
        let decide = move |records: &Records| {
            let record = records.get(&hash).filter(|record| !record.get_role().is_deleted());
            let record = record.ok_or_else(|| Error::NotFound { id: id.clone() })?;
            let mut relation = record.get_relation().unwrap_or_default();
            if relation.pending.as_ref().is_some_and(PendingChange::is_move)
                || relation.role == Role::Unexpanded
                || record.awaits_expansion()
            {
                return Err(Error::from_busy_container(&id));
            } else if !relation.role.keeps_members() {
                return Err(Error::from_input("id", format!("{id:?} is not that of a container")));
            }
            if relation.inherited_walls.is_empty() && record.list_kept_holds().is_empty() {
                return Ok((Vec::new(), ()));
            }
            let earlier = relation.pending.unwrap_or_default();
            let change = PendingChange { id: rand::random(), releases_inherited: true, ..earlier };
            relation.pending = Some(change);
            Ok((
                vec![LoggedOperation::new(hash, Some(record.replace_relation(Some(relation))))],
                (),
            ))
        };
        self.modify_records(update, decide).await?;
        self.apply_pending_changes(&[hash]).await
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
                let pending = record.get_relation().and_then(|relation| relation.pending);
                if pending.is_none_or(|pending| self.find_owning_job(&pending).is_none()) {
                    self.apply_pending_change(&record.get_id()).await?;
                }
            }
            Ok(())
        };
        apply_changes.map(|result| result.map_err(Error::qualify_after_change)).boxed()
    }

    /// Applies the pending change of `id`, and returns what remains if that is a split.
    pub(super) async fn apply_pending_change(&self, id: &str) -> Result<Option<ContainerChange>> {
        while let Some(change) = self.load_change(id).await? {
            let result = if change.pending.awaits_job() {
                change.release_from_job(None).await
            } else if change.pending.deletes_members {
                change.delete_all_members().await
            } else if change.pending.is_move() {
                change.advance_moves().await
            } else if change.pending.modifies_members() || change.pending.stored_count.is_none() {
                change.modify_all_members().await
            } else {
                return Ok(Some(change));
            };
            match result {
                Ok(()) | Err(Error::Superseded) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(None)
    }

    pub(super) async fn load_change(&self, id: &str) -> Result<Option<ContainerChange>> {
        self.synchronize().await?;
        let hash = self.0.cluster.keys.hash_document_id(id.as_bytes());
        let record = self.read_marked_records(&[hash], &[HAS_PENDING_CHANGE]).await?.pop();
        Ok(record.and_then(|record| {
            let pending = record.get_relation()?.pending?;
            Some(ContainerChange { client: self.clone(), id: id.to_owned(), record, pending })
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
        self.commit_container(move |record, mut relation| {
            let mut pending = PendingChange { id: rand::random(), ..relation.pending.take()? };
            let had_release = pending.releases_inherited;
            clear_step(&mut pending);
            let is_released = had_release && !pending.releases_inherited;
            relation.pending = Some(pending).filter(|pending| !pending.is_empty());
            match (relation.role, &relation.pending) {
                (Role::DeletedContainer, None) => None,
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

    async fn commit_batch(
        &self,
        mut hashes: Vec<DocumentHash>,
        streamed: &[Uploaded],
        decide_members: impl Fn(&Records, &HoldTable) -> Result<Writes> + Send + Sync + 'static,
        replace_container: impl Fn(&Record, Relation) -> Option<Record> + Send + Sync + 'static,
    ) -> Result<()> {
        let container_hash = self.client.0.cluster.keys.hash_document_id(self.id.as_bytes());
        hashes.push(container_hash);
        let change_id = self.pending.id;
        let decide = move |records: &Records, holds: &HoldTable| {
            let container = records.get(&container_hash).ok_or(Error::Superseded)?;
            let mut relation = container.get_relation().unwrap_or_default();
            let pending = relation.pending.as_mut().filter(|pending| pending.id == change_id);
            pending.ok_or(Error::Superseded)?.batch_count += 1;
            let mut writes = decide_members(records, holds)?;
            writes.retain(|(hash, new)| {
                new.as_ref().map(|new| &new.0) != records.get(hash).map(|old| &old.0)
            });
            writes.push((container_hash, replace_container(container, relation)));
            Ok(writes.into_iter().map(|(hash, new)| LoggedOperation::new(hash, new)).collect())
        };
        self.client.commit_derived_records(&hashes, streamed, decide).await
    }

    /// Divides the documents `ids` into batches of bounded size.
    pub async fn plan_batches<'a>(&self, ids: &'a [String]) -> Result<Vec<&'a [String]>> {
        let mut batches = Vec::new();
        for ids in ids.chunks(MAX_MATCH_BATCH_DOCUMENTS) {
            let (mut start, mut batch_bytes) = (0, 0);
            for (index, record_bytes) in
                self.client.list_record_sizes(ids).await?.iter().enumerate()
            {
                batch_bytes += *record_bytes as usize;
                if batch_bytes >= MAX_MATCH_BATCH_BYTES || index + 1 == ids.len() {
                    batches.push(&ids[start..=index]);
                    (start, batch_bytes) = (index + 1, 0);
                }
            }
        }
        Ok(batches)
    }

    /// Replaces each of the members `ids` with the result of `replace`.
    async fn replace_members(
        &self,
        ids: &[String],
        replace: impl Fn(&Record, &HoldTable) -> Result<Option<Record>> + Clone + Send + Sync + 'static,
    ) -> Result<()> {
        let keys = &self.client.0.cluster.keys;
        for batch in self.plan_batches(ids).await? {
            let hashes =
                Vec::from_iter(batch.iter().map(|id| keys.hash_document_id(id.as_bytes())));
            let (id, replace) = (self.id.clone(), replace.clone());
            let decide = move |records: &Records, holds: &HoldTable| {
                let members = records.iter().filter(|(_, old)| old.get_container_id() == Some(&id));
                members.map(|(&hash, old)| Ok((hash, replace(old, holds)?))).collect()
            };
            self.commit_members(hashes, &[], decide, |_| {}).await?;
        }
        Ok(())
    }

    /// The split of an imported file deletes nothing, as no other line does.
    pub async fn delete_members(&self, ids: &[String]) -> Result<()> {
        if self.pending.get_owner().is_some() && !self.pending.deletes_members {
            return Ok(());
        }
        let keep_if_held = |old: &Record, holds: &HoldTable| {
            Ok((holds.check_replacement(old, None).is_err() && !is_refusal(old))
                .then(|| old.clone()))
        };
        self.replace_members(ids, keep_if_held).await
    }

    pub async fn delete_all_members(&self) -> Result<()> {
        let query = select_members(&self.id, &[IS_MEMBER, IS_DELETED]);
        self.delete_members(&self.client.list_matching_ids(query).await?).await?;
        self.end_step(|pending| {
            (pending.deletes_members, pending.is_user_deletion) = (false, false)
        })
        .await
    }

    /// Ends the split of `document`, whose file has `deleted_count` members that stay deleted.
    pub async fn finish_split(&self, document: &StoredDocument, deleted_count: u64) -> Result<()> {
        let unrestricted = Restriction::default();
        let member_count = self.client.count_allowed_members(&self.id, &unrestricted).await?;
        // Bytes with a deleted member stay only as the sole copy of held or unread ones. With this
        // count, no restricted caller gets them.
        let list_unread = || self.client.list_matching_ids(select_members(&self.id, &[IS_UNREAD]));
        let keeps_bytes = deleted_count == 0
            || self.client.is_held(document)?
            || !list_unread().await?.is_empty();
        let member_count = member_count + deleted_count;
        let replace_container = move |record: &Record, relation| {
            let deleted_content_hash =
                (!keeps_bytes).then(|| record.get_content_hash().unwrap_or_default());
            let role = Role::Container { member_count, deleted_content_hash };
            Some(record.replace_relation(Some(Relation { role, pending: None, ..relation })))
        };
        self.commit_container(replace_container).await
    }

    /// Changes the labels of all members, and releases them from their inherited protection.
    async fn modify_all_members(&self) -> Result<()> {
        let change = LabelChange::from_pending(&self.pending);
        let released_holds = self.pending.releases_inherited.then(|| self.record.list_kept_holds());
        let modify = move |old: &Record, holds: &HoldTable| {
            let old =
                released_holds.as_ref().map_or(old.clone(), |ids| old.release_protection(ids));
            let Some(change) = change.as_ref().filter(|_| !old.get_role().is_deleted()) else {
                return Ok(Some(old));
            };
            // A wall must not depend on a removal that a hold forbids.
            for change in [change, &change.omit_removals()] {
                let new = change.apply_to_record(&old)?;
                if new.is_none() || holds.check_replacement(&old, new.as_ref()).is_ok() {
                    return Ok(new.or(Some(old)));
                }
            }
            Ok(Some(old))
        };
        let ids = self.client.list_matching_ids(build_member_query(&self.id)).await?;
        self.replace_members(&ids, modify).await?;
        let clear_step = |pending: &mut PendingChange| {
            *pending = PendingChange {
                stored_count: pending.stored_count,
                split_options: pending.split_options,
                ..PendingChange::generate()
            };
        };
        self.end_step(clear_step).await
    }
}
