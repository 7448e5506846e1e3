//! The original bytes of a container contain each of its members, so nobody gets them once one is
//! deleted. They are deleted too, unless they are the only copy of held or unread content. Then they
//! are *withheld*: only backups have them. See also [`ContentAccess::Withheld`](crate::ContentAccess).

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use sealdex_protocol::version::Version;
use sealdex_text::query::Query;

use super::access::build_request;
use super::queries::{build_member_query, select_members};
use crate::holds::HoldTable;
use crate::record::Record;
use crate::record::relation::{IS_CONTAINER, IS_DELETED, IS_UNREAD, PendingChange, Relation, Role};
use crate::snapshot::{CapturedSnapshot, LoggedOperation};
use crate::update::Records;
use crate::{Client, EncodedDocuments, Error, Restriction, Result, SearchRequest, StoredDocument};

const PASS_INTERVAL: Duration = Duration::from_secs(1);
/// Exists once the pass has ended.
const PASS_SETTING: &str = "container-contents";

impl StoredDocument {
    /// Returns this version as an export has it: bytes that are withheld appear as deleted.
    pub fn remove_withheld_content(self) -> Self {
        if self.record.is_content_withheld() { self.remove_container_content() } else { self }
    }

    /// Returns this container as it is once its bytes are deleted.
    pub fn remove_container_content(mut self) -> Self {
        (self.record, self.content_length) = (self.record.delete_container_content(), 0);
        self
    }
}

impl Client {
    /// Until then, [`Self::start_withholding_pass`] waits to set the flags.
    pub(super) fn can_withhold_content(&self) -> bool {
        self.has_cluster_version(Version::V11)
    }

    /// Whether each container with a deleted member has lost its bytes, or has them marked as withheld.
    pub(crate) fn has_withheld_all_contents(&self) -> bool {
        self.0.has_ended_withholding_pass.load(Relaxed)
            || self.get_setting_version(PASS_SETTING) > 0
    }

    /// Returns why the bytes of `container` must outlive the deletion of its members `deleted_ids`, as
    /// the refusal of that deletion. The result is valid while the members and `holds` are unchanged.
    pub(super) async fn find_reason_to_keep_bytes(
        &self,
        container: &Record,
        deleted_ids: &[String],
        rules @ (restriction, holds): (&Restriction, &HoldTable),
    ) -> Result<Option<Error>> {
        let id = container.get_id();
        match self.check_member_replacements(&id, rules, |_| Ok(None)).await {
            Err(error @ Error::HeldMember { .. }) => return Ok(Some(error)),
            result => result?,
        }
        if container.get_role().get_deleted_content_hash().is_some() {
            return Ok(None);
        } else if let Err(Error::OnHold { hold, .. }) = holds.check_replacement(container, None) {
            let member = hold.filter(|_| restriction.is_empty()).map(|hold| (id.clone(), hold));
            return Ok(Some(Error::HeldMember { id, member }));
        }
        let unread_ids = self.list_matching_ids(select_members(&id, &[IS_UNREAD])).await?;
        Ok(unread_ids.iter().any(|id| !deleted_ids.contains(id)).then(|| {
            let reason = format!(
                "of {id:?} cannot be deleted, because that deletes the container's bytes, which are \
                 the only copy of its unreadable members; delete those in the same batch (the search \
                 has:warning lists them), or delete the container"
            );
            Error::from_input("a member", reason)
        }))
    }

    /// Whether `pending` may find that the bytes of the container `id` contain a deleted member.
    pub(super) async fn may_lose_bytes(
        &self,
        id: &str,
        pending: &PendingChange,
        snapshot: Option<&Arc<CapturedSnapshot>>,
    ) -> Result<bool> {
        Ok(pending.decides_content()
            && (pending.split_options.skips_deleted
                || self.count_matches(select_members(id, &[IS_DELETED]), snapshot).await? > 0))
    }

    pub(super) async fn count_matches(
        &self,
        query: Query,
        snapshot: Option<&Arc<CapturedSnapshot>>,
    ) -> Result<u64> {
        self.count_allowed_matches(query, &Restriction::default(), snapshot).await
    }

