//! Reads every object from the servers that remain after a pending removal, which waits for that.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use sealdex_protocol::catalog::ObjectLayout;
use sealdex_protocol::membership::MemberState;
use sealdex_protocol::message::{Request, Response};
use sealdex_protocol::removal::{ObjectRanges, Removal};
use sealdex_protocol::{ObjectId, ServerId};
use tokio::time::{Instant, sleep};

use super::Servers;
use super::object_audit::RETRY_DELAY;
use crate::Result;
use crate::tasks::{OPERATION_TIMEOUT, POLL_INTERVAL};

/// The time between the reports of a finished check, which a new leader needs again.
const REPORT_INTERVAL: Duration = Duration::from_millis(250);
/// [`Servers::reserve_check`] bounds their bytes.
const MAX_CONCURRENT_CHECKS: usize = 64;

/// The holders that have not returned the last fragment for which they were asked.
type FailedHolders = Mutex<BTreeSet<ServerId>>;

impl Servers {
    pub(crate) async fn run_removal_checks(self: Arc<Self>) {
        loop {
            sleep(POLL_INTERVAL).await;
            if let Some(removal) = self.get_removal() {
                self.check_removal(removal).await;
            }
        }
    }

    fn get_removal(&self) -> Option<Removal> {
        self.log.read_state(|state| Removal::from_membership(&state.membership))
    }

    /// Returns when `removal` is no longer pending. Gateways divide the work by choosing at random
    /// among the ranges that the leader lacks.
    async fn check_removal(self: &Arc<Self>, removal: Removal) {
        let mut checked = ObjectRanges::NONE;
        let failed_holders = FailedHolders::default();
        while self.get_removal().as_ref() == Some(&removal) {
            let request = Request::ReportCheckedObjects { removal: removal.clone(), checked };
            let mut missing =
                match self.log.call_leader(&request, Instant::now() + OPERATION_TIMEOUT).await {
                    Ok((_, Response::CheckedObjects(known))) => {
                        Vec::from_iter(known.union(checked).iter_missing())
                    }
                    _ => Vec::new(),
                };
            if missing.is_empty() {
                sleep(REPORT_INTERVAL).await;
                continue;
            }
            missing.shuffle(&mut rand::rng());
            // Small ranges are checked together, so that the timeouts of a stalled holder overlap.
            let (mut ranges, mut objects) = (ObjectRanges::NONE, Vec::new());
            while objects.len() < MAX_CONCURRENT_CHECKS
                && let Some((range, ids)) = missing.pop()
            {
                ranges = ranges.union(range);
                self.log.read_state(|state| objects.extend(state.objects.iter_ids(ids)));
            }
            match self.check_objects(objects, &failed_holders).await {
                true => checked = checked.union(ranges),
                false => sleep(RETRY_DELAY).await,
            }
        }
    }

    /// Returns whether each of `objects` is safe without the leaving servers.
    async fn check_objects(
        self: &Arc<Self>,
        objects: Vec<ObjectId>,
        failed_holders: &FailedHolders,
    ) -> bool {
        let checks = futures::stream::iter(objects).map(|object| async move {
            let result = self.secure_object(object, failed_holders).await;
            result.inspect_err(|error| {
                tracing::warn!(%object, %error, "the removal of a server waits for this object")
            })
        });
        let results: Vec<_> = checks.buffer_unordered(MAX_CONCURRENT_CHECKS).collect().await;
        results.iter().all(Result::is_ok)
    }

    /// Returns once the remaining servers have shown enough authentic fragments of `object`, or the
    /// removal waits for its repair anyway. Encodes the object again if they have too few.
    async fn secure_object(
        self: &Arc<Self>,
        object: ObjectId,
        failed_holders: &FailedHolders,
    ) -> Result<()> {
        loop {
            let membership = self.log.get_membership();
            let is_durable = |layout: &_| membership.is_durable_in(layout, MemberState::is_target);
            let verified = self.log.read_state(|state| state.list_layouts(object).last());
            let Some(layout) = verified.filter(|layout| is_durable(layout)) else { return Ok(()) };
            let permit = self.reserve_check(&layout).await?;
            // The disk of a leaving server may be failing, so that each read lasts until its timeout.
            let mut remaining = ObjectLayout::clone(&layout);
            for holder in &mut remaining.holders {
                holder.take_if(|id| {
                    membership.get_member(*id).is_none_or(|member| !member.state.is_target())
                });
            }
            // So may that of a remaining one, which is asked again only if the others do not suffice.
            let mut responsive = remaining.clone();
            for holder in &mut responsive.holders {
                holder.take_if(|id| failed_holders.lock().contains(id));
            }
            let is_sufficient = responsive != remaining && is_durable(&responsive);
            for asked in is_sufficient.then_some(responsive).into_iter().chain([remaining]) {
                let Some(checked) =
                    self.check_layout(object, &asked, None, Some(&self.pacer)).await?
                else {
                    continue;
                };
                let mut failed = failed_holders.lock();
                failed.extend(asked.holders.iter().flatten());
                failed.retain(|&id| !checked.intact.holders.contains(&Some(id)));
                if is_durable(&checked.intact) {
                    return Ok(());
                }
            }
            drop(permit);
            self.audit_object(object, true).await?;
            sleep(POLL_INTERVAL).await;
        }
    }
}
