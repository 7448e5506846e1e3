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
use super::replacement::create_change;
use crate::cluster::POLL_INTERVAL;
use crate::document::validate_id;
use crate::holds::HoldTable;
use crate::record::Record;
use crate::record::relation::{
    HAS_PENDING_CHANGE, IS_DELETED, IS_MEMBER, PendingChange, Relation, Role,
};
use crate::snapshot::LoggedOperation;
use crate::update::{Dependency, LabelChange, Records, UpdateRequest, Uploaded};
use crate::{Attempt, Client, Error, Restriction, Result};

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
            if relation.role == Role::Unexpanded || record.awaits_expansion() {
                return Err(Error::from_busy_container(&id));
            } else if !relation.role.keeps_members() {
                return Err(Error::from_input("id", format!("{id:?} is not that of a container")));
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
                self.apply_pending_change(&record.get_id()).await?;
            }
            Ok(())
        };
        apply_changes.map(|result| result.map_err(Error::qualify_after_change)).boxed()
    }

    /// Applies the pending change of `id`, and returns what remains if that is a split.
    pub(super) async fn apply_pending_change(&self, id: &str) -> Result<Option<ContainerChange>> {
        while let Some(change) = self.load_change(id).await? {
            let result = if !change.record.get_role().keeps_members() {
                change.delete_all_members().await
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
    /// Atomically replaces each of the documents `hashes` with the result of `replace_member`, and
    /// the container with that of `replace_container`. Fails with [`Error::Superseded`] if this
    /// change has ended.
    pub async fn commit_batch(
        &self,
        hashes: Vec<DocumentHash>,
        streamed: &[Uploaded],
        replace_member: impl Fn(DocumentHash, Option<&Record>, &HoldTable) -> Result<Option<Record>>
        + Send
        + Sync
        + 'static,
        replace_container: impl Fn(&Record, Relation) -> Option<Record> + Send + Sync + 'static,
    ) -> Result<()> {
        let container_hash = self.client.0.cluster.keys.hash_document_id(self.id.as_bytes());
        let (all_hashes, change_id) = ([&hashes[..], &[container_hash]].concat(), self.pending.id);
        let decide = move |records: &Records, holds: &HoldTable| {
            let container = records.get(&container_hash).ok_or(Error::Superseded)?;
            let mut relation = container.get_relation().unwrap_or_default();
            let pending = relation.pending.as_mut().filter(|pending| pending.id == change_id);
            pending.ok_or(Error::Superseded)?.batch_count += 1;
            let new_container = replace_container(container, relation);
            let mut operations = vec![LoggedOperation::new(container_hash, new_container)];
            for &hash in &hashes {
                let old = records.get(&hash);
                let new = replace_member(hash, old, holds)?;
                if new.as_ref().map(|new| &new.0) != old.map(|old| &old.0) {
                    operations.push(LoggedOperation::new(hash, new));
                }
            }
            Ok(operations)
        };
        self.client.commit_derived_records(&all_hashes, streamed, decide).await
    }

    /// Replaces the container with the result of `replace_container`.
    pub async fn commit_container(
        &self,
        replace_container: impl Fn(&Record, Relation) -> Option<Record> + Send + Sync + 'static,
    ) -> Result<()> {
        self.commit_batch(Vec::new(), &[], |_, _, _| Ok(None), replace_container).await
    }

    /// Replaces each of the members `ids` with the result of `replace`.
    async fn replace_members(
        &self,
        ids: &[String],
        replace: impl Fn(&Record, &HoldTable) -> Result<Option<Record>> + Clone + Send + Sync + 'static,
    ) -> Result<()> {
        for ids in ids.chunks(MAX_MATCH_BATCH_DOCUMENTS) {
            let mut sizes = Vec::from_iter(self.client.measure_records(ids).await?);
            while !sizes.is_empty() {
                let (mut hashes, mut batch_bytes) = (Vec::new(), 0);
                while let Some((hash, bytes)) =
                    sizes.pop_if(|_| batch_bytes < MAX_MATCH_BATCH_BYTES)
                {
                    hashes.push(hash);
                    batch_bytes += bytes;
                }
                let (id, replace) = (self.id.clone(), replace.clone());
                let replace_member = move |_, old: Option<&Record>, holds: &HoldTable| match old {
                    Some(old) if old.get_container_id() == Some(&id) => replace(old, holds),
                    other => Ok(other.cloned()),
                };
                let keep =
                    |record: &Record, relation| Some(record.replace_relation(Some(relation)));
                self.commit_batch(hashes, &[], replace_member, keep).await?;
            }
        }
        Ok(())
    }

    pub async fn delete_members(&self, ids: &[String]) -> Result<()> {
        let keep_if_held = |old: &Record, holds: &HoldTable| {
            Ok(holds.check_replacement(old, None).is_err().then(|| old.clone()))
        };
        self.replace_members(ids, keep_if_held).await
    }

    async fn delete_all_members(&self) -> Result<()> {
        let query = select_members(&self.id, &[IS_MEMBER, IS_DELETED]);
        self.delete_members(&self.client.list_matching_ids(query).await?).await?;
        self.commit_container(|record, relation| {
            let role = relation.role;
            let relation = Relation { pending: None, ..relation };
            let is_needed =
                role != Role::Single || record.replace_relation(None).awaits_expansion();
            let relation = is_needed.then_some(relation);
            (!role.is_deleted()).then(|| record.replace_relation(relation))
        })
        .await
    }

    /// Changes the labels of all members, and releases them from their inherited protection.
    async fn modify_all_members(&self) -> Result<()> {
        let change = LabelChange::from_pending(&self.pending);
        let released_holds = self.pending.releases_inherited.then(|| self.record.list_kept_holds());
        let container_holds = released_holds.clone();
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
        self.commit_container(move |record, relation| {
            let stored_count = relation.get_stored_count();
            let pending = stored_count.map(|_| PendingChange { stored_count, ..create_change() });
            let record = record.replace_relation(Some(Relation { pending, ..relation }));
            Some(
                container_holds
                    .as_ref()
                    .map_or(record.clone(), |ids| record.release_protection(ids)),
            )
        })
        .await
    }
}
