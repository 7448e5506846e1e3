//! Moves the members of a container to its new ID.
//!
//! The command of the move writes both IDs: the old one says where its members go, and the new one
//! whose members it awaits. No request can change either until they have arrived.

use foldhash::{HashMap, HashSet};
use sealdex_text::query::Query;

use super::change::ContainerChange;
use super::queries::{build_member_query, list_member_ids, select_members};
use super::replacement::RelatedRecords;
use crate::holds::HoldTable;
use crate::record::Record;
use crate::record::relation::{IS_DELETED, IS_MEMBER, MEMBER_SEPARATOR, PendingChange};
use crate::snapshot::LoggedOperation;
use crate::update::Records;
use crate::{BodyKind, Client, Error, Result};

impl RelatedRecords {
    /// Records in `operations` what happens to the members at each ID that a container leaves or takes.
    pub(super) fn link_moves(&self, operations: &mut [LoggedOperation]) -> Result<()> {
        let records = operations.iter().flat_map(|operation| &operation.record);
        let targets = HashMap::from_iter(records.filter_map(|record| {
            Some((record.get_relation()?.pending?.moved_from?, record.get_id()))
        }));
        for origin in targets.keys() {
            let chain = std::iter::successors(targets.get(origin), |&id| targets.get(id));
            if chain.take(targets.len()).any(|id| id == origin) {
                let reason = format!(
                    "{origin:?} is a container, and cannot be swapped with another in one step; \
                     move one of them to a third name first"
                );
                return Err(Error::from_input("id", reason));
            }
        }
        for operation in operations.iter_mut().filter(|_| !targets.is_empty()) {
            let old = self.0.get(&operation.get_hash());
            let has_members = old.is_some_and(|old| old.get_role().keeps_members());
            let Some(new) = operation.record.as_mut().filter(|_| has_members) else { continue };
            let Some(mut relation) = new.get_relation() else { continue };
            let Some(pending) = &mut relation.pending else { continue };
            pending.moved_to = targets.get(&new.get_id()).cloned();
            pending.deletes_members = pending.moved_to.is_none()
                && (pending.deletes_members || pending.moved_from.is_some());
            *new = new.replace_relation(Some(relation));
        }
        Ok(())
    }
}

impl Client {
    /// Finishes the moves of members that a hold may cover. A new hold cannot stop a move, so it takes
    /// effect after those.
    pub(crate) async fn finish_held_moves(&self) -> Result<()> {
        self.synchronize().await?;
        let holds = self.0.holds.load_table(&self.0.cluster)?;
        for id in self.list_changing_containers().await? {
            let is_moved = |change: &PendingChange| change.moved_to.is_some();
            let candidates = Query::all([build_member_query(&id), holds.select_candidates()]);
            if self.load_change(&id).await?.is_some_and(|change| is_moved(&change.pending))
                && self.count_matches(candidates, None).await? > 0
            {
                self.resume_change(&id, is_moved).await?;
            }
        }
        Ok(())
    }
}

impl ContainerChange {
    /// Does the next step of the moves that this container takes part in. That is at the end of
    /// their chain, because members can only move to an ID that has none.
    pub async fn advance_moves(self) -> Result<()> {
        let mut change = self;
        if let (None, Some(origin_id)) = (&change.pending.moved_to, &change.pending.moved_from) {
            let origin = change.client.load_change(origin_id).await?;
            match origin.filter(|origin| origin.pending.moved_to.as_ref() == Some(&change.id)) {
                Some(origin) => change = origin,
                None => return change.end_step(|pending| pending.moved_from = None).await,
            }
        }
        let mut visited_ids = HashSet::default();
        while let Some(target_id) = change.pending.moved_to.clone() {
            let target = change.client.load_change(&target_id).await?;
            let is_occupied = |target: &ContainerChange| {
                target.pending.moved_to.is_some() || target.pending.deletes_members
            };
            match target.filter(is_occupied).filter(|_| visited_ids.insert(target_id.clone())) {
                Some(target) => change = target,
                None => return change.move_all_members(target_id).await,
            }
        }
        change.delete_all_members().await
    }

    async fn move_all_members(&self, target_id: String) -> Result<()> {
        let target_name =
            match self.client.get_document(&target_id).await?.map(|target| target.kind) {
                Some(BodyKind::File { name, .. }) => Some(name),
                _ => None,
            };
        let query = select_members(&self.id, &[IS_MEMBER, IS_DELETED]);
        let hash_id = |id: &str| self.client.0.cluster.keys.hash_document_id(id.as_bytes());
        // The name is also in the record's words and tokens.
        let added_bytes = target_id.len() + 4 * target_name.as_ref().map_or(0, String::len);
        let ids = self.client.list_matching_ids(query).await?;
        for batch in self.client.plan_member_batches(&ids, added_bytes).await? {
            let _reservation = self.client.reserve_batch_memory(&batch).await?;
            let (mut moves, mut hashes) = (Vec::new(), Vec::new());
            for id in batch.ids {
                let key = &id[self.id.len() + MEMBER_SEPARATOR.len()..];
                // No document can be in the way of the last one, so that the move always ends.
                let random_id =
                    format!("{target_id}{MEMBER_SEPARATOR}{:032x}", rand::random::<u128>());
                let new_ids = list_member_ids(&target_id, key)
                    .chain([random_id])
                    .map(|id| (hash_id(&id), id));
                let new_ids = Vec::from_iter(new_ids);
                hashes.extend(new_ids.iter().map(|&(hash, _)| hash).chain([hash_id(id)]));
                moves.push((hash_id(id), new_ids));
            }
            let (origin_id, target_id) = (self.id.clone(), target_id.clone());
            let target_name = target_name.clone();
            let decide = move |records: &Records, _: &HoldTable| {
                let mut writes = Vec::new();
                for (hash, new_ids) in &moves {
                    let is_member = |old: &&Record| old.get_container_id() == Some(&origin_id);
                    let Some(old) = records.get(hash).filter(is_member) else { continue };
                    let free = new_ids.iter().find(|(hash, _)| !records.contains_key(hash));
                    let (new_hash, new_id) = free.ok_or(Error::Superseded)?;
                    writes.push((*hash, None));
                    let new = old.move_member(new_id, &target_id, target_name.as_deref())?;
                    writes.push((*new_hash, Some(new)));
                }
                Ok(writes)
            };
            self.commit_members(hashes, &[], decide, |_| {}).await?;
        }
        self.end_step(|pending| pending.moved_to = None).await
    }
}
