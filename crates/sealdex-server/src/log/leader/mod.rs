//! The duties of the leader. They run on every replica, and are idle on followers.

mod group_commit;
mod membership;
mod round_pacing;
mod schedule;
mod timeouts;
mod transfer;

use std::sync::Arc;

pub(super) use self::group_commit::commit_proposal;
use super::replica::Replica;

pub(super) fn spawn_leader_tasks(replica: &Arc<Replica>) {
    replica.spawn_task(group_commit::run_rounds(replica.clone()));
    replica.spawn_task(membership::run_reconciliation(replica.clone()));
    replica.spawn_task(timeouts::run_timeouts(replica.clone()));
    replica.spawn_task(transfer::run_quorum_checks(replica.clone()));
    replica.spawn_task(transfer::run_health_checks(replica.clone()));
}
