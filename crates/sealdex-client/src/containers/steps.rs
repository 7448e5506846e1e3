//! The steps of a pending change that delete or relabel members, and the end of a split.
//!
//! Each is idempotent, because no request writes the members meanwhile.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use sealdex_protocol::job::JobId;
use sealdex_text::UNVERIFIED_PREFIX;
use sealdex_text::query::Query;

use super::change::ContainerChange;
use super::queries::{build_member_query, select_members};
use crate::holds::HoldTable;
use crate::record::Record;
use crate::record::relation::{IS_DELETED, IS_MEMBER, PendingChange, Relation, Role};
use crate::update::{LabelChange, LabelTerms, Records};
use crate::{Error, Restriction, Result, StoredDocument, build_unverified_label};

/// Whether the bytes of a container have a deleted member.
#[derive(Clone, Copy, PartialEq)]
enum DeletedMember {
    Absent,
    Possible,
    Present,
}

impl ContainerChange {
    /// Replaces each of the members `ids` with the result of `replace`, which adds up to `added_bytes`.
    async fn replace_members(
        &self,
        ids: &[String],
        added_bytes: usize,
        replace: impl Fn(&Record, &HoldTable) -> Option<Record> + Clone + Send + Sync + 'static,
    ) -> Result<()> {
        for batch in self.client.plan_member_batches(ids, added_bytes).await? {
            let _reservation = self.client.reserve_batch_memory(&batch).await?;
            let (id, replace) = (self.id.clone(), replace.clone());
            let decide = move |records: &Records, holds: &HoldTable| {
                let members = records.iter().filter(|(_, old)| old.get_container_id() == Some(&id));
                Ok(members.map(|(&hash, old)| (hash, replace(old, holds))).collect())
            };
            self.commit_members(batch.hashes, &[], decide, |_| {}).await?;
        }
        Ok(())
    }

    fn load_holds(&self) -> Result<Arc<HoldTable>> {
        self.client.0.holds.load_table(&self.client.0.cluster)
    }

    /// Deletes the members that a split has not found. That of an imported file deletes nothing, as no
    /// other line does.
    pub async fn delete_members(&self, ids: &[String]) -> Result<()> {
        match self.pending.get_owner() {
            Some(_) => Ok(()),
            None => self.replace_members(ids, 0, |_, _| None).await,
        }
    }

    pub async fn delete_all_members(&self) -> Result<()> {
        let query = select_members(&self.id, &[IS_MEMBER, IS_DELETED]);
        self.replace_members(&self.client.list_matching_ids(query).await?, 0, |_, _| None).await?;
        self.end_step(|pending| {
            (pending.deletes_members, pending.is_user_deletion) = (false, false)
        })
        .await
    }

    /// Adds `labels` as unverified ones to the members that the restore `job_id` has not stored. Those may
    /// be newer than the backup, so its labels must not grant access to them. The other members have the
    /// labels of their own lines.
    pub async fn label_kept_members(&self, labels: &[String], JobId(job_id): JobId) -> Result<()> {
        for label in labels {
            let unverified = match label.starts_with(UNVERIFIED_PREFIX) {
                true => label.clone(),
                false => build_unverified_label(label),
            };
            let labeled = Query::any([Query::from_label(label), Query::from_label(&unverified)]);
            let Ok(change) = LabelChange::new(&[unverified], &[]) else { continue };
            let unlabeled = Query::all([build_member_query(&self.id), !labeled]);
            let ids = self.client.list_matching_ids(unlabeled).await?;
            let added_bytes = LabelTerms::new(&change)?.added_bytes;
            let add_label = move |old: &Record, _: &HoldTable| {
                let is_kept = old.get_history().local.restore_id != job_id;
                is_kept.then(|| change.apply_to_member(old)).flatten().or_else(|| Some(old.clone()))
            };
            self.replace_members(&ids, added_bytes, add_label).await?;
        }
        Ok(())
    }

