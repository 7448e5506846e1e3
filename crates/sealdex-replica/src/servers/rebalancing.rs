//! Gives the servers that lack a fragment of an object theirs.
//!
//! A gateway computes each fragment from the object that it has authenticated, so the new layout is
//! verified from the start. It replaces the previous one by compare-and-swap, and must be durable.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use sealdex_protocol::catalog::ObjectLayout;
use sealdex_protocol::command::LayoutVerification;
use sealdex_protocol::membership::{Member, Membership};
use sealdex_protocol::{ObjectId, ServerId, SessionId};
use sealdex_storage::rebalancing::{RebalancingPlan, RebuiltFragments};
use sealdex_storage::rewrite_object;
use sealdex_transport::CallError;

use super::Servers;
use crate::Result;
use crate::proposal::Maintenance;

/// The servers that have failed a request of one pass over the objects, which then omits them.
#[derive(Default)]
pub struct FailedServers(Mutex<BTreeSet<ServerId>>);

impl FailedServers {
    fn record_result<T>(&self, member: &Member, result: Result<T, CallError>) -> Option<T> {
        let record_error = |error: &CallError| {
            if self.0.lock().insert(member.id) {
                tracing::warn!(server = member.id.number, %error, "cannot rebuild a fragment");
            }
        };
        result.inspect_err(record_error).ok()
    }
}

impl Servers {
    /// Returns the length of `object` if [`Self::rebalance_object`] would read it.
    pub fn measure_rebalancing(&self, object: ObjectId, failed: &FailedServers) -> Option<u64> {
        let membership = self.log.get_membership();
        self.plan_rebalancing(object, &membership, failed).map(|(layout, _)| layout.length)
    }

    fn plan_rebalancing<'a>(
        &self,
        object: ObjectId,
        membership: &'a Membership,
        failed: &FailedServers,
    ) -> Option<(Arc<ObjectLayout>, RebalancingPlan<'a>)> {
        let layout = self.log.read_state(|state| {
            state
                .objects
                .get_layout(object)
                .filter(|_| !state.unverified_changes.contains_key(&object))
        })?;
        let is_usable = |member: &Member| {
            !failed.0.lock().contains(&member.id) && !self.context.is_quarantined(member.id.number)
        };
        RebalancingPlan::new(membership, &layout, is_usable).map(|plan| (layout, plan))
    }

    /// Stores the missing fragments of `object` under `session`, or encodes it again for all servers.
    /// Returns the bytes that it has transferred. After a concurrent change, the next pass continues.
    pub async fn rebalance_object(
        &self,
        object: ObjectId,
        session: SessionId,
        failed: &FailedServers,
    ) -> Result<u64> {
        let (membership, connections) = (self.log.get_membership(), &self.context.connections);
        let Some((layout, plan)) = self.plan_rebalancing(object, &membership, failed) else {
            return Ok(0);
        };
        self.pacer.wait_for_turn(layout.length).await;
        let _permit = self.reserve_check(&layout).await?;
        let data = self.read_ciphertext(object, &layout).await?;
        let rebuilt = match plan.frees_space {
            true => None,
            false => RebuiltFragments::encode(object, data.clone(), &layout, &plan).await?,
        };
        let Some(rebuilt) = rebuilt else {
            return self.reencode_object(object, data, layout, session, failed).await;
        };
        let byte_count =
            layout.length + plan.assignments.len() as u64 * rebuilt.get_fragment_length();

        // An earlier incarnation's index is cleared before its fragment is written again. So the
        // catalog lists a file only after its fsync, and the file that is found here has had one.
        let mut current = ObjectLayout::clone(&layout);
        let mut assignments = plan.assignments;
        let searches = assignments.iter().map(async |&(index, member)| {
            layout.holders.get(index)?.filter(|id| id.number == member.id.number)?;
            let search = rebuilt.find_stored_fragment(connections, (index, member));
            Some((index, failed.record_result(member, search.await)?))
        });
        for (index, holder) in join_all(searches).await.into_iter().flatten() {
            current.holders[index] = holder;
        }
        if !self.commit_layout(object, &layout, &current, session).await? {
            return Ok(byte_count);
        }

        let mut next = current.clone();
        next.holders.resize(rebuilt.count_fragments(), None);
        assignments.retain(|&(index, member)| {
            next.holders[index].is_none_or(|id| id.number != member.id.number)
        });
        let writes = assignments.iter().map(async |&(index, member)| {
            let write = rebuilt.store_fragment(connections, session, (index, member));
            Some((index, failed.record_result(member, write.await)??))
        });
        for (index, holder) in join_all(writes).await.into_iter().flatten() {
            next.holders[index] = Some(holder);
        }
        self.commit_layout(object, &current, &next, session).await?;
        Ok(byte_count)
    }

    async fn reencode_object(
        &self,
        object: ObjectId,
        data: Bytes,
        previous: Arc<ObjectLayout>,
        session: SessionId,
        failed: &FailedServers,
    ) -> Result<u64> {
        let (membership, connections) = (self.log.get_membership(), &self.context.connections);
        let min_data_count = previous.data_fragments.into();
        let layout =
            rewrite_object(connections, &membership, session, object, data, min_data_count).await?;
        if layout.holders.len() == membership.members.len() {
            self.commit_layout(object, &previous, &layout, session).await?;
        } else {
            // The writer has omitted servers, as it would for every further object.
            let members = membership.members.iter().map(|member| member.id);
            failed.0.lock().extend(members.filter(|&id| !layout.holders.contains(&Some(id))));
        }
        let stored_bytes =
            layout.length * layout.holders.len() as u64 / u64::from(layout.data_fragments);
        Ok(layout.length + stored_bytes)
    }

    /// Returns `false` if the layout is no longer `expected`, or if `layout` is not durable.
    async fn commit_layout(
        &self,
        object: ObjectId,
        expected: &ObjectLayout,
        layout: &ObjectLayout,
        session: SessionId,
    ) -> Result<bool> {
        if layout == expected {
            return Ok(true);
        }
        let verification = LayoutVerification {
            object,
            expected: expected.clone().into(),
            change_index: None,
            layout: layout.clone().into(),
            session: Some(session),
        };
        Ok(self.log.propose_command(Maintenance::VerifyLayout(verification)).await?.is_ok())
    }
}
