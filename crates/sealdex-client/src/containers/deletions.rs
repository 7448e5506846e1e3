//! Prepares a deletion of members that takes several batches.

use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use sealdex_scheme::keys::DocumentHash;
use sealdex_text::query::Query;

use super::RelatedRecords;
use crate::record::relation::{IS_UNREAD, MEMBER_SEPARATOR};
use crate::snapshot::LoggedOperation;
use crate::update::Records;
use crate::{Client, Restriction, Result};

/// Those documents of a deletion that may be members.
#[derive(Default)]
pub(crate) struct MemberDeletions {
    /// For each container, one member and the unreadable ones.
    sample_ids: Vec<Vec<String>>,
    /// For each member, the unreadable members of its container.
    unread_siblings: HashMap<DocumentHash, Arc<[DocumentHash]>>,
}

impl MemberDeletions {
    /// Returns the ascending hashes that a batch has to delete with `hashes`, because the first
    /// deletion in a container takes the only copy of its unreadable members.
    pub fn list_unread_siblings(&self, hashes: &[DocumentHash]) -> Vec<DocumentHash> {
        let mut lists =
            Vec::from_iter(hashes.iter().flat_map(|hash| self.unread_siblings.get(hash)));
        lists.sort_unstable_by_key(|list| list[0]);
        lists.dedup_by_key(|list| list[0]);
        let mut siblings = Vec::from_iter(lists.into_iter().flat_map(|list| list.iter().copied()));
        siblings.sort_unstable();
        siblings
    }
}

impl Client {
    /// Groups those of `ids` that may be members by the start of their IDs, without reading them.
    pub(crate) async fn plan_member_deletions(&self, ids: &[String]) -> Result<MemberDeletions> {
        let mut groups = HashMap::<_, Vec<_>>::default();
        for id in ids {
            if let Some((prefix, _)) = id.split_once(MEMBER_SEPARATOR) {
                groups.entry(prefix).or_default().push(id);
            }
            tokio::task::coop::consume_budget().await;
        }
        let mut plan = MemberDeletions::default();
        if groups.is_empty() {
            return Ok(plan);
        }
        let all_unread_ids =
            HashSet::from_iter(self.list_matching_ids(Query::from_term(IS_UNREAD)).await?);
        let hash_id = |id: &&String| self.0.cluster.keys.hash_document_id(id.as_bytes());
        for ids in groups.into_values() {
            let unread_ids =
                Vec::from_iter(ids.iter().copied().filter(|&id| all_unread_ids.contains(id)));
            if !unread_ids.is_empty() {
                let hashes = Arc::from_iter(unread_ids.iter().map(hash_id));
                plan.unread_siblings.extend(ids.iter().map(|id| (hash_id(id), hashes.clone())));
            }
            // A container's own ID may have the separator.
            let samples = HashMap::from_iter(
                ids.iter().map(|&id| (id.rfind(MEMBER_SEPARATOR).map(|end| &id[..end]), id)),
            );
            plan.sample_ids.push(samples.into_values().chain(unread_ids).cloned().collect());
            tokio::task::coop::consume_budget().await;
        }
        Ok(plan)
    }

    /// Fails if the members of the container `id`, or the container of the member `id`, would make a
    /// deletion of `id` fail. It changes nothing.
    pub async fn check_related_deletion(&self, id: &str, restriction: &Restriction) -> Result<()> {
        let sample_ids = vec![vec![id.to_owned()]];
        let deletions = MemberDeletions { sample_ids, ..MemberDeletions::default() };
        self.check_member_deletions(&deletions, restriction).await
    }

    /// Fails if one of the containers would refuse `deletions`. It changes nothing.
    pub(crate) async fn check_member_deletions(
        &self,
        deletions: &MemberDeletions,
        restriction: &Restriction,
    ) -> Result<()> {
        let cluster = &self.0.cluster;
        let holds = self.0.holds.load_table(cluster)?;
        for ids in &deletions.sample_ids {
            let documents = self.get_documents(ids).await?.into_iter();
            let mut records = Records::from_iter(documents.map(|document| {
                (cluster.keys.hash_document_id(document.id.as_bytes()), document.record)
            }));
            let mut operations =
                Vec::from_iter(records.keys().map(|&hash| LoggedOperation::new(hash, None)));
            let related = RelatedRecords::extract(&mut records);
            self.complete_container_operations(
                &mut operations,
                (&related, &Default::default()),
                (true, None),
                (restriction, &holds),
            )
            .await?;
        }
        Ok(())
    }
}