    /// Changes the labels of all members, and releases them from their inherited protection.
    pub async fn modify_all_members(&self) -> Result<()> {
        let change = LabelChange::from_pending(&self.pending);
        let terms = change.as_ref().map(LabelTerms::new).transpose()?;
        let (released_holds, has_skipped) =
            (self.list_released_holds(), self.has_skipped_member.clone());
        let modify = move |old: &Record, holds: &HoldTable| {
            let old =
                released_holds.as_ref().map_or(old.clone(), |ids| old.release_protection(ids));
            let Some(change) = change.as_ref().filter(|_| !old.get_role().is_deleted()) else {
                return Some(old);
            };
            let mut new = change.apply_to_member(&old);
            if new.is_some() && holds.check_replacement(&old, new.as_ref()).is_err() {
                // A wall must not depend on a removal that a hold forbids.
                has_skipped.store(true, Relaxed);
                new = change.omit_removals().apply_to_member(&old);
            }
            new.or(Some(old))
        };
        let added_bytes = terms.map_or(0, |terms| terms.added_bytes);
        let ids = self.client.list_matching_ids(build_member_query(&self.id)).await?;
        self.replace_members(&ids, added_bytes, modify).await?;
        let clear_step = |pending: &mut PendingChange| {
            *pending = PendingChange {
                stored_count: pending.stored_count,
                split_options: pending.split_options,
                ..PendingChange::generate()
            };
        };
        self.end_step(clear_step).await
    }

    /// Ends the split of `document`, whose file has `deleted_count` members that stay deleted. Fails
    /// after that if a hold has kept a member that the file changes or lacks.
    pub async fn finish_split(&self, document: &StoredDocument, deleted_count: u64) -> Result<()> {
        let live_count = self.client.count_matches(build_member_query(&self.id), None).await?;
        let deleted =
            if deleted_count > 0 { DeletedMember::Present } else { DeletedMember::Absent };
        self.decide_container_bytes(&document.record, live_count + deleted_count, deleted).await?;
        match self.has_skipped_member.load(Relaxed) {
            true => Err(Error::IncompleteChange { id: self.id.clone() }),
            false => Ok(()),
        }
    }

    /// Ends a change without steps. That of an import says that its bytes may have a deleted member.
    pub async fn end_empty_change(&self) -> Result<()> {
        let (Role::Container { member_count, deleted_content_hash: None }, Some(_)) =
            (self.record.get_role(), self.pending.get_owner())
        else {
            return self.end_step(|_| {}).await;
        };
        let count_members =
            |term| self.client.count_matches(select_members(&self.id, &[term]), None);
        let (live_count, deleted_count) =
            (count_members(IS_MEMBER).await?, count_members(IS_DELETED).await?);
        let deleted = match (deleted_count, live_count + deleted_count == member_count) {
            (0, _) => DeletedMember::Absent,
            (_, false) => DeletedMember::Possible,
            (_, true) => DeletedMember::Present,
        };
        self.decide_container_bytes(&self.record, member_count, deleted).await
    }

    /// Ends the change of `container`, whose bytes have `member_count` members. If one of those is
    /// `deleted`, it deletes the bytes under the holds of that commit, or else withholds them.
    async fn decide_container_bytes(
        &self,
        container: &Record,
        member_count: u64,
        deleted: DeletedMember,
    ) -> Result<()> {
        let unrestricted = Restriction::default();
        loop {
            let holds = self.load_holds()?;
            let rules = (&unrestricted, &*holds);
            let deletes_bytes = deleted == DeletedMember::Present
                && self.client.find_reason_to_keep_bytes(container, &[], rules).await?.is_none();
            let is_withheld =
                deleted != DeletedMember::Absent && self.client.can_withhold_content();
            let holds_version = holds.get_version();
            let check_holds = move |_: &Records, holds: &HoldTable| match deleted
                == DeletedMember::Present
                && holds.get_version() != holds_version
            {
                true => Err(Error::Superseded),
                false => Ok(Vec::new()),
            };
            let replace_container = move |record: &Record, relation| {
                let role = Role::Container { member_count, deleted_content_hash: None };
                let record =
                    record.replace_relation(Some(Relation { role, pending: None, ..relation }));
                Some(match deletes_bytes {
                    true => record.delete_container_content(),
                    false => record.set_content_withheld(is_withheld),
                })
            };
            match self.commit_batch(Vec::new(), &[], check_holds, replace_container).await {
                Err(Error::Superseded) if self.load_holds()?.get_version() != holds_version => {}
                result => return result,
            }
        }
    }
}
