//! Reads every object from the servers that remain after a pending removal, which waits for that.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use rand::seq::IteratorRandom;
use sealdex_protocol::ObjectId;
use sealdex_protocol::catalog::ObjectLayout;
use sealdex_protocol::membership::MemberState;
use sealdex_protocol::message::{Request, Response};
use sealdex_protocol::removal::{ObjectRanges, Removal};
use tokio::time::{Instant, sleep};

use super::object_audit::{MAX_CONCURRENT_AUDITS, RETRY_DELAY};
use crate::Result;
use crate::cluster::{Cluster, OPERATION_TIMEOUT, POLL_INTERVAL};

/// The time between the reports of a finished check, which a new leader needs again.
const REPORT_INTERVAL: Duration = Duration::from_millis(250);

impl Cluster {
    pub async fn run_removal_checks(self: Arc<Self>) {
        loop {
            sleep(POLL_INTERVAL).await;
            if let Some(removal) = self.get_removal() {
                self.check_removal(removal).await;
            }
        }
    }

    fn get_removal(&self) -> Option<Removal> {
        self.read_state(|state| Removal::from_membership(&state.membership))
    }

    /// Returns when `removal` is no longer pending. Gateways divide the work by choosing at random
    /// among the ranges that the leader lacks.
    async fn check_removal(self: &Arc<Self>, removal: Removal) {
        let mut checked = ObjectRanges::NONE;
        while self.get_removal().as_ref() == Some(&removal) {
            let request = Request::ReportCheckedObjects { removal: removal.clone(), checked };
            let next = match self.call_leader(&request, Instant::now() + OPERATION_TIMEOUT).await {
                Ok((_, Response::CheckedObjects(known))) => {
                    known.union(checked).iter_missing().choose(&mut rand::rng())
                }
                _ => None,
            };
            match next {
                Some((range, ids)) if self.check_objects(ids.clone()).await => {
                    checked = checked.union(range)
                }
                Some(_) => sleep(RETRY_DELAY).await,
                None => sleep(REPORT_INTERVAL).await,
            }
        }
    }

    /// Returns whether every object in `ids` is safe without the leaving servers.
    async fn check_objects(self: &Arc<Self>, ids: RangeInclusive<ObjectId>) -> bool {
        let objects = self
            .read_state(|state| Vec::from_iter(state.objects.iter_range(ids).map(|(id, _)| id)));
        let checks = futures::stream::iter(objects).map(|object| async move {
            let result = self.secure_object(object).await;
            result.inspect_err(|error| {
                tracing::warn!(%object, %error, "the removal of a server waits for this object")
            })
        });
        let results: Vec<_> = checks.buffer_unordered(MAX_CONCURRENT_AUDITS).collect().await;
        results.iter().all(Result::is_ok)
    }

    /// Returns once the remaining servers have shown enough authentic fragments of `object`, or the
    /// removal waits for its repair anyway. Encodes the object again if they have too few.
    async fn secure_object(self: &Arc<Self>, object: ObjectId) -> Result<()> {
        loop {
            let membership = self.get_membership();
            let is_durable = |layout: &_| membership.is_durable_in(layout, MemberState::is_target);
            let verified = self.read_state(|state| state.list_layouts(object).last().cloned());
            let Some(layout) = verified.filter(|layout| is_durable(layout)) else { return Ok(()) };
            let permit = self.reserve_check(&layout).await?;
            // The disk of a leaving server may be failing, so that each read lasts until its timeout.
            let mut remaining = ObjectLayout::clone(&layout);
            for holder in &mut remaining.holders {
                holder.take_if(|id| {
                    membership.get_member(*id).is_none_or(|member| !member.state.is_target())
                });
            }
            let checked = self.check_layout(object, &remaining, None).await?;
            if checked.is_some_and(|checked| is_durable(&checked.intact)) {
                return Ok(());
            }
            drop(permit);
            self.audit_object(object, true).await?;
            sleep(POLL_INTERVAL).await;
        }
    }
}
