//! Finds the imported containers whose bytes have members that the cluster lacks.

use sealdex_api::IncompleteContainer;
use sealdex_protocol::job::JobId;

use super::ownership::build_reserved_error;
use super::queries::select_members;
use crate::record::relation::{IS_DELETED, IS_MEMBER, Relation, Role};
use crate::{Body, Client, Error, Restriction, Result, StoredDocument};

const MAX_CONCURRENT_CHECKS: usize = 16;

impl Body {
    /// Whether this is an exported container, whose members an import expects in other lines.
    pub fn is_split_container(&self) -> bool {
        matches!(self, Self::Analyzed { analysis, .. }
            if matches!(analysis.get_role(), Role::Container { .. }))
    }
}

impl Client {
    /// Returns those of the containers `ids` that lack members, unless `restriction` hides the
    /// container or one of its stored members.
    pub async fn list_incomplete_containers(
        &self,
        ids: &[String],
        restriction: &Restriction,
    ) -> Result<Vec<IncompleteContainer>> {
        let mut incomplete = Vec::new();
        for ids in ids.chunks(MAX_CONCURRENT_CHECKS) {
            let documents = self.get_documents(ids).await?;
            let checks =
                documents.iter().map(|stored| self.check_member_count(stored, restriction));
            incomplete.extend(futures::future::try_join_all(checks).await?.into_iter().flatten());
        }
        Ok(incomplete)
    }

    /// Fails if an import other than `own_job` may still store the container `id` or members of it,
    /// which a change of the stored ones would miss.
    pub(super) async fn check_no_pending_import(
        &self,
        id: &str,
        own_job: Option<JobId>,
    ) -> Result<()> {
        // The parts of a background restore have a container and its members in any order.
        let mut job = self.find_background_restore();
        if job.is_none()
            && let Some(import) = self.find_other_import(own_job)
        {
            let container = self.get_documents(&[id]).await?.pop();
            let is_incomplete = match container.map(|stored| stored.record.get_role()) {
                // Earlier releases have reset the count when they deleted the bytes.
                None | Some(Role::Container { member_count: 0, deleted_content_hash: Some(_) }) => {
                    true
                }
                Some(Role::Container { member_count, .. }) => {
                    self.count_matches(select_members(id, &[IS_MEMBER, IS_DELETED]), None).await?
                        < member_count
                }
                Some(_) => false,
            };
            job = is_incomplete.then_some(import);
        }
        job.map_or(Ok(()), |job| Err(build_reserved_error(id, job)))
    }

    async fn check_member_count(
        &self,
        container: &StoredDocument,
        restriction: &Restriction,
    ) -> Result<Option<IncompleteContainer>> {
        let Some(Relation {
            role: Role::Container { member_count, deleted_content_hash: None },
            pending: None,
            ..
        }) = container.record.get_relation()
        else {
            return Ok(None);
        };
        let id = container.id.clone();
        let stored_count = match self.count_allowed_members(&id, restriction).await {
            Err(Error::HiddenMembers { .. }) => return Ok(None),
            result => result?,
        };
        if stored_count >= member_count || !restriction.allows_document(container)? {
            return Ok(None);
        }
        let deleted_count = self.count_matches(select_members(&id, &[IS_DELETED]), None).await?;
        let expected_member_count = member_count.saturating_sub(deleted_count);
        Ok((stored_count < expected_member_count)
            .then_some(IncompleteContainer { id, expected_member_count }))
    }
}
