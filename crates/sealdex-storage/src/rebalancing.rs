//! Decides which fragments the servers that lack one should get, and stores those.
//!
//! Gateways give every server that is up a fragment of every durable object that is 15 s old, unless a
//! seal or packing is about to replace it. They authenticate the object and compute the fragment
//! themselves, so the new layout needs no verification. It replaces the old one in one command, and only
//! if it is durable. `status` has the remaining objects and their bytes under `rebalancing`.
//!
//! | The server | Gets | Transfers per byte, with 40 servers |
//! |---|---|---|
//! | has a new disk, lost a fragment or missed the write | its own fragment, in the same generation | 1.07 |
//! | has a new incarnation, but the right file | its entry in the layout | 1.07 |
//! | was added, or was down during the write | further parity, if `k` stays the same and the code leaves the stored parity unchanged | 1.07 |
//! | the same otherwise, once all servers are up | a fragment of a new encoding, whose larger `k` frees space on the others | 3.9 |
//!
//! Each gateway transfers at most `indexer.rebalancing_bytes_per_second`, and an object counts as
//! at least 1 MiB. By calculation, 8 gateways fill one disk of a cluster with 15 TB in 5.6 hours,
//! and encode all of it again in 20.

use bytes::Bytes;
use sealdex_protocol::catalog::ObjectLayout;
use sealdex_protocol::membership::{Member, MemberState, Membership};
use sealdex_protocol::message::ServerError;
use sealdex_protocol::storage_message::{FileKey, NewFile, StorageRequest};
use sealdex_protocol::{ObjectId, ServerId, SessionId};
use sealdex_transport::{CallError, Connections, Lane};

use super::object_writer::{get_data_fragment_count, limit_data_count};
use super::repair_plan::ObjectPlanner;
use super::{StorageError, call_storage, erasure, read_file, run_coding};

/// Iterates over the active members that are up and hold no fragment of `layout`.
pub fn iter_missing_holders<'a>(
    membership: &'a Membership,
    layout: &ObjectLayout,
) -> impl Iterator<Item = &'a Member> {
    membership.members.iter().filter(|member| {
        member.state == MemberState::Active
            && !member.is_down
            && !layout.holders.contains(&Some(member.id))
    })
}

/// How the servers that lack a fragment of one object get theirs.
#[derive(Debug, PartialEq, Eq)]
pub struct RebalancingPlan<'a> {
    /// A fragment index for each of them. One beyond the layout's holders is additional parity.
    pub assignments: Vec<(usize, &'a Member)>,
    /// Whether a new encoding would have more data fragments, and so free space on the holders.
    pub frees_space: bool,
}

impl<'a> RebalancingPlan<'a> {
    /// Plans for the members that `is_usable` selects. Returns `None` if none of them lacks a
    /// fragment, or if servers repair the object.
    pub fn new(
        membership: &'a Membership,
        layout: &ObjectLayout,
        is_usable: impl Fn(&Member) -> bool,
    ) -> Option<Self> {
        let planner = ObjectPlanner::new(membership);
        if membership.is_changing()
            || !membership.is_durable(layout)
            || planner.find_defect(layout).is_some()
        {
            return None;
        }
        let mut missing = Vec::from_iter(iter_missing_holders(membership, layout));
        missing.retain(|member| is_usable(member));
        let mut assignments = Vec::new();
        let find_own_index =
            |number| layout.holders.iter().position(|id| id.is_some_and(|id| id.number == number));
        missing.retain(|&member| {
            let index = find_own_index(member.id.number);
            assignments.extend(index.map(|index| (index, member)));
            index.is_none()
        });
        // A new encoding would omit an unavailable member, which would then need another one.
        let can_grow = membership.members.iter().all(|member| !member.is_down && is_usable(member));
        let index_count = if can_grow { usize::MAX } else { layout.holders.len() };
        let mut previous_number = layout.holders.iter().flatten().next_back()?.number;
        for index in 0..index_count {
            let holder = layout.holders.get(index).copied().flatten();
            let holder = holder.and_then(|id| membership.get_member_by_number(id.number));
            // Writers rotate the sorted servers, so this finds the index that a member had.
            let get_distance =
                |&position: &usize| missing[position].id.number.wrapping_sub(previous_number);
            let Some(position) = (0..missing.len()).min_by_key(get_distance) else { break };
            let member = holder.unwrap_or_else(|| missing.remove(position));
            assignments.extend(holder.is_none().then_some((index, member)));
            previous_number = member.id.number;
        }
        let data_count = get_data_fragment_count(membership, &Vec::from_iter(&membership.members))?;
        let frees_space = assignments.last()?.0 >= layout.holders.len()
            && usize::from(layout.data_fragments) < limit_data_count(data_count, layout.length);
        Some(Self { assignments, frees_space })
    }
}

/// Fragments that belong to the generation of a stored object.
pub struct RebuiltFragments {
    key: FileKey,
    fragments: Vec<Bytes>,
}

impl RebuiltFragments {
    /// Encodes the authentic `data` of `object` for `layout` and `plan`. Returns `None` if the
    /// additional parity would change the stored one.
    pub async fn encode(
        object: ObjectId,
        data: Bytes,
        layout: &ObjectLayout,
        plan: &RebalancingPlan<'_>,
    ) -> Result<Option<Self>, StorageError> {
        let (data_count, stored_count) = (usize::from(layout.data_fragments), layout.holders.len());
        let ends = plan.assignments.iter().map(|(index, _)| index + 1);
        let total_count = ends.fold(stored_count, usize::max);
        let key = FileKey::for_fragment(object, layout.generation);
        let encode = move || {
            let fragments = erasure::encode_fragments(&data, data_count, total_count)?;
            let is_compatible = total_count == stored_count
                || fragments.starts_with(&erasure::encode_fragments(
                    &data,
                    data_count,
                    stored_count,
                )?);
            Ok(is_compatible.then_some(Self { key, fragments }))
        };
        run_coding(layout.length, encode).await
    }

    /// Returns the number of fragments, with the additional parity.
    pub fn count_fragments(&self) -> usize {
        self.fragments.len()
    }

    /// Returns the size of each fragment.
    pub fn get_fragment_length(&self) -> u64 {
        self.fragments[0].len() as u64
    }

    /// Returns `member` if it still has the fragment at `index`, which an earlier incarnation stored.
    pub async fn find_stored_fragment(
        &self,
        connections: &Connections,
        (index, member): (usize, &Member),
    ) -> Result<Option<ServerId>, CallError> {
        let range = 0..self.get_fragment_length();
        match read_file(connections, &member.address, self.key, range, Lane::Bulk).await {
            Ok(data) => Ok((data == self.fragments[index]).then_some(member.id)),
            Err(CallError::Server(ServerError::NotFound | ServerError::Corrupt { .. })) => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Returns `member` once it has fsynced the fragment at `index`, and `None` if it has another file
    /// of this generation: garbage, or the write of another gateway.
    pub async fn store_fragment(
        &self,
        connections: &Connections,
        session: SessionId,
        (index, member): (usize, &Member),
    ) -> Result<Option<ServerId>, CallError> {
        let length = self.get_fragment_length();
        let file = NewFile { key: self.key, length, session, server: member.id, is_repair: true };
        let request = StorageRequest::WriteFragment { file, data: self.fragments[index].clone() };
        match call_storage(connections, &member.address, request, length).await {
            Ok(_) => Ok(Some(member.id)),
            Err(CallError::Server(ServerError::InvalidRequest { .. })) => Ok(None),
            Err(error) => Err(error),
        }
    }
}