    pub(super) async fn count_allowed_matches(
        &self,
        query: Query,
        restriction: &Restriction,
        snapshot: Option<&Arc<CapturedSnapshot>>,
    ) -> Result<u64> {
        let request = build_request(query, restriction);
        let request = SearchRequest { limit: Some(0), snapshot: snapshot.cloned(), ..request };
        Ok(self.search(request).await?.count())
    }

    /// Gives an empty change to each container among the restored `documents`, whose end does what the
    /// pass has done here, but not in the backup's cluster.
    pub fn schedule_content_checks(&self, documents: &mut EncodedDocuments) {
        for record in documents.records.iter_mut().filter(|_| self.can_withhold_content()) {
            if let Some(mut relation) = record.get_relation().filter(|_| record.has_split_content())
            {
                relation.pending.get_or_insert_default();
                *record = record.replace_relation(Some(relation));
            }
        }
    }

    /// Starts the one pass that withholds the bytes which earlier releases have kept despite a deleted
    /// member. It does not keep the client alive while idle.
    pub(crate) fn start_withholding_pass(&self) {
        if !self.0.indexer.config.enabled {
            return;
        }
        let components = Arc::downgrade(&self.0);
        self.0.cluster.spawn_task(async move {
            let mut remaining_ids = None;
            loop {
                tokio::time::sleep(PASS_INTERVAL).await;
                let Some(client) = components.upgrade().map(Client) else { return };
                match client.continue_withholding_pass(&mut remaining_ids).await {
                    Ok(true) => return,
                    Ok(false) => {}
                    Err(error) => tracing::warn!(task = "withholding", %error, "failed"),
                }
            }
        });
    }

    /// Tests the containers `remaining_ids`, or at first all of them. Returns whether the pass has ended.
    pub(crate) async fn continue_withholding_pass(
        &self,
        remaining_ids: &mut Option<Vec<String>>,
    ) -> Result<bool> {
        if !self.can_withhold_content() {
            return Ok(false);
        }
        self.synchronize().await?;
        let has_containers = self.0.holds.load_table(&self.0.cluster)?.requires_guards();
        if !has_containers || self.get_setting_version(PASS_SETTING) > 0 {
            self.0.has_ended_withholding_pass.store(true, Relaxed);
            return Ok(true);
        }
        let ids = match remaining_ids {
            Some(ids) => ids,
            None => {
                remaining_ids.insert(self.list_matching_ids(Query::from_term(IS_CONTAINER)).await?)
            }
        };
        for index in (0..ids.len()).rev() {
            let Some(container) = self.get_document(&ids[index]).await? else {
                // It may have moved to an ID that the list lacks.
                *remaining_ids = None;
                return Ok(false);
            };
            if self.withhold_incomplete_container(container).await? {
                ids.swap_remove(index);
            }
        }
        if ids.is_empty() {
            self.put_setting(PASS_SETTING, 0, &[]).await?;
        }
        Ok(ids.is_empty())
    }

    /// Withholds the bytes of `container` if they have more members than it has, which is the only
    /// trace that earlier releases have left. Returns `false` if the container is being changed.
    async fn withhold_incomplete_container(&self, container: StoredDocument) -> Result<bool> {
        let StoredDocument { id, record, .. } = container;
        let Relation { role, pending, .. } = record.get_relation().unwrap_or_default();
        let Role::Container { member_count, deleted_content_hash: None } = role else {
            return Ok(true);
        };
        if pending.is_some()
            || self.count_matches(build_member_query(&id), None).await? >= member_count
        {
            return Ok(pending.is_none());
        }
        let hash = self.0.cluster.keys.hash_document_id(id.as_bytes());
        let decide = move |records: &Records, _: &HoldTable| {
            let is_unchanged =
                |new: &&Record| new.compute_version_hash() == record.compute_version_hash();
            let current = records.get(&hash).filter(is_unchanged).ok_or(Error::Superseded)?;
            Ok(vec![LoggedOperation::new(hash, Some(current.set_content_withheld(true)))])
        };
        match self.commit_derived_records(&[hash], &[], decide).await {
            Err(Error::Superseded) => Ok(false),
            result => result.map(|()| true),
        }
    }
}
